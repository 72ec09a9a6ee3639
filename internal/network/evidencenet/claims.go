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

func (s *Service) enqueueClaim(view *schedule.View, peer transport.PeerID, received *types.Evidence) {
	source, interval := s.scheduler.getSource(sourceID{peer: peer}), min(view.Parameters.GetBlockInterval(), maxClaimInterval)
	if len(source.claims) >= maxQueuedClaims {
		return
	}
	dueAt := s.config.Loop.GetMonotonicTime() + time.Duration(s.scheduler.claimDelay*float64(interval))
	source.claims = append(source.claims, queuedClaim{evidence: new(*received), dueAt: dueAt})
}

// startClaimJob verifies a batch of the evidence that source sent, if any is due.
func (s *Service) startClaimJob(section *evidence.Section, source *source, now time.Duration) bool {
	if len(source.claims) == 0 {
		return false
	}
	isDue := source.claims[0].dueAt <= now || s.isProposingSoon(section.GetView())
	var claims []*evidence.Claim
	if isDue {
		claims = s.takeClaims(section, source, signatureBatchSize/2)
	} else if prompt := &s.scheduler.promptClaims; len(source.claims) <= promptClaimBurst &&
		prompt.GetRefillTime(now) <= ratelimit.GetCost[float64](promptClaimBurst-1, promptClaimsPerSecond) {
		claims = s.takeClaims(section, source, 1)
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
	s.scheduler.runJob(func() { isValid = s.verifySignatures(section.FindValidators, list...) }, func() {
		if !isValid {
			source.claims = nil
			s.mutePeer(source.id.peer, types.ErrInvalidSignature)
			return
		}
		for _, claim := range claims {
			s.admitClaim(claim)
		}
	})
	return true
}

// takeClaims dequeues up to maxCount claims without a common identity. It drops those whose identities
// another proof has marked since they were queued.
func (s *Service) takeClaims(section *evidence.Section, source *source, maxCount int) (claims []*evidence.Claim) {
	isTaken := map[types.Offense]bool{}
	for len(source.claims) > 0 && len(claims) < maxCount {
		if claim := s.findNewClaim(section, source.claims[0].evidence); claim != nil {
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

// admitClaim verifies claim if it adds an identity or answers a submission. Only here is an identity marked.
func (s *Service) admitClaim(claim *evidence.Claim) (isAdmitted bool) {
	if (!s.isNew(claim) && len(s.submissions.listRecipients(claim, false)) == 0) || !s.verifyClaim(s.getSection(), claim) {
		return false
	}
	var entry *evidence.PoolEntry
	var identityCount int
	s.withPool(func(pool *evidence.Pool, section *evidence.Section) {
		if entry = pool.Add(section, claim); entry != nil {
			identityCount = len(entry.Identities)
		}
	})
	for _, open := range s.submissions.listRecipients(claim, entry != nil) {
		open.found = append(open.found, &claim.Evidence)
	}
	if entry == nil {
		return false
	}
	if claim.IsFork() || s.isForkOfLatestSet(&claim.Evidence) {
		s.checkFork(&claim.Evidence)
	}
	s.pending.addEvidence(&claim.Evidence)
	s.gossip.unannounced = append(s.gossip.unannounced, entry)
	s.scheduleAnnouncement()
	s.metrics.admittedEvidence.Inc()
	s.updateGauges()
	s.logger.Warn("evidence admitted", "class", claim.Conflict.Class, "height", claim.Conflict.Height, "identity_count", identityCount)
	return true
}
