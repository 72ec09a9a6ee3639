package referencetable

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Scope selects the firms that a node indexes.
type Scope struct {
	AllFirms bool
	// Node, if set, adds the firms that are assigned to it.
	Node *types.IndexNode
	// KeepsStoredFirms adds the firms that the node has indexed so far. Clients may rely on that copy,
	// and the node to which a firm is now assigned may still be fetching it.
	KeepsStoredFirms bool
	// SkipsOwnFirm leaves Node.Firm out of the firms that Node and KeepsStoredFirms add.
	SkipsOwnFirm bool
	// ExtraFirms are indexed in addition.
	ExtraFirms []types.FirmID
}

func (s *Scope) isOwnFirm(firm types.FirmID) bool { return s.Node != nil && s.Node.Firm == firm }

// SetScope replaces Config.Scope. A firm that leaves the scope keeps its files, and continues from them if it returns.
func (t *Tables) SetScope(scope Scope) {
	t.scope.Store(&scope)
	t.wakeWorkers()
}

// IndexesFirm reports whether firm is in the scope.
func (t *Tables) IndexesFirm(firm types.FirmID) bool {
	if logs := t.logs.Load(); logs.scope == t.scope.Load() && int(firm) < len(logs.firms) {
		return logs.firms[firm].isIndexed
	}
	return t.isSelected(t.scope.Load(), firm, t.logs.Load().getFirm(firm))
}

func (t *Tables) isSelected(scope *Scope, firm types.FirmID, stored firmLogs) bool {
	switch {
	case scope.AllFirms || slices.Contains(scope.ExtraFirms, firm):
		return true
	case scope.SkipsOwnFirm && scope.isOwnFirm(firm):
		return false
	}
	return (scope.KeepsStoredFirms && (len(stored.list()) > 0 || t.getFormerHeight(firm) > 0)) || (scope.Node != nil && scope.Node.IsAssigned(firm))
}
