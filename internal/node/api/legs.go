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

// checkOutcomeAccess fails unless the caller may read outcome, which is at index of block. block may be a part with only that outcome.
func (s *service) checkOutcomeAccess(ctx context.Context, caller *caller, block *history.Block, index uint32, outcome *types.Outcome) error {
	if s.canReadOutcome(caller, block, index, outcome) {
		return nil
	}
	if outcome.Kind == types.TransferOutcome && outcome.GroupSize > 0 {
		// Unlike a part, the whole block is cached for the further positions of a request.
		whole, err := s.readBlock(ctx, block.GetHeight())
		if err != nil || s.canReadAllEndedLegs(caller, whole, index, outcome) {
			return err
		}
	}
	return newNoPartyError(block, index)
}

// findTradeReferenceIndex returns the index after the legs of outcome, if block has one. The end of a trade has its first side's trade reference there.
func findTradeReferenceIndex(block *history.Block, index uint32, outcome *types.Outcome) (_ uint32, isFound bool) {
	next := index - uint32(outcome.GroupIndex) + uint32(outcome.GroupSize)
	return next, outcome.GroupSize > 0 && int(next) < block.Results.GetOutcomeCount()
}

// canReadAllEndedLegs is canReadAllLegs for the legs that belong with outcome. block has them, and that of findTradeReferenceIndex.
func (s *service) canReadAllEndedLegs(caller *caller, block *history.Block, index uint32, outcome *types.Outcome) bool {
	tradeID := ""
	for legIndex := range getLegRange(outcome, index) {
		leg := block.Results.GetOutcome(int(legIndex))
		// Each signer of a co-signed group has signed all its rows.
		if tradeID = leg.Transfer.Options.GetFields().TradeID; caller.canReadReferences(leg.Firm) {
			return true
		}
		if leg.Kind == types.TransferOutcome && isVisibleToOwners(block, legIndex, leg.Status) {
			if debit, exists := s.State.GetAccount(leg.Transfer.Debit); exists && caller.canReadReferences(debit.Firm) {
				return true
			}
		}
	}
	next, isFound := findTradeReferenceIndex(block, index, outcome)
	if tradeID == "" || !isFound {
		return false
	}
	side := block.Results.GetOutcome(int(next))
	return side.Kind == types.ReferenceOutcome && side.GroupSize == outcome.GroupSize && side.GroupIndex == outcome.GroupSize &&
		slices.ContainsFunc(caller.firmKeys, func(key callerKey) bool {
			return side.GetReference() == types.GetTradeReference(key.Firm, tradeID) && caller.canReadReferences(key.Firm)
		})
}

// readLegs returns the indexes of those legs of outcome that the caller may read, and a part of block that has them and outcome.
func (s *service) readLegs(ctx context.Context, caller *caller, block *history.Block, outcome *provenOutcome) (*history.Block, []uint32, error) {
	indexes := slices.Collect(getLegRange(&outcome.Outcome, outcome.position.Index))
	if err := getCall(ctx).chargeMemory(len(indexes) * provenOutcomeBytes); err != nil {
		return nil, nil, err
	}
	neededIndexes := append(slices.Clone(indexes), outcome.position.Index)
	if next, isFound := findTradeReferenceIndex(block, outcome.position.Index, &outcome.Outcome); isFound {
		neededIndexes = append(neededIndexes, next)
	}
	block, err := s.readBlockPart(ctx, outcome.position.Height, neededIndexes...)
	if err != nil || s.canReadAllEndedLegs(caller, block, outcome.position.Index, &outcome.Outcome) {
		return block, indexes, err
	}
	return block, slices.DeleteFunc(indexes, func(index uint32) bool {
		return !s.canReadOutcome(caller, block, index, new(block.Results.GetOutcome(int(index))))
	}), nil
}

// selectPartyOutcome returns what a lookup of the reference of outcome gives a caller that has not signed it, or nil. legs are those that it may read.
func (s *service) selectPartyOutcome(caller *caller, block *history.Block, outcome *provenOutcome, legs []uint32) *provenOutcome {
	if (outcome.Kind == types.ReferenceOutcome && len(legs) > 0) || (outcome.Status == types.StatusPending && s.isPartyToPost(caller, outcome)) {
		return outcome
	}
	var selected *provenOutcome
	for _, index := range legs {
		if leg := block.Results.GetOutcome(int(index)); leg.Firm == outcome.Firm && leg.GetReference() == outcome.GetReference() {
			if s.canReadOutcome(caller, block, index, &leg) { // A leg on the caller's own accounts comes first.
				return proveOutcome(block, index)
			} else if selected == nil {
				selected = proveOutcome(block, index)
			}
		}
	}
	return selected
}
