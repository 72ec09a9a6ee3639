package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// probeInterval is the period of status requests while the node is behind or the chain is silent.
	probeInterval = 500 * time.Millisecond
	// probeFanout is the number of peers asked each time. Far behind, more are asked, to find a
	// recent snapshot and several sources at once.
	probeFanout     = 2
	wideProbeFanout = 12
	// hintDelay lets consensus deliver a block that a peer has committed just before this node.
	hintDelay = 150 * time.Millisecond
)

type discoveryState struct {
	lastCommitTime    time.Duration
	nextWideProbeTime time.Duration
}

// ReportPeerTip passes on an unproven hint that a peer has committed height.
func (s *Syncer) ReportPeerTip(peerID transport.PeerID, height types.Height) {
	s.config.Loop.TryPost(func() {
		if source := s.getPeer(peerID); source != nil {
			s.handleHint(source, height)
		}
	})
}

func (s *Syncer) handleHint(source *peer, height types.Height) {
	if height <= s.getTip() || source.isHintPending {
		return
	}
	source.hintedTip, source.isHintPending = height, true
	s.config.Loop.PostAfter(hintDelay, func() {
		source.isHintPending = false
		if source.hintedTip > max(s.getTip(), source.claimedTip) {
			s.sendMessage(source, &statusRequest{})
		}
	})
}

// runProbeTimer also retries whatever waited for a source's backoff to end. A validator that commits
// at the normal pace sends nothing.
func (s *Syncer) runProbeTimer() {
	s.config.Loop.PostAfter(probeInterval, s.runProbeTimer)
	view := s.config.GetView()
	silence := s.config.Loop.GetMonotonicTime() - s.discovery.lastCommitTime
	isSilent := s.discovery.lastCommitTime == 0 || silence > 2*view.Parameters.GetBlockInterval()+probeInterval
	if isSilent || s.GetTarget() > s.getTip() || s.lacksOwnEpochProofs() {
		s.probePeers(probeFanout)
	}
	s.renewSubscriptions(view, isSilent)
	s.advanceForkSearches()
	s.advanceSync()
}

func (s *Syncer) probePeers(count int) {
	var asked []*peer
	for range count {
		selected := s.selectPeer(func(candidate *peer) bool { return !slices.Contains(asked, candidate) })
		if selected == nil {
			return
		}
		s.sendMessage(selected, &statusRequest{})
		asked = append(asked, selected)
	}
}

func (s *Syncer) handleStatus(sender *peer, status *statusResponse) {
	if status.tipCommit == nil || !s.admitMessage(sender) {
		return
	}
	sender.claimedTip, sender.unverifiedTip = status.tipCommit.Height, status.tipCommit
	sender.snapshotHeight, sender.snapshotBytes = status.snapshotHeight, status.snapshotBytes
	if status.tipCommit.Height <= s.getTip() {
		s.compareLowerTip(sender, status.tipCommit)
	}
	s.verifyTip(sender)
	s.advanceSync()
}

// verifyTip moves the target if the peer's certificate is above it and valid. A certificate of an
// epoch that the light client lacks stays unverified until the epoch proofs have arrived.
func (s *Syncer) verifyTip(source *peer) {
	claim := source.unverifiedTip
	if claim == nil || source.isVerifyingTip || max(source.backoffEnd, source.disputeEnd) > s.config.Loop.GetMonotonicTime()+maxBackoff {
		return
	}
	if claim.Height <= max(s.getTip(), s.GetTarget()) {
		source.unverifiedTip = nil
		return
	}
	validators, err := s.config.LightClient.GetValidators(claim.Height)
	if err != nil {
		return
	}
	source.unverifiedTip, source.isVerifyingTip = nil, true
	s.config.Loop.RunInBackground(func() { err = claim.VerifyQuorum(s.config.Scheme, s.chainID, validators) }, func() {
		if source.isVerifyingTip = false; err != nil {
			s.suspectFork(source, claim.Height)
		}
		switch current, _ := s.config.LightClient.GetValidators(claim.Height); {
		case current != validators: // The epoch proof was replaced during the check.
		case err == nil:
			s.raiseTarget(claim.Height)
		case s.hasPeersEpochProof():
			s.handleDispute(source)
		default:
			source.claimedTip, source.unverifiedTip = 0, nil
			s.recordFailure(source, err)
			return
		}
		s.verifyTip(source)
		s.advanceSync()
	})
}

func (s *Syncer) raiseTarget(height types.Height) {
	s.target.Store(uint64(max(height, s.GetTarget())))
	if now := s.config.Loop.GetMonotonicTime(); height > s.getTip()+2 && now >= s.discovery.nextWideProbeTime {
		s.discovery.nextWideProbeTime = now + 4*probeInterval
		s.probePeers(wideProbeFanout)
		s.collectSnapshotOffers()
	}
}
