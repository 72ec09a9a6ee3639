package api

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// isolatedNetwork has no peers.
type isolatedNetwork struct{}

func (isolatedNetwork) Send(transport.PeerID, transport.Channel, []byte) {}

func (isolatedNetwork) IsConnected(transport.PeerID) bool { return false }

func startEvidenceNode(t *testing.T, configure ...func(*testNode, *Dependencies)) (*testNode, zuvarov1connect.EvidenceServiceClient) {
	node := startTestNode(t, append(configure, func(n *testNode, d *Dependencies) {
		loop := eventloop.NewRunner()
		d.Evidence = chaintest.Must(evidencenet.New(evidencenet.Config{
			Loop: loop, Network: isolatedNetwork{}, FS: crashfs.New(), Directory: "evidence", State: d.State, Store: n.store, LightClient: d.LightClient,
		}))
		loop.Start()
		t.Cleanup(loop.Stop)
	})...)
	return node, zuvarov1connect.NewEvidenceServiceClient(node.httpClient, node.url)
}

func TestSubmittedVotesBecomeListedAndExportedEvidence(t *testing.T) {
	node, client := startEvidenceNode(t)
	conflict := chaintest.NewEquivocation(node.dependencies.State.GetView(), 2)
	votes := [][]byte{conflict.First.SignedStatement.AppendTo(nil), conflict.Second.SignedStatement.AppendTo(nil)}
	cases := chaintest.Must(callMethod(client.SubmitEvidence, &zuvarov1.SubmitEvidenceRequest{Votes: votes})).Cases
	if len(cases) != 1 || cases[0].Class != "equivocation" || cases[0].State != "pending" || cases[0].Culprits[0].Validator != "v002" {
		t.Fatalf("cases = %v, expected a pending equivocation of v002", cases)
	}
	list := chaintest.Must(callMethod(client.ListEvidence, &zuvarov1.ListEvidenceRequest{}))
	if list.TotalCount != 1 || list.Cases[0].Id != cases[0].Id {
		t.Fatalf("list = %v", list)
	}
	exported := chaintest.Must(callMethod(client.ExportEvidence, &zuvarov1.ExportEvidenceRequest{Id: cases[0].Id}))
	if verdict := node.checkProofFile(exported.ProofFile); verdict.Result != verify.CulpritsNamed {
		t.Errorf("verdict of the exported file = %+v", verdict)
	}
	_, err := callMethod(client.ExportEvidence, &zuvarov1.ExportEvidenceRequest{Id: "unknown"})
	expectErrorCode(t, err, codeNotFound)
}

func TestSubmittedVotesOccupyASlotOfTheirAddress(t *testing.T) {
	node := limitedNode{registry: prometheus.NewRegistry()}
	started, client := startEvidenceNode(t, func(n *testNode, _ *Dependencies) { n.serverConfig.Registerer = node.registry })
	vote := chaintest.NewEquivocation(started.dependencies.State.GetView(), 2).First.SignedStatement
	chaintest.Must(callMethod(client.SubmitEvidence, &zuvarov1.SubmitEvidenceRequest{Votes: [][]byte{vote.AppendTo(nil)}}))
	if node.sumMetric("zuvaro_api_work_seconds_total", evidenceTenant.Name, "votes") == 0 {
		t.Error("the call did not enter the lane that bounds the open submissions")
	}
}

func TestCommitProofOfAnotherBranchNamesItsSigners(t *testing.T) {
	node, client := startEvidenceNode(t)
	otherBranch := startTestNode(t)
	node.commitBatches()
	otherBranch.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a")))
	for index, source := range []*testNode{node, otherBranch} {
		expectedPower := []types.Power{0, 30}[index]
		proof := chaintest.Must(callMethod(source.chain.GetCommit, &zuvarov1.GetCommitRequest{IncludeProofFile: true})).ProofFile
		var power types.Power
		if cases := chaintest.Must(callMethod(client.SubmitEvidence, &zuvarov1.SubmitEvidenceRequest{ProofFiles: []string{proof}})).Cases; len(cases) > 0 {
			power = node.checkProofFile(cases[0].ProofFile).CulpritPower
		}
		if power != expectedPower {
			t.Errorf("the evidence names power %d, expected %d", power, expectedPower)
		}
	}
}

func TestSubmissionThatWaitsForASilentArchiveEndsAndHoldsNoSlot(t *testing.T) {
	slowtest.SkipIfShort(t)
	node, client := startEvidenceNode(t, func(n *testNode, _ *Dependencies) {
		n.serverConfig.changeShares = func(config *fairshare.Config) {
			config.Lanes[evidenceLane] = fairshare.LaneConfig{SlotCount: 1, AnonymousSlotCount: 1}
		}
	})
	for range 4 {
		node.commitBatches()
	}
	newRequest := func(height uint64) *zuvarov1.SubmitEvidenceRequest {
		commit := chaintest.Must(callMethod(node.chain.GetCommit, &zuvarov1.GetCommitRequest{Height: height, IncludeProofFile: true}))
		return &zuvarov1.SubmitEvidenceRequest{ProofFiles: []string{commit.ProofFile}}
	}
	prunedRequest, recentRequest := newRequest(1), newRequest(3)
	started, resumed, result := make(chan struct{}, 16), make(chan struct{}), make(chan error, 1)
	defer close(resumed)
	node.store.SetArchive(historygen.SilentArchive(func() {
		started <- struct{}{}
		<-resumed
	}))
	node.check(node.store.Prune(1))
	go func() {
		_, err := callMethod(client.SubmitEvidence, prunedRequest)
		result <- err
	}()
	<-started
	chaintest.Must(callMethod(client.SubmitEvidence, recentRequest))
	if len(result) > 0 {
		t.Error("the proof of a stored height was answered only after that of the pruned one")
	}
	expectErrorCode(t, <-result, codeNodeBehind)
}

func TestErrorDoesNotRepeatALongInput(t *testing.T) {
	_, client := startEvidenceNode(t)
	long := strings.Repeat("x", 1<<20)
	for _, members := range []string{`"first":{"statement":{"type":"` + long + `"}}`, `"` + long + `":1`} {
		_, err := callMethod(client.SubmitEvidence, &zuvarov1.SubmitEvidenceRequest{ProofFiles: []string{`{"kind":"evidence","version":1,` + members + `}`}})
		if expectErrorCode(t, err, codeInvalidEvidence); len(err.Error()) > 2*maxMessageLength {
			t.Errorf("the error has %d bytes: %.200s", len(err.Error()), err)
		}
	}
	if length := len(newError(codeInvalidRequest, "%q", long).message); length != maxMessageLength {
		t.Errorf("the message has %d bytes, expected %d", length, maxMessageLength)
	}
}

func TestBadEvidenceGetsASpecificCode(t *testing.T) {
	_, client := startEvidenceNode(t)
	for request, expected := range map[*zuvarov1.SubmitEvidenceRequest]zuvarov1.ErrorCode{
		{}:                          codeInvalidEvidence,
		{ProofFiles: []string{"{"}}: codeInvalidEvidence,
		{Votes: [][]byte{{1}}}:      codeInvalidEvidence,
		{ProofFiles: make([]string, zuvarov1.MaxEvidenceFiles+1)}: codeLimitExceeded,
		{Votes: make([][]byte, zuvarov1.MaxEvidenceVotes+1)}:      codeLimitExceeded,
	} {
		_, err := callMethod(client.SubmitEvidence, request)
		expectErrorCode(t, err, expected)
	}
}

func (isolatedNetwork) GetRoundTrip(transport.PeerID) (time.Duration, bool) { return 0, false }

// simulatedTimeLoop counts from startTime, because the simulated time of synctest precedes the origin of a Runner.
type simulatedTimeLoop struct {
	*eventloop.Runner
	startTime time.Time
}

func (l simulatedTimeLoop) GetMonotonicTime() time.Duration { return time.Since(l.startTime) }

// submitVotesWithoutSocket runs SubmitEvidence as a call of one connection of address, so that its waits take simulated time.
func submitVotesWithoutSocket(ctx context.Context, handler *service, link *connection, connectionName string, votes [][]byte,
) (*connect.Response[zuvarov1.SubmitEvidenceResponse], error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := &call{connection: link, tenant: evidenceTenant, account: link.shares.OpenAccount(evidenceTenant, link.address, connectionName), cancel: cancel}
	defer current.account.Close()
	defer current.releaseTurn()
	defer func() {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		current.phase = endedPhase
	}()
	if err := current.enterLane(ctx, evidenceLane, 0); err != nil {
		return nil, err
	}
	return handler.SubmitEvidence(context.WithValue(ctx, callKey{}, current), connect.NewRequest(&zuvarov1.SubmitEvidenceRequest{Votes: votes}))
}

// checkEvidenceCallBesideNoise submits two conflicting votes while noisyCount other connections of the same address
// repeat submissions of voteCount invalid votes. It returns an error unless the answer has the case within 10 s of simulated time.
func checkEvidenceCallBesideNoise(t *testing.T, noisyCount, voteCount int) (violation error) {
	fixture := newTestFixture()
	synctest.Test(t, func(t *testing.T) {
		state, loop := fixture.NewState(), simulatedTimeLoop{Runner: eventloop.NewRunner(), startTime: time.Now()}
		handler := &service{Dependencies: Dependencies{Evidence: chaintest.Must(evidencenet.New(evidencenet.Config{
			Loop: loop, Network: isolatedNetwork{}, FS: crashfs.New(), Directory: "evidence", State: state,
			Store:       chaintest.Must(store.Open(crashfs.New(), "store", store.Options{})),
			LightClient: chaintest.Must(verify.NewLightClient(fixture.Genesis, modelscheme.Scheme{})),
		}))}}
		loop.Start()
		defer loop.Stop()
		link := &connection{shares: newShares(ServerConfig{}), address: "address"}
		var noisyCallers sync.WaitGroup
		defer noisyCallers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()

		invalid := chaintest.NewEquivocation(state.GetView(), 1).First.SignedStatement
		for callerIndex := range noisyCount {
			votes := make([][]byte, voteCount)
			for index := range votes {
				invalid.Round++
				votes[index] = invalid.AppendTo(nil)
			}
			noisyCallers.Go(func() {
				for ctx.Err() == nil {
					_, _ = submitVotesWithoutSocket(ctx, handler, link, fmt.Sprint("noisy-", callerIndex), votes)
					time.Sleep(time.Millisecond)
				}
			})
			time.Sleep(time.Millisecond)
		}

		conflict := chaintest.NewEquivocation(state.GetView(), 2)
		votes, startTime := [][]byte{conflict.First.SignedStatement.AppendTo(nil), conflict.Second.SignedStatement.AppendTo(nil)}, time.Now()
		response, err := submitVotesWithoutSocket(ctx, handler, link, "quiet", votes)
		if elapsed := time.Since(startTime); err != nil {
			violation = fmt.Errorf("the call fails after %v: %w", elapsed, err)
		} else if elapsed > 10*time.Second || len(response.Msg.Cases) != 1 {
			violation = fmt.Errorf("the answer has %d cases after %v, expected 1 within 10s", len(response.Msg.Cases), elapsed)
		}
	})
	return violation
}

// Anonymous callers of one address share its slots, which a submission holds until its votes are checked.
func TestEvidenceCallIsAnsweredBesideANoisyCallerOfItsAddress(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, noise := range []struct{ callerCount, voteCount int }{{0, 0}, {32, 400}, {256, maxShortVoteCount + 1}, {256, maxShortVoteCount}, {256, 2}} {
		if err := checkEvidenceCallBesideNoise(t, noise.callerCount, noise.voteCount); err != nil {
			t.Errorf("beside %+v: %v", noise, err)
		}
	}
}

func TestLongPreviewDelaysOnlyItsOwnFirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arbiter, startTime := fairshare.New(newShareConfig(4, 1024)), time.Now()
		runPreview := func(firm string) (delay time.Duration) {
			turn, err := arbiter.OpenAccount(fairshare.Tenant{Name: firm}, "address", "connection").WaitForTurn(t.Context(), previewLane, 0, false)
			if err != nil {
				t.Fatal(err)
			}
			defer turn.End(0)
			delay = time.Since(startTime)
			time.Sleep(time.Second)
			return delay
		}
		runPreview("busy")
		if delay := runPreview("other"); delay != 2*time.Second {
			t.Errorf("the preview of another firm starts after %v, expected 2s", delay)
		}
		if delay := runPreview("busy"); delay != 50*time.Second {
			t.Errorf("the next preview of the same firm starts after %v, expected 50s", delay)
		}
	})
}
