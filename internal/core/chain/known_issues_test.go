package chain_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The fix of each of these issues changes execution, so it needs a new protocol version.

func TestSplitPaymentNeedsTwoKeys(t *testing.T) {
	c := newConsortium(t)
	c.expectAction(types.StatusSettled, 0, &action.SetApprovalThreshold{Asset: chaintest.USD, Amount: 100})
	chaintest.CommitBatches(c.state, c.SignTransfers(0, 1, chaintest.NewTransfer(0, 1, 100, "part-1"), chaintest.NewTransfer(0, 1, 100, "part-2")))
	var violation error
	if account, _ := c.state.GetAccount(0); chaintest.OpeningBalance-account.Balance > 100 {
		violation = errors.New("one key paid twice the threshold to one account in one block")
	}
	knownissue.ExpectFailure(t, "split-payment-evades-threshold", violation)
}
