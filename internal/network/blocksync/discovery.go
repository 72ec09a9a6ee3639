package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// probeInterval is the period of status requests while the node is behind or the chain is silent.
	probeInterval = 500 * time.Millisecond
	// probeFanout is the number of peers asked each time. Further behind, more are asked, to find
	// several sources at once.
	probeFanout     = 2
	wideProbeFanout = 12
	// hintDelay lets consensus deliver a block that a peer has committed just before this node.
	hintDelay = 150 * time.Millisecond
	// requesterProbeInterval separates the status requests to a peer that keeps asking for this node's.
	requesterProbeInterval = 30 * time.Second
)

// tipDiscovery asks peers for their status, and moves the target to the highest tip that verifies.
type tipDiscovery struct {
	*services
	forks     *forkDetector
	stateSync *stateSync

	lastCommitTime    time.Duration
	nextWideProbeTime time.Duration
	linkProbeBudget   ratelimit.Bucket
}

// isSilent reports whether a commit is overdue.
func (d *tipDiscovery) isSilent() bool {
	silence := d.config.Loop.GetMonotonicTime() - d.lastCommitTime
	return d.lastCommitTime == 0 || silence > 2*d.config.GetView().Parameters.GetBlockInterval()+probeInterval
}

func (d *tipDiscovery) handleHint(source *peer, height types.Height) {
	if height <= d.local.getTip() || source.isHintPending {
		return
	}
	source.hintedTip, source.isHintPending = height, true
	d.config.Loop.PostAfter(hintDelay, func() {
		source.isHintPending = false
		if source.hintedTip > max(d.local.getTip(), source.claimedTip) {
			d.peers.sendMessage(source, &statusRequest{})
		}
	})
}

func (d *tipDiscovery) probePeers(count int) {
	var asked []*peer
	for range count {
		selected := d.peers.selectPeer(func(candidate *peer) bool { return !slices.Contains(asked, candidate) })
		if selected == nil {
			return
		}
		d.peers.sendMessage(selected, &statusRequest{})
		asked = append(asked, selected)
	}
}

// probeRequester asks for the status of a peer that has asked for this node's. That peer may be stalled on another branch, and a node
// that commits at the normal pace sends no other request.
func (d *tipDiscovery) probeRequester(requester *peer) {
	if now := d.config.Loop.GetMonotonicTime(); now >= requester.nextProbeTime && !d.isSilent() {
		requester.nextProbeTime = now + requesterProbeInterval
		d.peers.sendMessage(requester, &statusRequest{})
	}
}

func (d *tipDiscovery) handleStatus(sender *peer, status *statusResponse) {
	if status.tipCommit == nil || !d.peers.admitMessage(sender) {
		return
	}
	sender.claimedTip, sender.unverifiedTip = status.tipCommit.Height, status.tipCommit
	sender.snapshotHeight, sender.snapshotBytes = status.snapshotHeight, status.snapshotBytes
	if status.tipCommit.Height <= d.local.getTip() {
		d.forks.compareLowerTip(sender, status.tipCommit)
	}
	d.verifyTip(sender)
	d.advanceSync()
}

// verifyTip moves the target if the peer's certificate is above it and valid. A certificate of an
// epoch that the light client lacks stays unverified until the epoch proofs have arrived.
func (d *tipDiscovery) verifyTip(source *peer) {
	claim := source.unverifiedTip
	if claim == nil || source.isVerifyingTip || max(source.backoffEnd, source.disputeEnd) > d.config.Loop.GetMonotonicTime()+maxBackoff {
		return
	}
	if claim.Height <= max(d.local.getTip(), d.local.getTarget()) {
		source.unverifiedTip = nil
		return
	}
	validators, err := d.config.LightClient.GetValidators(claim.Height)
	if err != nil {
		return
	}
	source.unverifiedTip, source.isVerifyingTip = nil, true
	d.config.Loop.RunInBackground(func() { err = claim.VerifyQuorum(d.config.Scheme, d.local.chainID, validators) }, func() {
		if source.isVerifyingTip = false; err != nil {
			d.forks.suspectFork(source, claim.Height)
		}
		switch current, _ := d.config.LightClient.GetValidators(claim.Height); {
		case current != validators: // The epoch proof was replaced during the check.
		case err == nil:
			d.raiseTarget(claim.Height)
		case d.local.hasPeersEpochProof():
			d.handleDispute(source)
		default:
			source.claimedTip, source.unverifiedTip = 0, nil
			d.peers.recordFailure(source, err)
			return
		}
		d.verifyTip(source)
		d.advanceSync()
	})
}

func (d *tipDiscovery) raiseTarget(height types.Height) {
	d.local.target.Store(uint64(max(height, d.local.getTarget())))
	now, tip := d.config.Loop.GetMonotonicTime(), d.local.getTip()
	if d.stateSync.targetTime = now; height <= tip+maxStreamedLag || now < d.nextWideProbeTime {
		return
	}
	d.nextWideProbeTime = now + 4*probeInterval
	if height <= tip+min(minSnapshotLag, d.config.StateSyncLag) {
		d.probePeers(wideProbeFanout)
	} else if !d.stateSync.isCollecting {
		d.stateSync.collectSnapshotOffers()
	}
}

// handleDispute keeps source for the blocks up to such a header, although its tip or its epoch proofs do
// not verify under the set that the header names.
func (d *tipDiscovery) handleDispute(source *peer) {
	source.disputeEnd = d.config.Loop.GetMonotonicTime() + invalidDataBackoff
	d.raiseTarget(d.local.getLastCutoffHeight())
}
