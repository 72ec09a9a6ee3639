package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A faulty entry node relays and proposes the batch of a client that signed a height which it had not checked.
func TestBatchWithAnUncheckedHeightDoesNotPayAgain(t *testing.T) {
	const faultyIndex = 3
	for _, attesters := range [][]modelscheme.Key{nil, {faultyIndex}} {
		c := newTestCluster(t, 4)
		c.requireAttestations(faultyIndex)
		state, transfer := c.nodes[0].replica.State, chaintest.NewTransfer(0, 1, 10, "paid")
		c.submitAndPassWindow(faultyIndex, c.fixture.AttestBatch(c.fixture.SignTransfers(0, 0, transfer), 0, 0))
		c.submitAndPassWindow(faultyIndex, c.fixture.AttestBatch(c.fixture.SignTransfers(0, state.GetView().GetHeight()-2, transfer), 0, attesters...))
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
		c.requireAttestations(faultyIndex)
		state, batch := c.nodes[0].replica.State, c.fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 10, "a"))
		attestation := c.fixture.AttestBatch(batch, 0, signer).Attestations[0]
		attestation.NodeKey = chaintest.GetNodeKey(0).GetPublicKey()
		c.submitAndPassWindow(faultyIndex, chaintest.Must(batch.WithAttestations(attestation)))
		if account, _ := state.GetAccount(0); account.Balance != chaintest.OpeningBalance-expectedDebit {
			t.Errorf("signer %d: the balance is %d, expected a debit of %d", signer, account.Balance, expectedDebit)
		}
	}
}

// requireAttestations restarts the first nodeCount nodes with the check of attestations.
func (c *testCluster) requireAttestations(nodeCount int) {
	for index := range nodeCount {
		c.cutPower(index)
		c.nodes[index].checksAttestations = true
		c.start(index)
	}
}

func (c *testCluster) submitAndPassWindow(nodeIndex int, batch *types.Batch) {
	chaintest.Must(0, c.nodes[nodeIndex].replica.Mempool.Submit(batch))
	lastHeight := batch.CheckedHeight + types.Height(c.fixture.Genesis.Parameters.ReferenceWindow) + 10
	c.waitUntil(10*time.Minute, "the chain has stalled", func() bool { return c.nodes[0].replica.State.GetView().GetHeight() > lastHeight })
}
