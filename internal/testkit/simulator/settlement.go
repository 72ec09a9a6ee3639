package simulator

import (
	"math/rand/v2"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/settlementload"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FirstSettlementSeed and the later seeds select runs with random faults whose clients also queue, trade and clear.
const FirstSettlementSeed = 1_000_000_000

const (
	settlementOperationsPerInterval = 12
	settlementLifetimeIntervals     = 12
	// settlementReferenceWindow outlasts a run, because simulated attesters have no index in which to find a repeat.
	settlementReferenceWindow = 1000
)

// runSettlement is runRandomFaults with the operations of settlementload.
func (c *cluster) runSettlement() {
	interval := c.config.parameters.GetBlockInterval()
	generator := settlementload.NewGenerator(settlementload.Options{
		Accounts: c.chain.Accounts, Lifetime: types.Time(settlementLifetimeIntervals * interval.Milliseconds()), ReferencePrefix: "s-",
		GetKey: func(signer settlementload.Signer) *crypto.Ed25519PrivateKey {
			if signer.IsSecond {
				return modelchain.GetFirmKey(signer.Firm + types.FirmID(len(c.chain.Genesis.Firms)))
			}
			return modelchain.GetFirmKey(signer.Firm)
		},
	}, rand.New(rand.NewPCG(c.Random.Uint64(), 0)))
	c.workload.submitSettlementOperations(generator, interval/settlementOperationsPerInterval)
	c.runRandomFaults()
}

// submitSettlementOperations gives a random node one operation about every meanGap, until the workload is stopped.
func (w *workload) submitSettlementOperations(generator *settlementload.Generator, meanGap time.Duration) {
	c := w.cluster
	c.Schedule(c.DrawDuration(0, 2*meanGap), func() {
		if w.isStopped {
			return
		}
		if entry := drawElement(c.Scheduler, c.nodes...); entry.replica != nil {
			context := entry.replica.State.GetView().Context
			body, keys, err := generator.GetBody(generator.Draw(context.ParentTime))
			if body.CheckedHeight, body.CheckedHash = context.Height-1, context.ParentHash; body.CheckedHeight == 0 {
				body.CheckedHash = c.chain.ID
			}
			batch := modelchain.Must(body.Sign(c.chain.ID, modelchain.Must(keys, err)...))
			_ = entry.replica.Mempool.SubmitBundle(c.attestBatch(batch, 0)) // A refusal is a legitimate answer.
		}
		w.submitSettlementOperations(generator, meanGap)
	})
}
