package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxServeCount bounds how often one peer gets one part in one round.
	maxServeCount = 2
	// For pushGracePeriod after publishing a part, the proposer saves its uplink for the stream. It
	// serves at most maxGraceServeCount peers, from which the others can pull, and none that it has
	// sent the whole part to, because the response would only queue behind that copy.
	pushGracePeriod    = time.Second
	maxGraceServeCount = 4
)

// content is a complete part that this node serves.
type content struct {
	data []byte
	// header is nil if the part is known only by its hash.
	header *header
	// position is the latest round that needed the part, which decides when it is discarded.
	position    streamKey
	isRetained  bool
	serveCounts map[transport.PeerID]int
	// If this node published the part, pushedPeers were sent all of it, and graceEndTime is set.
	pushedPeers  []transport.PeerID
	graceEndTime time.Duration
}

func (c *content) canServe(peer transport.PeerID, now time.Duration) bool {
	if now < c.graceEndTime && (len(c.serveCounts) >= maxGraceServeCount || slices.Contains(c.pushedPeers, peer)) {
		return false
	}
	return c.serveCounts[peer] < maxServeCount
}

func (s *Service) storeContent(hash types.Hash, data []byte, position streamKey) *content {
	held := s.contents[hash]
	if held == nil {
		held = &content{data: data}
		s.contents[hash] = held
	}
	if position.height > held.position.height || (position.height == held.position.height && position.round > held.position.round) {
		held.position = position
	}
	return held
}

// findContent returns the part that key names and its header, or nil.
func (s *Service) findContent(key pullKey) (*content, *header) {
	if key.isByHash {
		if held := s.contents[key.hash]; held != nil {
			return held, held.header
		}
	} else if requested := s.streams[key.stream]; requested != nil && requested.parts[key.index] != nil {
		h := requested.parts[key.index].header
		return s.contents[h.hash], h
	}
	return nil, nil
}

func (s *Service) handleRequest(peer transport.PeerID, request *requestMessage) {
	response := responseMessage{key: request.key}
	if held, h := s.findContent(request.key); held != nil && held.canServe(peer, s.config.Loop.GetMonotonicTime()) {
		if held.serveCounts == nil {
			held.serveCounts = map[transport.PeerID]int{}
		}
		held.serveCounts[peer]++
		response.header, response.data = h, held.data
		s.counters.servedParts.Add(1)
	}
	s.sendPayload(peer, response.encode())
}
