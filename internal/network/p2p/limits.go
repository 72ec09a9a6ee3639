package p2p

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// messageOverheadBytes is charged for each message in queues and rate limits, so that they also
// bound the number of small messages.
const messageOverheadBytes = 256

// ChannelLimits bounds one channel of one link.
type ChannelLimits struct {
	// MaxMessageBytes bounds a message. Send drops a larger one; receiving one closes the link.
	MaxMessageBytes int
	// MaxQueuedBytes bounds the send queue. Send drops what does not fit.
	MaxQueuedBytes int
	// InboundBytesPerSecond and InboundBurstBytes are the token bucket of received messages.
	// A message that finds the bucket empty is dropped.
	InboundBytesPerSecond int
	InboundBurstBytes     int
}

// GetDefaultChannelLimits returns limits well above the traffic of an honest peer at the largest blocks.
func GetDefaultChannelLimits(channel transport.Channel) ChannelLimits {
	const mebibyte = 1 << 20
	return [transport.ChannelCount]ChannelLimits{
		transport.Consensus:  {MaxMessageBytes: 4 * mebibyte, MaxQueuedBytes: 8 * mebibyte, InboundBytesPerSecond: 2 * mebibyte, InboundBurstBytes: 16 * mebibyte},
		transport.Overlay:    {MaxMessageBytes: 256, MaxQueuedBytes: 32 << 10, InboundBytesPerSecond: 16 << 10, InboundBurstBytes: 32 << 10},
		transport.Broadcast:  {MaxMessageBytes: 17 * mebibyte, MaxQueuedBytes: 32 * mebibyte, InboundBytesPerSecond: 128 * mebibyte, InboundBurstBytes: 128 * mebibyte},
		transport.Mempool:    {MaxMessageBytes: mebibyte, MaxQueuedBytes: 16 * mebibyte, InboundBytesPerSecond: 64 * mebibyte, InboundBurstBytes: 64 * mebibyte},
		transport.Sync:       {MaxMessageBytes: 4 * mebibyte, MaxQueuedBytes: 16 * mebibyte, InboundBytesPerSecond: 512 * mebibyte, InboundBurstBytes: 512 * mebibyte},
		transport.Evidence:   {MaxMessageBytes: 4 * mebibyte, MaxQueuedBytes: 8 * mebibyte, InboundBytesPerSecond: 4 * mebibyte, InboundBurstBytes: 16 * mebibyte},
		transport.References: {MaxMessageBytes: mebibyte, MaxQueuedBytes: 4 * mebibyte, InboundBytesPerSecond: 8 * mebibyte, InboundBurstBytes: 8 * mebibyte},
		transport.Health:     {MaxMessageBytes: 256, MaxQueuedBytes: 4096, InboundBytesPerSecond: 4096, InboundBurstBytes: 4096},
	}[channel]
}

// chargeInbound takes a message of byteCount bytes from bucket, or returns false if the bucket is empty.
func (l *ChannelLimits) chargeInbound(bucket *ratelimit.Bucket, byteCount int, now time.Duration) bool {
	cost := ratelimit.GetCost(byteCount+messageOverheadBytes, l.InboundBytesPerSecond)
	return bucket.TrySpend(now, cost, ratelimit.GetCost(l.InboundBurstBytes, l.InboundBytesPerSecond))
}
