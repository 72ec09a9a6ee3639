package simulator

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The promises are restated here, so that a change of the production constants cannot weaken the checks.
const (
	// Faulty validators build at most their share plus fairnessMargin of any fairnessWindow consecutive blocks.
	fairnessWindow = 1000
	fairnessMargin = 0.05
	// suspectSurplus is the number of blocks above that rate from which a run is extended.
	suspectSurplus = 2

	// At most paceBurst heights pass at once, and paceRate in each further block interval.
	paceBurst = 3
	paceRate  = 1.05
)

const (
	// lastFencedHeight is the last height at which the first start of a validator can cost it a round.
	lastFencedHeight   = 4
	lostRoundCountName = "round 0 that an honest proposer lost on timely links"
)

// fairnessAudit holds who built each block of a run on timely links.
type fairnessAudit struct {
	// faultyShares holds the faulty share of the running power at each height, and isFaultyBlock its builder's kind.
	faultyShares  []float64
	isFaultyBlock []bool
	// windowCount is the number of faulty blocks among the last fairnessWindow.
	windowCount int
	// surplus is the largest number of faulty blocks above the promised rate in any suffix of the chain.
	surplus float64
}

func (f *fairnessAudit) isSuspect() bool { return f.surplus > suspectSurplus }

func (c *cluster) findBuilder(view *schedule.View, header *types.Header) *node {
	return c.findNode(view.Validators.GetValidator(int(header.Payload.Proposer)).NodeKey)
}

// checkFairness adds the committed block of height, which follows the last one that audit has.
func (c *cluster) checkFairness(audit *fairnessAudit, height types.Height) {
	view, proof := c.commits.views[height], c.commits.proofs[height]
	var faultyPower, runningPower types.Power
	for index, validator := range view.Validators.GetValidators() {
		if member := c.findNode(validator.NodeKey); member.isRunning() && !view.Excluded.Contains(index) {
			if runningPower += validator.Power; !member.isHonest() {
				faultyPower += validator.Power
			} else if view.Absent.Contains(index) || view.Demoted.Contains(index) {
				c.fail("honest %v is passed over at height %d on timely links", member, height)
			}
		}
	}
	share := float64(faultyPower) / float64(runningPower)
	isFaulty := !c.findBuilder(view, &proof.Header).isHonest()
	if first := c.findProposer(view, 0); proof.Commit.Round > 0 && first.isHonest() && first.isRunning() && height > lastFencedHeight {
		c.tracef("honest %v lost round 0 of height %d", first, height)
		c.counts[lostRoundCountName]++
	}
	audit.faultyShares, audit.isFaultyBlock = append(audit.faultyShares, share), append(audit.isFaultyBlock, isFaulty)
	if isFaulty {
		audit.windowCount++
		audit.surplus++
	}
	audit.surplus = max(0, audit.surplus-share-fairnessMargin)
	firstIndex := max(0, len(audit.isFaultyBlock)-fairnessWindow)
	if firstIndex > 0 && audit.isFaultyBlock[firstIndex-1] {
		audit.windowCount--
	}
	// A conviction only lowers the share, so the window's first height has the highest.
	if share = audit.faultyShares[firstIndex]; float64(audit.windowCount) > (share+fairnessMargin)*fairnessWindow {
		c.fail("faulty validators with %.3f of the running power built %d of the blocks %d to %d", share, audit.windowCount, firstIndex+1, height)
	}
	if len(audit.isFaultyBlock) == fairnessWindow {
		c.counts["run of 1,000 blocks on timely links"]++
	}
}

type complaintKey struct {
	height types.Height
	firm   string
}

// checkComplaint is the promise that nothing demotes an honest, timely proposer, in its strongest form: not even the
// adversary, which would sign any complaint, can assemble a quorum's.
func (c *cluster) checkComplaint(sender *node, complaint *types.Complaint) {
	view, key := c.commits.views[complaint.Height], complaintKey{complaint.Height, complaint.Firm}
	if c.complainers == nil || complaint.Height <= lastFencedHeight || complaint.Signers.GetCount() > 1 {
		return
	}
	c.complainers[key] |= newKeySet(sender.identity)
	for _, validator := range view.Validators.GetValidators() {
		if accused := c.findNode(validator.NodeKey); validator.Firm == complaint.Firm && accused.isHonest() && accused.isRunning() &&
			view.Validators.IsQuorum((c.complainers[key] | c.faultyKeys).sumPower(view.Validators)) {
			c.fail("a complaint against honest %v at height %d can be certified on timely links", accused, complaint.Height)
		}
	}
}

// paceAudit is a token bucket on simulated time from which each height takes one token.
type paceAudit struct {
	spentTokens float64
	updateTime  time.Duration
}

// checkPace accounts for the first commit of height.
func (c *cluster) checkPace(height types.Height) {
	const roundingError = 0.001
	audit, interval := &c.pace, c.config.parameters.GetBlockInterval()
	audit.spentTokens = max(0, audit.spentTokens-paceRate*float64(c.GetTime()-audit.updateTime)/float64(interval)) + 1
	if audit.updateTime = c.GetTime(); audit.spentTokens > paceBurst+roundingError {
		c.fail("height %d was committed %.2f heights ahead of the block interval %v; the limit is %d", height, audit.spentTokens, interval, paceBurst)
	}
}

// resetPace allows a new burst, because a node that starts or installs a snapshot has not counted the earlier heights.
func (c *cluster) resetPace() { c.pace.spentTokens = 0 }
