package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// MaxFirmVersion1Groups bounds the posts of version 1 kept for one poster. A new one evicts the oldest that has ended.
const MaxFirmVersion1Groups = 512

// GroupState is the stage of a posted group. Once it is not open, it never changes again.
type GroupState uint8

// The group states.
const (
	GroupPending GroupState = iota
	GroupSettled
	GroupWithdrawn
	GroupExpired
	// GroupWaiting is fully approved, and waits for funds.
	GroupWaiting
	// GroupFailed has waited, and then failed for another cause than funds.
	GroupFailed
)

// String returns the state's name.
func (s GroupState) String() string {
	return [...]string{"pending", "settled", "withdrawn", "expired", "waiting", "failed"}[s]
}

// IsOpen reports whether a group in this state can still settle.
func (s GroupState) IsOpen() bool { return s == GroupPending || s == GroupWaiting }

// PendingGroup is the immutable record of one post.
type PendingGroup struct {
	ID        action.GroupID
	Reference string
	action.PostGroup
	// IsVersion1 marks an action.PostGroupV1.
	IsVersion1 bool
	groupProgress
	// Sequence orders the posts of one firm, and endSequence their ends. Both are 0 in version 1.
	Sequence, endSequence uint64

	// hash is set only in version 1.
	hash types.Hash
}

// groupProgress is the part of a record that the matching posts of a trade share.
type groupProgress struct {
	// Trade is the ID of the first post.
	Trade action.GroupID
	// EffectiveDeadline is the earliest deadline of the posts, and canWait and canNet are the flags that all have.
	EffectiveDeadline types.Time
	canWait, canNet   bool
	// Approvals holds at most two keys of each debited firm.
	Approvals []types.Signer
	// End is the position of the action that ended the group or, if no action did, of its first row.
	End      types.Position
	firstRow types.Position
	// state becomes GroupExpired only with the group's outcomes, so never in version 1.
	state GroupState
}

func (p *groupProgress) getConditions() types.Conditions {
	return types.Conditions{Deadline: p.EffectiveDeadline, WaitsForFunds: p.canWait, IsNet: p.canNet}
}

// GetState returns the state for a block whose parent has parentTime.
func (g *PendingGroup) GetState(parentTime types.Time) GroupState {
	if g.state.IsOpen() && parentTime >= g.EffectiveDeadline {
		return GroupExpired
	}
	return g.state
}

// GetRowsPosition returns the position of the final outcome of the first row, or zero if there is none yet. A group that
// was withdrawn in protocol 1 has no rows there.
func (g *PendingGroup) GetRowsPosition() types.Position {
	if g.IsVersion1 && g.End.Height != 0 {
		return types.Position{Height: g.End.Height, Index: g.End.Index + 1}
	}
	return g.firstRow
}

func (g *PendingGroup) getVersion1Fields() *action.PostGroupV1 {
	return &action.PostGroupV1{Rows: g.Rows, Deadline: g.Deadline}
}

func (g *PendingGroup) computeID(poster types.FirmID) action.GroupID {
	if g.IsVersion1 {
		return g.getVersion1Fields().GetID(poster, g.Reference)
	}
	return g.GetID(poster, g.Reference)
}

func (g *PendingGroup) seal() *PendingGroup {
	g.hash = crypto.HashTagged("zuvaro/pending-group-state/v1", g.appendTo(nil))
	return g
}

// GetMissingFirms returns the debited firms, given for each row by debitFirms, that have not approved
// group. A firm needs two keys if one of its rows is above its threshold. A revoked key does not count.
func (d *Directory) GetMissingFirms(group *PendingGroup, debitFirms []types.FirmID) (missing []types.FirmID) {
	for row, firm := range debitFirms {
		neededCount := 1
		if d.Firms[firm].IsAboveThreshold(group.Rows[row].Asset, group.Rows[row].Amount) {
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
