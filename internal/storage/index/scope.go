package index

import (
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Scope selects the firms that a node indexes.
type Scope struct {
	AllFirms bool
	// Node, if set, adds the firms that are assigned to it. It also keeps each firm that its database already
	// has and that is assigned to another node of its operator, because clients may rely on that copy.
	Node *types.IndexNode
	// SkipsOwnFirm leaves Node.Firm out of the firms that Node adds.
	SkipsOwnFirm bool
	// ExtraFirms are indexed in addition.
	ExtraFirms []types.FirmID
}

const firmIDCount = math.MaxUint16 + 1

// firmSet is a bitmap of every possible firm ID, so that the admission of a firm does not change it.
type firmSet [firmIDCount / 8]byte

func (s *firmSet) contains(firm types.FirmID) bool { return types.Bitmap(s[:]).Contains(int(firm)) }

func selectFirms(isSelected func(types.FirmID) bool) (firms firmSet) {
	for id := range firmIDCount {
		if isSelected(types.FirmID(id)) {
			types.Bitmap(firms[:]).Add(id)
		}
	}
	return firms
}

// getFirmSet returns the firms to index in a database that has storedFirms.
func (s Scope) getFirmSet(genesisFirmCount int, storedFirms *firmSet) firmSet {
	return selectFirms(func(firm types.FirmID) bool {
		switch {
		case s.AllFirms || slices.Contains(s.ExtraFirms, firm):
			return true
		case s.Node == nil || (s.SkipsOwnFirm && firm == s.Node.Firm):
			return false
		}
		return s.Node.IsAssigned(firm, genesisFirmCount) ||
			(storedFirms.contains(firm) && slices.Contains(types.GetIndexingFirms(firm, genesisFirmCount), s.Node.Firm))
	})
}
