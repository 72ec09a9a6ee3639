package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// groupUpdate is a private copy of the first post of a group, and of its trade unless the post has version 1.
type groupUpdate struct {
	PendingGroup
	trade trade
	// result is that of the attempt to settle the group, if this update made one.
	result verdict
}

// loadGroup returns a copy of the open group whose first post has id.
func (e *Execution) loadGroup(id action.GroupID) *groupUpdate {
	update := &groupUpdate{PendingGroup: *e.directory.FindGroup(id)}
	if !update.IsVersion1 {
		update.trade = *e.waiting.findTrade(update.GetTradeKey(update.Reference))
	}
	return update
}

// storePosts writes the progress of update to the record of each of its posts.
func (e *Execution) storePosts(update *groupUpdate) {
	posts := update.trade.posts
	if update.IsVersion1 {
		posts = []tradePost{{id: update.ID}}
	}
	for _, post := range posts {
		record := *e.directory.FindGroup(post.id)
		record.groupProgress = update.groupProgress
		e.storePost(record)
	}
}

// getGroupRows returns each row with the owner of its debit account. Accounts are never deleted.
func (e *Execution) getGroupRows(group *PendingGroup) []WaitingRow {
	e.accounts.reserveAccounts(len(group.Rows))
	rows := make([]WaitingRow, len(group.Rows))
	for index, row := range group.Rows {
		rows[index].Transfer = types.Transfer{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: row.Asset, Reference: group.Reference}
		rows[index].Signer.Firm = e.accounts.resolveAccount(row.Debit).firm
	}
	return rows
}

func getRowFirms(rows []WaitingRow) []types.FirmID {
	firms := make([]types.FirmID, len(rows))
	for index := range rows {
		firms[index] = rows[index].Signer.Firm
	}
	return firms
}

// checkPost checks a new post.
func (e *actionExecution) checkPost(record *PendingGroup) *Refusal {
	firm, now := e.getFirm(), e.view.Context.ParentTime
	if now >= record.Deadline {
		return newRefusal(types.StatusExpired, "the deadline %s has passed", record.Deadline.ToTime())
	}
	isParty := false
	for _, row := range record.Rows {
		for _, id := range []types.AccountID{row.Debit, row.Credit} {
			account, refusal := e.requireAssetAccount(id, row.Asset, false)
			if refusal != nil {
				return refusal
			}
			isParty = isParty || account.firm == firm.ID
		}
	}
	if !isParty {
		return newRefusal(types.StatusNotAccountOwner, "firm %q owns no account of the group", firm.Name)
	}
	if firm.posts.byID.findValue(getPostKey(record.ID)) != nil || firm.findVersion1Group(record.ID) >= 0 {
		return newRefusal(types.StatusAlreadyExists, "group %s is already posted", record.ID)
	}
	return firm.checkPostCapacity(record, now)
}

// postGroup runs a post of either version, whose action has payloadHash.
func (e *actionExecution) postGroup(post action.PostGroup, isVersion1 bool, payloadHash types.Hash) *Refusal {
	record := &PendingGroup{Reference: e.reference, PostGroup: post, IsVersion1: isVersion1}
	record.ID = record.computeID(e.signer.Firm)
	record.groupProgress = groupProgress{Trade: record.ID, EffectiveDeadline: post.Deadline, canWait: post.WaitsForFunds, canNet: post.IsNet}
	refusal := e.checkPost(record)
	update := &groupUpdate{PendingGroup: *record}
	if refusal == nil && !isVersion1 {
		update, refusal = e.matchPost(record, payloadHash)
	}
	switch {
	case refusal != nil:
		return refusal
	case update == nil:
		e.status = types.StatusMatched
	case update.state == GroupWaiting:
		e.status = types.StatusWaiting
	default:
		if refusal = e.addApproval(update, types.StatusPending); refusal != nil {
			return refusal
		}
	}
	if e.storePost(*record); update != nil {
		e.storeGroup(update)
	}
	return nil
}

// requireOpenGroup returns a copy of the open group that has a post with id. The acting firm must be debited by the
// group or, with isPosterAllowed, have posted it.
func (e *actionExecution) requireOpenGroup(id action.GroupID, isPosterAllowed bool) (*groupUpdate, *Refusal) {
	record := e.directory.FindGroup(id)
	if record == nil {
		return nil, newRefusal(types.StatusNotFound, "group %s is not posted, or ended long ago", id)
	}
	isPoster := id.GetPoster() == e.signer.Firm
	if !isPoster && !record.IsVersion1 {
		matching := e.waiting.findTrade(record.GetTradeKey(record.Reference))
		isPoster = matching != nil && matching.hasPoster(e.signer.Firm)
	}
	if !slices.Contains(getRowFirms(e.getGroupRows(record)), e.signer.Firm) && (!isPosterAllowed || !isPoster) {
		return nil, newRefusal(types.StatusNotAccountOwner, "group %s debits no account of firm %q", id, e.getFirm().Name)
	}
	if state := record.GetState(e.view.Context.ParentTime); state == GroupExpired {
		return nil, newRefusal(types.StatusExpired, "group %s has expired", id)
	} else if !state.IsOpen() {
		return nil, newRefusal(types.StatusNotPermitted, "group %s is %s", id, state)
	}
	return e.loadGroup(record.Trade), nil
}

func (e *actionExecution) approveGroup(id action.GroupID) *Refusal {
	update, refusal := e.requireOpenGroup(id, false)
	if refusal != nil {
		return refusal
	}
	if update.state == GroupWaiting {
		return newRefusal(types.StatusNotPermitted, "group %s is fully approved, and waits for funds", id)
	}
	if refusal = e.addApproval(update, types.StatusApproved); refusal == nil {
		e.storeGroup(update)
	}
	return refusal
}

func (e *actionExecution) withdrawGroup(id action.GroupID) *Refusal {
	update, refusal := e.requireOpenGroup(id, true)
	if refusal != nil {
		return refusal
	}
	if e.view.Protocol >= types.Protocol2 {
		e.status = types.StatusWithdrawn
	}
	update.result.status = types.StatusWithdrawn
	e.storeGroup(update)
	return nil
}

// addApproval records the signer's approval in update. If none is missing it books the rows or makes the group wait,
// and otherwise the action gets unsettledStatus.
func (e *actionExecution) addApproval(update *groupUpdate, unsettledStatus types.Status) *Refusal {
	rows := e.getGroupRows(&update.PendingGroup)
	debitFirms := getRowFirms(rows)
	update.Approvals = slices.DeleteFunc(slices.Clone(update.Approvals), func(signer types.Signer) bool {
		return signer == e.signer || !e.directory.canApprove(signer)
	})
	if slices.Contains(debitFirms, e.signer.Firm) && e.directory.countApprovals(update.Approvals, e.signer.Firm) < 2 {
		update.Approvals = append(update.Approvals, e.signer)
	}
	if len(e.directory.GetMissingFirms(&update.PendingGroup, debitFirms)) > 0 {
		if e.view.Protocol >= types.Protocol2 {
			e.status = unsettledStatus
		}
		return nil
	}
	target := instruction{Conditions: update.getConditions(), legs: e.resolveLegs(rows), isGroup: true, approvals: update.Approvals, sequence: newSequence}
	if update.result = e.settleInstruction(&target); update.result.status == types.StatusWaiting {
		update.result, update.state = e.waiting.checkCapacity(&target, update.result), GroupWaiting
	}
	if e.status = update.result.status; !e.status.IsAccepted() {
		return newRefusal(e.status, "row %d of the group cannot settle", update.result.row+1)
	}
	return nil
}

// storeGroup stores what the action has done to a group.
func (e *actionExecution) storeGroup(update *groupUpdate) {
	if status := update.result.status; status == types.StatusSettled || status == types.StatusWithdrawn {
		update.End = e.position
		e.endGroup(update, update.result)
		return
	}
	if !update.IsVersion1 {
		e.storeOpenTrade(update, e.position)
	}
	e.storePosts(update)
}

// endGroup stores the final state of a group, and adds the outcome of each row under the first poster's firm and reference.
func (e *Execution) endGroup(update *groupUpdate, result verdict) {
	switch result.status {
	case types.StatusSettled:
		update.state = GroupSettled
	case types.StatusWithdrawn:
		update.state = GroupWithdrawn
	case types.StatusExpired:
		update.state = GroupExpired
	default:
		update.state = GroupFailed
	}
	rows := e.getGroupRows(&update.PendingGroup)
	if !update.IsVersion1 {
		if update.firstRow = e.getPosition(e.results.GetOutcomeCount()); update.End.Height == 0 {
			update.End = update.firstRow
		}
	}
	if e.view.Protocol >= types.Protocol2 || update.state == GroupSettled {
		for index := range rows {
			e.results.appendEffect(types.Outcome{
				Kind: types.TransferOutcome, Status: result.getRowStatus(index), Firm: update.ID.GetPoster(),
				GroupSize: uint8(len(rows)), GroupIndex: uint8(index), Transfer: rows[index].Transfer,
			})
		}
	}
	if !update.IsVersion1 {
		e.endTrade(update, rows, result)
	}
	e.storePosts(update)
}
