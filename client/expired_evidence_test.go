package client_test

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func (n *fakeNode) ExportEvidence(_ context.Context, request *connect.Request[zuvarov1.ExportEvidenceRequest]) (*connect.Response[zuvarov1.ExportEvidenceResponse], error) {
	for _, entry := range n.faults.Load().evidence {
		if entry.GetId() == request.Msg.GetId() && entry.GetProofFile() != "" {
			return connect.NewResponse(&zuvarov1.ExportEvidenceResponse{ProofFile: entry.GetProofFile()}), nil
		}
	}
	return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND)
}

// newCommittedCases returns an equivocation for each of the heights 1 to count.
func (f *fixture) newCommittedCases(count types.Height) (cases []*zuvarov1.EvidenceCase) {
	chain := f.nodes[0].getView()
	lightClient, err := verify.NewLightClient(chain.Genesis, types.BLSScheme{})
	if err != nil {
		f.t.Fatal(err)
	}
	for height := types.Height(1); height <= count; height++ {
		signPrevote := func(value byte) (vote types.EvidenceStatement) {
			vote.ValidatorsHash, vote.Statement = chain.Genesis.Validators.GetHash(), types.Statement{Type: types.Prevote, Height: height, ValueHash: types.Hash{value}}
			vote.Aggregate = chain.Sign(vote.Statement, chain.Genesis.Validators, 3)
			return vote
		}
		evidence := types.Evidence{First: signPrevote(1), Second: signPrevote(2)}
		file, err := lightClient.NewEvidenceFile(&evidence)
		if err != nil {
			f.t.Fatal(err)
		}
		id := evidence.GetCaseID()
		cases = append(cases, &zuvarov1.EvidenceCase{
			Id: hex.EncodeToString(id[:]), Height: uint64(height), State: "committed", CommittedHeight: uint64(height) + 1, ProofFile: string(file.Encode()),
		})
	}
	return cases
}

func TestEvidenceListNeedsNoEqualRemovalOfExpiredCases(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// heldIndexes has the cases of each other firm's node. The remaining nodes are down.
		heldIndexes [][]int
		expected    string
	}{
		"three firms": {[][]int{{0, 1, 2, 3}, {0, 2, 3}, {0, 3}}, "[1 committed 3 committed 4 committed]"},
		"two firms":   {[][]int{{0, 1, 2, 3}, {0, 3}}, "[1 committed 2 verified 3 verified 4 committed]"},
		"hidden case": {[][]int{{0}, {}}, "[1 verified]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, longWindow)
			cases := f.newCommittedCases(4)
			for index, node := range f.nodes {
				if index == 0 || index > len(test.heldIndexes) {
					node.kill()
					continue
				}
				held := []*zuvarov1.EvidenceCase{}
				for _, caseIndex := range test.heldIndexes[index-1] {
					held = append(held, cases[caseIndex])
				}
				f.setFaults(nodeFaults{evidence: held}, index)
			}
			listed, err := f.newClient(0).ListEvidence(t.Context())
			var states []any
			for _, entry := range listed {
				states = append(states, entry.GetHeight(), entry.GetState())
			}
			if actual := fmt.Sprint(states); err != nil || actual != test.expected {
				t.Errorf("the list is %s with error %v, expected %s", actual, err, test.expected)
			}
		})
	}
}

// Either firm may be the honest one, so a list without the case could be incomplete.
func TestEvidenceListFailsIfADisputedCaseCannotBeVerified(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	cases := f.newCommittedCases(2)
	cases[1].ProofFile = ""
	f.nodes[0].kill()
	f.nodes[3].kill()
	f.setFaults(nodeFaults{evidence: cases}, 1)
	f.setFaults(nodeFaults{evidence: cases[:1]}, 2)
	if listed, err := f.openClient(f.newConfig(0), client.Options{Timeout: 2 * time.Second}).ListEvidence(t.Context()); !errors.Is(err, client.ErrTimeout) {
		t.Errorf("got %d cases and error %v, expected a timeout", len(listed), err)
	}
}

// shrinkingEvidence lists pages of two cases, and removes those at the indexes 1 and 2 after the first page. It then appends added.
type shrinkingEvidence struct {
	zuvarov1connect.EvidenceServiceClient
	cases    []*zuvarov1.EvidenceCase
	added    []*zuvarov1.EvidenceCase
	isShrunk bool
}

func (s *shrinkingEvidence) ListEvidence(_ context.Context, request *connect.Request[zuvarov1.ListEvidenceRequest]) (*connect.Response[zuvarov1.ListEvidenceResponse], error) {
	rest := s.cases[min(int(request.Msg.GetOffset()), len(s.cases)):]
	page := &zuvarov1.ListEvidenceResponse{TotalCount: uint32(len(s.cases)), Cases: rest[:min(2, len(rest))]}
	if !s.isShrunk {
		s.cases, s.isShrunk = slices.Concat(s.cases[:1], s.cases[3:], s.added), true
	}
	return connect.NewResponse(page), nil
}

func TestRemovalBetweenTwoPagesSkipsNoCase(t *testing.T) {
	node := new(shrinkingEvidence)
	for index := range 7 {
		node.cases = append(node.cases, &zuvarov1.EvidenceCase{Id: fmt.Sprint(index), CommittedHeight: 1})
	}
	if cases, err := (client.Services{Evidence: node}).ListEvidence(t.Context()); err != nil || !slices.Equal(cases, node.cases) {
		t.Errorf("the list is %v with error %v, expected %v", cases, err, node.cases)
	}
}

func TestRemovalThatAdditionsOffsetSkipsNoCase(t *testing.T) {
	for _, committedCount := range []int{2, 9} {
		for _, addedCount := range []int{2, 3} {
			var all []*zuvarov1.EvidenceCase
			for index := range 7 + addedCount {
				if all = append(all, &zuvarov1.EvidenceCase{Id: fmt.Sprint(index)}); index < committedCount {
					all[index].CommittedHeight = 1
				}
			}
			node := &shrinkingEvidence{cases: all[:7], added: all[7:]}
			if cases, err := (client.Services{Evidence: node}).ListEvidence(t.Context()); err != nil || !slices.Equal(cases, node.cases) {
				t.Errorf("the list is %v with error %v, expected %v", cases, err, node.cases)
			}
		}
	}
}

func TestKnownIssueRemovalOfAPendingCaseSkipsAnother(t *testing.T) {
	node := new(shrinkingEvidence)
	for index := range 7 {
		node.cases = append(node.cases, &zuvarov1.EvidenceCase{Id: fmt.Sprint(index)})
	}
	var violation error
	if cases, err := (client.Services{Evidence: node}).ListEvidence(t.Context()); err == nil && !slices.Contains(cases, node.cases[1]) {
		violation = fmt.Errorf("the list lacks case %s, which the node held throughout", node.cases[1].GetId())
	}
	knownissue.ExpectFailure(t, "evidence-list-skips-pending-case", violation)
}
