package simload

import (
	"slices"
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
	// backlog holds the batches that wait at the node's clients.
	backlog []*submission
}

// sendSubmission returns false if entry has refused the batch of sent, and the client gives it up.
func (c *Cluster) sendSubmission(entry *Node, sent *submission) bool {
	if len(entry.backlog) == 0 && c.admitBatch(entry, sent.batch) {
		return true
	}
	if c.keepsBacklog {
		entry.backlog = append(entry.backlog, sent)
	}
	return c.keepsBacklog
}

// resendBacklog sends entry the batches that it has refused, until it refuses each firm again.
func (c *Cluster) resendBacklog(entry *Node) {
	var refused []*submission
	for _, batch := range entry.refusedBatches {
		if waiting := c.submissions[batch.ID]; waiting != nil {
			refused = append(refused, waiting)
		}
	}
	isFull := map[types.FirmID]bool{}
	entry.backlog = slices.DeleteFunc(append(refused, entry.backlog...), func(waiting *submission) bool {
		firm := waiting.batch.GetRowFirm(0)
		if waiting.height == 0 && !isFull[firm] {
			isFull[firm] = !c.admitBatch(entry, waiting.batch)
		}
		return waiting.height != 0 || !isFull[firm]
	})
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
