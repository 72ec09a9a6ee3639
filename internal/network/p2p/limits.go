package p2p

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// messageOverheadBytes is charged for each message in a queue, so that its limit also
// bounds the number of small messages.
const messageOverheadBytes = 256

// ChannelLimits bounds one channel of one link.
type ChannelLimits struct {
	// MaxMessageBytes bounds a message. Send drops a larger one; receiving one closes the link.
	MaxMessageBytes int
	// MaxQueuedBytes bounds the send queue. Send drops what does not fit.
	MaxQueuedBytes int
}

// GetDefaultChannelLimits returns limits well above the traffic of an honest peer at the largest blocks.
func GetDefaultChannelLimits(channel transport.Channel) ChannelLimits {
	const mebibyte = 1 << 20
	return [transport.ChannelCount]ChannelLimits{
		transport.Consensus:  {MaxMessageBytes: limits.MaxConsensusMessageBytes, MaxQueuedBytes: 8 * mebibyte},
		transport.Overlay:    {MaxMessageBytes: 256, MaxQueuedBytes: 32 << 10},
		transport.Broadcast:  {MaxMessageBytes: limits.MaxBroadcastMessageBytes, MaxQueuedBytes: 32 * mebibyte},
		transport.Mempool:    {MaxMessageBytes: limits.MaxMempoolMessageBytes, MaxQueuedBytes: 16 * mebibyte},
		transport.Sync:       {MaxMessageBytes: limits.MaxSyncMessageBytes, MaxQueuedBytes: 16 * mebibyte},
		transport.Evidence:   {MaxMessageBytes: limits.MaxEvidenceMessageBytes, MaxQueuedBytes: 8 * mebibyte},
		transport.References: {MaxMessageBytes: mebibyte, MaxQueuedBytes: 4 * mebibyte},
		transport.Health:     {MaxMessageBytes: 256, MaxQueuedBytes: 4096},
	}[channel]
}
