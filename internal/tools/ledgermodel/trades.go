package ledgermodel

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// selectReservedDebits selects the legs that the signer's firm reserves.
func (r *actionReplay) selectReservedDebits(reserves bool) func(leg) bool {
	return func(l leg) bool { return reserves && l.debit != nil && l.debit.firm == r.signer.Firm }
}

// newReferenceOutcome returns the pending outcome of a reference of the signer's firm for the post with hash.
func (r *actionReplay) newReferenceOutcome(reference string, hash types.Hash) types.Outcome {
	return types.Outcome{Kind: types.ReferenceOutcome, Status: types.StatusPending, Firm: r.signer.Firm, Action: &types.ActionSummary{Reference: reference, Hash: hash}}
}

// findOpenSide returns the unmatched side of firm for trade whose deadline is ahead, or nil.
func (r *actionReplay) findOpenSide(firm types.FirmID, trade tradeKey) *instruction {
	for _, i := range r.open {
		if i.isUnmatched && i.getOwner() == firm && r.isSameTrade(i.trade, trade) && i.deadline > r.block.ParentTime {
			return i
		}
	}
	return nil
}

func (r *actionReplay) replayPost(post *action.PostInstruction) {
	firm, isReserved := r.signer.Firm, r.selectReservedDebits(post.Reserves)
	i := &instruction{
		kind: postKind, legs: r.newLegs(firm, post.ListTransfers(r.reference)), deadline: post.Deadline, reserves: post.Reserves,
		id: post.GetID(firm, r.reference),
	}
	if post.TradeID != "" {
		i.kind, i.isUnmatched, i.trade = tradeKind, true, newTradeKey(firm, post)
	}
	first := r.findOpenSide(post.Counterparty, i.trade)
	isMatch := i.kind == tradeKind && first != nil && haveSameLegs(first, i)
	failures := appendIf(r.listPostFailures(i), (r.isProtocol5 || !isMatch) && r.isMirrored(i), types.StatusAlreadyExists)
	failures = appendIf(failures, i.kind == tradeKind && !isBetweenFirms(i, firm, post.Counterparty), types.StatusPayeeMismatch)
	if r.expectRefusal(appendIf(failures, findUnreservableLeg(i.legs, isReserved) >= 0, types.StatusInsufficientFunds)) {
		return
	}
	if r.acceptPost(i, types.StatusPending); i.kind == tradeKind {
		i.references = []types.Outcome{r.newReferenceOutcome(types.GetTradeReference(post.Counterparty, post.TradeID), r.hash)}
		r.expectFirstOutcome(i.references[0])
		if isMatch {
			r.Counts["trade matched"]++
			first.references, first.deadline = append(first.references, r.newReferenceOutcome(r.reference, r.hash)), min(first.deadline, i.deadline)
			first.secondID = i.id
			r.joinTrade(first, i)
			return
		}
	}
	setReservations(i.legs, isReserved)
	r.addApproval(i, r.signer)
	r.openInstruction(i)
}

// isBetweenFirms reports whether two different firms own all accounts of i, and each at least one.
func isBetweenFirms(i *instruction, poster, counterparty types.FirmID) bool {
	hasOtherOwner := func(a *account) bool { return a == nil || (a.firm != poster && a.firm != counterparty) }
	return poster != counterparty && i.hasParty(poster) && i.hasParty(counterparty) &&
		!slices.ContainsFunc(i.legs, func(l leg) bool { return slices.ContainsFunc(l.listAccounts(), hasOtherOwner) })
}

// joinTrade gives first the trade reference and the reservation of the signer's side, and the signer's approval.
func (r *actionReplay) joinTrade(first, second *instruction) {
	first.isUnmatched, first.references = false, append(first.references, second.references...)
	setReservations(first.legs, r.selectReservedDebits(second.reserves))
	r.addApproval(first, r.signer)
	r.indexInstruction(first)
}

// replayAffirmation replays the counterparty's approval of an unmatched side.
func (r *actionReplay) replayAffirmation(first *instruction, failures []types.Status) {
	r.name = "affirmation"
	own := r.findOpenSide(r.signer.Firm, first.trade)
	if own != nil {
		failures = appendIf(failures, r.isProtocol5 && r.isMirrored(first), types.StatusAlreadyExists)
		releaseReservations(own.legs)
		failures = appendIf(failures, findUnreservableLeg(first.legs, r.selectReservedDebits(own.reserves)) >= 0, types.StatusInsufficientFunds)
		setReservations(own.legs, r.selectReservedDebits(own.reserves))
	}
	if !r.isApplicable(first, failures, func() bool { return own != nil }) {
		return
	}
	r.expectStatus(types.StatusApproved)
	side := *own
	side.references = []types.Outcome{r.newReferenceOutcome(own.references[0].GetReference(), first.references[0].Action.Hash)}
	own.references = nil
	r.expectEnd(own, types.StatusSuperseded)
	r.joinTrade(first, &side)
}
