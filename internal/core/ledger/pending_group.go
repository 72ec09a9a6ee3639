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

// PendingGroup is an immutable group that was posted before types.Protocol4, in which a post opens an Instruction instead.
// One that is pending at the upgrade still ends by the rules of this file.
type PendingGroup struct {
	ID        action.GroupID
	Reference string
	action.PostGroup
	approvalList
	// End is the position of the action that settled or withdrew the group. The outcomes of its rows follow it,
	// except after a withdrawal of protocol 1. For an expiry, it is the position of the first row, or zero until that has one.
	End types.Position

	// state becomes GroupExpired only once a block has recorded the expiry.
	state GroupState
	// areRowsChecked says that the post was in Protocol3 or later, so that no lookalike of a row can have executed.
	areRowsChecked bool
	// isExpiredByUpgrade says that the upgrade to Protocol4 acts as the deadline; see expireGroupsAtUpgrade.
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
		if d.countApprovals(group.approvalList, firm) < neededCount && !slices.Contains(missing, firm) {
			missing = append(missing, firm)
		}
	}
	return missing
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
	firm := e.getFirm()
	if _, refusal := e.resolvePostedLegs(listRowTransfers(post.Rows, e.reference), post.Deadline); refusal != nil {
		return refusal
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

// isGroupHidden is the rule of omitForeign for group.
func (e *actionExecution) isGroupHidden(group *PendingGroup) bool {
	isOwn := func(id types.AccountID) bool { return e.accounts.resolveAccount(id).firm == e.signer.Firm }
	return e.hidesForeignInstructions() && group.ID.GetPoster() != e.signer.Firm &&
		!slices.ContainsFunc(group.Rows, func(row action.GroupRow) bool { return isOwn(row.Debit) || isOwn(row.Credit) })
}

// updateGroup runs update on a copy of the pending group with id, and stores the copy if it succeeds.
// The acting firm must be debited by the group or, with isPosterAllowed, be its poster.
func (e *actionExecution) updateGroup(id action.GroupID, isPosterAllowed bool, update func(*PendingGroup) *Refusal) *Refusal {
	groups, index := e.directory.findGroup(id)
	if index < 0 || e.isGroupHidden(groups[index]) {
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
	group.approvalList = e.directory.addApproval(group.approvalList, e.signer, slices.Contains(debitFirms, e.signer.Firm))
	if len(e.directory.GetMissingFirms(group, debitFirms)) > 0 {
		if e.view.Protocol >= types.Protocol2 {
			e.status = unsettledStatus
		}
		return nil
	}
	if refusal := e.settleApprovedRows(group.getTransfers(), group.approvalList); refusal != nil {
		return refusal
	}
	e.appendGroupRows(group, types.StatusSettled)
	group.state, group.End = GroupSettled, e.position
	return nil
}

func (g *PendingGroup) getTransfers() []types.Transfer { return listRowTransfers(g.Rows, g.Reference) }

// appendGroupRows adds the final outcome of each row, under the poster's firm and reference.
func (e *Execution) appendGroupRows(group *PendingGroup, status types.Status) {
	for row, transfer := range group.getTransfers() {
		e.results.appendEffect(types.Outcome{
			Kind: types.TransferOutcome, Status: status, Firm: group.ID.GetPoster(),
			GroupSize: uint16(len(group.Rows)), GroupIndex: uint16(row), Transfer: transfer,
		})
	}
}

// FindUncheckedGroup returns the group that the action with payload approves if it was posted before Protocol3, and otherwise nil.
// A lookalike of one of its rows may have executed, which only an index of its poster can tell.
func (d *Directory) FindUncheckedGroup(payload []byte) *PendingGroup {
	if len(payload) == 0 {
		return nil
	}
	decoded, err := action.Decode(payload)
	if approval, isApproval := decoded.(*action.ApproveGroup); err == nil && isApproval {
		if groups, index := d.findGroup(approval.Group); index >= 0 && !groups[index].areRowsChecked {
			return groups[index]
		}
	}
	return nil
}
