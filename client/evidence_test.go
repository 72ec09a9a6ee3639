package client_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

// repeatedEvidence lists entry until the offset reaches endOffset.
type repeatedEvidence struct {
	zuvarov1connect.EvidenceServiceClient
	entry     *zuvarov1.EvidenceCase
	endOffset uint32
}

func (r repeatedEvidence) ListEvidence(_ context.Context, request *connect.Request[zuvarov1.ListEvidenceRequest]) (*connect.Response[zuvarov1.ListEvidenceResponse], error) {
	page := &zuvarov1.ListEvidenceResponse{TotalCount: math.MaxUint32}
	if request.Msg.GetOffset() < r.endOffset {
		page.Cases = slices.Repeat([]*zuvarov1.EvidenceCase{r.entry}, 50)
	}
	return connect.NewResponse(page), nil
}

func TestListOfALyingNodeHasABoundedSize(t *testing.T) {
	for _, node := range []repeatedEvidence{
		{entry: new(zuvarov1.EvidenceCase), endOffset: 5_000_000}, {entry: &zuvarov1.EvidenceCase{Id: strings.Repeat("0", 1<<20)}, endOffset: 1000},
	} {
		if cases, err := (client.Services{Evidence: node}).ListEvidence(t.Context()); err == nil || !strings.Contains(err.Error(), "exceed the limit") {
			t.Errorf("got %d cases and error %v, expected the limit's error", len(cases), err)
		}
	}
}

func TestSubmissionHasOneCaseForAnOffenseThatNodesProveDifferently(t *testing.T) {
	t.Parallel()
	type claim struct {
		secondValue byte
		state       string
	}
	for name, test := range map[string]struct {
		claims   [2][]claim
		expected string
	}{
		"equal states":     {[2][]claim{{{2, "committed"}}, {{3, "committed"}}}, "[1 committed 0 2 committed 0]"},
		"different states": {[2][]claim{{{2, "committed"}}, {{3, "expired"}}}, "[1 verified 0 2 verified 0]"},
		"one common case":  {[2][]claim{{{3, "committed"}, {2, "committed"}}, {{4, "committed"}, {2, "committed"}}}, "[1 committed 2 2 committed 3]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, longWindow)
			f.nodes[0].kill()
			f.nodes[3].kill()
			for index, claims := range test.claims {
				var cases []*zuvarov1.EvidenceCase
				for _, claim := range claims {
					for _, found := range f.newCasesWithValue(2, claim.secondValue) {
						found.State, cases = claim.state, append(cases, found)
					}
				}
				f.setFaults(nodeFaults{evidence: cases}, index+1)
			}
			var actual []string
			for _, found := range chaintest.Must(f.newClient(0).SubmitEvidence(t.Context(), []*zuvarov1.SubmitEvidenceRequest{{}})).GetCases() {
				actual = append(actual, fmt.Sprintf("%d %s %d", found.GetHeight(), found.GetState(), found.GetCommittedHeight()))
			}
			if fmt.Sprint(actual) != test.expected {
				t.Errorf("the cases are %v, expected %s", actual, test.expected)
			}
		})
	}
}
