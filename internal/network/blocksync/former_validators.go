package blocksync

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"

// IsBackfillMessage reports whether a message only serves this node's download of blocks. A link that carries no
// other message gives the peer nothing of the chain. The peer's status request makes it known as a source.
func IsBackfillMessage(channel transport.Channel, payload []byte, isInbound bool) bool {
	if channel != transport.Sync {
		return false
	}
	decoded, err := decodeMessage(payload)
	if err != nil {
		return false
	}
	switch typed := decoded.(type) {
	case *chunkRequest:
		return !isInbound && typed.key.kind == blockObject
	case *chunkResponse:
		return isInbound
	case *statusRequest:
		return isInbound && !typed.isSubscription
	default:
		return false
	}
}
