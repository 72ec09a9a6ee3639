package chain

import (
	"hash/maphash"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var extendedKeySeed = maphash.MakeSeed()

// getExtendedKey hashes a folded form with terms.
func getExtendedKey(form []byte, terms uint64) uint64 {
	return maphash.Bytes(extendedKeySeed, form) ^ terms
}

type extendedUse struct {
	firm     types.FirmID
	key      uint64
	position types.Position
}

// extendedUses holds the uses in the reference window whose reference has an extended spelling, under the key of that
// spelling. It is in no state root or snapshot, so it has only the blocks that this process has committed.
// From types.Protocol3 on, the window has these keys instead.
type extendedUses struct {
	positionsByFirm map[types.FirmID]map[uint64]types.Position
	// queue is in the order of commits.
	queue []extendedUse
}

func hasExtendedSpelling(reference string) bool {
	var buffer [lookalike.MaxFoldedLength]byte
	_, isDifferent := lookalike.AppendExtendedForm(buffer[:0], reference)
	return isDifferent
}

// listExtendedUses reads the outcomes only of firms that have a row with an extended spelling.
func listExtendedUses(height types.Height, results *ledger.Results) (uses []extendedUse) {
	isSelected := map[types.FirmID]bool{}
	for _, batch := range results.GetBatches() {
		for row := range batch.GetRowCount() {
			if lookalike.MayHaveExtendedSpelling(batch.GetRowReference(row)) && !isSelected[batch.GetRowFirm(row)] && hasExtendedSpelling(batch.GetRowReference(row)) {
				isSelected[batch.GetRowFirm(row)] = true
			}
		}
	}
	if len(isSelected) == 0 {
		return nil
	}
	var buffer [lookalike.MaxFoldedLength]byte
	for index, outcome := range results.GetFirmOutcomes(func(firm types.FirmID) bool { return isSelected[firm] }) {
		query := outcome.GetReferenceQuery()
		if form, isDifferent := lookalike.AppendExtendedForm(buffer[:0], query.Reference); isDifferent && outcome.Status.UsesReference() {
			uses = append(uses, extendedUse{outcome.Firm, getExtendedKey(form, query.Terms), types.Position{Height: height, Index: uint32(index)}})
		}
	}
	return uses
}

// addUses adds the uses of height, and removes those that are more than window heights below it.
func (e *extendedUses) addUses(uses []extendedUse, height, window types.Height) {
	for ; len(e.queue) > 0 && e.queue[0].position.Height+window < height; e.queue = e.queue[1:] {
		oldest := e.queue[0]
		positions := e.positionsByFirm[oldest.firm]
		if positions[oldest.key] == oldest.position {
			delete(positions, oldest.key)
		}
		if len(positions) == 0 {
			delete(e.positionsByFirm, oldest.firm)
		}
	}
	for _, use := range uses {
		if e.positionsByFirm == nil {
			e.positionsByFirm = map[types.FirmID]map[uint64]types.Position{}
		}
		if e.positionsByFirm[use.firm] == nil {
			e.positionsByFirm[use.firm] = map[uint64]types.Position{}
		}
		e.positionsByFirm[use.firm][use.key] = use.position
	}
	e.queue = append(e.queue, uses...)
}
