// Package flowcontrol divides a node's capacity between the firms. A BlockLimiter bounds blocks by what the validators
// decide in time, and a Shares charges every peer's traffic to its firm. Both are local estimates, on which validators need
// not agree. See journal/flow-control.md.
package flowcontrol

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// targetLag is how much longer than a small block a block may take from its proposal to its commit certificate.
	targetLag = 400 * time.Millisecond
	// targetMargin is how much earlier than that the limit aims.
	targetMargin = 150 * time.Millisecond
	// minLimitDivisor divides MaxBlockBytes into the lowest limit. Smaller blocks are not slow because of their size.
	minLimitDivisor = 8
	// Load that a third of the power cannot cause is late for many reasons besides its size. The limit stays above
	// broadLoadFactor times that part of the last broadBlockCount blocks, if this node processes it in an interval.
	broadLoadFactor, broadBlockCount = 4, 4
	// A large block is concentrated if it costs over concentrationFactor times its broad load, and other firms have a part in it
	// too. For concentrationTime, the limit is then at most 1/concentratedDivisor of what this node processes in an
	// interval. That leaves room for a proposer's further work and for slower machines, which timing shows too late.
	concentrationFactor, concentratedDivisor = 5, 4
	concentrationTime                        = time.Minute
	// maxGrowth bounds the factor from a timely block's cost to the next limit.
	maxGrowth = 2
	// recoveryTime is the time in which a limit that no block tests grows by the factor e.
	recoveryTime = 100 * time.Second
	// overloadHeightCount heights are overloaded after a block whose broad load was large, and that took over overloadLag.
	overloadHeightCount = 4
	overloadLag         = 300 * time.Millisecond
)

// BlockSample is the outcome of one proposal on this node.
type BlockSample struct {
	// Cost is the sum of GetBatchCost over the block's batches, and BroadCost the result of GetBroadCost.
	Cost, BroadCost int
	Round           types.Round
	// BusyTime is how long this node has verified and executed in the round.
	BusyTime time.Duration
	// StreamTime runs from the start of the round to the proposal, and DecisionTime from there to the certificate, or to
	// the end of the round if IsLost.
	StreamTime, DecisionTime time.Duration
	IsLost                   bool
	QuorumRoundTrip          time.Duration
}

// BlockLimiter estimates the highest cost of a block that the validators decide in time. It starts at the limits of the
// chain's parameters. It is not thread-safe, and its zero value is ready.
type BlockLimiter struct {
	// limit is 0 until a block is late.
	limit int
	// smallBlockTime is the usual DecisionTime of a small block.
	smallBlockTime time.Duration
	broadCosts     [broadBlockCount]int
	sampleCount    int
	// processedCost and busyTime are decaying sums.
	processedCost                             int
	busyTime                                  time.Duration
	overloadEndHeight, concentrationEndHeight types.Height
	isBusy                                    bool
}

func getMinLimit(parameters *types.Parameters) int {
	return max(int(parameters.MaxBlockBytes)/minLimitDivisor, types.MaxSliceBytes)
}

func getMaxLimit(parameters *types.Parameters) int {
	return int(parameters.MaxBlockBytes + SignatureCostBytes*parameters.MaxBlockSignatures)
}

// GetLimit returns the highest cost of the next block.
func (l *BlockLimiter) GetLimit(parameters *types.Parameters) int {
	if l.limit == 0 {
		return getMaxLimit(parameters)
	}
	return min(max(l.limit, getMinLimit(parameters)), getMaxLimit(parameters))
}

// AddSample adjusts the limit to a proposal for the height of view.
func (l *BlockLimiter) AddSample(view *schedule.View, sample BlockSample) {
	interval, minLimit, limit := view.Parameters.GetBlockInterval(), getMinLimit(&view.Parameters), l.GetLimit(&view.Parameters)
	if sample.IsLost {
		// A faulty proposer loses a round for free, so the limit stays well above the lowest.
		if lowerBound := max(l.getLowerBound(interval), 2*minLimit); sample.Cost > lowerBound {
			l.limit = min(limit, max(sample.Cost/2, lowerBound))
		}
		return
	}
	l.recordLoad(view, &sample)
	isSmall := sample.Cost < minLimit*3/4
	if isSmall {
		l.recordSmallBlock(sample.DecisionTime)
	}
	target := targetLag + max(l.smallBlockTime, 2*sample.QuorumRoundTrip)*5/4
	l.isBusy = sample.DecisionTime > target-targetMargin
	// At the measured rate, a block of estimate ends targetMargin before target.
	workTime := max(min(sample.StreamTime, interval)+sample.DecisionTime, time.Millisecond)
	estimate := int(float64(sample.Cost) * min(float64(max(interval+target-targetMargin-sample.DecisionTime, target))/float64(workTime), maxGrowth))
	isConcentrated := view.GetHeight() < l.concentrationEndHeight
	if sample.DecisionTime < target-2*targetMargin && !isConcentrated {
		estimate = max(estimate, min(maxGrowth*sample.Cost, l.getProcessableCost(interval)))
	}
	switch isLate := sample.DecisionTime > target; {
	case isLate && !isSmall:
		limit = min(limit, estimate)
	case isLate:
	case sample.Cost > limit*3/4:
		limit = estimate
	default:
		limit = max(limit+int(float64(limit)*float64(interval)/float64(recoveryTime)), estimate)
	}
	if isConcentrated {
		limit = min(limit, l.getProcessableCost(interval)/concentratedDivisor)
	}
	l.limit = max(limit, l.getLowerBound(interval), minLimit, l.getProcessableCost(interval)/concentratedDivisor)
}

func (l *BlockLimiter) recordLoad(view *schedule.View, sample *BlockSample) {
	l.broadCosts[l.sampleCount%broadBlockCount] = sample.BroadCost
	l.sampleCount++
	l.processedCost, l.busyTime = l.processedCost/2+sample.Cost, l.busyTime/2+sample.BusyTime
	if sample.Cost > getMinLimit(&view.Parameters) && sample.BroadCost > 0 && sample.Cost > concentrationFactor*sample.BroadCost {
		l.concentrationEndHeight = view.GetHeight() + types.Height(concentrationTime/view.Parameters.GetBlockInterval())
	}
	// A block after lost rounds holds the load of a longer time.
	if sample.BroadCost/(1+int(sample.Round)) > getMinLimit(&view.Parameters) && sample.DecisionTime > overloadLag+2*sample.QuorumRoundTrip {
		l.overloadEndHeight = view.GetHeight() + 1 + overloadHeightCount
	}
}

// getProcessableCost returns what this node verifies and executes in an interval.
func (l *BlockLimiter) getProcessableCost(interval time.Duration) int {
	return int(float64(l.processedCost) * float64(max(interval, targetLag)) / float64(max(l.busyTime, time.Millisecond)))
}

func (l *BlockLimiter) getLowerBound(interval time.Duration) int {
	return min(broadLoadFactor*slices.Max(l.broadCosts[:]), l.getProcessableCost(interval))
}

// recordSmallBlock follows short times fast and long ones slowly, because faulty validators can only add delay.
func (l *BlockLimiter) recordSmallBlock(decisionTime time.Duration) {
	if difference := decisionTime - l.smallBlockTime; difference < 0 {
		l.smallBlockTime += difference / 2
	} else {
		l.smallBlockTime += min(difference, targetLag) / 8
	}
}

// IsOverloaded reports whether a recent block was slow, and large even without the batches of any third of the power.
func (l *BlockLimiter) IsOverloaded(view *schedule.View) bool {
	return view.GetHeight() < l.overloadEndHeight
}

// IsBusy reports whether the last block left no time to spare.
func (l *BlockLimiter) IsBusy() bool { return l.isBusy }
