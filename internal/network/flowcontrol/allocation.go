package flowcontrol

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// SignatureCostBytes makes one signature as expensive as its share of a default block: 16 MiB / 65,536 signatures.
const SignatureCostBytes = 256

// minAcceptableCost exempts chains whose blocks are small anyway.
const minAcceptableCost = 8 << 20

// GetBatchCost returns the size of batch in the unit of block limits and of the mempool's shares.
func GetBatchCost(batch *types.Batch) int {
	return batch.GetWeight() + SignatureCostBytes*len(batch.Signers)
}

// SumFirmCosts returns the cost of the batches of blockSlices, by the firm of their first signer and in total.
func SumFirmCosts(blockSlices []*types.Slice) (firmCosts map[types.FirmID]int, totalCost int) {
	firmCosts = map[types.FirmID]int{}
	for _, slice := range blockSlices {
		for _, batch := range slice.Batches {
			cost := GetBatchCost(batch)
			firmCosts[batch.Signers[0].Firm] += cost
			totalCost += cost
		}
	}
	return firmCosts, totalCost
}

// AverageFirmCosts returns the mean of previous and latest for each firm.
func AverageFirmCosts(previous, latest map[types.FirmID]int) map[types.FirmID]int {
	averages := map[types.FirmID]int{}
	for _, costs := range []map[types.FirmID]int{previous, latest} {
		for firm, cost := range costs {
			if cost > 1 {
				averages[firm] += cost / 2
			}
		}
	}
	return averages
}

// GetBroadCost returns what remains of firmCosts without the most that firms with a third of the power can have sent. So faulty
// firms cannot raise it above the honest load. firmPowers is indexed by firm id.
func GetBroadCost(firmCosts map[types.FirmID]int, firmPowers []types.Power) (broadCost int) {
	getPower := func(firm types.FirmID) float64 {
		if int(firm) < len(firmPowers) {
			return float64(firmPowers[firm])
		}
		return 0
	}
	remainingPower := sumPowers(firmPowers) / 3
	for _, firm := range slices.SortedFunc(maps.Keys(firmCosts), func(left, right types.FirmID) int {
		return cmp.Or(cmp.Compare(getPower(left)/float64(firmCosts[left]), getPower(right)/float64(firmCosts[right])), cmp.Compare(left, right))
	}) {
		power := getPower(firm)
		if power > remainingPower {
			broadCost += int(float64(firmCosts[firm]) * (1 - remainingPower/power))
		}
		remainingPower = max(remainingPower-power, 0)
	}
	return broadCost
}

func sumPowers(firmPowers []types.Power) (sum float64) {
	for _, power := range firmPowers {
		sum += float64(power)
	}
	return sum
}

// Allocation divides the blocks of one height between the firms. It is immutable, and its zero value has no limit.
type Allocation struct {
	// BlockCost is the highest cost of a block, or 0.
	BlockCost int
	// weights is indexed by firm id, and sums to at most 1.
	weights    []float64
	firmPowers []types.Power
	// level times its weight is what a firm with a backlog got of the parent. It is 0 if the parent was not full.
	level float64
	// growth is BlockCost divided by the cost of the parent.
	growth      float64
	parentCosts map[types.FirmID]int
}

// NewAllocation divides half of blockCost equally between the firms and half by firmPowers, which is indexed by firm id. So a
// firm without validators has a share too, and many small firms cannot take most of a block. parentCosts is each firm's
// part of the recent blocks.
func NewAllocation(blockCost int, firmPowers []types.Power, parentCosts map[types.FirmID]int) Allocation {
	allocation, totalPower := Allocation{BlockCost: blockCost, firmPowers: firmPowers, parentCosts: parentCosts}, sumPowers(firmPowers)
	for _, power := range firmPowers {
		allocation.weights = append(allocation.weights, (1/float64(len(firmPowers))+float64(power)/max(totalPower, 1))/2)
	}
	parentCost := 0
	for firm, cost := range parentCosts {
		parentCost += cost
		allocation.level = max(allocation.level, float64(cost)/allocation.GetWeight(firm))
	}
	// The limit has just grown if the parent was full and timely, and a block of rows alone ends at half of the highest.
	if allocation.growth = max(float64(blockCost)/float64(max(parentCost, 1)), 1); allocation.growth > maxGrowth+1 {
		allocation.level = 0
	}
	return allocation
}

// GetBlockCost returns BlockCost, or math.MaxInt32 if there is no limit.
func (a *Allocation) GetBlockCost() int { return cmp.Or(a.BlockCost, math.MaxInt32) }

// GetWeight returns the fraction of a block that firm gets while every firm has a backlog.
func (a *Allocation) GetWeight(firm types.FirmID) float64 {
	if int(firm) < len(a.weights) {
		return a.weights[firm]
	}
	return 1 / float64(2*len(a.weights)+1)
}

// GetAcceptableCost returns the highest cost that voters accept of a block which holds at least firmCosts: half of
// MaxBlockBytes, and twice its broad load. Unlike BlockCost, it is the same on every node, and binds a faulty proposer too.
// budgetShare scales that half for a block that is still being built.
func (a *Allocation) GetAcceptableCost(firmCosts map[types.FirmID]int, parameters *types.Parameters, budgetShare float64) int {
	if a.firmPowers == nil {
		return math.MaxInt32
	}
	return int(budgetShare*float64(max(parameters.MaxBlockBytes/2, minAcceptableCost))) + 2*GetBroadCost(firmCosts, a.firmPowers)
}

// GetPriority returns the weight by which firm is served. A firm without a backlog has quietFactor times its own, so that it
// catches up in one block after a lost round.
func (a *Allocation) GetPriority(firm types.FirmID) float64 {
	const quietFactor = 4
	if a.IsBacklogged(firm) {
		return a.GetWeight(firm)
	}
	return quietFactor * a.GetWeight(firm)
}

// FitsBuffer reports whether firm, which holds firmBytes of a buffer, may add cost. It may within its weight, however full
// the buffer is, and beyond that under ratelimit.FitsFairShare.
func (a *Allocation) FitsBuffer(firm types.FirmID, cost, firmBytes, totalBytes, limit int) bool {
	return (a.weights != nil && float64(firmBytes+cost) <= a.GetWeight(firm)*float64(limit)) || ratelimit.FitsFairShare(cost, firmBytes, totalBytes, limit)
}

// GetFirmCost returns about the most that the next block will take from firm: its share with what idle firms lend it. It is
// math.MaxInt32 unless blocks are full.
func (a *Allocation) GetFirmCost(firm types.FirmID) int {
	if a.level == 0 {
		return math.MaxInt32
	}
	return int(min(a.growth*a.level*a.GetWeight(firm), float64(a.BlockCost)))
}

// IsBacklogged reports whether the parent was full, and held about as much of firm as it could. The firm's further batches
// then wait for space, and no repair or offer would hasten them.
func (a *Allocation) IsBacklogged(firm types.FirmID) bool {
	return a.level > 0 && float64(a.parentCosts[firm]) > a.level*a.GetWeight(firm)/2
}
