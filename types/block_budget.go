package types

const (
	// blockBytesPerRow derives the row limit from Parameters.MaxBlockBytes. It is about the size of a typical row, so
	// the limit binds only for unusually short ones, which cost as much to execute and to remember.
	blockBytesPerRow = 48
	// An action costs actionBaseRows, and one more row for each actionBytesPerRow of its payload.
	actionBaseRows    = 64
	actionBytesPerRow = 16
	// attestationRows bounds the attestations of a default block by about its limit of signatures.
	attestationRows = 5
	// maxBatchRows is the highest cost of one batch, which must always fit an empty block.
	maxBatchRows = actionBaseRows + MaxActionBytes/actionBytesPerRow
)

// BlockBudget counts the rows of one block of Protocol2 or Protocol3, in total and for each firm. Rows bound the
// execution time and the growth of the reference window, whether or not they settle.
type BlockBudget struct {
	// MaxRows and MaxFirmRows are the limits.
	MaxRows, MaxFirmRows int

	rowCount      int
	firmRowCounts map[FirmID]int
}

// NewBlockBudget returns the budget of an empty block.
func NewBlockBudget(parameters *Parameters) *BlockBudget {
	maxRows := int(parameters.MaxBlockBytes / blockBytesPerRow)
	return &BlockBudget{MaxRows: maxRows, MaxFirmRows: max(maxRows/2, maxBatchRows), firmRowCounts: map[FirmID]int{}}
}

// TryAdd charges all of batches and returns true, or charges none if they exceed a limit. A batch is charged to the
// firms that it claims to act for.
func (b *BlockBudget) TryAdd(batches ...*Batch) bool {
	if b.chargeBatches(batches, 1) {
		return true
	}
	b.chargeBatches(batches, -1)
	return false
}

// chargeBatches adds the rows of batches, times sign, and reports whether the limits hold.
func (b *BlockBudget) chargeBatches(batches []*Batch, sign int) bool {
	isWithinLimits := true
	chargeFirm := func(firm FirmID, rowCount int) {
		b.rowCount += sign * rowCount
		b.firmRowCounts[firm] += sign * rowCount
		isWithinLimits = isWithinLimits && b.rowCount <= b.MaxRows && b.firmRowCounts[firm] <= b.MaxFirmRows
	}
	for _, batch := range batches {
		if batch.Kind != GroupBatch {
			chargeFirm(batch.Signers[0].Firm, batch.getRowCost())
			continue
		}
		for row := range batch.Transfers {
			chargeFirm(batch.GetRowFirm(row), 1)
		}
		for index := range batch.Attestations {
			chargeFirm(batch.Attestations[index].Firm, attestationRows)
		}
	}
	return isWithinLimits
}

func (b *BatchBody) getRowEquivalent() int {
	if b.Kind == ActionBatch {
		return actionBaseRows + len(b.Action)/actionBytesPerRow
	}
	return len(b.Transfers)
}

func (b *Batch) getRowCost() int {
	return min(b.getRowEquivalent()+attestationRows*len(b.Attestations), maxBatchRows)
}
