package ledger

import (
	"github.com/zuvaro-exchange-union/zuvaro/action"
)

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
