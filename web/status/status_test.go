package status

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// fakeNode is a Source that counts its calls.
type fakeNode struct {
	snapshot                     Snapshot
	cases                        []*zuvarov1.EvidenceCase
	listError                    error
	snapshotCount, evidenceCount int
}

// newFakeNode returns a node with firmCount firms of power 10, of which the first presentCount are present.
func newFakeNode(verdict health.Verdict, firmCount, presentCount int) *fakeNode {
	participation := &zuvarov1.Participation{SignedPower: uint64(10 * presentCount), TotalPower: uint64(10 * firmCount)}
	for index := range firmCount {
		firm := &zuvarov1.FirmParticipation{Firm: fmt.Sprint("firm", index), TotalPower: 10, SignedPower: 10}
		if index >= presentCount {
			firm.SignedPower, firm.MissingValidators = 0, []string{fmt.Sprint("v", index)}
		}
		participation.Firms = append(participation.Firms, firm)
	}
	return &fakeNode{snapshot: Snapshot{Verdict: verdict, Participation: participation}}
}

func (n *fakeNode) newHandler() http.Handler {
	mux := http.NewServeMux()
	RegisterHandlers(mux, Source{
		GetSnapshot: func() Snapshot { n.snapshotCount++; return n.snapshot },
		ListLatestEvidence: func(context.Context, int) (*zuvarov1.ListEvidenceResponse, error) {
			n.evidenceCount++
			return &zuvarov1.ListEvidenceResponse{Cases: n.cases}, n.listError
		},
	})
	return mux
}

func sendRequest(handler http.Handler, method, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequestWithContext(context.Background(), method, path, http.NoBody))
	return response
}

func (n *fakeNode) renderPage() string {
	return sendRequest(n.newHandler(), http.MethodGet, "/").Body.String()
}

func TestPageStatesVerdictAndQuorum(t *testing.T) {
	stopped, forked := newFakeNode(health.NodeProblem, 3, 3), newFakeNode(health.Settling, 3, 3)
	stopped.snapshot.IsStopped, forked.snapshot.ForkCount = true, 1
	restarted := newFakeNode(health.NetworkStalled, 4, 2)
	restarted.snapshot.MissingCauses = map[string]string{"v2": health.IncompleteFence.String(), "v3": "no answer"}
	for _, test := range []struct {
		node          *fakeNode
		expectedTexts []string
	}{
		{newFakeNode(health.Settling, 4, 3), []string{"The ledger is settling", "a quorum needs 27", "The margin is 3.", "Missing: v3", "75.0%"}},
		{newFakeNode(health.NetworkStalled, 3, 2), []string{"is not settling", "It is short by 1."}},
		{newFakeNode(health.NetworkStalled, 3, 3), []string{"is not settling", "The margin is 9."}},
		{newFakeNode(health.NodeProblem, 4, 1), []string{"behind or cut off"}},
		{stopped, []string{"Stopped for an upgrade"}},
		{forked, []string{"Fork alarm"}},
		{restarted, []string{"v2 (restarted, waits for a quorum)", "v3 (no answer)"}},
	} {
		page := test.node.renderPage()
		for _, expected := range test.expectedTexts {
			if !strings.Contains(page, expected) {
				t.Errorf("the page lacks %q:\n%s", expected, page)
			}
		}
	}
}

func TestUntrustedTextIsEscaped(t *testing.T) {
	const markup = `"></title><b>`
	node := newFakeNode(health.Settling, 1, 1)
	firm := node.snapshot.Participation.Firms[0]
	node.snapshot.ChainName, node.snapshot.NodeName, firm.Firm, firm.MissingValidators = markup, markup, markup, []string{markup}
	node.cases = []*zuvarov1.EvidenceCase{{Id: markup, Class: markup, State: markup, Culprits: []*zuvarov1.Culprit{{Firm: markup}}}}
	if page := node.renderPage(); strings.Contains(page, "<b>") || strings.Count(page, "&lt;b&gt;") != 9 {
		t.Errorf("expected 9 escaped copies of %q:\n%s", markup, page)
	}
}

func TestFailedEvidenceListIsNotShownAsEmpty(t *testing.T) {
	node := newFakeNode(health.Settling, 4, 4)
	node.listError = errors.New("read /private/path")
	if page := node.renderPage(); !strings.Contains(page, "not available") || strings.Contains(page, "no evidence") || strings.Contains(page, "/private") {
		t.Errorf("unexpected page after a failed list:\n%s", page)
	}
}

func TestWorkDoesNotGrowWithViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode(health.Settling, 4, 4)
		handler := node.newHandler()
		var viewers sync.WaitGroup
		for range 50 {
			viewers.Go(func() {
				for range 40 {
					sendRequest(handler, http.MethodGet, "/")
					time.Sleep(500 * time.Millisecond)
				}
			})
		}
		viewers.Wait()
		if node.snapshotCount != 10 || node.evidenceCount != 2 {
			t.Errorf("20 s of requests took %d snapshots and %d evidence lists, expected 10 and 2", node.snapshotCount, node.evidenceCount)
		}
	})
}

func TestOnlyThePageAndItsFilesAreServed(t *testing.T) {
	handler := newFakeNode(health.Settling, 4, 4).newHandler()
	for _, test := range []struct {
		method, path string
		expectedCode int
	}{
		{http.MethodGet, "/style.css", http.StatusOK},
		{http.MethodGet, "/refresh.js", http.StatusOK},
		{http.MethodGet, "/page.gohtml", http.StatusNotFound},
		{http.MethodPost, "/", http.StatusMethodNotAllowed},
	} {
		if code := sendRequest(handler, test.method, test.path).Code; code != test.expectedCode {
			t.Errorf("%s %s returned %d, expected %d", test.method, test.path, code, test.expectedCode)
		}
	}
}

func BenchmarkPage(b *testing.B) {
	node := newFakeNode(health.Settling, 40, 35)
	b.Run("rendered", func(b *testing.B) {
		for b.Loop() {
			node.renderPage()
		}
	})
	b.Run("cached", func(b *testing.B) {
		handler := node.newHandler()
		for b.Loop() {
			sendRequest(handler, http.MethodGet, "/")
		}
	})
}

func TestPageShowsTheDiagnosisAndTheAlarmsOfTheStatusCommand(t *testing.T) {
	node := newFakeNode(health.NetworkStalled, 4, 2)
	node.snapshot.Explanation = "They have lost their signer records."
	if page := node.renderPage(); !strings.Contains(page, node.snapshot.Explanation) || strings.Contains(page, "resumes") {
		t.Errorf("the page has another diagnosis:\n%s", page)
	}
	node = newFakeNode(health.Settling, 4, 4)
	node.snapshot.Alarms = []string{"The data disk is more than 90% full."}
	if page := node.renderPage(); !strings.Contains(page, node.snapshot.Alarms[0]) || !strings.Contains(page, "<title>Alarm · Zuvaro") {
		t.Errorf("the page lacks the alarm or its title:\n%s", page)
	}
}

func TestForkAlarmNeverAppearsAboveAnOlderEvidenceList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode(health.Settling, 4, 4)
		handler := node.newHandler()
		sendRequest(handler, http.MethodGet, "/")
		node.snapshot.ForkCount, node.cases = 1, []*zuvarov1.EvidenceCase{{Class: "amnesia"}}
		time.Sleep(pageLifetime)
		page := sendRequest(handler, http.MethodGet, "/").Body.String()
		if !strings.Contains(page, "<title>Fork alarm · Zuvaro") || !strings.Contains(page, "amnesia") || strings.Contains(page, "no evidence") {
			t.Errorf("the page lacks the fork's title or its case:\n%s", page)
		}
	})
}
