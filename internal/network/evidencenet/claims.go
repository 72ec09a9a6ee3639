package evidencenet

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A flood gives every node other proofs of the same offenses. If all verified theirs at once, the burst
// would delay a block. So only the next proposers do. The others have a small budget for lone proofs, and wait until
// those blocks have made most proofs redundant. journal/detection-cost.md has the measurements.
const (
	promptClaimsPerSecond = 1
	promptClaimBurst      = 2
	// Each node draws its own delay, in block intervals, so that they do not all start at once.
	minClaimDelay, maxClaimDelay = 3, 5
	maxClaimInterval             = time.Second
	// maxQueuedClaims bounds the unverified evidence of one peer.
	maxQueuedClaims = 2048
)

// queuedClaim is unverified evidence. Its identities, which can be a hundred times larger, are derived again.
type queuedClaim struct {
	evidence *types.Evidence
	dueAt    time.Duration
}

// claimChecker verifies the evidence that peers send, and is the only way into the pool.
type claimChecker struct {
	*environment
	scheduler   *scheduler
	signatures  *signatureCache
	pending     *pendingLog
	forks       *forkStore
	gossip      *gossiper
	submissions *submissionTable
	redundant   redundantOffenses
}

func (c *claimChecker) enqueueClaim(view *schedule.View, peer transport.PeerID, received *types.Evidence) {
	source, interval := c.scheduler.getSource(sourceID{peer: peer}), min(view.Parameters.GetBlockInterval(), maxClaimInterval)
	if len(source.claims) >= maxQueuedClaims {
		return
	}
	dueAt := c.config.Loop.GetMonotonicTime() + time.Duration(c.scheduler.claimDelay*float64(interval))
	source.claims = append(source.claims, queuedClaim{evidence: new(*received), dueAt: dueAt})
}

// startClaimJob verifies a batch of the evidence that source sent, if any is due.
func (c *claimChecker) startClaimJob(section *evidence.Section, source *source, now time.Duration) bool {
	if len(source.claims) == 0 {
		return false
	}
	isDue := source.claims[0].dueAt <= now || c.isProposingSoon(section.GetView())
	var claims []*evidence.Claim
	if isDue {
		claims = c.takeClaims(section, source, signatureBatchSize/2)
	} else if prompt := &c.scheduler.promptClaims; len(source.claims) <= promptClaimBurst &&
		prompt.GetRefillTime(now) <= ratelimit.GetCost[float64](promptClaimBurst-1, promptClaimsPerSecond) {
		claims = c.takeClaims(section, source, 1)
		prompt.Spend(now, ratelimit.GetCost(float64(len(claims)), promptClaimsPerSecond))
	}
	if len(claims) == 0 {
		return false
	}
	list := make([]types.Evidence, len(claims))
	for index, claim := range claims {
		list[index] = claim.Evidence
	}
	var isValid bool
	c.scheduler.runJob(func() { isValid = c.signatures.verifySignatures(section, list) }, func() {
		if !isValid {
			source.claims = nil
			c.mutePeer(source.id.peer, types.ErrInvalidSignature)
			return
		}
		for _, claim := range claims {
			c.admitClaim(claim)
		}
	})
	return true
}

// takeClaims dequeues up to maxCount claims without a common identity. It drops those whose identities
// another proof has marked since they were queued.
func (c *claimChecker) takeClaims(section *evidence.Section, source *source, maxCount int) (claims []*evidence.Claim) {
	isTaken := map[types.Offense]bool{}
	for len(source.claims) > 0 && len(claims) < maxCount {
		if claim := c.findNewClaim(section, source.claims[0].evidence); claim != nil {
			if slices.ContainsFunc(claim.Identities, func(identity types.Offense) bool { return isTaken[identity] }) {
				break
			}
			claims = append(claims, claim)
			for _, identity := range claim.Identities {
				isTaken[identity] = true
			}
		}
		source.claims[0], source.claims = queuedClaim{}, source.claims[1:]
	}
	return claims
}

// admitClaim takes evidence whose signatures are verified. Only here is an identity marked.
func (c *claimChecker) admitClaim(claim *evidence.Claim) (isAdmitted bool) {
	var entry *evidence.PoolEntry
	var identityCount int
	c.withPool(func(pool *evidence.Pool, section *evidence.Section) {
		if entry = pool.Add(section, claim); entry != nil {
			identityCount = len(entry.Identities)
		}
	})
	c.submissions.reportClaim(claim, entry != nil)
	if entry == nil {
		return false
	}
	if claim.IsFork() {
		c.forks.checkFork(&claim.Evidence)
	}
	c.signatures.markVerified(hashStatement(&claim.Evidence.First), hashStatement(&claim.Evidence.Second))
	c.pending.addEvidence(&claim.Evidence)
	c.gossip.scheduleAnnouncement(entry)
	c.metrics.admittedEvidence.Inc()
	c.updatePendingGauge()
	c.logger.Warn("evidence admitted", "class", claim.Conflict.Class, "height", claim.Conflict.Height, "identity_count", identityCount)
	return true
}

// handleEvidence queues evidence that claims a new identity. Evidence that is stale, or that names a
// set which this node does not know yet, is dropped without a penalty.
func (c *claimChecker) handleEvidence(section *evidence.Section, peer transport.PeerID, received *types.Evidence) {
	if !c.chargeBytes(peer, identityCostBytes*min(received.First.Signers.GetCount(), received.Second.Signers.GetCount())) {
		return
	}
	if c.findNewClaim(section, received) != nil {
		c.enqueueClaim(section.GetView(), peer, received)
	}
}

// admitProposedEvidence keeps the verified entries of a block that was not committed. So a proposer
// cannot make validators verify its offenses, behind one invalid entry, without being convicted.
func (c *claimChecker) admitProposedEvidence(list []types.Evidence) {
	section := c.getSection()
	for index := range list {
		entry := &list[index]
		if !c.signatures.isVerified(entry) {
			continue
		}
		if claim, err := section.Analyze(entry); err == nil {
			c.admitClaim(claim)
		}
	}
}
