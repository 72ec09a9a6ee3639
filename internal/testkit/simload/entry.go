package simload

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/admission"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// These are the values of package bundler, which needs real clocks.
const (
	bundleInterval                                  = 10 * time.Millisecond
	maxBundleWork, maxSlowLinkBundleWork types.Work = 1024, 128
)

// overdueBlockCount is the value of package client.
const overdueBlockCount = 3

// entryState stands in for a node's API: the production gate admits batches, and the node attests them in bundles.
type entryState struct {
	gate                *admission.Gate
	isBundlingScheduled bool
	nextBundleTime      time.Duration
	// refusedBatches are the queued batches that the gate refused at the latest commit.
	refusedBatches []*types.Batch
	// ungatedBatches wait for the next bundles of a node that skips admission.
	ungatedBatches []*types.Batch
	// backlog holds the batches that wait at the node's clients.
	backlog []*submission
	// lookups holds the open attestation requests by id.
	lookups map[uint64]*lookup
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
	isAdmitted := true
	switch {
	case !entry.SkipsAdmission:
		c.scheduleBundling(entry)
		isAdmitted = entry.gate.EnqueueBatch(c.GetTime(), batch, "")
	case batch.GetRowFirm(0) == entry.Firm && c.gathersUngatedBatches:
		entry.ungatedBatches = append(entry.ungatedBatches, batch)
		c.scheduleBundling(entry)
	case batch.GetRowFirm(0) == entry.Firm:
		isAdmitted = entry.Mempool.SubmitBundle(c.Chain.SignBundle(entry.Endpoint.Label, []*types.Batch{batch})) == nil
	default:
		c.fetchAttestations(entry, []*types.Batch{batch})
	}
	if isAdmitted && c.failoverTimeout > 0 {
		c.scheduleFailover(batch.ID, len(c.blockHashes)+overdueBlockCount)
	}
	return isAdmitted
}

// scheduleFailover sends the batch with id to one further node, if it is uncommitted after the timeout and at overdueHeight.
func (c *Cluster) scheduleFailover(id types.Hash, overdueHeight int) {
	c.Schedule(c.failoverTimeout, func() {
		switch late := c.submissions[id]; {
		case late == nil || late.overdueHeight > overdueHeight:
		case len(c.blockHashes) < overdueHeight:
			c.scheduleFailover(id, overdueHeight)
		default:
			late.overdueHeight = overdueHeight + 1
			c.resubmitBatch(c.drawEntryNode(), late)
		}
	})
}

// bundleBatches needs attestations if batches are another firm's.
func (c *Cluster) bundleBatches(entry *Node, batches []*types.Batch) {
	if batches[0].GetRowFirm(0) == entry.Firm {
		c.submitBundle(entry, c.Chain.SignBundle(entry.Endpoint.Label, batches))
	} else {
		c.fetchAttestations(entry, batches)
	}
}

func (c *Cluster) scheduleBundling(entry *Node) {
	if entry.isBundlingScheduled {
		return
	}
	entry.isBundlingScheduled = true
	c.Schedule(entry.nextBundleTime-c.GetTime(), func() {
		entry.isBundlingScheduled, entry.nextBundleTime = false, c.GetTime()+bundleInterval
		maxWork := maxBundleWork
		if entry.Broadcast.AreLinksSlow() {
			maxWork = maxSlowLinkBundleWork
		}
		for _, batches := range groupBatches(entry.gate.TakeAdmittedBatches(), maxWork) {
			c.bundleBatches(entry, batches)
		}
		for _, batches := range groupBatches(entry.ungatedBatches, maxBundleWork) {
			_ = entry.Mempool.SubmitBundle(c.Chain.SignBundle(entry.Endpoint.Label, batches)) // A refused batch stays unconfirmed.
		}
		entry.ungatedBatches = nil
	})
}

// groupBatches splits batches, in order, into those of each bundle.
func groupBatches(batches []*types.Batch, maxWork types.Work) (groups [][]*types.Batch) {
	for len(batches) > 0 {
		batchCount := 1
		for work := batches[0].GetWork(); batchCount < len(batches) && batches[batchCount].GetRowFirm(0) == batches[0].GetRowFirm(0) &&
			work+batches[batchCount].GetWork() <= maxWork; batchCount++ {
			work += batches[batchCount].GetWork()
		}
		groups, batches = append(groups, batches[:batchCount]), batches[batchCount:]
	}
	return groups
}

func (c *Cluster) submitBundle(entry *Node, bundle *types.Bundle) {
	entry.Process.NewLoop().RunInBackground(func() { entry.Signatures.VerifyBundles([]*types.Bundle{bundle}) }, func() {
		if entry.Mempool.SubmitBundle(bundle) != nil {
			for _, batch := range bundle.Batches {
				entry.gate.ReleaseBatch(c.GetTime(), batch.ID)
			}
		}
	})
}
