package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// The block of an honest proposer includes each batch that an honest entry node admitted inclusionDelay and two and a half round trips before it was due.
	// checkInclusion spends one of them on the time from the cut to the first prevote.
	inclusionDelay = 500 * time.Millisecond
	// firstExemptRound is the round from which a proposer may build a smaller block.
	firstExemptRound = 3
	// From a block interval of minCensorshipInterval on, a firm loses its turns if its block of round 0 takes a whole interval,
	// and has no bundle of a firm whose oldest has waited for an interval and inclusionDelay.
	minCensorshipInterval = time.Second
	censorCountName       = "censor that lost its turns"
)

// inclusionAudit is used only on timely links.
type inclusionAudit struct {
	// pending holds the uncommitted batches of honest entry nodes.
	pending []admittedBatch
	// proposals holds, by payload hash, the first honest prevote of each block.
	proposals map[types.Hash]firstPrevote
	// sendTimes holds, by payload hash, when a faulty validator first sent the proposal of each block to an honest one.
	sendTimes map[types.Hash]time.Duration
	// parentProposalTime is that of the last committed block.
	parentProposalTime time.Duration
	// censoringBlocks holds the committed blocks whose firm is yet to be demoted.
	censoringBlocks []*types.Header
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

func (c *cluster) recordFaultyProposal(message *simnet.Message) {
	if c.inclusion.sendTimes == nil || !c.nodes[message.From.Label].isByzantine || c.nodes[message.To.Label].isByzantine {
		return
	}
	if proposal, isProposal := decodeConsensusMessage(message).(*consensus.ProposalMessage); isProposal {
		hash := proposal.Manifest.Header.Payload.GetHash()
		c.inclusion.sendTimes[hash] = cmp.Or(c.inclusion.sendTimes[hash], c.GetTime())
	}
}

// checkInclusion checks the first commit of a height. The block was due an interval after its parent's proposal, or
// when it was itself proposed if that was earlier.
func (c *cluster) checkInclusion(block *types.Block) {
	c.checkCensorsAreDemoted(block)
	audit := &c.inclusion
	proposal, isAudited := audit.proposals[block.Header.Payload.GetHash()]
	if !isAudited {
		return
	}
	// The prevote follows the cut by the time that the block takes to arrive, which is a round trip if it is pulled.
	roundTrip := 2 * c.getMaxDelay()
	dueTime := min(proposal.time, audit.parentProposalTime+c.config.parameters.GetBlockInterval()) - roundTrip
	if c.isCensoring(block, proposal) {
		audit.censoringBlocks = append(audit.censoringBlocks, &block.Header)
	}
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

func (c *cluster) isCensoring(block *types.Block, proposal firstPrevote) bool {
	view, interval := c.commits.views[block.GetHeight()], c.config.parameters.GetBlockInterval()
	if interval < minCensorshipInterval || proposal.round > 0 || proposal.time < c.inclusion.parentProposalTime+interval {
		return false
	}
	// A block cannot have a later bundle than its proposal. Its slices can be withheld, as those of an honest block can by faulty relays.
	arrivalTime := proposal.time
	if sendTime, isSent := c.inclusion.sendTimes[block.Header.Payload.GetHash()]; isSent {
		arrivalTime = min(arrivalTime, sendTime+2*c.getMaxDelay())
	}
	isServed := map[types.FirmID]bool{}
	for _, slice := range block.Slices {
		for _, bundle := range slice.Bundles {
			isServed[bundle.GetFirm()] = true
		}
	}
	return slices.ContainsFunc(c.inclusion.pending, func(admitted admittedBatch) bool {
		return !isServed[admitted.GetFirm()] && admitted.admissionTime+interval+inclusionDelay <= arrivalTime && !c.hasVoidAttestations(admitted.Bundle, view)
	})
}

// checkCensorsAreDemoted requires the penalty once an honest proposer has had a whole height to receive the complaint.
func (c *cluster) checkCensorsAreDemoted(block *types.Block) {
	view := c.commits.views[block.GetHeight()]
	c.inclusion.censoringBlocks = slices.DeleteFunc(c.inclusion.censoringBlocks, func(censoring *types.Header) bool {
		if censoring.Context.ValidatorsHash != view.Context.ValidatorsHash {
			return true
		}
		if block.GetHeight() < censoring.Context.Height+2 || !c.findBuilder(view, &block.Header).isHonest() {
			return false
		}
		firm := view.Validators.GetValidator(int(censoring.Payload.Proposer)).Firm
		if !slices.ContainsFunc(view.GetPenaltiesAfter(block), func(penalty schedule.Penalty) bool {
			return penalty.Firm == firm && penalty.EndHeight > block.GetHeight()
		}) {
			c.fail("%s has censored in block %d, and has no penalty after block %d", firm, censoring.Context.Height, block.GetHeight())
		}
		c.counts[censorCountName]++
		return true
	})
}

// checkOmissionReport fails if an honest validator blames an honest firm on timely links.
func (c *cluster) checkOmissionReport(reporter *node, firm string) {
	for _, validator := range reporter.view.Validators.GetValidators() {
		if c.complainers != nil && validator.Firm == firm && c.findNode(validator.NodeKey).isHonest() {
			c.fail("%v reports that a block of honest %s below height %d omits a bundle", reporter, firm, reporter.view.GetHeight())
		}
	}
}
