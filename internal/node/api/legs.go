package api

import (
	"context"
	"iter"
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// getLegRange iterates over the indexes of the legs that belong with outcome, which is at index. An action and an open trade reference have none.
func getLegRange(outcome *types.Outcome, index uint32) iter.Seq[uint32] {
	first, count := index-uint32(outcome.GroupIndex), uint32(outcome.GroupSize)
	if count == 0 && outcome.Action == nil {
		count = 1
	}
	return func(yield func(uint32) bool) {
		for leg := first; leg < first+count && yield(leg); {
			leg++
		}
	}
}

// findBatchIndex returns the index of the batch that has caused the outcome at index, or -1 if the ledger has ended an instruction by itself.
func findBatchIndex(block *history.Block, index uint32) int {
	batchIndex := sort.Search(len(block.Results.GetBatches()), func(batchIndex int) bool {
		first, count := block.Results.GetRangeAt(batchIndex)
		return first+count > int(index)
	})
	if batchIndex < len(block.Results.GetBatches()) {
		if first, _ := block.Results.GetRangeAt(batchIndex); first <= int(index) {
			return batchIndex
		}
	}
	return -1
}

// findPayload returns the payload of the action whose outcome is at index, or nil.
func findPayload(block *history.Block, index uint32) []byte {
	if batchIndex := findBatchIndex(block, index); batchIndex >= 0 {
		return block.Results.GetBatches()[batchIndex].Action
	}
	return nil
}

// isVisibleToOwners reports whether the owners of its accounts may read the outcome with status at index. Only its signer may read
// a failed transfer, so a counterparty does not learn that an account was short. It does learn of an instruction, and of its end.
func isVisibleToOwners(block *history.Block, index uint32, status types.Status) bool {
	return status == types.StatusSettled || status == types.StatusWaiting || status == types.StatusWithdrawn || status == types.StatusSuperseded ||
		findBatchIndex(block, index) < 0
}

// getLegEntries iterates over the entries that outcome has, or would have had if it had settled.
func getLegEntries(outcome types.Outcome) iter.Seq[types.Entry] {
	outcome.Status = types.StatusSettled
	return outcome.GetEntries()
}

// canReadOutcome reports whether the caller is party to outcome, which is at index of block.
func (s *service) canReadOutcome(caller *caller, block *history.Block, index uint32, outcome *types.Outcome) bool {
	return caller.canReadReferences(outcome.Firm) || (isVisibleToOwners(block, index, outcome.Status) && s.ownsAccountOf(caller, *outcome))
}

// ownsAccountOf applies the rule of canReadLeg, so that a key which has approved a debit can read its end.
func (s *service) ownsAccountOf(caller *caller, outcome types.Outcome) bool {
	for entry := range getLegEntries(outcome) {
		if account, exists := s.State.GetAccount(entry.Account); exists && (caller.canReadAccounts(account.Firm) || (entry.IsDebit && caller.canReadReferences(account.Firm))) {
			return true
		}
	}
	return false
}

// readLegs returns the indexes of those legs of outcome that the caller may read, and a part of its block that has them and outcome.
func (s *service) readLegs(ctx context.Context, caller *caller, outcome *provenOutcome) (*history.Block, []uint32, error) {
	indexes := slices.Collect(getLegRange(&outcome.Outcome, outcome.position.Index))
	if err := getCall(ctx).chargeMemory(len(indexes) * provenOutcomeBytes); err != nil {
		return nil, nil, err
	}
	block, err := s.readBlockPart(ctx, outcome.position.Height, append(indexes, outcome.position.Index)...)
	if err != nil {
		return nil, nil, err
	}
	// Each signer of a co-signed group has signed all its rows.
	isSigner := slices.ContainsFunc(indexes, func(index uint32) bool { return caller.canReadReferences(block.Results.GetOutcome(int(index)).Firm) })
	return block, slices.DeleteFunc(indexes, func(index uint32) bool {
		return !isSigner && !s.canReadOutcome(caller, block, index, new(block.Results.GetOutcome(int(index))))
	}), nil
}

// selectPartyOutcome returns what a lookup of the reference of outcome gives a caller that has not signed it, or nil. legs are those that it may read.
func (s *service) selectPartyOutcome(caller *caller, block *history.Block, outcome *provenOutcome, legs []uint32) *provenOutcome {
	if (outcome.Kind == types.ReferenceOutcome && len(legs) > 0) || (outcome.Status == types.StatusPending && s.isPartyToPost(caller, outcome)) {
		return outcome
	}
	for _, index := range legs {
		if leg := block.Results.GetOutcome(int(index)); leg.Firm == outcome.Firm && leg.GetReference() == outcome.GetReference() {
			return proveOutcome(block, index)
		}
	}
	return nil
}
