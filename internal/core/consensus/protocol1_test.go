package consensus_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestStateSyncInProtocol1LeavesTheSignerRecordUnchanged(t *testing.T) {
	h := newFencedHarness(t)
	enterHeight := func(height types.Height, protocol types.ProtocolVersion) (record *consensus.VotingState) {
		view := &schedule.View{ChainID: h.view.ChainID, Protocol: protocol, Context: h.view.Context, Parameters: h.view.Parameters, Validators: h.view.Validators}
		view.Context.Height, view.Context.ParentTime = height, view.Context.ParentTime+types.Time(height)
		h.machine.EnterHeight(view, &types.SignedStatement{}, nil)
		for _, effect := range h.machine.TakeEffects() {
			if save, isSave := effect.(consensus.SaveState); isSave && save.State != nil {
				record = save.State
			}
		}
		return record
	}
	if record := enterHeight(200, types.Protocol1); record != nil {
		t.Errorf("a record with %d jumps is saved in protocol 1", len(record.Jumps))
	}
	if record := enterHeight(201, types.Protocol2); record == nil || len(record.Jumps) != 1 || record.Jumps[0].Height != 1 {
		t.Errorf("the first record of protocol 2 is %+v, expected one with a jump from height 1", record)
	}
}

func TestOnlyAMarkedBlockGetsAPrevoteAtTheStopForProtocol3(t *testing.T) {
	for _, isMarked := range []bool{true, false} {
		h := newHarness(t)
		h.view.IsProtocol3Due = true
		if block := h.newBlock(1, 2); isMarked {
			h.expect(h.propose(block.WithUpgradeMarker(), 2), "prevote")
		} else {
			h.expect(h.propose(block, 2), "complaint, timeout")
		}
	}
}
