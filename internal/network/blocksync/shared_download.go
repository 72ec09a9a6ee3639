package blocksync

import (
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// The requests to holders, and those to the members of other machines, each have a window. It grows with each chunk that
	// arrives within maxChunkLatency, and shrinks with each other.
	minSharedWindow, initialSharedWindow, maxSharedWindow = 2, 4, 16
	maxChunkLatency                                       = 2 * time.Second
	// Requests are made for the maxSharedLookahead chunks from the first missing one of an object.
	maxSharedLookahead = 512
	maxRefusalCount    = 8
	// After a failure that no peer can be blamed for, objects come whole from single sources for a time.
	unavailableSharingDelay = 5 * time.Second
)

// sharedDownloader fetches objects whose bytes are the same at every node, chunk by chunk from many peers. Members pass on chunks
// before anyone can verify them, so an invalid object counts against nobody, and is fetched again from a single source.
type sharedDownloader struct {
	*services
	group *sharingGroup
	// onChange follows each event after which a deferred request may be served.
	onChange func()

	// objects holds the downloads in the order of their use, also the complete ones that members may still request.
	objects []*sharedDownload
	// windowGrowth is added to initialSharedWindow.
	windowGrowth int
	// resumeTime ends the time in which no shared download starts.
	resumeTime time.Duration
	monitor    stallMonitor
}

// sharedDownload is one object. Chunk 0 of a sharedBlockObject is its commitProof, which objectBytes does not count.
type sharedDownload struct {
	id       uint32
	key      objectKey
	maxBytes int64
	// oversizeFactor divides the time that a chunk earns, so that a false offer gains no time by its size.
	oversizeFactor int64
	// done runs on the loop, unless the download is removed first. source has sent chunk 0.
	done func(chunks [][]byte, source *peer, err error)

	// objectBytes is 0 until it is known.
	objectBytes   int64
	chunks        []sharedChunk
	receivedCount int
	// firstMissingIndex is len(chunks) once the object is complete.
	firstMissingIndex int
	source            *peer
	members           []member
	// holderWaitTime is when isWaitingForHolder last held.
	holderWaitTime time.Duration
	// holders have been asked for a chunk, senders have answered with one, and refusers without one.
	holders, senders, refusers []*peer
}

type sharedChunk struct {
	data []byte
	// requests are the unanswered ones.
	requests []sharedRequest
	// relay is the result of selectRelay for the current members, if isRouted.
	relay    member
	isRouted bool
}

// route is the kind of peer that a request goes to. Each can depend on those before it.
type route int

const (
	holderRoute route = iota
	siteRoute
	machineRoute
	routeCount
)

type sharedRequest struct {
	recipient *peer
	route     route
	sendTime  time.Duration
}

func (d *sharedDownload) isComplete() bool { return d.firstMissingIndex == len(d.chunks) }

// getProofChunkCount returns the number of chunks before those that objectBytes counts.
func getProofChunkCount(kind objectKind) int {
	if kind == sharedBlockObject {
		return 1
	}
	return 0
}

func (d *sharedDownload) setObjectBytes(objectBytes int64) {
	chunkCount := getProofChunkCount(d.key.kind) + int((max(objectBytes, 1)+chunkBytes-1)/chunkBytes)
	d.objectBytes, d.chunks = objectBytes, append(d.chunks, make([]sharedChunk, chunkCount-len(d.chunks))...)
}

// listPendingChunks returns the chunks from firstMissingIndex that may have requests.
func (d *sharedDownload) listPendingChunks() []sharedChunk {
	return d.chunks[d.firstMissingIndex:min(len(d.chunks), d.firstMissingIndex+maxSharedLookahead)]
}

func (d *sharedDownload) isValidChunk(chunk *chunkResponse) bool {
	if chunk.objectBytes == 0 || chunk.objectBytes > d.maxBytes || (d.objectBytes != 0 && chunk.objectBytes != d.objectBytes) {
		return false
	}
	index := int64(chunk.chunkIndex) - int64(getProofChunkCount(d.key.kind))
	if index < 0 {
		return len(chunk.data) > 0 && len(chunk.data) <= maxCommitObjectBytes
	}
	return int64(len(chunk.data)) == min(chunkBytes, chunk.objectBytes-index*chunkBytes)
}

func (s *sharedDownloader) isEnabled() bool { return s.config.Loop.GetMonotonicTime() >= s.resumeTime }

func (s *sharedDownloader) suspendSharing(duration time.Duration) {
	s.resumeTime = max(s.resumeTime, s.config.Loop.GetMonotonicTime()+duration)
}

// startDownload adds an object, whose objectBytes may be 0 if they are unknown. Its requests leave with the next sendRequests.
func (s *sharedDownloader) startDownload(key objectKey, objectBytes, maxBytes int64, done func([][]byte, *peer, error)) *sharedDownload {
	started := &sharedDownload{id: s.downloads.reserveID(), key: key, maxBytes: maxBytes, oversizeFactor: 1, done: done, members: s.group.listMembers(key)}
	started.setObjectBytes(objectBytes)
	index := slices.IndexFunc(s.objects, func(other *sharedDownload) bool {
		return key.kind == snapshotObject || (other.key.kind == key.kind && other.key.index > key.index)
	})
	if index < 0 {
		index = len(s.objects)
	}
	s.objects = slices.Insert(s.objects, index, started)
	s.startMonitor()
	return started
}

// removeDownloads stops or forgets the objects for which isRemoved holds, without calling their done.
func (s *sharedDownloader) removeDownloads(isRemoved func(*sharedDownload) bool) {
	s.objects = slices.DeleteFunc(s.objects, isRemoved)
	s.onChange()
}

func (s *sharedDownloader) removeDownload(removed *sharedDownload) {
	s.removeDownloads(func(other *sharedDownload) bool { return other == removed })
}

func (s *sharedDownloader) findDownload(key objectKey) *sharedDownload {
	if index := slices.IndexFunc(s.objects, func(object *sharedDownload) bool { return object.key == key }); index >= 0 {
		return s.objects[index]
	}
	return nil
}

// findChunk returns the response to request if a download has its chunk, and otherwise nil.
func (s *sharedDownloader) findChunk(request *chunkRequest) *chunkResponse {
	object := s.findDownload(request.key)
	if object == nil || int64(request.chunkIndex) >= int64(len(object.chunks)) || object.chunks[request.chunkIndex].data == nil {
		return nil
	}
	return &chunkResponse{downloadID: request.downloadID, chunkIndex: request.chunkIndex, objectBytes: object.objectBytes, data: object.chunks[request.chunkIndex].data}
}

// isChunkExpected reports whether this node lacks the chunk of request, and is about to download it.
func (s *sharedDownloader) isChunkExpected(request *chunkRequest) bool {
	if request.key.kind != snapshotObject && request.key.kind != sharedBlockObject || types.Height(request.key.index) <= s.local.getTip() {
		return false
	}
	if object := s.findDownload(request.key); object != nil {
		return !object.isComplete() && s.findChunk(request) == nil
	}
	return s.group.own.needsSoon(request.key, s.config.Loop.GetMonotonicTime())
}

// isUsable reports whether the answers of candidate for object are awaited.
func (s *sharedDownloader) isUsable(object *sharedDownload, candidate *peer, now time.Duration) bool {
	return now >= candidate.exclusionEndTime && !slices.Contains(object.refusers, candidate)
}

func (s *sharedDownloader) isHolder(object *sharedDownload, candidate *peer, now time.Duration) bool {
	hasObject := candidate.claimedTip >= types.Height(object.key.index) && candidate.membership.snapshotHeight < types.Height(object.key.index)
	if object.key.kind == snapshotObject {
		// A peer keeps the snapshot open for this node when it offers a later one.
		hasObject = (candidate.snapshotHeight == types.Height(object.key.index) && candidate.snapshotBytes == object.objectBytes) || slices.Contains(object.holders, candidate)
	}
	return hasObject && candidate.backoffEnd <= now && s.isUsable(object, candidate, now)
}

// refreshMembers follows the notices, and forgets the requests that will get no answer.
func (s *sharedDownloader) refreshMembers(object *sharedDownload) {
	now := s.config.Loop.GetMonotonicTime()
	members := slices.DeleteFunc(s.group.listMembers(object.key), func(entry member) bool { return !s.isUsable(object, entry.peer, now) })
	isChanged := !slices.Equal(members, object.members)
	object.members = members
	chunks := object.listPendingChunks()
	for index := range chunks {
		chunk := &chunks[index]
		chunk.isRouted = chunk.isRouted && !isChanged
		chunk.requests = slices.DeleteFunc(chunk.requests, func(request sharedRequest) bool {
			return !s.isUsable(object, request.recipient, now) || !s.config.Network.IsConnected(request.recipient.id) ||
				(isChanged && request.route != holderRoute && s.group.hasFallenBehind(request.recipient, object.key))
		})
	}
}

// requestCounts holds the unanswered requests of all objects.
type requestCounts struct {
	byRoute [routeCount]int
	byPeer  map[*peer]int
}

func (c *requestCounts) addRequest(request sharedRequest) {
	c.byRoute[request.route]++
	c.byPeer[request.recipient]++
}

// sendRequests requests the earliest chunks that the windows allow.
func (s *sharedDownloader) sendRequests() {
	counts := requestCounts{byPeer: map[*peer]int{}}
	for _, object := range s.objects {
		for _, chunk := range object.listPendingChunks() {
			for _, request := range chunk.requests {
				counts.addRequest(request)
			}
		}
	}
	for _, object := range s.objects {
		if !object.isComplete() {
			s.sendObjectRequests(object, &counts)
		}
	}
}

func (s *sharedDownloader) sendObjectRequests(object *sharedDownload, counts *requestCounts) {
	now, window := s.config.Loop.GetMonotonicTime(), initialSharedWindow+s.windowGrowth
	hasMachineHolder := slices.ContainsFunc(s.peers.list, func(candidate *peer) bool { return candidate.isOnMachine && s.isHolder(object, candidate, now) })
	hasFreeHolder, chunks := true, object.listPendingChunks()
	for offset := range chunks {
		chunk, index := &chunks[offset], object.firstMissingIndex+offset
		if chunk.data != nil || len(chunk.requests) > 0 {
			continue
		}
		if !chunk.isRouted {
			chunk.relay, chunk.isRouted = selectRelay(s.config.Self, object.members, object.key, index), true
		}
		request := sharedRequest{recipient: chunk.relay.peer, route: siteRoute}
		if hasMachineHolder || chunk.relay.peer == nil {
			if request = (sharedRequest{route: holderRoute}); hasFreeHolder && counts.byRoute[holderRoute] < window {
				request.recipient = s.selectHolder(object, func(candidate *peer) bool {
					// A holder of a snapshot opens it for the first request, and may have removed it since its offer.
					isOpening := object.key.kind == snapshotObject && counts.byPeer[candidate] > 0 && !slices.Contains(object.senders, candidate)
					return !isOpening && counts.byPeer[candidate] < maxChunksInFlight && (!hasMachineHolder || candidate.isOnMachine)
				}, counts)
				hasFreeHolder = request.recipient != nil
			}
		} else if chunk.relay.isOnMachine {
			request.route = machineRoute
		}
		if request.recipient != nil && counts.byPeer[request.recipient] < maxChunksInFlight && (request.route == machineRoute || counts.byRoute[request.route] < window) {
			s.sendRequest(object, index, request)
			counts.addRequest(request)
		}
	}
}

// selectHolder keeps a block with few holders, because each reads all of it. counts may be nil.
func (s *sharedDownloader) selectHolder(object *sharedDownload, isEligible func(*peer) bool, counts *requestCounts) *peer {
	now := s.config.Loop.GetMonotonicTime()
	isCandidate := func(candidate *peer) bool { return s.isHolder(object, candidate, now) && isEligible(candidate) }
	if object.key.kind == sharedBlockObject && counts != nil {
		for _, holder := range object.holders {
			if counts.byPeer[holder] < maxChunksInFlight/2 && isCandidate(holder) && s.config.Network.IsConnected(holder.id) {
				return holder
			}
		}
	}
	selected := s.peers.drawPeer(isCandidate)
	if selected != nil && !slices.Contains(object.holders, selected) {
		object.holders = append(object.holders, selected)
	}
	return selected
}

func (s *sharedDownloader) sendRequest(object *sharedDownload, index int, request sharedRequest) {
	request.sendTime = s.config.Loop.GetMonotonicTime()
	object.chunks[index].requests = append(object.chunks[index].requests, request)
	s.peers.sendMessage(request.recipient, &chunkRequest{downloadID: object.id, key: object.key, chunkIndex: uint32(index)})
}

// handleChunk reports whether response belongs to a shared download.
func (s *sharedDownloader) handleChunk(sender *peer, response *chunkResponse) bool {
	objectIndex := slices.IndexFunc(s.objects, func(object *sharedDownload) bool { return object.id == response.downloadID })
	if objectIndex < 0 {
		return false
	}
	object, index := s.objects[objectIndex], int(response.chunkIndex)
	if index >= len(object.chunks) || !slices.ContainsFunc(object.chunks[index].requests, func(request sharedRequest) bool { return request.recipient == sender }) {
		return true
	}
	if !object.isValidChunk(response) {
		s.handleRefusal(object, sender)
		return true
	}
	if s.recordArrival(object, response, sender); !slices.Contains(object.senders, sender) {
		object.senders = append(object.senders, sender)
	}
	if object.chunks[index] = (sharedChunk{data: response.data}); index == 0 {
		object.source = sender
	}
	if object.receivedCount++; object.objectBytes == 0 {
		object.setObjectBytes(response.objectBytes)
	}
	for !object.isComplete() && object.chunks[object.firstMissingIndex].data != nil {
		object.firstMissingIndex++
	}
	s.onChange()
	if s.sendRequests(); object.isComplete() {
		chunks := make([][]byte, len(object.chunks))
		for index := range chunks {
			chunks[index] = object.chunks[index].data
		}
		object.done(chunks, object.source, nil)
	}
	return true
}

// handleRefusal ends the download once no holder is left, or maxRefusalCount have refused and nobody has sent a chunk. A peer of release
// 0.5.0 refuses every sharedBlockObject, and one that has installed a snapshot lacks the blocks below it.
func (s *sharedDownloader) handleRefusal(object *sharedDownload, sender *peer) {
	object.refusers = append(object.refusers, sender)
	now, refusalCount := s.config.Loop.GetMonotonicTime(), 0
	for _, holder := range object.holders {
		if slices.Contains(object.refusers, holder) {
			refusalCount++
		}
	}
	hasHolder := slices.ContainsFunc(s.peers.list, func(candidate *peer) bool { return s.isHolder(object, candidate, now) })
	if (refusalCount > 0 && !hasHolder) || (refusalCount >= maxRefusalCount && len(object.senders) == 0) {
		s.failDownload(object, errUnavailable)
		return
	}
	s.refreshMembers(object)
	s.sendRequests()
}

func (s *sharedDownloader) failDownload(object *sharedDownload, err error) {
	if !errors.Is(err, errTimeout) {
		s.suspendSharing(unavailableSharingDelay)
	}
	s.config.Logger.Debug("shared download failed", "kind", object.key.kind, "index", object.key.index, "error", err)
	s.removeDownload(object)
	object.done(nil, nil, err)
}

// rejectObject follows the failed verification of a complete download.
func (s *sharedDownloader) rejectObject(object *sharedDownload, err error) {
	s.config.Logger.Warn("peers sent invalid sync data", "kind", object.key.kind, "index", object.key.index, "error", err)
	s.suspendSharing(invalidDataBackoff)
	s.removeDownload(object)
}
