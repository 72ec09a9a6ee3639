package simload

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	accountsPerFirm = 2
	// referenceLength makes up for the small account ids and amounts, so that a transfer takes about 40 bytes as in the benchmark.
	referenceLength = 30
	// startHeight is above the heights that the first start of the validators disturbs.
	startHeight  = 3
	startTimeout = time.Minute
	// drainTimeout is how long after the load a batch may still be confirmed.
	drainTimeout = 15 * time.Second
)

// Load is an open-loop workload. Each batch goes once to a running, honest validator, drawn by power.
type Load struct {
	TransfersPerSecond, TransfersPerBatch int
	// The load runs for WarmUp before the Duration that is measured.
	WarmUp, Duration time.Duration
}

type submission struct {
	submitTime time.Duration
	// height is 0 until a block includes the batch. report is nil for a batch of the warm-up.
	height types.Height
	report *Report
}

// Run applies load and waits for its batches. It fails if validators disagree, one halts, or the chain does not start.
func (c *Cluster) Run(load Load) (*Report, error) {
	if load.TransfersPerSecond < 1 || load.TransfersPerBatch < 1 || load.TransfersPerBatch > types.MaxBatchTransfers || load.Duration <= 0 {
		return nil, fmt.Errorf("load is %+v, expected a positive rate and duration, and 1 to %d transfers a batch", load, types.MaxBatchTransfers)
	}
	if !c.RunUntil(startTimeout, func() bool { return len(c.blockHashes) >= startHeight }) {
		return nil, fmt.Errorf("%d heights were committed in %v, expected %d", len(c.blockHashes), startTimeout, startHeight)
	}
	report := newReport(len(c.Nodes), load.Duration)
	c.submitBatches(load, load.WarmUp)
	c.report = report
	c.submitBatches(load, load.Duration)
	c.report = nil
	c.RunUntil(drainTimeout, func() bool { return len(report.latencies) == report.BatchCount })
	slices.Sort(report.latencies)
	return report, c.err
}

// submitBatches runs for duration, with exponential gaps between the batches.
func (c *Cluster) submitBatches(load Load, duration time.Duration) {
	meanGap := float64(time.Second) * float64(load.TransfersPerBatch) / float64(load.TransfersPerSecond)
	for endTime := c.GetTime() + duration; c.GetTime() < endTime && c.err == nil; {
		c.submitBatch(c.drawEntryNode(), load.TransfersPerBatch)
		c.RunFor(min(time.Duration(c.Random.ExpFloat64()*meanGap), endTime-c.GetTime()))
	}
}

func (c *Cluster) drawEntryNode() *Node {
	validators := c.Chain.Genesis.Validators
	for {
		point := types.Power(c.Random.Uint64N(uint64(validators.GetTotalPower())))
		for index, candidate := range c.Nodes {
			if power := validators.GetValidator(index).Power; point >= power {
				point -= power
			} else if candidate.Process.IsStopped() || candidate.TakesNoLoad || candidate.Fault != NoFault {
				break
			} else {
				return candidate
			}
		}
	}
}

// submitBatch moves money back and forth between the two accounts of the entry node's firm.
func (c *Cluster) submitBatch(entry *Node, transferCount int) {
	transfers := make([]types.Transfer, transferCount)
	debit, credit := types.AccountID(entry.Firm), types.AccountID(entry.Firm)+types.AccountID(len(c.Chain.Genesis.Firms))
	for index := range transfers {
		c.referenceCount++
		transfers[index] = types.Transfer{Debit: debit, Credit: credit, Amount: 1, Reference: fmt.Sprintf("%0*X", referenceLength, c.referenceCount)}
		debit, credit = credit, debit
	}
	batch, submitted := c.Chain.SignTransfers(entry.State.GetView().GetHeight()-1, transfers...), &submission{submitTime: c.GetTime(), report: c.report}
	if c.report != nil {
		c.report.BatchCount++
	}
	// A refused batch stays unconfirmed.
	if entry.Mempool.SubmitBundle(c.Chain.SignBundle(entry.State.GetView().Protocol, entry.Endpoint.Label, []*types.Batch{batch})) == nil {
		c.submissions[batch.ID], entry.pending = submitted, append(entry.pending, submitted)
	}
}

func (c *Cluster) handleCommit(observer *Node, result *chain.Result, certificate types.Certificate) {
	height, hash := result.Block.GetHeight(), result.NextView.Context.ParentHash
	if int(height) > len(c.blockHashes) {
		c.blockHashes = append(c.blockHashes, hash)
		c.recordBlock(result.Block, certificate.Round)
	} else if c.blockHashes[height-1] != hash {
		c.err = fmt.Errorf("validator %d committed another block at height %d", observer.Endpoint.Label, height)
	}
	// The API asks for a confirm certificate that is still missing when a later height commits.
	for _, waiting := range observer.pending {
		if waiting.height != 0 && waiting.height < height {
			observer.RequestConfirm(waiting.height)
		}
	}
}

func (c *Cluster) recordBlock(block *types.Block, round types.Round) {
	if c.report != nil {
		c.report.HeightCount++
		c.report.LostRoundCount += int(round)
	}
	for _, slice := range block.Slices {
		for _, batch := range slice.Batches {
			if included := c.submissions[batch.ID]; included != nil {
				included.height = block.GetHeight()
				delete(c.submissions, batch.ID)
			}
		}
	}
}

func (c *Cluster) handleConfirm(entry *Node, height types.Height) {
	entry.pending = slices.DeleteFunc(entry.pending, func(waiting *submission) bool {
		if waiting.height == height && waiting.report != nil {
			waiting.report.latencies = append(waiting.report.latencies, c.GetTime()-waiting.submitTime)
		}
		return waiting.height == height
	})
}
