package mempool

import "github.com/zuvaro-exchange-union/zuvaro/types"

// shareUsage is the part of a block that the batches of one firm take. See journal/padded-share-censors-firm.md.
type shareUsage struct {
	totalCost int
	// excessCounts[n] is the number of attestations beyond the first n of each batch.
	excessCounts []int
}

func (u *shareUsage) addBatch(round *Round, batch *types.Batch) {
	u.totalCost += round.getBlockCost(batch)
	for index := range batch.Attestations {
		if index == len(u.excessCounts) {
			u.excessCounts = append(u.excessCounts, 0)
		}
		u.excessCounts[index] += len(batch.Attestations) - index
	}
}

// getCost returns the usage that counts against a further batch with attestationCount attestations. A proposer can
// add attestations to any batch, so none is charged for more than that.
func (u *shareUsage) getCost(attestationCount int) int {
	if attestationCount >= len(u.excessCounts) {
		return u.totalCost
	}
	return u.totalCost - types.AttestationWeight*u.excessCounts[attestationCount]
}

// shareCounter measures the firms' shares of another node's block. A proposer can name any firm in a batch that is
// repeated or inadmissible, so such a batch counts for none.
type shareCounter struct {
	round      Round
	checkBatch func(*types.Batch) error
	// uncheckedBatches wait for a getCost of their firm, which an ordinary round never calls.
	uncheckedBatches map[types.FirmID][]*types.Batch
	isChecked        map[types.Hash]bool
	usages           map[types.FirmID]shareUsage
}

func (m *Mempool) newShareCounter(round Round) *shareCounter {
	return &shareCounter{round, m.config.CheckBatch, map[types.FirmID][]*types.Batch{}, map[types.Hash]bool{}, map[types.FirmID]shareUsage{}}
}

func (c *shareCounter) addBatch(batch *types.Batch) {
	firm := batch.Signers[0].Firm
	c.uncheckedBatches[firm] = append(c.uncheckedBatches[firm], batch)
}

// getCost is shareUsage.getCost for firm. It stops counting once the cost exceeds limit.
func (c *shareCounter) getCost(firm types.FirmID, attestationCount, limit int) int {
	usage, batches := c.usages[firm], c.uncheckedBatches[firm]
	for ; len(batches) > 0 && usage.getCost(attestationCount) <= limit; batches = batches[1:] {
		if !c.isChecked[batches[0].ID] && c.checkBatch(batches[0]) == nil {
			usage.addBatch(&c.round, batches[0])
		}
		c.isChecked[batches[0].ID] = true
	}
	c.usages[firm], c.uncheckedBatches[firm] = usage, batches
	return usage.getCost(attestationCount)
}
