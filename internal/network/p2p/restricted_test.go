package p2p

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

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
