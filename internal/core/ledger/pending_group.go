package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// MaxFirmGroups bounds the groups kept for one poster. A new one evicts the oldest that has ended.
const MaxFirmGroups = 512

// GroupState is the stage of a posted group. It leaves GroupPending once, and never changes again.
type GroupState uint8

// The group states.
const (
	GroupPending GroupState = iota
	GroupSettled
	GroupWithdrawn
	GroupExpired
)

// String returns the state's name.
func (s GroupState) String() string {
	return [...]string{"pending", "settled", "withdrawn", "expired"}[s]
}

// PendingGroup is an immutable posted group.
type PendingGroup struct {
	ID        action.GroupID
	Reference string
	action.PostGroup
	// Approvals holds at most two keys of each debited firm.
	Approvals []types.Signer
	// End is the position of the action that settled or withdrew the group. The outcomes of its rows follow it,
	// except after a withdrawal of protocol 1. For an expiry, it is the position of the first row, or zero until that has one.
	End types.Position

	// state becomes GroupExpired only once a block has recorded the expiry.
	state GroupState
	// areRowsChecked says that the post was in Protocol3 or later, so that no lookalike of a row can have executed.
	areRowsChecked bool
	// isExpiredByUpgrade says that the group was pending without areRowsChecked at the upgrade to Protocol4, which acts as its deadline.
	isExpiredByUpgrade bool
	hash               types.Hash
}

// GetState returns the state for a block whose parent has parentTime.
func (g *PendingGroup) GetState(parentTime types.Time) GroupState {
	if g.IsExpiryDue(parentTime) {
		return GroupExpired
	}
	return g.state
}

func (g *PendingGroup) seal() *PendingGroup {
	g.hash = crypto.HashTagged("zuvaro/pending-group-state/v1", g.appendTo(nil))
	return g
}

// GetMissingFirms returns the debited firms, given for each row by debitFirms, that have not approved
// group. A firm needs two keys if its rows are above its threshold. A revoked key does not count.
func (d *Directory) GetMissingFirms(group *PendingGroup, debitFirms []types.FirmID) (missing []types.FirmID) {
	for row, firm := range debitFirms {
		neededCount := 1
		if d.needsTwoKeys(group, debitFirms, row) {
			neededCount = 2
		}
		if d.countApprovals(group.Approvals, firm) < neededCount && !slices.Contains(missing, firm) {
			missing = append(missing, firm)
		}
	}
	return missing
}

func (d *Directory) canApprove(signer types.Signer) bool {
	return d.GetKeyRoles(signer.Firm, signer.Key)&(types.RoleSubmit|types.RoleApprove) != 0
}

func (d *Directory) countApprovals(approvals []types.Signer, firm types.FirmID) (count int) {
	for _, signer := range approvals {
		if signer.Firm == firm && d.canApprove(signer) {
			count++
		}
	}
	return count
}

// getDebitFirms returns the owner of each row's debit account. Accounts are never deleted.
func (e *actionExecution) getDebitFirms(rows []action.GroupRow) []types.FirmID {
	firms := make([]types.FirmID, len(rows))
	for index, row := range rows {
		firms[index] = e.accounts.getAccount(row.Debit).firm
	}
	return firms
}

func (e *actionExecution) postGroup(post *action.PostGroup) *Refusal {
	firm, now := e.getFirm(), e.view.Context.ParentTime
	if now >= post.Deadline {
		return newRefusal(types.StatusExpired, "the deadline %s has passed", post.Deadline.ToTime())
	}
	isParty := false
	for _, row := range post.Rows {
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
	group := &PendingGroup{ID: post.GetID(firm.ID, e.reference), Reference: e.reference, PostGroup: *post, areRowsChecked: e.view.Protocol >= types.Protocol3}
	if slices.ContainsFunc(firm.Groups, func(earlier *PendingGroup) bool { return earlier.ID == group.ID }) {
		return newRefusal(types.StatusAlreadyExists, "group %s is already posted", group.ID)
	}
	groups := slices.Clone(firm.Groups)
	if len(groups) == MaxFirmGroups {
		index := slices.IndexFunc(groups, e.isEvictable)
		if index < 0 {
			return newRefusal(types.StatusLimitExceeded, "firm %q has %d pending groups", firm.Name, MaxFirmGroups)
		}
		groups = slices.Delete(groups, index, index+1)
	}
	refusal := e.addApproval(group, types.StatusPending)
	if refusal == nil {
		firm.Groups = append(groups, group.seal())
	}
	return refusal
}

// updateGroup runs update on a copy of the pending group with id, and stores the copy if it succeeds.
// The acting firm must be debited by the group or, with isPosterAllowed, be its poster.
func (e *actionExecution) updateGroup(id action.GroupID, isPosterAllowed bool, update func(*PendingGroup) *Refusal) *Refusal {
	groups, index := e.directory.findGroup(id)
	if index < 0 {
		return newRefusal(types.StatusNotFound, "group %s is not posted, or ended long ago", id)
	}
	group := *groups[index]
	if !slices.Contains(e.getDebitFirms(group.Rows), e.signer.Firm) && (!isPosterAllowed || id.GetPoster() != e.signer.Firm) {
		return newRefusal(types.StatusNotAccountOwner, "group %s debits no account of firm %q", id, e.getFirm().Name)
	}
	if state := group.GetState(e.view.Context.ParentTime); state == GroupExpired {
		return newRefusal(types.StatusExpired, "group %s has expired", id)
	} else if state != GroupPending {
		return newRefusal(types.StatusNotPermitted, "group %s is %s", id, state)
	}
	refusal := update(&group)
	if refusal == nil {
		e.directory.Firms[id.GetPoster()].Groups = slices.Replace(slices.Clone(groups), index, index+1, group.seal())
	}
	return refusal
}

func (e *actionExecution) approveGroup(id action.GroupID) *Refusal {
	return e.updateGroup(id, false, func(group *PendingGroup) *Refusal { return e.addApproval(group, types.StatusApproved) })
}

func (e *actionExecution) withdrawGroup(id action.GroupID) *Refusal {
	return e.updateGroup(id, true, func(group *PendingGroup) *Refusal {
		group.state, group.End = GroupWithdrawn, e.position
		if e.view.Protocol >= types.Protocol2 {
			e.status = types.StatusWithdrawn
			e.appendGroupRows(group, types.StatusWithdrawn)
		}
		return nil
	})
}

// addApproval records the signer's approval in group, and settles the group if none is missing.
// Otherwise the action gets unsettledStatus.
func (e *actionExecution) addApproval(group *PendingGroup, unsettledStatus types.Status) *Refusal {
	debitFirms := e.getDebitFirms(group.Rows)
	group.Approvals = slices.DeleteFunc(slices.Clone(group.Approvals), func(signer types.Signer) bool {
		return signer == e.signer || !e.directory.canApprove(signer)
	})
	if slices.Contains(debitFirms, e.signer.Firm) && e.directory.countApprovals(group.Approvals, e.signer.Firm) < 2 {
		group.Approvals = append(group.Approvals, e.signer)
	}
	if len(e.directory.GetMissingFirms(group, debitFirms)) > 0 {
		if e.view.Protocol >= types.Protocol2 {
			e.status = unsettledStatus
		}
		return nil
	}
	transfers, statuses := group.getTransfers(), make([]types.Status, len(group.Rows))
	approvedFirms := slices.DeleteFunc(slices.Clone(debitFirms), func(firm types.FirmID) bool { return e.directory.countApprovals(group.Approvals, firm) < 2 })
	e.settleAtomically(transfers, statuses, approvedFirms, func(row int) types.Status {
		transfer, isApproved := &transfers[row], slices.Contains(approvedFirms, debitFirms[row])
		return e.settleTransfer(transfer, e.accounts.resolveAccount(transfer.Debit), e.accounts.resolveAccount(transfer.Credit), debitFirms[row], isApproved)
	})
	for row, status := range statuses {
		if status != types.StatusSettled && status != types.StatusGroupFailed {
			return newRefusal(status, "row %d of the group cannot settle", row+1)
		}
	}
	e.appendGroupRows(group, types.StatusSettled)
	group.state, group.End = GroupSettled, e.position
	return nil
}

func (g *PendingGroup) getTransfers() []types.Transfer {
	transfers := make([]types.Transfer, len(g.Rows))
	for index, row := range g.Rows {
		transfers[index] = types.Transfer{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: row.Asset, Reference: g.Reference}
	}
	return transfers
}

// appendGroupRows adds the final outcome of each row, under the poster's firm and reference.
func (e *Execution) appendGroupRows(group *PendingGroup, status types.Status) {
	for row, transfer := range group.getTransfers() {
		e.results.appendEffect(types.Outcome{
			Kind: types.TransferOutcome, Status: status, Firm: group.ID.GetPoster(),
			GroupSize: uint16(len(group.Rows)), GroupIndex: uint16(row), Transfer: transfer,
		})
	}
}
