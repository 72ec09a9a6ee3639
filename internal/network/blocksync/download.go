package blocksync

import (
	"errors"
	"fmt"
	"slices"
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
	// maxExpiredDownloads bounds the timed-out downloads whose chunks are still recognized.
	maxExpiredDownloads = 1024
)

// downloader fetches objects in chunks, and enforces the deadlines of their sources.
type downloader struct {
	config               *Config
	peers                *peerTable
	onTimeout            func(objectKey)
	onInvalidCertificate func(source *peer)

	active  map[uint32]*download
	lastID  uint32
	expired []expiredDownload
}

// download fetches one object from one source, because sources encode an object differently.
type download struct {
	id       uint32
	source   *peer
	key      objectKey
	maxBytes int64
	done     func(chunks [][]byte, err error)
	// allowance is that of the source for this kind of object.
	allowance *timeoutAllowance
	// sourceCount is the counter of the source that includes this download.
	sourceCount *int

	// objectBytes is 0 until the first chunk has arrived. chunks has an entry for each chunk requested.
	objectBytes   int64
	chunks        [][]byte
	receivedCount int
	startTime     time.Duration
	roundTrip     time.Duration
	deadline      time.Duration
	cancelTimer   func()
	// duration is set when a background download has succeeded.
	duration time.Duration
	// claimedBytes is the size in the last response, even if that was refused.
	claimedBytes int64
}

// startDownload fetches an object of at most maxBytes. Unless the download is stopped, done is called
// later, on the loop, with the chunks or an error. The caller records the outcome against the source.
func (d *downloader) startDownload(source *peer, key objectKey, maxBytes int64, done func([][]byte, error)) *download {
	started := &download{source: source, key: key, maxBytes: maxBytes, done: done, allowance: &source.timeoutAllowance, sourceCount: &source.downloadCount}
	if key.kind == snapshotObject {
		started.allowance = &source.snapshotAllowance
	}
	return d.requestFirstChunk(started)
}

// startBackgroundDownload is startDownload for an object that the source serves with its spare capacity.
func (d *downloader) startBackgroundDownload(source *peer, key objectKey, maxBytes int64, done func([][]byte, error)) *download {
	return d.requestFirstChunk(&download{
		id: backgroundIDBit, source: source, key: key, maxBytes: maxBytes, done: done, allowance: &source.backgroundAllowance, sourceCount: &source.backgroundCount,
	})
}

// reserveID returns a download id without backgroundIDBit.
func (d *downloader) reserveID() uint32 {
	d.lastID++
	return d.lastID &^ backgroundIDBit
}

func (d *downloader) requestFirstChunk(started *download) *download {
	started.id |= d.reserveID()
	started.startTime = d.config.Loop.GetMonotonicTime()
	started.allowance.applyDecay(started.startTime)
	roundTrip, _ := d.config.Network.GetRoundTrip(started.source.id)
	started.roundTrip = max(min(roundTrip, maxSourceRoundTrip), transport.GetQuorumDelay(d.config.Network))
	started.deadline = started.startTime + started.scaleTimeout(responseTimeout) + started.getSlowStartTime()
	d.active[started.id] = started
	*started.sourceCount++
	d.requestNextChunk(started)
	// A timer even for a deadline that a pause has already passed, so that done never runs before this returns.
	started.cancelTimer = d.config.Loop.PostAfter(started.deadline-started.startTime, func() { d.checkDeadline(started) })
	return started
}

// getSlowStartTime returns what distance adds to the first chunk on an idle link.
func (d *download) getSlowStartTime() time.Duration {
	return d.roundTrip + transport.GetSlowStartTime(chunkBytes, d.roundTrip)
}

func (d *download) scaleTimeout(timeout time.Duration) time.Duration {
	if d.id&backgroundIDBit != 0 {
		timeout <<= backgroundTimeoutDoublings
	}
	return timeout << d.allowance.timeoutCount
}

func (p *peer) canDownload() bool { return p.downloadCount < maxPeerDownloads }

func (d *downloader) requestNextChunk(active *download) {
	d.peers.sendMessage(active.source, &chunkRequest{downloadID: active.id, key: active.key, chunkIndex: uint32(len(active.chunks))})
	active.chunks = append(active.chunks, nil)
}

func (d *downloader) checkDeadline(active *download) {
	if remaining := active.deadline - d.config.Loop.GetMonotonicTime(); remaining > 0 {
		active.cancelTimer = d.config.Loop.PostAfter(remaining, func() { d.checkDeadline(active) })
		return
	}
	// Only a source that was sending gets much more time; one that is silent is merely unreachable.
	if active.receivedCount > 0 || active.allowance.timeoutCount < 2 {
		active.allowance.addDoubling(d.config.Loop.GetMonotonicTime(), len(active.chunks[0]))
	}
	d.recordTimeout(active)
	d.finishDownload(active, errTimeout)
}

// stopDownload abandons a download, which may be nil or finished, without calling done.
func (d *downloader) stopDownload(active *download) {
	if d.isActive(active) {
		delete(d.active, active.id)
		*active.sourceCount--
		active.cancelTimer()
	}
}

func (d *downloader) finishDownload(active *download, err error) {
	d.stopDownload(active)
	if err == nil {
		active.source.failureCount = 0
		if d.config.Loop.GetMonotonicTime()-active.startTime < responseTimeout {
			active.allowance.recordPromptDownload(active.objectBytes)
		}
	}
	active.done(active.chunks, err)
}

func (d *downloader) handleChunk(sender *peer, chunk *chunkResponse) {
	active := d.active[chunk.downloadID]
	if active == nil {
		d.handleLateChunk(sender, chunk)
		return
	}
	if active.source != sender || int64(chunk.chunkIndex) >= int64(len(active.chunks)) || active.chunks[chunk.chunkIndex] != nil {
		return
	}
	active.claimedBytes = chunk.objectBytes
	if err := active.checkChunk(chunk); err != nil {
		d.finishDownload(active, err)
		return
	}
	active.objectBytes, active.chunks[chunk.chunkIndex] = chunk.objectBytes, chunk.data
	active.receivedCount++
	active.allowance.recordChunk(d.config.Loop.GetMonotonicTime(), len(chunk.data))
	chunkCount := int((active.objectBytes + chunkBytes - 1) / chunkBytes)
	if active.receivedCount == chunkCount {
		d.finishDownload(active, nil)
		return
	}
	earnedTime := active.scaleTimeout(ratelimit.GetCost(chunkBytes, minBytesPerSecond)) + active.roundTrip
	if chunk.chunkIndex == 0 {
		earnedTime += active.scaleTimeout(responseTimeout)
	}
	active.deadline = min(active.deadline+earnedTime, d.config.Loop.GetMonotonicTime()+active.scaleTimeout(maxSavedTime)+active.getSlowStartTime())
	for len(active.chunks) < min(chunkCount, active.receivedCount+maxChunksInFlight) {
		d.requestNextChunk(active)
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
		return fmt.Errorf("%w: it has %d bytes, the limit is %d", errTooLarge, chunk.objectBytes, d.maxBytes)
	case int64(len(chunk.data)) != expectedBytes:
		return fmt.Errorf("chunk %d has %d bytes, expected %d", chunk.chunkIndex, len(chunk.data), expectedBytes)
	}
	return nil
}

// abandonDownload stops an overdue download, which may be nil or finished, and counts that against its source.
func (d *downloader) abandonDownload(overdue *download) {
	if d.isActive(overdue) {
		d.stopDownload(overdue)
		d.peers.recordFailure(overdue.source, errTimeout)
	}
}

// recordTimeout keeps expired for handleLateChunk.
func (d *downloader) recordTimeout(expired *download) {
	d.onTimeout(expired.key)
	d.expired = append(d.expired[max(len(d.expired)-maxExpiredDownloads+1, 0):], expiredDownload{expired.id, expired.source, expired.allowance})
}

// handleLateChunk takes a chunk after its timeout as a sign of a slow link, not of a silent source. Without more time,
// the discarded chunks would keep the link too busy for any later one.
func (d *downloader) handleLateChunk(sender *peer, chunk *chunkResponse) {
	if index := slices.IndexFunc(d.expired, func(entry expiredDownload) bool { return entry.id == chunk.downloadID && entry.source == sender }); index >= 0 {
		d.expired[index].allowance.addDoubling(d.config.Loop.GetMonotonicTime(), len(chunk.data))
		d.expired = slices.Delete(d.expired, index, index+1)
	}
}

type expiredDownload struct {
	id        uint32
	source    *peer
	allowance *timeoutAllowance
}

// isActive reports whether started has neither finished nor been stopped.
func (d *downloader) isActive(started *download) bool {
	return started != nil && d.active[started.id] == started
}

// fetchVerified downloads an object and runs verifyObject on it off the loop. It records a failure of
// either against the source, and then calls done on the loop with whether both succeeded.
func (d *downloader) fetchVerified(source *peer, key objectKey, maxBytes int64, verifyObject func([][]byte) error, done func(isValid bool)) *download {
	return d.startDownload(source, key, maxBytes, func(chunks [][]byte, err error) {
		finish := func() {
			if err != nil {
				d.reportFailure(source, key, err)
			}
			done(err == nil)
		}
		if err != nil {
			finish()
			return
		}
		d.config.Loop.RunInBackground(func() { err = verifyObject(chunks) }, finish)
	})
}

// reportFailure records that source has not supplied a valid object for key.
func (d *downloader) reportFailure(source *peer, key objectKey, err error) {
	d.peers.recordFailure(source, fmt.Errorf("object of kind %d, index %d: %w", key.kind, key.index, err))
	// The source's tip can have verified under this node's set although its branch has another, if their common members signed it.
	if errors.Is(err, errInvalidCertificate) {
		d.onInvalidCertificate(source)
	}
}
