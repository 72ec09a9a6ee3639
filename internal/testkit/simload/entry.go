package simload

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/admission"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// These are the values of package bundler, which needs real clocks.
const (
	bundleInterval            = 10 * time.Millisecond
	maxBundleWork  types.Work = 1024
)

// entryState stands in for a node's API: the production gate admits batches, and the node attests them in bundles.
type entryState struct {
	gate                *admission.Gate
	isBundlingScheduled bool
	nextBundleTime      time.Duration
	// refusedBatches are the queued batches that the gate refused at the latest commit.
	refusedBatches []*types.Batch
}

func (c *Cluster) admitBatch(entry *Node, batch *types.Batch) bool {
	if c.skipsAdmission {
		return entry.Mempool.SubmitBundle(c.signBundle(entry, batch)) == nil
	}
	c.scheduleBundling(entry)
	return entry.gate.EnqueueBatch(c.GetTime(), batch, "")
}

// signBundle adds the attestations of firms with over a third of the power if the batches are another firm's.
func (c *Cluster) signBundle(entry *Node, batches ...*types.Batch) *types.Bundle {
	var attesters []int
	if firm := batches[0].GetRowFirm(0); firm != entry.Firm {
		validators, power := c.Chain.Genesis.Validators, types.Power(0)
		for index, node := range c.Nodes {
			if node.Firm == firm {
				continue
			}
			if index == 0 || node.Firm != c.Nodes[index-1].Firm {
				if 3*power > validators.GetTotalPower() {
					break
				}
				attesters = append(attesters, index)
			}
			power += validators.GetValidator(index).Power
		}
	}
	return c.Chain.SignBundle(entry.Endpoint.Label, batches, attesters...)
}

func (c *Cluster) scheduleBundling(entry *Node) {
	if entry.isBundlingScheduled {
		return
	}
	entry.isBundlingScheduled = true
	c.Schedule(entry.nextBundleTime-c.GetTime(), func() {
		entry.isBundlingScheduled, entry.nextBundleTime = false, c.GetTime()+bundleInterval
		for batches := entry.gate.TakeAdmittedBatches(); len(batches) > 0; {
			batchCount := 1
			for work := batches[0].GetWork(); batchCount < len(batches) && batches[batchCount].GetRowFirm(0) == batches[0].GetRowFirm(0) &&
				work+batches[batchCount].GetWork() <= maxBundleWork; batchCount++ {
				work += batches[batchCount].GetWork()
			}
			c.submitBundle(entry, batches[:batchCount])
			batches = batches[batchCount:]
		}
	})
}

func (c *Cluster) submitBundle(entry *Node, batches []*types.Batch) {
	bundle := c.signBundle(entry, batches...)
	entry.Process.NewLoop().RunInBackground(func() { entry.Signatures.VerifyBundles([]*types.Bundle{bundle}) }, func() {
		if entry.Mempool.SubmitBundle(bundle) != nil {
			for _, batch := range batches {
				entry.gate.ReleaseBatch(c.GetTime(), batch.ID)
			}
		}
	})
}
