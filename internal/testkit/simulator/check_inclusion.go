package simulator

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// The block of an honest proposer includes each batch that an honest entry node admitted inclusionDelay and two and a half round trips before it was due.
	// checkInclusion spends one of them on the time from the cut to the first prevote.
	inclusionDelay = 500 * time.Millisecond
	// firstExemptRound is the round from which a proposer may build a smaller block.
	firstExemptRound = 3
)

// inclusionAudit is used only on timely links.
type inclusionAudit struct {
	// pending holds the uncommitted batches of honest entry nodes.
	pending []admittedBatch
	// proposals holds, by payload hash, the first honest prevote of each block.
	proposals map[types.Hash]firstPrevote
	// parentProposalTime is that of the last committed block.
	parentProposalTime time.Duration
}

type admittedBatch struct {
	*types.Bundle
	entry         *node
	admissionTime time.Duration
}

type firstPrevote struct {
	time  time.Duration
	round types.Round
}

func (c *cluster) recordPrevote(prevote types.Statement) {
	if _, isKnown := c.inclusion.proposals[prevote.ValueHash]; !isKnown && c.inclusion.proposals != nil {
		c.inclusion.proposals[prevote.ValueHash] = firstPrevote{c.GetTime(), prevote.Round}
	}
}

// checkInclusion checks the first commit of a height. The block was due an interval after its parent's proposal, or
// when it was itself proposed if that was earlier.
func (c *cluster) checkInclusion(block *types.Block) {
	audit := &c.inclusion
	proposal, isAudited := audit.proposals[block.Header.Payload.GetHash()]
	if !isAudited {
		return
	}
	// The prevote follows the cut by the time that the block takes to arrive, which is a round trip if it is pulled.
	roundTrip := 2 * c.getMaxDelay()
	dueTime := min(proposal.time, audit.parentProposalTime+c.config.parameters.GetBlockInterval()) - roundTrip
	audit.parentProposalTime = proposal.time
	builder := c.findBuilder(c.commits.views[block.GetHeight()], &block.Header)
	audit.pending = slices.DeleteFunc(audit.pending, func(admitted admittedBatch) bool {
		isIncluded := slices.ContainsFunc(block.Slices, func(slice *types.Slice) bool {
			return slices.ContainsFunc(slice.Batches, func(batch *types.Batch) bool { return batch.ID == admitted.Batches[0].ID })
		})
		switch overdueTime := admitted.admissionTime + inclusionDelay + roundTrip*3/2; {
		case isIncluded:
			c.counts["batch included on timely links"]++
		case c.hasVoidAttestations(admitted.Bundle, c.commits.views[block.GetHeight()]):
		case dueTime < overdueTime || proposal.round >= firstExemptRound || !builder.isHonest():
		default:
			c.fail("block %d of %v omits a batch that %v admitted at %v, %v before the block was due", block.GetHeight(),
				builder, admitted.entry, admitted.admissionTime, dueTime-admitted.admissionTime)
		}
		return isIncluded
	})
}
