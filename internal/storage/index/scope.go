package index

import (
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Scope selects the firms that a node indexes.
type Scope struct {
	AllFirms bool
	// Node, if set, adds the firms that are assigned to it.
	Node *types.IndexNode
	// KeepsStoredFirms adds the firms that the database has indexed so far. Clients may rely on that copy,
	// and the node to which a firm is now assigned may still be backfilling it.
	KeepsStoredFirms bool
	// SkipsOwnFirm leaves Node.Firm out of the firms that Node and KeepsStoredFirms add.
	SkipsOwnFirm bool
	// ExtraFirms are indexed in addition.
	ExtraFirms []types.FirmID
}

const firmIDCount = math.MaxUint16 + 1

// firmSet is a bitmap of every possible firm ID, so that the admission of a firm does not change it.
type firmSet [firmIDCount / 8]byte

func (s *firmSet) contains(firm types.FirmID) bool { return types.Bitmap(s[:]).Contains(int(firm)) }

func (s *firmSet) isEmpty() bool { return *s == firmSet{} }

func (s *firmSet) subtract(other *firmSet) *firmSet {
	return selectFirms(func(firm types.FirmID) bool { return s.contains(firm) && !other.contains(firm) })
}

func (s *firmSet) union(other *firmSet) *firmSet {
	return selectFirms(func(firm types.FirmID) bool { return s.contains(firm) || other.contains(firm) })
}

func selectFirms(isSelected func(types.FirmID) bool) *firmSet {
	firms := new(firmSet)
	for id := range firmIDCount {
		if isSelected(types.FirmID(id)) {
			types.Bitmap(firms[:]).Add(id)
		}
	}
	return firms
}

// getFirmSet returns the firms to index in a database that has storedFirms.
func (s *Scope) getFirmSet(storedFirms *firmSet) *firmSet {
	return selectFirms(func(firm types.FirmID) bool {
		switch {
		case s.AllFirms || slices.Contains(s.ExtraFirms, firm):
			return true
		case s.Node != nil && s.SkipsOwnFirm && firm == s.Node.Firm:
			return false
		}
		return (s.KeepsStoredFirms && storedFirms.contains(firm)) || (s.Node != nil && s.Node.IsAssigned(firm))
	})
}

// SetScope replaces Config.Scope in the background. No firm loses a height that is indexed for it.
func (x *Index) SetScope(scope Scope) { x.requestedScope.Store(&scope) }

// applyScope makes the worker follow SetScope, and reports whether the firms have changed.
func (x *Index) applyScope() (isChanged bool, err error) {
	scope := x.requestedScope.Load()
	if scope == x.appliedScope {
		return false, nil
	}
	previousFirms, firms := x.firms.Load(), scope.getFirmSet(x.firms.Load())
	if x.appliedScope = scope; *firms == *previousFirms {
		return false, nil
	}
	if x.firms.Store(firms); x.database == nil {
		return true, nil
	}
	current := x.getCoverage().withFirms(firms)
	// A coverage must not be flushed without its references.
	if err = x.ingestReferences(); err == nil {
		err = x.writeCoverage(x.database, current)
	}
	if err != nil {
		x.monitor.fail(err)
		return true, err
	}
	x.setCoverage(current)
	return true, nil
}
