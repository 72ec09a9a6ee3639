package chain_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestGroupOfProtocol2DoesNotSettleAfterALookalikeHasPaid(t *testing.T) {
	c := newProtocol2Consortium(t)
	c.expectStatuses("pending settled", c.signPost("TRADE-9", true, 10), c.signPayments(types.TransferBatch, 10, "trade-9"))
	advanceTo(c.state, 2*types.Height(c.Genesis.Parameters.ReferenceWindow))
	c.UpgradeToProtocol3(c.state)
	results := c.commitAndReplay(c.signAction(getSigner(1), &action.ApproveGroup{Group: c.getDirectory().Firms[0].Groups[0].ID})).Results
	var violation error
	if results.GetOutcome(0).Status == types.StatusSettled {
		violation = errors.New("execution settled the group, although a lookalike of its row had paid")
	}
	knownissue.ExpectFailure(t, "old-group-lookalike-pays-twice", violation)
}
