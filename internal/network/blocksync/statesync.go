package blocksync

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/historytree"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// snapshotSampleCount offers are drawn and the cheapest is taken.
	snapshotSampleCount = 24
	// maxBlockFailures failed downloads of the next block make any newer snapshot acceptable: the
	// peers may have pruned the block.
	maxBlockFailures = 4
	// maxCatchUpSuspension bounds the delay that a slow source of a snapshot causes to catch-up. A quorum may be waiting for this
	// node, and commits must resume within 5 s.
	maxCatchUpSuspension = 2 * time.Second
	// maxFirstSnapshotWait is that bound for a node without a block, which would replay the whole chain.
	maxFirstSnapshotWait = 10 * time.Second
	// While the chain advances without this node, a snapshot earns further time at minSuspensionBytesPerSecond.
	minSuspensionBytesPerSecond = 1 << 20
	// A snapshot that is at least minSnapshotLag heights ahead is preferred to blocks with snapshotCostFactor times its bytes.
	// It leaves those blocks to backfill, and the blocks of its own download to catch-up.
	minSnapshotLag, snapshotCostFactor = 10, 2
	maxEarlyFailures                   = 3
	// probedBlockCount of the last maxProbedLag blocks give the size of a block. That after a lost round is several times as large.
	probedBlockCount, maxProbedLag = 5, 30
	// The offers are collected up to maxCollectionCount times, until half of the power has answered and the size of a block is known.
	maxCollectionCount = 8
	// proofRetryInterval separates the requests for a history proof to a peer that gave none.
	proofRetryInterval = 2 * time.Second
)

var errUnprovenTip = errors.New("the snapshot is not proved to extend this node's chain")

// stateSync selects, downloads and installs a snapshot.
type stateSync struct {
	*services
	shared  *sharedDownloader
	catchUp *catchUp
	history *historySync
	forks   *forkDetector

	// unprovenHeight is that of the last snapshot that was not shown to extend the tip, or 0 after one that was.
	unprovenHeight atomic.Uint64
	isActive       bool
	// failureCount counts the attempts since the last success. One that got as far as the snapshot counts as maxEarlyFailures.
	failureCount    int
	isCollecting    bool
	collectionCount int
	// blockBytes is the median of the sizes that peers have claimed for recent blocks, or 0.
	blockBytes     int64
	sizeProbeCount int
	// targetTime is when the target last rose.
	targetTime time.Duration
	// height and download are those of the active snapshot. download is nil unless it is shared.
	height   types.Height
	download *sharedDownload
	// firstWaitEndTime bounds isWaitingForFirstSnapshot. It is 0 until the first offer.
	firstWaitEndTime time.Duration
	// startTip and startTime are those of the active download.
	startTip          types.Height
	startTime         time.Duration
	suspensionEndTime time.Duration
	// downloadLag is the number of block intervals that the last installed snapshot took. It becomes 0 once the node has
	// caught up above downloadEndHeight, which the chain had reached by then. The target alone can be outdated.
	downloadLag, downloadEndHeight types.Height
}

// isCatchUpSuspended leaves the processor and the network to a snapshot, which will replace the state. One
// block is still applied, because it shows a fork. After a failure, no further offer can stall catch-up.
func (s *stateSync) isCatchUpSuspended() bool {
	if s.local.getTip() == 0 {
		return s.isWaitingForFirstSnapshot()
	}
	return s.isActive && !s.hasFailed() && s.local.getTip() > s.startTip && s.config.Loop.GetMonotonicTime() < s.suspensionEndTime+s.getEarnedTime()
}

// getEarnedTime returns what the progress of the snapshot adds to the suspension of catch-up.
func (s *stateSync) getEarnedTime() time.Duration {
	maxSilence := 2*s.config.GetView().Parameters.GetBlockInterval() + 2*probeInterval
	if s.download == nil || s.config.Loop.GetMonotonicTime() > s.targetTime+maxSilence {
		return 0
	}
	return ratelimit.GetCost(s.download.receivedCount*chunkBytes, minSuspensionBytesPerSecond)
}

// isWaitingForFirstSnapshot keeps a node without a block from applying one while a snapshot is on offer. With that block it
// would need a history proof, which a peer of an earlier release never gives.
func (s *stateSync) isWaitingForFirstSnapshot() bool {
	now := s.config.Loop.GetMonotonicTime()
	hasOffer := s.isActive || s.isCollecting || slices.ContainsFunc(s.peers.list, func(entry *peer) bool { return entry.snapshotHeight >= s.getSnapshotLag(entry) })
	// Until the epoch proofs have given a target, there is no block to wait with.
	if hasOffer && s.firstWaitEndTime == 0 && s.local.getTarget() > 0 {
		s.firstWaitEndTime = now + maxFirstSnapshotWait
	}
	return hasOffer && !s.hasFailed() && now < s.firstWaitEndTime+s.getEarnedTime()
}

// hasFailed forgives the first few sources that give no proof in time, because a busy uplink delays those too.
func (s *stateSync) hasFailed() bool { return s.failureCount >= maxEarlyFailures }

func (s *stateSync) beginStateSync() {
	s.isActive, s.startTip, s.startTime = true, s.local.getTip(), s.config.Loop.GetMonotonicTime()
	if s.failureCount == 0 {
		s.suspensionEndTime = s.startTime + maxCatchUpSuspension
		s.config.Loop.PostAfter(maxCatchUpSuspension, s.advanceSync)
	}
}

// collectSnapshotOffers asks all peers for their status, to find a recent snapshot and all of its holders. A node that has just
// started has few links, so it repeats that.
func (s *stateSync) collectSnapshotOffers() {
	s.peers.requestAllStatuses()
	s.probeBlockSizes()
	s.isCollecting = true
	s.config.Loop.PostAfter(s.config.OfferCollectionTime, func() {
		var power types.Power
		for _, entry := range s.peers.list {
			if entry.claimedTip > 0 {
				power += entry.power
			}
		}
		lacksOffers := 2*power < s.peers.validators.GetTotalPower() && len(s.peers.list) <= transport.MaxDirectFanout
		if s.collectionCount++; (lacksOffers || s.blockBytes == 0) && s.collectionCount < maxCollectionCount {
			s.collectSnapshotOffers()
			return
		}
		s.isCollecting = false
		s.advanceSync()
	})
}

// probeBlockSizes requests only the first chunks of some missing blocks, which are small.
func (s *stateSync) probeBlockSizes() {
	target := s.local.getTarget()
	if s.sizeProbeCount > 0 || target <= s.local.getTip() {
		return
	}
	step := min(target-s.local.getTip(), maxProbedLag) / probedBlockCount
	var sizes []int64
	for index := range types.Height(probedBlockCount) {
		height := target - index*step
		source := s.peers.selectPeer(func(candidate *peer) bool { return candidate.claimedTip >= height })
		if source == nil {
			return
		}
		var probe *download
		s.sizeProbeCount++
		probe = s.downloads.startDownload(source, objectKey{kind: sharedBlockObject, index: uint64(height)}, 0, func([][]byte, error) {
			if s.sizeProbeCount--; probe.claimedBytes > 0 {
				sizes = append(sizes, probe.claimedBytes)
			}
			if len(sizes) > probedBlockCount/2 {
				s.blockBytes = getMedian(sizes)
			}
			s.advanceSync()
		})
	}
}

// getSnapshotLag returns how many heights above the tip the snapshot of source must be to cost less than the blocks.
func (s *stateSync) getSnapshotLag(source *peer) types.Height {
	if s.blockBytes < chunkBytes {
		return s.config.StateSyncLag
	}
	return min(max(types.Height(snapshotCostFactor*source.snapshotBytes/s.blockBytes), minSnapshotLag), s.config.StateSyncLag)
}

// getMinSnapshotHeight returns the lowest height at which the snapshot of source is preferred to blocks.
func (s *stateSync) getMinSnapshotHeight(source *peer) types.Height {
	if s.catchUp.failureCount >= maxBlockFailures {
		return s.local.getTip() + 1
	}
	// Another snapshot would leave the node downloadLag behind again, so blocks go first unless the lag has grown well beyond that.
	return s.local.getTip() + s.getSnapshotLag(source) + 2*s.downloadLag
}

// lacksEpochProofOfSnapshot reports whether source's snapshot is at or above a cutoff whose proof the light client
// lacks. The node would never execute that block, so it could verify nothing of the next epoch.
func (s *stateSync) lacksEpochProofOfSnapshot(source *peer) bool {
	return source.snapshotHeight >= s.config.Genesis.Parameters.EpochLength.GetCutoffHeight(s.config.LightClient.GetLastEpoch())
}

func (s *stateSync) advanceStateSync() {
	if tip := s.local.getTip(); tip > s.downloadEndHeight && s.local.getTarget() <= tip {
		s.downloadLag, s.failureCount = 0, 0
	}
	if s.height > 0 {
		s.shared.group.announceSnapshot(s.height)
	}
	if s.isActive || s.catchUp.hasRefusedBlock || s.local.getTarget() <= s.local.getTip()+1 || s.isCollecting {
		return
	}
	if source := s.selectSnapshotSource(); source != nil {
		if s.beginStateSync(); s.shared.isEnabled() {
			s.height = source.snapshotHeight
			s.shared.group.announceSnapshot(s.height)
		}
		s.fetchSnapshotCommit(source, source.snapshotHeight, source.snapshotBytes)
	}
}

// selectSnapshotSource prefers the snapshot that the site downloads, and then a cheap one. Faulty peers can always
// claim the cheapest, so after a failure the choice is by power alone.
func (s *stateSync) selectSnapshotSource() *peer {
	if !slices.ContainsFunc(s.peers.list, func(entry *peer) bool { return entry.snapshotHeight > s.local.getTip() }) {
		return nil
	}
	maxBytes, sampleCount := s.getMaxSnapshotBytes(), snapshotSampleCount
	isEligible := func(candidate *peer) bool {
		return candidate.snapshotHeight >= s.getMinSnapshotHeight(candidate) && candidate.snapshotHeight < s.local.getTarget() && candidate.snapshotBytes <= maxBytes &&
			!s.lacksEpochProofOfSnapshot(candidate) && candidate.proofRetryTime <= s.config.Loop.GetMonotonicTime()
	}
	selectHolder := func(height types.Height) *peer {
		return s.peers.selectPeer(func(candidate *peer) bool { return candidate.snapshotHeight == height && isEligible(candidate) })
	}
	if s.hasFailed() {
		sampleCount = 1
	} else if height := s.shared.group.findGroupSnapshot(func(height types.Height) bool { return selectHolder(height) != nil }); height > 0 {
		return selectHolder(height)
	}
	var best *peer
	for range sampleCount {
		sample := s.peers.selectPeer(isEligible)
		if sample == nil {
			break
		}
		if best == nil || s.estimateCost(sample) < s.estimateCost(best) {
			best = sample
		}
	}
	return best
}

// estimateCost returns the bytes of the blocks after the snapshot of source, and of what each of its holders sends to two sites.
func (s *stateSync) estimateCost(source *peer) float64 {
	holderCount := 0
	for _, entry := range s.peers.list {
		if entry.snapshotHeight == source.snapshotHeight {
			holderCount++
		}
	}
	return float64(s.local.getTarget()-source.snapshotHeight)*float64(max(s.blockBytes, chunkBytes)) + 2*float64(source.snapshotBytes)/float64(holderCount)
}

// listOffers returns the peers that offer a snapshot in ascending order of its size, and the median size, weighted by power, or 0.
func (s *stateSync) listOffers() (offers []*peer, medianBytes int64) {
	var totalWeight, weight types.Power
	for _, entry := range s.peers.list {
		if entry.snapshotHeight > 0 {
			offers, totalWeight = append(offers, entry), totalWeight+entry.power
		}
	}
	slices.SortStableFunc(offers, func(left, right *peer) int { return cmp.Compare(left.snapshotBytes, right.snapshotBytes) })
	for _, offer := range offers {
		if weight += offer.power; 2*weight > totalWeight {
			return offers, max(offer.snapshotBytes, 1)
		}
	}
	return offers, 0
}

// getMaxSnapshotBytes bounds the memory that a false offer can fill.
func (s *stateSync) getMaxSnapshotBytes() int64 {
	const slackBytes = 64 << 20
	offers, medianBytes := s.listOffers()
	if medianBytes == 0 {
		return s.config.MaxSnapshotBytes
	}
	return min(max(s.config.MaxSnapshotBytes, s.getVouchedSnapshotBytes(offers)), 2*medianBytes+slackBytes)
}

// getOversizeFactor returns how many times snapshotBytes holds twice the median offer, and at least 1.
func (s *stateSync) getOversizeFactor(snapshotBytes int64) int64 {
	const minOversizeBytes = 4 << 20
	if _, medianBytes := s.listOffers(); medianBytes > 0 {
		return max(1, snapshotBytes/max(2*medianBytes, minOversizeBytes))
	}
	return 1
}

// getVouchedSnapshotBytes returns the size that the offers of over a third of the power reach, and so an honest one, or 0. offers ascend by size.
func (s *stateSync) getVouchedSnapshotBytes(offers []*peer) int64 {
	var power types.Power
	for _, offer := range slices.Backward(offers) {
		if power += offer.power; power > 0 && power > s.peers.validators.GetTotalPower()/3 {
			return offer.snapshotBytes
		}
	}
	return 0
}

func (s *stateSync) fetchSnapshotCommit(source *peer, height types.Height, snapshotBytes int64) {
	var proof *commitProof
	s.downloads.fetchVerified(source, objectKey{kind: commitObject, index: uint64(height)}, maxCommitObjectBytes, func(chunks [][]byte) (err error) {
		if proof, err = codec.Decode(slices.Concat(chunks...), readCommitProof); err != nil {
			return err
		}
		if len(proof.commit.Results) > 0 || (proof.confirm == nil && proof.successor == nil) {
			return errors.New("commit has results, or no certificate for its next context")
		}
		if err := s.local.verifyCommitProof(proof, height); err != nil {
			return err
		}
		return proof.checkValidatorSet(&proof.commit.Header.Context)
	}, func(isValid bool) {
		if !isValid {
			s.finishStateSync(source, false)
			return
		}
		s.proveAncestry(source, proof, func(ancestors ancestry) {
			s.config.Logger.Info("downloading snapshot", "height", height, "bytes", snapshotBytes, "peer", source.id)
			s.fetchSnapshot(source, proof, snapshotBytes, ancestors)
		})
	})
}

// ancestry holds consecutive blocks that are proved to precede a snapshot.
type ancestry struct {
	// hashes are those of the blocks after provenTip, which was the node's tip.
	provenTip types.Height
	hashes    []types.Hash
}

// checkTip fails unless the parent of context is among the ancestors. The node may have committed blocks since the proof.
func (a ancestry) checkTip(context *types.Context) error {
	tip := context.Height - 1
	if tip != a.provenTip && (tip > a.provenTip+types.Height(len(a.hashes)) || a.hashes[tip-a.provenTip-1] != context.ParentHash) {
		return fmt.Errorf("%w: block %d", errUnprovenTip, tip)
	}
	return nil
}

// proveAncestry calls proceed if source proves that the snapshot of proof extends the tip, and otherwise ends the state sync.
// A quorum can certify the snapshot of another branch, so the certificate alone does not show that.
func (s *stateSync) proveAncestry(source *peer, proof *commitProof, proceed func(ancestry)) {
	own := historytree.GetRoot(&s.config.GetView().Context)
	if own.Height >= proof.getHeight() {
		s.finishStateSync(source, true)
		return
	}
	s.history.fetchHistoryProof(source, own, historytree.GetRoot(&proof.commit.NextContext), func(hashes []types.Hash, err error) {
		// Every chain extends the genesis. The hashes then only cover the blocks that arrive during the download.
		if err == nil || s.local.getTip() == 0 {
			s.unprovenHeight.Store(0)
			proceed(ancestry{provenTip: own.Height, hashes: hashes})
			return
		}
		if !s.lacksHistoryProof() {
			s.config.Logger.Warn("fetching blocks, because a snapshot is not proved to extend this node's chain", "height", proof.getHeight(), "peer", source.id, "error", err)
		}
		s.unprovenHeight.Store(uint64(proof.getHeight()))
		source.proofRetryTime = s.config.Loop.GetMonotonicTime() + proofRetryInterval
		s.forks.suspectFork(source, proof.getHeight())
		s.finishStateSync(source, false)
	})
}

func (s *stateSync) fetchSnapshot(source *peer, proof *commitProof, snapshotBytes int64, ancestors ancestry) {
	var state *chain.State
	restoreState := func(chunks [][]byte) (err error) {
		// net.Buffers reads the chunks without joining them, and releases each one once it is read.
		state, err = chain.RestoreState(s.config.Genesis, new(net.Buffers(chunks)), s.config.Scheme, proof.commit.NextContext)
		if err == nil && s.config.StageSnapshot != nil {
			s.config.StageSnapshot(state)
		}
		return err
	}
	finish := func(isValid bool) {
		if !isValid {
			s.failureCount = maxEarlyFailures
		}
		if !isValid || proof.getHeight() <= s.local.getTip() || s.catchUp.hasRefusedBlock {
			s.finishStateSync(source, isValid)
			return
		}
		installSnapshot := func(ancestors ancestry) { s.installSnapshot(source, state, proof, ancestors) }
		// A proof has a bounded number of hashes, which catch-up can have passed during the download.
		if len(ancestors.hashes) > 0 && ancestors.checkTip(&s.config.GetView().Context) != nil {
			s.proveAncestry(source, proof, installSnapshot)
		} else {
			installSnapshot(ancestors)
		}
	}
	key := objectKey{kind: snapshotObject, index: uint64(proof.getHeight())}
	if s.height == 0 {
		s.downloads.fetchVerified(source, key, snapshotBytes, restoreState, finish)
		return
	}
	s.download = s.shared.startDownload(key, snapshotBytes, snapshotBytes, func(chunks [][]byte, _ *peer, err error) {
		if err != nil {
			finish(false)
			return
		}
		s.config.Loop.RunInBackground(func() { err = restoreState(chunks) }, func() {
			if err != nil {
				s.shared.rejectObject(s.download, err)
			}
			finish(err == nil)
		})
	})
	s.download.holders, s.download.oversizeFactor = []*peer{source}, s.getOversizeFactor(snapshotBytes)
	s.shared.sendRequests()
}

func (s *stateSync) installSnapshot(source *peer, state *chain.State, proof *commitProof, ancestors ancestry) {
	s.config.InstallSnapshot(state, proof.commit, ancestors.checkTip, func(err error) {
		s.config.Loop.Post(func() {
			if err != nil {
				s.config.Logger.Warn("cannot install snapshot", "height", proof.getHeight(), "error", err)
			} else {
				elapsed := s.config.Loop.GetMonotonicTime() - s.startTime
				s.downloadLag = types.Height(elapsed / s.config.GetView().Parameters.GetBlockInterval())
				s.downloadEndHeight = proof.getHeight() + s.downloadLag
			}
			s.catchUp.recentBlockBytes = max(s.catchUp.recentBlockBytes, s.blockBytes)
			s.finishStateSync(source, err == nil)
		})
	})
}

func (s *stateSync) finishStateSync(source *peer, isSuccessful bool) {
	if err := s.config.Store.DiscardStagedSnapshot(); err != nil {
		s.config.Logger.Warn("cannot remove the staged snapshot", "error", err)
	}
	s.shared.group.own.snapshotEndTime = 0
	s.shared.removeDownload(s.download)
	s.isActive, s.height, s.download, source.snapshotHeight = false, 0, nil, 0
	if s.failureCount++; isSuccessful {
		s.failureCount = 0
	}
	s.advanceSync()
}

func (s *stateSync) lacksHistoryProof() bool {
	return types.Height(s.unprovenHeight.Load()) > s.local.getTip()
}
