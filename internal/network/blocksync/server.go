package blocksync

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxQueuedRequests holds all the chunk requests that an honest client has in flight, in one
	// queue. Further ones are dropped.
	maxQueuedRequests = (maxPeerBackgroundDownloads + 1) * maxChunksInFlight
	// serveBurst is how far ahead of its rate a budget may be spent.
	serveBurst = 100 * time.Millisecond
	// minRequestBytes is what a request costs at least, for the disk access that it may cause.
	minRequestBytes = 64 << 10
	// Each client gets proofBytesPerSecond of the small objects that precede a download without waiting for the uplink.
	proofBytesPerSecond = 16 << 10
	// The object cache holds encoded blocks between the requests for their chunks.
	maxCachedObjects = 16
	maxCachedBytes   = 32 << 20
)

// server answers the status and chunk requests of peers, within the serving budgets.
type server struct {
	*services
	shared      *sharedDownloader
	deferred    []deferredRequest
	history     *historySync
	leases      snapshotLeases
	subscribers subscriberList
	uplink      uplinkBudget
	// referenceLogs and onArchiveReport may be nil.
	referenceLogs   ReferenceLogs
	onArchiveReport func(sender transport.PeerID, encodedObject uint64)
	totalBudget     ratelimit.Bucket
	// backgroundBudget is also spent by other requests, so that background ones get only the remainder.
	backgroundBudget ratelimit.Bucket
	cache            objectCache
	// status is the response for the current tip.
	status *statusResponse
}

func (s *server) handleStatusRequest(client *peer, request *statusRequest) {
	if !s.peers.admitMessage(client) {
		return
	}
	if request.isSubscription && !s.subscribers.addSubscriber(client) {
		return
	}
	s.peers.sendMessage(client, s.getStatus())
}

func (s *server) getStatus() *statusResponse {
	tip := s.config.Store.GetTip()
	if cached := s.status; cached != nil && cached.tipCommit != nil && cached.tipCommit.Height == tip {
		return cached
	}
	status := &statusResponse{tipCommit: s.readCommitCertificate(tip)}
	heights, _ := s.config.Store.ListAllSnapshots() // Without a list, no snapshot is offered.
	// Only a snapshot below the tip is offered, because the next commit certifies its context.
	if count, _ := slices.BinarySearch(heights, tip); count > 0 {
		if height, size := s.leases.selectOffer(heights[count-1]); height > 0 {
			status.snapshotHeight, status.snapshotBytes = height, size
		} else if _, size, err := s.readSnapshotChunk(heights[count-1], nil, 0, 0); err == nil {
			status.snapshotHeight, status.snapshotBytes = heights[count-1], size
		}
	}
	s.status = status
	return status
}

// readCommitCertificate returns the commit certificate of height, or nil if it cannot be read. The
// loop calls it only for the tip, which is never in the archive alone.
func (s *server) readCommitCertificate(height types.Height) *types.SignedStatement {
	commit, err := s.config.Store.GetFullHistory().ReadCommit(height)
	if err != nil {
		return nil
	}
	return new(commit.Header.GetCommit(commit.Certificate))
}

// requestQueue holds the chunk requests of one client.
type requestQueue struct {
	requests      []*chunkRequest
	isBeingServed bool
}

func (s *server) handleChunkRequest(client *peer, request *chunkRequest) {
	if request.key.kind == archiveReportObject {
		if s.onArchiveReport != nil && s.peers.admitMessage(client) {
			s.onArchiveReport(client.id, request.key.index)
		}
		return
	}
	if request.key.kind == catchUpNoticeObject || request.key.kind == snapshotNoticeObject {
		s.shared.group.handleNotice(client, request.key)
		return
	}
	if s.deferRequest(client, request) {
		return
	}
	if request.key.kind == queueProbeObject {
		if s.peers.admitMessage(client) {
			s.peers.sendMessage(client, &chunkResponse{downloadID: request.downloadID})
		}
		return
	}
	queue := &client.requestQueue
	if s.needsArchive(request.key) {
		queue = &client.archiveQueue
	} else if request.isBackground() {
		queue = &client.backgroundQueue
	} else if request.isForProof() {
		queue = &client.proofQueue
	}
	if len(queue.requests) >= maxQueuedRequests {
		return
	}
	queue.requests = append(queue.requests, request)
	if !queue.isBeingServed {
		s.serveNextRequest(client, queue)
	}
}

func (s *server) needsArchive(key objectKey) bool {
	return (key.kind == blockObject || key.kind == sharedBlockObject || key.kind == commitObject) && types.Height(key.index) <= s.config.Store.GetPrunedHeight()
}

// serveNextRequest serves the requests of a client's queue one at a time. A client that has overdrawn its own or
// the total budget waits for its turn, so that clients share the total rate equally.
func (s *server) serveNextRequest(client *peer, queue *requestQueue) {
	if queue.isBeingServed = len(queue.requests) > 0; !queue.isBeingServed {
		return
	}
	request := queue.requests[0]
	queue.requests = slices.Delete(queue.requests, 0, 1)
	if s.config.IsOnMachine(client.id) {
		s.serveRequest(client, queue, request, func(int) {})
		return
	}
	if now := s.config.Loop.GetMonotonicTime(); queue == &client.proofQueue && client.proofBudget.GetDelay(now, time.Second) == 0 {
		s.serveRequest(client, queue, request, func(byteCount int) { client.proofBudget.Spend(now, ratelimit.GetCost(byteCount, proofBytesPerSecond)) })
		return
	}
	s.uplink.requestTurn(client, request.isBackground(), func() { s.serveRequest(client, queue, request, s.uplink.finishTurn) })
}

// serveRequest answers request, passes the size of the answer to onSent, and continues with queue.
func (s *server) serveRequest(client *peer, queue *requestQueue, request *chunkRequest, onSent func(byteCount int)) {
	response := s.shared.findChunk(request)
	var readBytes int64
	var retained *vfs.Reader
	if request.key.kind == snapshotObject && response == nil {
		retained = s.leases.retainSnapshot(client.id, types.Height(request.key.index))
	}
	s.config.Loop.RunInBackground(func() {
		if response == nil {
			response, readBytes = s.readChunk(request, retained)
		}
	}, func() {
		s.peers.sendMessage(client, response)
		if !request.isBackground() {
			s.uplink.recordServedObject(request.key.kind, response.objectBytes)
		}
		onSent(len(response.data))
		if delay := s.spendBudgets(client, request, max(readBytes, int64(len(response.data)), minRequestBytes)); delay > 0 {
			s.config.Loop.PostAfter(delay, func() { s.serveNextRequest(client, queue) })
		} else {
			s.serveNextRequest(client, queue)
		}
	})
}

// spendBudgets charges byteCount for request, and returns the delay of the next request in its queue.
func (s *server) spendBudgets(client *peer, request *chunkRequest, byteCount int64) time.Duration {
	now := s.config.Loop.GetMonotonicTime()
	if request.isBackground() {
		s.backgroundBudget.Spend(now, ratelimit.GetCost(byteCount, s.config.getBackgroundRate(s.config.ServedBackgroundBytesPerSecond)))
		return s.backgroundBudget.GetDelay(now, serveBurst)
	}
	s.backgroundBudget.Spend(now, ratelimit.GetCost(byteCount, s.config.ServedBackgroundBytesPerSecond))
	client.byteBudget.Spend(now, ratelimit.GetCost(byteCount, s.config.PeerBytesPerSecond))
	s.totalBudget.Spend(now, ratelimit.GetCost(byteCount, s.config.TotalBytesPerSecond))
	return max(client.byteBudget.GetDelay(now, serveBurst), s.totalBudget.GetDelay(now, serveBurst))
}

// readChunk returns the response to request, and the number of bytes to charge for it, which includes
// a share of the whole object if that had to be read. retained is the requested snapshot, or nil.
func (s *server) readChunk(request *chunkRequest, retained *vfs.Reader) (*chunkResponse, int64) {
	response := &chunkResponse{downloadID: request.downloadID, chunkIndex: request.chunkIndex}
	offset := (int64(request.chunkIndex) - int64(getProofChunkCount(request.key.kind))) * chunkBytes
	if request.key.kind == snapshotObject {
		var err error
		if response.data, response.objectBytes, err = s.readSnapshotChunk(types.Height(request.key.index), retained, offset, chunkBytes); err != nil {
			s.config.Logger.Debug("cannot serve snapshot", "height", request.key.index, "error", err)
			response.data, response.objectBytes = nil, 0
		}
		return response, int64(len(response.data))
	}
	object, readBytes := s.cache.getObject(request.key), int64(0)
	if object == nil {
		object = s.encodeObject(request.key)
		readBytes = int64(len(object))
		if len(object) > chunkBytes {
			s.cache.addObject(request.key, object)
		}
	}
	if size := int64(len(object)); offset < 0 {
		if response.data = s.encodeBlockProof(types.Height(request.key.index)); response.data != nil {
			response.objectBytes = size
		}
	} else if offset < size {
		response.data, response.objectBytes = object[offset:min(size, offset+chunkBytes)], size
		if request.isBackground() && offset+chunkBytes >= size { // No other client is likely to need it soon.
			s.cache.removeObject(request.key)
		}
	}
	// Reading is several times cheaper than sending.
	return response, int64(len(response.data)) + readBytes/4
}

// readSnapshotChunk returns up to maxBytes from offset, and the size of the snapshot. It opens that of height if snapshot is nil.
func (s *server) readSnapshotChunk(height types.Height, snapshot *vfs.Reader, offset, maxBytes int64) (data []byte, size int64, err error) {
	if snapshot == nil {
		if snapshot, err = s.config.Store.OpenSnapshot(height); err != nil {
			return nil, 0, err
		}
		defer snapshot.Close()
	}
	if offset >= snapshot.Size() {
		return nil, 0, fmt.Errorf("offset %d is beyond the %d bytes", offset, snapshot.Size())
	}
	data = make([]byte, min(maxBytes, snapshot.Size()-offset))
	_, err = snapshot.ReadAt(data, offset)
	return data, snapshot.Size(), err
}

// encodeObject returns the object with key, or nil if this node cannot provide it.
func (s *server) encodeObject(key objectKey) []byte {
	height := types.Height(key.index)
	switch key.kind {
	case blockObject:
		if committed, err := s.config.Store.GetFullHistory().ReadUndecoded(height); err == nil {
			return committed.Block.AppendTo((&commitProof{commit: committed.Commit, confirm: committed.Confirm}).appendTo(nil))
		}
	case sharedBlockObject:
		if committed, err := s.config.Store.GetFullHistory().ReadUndecoded(height); err == nil {
			return committed.Block.AppendTo(nil)
		}
	case commitObject:
		if commit, err := s.config.Store.GetFullHistory().ReadCommit(height); err == nil {
			proof := &commitProof{commit: *commit, successor: s.readCommitCertificate(height + 1)}
			if proof.commit.Results = nil; proof.successor != nil {
				return proof.appendTo(nil)
			}
		}
	case epochProofsObject:
		return s.local.encodeEpochProofs(key.index)
	case historyProofObject:
		return s.history.encodeHistoryProof(key)
	case inventoryObject:
		if s.referenceLogs != nil {
			return encodeInventory(s.referenceLogs)
		}
	case shardObject:
		if s.referenceLogs != nil {
			return encodeShard(s.referenceLogs, key)
		}
	case snapshotObject, archiveReportObject, queueProbeObject, catchUpNoticeObject, snapshotNoticeObject:
	}
	return nil
}

// encodeBlockProof returns chunk 0 of the sharedBlockObject of height, or nil.
func (s *server) encodeBlockProof(height types.Height) []byte {
	commit, err := s.config.Store.GetFullHistory().ReadCommit(height)
	if err != nil {
		return nil
	}
	proof := &commitProof{commit: *commit}
	proof.commit.Results = nil
	proof.confirm, _ = s.config.Store.GetFullHistory().ReadConfirm(height) // It is optional.
	return proof.appendTo(nil)
}

// objectCache is a thread-safe list of recently encoded objects, oldest first.
type objectCache struct {
	mutex     sync.Mutex
	entries   []cachedObject
	byteCount int
}

type cachedObject struct {
	key  objectKey
	data []byte
}

func (c *objectCache) getObject(key objectKey) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.entries, func(entry cachedObject) bool { return entry.key == key }); index >= 0 {
		return c.entries[index].data
	}
	return nil
}

// addObject evicts the oldest entries beyond the limits, but keeps one client's concurrent downloads.
func (c *objectCache) addObject(key objectKey, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries, c.byteCount = append(c.entries, cachedObject{key, data}), c.byteCount+len(data)
	for len(c.entries) > maxCachedObjects || (c.byteCount > maxCachedBytes && len(c.entries) > maxPeerDownloads+maxPeerBackgroundDownloads) {
		c.byteCount -= len(c.entries[0].data)
		c.entries = slices.Delete(c.entries, 0, 1)
	}
}

func (s *server) announceTip() {
	if s.subscribers.hasSubscribers() {
		s.subscribers.sendToSubscribers(s.getStatus())
	}
}

func (c *objectCache) removeObject(key objectKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.entries, func(entry cachedObject) bool { return entry.key == key }); index >= 0 {
		c.byteCount -= len(c.entries[index].data)
		c.entries = slices.Delete(c.entries, index, index+1)
	}
}
