package types

import "github.com/zuvaro-exchange-union/zuvaro/crypto"

// GetRowCount returns the number of transfers, or 1 for an action.
func (b *BatchBody) GetRowCount() int { return max(len(b.Transfers), 1) }

// GetRowReference returns the reference of the row at index, which belongs to GetRowFirm(index).
func (b *BatchBody) GetRowReference(index int) string {
	if b.Kind == ActionBatch {
		return b.ActionReference
	}
	return b.Transfers[index].Reference
}

// GetRowOutcome returns the outcome of the row at index without its salt and status.
func (b *BatchBody) GetRowOutcome(index int) Outcome {
	if b.Kind == ActionBatch {
		return Outcome{Kind: ActionOutcome, Firm: b.Signers[0].Firm, Action: &ActionSummary{b.ActionReference, crypto.HashBytes(b.Action)}}
	}
	outcome := Outcome{Kind: TransferOutcome, Firm: b.GetRowFirm(index), Transfer: b.Transfers[index]}
	if b.Kind == GroupBatch {
		outcome.GroupSize, outcome.GroupIndex = uint16(len(b.Transfers)), uint16(index)
	}
	return outcome
}

// FindDifferingField names the first signed field in which two outcomes of one reference, or of lookalikes, differ, or
// returns "" if one repeats the other.
func (o Outcome) FindDifferingField(other *Outcome) string {
	switch {
	case o.GetReference() != other.GetReference():
		return "reference"
	case o.Kind != other.Kind:
		return "kind"
	case o.Action != nil && *o.Action != *other.Action:
		return "action"
	case o.Transfer.Debit != other.Transfer.Debit:
		return "debit_account"
	case o.Transfer.Credit != other.Transfer.Credit:
		return "credit_account"
	case o.Transfer.Asset != other.Transfer.Asset:
		return "asset"
	case o.Transfer.Amount != other.Transfer.Amount:
		return "amount"
	case o.GroupSize != other.GroupSize || o.GroupIndex != other.GroupIndex:
		return "group"
	}
	return ""
}
