package blocksync

import (
	"cmp"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxCatchUpWindow is how many blocks above the tip are downloaded or held. Fewer are if that
	// many of the recent size would exceed maxCatchUpBytes.
	maxCatchUpWindow = 16
	maxCatchUpBytes  = 32 << 20
	// initialCatchUpWindow applies until the node has seen the size of a block.
	initialCatchUpWindow = 2
	// maxUncheckedResultsBytes of results delay nothing, and a certified block can show a fork whatever they hold.
	maxUncheckedResultsBytes = 4 << 10
	// A node that is at most maxStreamedLag heights behind has been streamed their slices. If it lacks
	// nothing of the next one, consensus gets consensusGracePeriod to commit it before a block is downloaded.
	maxStreamedLag       = 2
	consensusGracePeriod = time.Second
	// A node is far behind from farLag heights, until its lag is nearLag. Its pool then fills in time for the first live block.
	farLag, nearLag = 7, 4
)

// catchUp downloads and applies the blocks between the tip and the target.
type catchUp struct {
	*services
	shared       *sharedDownloader
	forks        *forkDetector
	subscription *subscription
	// isSuspended reports whether state sync has priority.
	isSuspended func() bool

	slots map[types.Height]*blockSlot
	// clearedHeight is the height up to which slots were removed.
	clearedHeight    types.Height
	recentBlockBytes int64
	isApplying       bool
	isFarBehind      bool
	// failureCount counts the failed downloads of the block after the current tip.
	failureCount int
	// hasRefusedBlock says that a certified block did not follow this node's chain. That rules out state
	// sync, because the node must stay on its own branch of a fork.
	hasRefusedBlock bool
	// graceEndTime ends the consensusGracePeriod of graceHeight.
	graceHeight  types.Height
	graceEndTime time.Duration
	// recentDownloadTime is what the last valid block took.
	recentDownloadTime time.Duration
	// windowReduction is taken from maxCatchUpWindow. Timeouts raise it, and each prompt block or window of slow ones lowers it.
	windowReduction, slowBlockCount int64
}

// blockSlot is one height of the window. Its proven is nil until the block has been verified.
type blockSlot struct {
	height types.Height
	// download is the one that gave proven, or else the older one. second is nil unless the block is overdue.
	download, second *download
	// shared replaces both if the block comes from several peers.
	shared *sharedDownload
	proven *provenBlock
	// source has sent the certificate of proven.
	source *peer
	// secondSourceTime is when another source is next asked, or 0 before the block follows the tip.
	secondSourceTime, secondSourceDelay time.Duration
	isWaitingForSecondSource            bool
}

// advanceCatchUp applies the next block if it is ready, and fills the window up to the target.
func (c *catchUp) advanceCatchUp() {
	view := c.config.GetView()
	tip := view.GetHeight() - 1
	c.clearSlots(tip)
	if c.isSuspended() {
		c.stopSharedDownloads()
		return
	}
	if !view.IsLeavingProtocol1() || c.adoptCommittedProtocol(view.GetHeight()) {
		c.applyNextBlock(&view.Context)
	}
	if c.waitForConsensus(tip) || !c.joinGroup(tip) {
		return
	}
	defer c.shared.sendRequests()
	c.advanceSecondSource(c.slots[tip+1])
	window := min(maxCatchUpWindow-c.windowReduction, 2+maxCatchUpBytes/(1+c.recentBlockBytes))
	if c.recentBlockBytes == 0 {
		window = min(window, initialCatchUpWindow)
	}
	if view.IsLeavingProtocol1() {
		window = max(window, 2)
	}
	for height := tip + 1; height <= min(c.local.getTarget(), tip+types.Height(window)); height++ {
		if c.slots[height] != nil {
			continue
		}
		maxBytes := getMaxBlockObjectBytes(view.Parameters.MaxBlockBytes)
		if c.fetchSharedBlock(height, maxBytes) {
			continue
		}
		source := c.selectBlockSource(height)
		if source == nil {
			return
		}
		if height == tip+1 && c.failureCount >= maxBlockFailures {
			maxBytes = largestBlockObjectBytes
		}
		if c.fetchBlock(source, height, maxBytes); height == tip+1 {
			c.advanceSecondSource(c.slots[height])
		}
	}
}

// reportLag ignores the target of another branch.
func (c *catchUp) reportLag() {
	tip, target := c.local.getTip(), c.local.getTarget()
	isFarBehind := !c.hasRefusedBlock && (target >= tip+farLag || (c.isFarBehind && target > tip+nearLag))
	if isFarBehind != c.isFarBehind && c.config.OnLagChange != nil {
		c.config.OnLagChange(isFarBehind)
	}
	c.isFarBehind = isFarBehind
}

// waitForConsensus reports whether downloads are postponed, and then schedules their start. A validator
// that is only slow would otherwise receive and decode its blocks twice, and fall further behind.
func (c *catchUp) waitForConsensus(tip types.Height) bool {
	if target := c.local.getTarget(); target <= tip || target > tip+maxStreamedLag || c.config.CanCommit == nil || !c.config.CanCommit(tip+1) {
		return false
	}
	now := c.config.Loop.GetMonotonicTime()
	if c.graceHeight != tip+1 {
		c.graceHeight, c.graceEndTime = tip+1, now+consensusGracePeriod
		c.config.Loop.PostAfter(consensusGracePeriod, c.advanceSync)
	}
	return now < c.graceEndTime
}

// selectBlockSource waits for a busy source rather than use one that failed recently, because one late
// block holds up the whole window.
func (c *catchUp) selectBlockSource(height types.Height) *peer {
	now := c.config.Loop.GetMonotonicTime()
	isReliable := func(candidate *peer) bool {
		return candidate.claimedTip >= height && candidate.isReliable(now)
	}
	hasReliable := c.peers.selectPeer(isReliable) != nil
	return c.peers.selectPeer(func(candidate *peer) bool {
		return candidate.canDownload() && candidate.claimedTip >= height && (!hasReliable || isReliable(candidate))
	})
}

func (c *catchUp) clearSlots(tip types.Height) {
	if tip <= c.clearedHeight {
		return
	}
	for height := c.clearedHeight + 1; height <= min(tip, c.clearedHeight+maxCatchUpWindow); height++ {
		if slot := c.slots[height]; slot != nil {
			c.downloads.stopDownload(slot.download)
			c.downloads.stopDownload(slot.second)
			delete(c.slots, height)
		}
	}
	c.clearedHeight, c.failureCount = tip, 0
	c.forgetSharedBlocks(tip)
}

func (c *catchUp) fetchBlock(source *peer, height types.Height, maxBytes int64) {
	slot := &blockSlot{height: height}
	c.slots[height], slot.download = slot, c.downloadBlock(slot, source, maxBytes)
}

func (c *catchUp) downloadBlock(slot *blockSlot, source *peer, maxBytes int64) (started *download) {
	var proven *provenBlock
	started = c.downloads.fetchVerified(source, objectKey{kind: blockObject, index: uint64(slot.height)}, maxBytes, func(chunks [][]byte) (err error) {
		if proven, err = c.local.verifyBlockObject(chunks, slot.height); err == nil && len(proven.commit.Results) > maxUncheckedResultsBytes {
			// The results are not used, but padding in them would earn the source time and shrink the window.
			_, err = ledger.DecodeResults(proven.block, proven.commit.Results)
		}
		return err
	}, func(isValid bool) {
		started.chunks = nil
		switch {
		case c.slots[slot.height] != slot || slot.proven != nil:
		case isValid:
			c.acceptBlock(slot, started, proven)
		case started == slot.second:
			slot.second = nil
		case started != slot.download: // A replaced second source.
		case slot.second != nil:
			slot.download, slot.second = slot.second, nil
		default:
			c.discardSlot(slot.height)
		}
		c.advanceSync()
	})
	return started
}

// acceptBlock fills slot with the block that valid has delivered, and ends the other download.
func (c *catchUp) acceptBlock(slot *blockSlot, valid *download, proven *provenBlock) {
	c.downloads.abandonDownload(slot.download)
	c.downloads.stopDownload(slot.second)
	slot.download, slot.second, slot.proven, slot.source = valid, nil, proven, valid.source
	c.recentBlockBytes, c.recentDownloadTime = max(valid.objectBytes, c.recentBlockBytes/2), c.config.Loop.GetMonotonicTime()-valid.startTime
	if c.slowBlockCount++; c.recentDownloadTime < responseTimeout+valid.getSlowStartTime() || c.slowBlockCount >= maxCatchUpWindow-c.windowReduction {
		c.windowReduction, c.slowBlockCount = max(c.windowReduction-1, 0), 0
	}
}

func (c *catchUp) discardSlot(height types.Height) {
	delete(c.slots, height)
	if height == c.local.getTip()+1 {
		c.failureCount++
	}
}

func (c *catchUp) applyNextBlock(ownContext *types.Context) {
	slot := c.slots[ownContext.Height]
	if slot == nil || slot.proven == nil || c.isApplying {
		return
	}
	c.isApplying = true
	finish := func(err error) { c.config.Loop.Post(func() { c.finishBlock(slot, err) }) }
	if err := slot.proven.checkValidatorSet(ownContext); err != nil {
		finish(err)
		return
	}
	c.config.ApplyBlock(slot.proven.block, slot.proven.commit.Certificate, finish)
}

func (c *catchUp) finishBlock(slot *blockSlot, err error) {
	c.isApplying = false
	height, source := slot.proven.getHeight(), slot.source
	if c.local.getTip() < height {
		// A certified block that does not apply is from another branch of a fork, or the node has
		// halted. Another source may hold this node's branch.
		c.peers.recordFailure(source, fmt.Errorf("%w: block %d was not applied: %w", errUnavailable, height, err))
		delete(c.slots, height)
		if slot.shared != nil {
			c.shared.rejectObject(slot.shared, err)
		}
		c.hasRefusedBlock = true
		if commit := &slot.proven.commit; commit.Header.Context != c.config.GetView().Context {
			c.forks.reportPeerCommit(&commit.Header, commit.Certificate)
			c.forks.suspectFork(source, height)
		}
	} else {
		c.checkResultsSize(source, slot.proven)
		if slot.proven.confirm != nil {
			c.deliverVerifiedConfirm(slot.proven.commitProof)
		}
	}
	if height == c.local.getTarget() && len(c.subscription.publishers) == 0 {
		// The chain has moved on during the download.
		if slot.shared != nil { // Its source may be as far behind as this node.
			source = cmp.Or(c.peers.selectPeer(func(candidate *peer) bool { return candidate.claimedTip >= height }), source)
		}
		c.peers.sendMessage(source, &statusRequest{})
	}
	c.advanceSync()
}

// checkResultsSize records a failure of source if it has padded the results of an applied block. False effects decode, and
// a source can omit the confirm that authenticates their root, so only the node's own results show them.
func (c *catchUp) checkResultsSize(source *peer, proven *provenBlock) {
	servedBytes := len(proven.commit.Results)
	if servedBytes <= maxUncheckedResultsBytes {
		return
	}
	own, err := c.config.Store.ReadCommit(proven.getHeight())
	if err == nil && own.Header == proven.commit.Header && servedBytes > len(own.Results)+maxUncheckedResultsBytes {
		c.peers.recordFailure(source, fmt.Errorf("the results of height %d have %d bytes, expected %d", proven.getHeight(), servedBytes, len(own.Results)))
	}
}

// deliverVerifiedConfirm passes on the confirm of proof if it is for this node's own block and results.
func (c *catchUp) deliverVerifiedConfirm(proof *commitProof) {
	if c.config.OnConfirm == nil {
		return
	}
	nextContext := c.config.GetView().Context
	if nextContext.Height != proof.commit.NextContext.Height {
		commit, err := c.config.Store.ReadCommit(proof.getHeight())
		if err != nil {
			return
		}
		nextContext = commit.NextContext
	}
	if nextContext == proof.commit.NextContext {
		c.config.OnConfirm(proof.getHeight(), *proof.confirm)
	}
}

// handleTimeout halves the window if key is one of its blocks, because the downloads may share a slow link.
func (c *catchUp) handleTimeout(key objectKey) {
	if key.kind == blockObject && c.slots[types.Height(key.index)] != nil {
		c.windowReduction = maxCatchUpWindow - max((maxCatchUpWindow-c.windowReduction)/2, 1)
	}
}

// adoptCommittedProtocol reports whether the block at stopHeight, which would end protocol 1, may be applied. A quorum on
// a release without protocol 2 may have passed that stop, so the block waits for a certificate of its next context.
func (c *catchUp) adoptCommittedProtocol(stopHeight types.Height) bool {
	slot, nextSlot := c.slots[stopHeight], c.slots[stopHeight+1]
	switch {
	case slot == nil || slot.proven == nil || c.isApplying:
		return false
	case slot.proven.confirm != nil:
		c.config.AdoptProtocol(slot.proven.commit.NextContext)
	case nextSlot != nil && nextSlot.proven != nil:
		c.config.AdoptProtocol(nextSlot.proven.commit.Header.Context)
	default:
		return false
	}
	return true
}

// recordBlockSize halves recentBlockBytes at most, because the last block before an outage may be unusually small.
func (c *catchUp) recordBlockSize(committed *types.Block) {
	byteCount := int64(1)
	for _, slice := range committed.Slices {
		byteCount += int64(len(slice.Bytes))
	}
	c.recentBlockBytes = max(byteCount, c.recentBlockBytes/2)
}
