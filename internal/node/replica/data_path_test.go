package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A faulty entry node relays and proposes the batch of a client that signed a height which it had not checked.
func TestBatchWithAnUncheckedHeightDoesNotPayAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	const faultyIndex = 3
	for _, attesters := range [][]modelscheme.Key{nil, {faultyIndex}} {
		c := newTestCluster(t, 4)
		c.ignoreAttestations(faultyIndex)
		state, transfer := c.nodes[0].replica.State, chaintest.NewTransfer(0, 1, 10, "paid")
		c.submitAndPassWindow(faultyIndex, c.fixture.SignBundle(faultyIndex, []*types.Batch{c.fixture.SignTransfers(0, 0, transfer)}, 0))
		c.submitAndPassWindow(faultyIndex, c.fixture.SignBundle(faultyIndex, []*types.Batch{c.fixture.SignTransfers(0, state.GetView().GetHeight()-2, transfer)}, attesters...))
		if account, _ := state.GetAccount(0); account.Balance != chaintest.OpeningBalance-transfer.Amount {
			t.Errorf("attesters %v: the balance is %d, expected one payment of %d", attesters, account.Balance, transfer.Amount)
		}
	}
}

// A faulty entry node relays and proposes a batch whose attestation names the firm's own validator.
func TestBatchPaysOnlyIfTheSignatureOfItsAttestationIsValid(t *testing.T) {
	const faultyIndex = 3
	for signer, expectedDebit := range map[modelscheme.Key]types.Amount{0: 10, faultyIndex: 0} {
		c := newTestCluster(t, 4)
		c.ignoreAttestations(faultyIndex)
		state, batches := c.nodes[0].replica.State, []*types.Batch{c.fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 10, "a"))}
		attestation := c.fixture.SignBundle(faultyIndex, batches, signer).Attestations[0]
		attestation.NodeKey = chaintest.GetNodeKey(0).GetPublicKey()
		c.submitAndPassWindow(faultyIndex, chaintest.Must(types.NewBundle(c.fixture.ChainID, chaintest.GetNodeKey(faultyIndex), batches, attestation)))
		if account, _ := state.GetAccount(0); account.Balance != chaintest.OpeningBalance-expectedDebit {
			t.Errorf("signer %d: the balance is %d, expected a debit of %d", signer, account.Balance, expectedDebit)
		}
	}
}

// ignoreAttestations restarts a node without the check of attestations.
func (c *testCluster) ignoreAttestations(nodeIndex int) {
	c.cutPower(nodeIndex)
	c.nodes[nodeIndex].ignoresAttestations = true
	c.start(nodeIndex)
}

func (c *testCluster) submitAndPassWindow(nodeIndex int, bundle *types.Bundle) {
	chaintest.Must(0, c.nodes[nodeIndex].replica.Mempool.SubmitBundle(bundle))
	lastHeight := bundle.Batches[0].CheckedHeight + types.Height(c.fixture.Genesis.Parameters.ReferenceWindow) + 10
	c.waitUntil(10*time.Minute, "the chain has stalled", func() bool { return c.nodes[0].replica.State.GetView().GetHeight() > lastHeight })
}
