package broadcast

import (
	"bytes"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	maxFutureBytes  = 8 << 20
	maxHeightsAhead = 2
	// futurePartOverheadBytes bounds the number of buffered parts, each of which is decoded again at every position.
	futurePartOverheadBytes = 1024
)

// futureBuffer holds the signed parts of rounds that this node has not entered. They are not verified or relayed.
type futureBuffer struct {
	parts      []futurePart
	peerBytes  map[transport.PeerID]int
	totalBytes int
}

type futurePart struct {
	peer    transport.PeerID
	tree    overlay.Tree
	encoded []byte
}

func (s *Service) bufferFuturePart(part futurePart, height types.Height) {
	if s.view != nil && height > s.getHeight()+maxHeightsAhead {
		return
	}
	buffer, cost := &s.future, len(part.encoded)+futurePartOverheadBytes
	if !ratelimit.FitsFairShare(cost, buffer.peerBytes[part.peer], buffer.totalBytes, maxFutureBytes) {
		s.counters.droppedMessages.Add(1)
		return
	}
	if buffer.peerBytes == nil {
		buffer.peerBytes = map[transport.PeerID]int{}
	}
	part.encoded = bytes.Clone(part.encoded) // The part must not retain the rest of its message.
	buffer.parts = append(buffer.parts, part)
	buffer.peerBytes[part.peer] += cost
	buffer.totalBytes += cost
}

func (b *futureBuffer) takeAll() []futurePart {
	parts := b.parts
	*b = futureBuffer{}
	return parts
}
