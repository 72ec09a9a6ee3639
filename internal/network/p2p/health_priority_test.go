package p2p

import (
	"bytes"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

func TestProbeIsSentAheadOfABacklog(t *testing.T) {
	var queues sendQueues
	var limits [transport.ChannelCount]ChannelLimits
	for channel := range transport.ChannelCount {
		limits[channel] = GetDefaultChannelLimits(channel)
		queues[channel].push([]byte("message"), limits[channel].MaxQueuedBytes)
	}
	reader := frameReader{source: bytes.NewReader(queues.appendFrames(make([]byte, 0, 1024))), limits: &limits}
	for _, expected := range []transport.Channel{transport.Health, transport.Consensus, transport.Overlay} {
		if channel, _, err := reader.readMessage(); err != nil || channel != expected {
			t.Fatalf("got channel %v and error %v, expected %v", channel, err, expected)
		}
	}
}
