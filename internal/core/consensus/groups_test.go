package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// groupSize is also the number of groups. A quorum takes 12 whole ones.
const groupSize = 17

var firstTimeout = types.Statement{Type: types.Timeout, Height: 1, Round: 1}

func newGroupedHarness(t *testing.T) *harness {
	return newHarnessWithOptions(t, chaintest.Options{FirmCount: 40, ValidatorCount: groupSize * groupSize})
}

func (h *harness) newSum(first, count int) *consensus.VoteMessage {
	var keys []modelscheme.Key
	for index := range count {
		keys = append(keys, modelscheme.Key(first+index))
	}
	return &consensus.VoteMessage{Vote: chaintest.SignStatement(h.view, firstTimeout, keys...), IsSum: true}
}

func TestInvalidSumMasksNoValidOneAndCostsTheThreadOneCheck(t *testing.T) {
	h := newGroupedHarness(t)
	var effects string
	for group := 1; group <= 13; group++ {
		forged := h.newSum(group*groupSize, groupSize)
		forged.Vote.Signature[5]++
		effects += h.deliver(group*groupSize, forged) + h.deliver(group*groupSize+1, h.newSum(group*groupSize, groupSize-2))
	}
	if !strings.Contains(effects, "timeout certificate of 195") || h.foregroundCheckCount != 2 {
		t.Errorf("effects are %q after %d checks on the thread, expected a certificate of 195 after 2", effects, h.foregroundCheckCount)
	}
	h.expect(h.deliver(groupSize, &consensus.PositionRequest{}), "")
}

func TestSumWithSignersOfAnotherGroupIsIgnored(t *testing.T) {
	h := newGroupedHarness(t)
	for group := 1; group <= 11; group++ {
		h.expect(h.deliver(group*groupSize, h.newSum(group*groupSize, groupSize)), "")
	}
	h.expect(h.deliver(12*groupSize, h.newSum(12*groupSize-1, groupSize)), "")
	if effects := h.deliver(12*groupSize, h.newSum(12*groupSize, groupSize)); !strings.Contains(effects, "timeout certificate of 204") {
		t.Errorf("effects are %q, expected a certificate of 204", effects)
	}
}

func TestAggregatorLeavesAnInvalidVoteOutOfItsSums(t *testing.T) {
	h := newGroupedHarness(t)
	for _, key := range h.getOthers()[:groupSize-1] {
		vote := chaintest.SignStatement(h.view, firstTimeout, key)
		if key == 5 {
			vote.Signature[5]++
		}
		h.deliver(int(key), &consensus.VoteMessage{Vote: vote})
	}
	var last types.SignedStatement
	// The first tick starts the check of the late votes, and the second sends them.
	for range 2 {
		h.now += consensus.NewDefaultTiming().RetryDelay
		h.machine.HandleTick()
		for _, effect := range h.machine.TakeEffects() {
			switch effect := effect.(type) {
			case consensus.RunInBackground:
				effect.Work()
				effect.Done()
			case consensus.Send:
				if message, isVote := effect.Message.(*consensus.VoteMessage); isVote && message.IsSum && message.Vote.Statement == firstTimeout {
					last = message.Vote
				}
			}
		}
	}
	if last.Signers.GetCount() != groupSize-2 || last.Verify(modelscheme.Scheme{}, h.view.ChainID, h.view.Validators) != nil {
		t.Errorf("the last sum has %d signers, expected a valid one of %d", last.Signers.GetCount(), groupSize-2)
	}
}

func TestRelayedProposalWithoutItsPolkaIsLeftToAnotherCopy(t *testing.T) {
	h := newGroupedHarness(t)
	h.endRound(1)
	h.endRound(2)
	relay, block := int(h.getOthers()[0]), h.newBlock(1, 2)
	stripped, complete := h.newProposal(block, 3), h.newProposal(block, 3, 2)
	stripped.IsRelayed, complete.IsRelayed = true, true
	h.expect(h.deliver(relay, stripped), "")
	if effects := h.deliver(relay, complete); !strings.HasSuffix(effects, "prevote") {
		t.Errorf("effects are %q, expected a prevote", effects)
	}
}

// Each group's aggregator is faulty, and sends a valid sum of a few members. All members then send their own votes.
func TestOwnVotesCompleteTheSumsThatOverlapThem(t *testing.T) {
	h := newGroupedHarness(t)
	var effects string
	for group := 1; group <= 12; group++ {
		effects += h.deliver(group*groupSize, h.newSum(group*groupSize, 3)) + h.deliver(group*groupSize+1, h.newSum(group*groupSize+2, 2))
		for index := group * groupSize; index < (group+1)*groupSize; index++ {
			effects += h.deliver(index, &consensus.VoteMessage{Vote: h.newSum(index, 1).Vote})
		}
	}
	if !strings.Contains(effects, "timeout certificate of 193") || h.foregroundCheckCount != 1 {
		t.Errorf("effects are %q after %d checks, expected a certificate of 193 after 1", effects, h.foregroundCheckCount)
	}
}

func TestSumsOfASmallSetAreIgnored(t *testing.T) {
	h := newFencedHarness(t)
	for first := 0; first < validatorCount; first += 4 {
		h.expect(h.deliver(first+1, h.newSum(first, min(4, validatorCount-first))), "")
	}
}

func TestOnlyHalfOfTheCommitteeMakesAValidatorProbe(t *testing.T) {
	h := newGroupedHarness(t)
	h.endRound(1)
	report, probeCount := &consensus.SilenceReport{Height: 1, Index: uint16(h.view.GetProposer(3))}, 0
	committee := slices.DeleteFunc(h.view.GetCommittee(12), func(index int) bool { return index < groupSize })
	for reportCount, member := range committee {
		probeCount += strings.Count(h.deliver(member, report)+h.deliver(member, report), "PositionRequest")
		if isExpected := reportCount+1 >= 6; (probeCount == 1) != isExpected {
			t.Fatalf("%d probes after the reports of %d members", probeCount, reportCount+1)
		}
	}
	if probeCount != 1 {
		t.Errorf("%d probes after the reports of %d members, expected 1", probeCount, len(committee))
	}
}

// laneMemberCount is the number of the committee's members in one lane.
const laneMemberCount = 4

// deliverTimeouts delivers the votes of keys for firstTimeout, and waits for the sum of nearly a whole group.
func (h *harness) deliverTimeouts(keys []modelscheme.Key) {
	for _, key := range keys {
		h.machine.HandleMessage(h.getPeer(int(key)), &consensus.VoteMessage{Vote: chaintest.SignStatement(h.view, firstTimeout, key)})
	}
	h.now += 60 * time.Millisecond
	h.machine.HandleTick()
}

// listSumRecipients returns the recipients of the sums of firstTimeout among the effects so far.
func (h *harness) listSumRecipients() (recipients []int) {
	for _, effect := range h.machine.TakeEffects() {
		send, _ := effect.(consensus.Send)
		if message, isVote := send.Message.(*consensus.VoteMessage); isVote && message.IsSum && message.Vote.Statement == firstTimeout {
			for _, peer := range send.Peers {
				index, _ := h.view.Validators.FindNodeKey(peer)
				recipients = append(recipients, index)
			}
		}
	}
	return recipients
}

func TestSumLeavesItsLaneOnlyWithoutACertificate(t *testing.T) {
	for _, isCertified := range []bool{false, true} {
		h := newGroupedHarness(t)
		h.deliverTimeouts(h.getOthers()[:groupSize-1])
		recipients := h.listSumRecipients()
		committee := slices.DeleteFunc(h.view.GetCommittee(12), func(index int) bool { return index == h.self })
		if len(recipients) == 0 || len(recipients) > laneMemberCount {
			t.Fatalf("the sum goes to %v first, expected a third of %v", recipients, committee)
		}
		expected := committee
		if isCertified {
			h.endRound(1)
			expected = slices.Clone(recipients)
		}
		h.now += 100 * time.Millisecond
		h.machine.HandleTick()
		if recipients = append(recipients, h.listSumRecipients()...); !slices.Equal(slices.Sorted(slices.Values(recipients)), slices.Sorted(slices.Values(expected))) {
			t.Errorf("isCertified is %t, and the sum has gone to %v, expected %v", isCertified, recipients, expected)
		}
	}
}

func TestAggregatorServesTheLaneOfOneThatHasNotVoted(t *testing.T) {
	var widenedCount int
	for missing := range groupSize - 1 {
		h := newGroupedHarness(t)
		if h.deliverTimeouts(slices.Delete(h.getOthers()[:groupSize-1], missing, missing+1)); len(h.listSumRecipients()) > laneMemberCount {
			widenedCount++
		}
	}
	if widenedCount != 2 {
		t.Errorf("the absence of %d members makes a sum leave its lane at once, expected that of the 2 other aggregators", widenedCount)
	}
}

// A receiver that lacks the polka verifies it, and distrusts the relay of an invalid one.
func TestRelayedProposalCarriesOnlyAVerifiedPolka(t *testing.T) {
	h := newGroupedHarness(t)
	h.endRound(1)
	block := h.newBlock(1, 2)
	polka := block.Header.GetStatement(types.Prevote, 2)
	h.certify(polka)
	h.endRound(2)
	proposal := h.newProposal(block, 3, 2)
	proposal.Polka.Signature[5]++
	h.machine.HandleMessage(h.getPeer(h.view.GetProposer(3)), proposal)
	relayCount := 0
	for _, effect := range h.machine.TakeEffects() {
		send, _ := effect.(consensus.Send)
		if relayed, isProposal := send.Message.(*consensus.ProposalMessage); isProposal {
			relayCount++
			attached := types.SignedStatement{Statement: polka, Aggregate: relayed.Polka.Aggregate}
			if err := attached.VerifyQuorum(modelscheme.Scheme{}, h.view.ChainID, h.view.Validators); err != nil {
				t.Errorf("the relayed polka does not verify: %v", err)
			}
		}
	}
	if relayCount != 1 {
		t.Errorf("the proposal was relayed %d times, expected 1", relayCount)
	}
}
