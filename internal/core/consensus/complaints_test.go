package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// commitNextBlock enters the next height, and returns the header of its parent.
func (h *harness) commitNextBlock() *types.Header {
	header := &h.newBlock(1, 0).Header
	h.enterView(h.newNextView(), header.GetStatement(types.Precommit, 0))
	return header
}

func (h *harness) deliverComplaint(key modelscheme.Key, complaint types.Complaint) {
	signature := key.Sign(complaint.GetSigningBytes(h.view.ChainID, h.view.Validators))
	complaint.Aggregate = types.Aggregate{Signers: types.NewBitmap(validatorCount, int(key)), Signature: signature}
	h.deliver(int(key), &consensus.ComplaintMessage{Complaint: complaint})
}

func TestOmissionIsRecordedOnlyWithTheComplaintsOfAQuorum(t *testing.T) {
	h := newFencedHarness(t)
	h.commitNextBlock()
	header := h.commitNextBlock()
	h.machine.HandleOmission(header)
	complaint := findEffect[consensus.Send](t, h.machine.TakeEffects()).Message.(*consensus.ComplaintMessage).Complaint
	if firm := h.view.Validators.GetValidator(int(header.Payload.Proposer)).Firm; complaint.Height != header.Context.Height || complaint.Firm != firm {
		t.Fatalf("the complaint is %+v, expected one against %s at height %d", complaint, firm, header.Context.Height)
	}
	// The complaints of the others arrive after the next commit.
	h.commitNextBlock()
	for offset, key := range h.getOthers()[:6] {
		h.deliverComplaint(key, complaint)
		if count, signerCount := len(h.machine.GetScheduleReport().GetComplaints()), offset+2; (count == 1) != (signerCount == 7) {
			t.Fatalf("the next block has %d complaints after %d of %d validators have complained", count, signerCount, validatorCount)
		}
	}
}

func TestValidatorThatIsFencedSaturatedOrLateDoesNotComplainOfAnOmission(t *testing.T) {
	h := newFencedHarness(t)
	expectNoComplaint := func(description string, header *types.Header) {
		if h.machine.HandleOmission(header); len(h.machine.TakeEffects()) > 0 {
			t.Errorf("a validator that is %s has complained", description)
		}
	}
	expectNoComplaint("fenced", h.commitNextBlock())
	header := h.commitNextBlock()
	h.machine.HandleSchedulingDelay(time.Second)
	expectNoComplaint("saturated", header)
	h.now += time.Minute
	for range 4 {
		h.commitNextBlock()
	}
	expectNoComplaint("4 heights late", header)
}

func TestCheckTimeExtendsTheRoundUpToABound(t *testing.T) {
	timing := consensus.NewDefaultTiming()
	for checkTime, expectedExtension := range map[time.Duration]time.Duration{
		0: 0, 700 * time.Millisecond: 700 * time.Millisecond, time.Hour: timing.DecisionTimeout / 2,
	} {
		h := newFencedHarness(t)
		h.commitBlocks(0, func() bool { return h.view.GetProposer(0) != h.self })
		startTime, isChecking := h.now, true
		h.machine.HandleChecking(true)
		for sent := []string{}; !slices.Contains(sent, "timeout"); sent = h.tickAtDeadline() {
			if deadline, _ := h.machine.GetDeadline(); isChecking && deadline > startTime+checkTime {
				h.now, isChecking = startTime+checkTime, false
				h.machine.HandleChecking(false)
			}
		}
		if extension := h.now - startTime - timing.ProposalTimeout; extension != expectedExtension {
			t.Errorf("a check of %v extends the round by %v, expected %v", checkTime, extension, expectedExtension)
		}
	}
}
