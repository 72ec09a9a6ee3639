package types

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

// ActionTerms are the terms of every action, so an action is a duplicate of any action with a lookalike reference.
const ActionTerms = 1

// MaxLookalikes is the number of lookalikes of one reference in the reference window at which a further one is a duplicate.
// They share a table hash, so the limit bounds the time of a lookup.
const MaxLookalikes = 64

// ExtendedReferenceRule is ReferenceRule with the lookalikes of lookalike.FindExtendedSpelling, which execution detects from Protocol3 on.
const ExtendedReferenceRule = 3

// ReferenceQuery asks for the outcome of which a firm's row would be a duplicate: one with the identical
// reference, or else one with a lookalike reference and the same terms.
type ReferenceQuery struct {
	Reference string
	// Terms is Transfer.GetTerms, ActionTerms or, only in a lookup, Transfer.GetPayeeTerms. Zero asks only for the identical reference.
	Terms uint64
}

// GetTerms returns the XXH64 of the debit account, the credit account and the amount, each as 8 big-endian bytes,
// with bit 1 set. A transfer without an amount stands for an action, and has ActionTerms.
func (t *Transfer) GetTerms() uint64 {
	if t.Amount == 0 {
		return ActionTerms
	}
	return t.hashTerms(t.Credit) | 2
}

func (t *Transfer) hashTerms(credit AccountID) uint64 {
	var data [24]byte
	binary.BigEndian.PutUint64(data[:], uint64(t.Debit))
	binary.BigEndian.PutUint64(data[8:], uint64(credit))
	binary.BigEndian.PutUint64(data[16:], uint64(t.Amount))
	return xxhash.Sum64(data[:])
}

// payeeShift is the number of flag bits below the firm in payee terms, and payeeMask has the bits of that firm.
const payeeShift, payeeMask = 3, 0xffff << 3

// GetPayeeTerms is GetTerms for the credit account 0, with 4 in bits 0 to 2 and the number of CreditFirm in bits 3 to 18, or 0 without
// a CreditFirm. Execution never compares them. They find a lookalike whichever account of that firm it credited.
func (t *Transfer) GetPayeeTerms() uint64 {
	payee := t.Options.GetFields().CreditFirm
	if payee == nil {
		return 0
	}
	return t.GetTermsForPayee(*payee)
}

// GetTermsForPayee is GetPayeeTerms with payee in place of CreditFirm.
func (t *Transfer) GetTermsForPayee(payee FirmID) uint64 {
	return t.hashTerms(0)&^(payeeMask|7) | uint64(payee)<<payeeShift | 4
}

// AnyPayee is the firm of amount terms that find a lookalike whomever it paid.
const AnyPayee FirmID = 0xffff

// GetAmountTerms is GetTermsForPayee for the debit account 0, with 5 in bits 0 to 2. They are payee terms for any debit account,
// which suits a message: it names no account, and its reference has a UETR.
func (t *Transfer) GetAmountTerms(payee FirmID) uint64 {
	return (&Transfer{Amount: t.Amount}).GetTermsForPayee(payee) | 1
}

// HasAmountTerms reports whether Terms is a result of GetAmountTerms.
func (q ReferenceQuery) HasAmountTerms() bool { return q.Terms&7 == 5 }

// GetPayee returns the firm of payee terms.
func (q ReferenceQuery) GetPayee() FirmID { return FirmID(q.Terms & payeeMask >> payeeShift) }

// HasPayeeTerms reports whether Terms is a result of GetPayeeTerms or GetAmountTerms.
func (q ReferenceQuery) HasPayeeTerms() bool { return q.Terms&6 == 4 }

// GetReferenceQuery returns the query for t.
func (t *Transfer) GetReferenceQuery() ReferenceQuery {
	return ReferenceQuery{Reference: t.Reference, Terms: t.GetTerms()}
}

// GetRowQuery returns the query for the row at index, which belongs to GetRowFirm(index).
func (b *BatchBody) GetRowQuery(index int) ReferenceQuery {
	if b.Kind == ActionBatch {
		return ReferenceQuery{Reference: b.ActionReference, Terms: ActionTerms}
	}
	return b.Transfers[index].GetReferenceQuery()
}

// GetReferenceQuery returns the query for the transfer or action.
func (o *Outcome) GetReferenceQuery() ReferenceQuery {
	return ReferenceQuery{Reference: o.GetReference(), Terms: o.Transfer.GetTerms()}
}

// IsDuplicateOf reports whether at most one of the rows of q and other may execute, if one firm signs both.
func (q ReferenceQuery) IsDuplicateOf(other ReferenceQuery) bool {
	return q.Reference == other.Reference ||
		(q.Terms != 0 && q.Terms == other.Terms && lookalike.AreLookalikes(q.Reference, other.Reference))
}

// IsUsedBy reports whether outcome answers q. The caller compares the firm. The outcome of a pending group's post does
// not show its rows, so with a lookalike reference it can answer any terms.
func (q ReferenceQuery) IsUsedBy(outcome *Outcome) bool {
	if outcome.Status == StatusPending {
		return q.IsDuplicateOf(ReferenceQuery{Reference: outcome.GetReference(), Terms: q.Terms})
	}
	return outcome.Status.UsesReference() && q.MatchesRow(outcome)
}

// MatchesRow is IsDuplicateOf for the reference and the transfer of row, whatever its status. No row shows the owner of its credit account,
// so one without a CreditFirm matches the payee terms of any firm.
func (q ReferenceQuery) MatchesRow(row *Outcome) bool {
	used := row.GetReferenceQuery()
	if q.HasAmountTerms() {
		used.Terms = row.Transfer.GetAmountTerms(q.GetPayee())
	} else if q.HasPayeeTerms() {
		used.Terms = cmp.Or(row.Transfer.GetPayeeTerms(), row.Transfer.GetTermsForPayee(q.GetPayee()))
	}
	return q.IsDuplicateOf(used)
}

// IsUsedInBlock is IsUsedBy for an outcome of the block with context, which also covers a post of Protocol1.
func (q ReferenceQuery) IsUsedInBlock(outcome *Outcome, context *Context) bool {
	return q.IsUsedBy(outcome) || (outcome.MayBeProtocol1Post(context) && q.IsDuplicateOf(ReferenceQuery{Reference: outcome.GetReference(), Terms: q.Terms}))
}

// MayBeProtocol1Post reports whether the outcome, of the block with context, can be that of a pending group's post
// although it has StatusSettled, as in Protocol1.
func (o *Outcome) MayBeProtocol1Post(context *Context) bool {
	return context.Version == ContextVersion1 && o.Action != nil && o.Status == StatusSettled
}

// JoinQueries returns the queries of a CheckReferences request. Without terms, they ask only for identical references.
func JoinQueries(references []string, terms []uint64) ([]ReferenceQuery, error) {
	if len(terms) != 0 && len(terms) != len(references) {
		return nil, fmt.Errorf("terms has %d elements, expected none or one for each of the %d references", len(terms), len(references))
	}
	queries := make([]ReferenceQuery, len(references))
	for index, reference := range references {
		if queries[index].Reference = reference; len(terms) != 0 {
			queries[index].Terms = terms[index]
		}
	}
	return queries, nil
}
