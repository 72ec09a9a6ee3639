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
		for index := range faultyIndex {
			c.cutPower(index)
			c.nodes[index].checksAttestations = true
			c.start(index)
		}
		state, transfer := c.nodes[0].replica.State, chaintest.NewTransfer(0, 1, 10, "paid")
		submitAndPassWindow := func(batch *types.Batch) {
			chaintest.Must(0, c.nodes[faultyIndex].replica.Mempool.Submit(batch))
			lastHeight := batch.CheckedHeight + types.Height(c.fixture.Genesis.Parameters.ReferenceWindow) + 10
			c.waitUntil(10*time.Minute, "the chain has stalled", func() bool { return state.GetView().GetHeight() > lastHeight })
		}
		submitAndPassWindow(c.fixture.AttestBatch(c.fixture.SignTransfers(0, 0, transfer), 0, 0))
		submitAndPassWindow(c.fixture.AttestBatch(c.fixture.SignTransfers(0, state.GetView().GetHeight()-2, transfer), 0, attesters...))
		if account, _ := state.GetAccount(0); account.Balance != chaintest.OpeningBalance-transfer.Amount {
			t.Errorf("attesters %v: the balance is %d, expected one payment of %d", attesters, account.Balance, transfer.Amount)
		}
	}
}
