package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxServeCount bounds how often one peer gets one part in one round.
	maxServeCount = 2
	// pushGracePeriod is how long a proposer refuses to serve a part to a peer that it has sent the
	// whole part to. The response would only queue behind that copy and load the uplink further.
	pushGracePeriod = time.Second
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
	// pushedPeers were sent the whole part by this node, as its proposer, at pushTime.
	pushedPeers []transport.PeerID
	pushTime    time.Duration
}

func (c *content) canServe(peer transport.PeerID, now time.Duration) bool {
	isInFlight := now-c.pushTime < pushGracePeriod && slices.Contains(c.pushedPeers, peer)
	return !isInFlight && c.serveCounts[peer] < maxServeCount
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
	s.send(peer, response.encode())
}
