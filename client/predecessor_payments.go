package client

import "github.com/zuvaro-exchange-union/zuvaro/types"

// PredecessorPayment is a row that settled on a predecessor of the chain.
type PredecessorPayment struct {
	types.Position
	// Reference is the row's or, if HasSameTerms is set, possibly a lookalike of that. It is empty for an unknown lookalike.
	Reference string
	// HasSameTerms says that the row had the accounts and the amount of the query. Otherwise they differ in an unknown way.
	HasSameTerms bool
	// HasSamePayee says that it had the debit account and the amount, and credited some account of the query's CreditFirm.
	HasSamePayee bool
	// HasSameAmount says, unless HasSamePayee is set, that it was a message with the amount of the query, which has a MessageHash too.
	HasSameAmount bool
}

// HasPredecessorUses reports whether the client has a reference file of the firm.
func (c *Client) HasPredecessorUses(firmName string) bool {
	f := c.firms[firmName]
	return f != nil && !f.earlierReferences.IsEmpty()
}

// FindPredecessorPayment returns the firm's settled row with the accounts and amount of transfer and its reference or a lookalike, or nil.
// A reference file has only a hash of those terms, so if the credit account may have been another, acceptsOtherTerms
// also finds a lookalike that paid the CreditFirm of transfer and, because an export of release 0.5.0 lacks those, the common
// spellings of the reference with any terms. If a read finds the file damaged, every later submission fails.
func (c *Client) FindPredecessorPayment(firmName string, transfer *types.Transfer, acceptsOtherTerms bool) *PredecessorPayment {
	if !c.HasPredecessorUses(firmName) {
		return nil
	}
	file := c.firms[firmName].earlierReferences
	if use, isFound := file.FindPayment(transfer.GetReferenceQuery()); isFound && use.Status == types.StatusSettled {
		return &PredecessorPayment{Position: use.Position, Reference: transfer.Reference, HasSameTerms: true}
	}
	if !acceptsOtherTerms {
		return nil
	}
	spelling, use := file.FindSettledSpelling(transfer.Reference)
	payeeUse, hasSamePayee := file.FindPayment(types.ReferenceQuery{Reference: transfer.Reference, Terms: transfer.GetPayeeTerms()})
	hasSameAmount := false
	if !hasSamePayee && !transfer.Options.GetFields().MessageHash.IsZero() {
		payeeUse, hasSameAmount = file.FindPayment(types.ReferenceQuery{Reference: transfer.Reference, Terms: transfer.GetAmountTerms(types.AnyPayee)})
	}
	if hasSamePayee || hasSameAmount {
		if use != payeeUse {
			spelling = ""
		}
		return &PredecessorPayment{Position: payeeUse.Position, Reference: spelling, HasSamePayee: hasSamePayee, HasSameAmount: hasSameAmount}
	}
	if spelling == "" {
		return nil
	}
	return &PredecessorPayment{Position: use.Position, Reference: spelling}
}
