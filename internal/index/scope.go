package index

import (
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Scope selects the firms that a node indexes.
type Scope struct {
	AllFirms bool
	// NodeFirm, if set, operates the node, which then indexes what types.GetIndexingFirms assigns to it.
	NodeFirm *types.FirmID
	// ExtraFirms are indexed in addition.
	ExtraFirms []types.FirmID
}

const firmIDCount = math.MaxUint16 + 1

// firmSet is a bitmap of every possible firm ID, so that the admission of a firm does not change it.
type firmSet [firmIDCount / 8]byte

func (s *firmSet) contains(firm types.FirmID) bool { return types.Bitmap(s[:]).Contains(int(firm)) }

func (s Scope) getFirmSet(genesisFirmCount int) (firms firmSet) {
	for id := range firmIDCount {
		firm := types.FirmID(id)
		if s.AllFirms || slices.Contains(s.ExtraFirms, firm) ||
			(s.NodeFirm != nil && slices.Contains(types.GetIndexingFirms(firm, genesisFirmCount), *s.NodeFirm)) {
			types.Bitmap(firms[:]).Add(id)
		}
	}
	return firms
}
