package verify

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// DoublePaymentClass is the Verdict.Class of a double payment whose certificates do not contradict each
// other. It is no types.EvidenceClass: it names no validator and never enters a block.
const DoublePaymentClass = "double_payment"

// DoublePayment is a reference of one firm that valid receipts show to have moved money more than once.
type DoublePayment struct {
	Firm types.FirmID `json:"firm"`
	// FirmName is empty for a firm that the trust anchor does not list.
	FirmName  string `json:"firm_name,omitempty"`
	Reference string `json:"reference"`
	// Payments are in ascending order of position.
	Payments []Payment `json:"payments"`
}

// Payment is a settled outcome that moved money, or the reference outcome of a settled trade, which has no Transfer.
type Payment struct {
	// File is set only in an AuditReport.
	File     string            `json:"file,omitempty"`
	Height   types.Height      `json:"height"`
	Index    uint32            `json:"index"`
	Kind     types.OutcomeKind `json:"kind"`
	Transfer types.Transfer    `json:"transfer,omitzero"`
}

// FurtherProof identifies the proof that decides whether two proofs are of one branch: a receipt of Height,
// or a commit proof of Height+1, from the source of the proof of BranchHeight. If BranchHeight is Height+1, it is one that gives
// both branches a certificate of one height, which attributes a fork.
type FurtherProof struct {
	Height       types.Height `json:"height"`
	BranchHeight types.Height `json:"branch_height"`
}

// findFurtherProof returns nil for equal or adjacent heights, whose certificates already decide it.
func findFurtherProof(first, second types.Height) *FurtherProof {
	lower, higher := min(first, second), max(first, second)
	if higher-lower < 2 {
		return nil
	}
	return &FurtherProof{Height: lower, BranchHeight: higher}
}

// String returns the instruction for an auditor.
func (p FurtherProof) String() string {
	if p.BranchHeight == p.Height+1 {
		return fmt.Sprintf("get a receipt of height %d with a confirm certificate from the source of the certificate of height %d, or a commit proof "+
			"of height %[2]d from the other source; two certificates of one height can name more validators", p.Height, p.BranchHeight)
	}
	return fmt.Sprintf("get a receipt of height %d or a commit proof of height %d from the source of the proof of height %d, "+
		"and verify it with the proof of height %[1]d; a conflict proves a fork", p.Height, p.Height+1, p.BranchHeight)
}

// provenOutcome is the outcome of a verified receipt.
type provenOutcome struct {
	outcome  types.Outcome
	position branchPosition
	fileName string
}

// branchPosition identifies an outcome among the branches of a fork.
type branchPosition struct {
	types.Position
	confirmedContextHash types.Hash
}

func newProvenOutcome(file *ProofFile, fileName string) *provenOutcome {
	return &provenOutcome{outcome: file.Receipt.Outcome, fileName: fileName, position: branchPosition{
		Position: types.Position{Height: file.GetHeight(), Index: file.Receipt.Index}, confirmedContextHash: file.Receipt.NextContext.GetHash(),
	}}
}

type referenceKey struct {
	firm      types.FirmID
	reference string
}

func (p *provenOutcome) getReferenceKey() referenceKey {
	return referenceKey{p.outcome.Firm, p.outcome.GetReference()}
}

// isSameExecution reports whether one use of a reference can have produced both outcomes: the legs of a
// post or cycle all carry the poster's reference, and the credits and debits of another action carry the action's.
func (p *provenOutcome) isSameExecution(other *provenOutcome) bool {
	getGroupStart := func(proven *provenOutcome) int64 {
		if proven.outcome.Kind != types.TransferOutcome && proven.outcome.GroupSize == 0 {
			return -1 << 32
		}
		return int64(proven.position.Index) - int64(proven.outcome.GroupIndex)
	}
	return p.position.confirmedContextHash == other.position.confirmedContextHash && getGroupStart(p) == getGroupStart(other)
}

// findDoublePayments returns the double payments among outcomes, in the order of their first outcomes.
func findDoublePayments(anchor *Anchor, outcomes []*provenOutcome) (doublePayments []*DoublePayment) {
	var keys []referenceKey
	usesByKey := map[referenceKey][]*provenOutcome{}
	for _, proven := range outcomes {
		if proven.outcome.GetReportedStatus() != types.StatusSettled {
			continue
		}
		key := proven.getReferenceKey()
		if usesByKey[key] = append(usesByKey[key], proven); len(usesByKey[key]) == 1 {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		uses := usesByKey[key]
		if !slices.ContainsFunc(uses, func(use *provenOutcome) bool { return !use.isSameExecution(uses[0]) }) {
			continue
		}
		doublePayment := &DoublePayment{Firm: key.firm, FirmName: anchor.GetFirmName(key.firm), Reference: key.reference}
		for _, use := range uses {
			doublePayment.Payments = append(doublePayment.Payments, Payment{
				File: use.fileName, Height: use.position.Height, Index: use.position.Index, Kind: use.outcome.Kind, Transfer: use.outcome.Transfer,
			})
		}
		slices.SortStableFunc(doublePayment.Payments, func(left, right Payment) int {
			return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.Index, right.Index))
		})
		doublePayments = append(doublePayments, doublePayment)
	}
	return doublePayments
}

// compareOutcomes completes verdict, which judged only the certificates of two verified files.
func compareOutcomes(anchor *Anchor, first, second *verifiedProof, verdict *Verdict) {
	lower, higher := min(first.GetHeight(), second.GetHeight()), max(first.GetHeight(), second.GetHeight())
	isConflict := verdict.Result != NoConflict
	if isConflict && !verdict.NamesOverAThird() {
		// The statement of a successor is above the height of its file.
		if branchHeight := max(higher, min(lower+1, verdict.Statements[1].Height)); lower < branchHeight {
			verdict.FurtherProof = &FurtherProof{Height: lower, BranchHeight: branchHeight}
		}
	} else if !isConflict {
		if verdict.FurtherProof = findFurtherProof(lower, higher); verdict.FurtherProof != nil {
			verdict.Result = Undetermined
			verdict.Reason = fmt.Sprintf("the proofs of heights %d and %d are valid, but too far apart to show whether they are of one branch", lower, higher)
		}
	}
	if first.receiptFile == nil || second.receiptFile == nil {
		return
	}
	doublePayments := findDoublePayments(anchor, []*provenOutcome{newProvenOutcome(first.receiptFile, ""), newProvenOutcome(second.receiptFile, "")})
	if len(doublePayments) == 0 {
		return
	}
	if verdict.DoublePayment = doublePayments[0]; !isConflict {
		verdict.Result, verdict.Class, verdict.Height = DoublePaid, DoublePaymentClass, lower
		verdict.Reason = "one reference settled twice, on two branches or on one chain; " +
			"nobody is named, because no signer is shown to contradict itself"
	}
}
