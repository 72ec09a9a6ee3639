package p2p

import (
	"bytes"
	"errors"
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

func TestRestrictedLinkCarriesOnlyAllowedMessagesUntilTheRestrictionEnds(t *testing.T) {
	allowed := map[bool]string{false: "request", true: "response"}
	node, restricted := startNode(t, 1, func(config *Config) {
		config.AllowRestrictedMessage = func(_ transport.Channel, payload []byte, isInbound bool) bool {
			return string(payload) == allowed[isInbound]
		}
	}), startNode(t, 2)
	node.SetPeers([]Peer{{ID: restricted.peer.ID, IsRestricted: true}})
	restricted.SetPeers([]Peer{node.peer})
	waitForLink(t, node, restricted)
	for isInbound, pair := range map[bool][2]*testNode{false: {node, restricted}, true: {restricted, node}} {
		sender, receiver := pair[0], pair[1]
		sender.Send(receiver.peer.ID, transport.Sync, []byte(allowed[!isInbound]))
		sender.Send(receiver.peer.ID, transport.Sync, []byte(allowed[isInbound]))
		if message := receiver.receiveMessage(t); string(message.payload) != allowed[isInbound] {
			t.Errorf("received %q, expected %q", message.payload, allowed[isInbound])
		}
	}

	node.SetPeers([]Peer{{ID: restricted.peer.ID}})
	waitUntil(t, "both sides report a new link", func() bool { return node.upCount.Load() >= 2 && restricted.upCount.Load() >= 2 })
	expectDelivery(t, node, restricted)
	expectDelivery(t, restricted, node)
}

func TestPeerThatIsRemovedDuringItsHandshakeGetsNoFollowerLink(t *testing.T) {
	node := startNode(t, 1)
	if err := node.installLink(&link{network: node.Network, peer: getKey(2).GetPublicKey()}, true, 0); !errors.Is(err, errNotAdmitted) {
		t.Fatalf("installLink returned %v, expected %v", err, errNotAdmitted)
	}
}
