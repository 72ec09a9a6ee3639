package blocksync

import (
	"errors"
	"fmt"
	"math/rand/v2"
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
	errTooLarge    = fmt.Errorf("%w within the size limit", errUnavailable)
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
	// nextProbeTime is the earliest at which its status request is answered by one of this node.
	nextProbeTime time.Duration
	// proofRetryTime ends the time in which its snapshot is not chosen, because it did not prove that it extends the tip.
	proofRetryTime time.Duration
	suspicion      forkSuspicion
	inventory      inventory

	downloadCount int
	failureCount  int
	backoffEnd    time.Duration
	// faultEnd ends the part of the backoff that is not for an unavailable object, and so applies to background requests too.
	faultEnd time.Duration
	timeoutAllowance
	// Snapshots have their own allowance, because a prompt block does not show that the link sustains their rate.
	snapshotAllowance timeoutAllowance
	// Until backgroundPenaltyEnd, background requests prefer other sources.
	backgroundPenaltyEnd time.Duration
	backgroundCount      int
	backgroundAllowance  timeoutAllowance

	membership membership
	// isOnMachine is set by refreshMachines.
	isOnMachine bool
	// stallTime is how long shared downloads have stood still for the peer. They do not ask it until exclusionEndTime.
	stallTime, exclusionEndTime time.Duration
	// arrivalTime is that of its last chunk for them.
	arrivalTime    time.Duration
	exclusionCount int

	requestQueue
	deferredCount               int
	backgroundQueue, proofQueue requestQueue
	proofBudget                 ratelimit.Bucket
	// Requests for pruned heights have their own queue, so that a silent archive delays no others.
	archiveQueue  requestQueue
	byteBudget    ratelimit.Bucket
	messageBudget ratelimit.Bucket
}

func (p *peer) isReliable(now time.Duration) bool {
	return p.failureCount == 0 || now > p.backoffEnd+probationTime
}

// peerTable lists peers in the order of first contact, which keeps selection deterministic.
type peerTable struct {
	config *Config
	random *rand.Rand

	byID map[transport.PeerID]*peer
	list []*peer
	// validators is the set whose powers the peers hold.
	validators *types.ValidatorSet
	// ignoresDistanceUntil ends the time in which distance does not weigh.
	ignoresDistanceUntil time.Duration
}

// getPeer returns the entry for id, creating it if necessary. It is nil for this node itself, and
// while the table is full of connected peers and validators.
func (t *peerTable) getPeer(id transport.PeerID) *peer {
	if known := t.byID[id]; known != nil || id == t.config.Self {
		return known
	}
	if len(t.list) >= maxPeers {
		t.list = slices.DeleteFunc(t.list, func(entry *peer) bool {
			isRemoved := entry.power == 0 && !t.config.Network.IsConnected(entry.id) && !slices.Contains(t.config.Peers, entry.id)
			if isRemoved {
				delete(t.byID, entry.id)
			}
			return isRemoved
		})
		if len(t.list) >= maxPeers {
			return nil
		}
	}
	created := &peer{id: id}
	t.byID[id], t.list = created, append(t.list, created)
	return created
}

// refreshPeers adds the configured peers and the newest validator set that the light client knows.
func (t *peerTable) refreshPeers() {
	validators := t.config.LightClient.GetCheckpoint().Validators
	if validators == t.validators {
		return
	}
	t.validators = validators
	for _, entry := range t.list {
		entry.power = 0
	}
	for index := range validators.GetCount() {
		validator := validators.GetValidator(index)
		if entry := t.getPeer(validator.NodeKey); entry != nil {
			entry.power = validator.Power
		}
	}
	for _, id := range t.config.Peers {
		t.getPeer(id)
	}
}

func (t *peerTable) refreshMachines() {
	for _, entry := range t.list {
		entry.isOnMachine = t.config.IsOnMachine(entry.id)
	}
}

// selectPeer returns a random connected peer that is eligible and not in backoff, or nil. Selection is
// weighted by power, so that faulty validators get a minority of the requests however many they are, and by nearness.
// The peers without power together weigh a tenth of the validator set.
func (t *peerTable) selectPeer(isEligible func(*peer) bool) *peer {
	now := t.config.Loop.GetMonotonicTime()
	return t.drawPeer(func(candidate *peer) bool { return candidate.backoffEnd <= now && isEligible(candidate) })
}

// drawPeer is selectPeer without regard to backoffs.
func (t *peerTable) drawPeer(isEligible func(*peer) bool) *peer {
	t.refreshPeers()
	now := t.config.Loop.GetMonotonicTime()
	defaultWeight := 1 + t.validators.GetTotalPower()/types.Power(10*max(1, len(t.list)))
	var selected *peer
	var totalWeight types.Power
	for _, candidate := range t.list {
		if !isEligible(candidate) {
			continue
		}
		roundTrip, isConnected := t.config.Network.GetRoundTrip(candidate.id)
		if !isConnected {
			continue
		}
		weight := max(candidate.power, defaultWeight) << distanceWeightBits
		if now >= t.ignoresDistanceUntil {
			weight = max(weight/types.Power(max(roundTrip/nearRoundTrip, 1)), 1)
		}
		if totalWeight += weight; types.Power(t.random.Uint64N(uint64(totalWeight))) < weight {
			selected = candidate
		}
	}
	return selected
}

// recordFailure puts source in backoff. An error other than errTimeout and errUnavailable means that
// its data was invalid.
func (t *peerTable) recordFailure(source *peer, err error) {
	now := t.config.Loop.GetMonotonicTime()
	backoff := invalidDataBackoff
	if errors.Is(err, errTimeout) || errors.Is(err, errUnavailable) {
		backoff = min(maxBackoff, minBackoff<<min(source.failureCount, 8))
		t.config.Logger.Debug("sync request failed", "peer", source.id, "error", err)
	} else {
		t.config.Logger.Warn("peer sent invalid sync data", "peer", source.id, "error", err)
	}
	if !errors.Is(err, errUnavailable) || source.failureCount > 0 {
		t.ignoresDistanceUntil = now + nearFailurePeriod
	}
	source.failureCount++
	if source.backoffEnd = max(source.backoffEnd, now+backoff); !errors.Is(err, errUnavailable) {
		source.faultEnd = source.backoffEnd
	}
}

// requestAllStatuses asks every connected peer, or in a large set a random run of transport.MaxDirectFanout.
func (t *peerTable) requestAllStatuses() {
	t.refreshPeers()
	firstIndex := t.random.IntN(max(len(t.list), 1))
	for offset := range min(len(t.list), transport.MaxDirectFanout) {
		if recipient := t.list[(firstIndex+offset)%len(t.list)]; t.config.Network.IsConnected(recipient.id) {
			t.sendMessage(recipient, &statusRequest{})
		}
	}
}

// admitMessage bounds the small requests of one peer to 1,000 a second.
func (t *peerTable) admitMessage(sender *peer) bool {
	return sender.messageBudget.TrySpend(t.config.Loop.GetMonotonicTime(), time.Millisecond, 100*time.Millisecond)
}

func (t *peerTable) sendMessage(recipient *peer, outgoing message) {
	t.config.Network.Send(recipient.id, transport.Sync, encodeMessage(outgoing))
}
