package client_test

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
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
func (f *fixture) newCommittedCases(count types.Height) []*zuvarov1.EvidenceCase {
	return f.newCasesWithValue(count, 2)
}

// newCasesWithValue is newCommittedCases with a second vote for secondValue, which changes the ids but not the offenses.
func (f *fixture) newCasesWithValue(count types.Height, secondValue byte) (cases []*zuvarov1.EvidenceCase) {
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
		evidence := types.Evidence{First: signPrevote(1), Second: signPrevote(secondValue)}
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
	slowtest.SkipIfShort(t)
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

func TestRemovalOfAPendingCaseSkipsNoOther(t *testing.T) {
	node := new(shrinkingEvidence)
	for index := range 7 {
		node.cases = append(node.cases, &zuvarov1.EvidenceCase{Id: fmt.Sprint(index)})
	}
	if cases, err := (client.Services{Evidence: node}).ListEvidence(t.Context()); err != nil || !slices.Contains(cases, node.cases[1]) {
		t.Errorf("the list lacks case %s, which the node held throughout; error %v", node.cases[1].GetId(), err)
	}
}

// changingEvidence lists pages of 8 cases. After each, it commits, drops and adds pending cases, and once it removes expired ones.
type changingEvidence struct {
	zuvarov1connect.EvidenceServiceClient
	random                    *rand.Rand
	committed, pending, forks []*zuvarov1.EvidenceCase
	addedCount                int
	pagesUntilRemoval         int
}

func (c *changingEvidence) newCases(count int) (cases []*zuvarov1.EvidenceCase) {
	for range count {
		c.addedCount++
		cases = append(cases, &zuvarov1.EvidenceCase{Id: fmt.Sprint(c.addedCount)})
	}
	return cases
}

func (c *changingEvidence) removePendingCases(count int, isCommitted bool) {
	for range min(count, len(c.pending)) {
		index := c.random.IntN(len(c.pending))
		if isCommitted {
			c.committed = append(c.committed, &zuvarov1.EvidenceCase{Id: c.pending[index].GetId(), CommittedHeight: 1})
		}
		c.pending = slices.Delete(c.pending, index, index+1)
	}
}

func (c *changingEvidence) listCases() []*zuvarov1.EvidenceCase {
	return slices.Concat(c.committed, c.pending, c.forks)
}

func (c *changingEvidence) ListEvidence(_ context.Context, request *connect.Request[zuvarov1.ListEvidenceRequest]) (*connect.Response[zuvarov1.ListEvidenceResponse], error) {
	cases := c.listCases()
	rest := cases[min(int(request.Msg.GetOffset()), len(cases)):]
	c.removePendingCases(c.random.IntN(5), true)
	c.removePendingCases(c.random.IntN(7), false)
	c.pending = append(c.pending, c.newCases(c.random.IntN(7))...)
	c.forks = slices.Insert(c.forks, c.random.IntN(len(c.forks)+1), c.newCases(c.random.IntN(2))...)
	if c.pagesUntilRemoval--; c.pagesUntilRemoval == 0 {
		c.committed = c.committed[len(c.committed)/2:]
	}
	return connect.NewResponse(&zuvarov1.ListEvidenceResponse{TotalCount: uint32(len(cases)), Cases: rest[:min(8, len(rest))]}), nil
}

func TestListHasEachCaseThatTheNodeHeldThroughoutOnce(t *testing.T) {
	countByID := func(cases []*zuvarov1.EvidenceCase) map[string]int {
		counts := map[string]int{}
		for _, entry := range cases {
			counts[entry.GetId()]++
		}
		return counts
	}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		node := &changingEvidence{random: random, pagesUntilRemoval: random.IntN(30)}
		node.pending, node.forks = node.newCases(random.IntN(150)), node.newCases(random.IntN(20))
		node.removePendingCases(random.IntN(40), true)
		initialCounts := countByID(node.listCases())
		cases, err := (client.Services{Evidence: node}).ListEvidence(t.Context())
		listedCounts := countByID(cases)
		if err != nil || len(listedCounts) != len(cases) {
			t.Fatalf("seed %d: got %d cases with %d ids and error %v", seed, len(cases), len(listedCounts), err)
		}
		for _, entry := range node.listCases() {
			if listedCounts[entry.GetId()] < initialCounts[entry.GetId()] {
				t.Fatalf("seed %d: the list lacks case %s", seed, entry.GetId())
			}
		}
	}
}

// Two honest firms have removed different cases, and blocks commit a further one before each of their answers.
func TestActiveOffenderDoesNotBlockTheEvidenceList(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, isSilent := range map[string]bool{"killed offender": false, "silent offender": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, longWindow)
			cases := f.newCommittedCases(8)
			var listCounts [2]atomic.Int64
			for index := range listCounts {
				f.setFaults(nodeFaults{evidence: cases, listEvidence: func(context.Context) []*zuvarov1.EvidenceCase {
					return cases[index:min(2+listCounts[index].Add(1), int64(len(cases)))]
				}}, 1+index)
			}
			f.setFaults(nodeFaults{listEvidence: func(ctx context.Context) []*zuvarov1.EvidenceCase {
				<-ctx.Done()
				return nil
			}}, 3)
			const maxPassCount = 5 // The lists grow until the sixth.
			if f.nodes[0].kill(); !isSilent {
				f.nodes[3].kill()
			}
			listed, err := f.openClient(f.newConfig(0), client.Options{Timeout: 30 * time.Second}).ListEvidence(t.Context())
			if passCount := listCounts[0].Load(); err != nil || passCount > maxPassCount || len(listed) < 3 {
				t.Errorf("got %d cases and error %v after %d passes, expected 3 or more after at most %d", len(listed), err, passCount, maxPassCount)
			}
		})
	}
}
