package broadcast

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	maxFutureBytes       = 32 << 20
	maxHeightsAhead      = 2
	messageOverheadBytes = 256
)

// futureBuffer holds shards that this node cannot validate yet, because it does not know their
// proposer. They are neither relayed nor marked as received. A peer may hold as many bytes as stay
// free, so no peer can displace the others.
type futureBuffer struct {
	messages   []futureMessage
	peerBytes  map[transport.PeerID]int
	totalBytes int
}

type futureMessage struct {
	peer    transport.PeerID
	payload []byte
}

func (s *Service) bufferFutureShard(peer transport.PeerID, height types.Height, payload []byte) {
	if s.view != nil && height > s.getHeight()+maxHeightsAhead {
		return
	}
	buffer, cost := &s.future, len(payload)+messageOverheadBytes
	if buffer.peerBytes[peer]+cost > maxFutureBytes-buffer.totalBytes {
		s.counters.droppedMessages.Add(1)
		return
	}
	if buffer.peerBytes == nil {
		buffer.peerBytes = map[transport.PeerID]int{}
	}
	buffer.messages = append(buffer.messages, futureMessage{peer: peer, payload: payload})
	buffer.peerBytes[peer] += cost
	buffer.totalBytes += cost
}

func (b *futureBuffer) takeAll() []futureMessage {
	messages := b.messages
	*b = futureBuffer{}
	return messages
}
