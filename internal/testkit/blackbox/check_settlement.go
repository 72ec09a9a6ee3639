package blackbox

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// settlementChecker compares a SettlementRecord with the model's replay of the chain.
type settlementChecker struct {
	*checker
	*SettlementRecord
	model *ledgermodel.Chain
	// outcomes and times are indexed by height - 1.
	outcomes [][]types.Outcome
	times    []types.Time
}

func (c *checker) checkSettlement() error {
	if c.record.Settlement == nil {
		return nil
	}
	accounts, _, err := ledger.ReadAccountsFile(bytes.NewReader(c.record.Settlement.AccountsFile))
	if err != nil {
		return err
	}
	s := &settlementChecker{checker: c, SettlementRecord: c.record.Settlement, model: ledgermodel.NewChain(c.genesis, accounts)}
	if err := s.replayChain(); err != nil {
		if _, isViolation := errors.AsType[*ledgermodel.RuleError](err); !isViolation {
			return err
		}
		c.addViolation(SettlementRules, "%v", err)
		return nil
	}
	for path, count := range s.model.Counts {
		c.Counts["ledger: "+path] = count
	}
	s.checkSettlementAnswers()
	for _, read := range s.Reads {
		s.checkSettlementRead(read)
	}
	for _, listing := range s.Listings {
		s.checkEntryListing(listing)
	}
	return nil
}

// replayChain also compares each read of accounts with the model at its height.
func (s *settlementChecker) replayChain() error {
	readsByHeight := map[types.Height][]SettlementRead{}
	for _, read := range s.Reads {
		if read.Height != 0 {
			readsByHeight[read.Height] = append(readsByHeight[read.Height], read)
		}
	}
	for _, encoded := range s.Blocks {
		block, err := types.DecodeBlock(encoded.Block)
		if err != nil {
			return err
		}
		results, err := ledger.DecodeResults(block, encoded.Results)
		if err != nil {
			return err
		}
		replayed := ledgermodel.NewBlock(&block.Header, results.GetBatches(), results.GetOutcomes())
		if err := s.model.ReplayBlock(replayed); err != nil {
			return err
		}
		s.outcomes, s.times = append(s.outcomes, replayed.Outcomes), append(s.times, replayed.Time)
		for _, read := range readsByHeight[block.GetHeight()] {
			for _, account := range read.Accounts {
				if expected := s.model.GetAccount(account.ID); account != (AccountState{expected.ID, expected.Balance, expected.Reserved}) {
					s.addViolation(ModelAgreement, "firm %d read %+v at height %d, expected %+v", read.Reader, account, read.Height, expected)
				}
			}
		}
		delete(readsByHeight, block.GetHeight())
	}
	if len(readsByHeight) > 0 {
		s.addViolation(CompleteRecord, "the disks have %d blocks, but accounts were read at the heights %v", len(s.Blocks), slices.Sorted(maps.Keys(readsByHeight)))
	}
	return nil
}

// findOutcome returns a zero outcome for a position that the chain lacks.
func (s *settlementChecker) findOutcome(position types.Position) *types.Outcome {
	if position.Height == 0 || int(position.Height) > len(s.outcomes) || int(position.Index) >= len(s.outcomes[position.Height-1]) {
		return new(types.Outcome)
	}
	return &s.outcomes[position.Height-1][position.Index]
}

// findUse returns a zero use for an unused reference.
func (s *settlementChecker) findUse(key ledgermodel.Key) ledgermodel.Use {
	if use := s.model.Uses[key]; use != nil {
		return *use
	}
	return ledgermodel.Use{}
}

// wasKnown reports whether some client knew the block of position before read began.
func (s *settlementChecker) wasKnown(position types.Position, read Interval) bool {
	return position.Height != 0 && position.Height <= s.progress.getHeightBefore(read.Start)
}

func (s *settlementChecker) checkSettlementAnswers() {
	submissionCounts := map[ledgermodel.Key]int{}
	for _, answer := range s.Answers {
		if answer.Kind == SubmissionAnswer {
			submissionCounts[answer.Key]++
		}
	}
	for _, answer := range s.Answers {
		s.Counts["settlement_answers"]++
		switch use := s.findUse(answer.Key); {
		case answer.Height != 0:
			s.checkAcknowledgement(answer, use)
		case answer.Kind == LookupAnswer && s.wasKnown(use.First, answer.Interval):
			s.addViolation(CurrentReads, "%+v was not found at %v, but is used: %+v", answer.Key, answer.Start, use)
		case answer.Status == client.StatusRefused && use.First.Height != 0 && (submissionCounts[answer.Key] == 1 || answer.Cause == ConflictCause):
			s.addViolation(RefusalIsCertain, "%+v was refused at %v, but executed: %+v", answer.Key, answer.End, use)
		}
	}
}

// checkAcknowledgement requires the first outcome of the reference or, once that was known, its end.
func (s *settlementChecker) checkAcknowledgement(answer SettlementAnswer, use ledgermodel.Use) {
	outcome := s.findOutcome(answer.Position)
	if answer.ReceiptError != "" {
		s.addViolation(ValidReceipts, "the receipt of %+v has the verdict %s", answer, answer.ReceiptError)
	}
	if !outcome.Status.UsesReference() && outcome.Status.String() == answer.Status && answer.Kind == SubmissionAnswer {
		return
	}
	isFirst := answer.Position == use.First && (answer.Status == use.FirstStatus.String() || answer.Status == outcome.GetReportedStatus().String())
	// A posted group keeps the position of its post. One that settled at once has no end, and a lookup gives its first leg.
	isEnd := answer.Status == use.EndStatus.String() && (answer.Position == use.End || answer.Position == use.First)
	isFirstLeg := use.FirstStatus == types.StatusSettled && answer.Status == client.StatusSettled && outcome.GetReference() == answer.Reference &&
		answer.Position == types.Position{Height: use.First.Height, Index: use.First.Index + 1}
	switch isOpen := isFirst && use.FirstStatus.IsInterim(); {
	case !isFirst && !isEnd && !isFirstLeg:
		s.addViolation(ExactlyOnce, "%+v has the answer %+v, but the chain has %+v", answer.Key, answer.Answer, use)
	case isOpen && answer.Kind == EndAnswer:
		s.addViolation(CompleteRecord, "the wait for the end of %+v gave no end; the chain has %+v", answer.Key, use)
	case isOpen && s.wasKnown(use.End, answer.Interval):
		s.addViolation(CurrentReads, "%+v was open in answer kind %d at %v, after its end was final: %+v", answer.Key, answer.Kind, answer.Start, use)
	}
}

// mayRead reports whether firm owns the reference of outcome, or one of its accounts.
func (s *settlementChecker) mayRead(firm types.FirmID, outcome *types.Outcome) bool {
	owns := func(id types.AccountID) bool { return s.model.HasAccount(id) && s.model.GetAccount(id).Firm == firm }
	return outcome.Firm == firm || (outcome.Action == nil &&
		((outcome.Kind != types.CreditOutcome && owns(outcome.Transfer.Debit)) || (outcome.Kind != types.DebitOutcome && owns(outcome.Transfer.Credit))))
}

// isGroupSigner reports whether firm has signed a row of the group of the outcome at position, and thus all its rows.
func (s *settlementChecker) isGroupSigner(firm types.FirmID, position types.Position) bool {
	outcome := s.findOutcome(position)
	for offset := range uint32(outcome.GroupSize) {
		leg := s.findOutcome(types.Position{Height: position.Height, Index: position.Index - uint32(outcome.GroupIndex) + offset})
		if leg.Kind == types.TransferOutcome && leg.Firm == firm {
			return true
		}
	}
	return false
}

// listLegs returns the positions of the legs that end the instruction of key, and that firm may read.
func (s *settlementChecker) listLegs(firm types.FirmID, key ledgermodel.Key) (positions []types.Position) {
	for position := s.findUse(key).End; ; position.Index++ {
		outcome := s.findOutcome(position)
		if outcome.Transfer.Reference != key.Reference || outcome.Firm != key.Firm {
			return positions
		}
		if s.mayRead(firm, outcome) {
			positions = append(positions, position)
		}
	}
}

func (s *settlementChecker) checkSettlementRead(read SettlementRead) {
	s.Counts["settlement_reads"]++
	if read.Height != 0 && read.Height < s.progress.getHeightBefore(read.Start) {
		s.addViolation(CurrentReads, "firm %d read its accounts at the stale height %d at %v", read.Reader, read.Height, read.Start)
	}
	for _, position := range read.Positions {
		if outcome := s.findOutcome(position); outcome.Kind == 0 || (!s.mayRead(read.Reader, outcome) && !s.isGroupSigner(read.Reader, position)) {
			s.addViolation(OwnLegsOnly, "firm %d read %+v at %+v, having asked for %+v", read.Reader, *outcome, position, read.LegsOf)
		}
	}
	if s.wasKnown(s.findUse(read.LegsOf).End, read.Interval) {
		s.Counts["reads_of_ended_legs"]++
		isMissing := func(position types.Position) bool { return !slices.Contains(read.Positions, position) }
		if expected := s.listLegs(read.Reader, read.LegsOf); slices.ContainsFunc(expected, isMissing) {
			s.addViolation(CompleteListings, "firm %d found the legs %v of %+v, expected %v", read.Reader, read.Positions, read.LegsOf, expected)
		}
	}
	if read.IsInstructionList {
		s.checkInstructionList(read)
	}
}

// isAfterRead reports whether the block of position was proposed after read had ended, as its parent's time shows on one machine's clock.
func (s *settlementChecker) isAfterRead(position types.Position, read SettlementRead) bool {
	return position.Height > 1 && s.times[position.Height-2].ToTime().After(s.record.StartTime.Add(read.End))
}

// countListableLegs returns how many legs of an ended instruction are those of firm, and how many it may list. Except in a
// cycle, a party to a post and a signer of a row may list all.
func (s *settlementChecker) countListableLegs(firm types.FirmID, use ledgermodel.Use) (ownCount, maxCount int) {
	end := s.findOutcome(use.End) // A payee knows a group by the reference of its own row.
	legCount, readsAll := max(1, int(end.GroupSize)), false
	for offset := range uint32(legCount) {
		if leg := s.findOutcome(types.Position{Height: use.End.Height, Index: use.End.Index - uint32(end.GroupIndex) + offset}); s.mayRead(firm, leg) {
			ownCount++
			readsAll = readsAll || (leg.Kind == types.TransferOutcome && (leg.Firm == firm || use.FirstStatus == types.StatusPending))
		}
	}
	if readsAll {
		return ownCount, legCount
	}
	return ownCount, ownCount
}

// checkInstructionList requires the instructions with a leg of the reader that were open throughout the read, and none that had ended before it.
func (s *settlementChecker) checkInstructionList(read SettlementRead) {
	listed := map[ledgermodel.Key]bool{}
	for _, instruction := range read.Instructions {
		s.Counts["listed_instructions"]++
		use := s.findUse(instruction.Key)
		if !use.FirstStatus.IsInterim() || s.wasKnown(use.End, read.Interval) || listed[instruction.Key] {
			s.addViolation(CurrentReads, "firm %d listed %+v as open at %v, or twice; the chain has %+v", read.Reader, instruction.Key, read.Start, use)
		}
		listed[instruction.Key] = true
		if ownCount, maxCount := s.countListableLegs(read.Reader, use); use.End.Height != 0 && (instruction.LegCount < ownCount || instruction.LegCount > maxCount) {
			s.addViolation(OwnLegsOnly, "firm %d listed %d legs of %+v, expected %d to %d", read.Reader, instruction.LegCount, instruction.Key, ownCount, maxCount)
		}
	}
	for key, use := range s.model.Uses {
		if s.wasKnown(use.First, read.Interval) && s.isAfterRead(use.End, read) && s.findOutcome(use.End).GroupIndex == 0 && !listed[key] && len(s.listLegs(read.Reader, key)) > 0 {
			s.addViolation(CompleteListings, "firm %d did not list %+v at %v; the chain has %+v", read.Reader, key, read.Start, *use)
		}
	}
}

func (s *settlementChecker) checkEntryListing(listing EntryListing) {
	var expected []BookedEntry
	for heightIndex, outcomes := range s.outcomes {
		for index, outcome := range outcomes {
			position, transfer := types.Position{Height: types.Height(heightIndex + 1), Index: uint32(index)}, outcome.Transfer
			if outcome.Status != types.StatusSettled || outcome.Action != nil || position.Compare(listing.Until) >= 0 {
				continue
			}
			for _, entry := range []BookedEntry{{position, transfer.Debit, true, transfer.Amount}, {position, transfer.Credit, false, transfer.Amount}} {
				isBooked := outcome.Kind == types.TransferOutcome || entry.IsDebit == (outcome.Kind == types.DebitOutcome)
				if isBooked && s.model.GetAccount(entry.Account).Firm == listing.Firm && (!listing.IsStatement || entry.Account == listing.AccountID) {
					expected = append(expected, entry)
				}
			}
		}
	}
	if s.Counts["booked_entries"] += len(expected); !slices.Equal(listing.Entries, expected) {
		s.addViolation(CompleteListings, "the listing of firm %d (statement %t of account %d) has %d entries that differ from the chain's %d",
			listing.Firm, listing.IsStatement, listing.AccountID, len(listing.Entries), len(expected))
	}
}
