package ledgermodel

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The statuses that an approval or a cancellation can have if no open instruction allows it.
var inapplicableStatuses = []types.Status{types.StatusNotFound, types.StatusNotPermitted, types.StatusNotAccountOwner, types.StatusExpired}

// actionReplay is the replay of one action whose reference is unused.
type actionReplay struct {
	*Chain
	name      string
	signer    types.Signer
	reference string
	hash      types.Hash
}

func (c *Chain) replayAction(batch *types.Batch, refusal types.Status) {
	r := &actionReplay{Chain: c, name: "action", signer: batch.Signers[0], reference: batch.ActionReference, hash: sha256.Sum256(batch.Action)}
	isUsed := func(query types.ReferenceQuery) bool { return c.isUsed(r.signer.Firm, query) }
	if refusal == 0 && !c.HasRole(r.signer, action.GetRoles(batch.Action)) {
		refusal = types.StatusUnauthorized
	} else if refusal == 0 && slices.ContainsFunc(action.AppendRowQueries(nil, &batch.BatchBody, 0), isUsed) {
		refusal = types.StatusDuplicateReference
	}
	if refusal != 0 {
		r.expectStatus(refusal)
		return
	}
	value, _ := action.Decode(batch.Action) // An invalid action is nil, and changes nothing.
	switch value := value.(type) {
	case *action.PostGroup:
		r.replayPostedGroup(value)
	case *action.PostInstruction:
		r.replayPost(value)
	case *action.PostCycle:
		r.replayCycle(value)
	case *action.ApproveGroup:
		r.replayApproval(c.openByID[value.Group])
	case *action.WithdrawGroup:
		r.replayCancellation(c.openByID[value.Group])
	case *action.CancelInstruction:
		r.replayCancellation(c.openByKey[Key{value.Firm, value.Reference}])
	default:
		r.replayAdministration(value)
	}
}

func (r *actionReplay) expectStatus(status types.Status) {
	r.Counts[r.name+" "+status.String()]++
	r.expectFirstOutcome(types.Outcome{Kind: types.ActionOutcome, Status: status, Firm: r.signer.Firm, Action: &types.ActionSummary{Reference: r.reference, Hash: r.hash}})
}

// expectRefusal requires one of causes, whose order is unspecified, and reports whether there is any.
func (r *actionReplay) expectRefusal(causes []types.Status) bool {
	if len(causes) > 0 {
		r.expectStatus(causes[max(0, slices.Index(causes, r.peekOutcome().Status))])
	}
	return len(causes) > 0
}

func appendIf(statuses []types.Status, condition bool, added ...types.Status) []types.Status {
	if condition {
		return append(statuses, added...)
	}
	return statuses
}

func (r *actionReplay) replayAdministration(value action.Action) {
	status := r.peekOutcome().Status
	if r.expectStatus(status); status != types.StatusSettled {
		return
	}
	r.applyAdministration(r.signer.Firm, value)
	for next := r.peekOutcome(); next.GroupSize == 0 && (next.Kind == types.CreditOutcome || next.Kind == types.DebitOutcome); next = r.peekOutcome() {
		moved := leg{Outcome: next, credit: r.accounts[next.Transfer.Credit]}
		if next.Kind == types.DebitOutcome {
			moved.debit, moved.credit = r.accounts[next.Transfer.Debit], nil
			moved.debit.balance.Sub(&moved.debit.balance, toWide(next.Transfer.Amount))
		} else {
			moved.credit.balance.Add(&moved.credit.balance, toWide(next.Transfer.Amount))
		}
		r.checkBalances([]leg{moved})
		r.outcomeIndex++
	}
}

// listPostFailures returns what refuses a post of any kind. Only a cycle is refused for the suspension of another firm.
func (r *actionReplay) listPostFailures(i *instruction) []types.Status {
	r.name = i.kind
	failures := slices.DeleteFunc(r.listAccountFailures(i.legs...), func(status types.Status) bool {
		return status == types.StatusSuspended && i.kind != cycleKind
	})
	failures = appendIf(failures, r.firms[r.signer.Firm].isSuspended, types.StatusSuspended)
	failures = appendIf(failures, i.deadline <= r.block.ParentTime, types.StatusExpired)
	failures = appendIf(failures, i.kind != cycleKind && !i.hasParty(r.signer.Firm), types.StatusNotAccountOwner)
	return appendIf(failures, r.isQueueFull(i), types.StatusQueueFull)
}

// isMirrored reports whether a firm other than the signer's has an open post with the legs of i, which are not both sides of trades.
func (r *actionReplay) isMirrored(i *instruction) bool {
	return slices.ContainsFunc(r.open, func(other *instruction) bool {
		isPost := other.kind == postKind || other.kind == postedGroupKind || (other.kind == tradeKind && i.kind != tradeKind)
		isOfOtherFirm := other.getOwner() != r.signer.Firm
		if other.kind == tradeKind && !other.isUnmatched {
			isOfOtherFirm = r.isProtocol5
		}
		return isPost && isOfOtherFirm && other.deadline > r.block.ParentTime && haveSameLegs(i, other)
	})
}

func haveSameLegs(left, right *instruction) bool {
	sortLegs := func(i *instruction) (rows []action.GroupRow) {
		for _, l := range i.legs {
			rows = append(rows, action.GroupRow{Debit: l.Transfer.Debit, Credit: l.Transfer.Credit, Amount: l.Transfer.Amount, Asset: l.Transfer.Asset})
		}
		return slices.SortedFunc(slices.Values(rows), func(a, b action.GroupRow) int {
			return cmp.Or(cmp.Compare(a.Debit, b.Debit), cmp.Compare(a.Credit, b.Credit), cmp.Compare(a.Amount, b.Amount))
		})
	}
	return len(left.legs) == len(right.legs) && slices.Equal(sortLegs(left), sortLegs(right))
}

// acceptPost consumes the outcome of a post, whose legs then count for the lookalike rule.
func (r *actionReplay) acceptPost(i *instruction, status types.Status) {
	r.expectStatus(status)
	for _, l := range i.legs {
		if i.kind != cycleKind {
			r.addLookalikeKey(l.Firm, l.Transfer.GetReferenceQuery())
		}
	}
}

func (r *actionReplay) replayPostedGroup(post *action.PostGroup) {
	var transfers []types.Transfer
	for _, row := range post.Rows {
		transfers = append(transfers, row.GetTransfer(r.reference))
	}
	i := &instruction{
		kind: postedGroupKind, legs: r.newLegs(r.signer.Firm, transfers), deadline: post.Deadline, id: post.GetID(r.signer.Firm, r.reference),
	}
	if r.expectRefusal(appendIf(r.listPostFailures(i), r.isMirrored(i), types.StatusAlreadyExists)) {
		return
	}
	switch status := r.approvePostedGroup(i); status {
	case types.StatusApproved:
		r.acceptPost(i, types.StatusPending)
		r.openInstruction(i)
	case types.StatusSettled:
		r.acceptPost(i, status)
		r.settlePostedGroup(i)
	default:
		r.expectStatus(status)
	}
}

// approvePostedGroup returns the status of the signer's approval, which it records unless the group then fails to settle.
func (r *actionReplay) approvePostedGroup(i *instruction) types.Status {
	approved := *i
	approved.approvals = slices.Clone(i.approvals)
	status := types.StatusApproved
	if r.addApproval(&approved, r.signer); approved.isAuthorized {
		legs := slices.Clone(i.legs)
		for index := range legs {
			legs[index].Firm = legs[index].debit.firm
		}
		status, _ = r.decideGrossRows(legs, func(l leg) bool { return r.countApprovals(&approved, l.Firm) == 2 })
	}
	if status == types.StatusApproved || status == types.StatusSettled {
		i.approvals = approved.approvals
	}
	return status
}

func (r *actionReplay) settlePostedGroup(i *instruction) {
	if i.deadline <= r.block.Time {
		r.fail(DeadlineRule, "a posted group with deadline %d settled at time %d", i.deadline, r.block.Time)
	}
	r.expectEnd(i, types.StatusSettled)
}

func (r *actionReplay) replayCycle(post *action.PostCycle) {
	transfers := post.ListTransfers(r.reference)
	i := &instruction{kind: cycleKind, legs: r.newLegs(r.signer.Firm, transfers), deadline: post.Deadline}
	var rows []action.GroupRow
	for index, position := range post.Positions {
		if l := &i.legs[index]; position.IsDebit {
			l.Kind, l.credit = types.DebitOutcome, nil
		} else {
			l.Kind, l.debit = types.CreditOutcome, nil
		}
		rows = append(rows, action.GroupRow{Debit: transfers[index].Debit, Credit: transfers[index].Credit, Amount: position.Amount, Asset: position.Asset})
	}
	if r.expectRefusal(append(r.listPostFailures(i), r.listMandateFailures(i.legs, r.block.ParentTime)...)) {
		return
	}
	i.id = action.GetInstructionID(r.signer.Firm, r.reference, rows, post.Deadline, "")
	r.acceptPost(i, types.StatusPending)
	r.addApproval(i, r.signer)
	r.openInstruction(i)
}

// isApplicable consumes a refusal unless i is open, has its deadline ahead, and isAllowed.
func (r *actionReplay) isApplicable(i *instruction, failures []types.Status, isAllowed func() bool) bool {
	if r.isProtocol5 && i != nil && i.getOwner() != r.signer.Firm && !i.hasParty(r.signer.Firm) {
		return !r.expectRefusal(append(failures, types.StatusNotFound))
	}
	// The model does not count a firm's costly actions in a block.
	failures = appendIf(failures, i != nil && i.kind == cycleKind && r.peekOutcome().Status == types.StatusLimitExceeded, types.StatusLimitExceeded)
	return !r.expectRefusal(appendIf(failures, i == nil || i.deadline <= r.block.ParentTime || !isAllowed(), inapplicableStatuses...))
}

func (r *actionReplay) replayApproval(i *instruction) {
	r.name = "approval"
	firm := r.signer.Firm
	failures := appendIf(nil, r.firms[firm].isSuspended, types.StatusSuspended)
	if i != nil && i.isUnmatched && i.getOwner() != firm && i.hasParty(firm) {
		r.replayAffirmation(i, failures)
		return
	}
	if !r.isApplicable(i, failures, func() bool { return i.isApprover(firm) }) {
		return
	}
	if i.kind != postedGroupKind {
		r.expectStatus(types.StatusApproved)
		r.addApproval(i, r.signer)
		return
	}
	status := r.approvePostedGroup(i)
	if r.expectStatus(status); status == types.StatusSettled {
		r.settlePostedGroup(i)
	}
}

func (r *actionReplay) replayCancellation(i *instruction) {
	r.name = "cancellation"
	firm := r.signer.Firm
	isAllowed := func() bool {
		isMatchedSide := i.kind == tradeKind && !i.isUnmatched && i.hasParty(firm)
		return i.getOwner() == firm || isMatchedSide || i.isApprover(firm)
	}
	if r.isApplicable(i, nil, isAllowed) {
		r.expectStatus(types.StatusWithdrawn)
		r.expectEnd(i, types.StatusWithdrawn)
	}
}
