package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A backdated block is valid, so only its open deadline keeps validators from prevoting it after the mandate's expiry.
func TestOpenDeadlineOfABlockIncludesTheMandatesThatItCharges(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 0)
		expiry := c.getTime() + 25_000
		c.expectOutcomes("r1:settled cycle:pending", c.signMandate(getUSD(1), 100, expiry), c.signSmallCycle("cycle", 60))
		funding := c.signMint("mint", getUSD(1), 60)
		findDeadline := func(blockDelay, wallTime types.Time, batches ...*types.Batch) types.Time {
			block, execution := c.newBlock(blockDelay, batches), c.state.BeginBlock()
			for _, slice := range block.Slices {
				requireNoError(t, execution.AddSlice(slice))
			}
			deadline := execution.FindOpenDeadline(block, wallTime)
			requireEqual(t, "deadline of the second call", execution.FindOpenDeadline(block, wallTime), deadline)
			return deadline
		}
		requireEqual(t, "timely block", findDeadline(1, c.getTime(), funding), expiry)
		requireEqual(t, "backdated block", findDeadline(1, expiry+30_000, funding), expiry)
		requireEqual(t, "backdated block that charges nothing", findDeadline(1, expiry+30_000), 0)
		if deadline := findDeadline(55_000, expiry+31_000, funding); deadline != 0 && deadline < expiry+31_000 {
			t.Errorf("a block with the real time has the overdue deadline %d", deadline)
		}
	})
}
