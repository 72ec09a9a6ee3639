package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestApprovalOfAGroupOfProtocol2NeedsAnAttestationForItsPoster(t *testing.T) {
	c := newProtocol2Consortium(t)
	oldID := c.postGroup(0, newExchange(types.MaxExactInteger))
	c.UpgradeToProtocol3(c.state)
	newID := c.postGroup(0, newExchange(types.MaxExactInteger))
	c.expectAction(types.StatusApproved, 0, &action.ApproveGroup{Group: oldID})
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	signAttested := func(value action.Action) *types.Batch { return c.AttestBatch(c.signAction(getSigner(1), value), 1, 1) }
	approval := signAttested(&action.ApproveGroup{Group: oldID})
	requireError(t, c.state.CheckAttesters(approval.AsLegacyBundle()), chain.ErrUnattested)
	for _, batch := range []*types.Batch{c.AttestBatch(approval, 0, 0), signAttested(&action.WithdrawGroup{Group: oldID}), signAttested(&action.ApproveGroup{Group: newID})} {
		requireNoError(t, c.state.CheckAttesters(batch.AsLegacyBundle()))
	}
}
