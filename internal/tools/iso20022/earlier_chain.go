package iso20022

import (
	"context"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FindEarlierStatus returns the final status that the payment of result has on a predecessor of the chain, which keeps no receipt of it.
func FindEarlierStatus(result *client.Result) (status types.Status, isFound bool) {
	use, isFound := errors.AsType[*referencefile.RepeatError](result.Err)
	if !isFound {
		return 0, false
	}
	if use.Status.IsInterim() { // No open instruction continues on a successor.
		return types.StatusExpired, true
	}
	return use.Status, true
}

// convertEarlierStatus is convertResult for the result of FindEarlierStatus.
func (t *Transaction) convertEarlierStatus(status types.Status) (code, reason, detail string) {
	switch {
	case status != types.StatusSettled:
		return "RJCT", reasonCodes[status], status.String() + " on an earlier chain"
	case lacksReturnID(t.Reference):
		return "PDNG", "", "a return without RtrId has settled on an earlier chain; if this is a further return, give it an RtrId"
	}
	return "ACCC", "", ""
}

// mayHaveSettledEarlier reports whether the UETR has settled on a predecessor with other terms. A message names no accounts, so it can be that payment.
func mayHaveSettledEarlier(result *client.Result) bool {
	use, isFound := errors.AsType[*referencefile.TermsError](result.Err)
	return isFound && use.Status == types.StatusSettled
}

// NewEarlierSpellingResult returns the result of a transaction whose UETR has settled on a predecessor in another spelling.
func NewEarlierSpellingResult() client.Result {
	return client.Result{Status: client.StatusRefused, Err: fmt.Errorf(
		"%w: its UETR has settled on an earlier chain in another spelling, with terms that cannot be compared here; ask that chain", errUncertainIdentity)}
}

// HasSettledEarlier reports whether the firm's transfer has settled on a predecessor of the chain, to any account of its CreditFirm.
func HasSettledEarlier(c *client.Client, firm string, transfer *types.Transfer) bool {
	earlier := c.FindPredecessorPayment(firm, transfer, true)
	return earlier != nil && (earlier.HasSameTerms || earlier.HasSamePayee)
}

// ResolveEarlierConflict returns result, unless that refuses transfer only because it credited another account of its payee on a predecessor.
func ResolveEarlierConflict(ctx context.Context, c *client.Client, firm string, transfer *types.Transfer, result client.Result) client.Result {
	if mayHaveSettledEarlier(&result) && HasSettledEarlier(c, firm, transfer) {
		if _, err := c.GetTransfer(ctx, firm, transfer.Reference); errors.Is(err, client.ErrReferenceUsed) {
			result.Err = err
		}
	}
	return result
}
