package blocksync

import (
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxPeers holds the largest validator set and as many other nodes.
	maxPeers = 2 * types.MaxValidators
	// A source that fails is avoided for a time that doubles with each consecutive failure. The
	// maximum is short, because after a long partition every honest peer has failed many times.
	minBackoff = 250 * time.Millisecond
	maxBackoff = 4 * time.Second
	// invalidDataBackoff applies to a source whose data failed verification.
	invalidDataBackoff = 30 * time.Second
	// A source's weight is divided by its round trip in units of nearRoundTrip, but not for nearFailurePeriod after
	// a failure that suggests a faulty source, because all near validators may be faulty.
	nearRoundTrip     = 3 * time.Millisecond
	nearFailurePeriod = time.Second
	// distanceWeightBits keeps that division exact enough for small powers.
	distanceWeightBits = 8
	// probationTime is how long after its backoff a source is used only if there is no better one.
	probationTime = 10 * time.Second
)

// Causes of a failed download.
var (
	errTimeout     = errors.New("peer sent too slowly")
	errUnavailable = errors.New("peer does not have the object")
)

// peer is what is known about one remote node, as a source and as a client.
type peer struct {
	id transport.PeerID
	// power weights the peer in random selection. It is 0 outside the validator sets.
	power types.Power
	// claimedTip, snapshotHeight and snapshotBytes come from the latest status and are unproven.
	claimedTip     types.Height
	snapshotHeight types.Height
	snapshotBytes  int64
	// unverifiedTip is the peer's tip certificate while that is above the target.
	unverifiedTip  *types.SignedStatement
	isVerifyingTip bool
	// disputeEnd ends the time in which the peer's tip and epoch proofs are not checked; see handleDispute.
	disputeEnd    time.Duration
	hintedTip     types.Height
	isHintPending bool
	// proofRetryTime ends the time in which its snapshot is not chosen, because it did not prove that it extends the tip.
	proofRetryTime time.Duration
	suspicion      forkSuspicion

	downloadCount int
	failureCount  int
	backoffEnd    time.Duration
	// Until backfillPenaltyEnd, backfill avoids the peer, because a download has exceeded backfillTimeSlice.
	backfillPenaltyEnd time.Duration
	timeoutAllowance
	// Snapshots have their own allowance, because a prompt block does not show that the link sustains their rate.
	snapshotAllowance timeoutAllowance

	requestQueue
	// Requests for pruned heights have their own queue, so that a silent archive delays no others.
	archiveQueue  requestQueue
	byteBudget    ratelimit.Bucket
	messageBudget ratelimit.Bucket
}

// peerTable lists peers in the order of first contact, which keeps selection deterministic.
type peerTable struct {
	byID map[transport.PeerID]*peer
	list []*peer
	// validators is the set whose powers the peers hold.
	validators *types.ValidatorSet
	// ignoresDistanceUntil ends the time in which distance does not weigh.
	ignoresDistanceUntil time.Duration
}

// getPeer returns the entry for id, creating it if necessary. It is nil for this node itself, and
// while the table is full of connected peers and validators.
func (s *Syncer) getPeer(id transport.PeerID) *peer {
	if known := s.peers.byID[id]; known != nil || id == s.config.Self {
		return known
	}
	if len(s.peers.list) >= maxPeers {
		s.peers.list = slices.DeleteFunc(s.peers.list, func(entry *peer) bool {
			isRemoved := entry.power == 0 && !s.config.Network.IsConnected(entry.id) && !slices.Contains(s.config.Peers, entry.id)
			if isRemoved {
				delete(s.peers.byID, entry.id)
			}
			return isRemoved
		})
		if len(s.peers.list) >= maxPeers {
			return nil
		}
	}
	created := &peer{id: id}
	s.peers.byID[id], s.peers.list = created, append(s.peers.list, created)
	return created
}

// refreshPeers adds the configured peers and the newest validator set that the light client knows.
func (s *Syncer) refreshPeers() {
	validators := s.config.LightClient.GetCheckpoint().Validators
	if validators == s.peers.validators {
		return
	}
	s.peers.validators = validators
	for _, entry := range s.peers.list {
		entry.power = 0
	}
	for index := range validators.GetCount() {
		validator := validators.GetValidator(index)
		if entry := s.getPeer(validator.NodeKey); entry != nil {
			entry.power = validator.Power
		}
	}
	for _, id := range s.config.Peers {
		s.getPeer(id)
	}
}

// selectPeer returns a random connected peer that is eligible and not in backoff, or nil. Selection is
// weighted by power, so that faulty validators get a minority of the requests however many they are, and by nearness.
// The peers without power together weigh a tenth of the validator set.
func (s *Syncer) selectPeer(isEligible func(*peer) bool) *peer {
	s.refreshPeers()
	now := s.config.Loop.GetMonotonicTime()
	defaultWeight := 1 + s.peers.validators.GetTotalPower()/types.Power(10*max(1, len(s.peers.list)))
	var selected *peer
	var totalWeight types.Power
	for _, candidate := range s.peers.list {
		if candidate.backoffEnd > now || !isEligible(candidate) {
			continue
		}
		roundTrip, isConnected := s.config.Network.GetRoundTrip(candidate.id)
		if !isConnected {
			continue
		}
		weight := max(candidate.power, defaultWeight) << distanceWeightBits
		if now >= s.peers.ignoresDistanceUntil {
			weight = max(weight/types.Power(max(roundTrip/nearRoundTrip, 1)), 1)
		}
		if totalWeight += weight; types.Power(s.random.Uint64N(uint64(totalWeight))) < weight {
			selected = candidate
		}
	}
	return selected
}

// recordFailure puts source in backoff. An error other than errTimeout and errUnavailable means that
// its data was invalid.
func (s *Syncer) recordFailure(source *peer, err error) {
	now := s.config.Loop.GetMonotonicTime()
	backoff := invalidDataBackoff
	if errors.Is(err, errTimeout) || errors.Is(err, errUnavailable) {
		backoff = min(maxBackoff, minBackoff<<min(source.failureCount, 8))
		s.config.Logger.Debug("sync request failed", "peer", source.id, "error", err)
	} else {
		s.config.Logger.Warn("peer sent invalid sync data", "peer", source.id, "error", err)
	}
	if !errors.Is(err, errUnavailable) || source.failureCount > 0 {
		s.peers.ignoresDistanceUntil = now + nearFailurePeriod
	}
	source.failureCount++
	source.backoffEnd = max(source.backoffEnd, now+backoff)
}

// admitMessage bounds the small requests of one peer to 1,000 a second.
func (s *Syncer) admitMessage(sender *peer) bool {
	return sender.messageBudget.TrySpend(s.config.Loop.GetMonotonicTime(), time.Millisecond, 100*time.Millisecond)
}
