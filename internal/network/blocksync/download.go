package blocksync

import (
	"errors"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	// maxPeerDownloads downloads of maxChunksInFlight chunks fill a client's request queue at a server.
	maxPeerDownloads  = 2
	maxChunksInFlight = 8
	// A source has responseTimeout for its first chunk, and then earns time at minBytesPerSecond plus a round trip a chunk, of
	// which it may save up maxSavedTime. Each timeout doubles the source's times, up to
	// maxTimeoutDoublings times, so that a slow link completes and a slow faulty peer loses its turn.
	responseTimeout     = 500 * time.Millisecond
	maxSavedTime        = 1500 * time.Millisecond
	minBytesPerSecond   = 8 << 20
	maxTimeoutDoublings = 6
	// maxSourceRoundTrip bounds the time that a source gains by seeming more distant than a quorum.
	maxSourceRoundTrip = 300 * time.Millisecond
)

// download fetches one object from one source, because sources encode an object differently.
type download struct {
	id       uint32
	source   *peer
	key      objectKey
	maxBytes int64
	done     func(chunks [][]byte, err error)
	// allowance is that of the source for this kind of object.
	allowance *timeoutAllowance

	// objectBytes is 0 until the first chunk has arrived. chunks has an entry for each chunk requested.
	objectBytes   int64
	chunks        [][]byte
	receivedCount int
	startTime     time.Duration
	roundTrip     time.Duration
	deadline      time.Duration
	cancelTimer   func()
}

// startDownload fetches an object of at most maxBytes. Unless the download is stopped, done is called
// later, on the loop, with the chunks or an error. The caller records the outcome against the source.
func (s *Syncer) startDownload(source *peer, key objectKey, maxBytes int64, done func([][]byte, error)) *download {
	s.lastDownload++
	started := &download{id: s.lastDownload, source: source, key: key, maxBytes: maxBytes, done: done, allowance: &source.timeoutAllowance}
	if key.kind == snapshotObject {
		started.allowance = &source.snapshotAllowance
	}
	started.startTime = s.config.Loop.GetMonotonicTime()
	started.allowance.applyDecay(started.startTime)
	roundTrip, _ := s.config.Network.GetRoundTrip(source.id)
	started.roundTrip = max(min(roundTrip, maxSourceRoundTrip), transport.GetQuorumDelay(s.config.Network))
	started.deadline = started.startTime + started.scaleTimeout(responseTimeout) + started.getSlowStartTime()
	s.downloads[started.id] = started
	source.downloadCount++
	s.requestNextChunk(started)
	// A timer even for a deadline that a pause has already passed, so that done never runs before this returns.
	started.cancelTimer = s.config.Loop.PostAfter(started.deadline-started.startTime, func() { s.checkDeadline(started) })
	return started
}

// getSlowStartTime returns what distance adds to the first chunk on an idle link.
func (d *download) getSlowStartTime() time.Duration {
	return d.roundTrip + transport.GetSlowStartTime(chunkBytes, d.roundTrip)
}

func (d *download) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout << d.allowance.timeoutCount
}

func (p *peer) canDownload() bool { return p.downloadCount < maxPeerDownloads }

func (s *Syncer) requestNextChunk(active *download) {
	s.sendMessage(active.source, &chunkRequest{downloadID: active.id, key: active.key, chunkIndex: uint32(len(active.chunks))})
	active.chunks = append(active.chunks, nil)
}

func (s *Syncer) checkDeadline(active *download) {
	if remaining := active.deadline - s.config.Loop.GetMonotonicTime(); remaining > 0 {
		active.cancelTimer = s.config.Loop.PostAfter(remaining, func() { s.checkDeadline(active) })
		return
	}
	// Only a source that was sending gets much more time; one that is silent is merely unreachable.
	if active.receivedCount > 0 || active.allowance.timeoutCount < 2 {
		active.allowance.addDoubling(s.config.Loop.GetMonotonicTime(), len(active.chunks[0]))
	}
	s.recordTimeout(active)
	s.finishDownload(active, errTimeout)
}

// stopDownload abandons a download, which may be nil or finished, without calling done.
func (s *Syncer) stopDownload(active *download) {
	if active != nil && s.downloads[active.id] == active {
		delete(s.downloads, active.id)
		active.source.downloadCount--
		active.cancelTimer()
	}
}

func (s *Syncer) finishDownload(active *download, err error) {
	s.stopDownload(active)
	if err == nil {
		active.source.failureCount = 0
		if s.config.Loop.GetMonotonicTime()-active.startTime < responseTimeout {
			active.allowance.recordPromptDownload(active.objectBytes)
		}
	}
	active.done(active.chunks, err)
}

func (s *Syncer) handleChunk(sender *peer, chunk *chunkResponse) {
	active := s.downloads[chunk.downloadID]
	if active == nil {
		s.handleLateChunk(sender, chunk)
		return
	}
	if active.source != sender || int64(chunk.chunkIndex) >= int64(len(active.chunks)) || active.chunks[chunk.chunkIndex] != nil {
		return
	}
	if err := active.checkChunk(chunk); err != nil {
		s.finishDownload(active, err)
		return
	}
	active.objectBytes, active.chunks[chunk.chunkIndex] = chunk.objectBytes, chunk.data
	active.receivedCount++
	active.allowance.recordChunk(s.config.Loop.GetMonotonicTime(), len(chunk.data))
	chunkCount := int((active.objectBytes + chunkBytes - 1) / chunkBytes)
	if active.receivedCount == chunkCount {
		s.finishDownload(active, nil)
		return
	}
	earnedTime := active.scaleTimeout(ratelimit.GetCost(chunkBytes, minBytesPerSecond)) + active.roundTrip
	if chunk.chunkIndex == 0 {
		earnedTime += active.scaleTimeout(responseTimeout)
	}
	active.deadline = min(active.deadline+earnedTime, s.config.Loop.GetMonotonicTime()+active.scaleTimeout(maxSavedTime)+active.getSlowStartTime())
	for len(active.chunks) < min(chunkCount, active.receivedCount+maxChunksInFlight) {
		s.requestNextChunk(active)
	}
}

func (d *download) checkChunk(chunk *chunkResponse) error {
	expectedBytes := min(chunkBytes, chunk.objectBytes-int64(chunk.chunkIndex)*chunkBytes)
	switch {
	case chunk.objectBytes == 0, d.objectBytes != 0 && chunk.objectBytes != d.objectBytes:
		// An honest source's block object grows when the confirm certificate arrives.
		return errUnavailable
	case chunk.objectBytes > d.maxBytes:
		// The block may be valid under parameters that this node has not reached.
		return fmt.Errorf("%w: it has %d bytes, the limit is %d", errUnavailable, chunk.objectBytes, d.maxBytes)
	case int64(len(chunk.data)) != expectedBytes:
		return fmt.Errorf("chunk %d has %d bytes, expected %d", chunk.chunkIndex, len(chunk.data), expectedBytes)
	}
	return nil
}

// fetchVerified downloads an object and runs verifyObject on it off the loop. It records a failure of
// either against the source, and then calls done on the loop with whether both succeeded.
func (s *Syncer) fetchVerified(source *peer, key objectKey, maxBytes int64, verifyObject func([][]byte) error, done func(isValid bool)) *download {
	return s.startDownload(source, key, maxBytes, func(chunks [][]byte, err error) {
		finish := func() {
			if err != nil {
				s.recordFailure(source, fmt.Errorf("object of kind %d, index %d: %w", key.kind, key.index, err))
			}
			// The source's tip can have verified under this node's set although its branch has another, if their common members signed it.
			if errors.Is(err, errInvalidCertificate) {
				s.suspectFork(source, source.claimedTip)
			}
			done(err == nil)
		}
		if err != nil {
			finish()
			return
		}
		s.config.Loop.RunInBackground(func() { err = verifyObject(chunks) }, finish)
	})
}
