package simload

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/admission"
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

// Load is an open-loop workload. Each batch goes to a running, honest validator, drawn by power.
type Load struct {
	TransfersPerSecond, TransfersPerBatch int
	// KeepsBacklog makes the clients send a refused batch again after each commit. Otherwise it stays unconfirmed.
	KeepsBacklog bool
	// FailoverTimeout, unless it is 0, makes the clients send an accepted batch to a further node after each such time without its commit.
	FailoverTimeout time.Duration
	// QuietTransfersPerSecond, unless it is 0, is the rate of the smallest firm. The others share TransfersPerSecond.
	QuietTransfersPerSecond int
	// The load runs for WarmUp before the Duration that is measured.
	WarmUp, Duration time.Duration
}

type submission struct {
	batch      *types.Batch
	submitTime time.Duration
	// height is 0 until a block includes the batch. report is nil for a batch of the warm-up, and after the confirmation.
	height  types.Height
	report  *Report
	isQuiet bool
	// A failover that was due below overdueHeight has been replaced by a later one.
	overdueHeight int
}

// Run applies load and waits for its batches. It fails if validators disagree, one halts, or the chain does not start.
func (c *Cluster) Run(load Load) (*Report, error) {
	if load.TransfersPerSecond < 1 || load.TransfersPerBatch < 1 || load.TransfersPerBatch > types.MaxBatchTransfers || load.Duration <= 0 {
		return nil, fmt.Errorf("load is %+v, expected a positive rate and duration, and 1 to %d transfers a batch", load, types.MaxBatchTransfers)
	}
	if load.QuietTransfersPerSecond < 0 || (load.QuietTransfersPerSecond > 0 && len(c.Chain.Genesis.Firms) < 2) {
		return nil, fmt.Errorf("QuietTransfersPerSecond is %d with %d firms, expected 0, or a positive rate and several firms", load.QuietTransfersPerSecond, len(c.Chain.Genesis.Firms))
	}
	if !c.waitForStart() {
		return nil, fmt.Errorf("%d heights were committed in %v, expected %d", len(c.blockHashes), startTimeout, startHeight)
	}
	report := newReport(len(c.Nodes), load.Duration)
	c.submitBatches(load, load.WarmUp)
	c.report = report
	c.measureCPUTimes(report)
	c.submitBatches(load, load.Duration)
	c.measureCPUTimes(report)
	c.report = nil
	c.RunUntil(drainTimeout, func() bool { return len(report.latencies) == report.BatchCount })
	slices.Sort(report.latencies)
	slices.Sort(report.quietLatencies)
	return report, c.err
}

// submitBatches runs for duration, with exponential gaps between the batches.
func (c *Cluster) submitBatches(load Load, duration time.Duration) {
	c.keepsBacklog, c.failoverTimeout = load.KeepsBacklog, load.FailoverTimeout
	totalRate := load.TransfersPerSecond + load.QuietTransfersPerSecond
	meanGap := float64(time.Second) * float64(load.TransfersPerBatch) / float64(totalRate)
	for endTime := c.GetTime() + duration; c.GetTime() < endTime && c.err == nil; {
		entry, quietNode := c.drawEntryNode(), c.Nodes[len(c.Nodes)-1]
		for load.QuietTransfersPerSecond > 0 && entry.Firm == quietNode.Firm {
			entry = c.drawEntryNode()
		}
		isQuiet := load.QuietTransfersPerSecond > 0 && c.Random.IntN(totalRate) < load.QuietTransfersPerSecond
		if isQuiet {
			entry = quietNode
		}
		c.submitBatch(entry, load.TransfersPerBatch, isQuiet)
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
func (c *Cluster) submitBatch(entry *Node, transferCount int, isQuiet bool) {
	transfers := make([]types.Transfer, transferCount)
	debit, credit := types.AccountID(entry.Firm), types.AccountID(entry.Firm)+types.AccountID(len(c.Chain.Genesis.Firms))
	// Batches of an odd size would otherwise empty the first account.
	if entry.rowCount%2 == 1 {
		debit, credit = credit, debit
	}
	entry.rowCount += transferCount
	for index := range transfers {
		c.referenceCount++
		transfers[index] = types.Transfer{Debit: debit, Credit: credit, Amount: 1, Reference: fmt.Sprintf("%0*X", referenceLength, c.referenceCount)}
		debit, credit = credit, debit
	}
	batch := c.Chain.SignTransfers(entry.State.GetView().GetHeight()-1, transfers...)
	submitted := &submission{batch: batch, submitTime: c.GetTime(), report: c.report, isQuiet: isQuiet}
	if c.report != nil {
		if c.report.BatchCount++; isQuiet {
			c.report.QuietBatchCount++
		}
	}
	if c.sendSubmission(entry, submitted) {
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
	_, observer.refusedBatches = observer.gate.HandleCommit(c.GetTime(), admission.Commit{
		Block: result.Block, Executed: result.Results.GetBatches(), Parameters: &result.NextView.Parameters, AreLinksSlow: observer.Broadcast.AreLinksSlow(),
		WasHeightLight: observer.Mempool.WasHeightLight(),
	})
	c.scheduleBundling(observer)
	if c.keepsBacklog {
		c.resendBacklog(observer)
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
				if included.height = block.GetHeight(); c.report != nil {
					c.report.ExecutedCount += len(batch.Transfers)
				}
				delete(c.submissions, batch.ID)
			}
		}
	}
}

func (c *Cluster) handleConfirm(entry *Node, height types.Height) {
	entry.pending = slices.DeleteFunc(entry.pending, func(waiting *submission) bool {
		if waiting.height == height && waiting.report != nil {
			waiting.report.addLatency(c.GetTime()-waiting.submitTime, waiting.isQuiet)
			waiting.report = nil // Another entry node may confirm it too.
		}
		return waiting.height == height
	})
}
