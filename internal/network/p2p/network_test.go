package p2p

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const testTimeout = 20 * time.Second

type receivedMessage struct {
	peer    transport.PeerID
	channel transport.Channel
	payload []byte
}

type testNode struct {
	*Network
	peer               Peer
	messages           chan receivedMessage
	upCount, downCount atomic.Int64
	stop               func()
}

func getKey(number int) *crypto.Ed25519PrivateKey {
	return crypto.NewEd25519PrivateKey(crypto.Seed{byte(number)})
}

func listen(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startNode(t *testing.T, number int, adjust ...func(*Config)) *testNode {
	t.Helper()
	listener := listen(t)
	node := &testNode{peer: Peer{ID: getKey(number).GetPublicKey(), Address: listener.Addr().String()}, messages: make(chan receivedMessage, 4096)}
	config := Config{
		NodeKey: getKey(number), Listener: listener,
		OnMessage: func(peer transport.PeerID, channel transport.Channel, payload []byte) {
			node.messages <- receivedMessage{peer, channel, payload}
		},
		OnLinkChange: func(_ transport.PeerID, isUp bool) {
			if isUp {
				node.upCount.Add(1)
			} else {
				node.downCount.Add(1)
			}
		},
	}
	for _, apply := range adjust {
		apply(&config)
	}
	var err error
	if node.Network, err = New(config); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { node.Run(ctx) })
	node.stop = func() { cancel(); running.Wait() }
	t.Cleanup(node.stop)
	return node
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isDone(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func waitForLink(t *testing.T, left, right *testNode) {
	t.Helper()
	waitUntil(t, "the link is up", func() bool { return left.IsConnected(right.peer.ID) && right.IsConnected(left.peer.ID) })
}

func connectMesh(t *testing.T, nodes ...*testNode) {
	t.Helper()
	var peers []Peer
	for _, node := range nodes {
		peers = append(peers, node.peer)
	}
	for _, node := range nodes {
		node.SetPeers(peers)
	}
	for index, node := range nodes {
		for _, other := range nodes[:index] {
			waitForLink(t, node, other)
		}
	}
}

func (n *testNode) receiveMessage(t *testing.T) receivedMessage {
	t.Helper()
	select {
	case message := <-n.messages:
		return message
	case <-time.After(testTimeout):
		t.Fatal("timed out waiting for a message")
		return receivedMessage{}
	}
}

func expectDelivery(t *testing.T, sender, receiver *testNode) {
	t.Helper()
	sender.Send(receiver.peer.ID, transport.Consensus, []byte("vote"))
	if message := receiver.receiveMessage(t); message.peer != sender.peer.ID || string(message.payload) != "vote" {
		t.Fatalf("received %q from %v", message.payload, message.peer)
	}
}

// proxy forwards connections to a test node. While it is stalled, it forwards no bytes.
type proxy struct {
	address   string
	isStalled atomic.Bool
	// closeInbound closes the dialer's side of the last connection and leaves the other side open.
	closeInbound atomic.Pointer[func()]
}

func startProxy(t *testing.T, target string) *proxy {
	listener := listen(t)
	p := &proxy{address: listener.Addr().String()}
	forward := func(destination, source net.Conn) {
		for {
			for p.isStalled.Load() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			if _, err := io.CopyN(destination, source, 1); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := net.Dial("tcp", target)
			if err != nil {
				_ = inbound.Close()
				continue
			}
			closeInbound := func() { _ = inbound.Close() }
			p.closeInbound.Store(&closeInbound)
			context.AfterFunc(t.Context(), func() { closeInbound(); _ = outbound.Close() })
			go forward(outbound, inbound)
			go forward(inbound, outbound)
		}
	}()
	return p
}

func connectThroughProxy(t *testing.T, dialer, target *testNode, otherPeers ...Peer) *proxy {
	t.Helper()
	p := startProxy(t, target.peer.Address)
	target.SetPeers([]Peer{{ID: dialer.peer.ID}})
	dialer.SetPeers(append(otherPeers, target.peer, Peer{ID: target.peer.ID, Address: p.address}))
	waitForLink(t, dialer, target)
	return p
}

func TestSimultaneousDialsKeepOneStableLinkForEachPair(t *testing.T) {
	slowtest.SkipIfShort(t)
	var nodes []*testNode
	for number := range 12 {
		nodes = append(nodes, startNode(t, number))
	}
	time.Sleep(maxDialDeferral) // From then on, both sides of a pair dial at once.
	connectMesh(t, nodes...)
	for _, sender := range nodes {
		for _, receiver := range nodes {
			if sender != receiver {
				expectDelivery(t, sender, receiver)
			}
		}
	}
	for number, node := range nodes {
		if up, down := node.upCount.Load(), node.downCount.Load(); up != int64(len(nodes)-1) || down != 0 {
			t.Errorf("node %d reported %d links up and %d down", number, up, down)
		}
	}
}

func TestSecondDialerWaitsForOtherHandshakesForABoundedTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	startTime, first, second := time.Now(), startNode(t, 0), startNode(t, 1)
	if !isFirstDialer(first.peer.ID, second.peer.ID) {
		first, second = second, first
	}
	stalled, err := new(net.Dialer).DialContext(t.Context(), "tcp", second.peer.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = stalled.Close() }()
	waitUntil(t, "the stalled handshake has begun", func() bool { return second.handshakeCount.Load() == 1 })
	first.SetPeers([]Peer{{ID: second.peer.ID}})
	second.SetPeers([]Peer{first.peer})
	waitForLink(t, first, second)
	if elapsed := time.Since(startTime); elapsed < maxDialDeferral || second.handshakeCount.Load() == 0 {
		t.Errorf("linked after %v, expected after %v and before the stalled handshake ends", elapsed, maxDialDeferral)
	}
}

func TestMessagesArriveIntactAndInOrderOnEachChannel(t *testing.T) {
	sender, receiver := startNode(t, 1), startNode(t, 2)
	connectMesh(t, sender, receiver)
	random := rand.NewChaCha8([32]byte{})
	var expected [transport.ChannelCount][][]byte
	sizes, totalBytes := []int{0, 1, maxFragmentBytes - 1, maxFragmentBytes, maxFragmentBytes + 1, maxWriteBytes, 1 << 20, 7}, 0
	for _, size := range sizes {
		totalBytes += size
		for channel := range transport.ChannelCount {
			if size > GetDefaultChannelLimits(channel).MaxMessageBytes || channel == transport.Health {
				continue
			}
			payload := make([]byte, size)
			_, _ = random.Read(payload)
			expected[channel] = append(expected[channel], payload)
			sender.Send(receiver.peer.ID, channel, payload)
		}
	}
	for range len(slices.Concat(expected[:]...)) {
		message := receiver.receiveMessage(t)
		if !bytes.Equal(message.payload, expected[message.channel][0]) {
			t.Fatalf("channel %v delivered %d bytes that differ from the %d expected", message.channel, len(message.payload), len(expected[message.channel][0]))
		}
		expected[message.channel] = expected[message.channel][1:]
	}
	sent, received := sender.GetChannelStatistics(transport.Sync), receiver.GetChannelStatistics(transport.Sync)
	if sent.SentBytes != uint64(totalBytes) || received.ReceivedBytes != sent.SentBytes || received.ReceivedMessages != uint64(len(sizes)) {
		t.Errorf("statistics are %+v and %+v for %d bytes", sent, received, totalBytes)
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(sender)
	if _, err := registry.Gather(); err != nil {
		t.Error(err)
	}
}

func TestHandshakeRefusesTheWrongIdentity(t *testing.T) {
	for name, prepare := range map[string]func(server *testNode) *testNode{
		"another chain": func(server *testNode) *testNode {
			client := startNode(t, 2, func(config *Config) { config.ChainID = types.Hash{1} })
			server.SetPeers([]Peer{{ID: client.peer.ID}})
			client.SetPeers([]Peer{server.peer})
			return client
		},
		"unlisted client key": func(server *testNode) *testNode {
			client := startNode(t, 2)
			client.SetPeers([]Peer{server.peer})
			return client
		},
		"another server key": func(server *testNode) *testNode {
			client := startNode(t, 2)
			server.SetPeers([]Peer{{ID: client.peer.ID}})
			client.SetPeers([]Peer{{ID: server.peer.ID}, {ID: getKey(3).GetPublicKey(), Address: server.peer.Address}})
			return client
		},
	} {
		server := startNode(t, 1)
		client := prepare(server)
		waitUntil(t, name+" is refused", func() bool { return server.counters.failedHandshakes.Load() > 0 })
		if server.upCount.Load()+client.upCount.Load() > 0 {
			t.Errorf("%s: a link came up", name)
		}
		client.stop()
	}
}

func TestFollowersAreAdmittedByCallbackUpToTheLimit(t *testing.T) {
	var revoked atomic.Pointer[transport.PeerID]
	revoked.Store(&transport.PeerID{})
	validator := startNode(t, 1, func(config *Config) {
		config.MaxFollowers = 1
		config.AdmitFollower = func(peer transport.PeerID) bool { return peer != *revoked.Load() }
	})
	first, second := startNode(t, 2, func(config *Config) { config.Listener = nil }), startNode(t, 3)
	first.SetPeers([]Peer{validator.peer})
	waitForLink(t, first, validator)
	expectDelivery(t, validator, first)

	second.SetPeers([]Peer{validator.peer})
	waitUntil(t, "the second follower redials", func() bool { return second.counters.dials.Load() > 1 })
	if validator.upCount.Load() != 1 {
		t.Fatal("a follower above MaxFollowers was admitted")
	}
	revoked.Store(&first.peer.ID)
	validator.SetPeers(nil)
	waitUntil(t, "the second follower replaces the revoked one", func() bool {
		return validator.IsConnected(second.peer.ID) && !validator.IsConnected(first.peer.ID)
	})
}

func TestRemovedPeerIsDisconnectedUntilItIsListedAgain(t *testing.T) {
	left, right := startNode(t, 1), startNode(t, 2)
	connectMesh(t, left, right)
	left.SetPeers(nil)
	waitUntil(t, "both sides report the link down", func() bool { return left.downCount.Load() == 1 && right.downCount.Load() == 1 })
	left.SetPeers([]Peer{{ID: right.peer.ID}})
	waitForLink(t, left, right)
	expectDelivery(t, left, right)
}

// The two orders of keys put the arbiter on either side.
var keyOrders = [][2]int{{1, 2}, {2, 1}}

func TestRestartedPeerReplacesItsHalfOpenLink(t *testing.T) {
	for _, numbers := range keyOrders {
		survivor, crashed := startNode(t, numbers[0]), startNode(t, numbers[1])
		connectThroughProxy(t, crashed, survivor)
		crashed.stop() // The proxy does not pass on the close.
		restarted := startNode(t, numbers[1])
		restarted.SetPeers([]Peer{survivor.peer})
		waitUntil(t, "the link is replaced", func() bool { return survivor.upCount.Load() == 2 && restarted.upCount.Load() == 1 })
		expectDelivery(t, survivor, restarted)
		if survivor.downCount.Load() != 1 {
			t.Error("the replaced link was not reported down")
		}
	}
}

func TestLinkLostOnOneSideIsReplaced(t *testing.T) {
	for _, numbers := range keyOrders {
		dialer, target := startNode(t, numbers[0]), startNode(t, numbers[1])
		(*connectThroughProxy(t, dialer, target).closeInbound.Load())()
		waitUntil(t, "the link is replaced", func() bool { return target.upCount.Load() == 2 && dialer.upCount.Load() == 2 })
		expectDelivery(t, target, dialer)
	}
}

func TestStalledPeerBlocksNobodyAndIsDisconnected(t *testing.T) {
	sender := startNode(t, 1, func(config *Config) { config.DeadLinkTimeout = 500 * time.Millisecond })
	stalled, healthy := startNode(t, 2), startNode(t, 3)
	healthy.SetPeers([]Peer{sender.peer})
	p := connectThroughProxy(t, sender, stalled, healthy.peer)
	waitForLink(t, sender, healthy)
	p.isStalled.Store(true)
	payload := make([]byte, 1<<20)
	for range 200 {
		sender.Send(stalled.peer.ID, transport.Broadcast, payload)
	}
	if sender.GetChannelStatistics(transport.Broadcast).DroppedMessages < 100 {
		t.Error("the queue of the stalled peer is not bounded")
	}
	expectDelivery(t, sender, healthy)
	waitUntil(t, "the stalled link is closed", func() bool { return !sender.IsConnected(stalled.peer.ID) })
	p.isStalled.Store(false)
	waitForLink(t, sender, stalled)
}

func TestVoteOvertakesQueuedBulkData(t *testing.T) {
	resume, channels := make(chan struct{}), make(chan transport.Channel, 64)
	sender, receiver := startNode(t, 1), startNode(t, 2, func(config *Config) {
		config.OnMessage = func(_ transport.PeerID, channel transport.Channel, _ []byte) {
			<-resume
			channels <- channel
		}
	})
	connectMesh(t, sender, receiver)
	sender.Send(receiver.peer.ID, transport.Consensus, nil) // Blocks the receiver's reader.
	sender.Send(receiver.peer.ID, transport.Broadcast, make([]byte, 16<<20))
	time.Sleep(50 * time.Millisecond)
	sender.Send(receiver.peer.ID, transport.Consensus, []byte("vote"))
	close(resume)
	if <-channels; <-channels != transport.Consensus {
		t.Fatal("the vote waited for a bulk message that was partly sent")
	}
}

func TestInboundLimitsApplyToOneChannel(t *testing.T) {
	sender, receiver := startNode(t, 1), startNode(t, 2, func(config *Config) {
		config.ChannelLimits = map[transport.Channel]ChannelLimits{
			transport.Evidence: {MaxMessageBytes: 1000, InboundBytesPerSecond: 1, InboundBurstBytes: 10 * (744 + messageOverheadBytes)},
		}
	})
	connectMesh(t, sender, receiver)
	for range 100 {
		sender.Send(receiver.peer.ID, transport.Evidence, make([]byte, 744))
	}
	waitUntil(t, "all messages are counted", func() bool {
		statistics := receiver.GetChannelStatistics(transport.Evidence)
		return statistics.ReceivedMessages == uint64(len(receiver.messages)) && statistics.ReceivedMessages+statistics.DroppedMessages == 100
	})
	if count := len(receiver.messages); count < 10 || count > 11 {
		t.Fatalf("received %d messages, expected a burst of 10", count)
	}
	for len(receiver.messages) > 0 {
		<-receiver.messages
	}
	expectDelivery(t, sender, receiver)
	sender.Send(receiver.peer.ID, transport.Evidence, make([]byte, 1001))
	waitUntil(t, "the oversized message closes the link", func() bool { return receiver.downCount.Load() == 1 })
}

func TestRedialsShareOneBudgetUntilOneSucceeds(t *testing.T) {
	dialer := startNode(t, 0)
	var refusing []*testNode
	var peers []Peer
	for number := range 60 {
		refusing = append(refusing, startNode(t, number+1))
		peers = append(peers, refusing[number].peer)
	}
	start := time.Now()
	dialer.SetPeers(peers)
	waitUntil(t, "redials have started", func() bool { return dialer.counters.dials.Load() > uint64(len(peers)+3) })
	if redialCount := int(dialer.counters.dials.Load()) - len(peers); redialCount > int(time.Since(start)/budgetedDialInterval) {
		t.Errorf("%d redials in %v", redialCount, time.Since(start))
	}
	for _, node := range refusing {
		node.SetPeers([]Peer{{ID: dialer.peer.ID}})
	}
	healTime := time.Now()
	waitUntil(t, "all peers are linked", func() bool { return len(dialer.GetConnectedPeers()) == len(peers) })
	if elapsed := time.Since(healTime); elapsed > time.Duration(len(peers)-10)*budgetedDialInterval {
		t.Errorf("healing took %v, as long as without a burst", elapsed)
	}
}

func TestInboundLinkOfAFailedPeerStartsADialBurst(t *testing.T) {
	dialer, returning := startNode(t, 0), startNode(t, 1)
	dialer.SetPeers([]Peer{{ID: returning.peer.ID, Address: startNode(t, 2).peer.Address}})
	checkLocked := func(condition func() bool) func() bool {
		return func() bool {
			dialer.mutex.RLock()
			defer dialer.mutex.RUnlock()
			return condition()
		}
	}
	waitUntil(t, "the dial has failed", checkLocked(func() bool { return dialer.peers[returning.peer.ID].hasFailed }))
	returning.SetPeers([]Peer{dialer.peer})
	waitUntil(t, "a burst has started", checkLocked(func() bool { return !dialer.lastRedialBurst.IsZero() }))
}

func TestRoundTripIsKnownOnlyForALinkAndFollowsALongerRoute(t *testing.T) {
	first, second := startNode(t, 1), startNode(t, 2)
	if _, isKnown := first.GetRoundTrip(second.peer.ID); isKnown {
		t.Error("a peer without a link has a round trip")
	}
	connectMesh(t, first, second)
	if roundTrip, isKnown := first.GetRoundTrip(second.peer.ID); !isKnown || roundTrip <= 0 {
		t.Errorf("the round trip of a link is %v", roundTrip)
	}
	estimate := roundTripEstimate{lowest: time.Second}
	for _, step := range [][2]int{{2, 2}, {42, 2}, {80, 80}} {
		if estimate.addSample(time.Duration(step[0]) * time.Millisecond); estimate.lowest != time.Duration(step[1])*time.Millisecond {
			t.Errorf("a sample of %d ms gives %v, expected %d ms", step[0], estimate.lowest, step[1])
		}
	}
}

func TestOneGroupCannotHoldEveryFollowerLink(t *testing.T) {
	first, second, late, listed := startNode(t, 2), startNode(t, 3), startNode(t, 4), startNode(t, 5)
	validator := startNode(t, 1, func(config *Config) {
		config.MaxFollowers, config.AdmitFollower = 2, func(transport.PeerID) bool { return true }
		config.GetFollowerGroup = func(peer transport.PeerID) string {
			if peer == late.peer.ID {
				return "small"
			}
			return "large"
		}
	})
	validator.SetPeers([]Peer{{ID: listed.peer.ID}})
	for _, follower := range []*testNode{first, second, listed, late} {
		follower.SetPeers([]Peer{validator.peer})
		waitForLink(t, follower, validator)
	}
	dialCount := first.counters.dials.Load() + second.counters.dials.Load()
	waitUntil(t, "the evicted follower redials", func() bool { return first.counters.dials.Load()+second.counters.dials.Load() > dialCount+1 })
	if peers := validator.GetConnectedPeers(); len(peers) != 3 || !slices.Contains(peers, late.peer.ID) || validator.upCount.Load() != 4 {
		t.Errorf("%d peers are connected after %d links, expected the listed peer and one follower of each group after 4", len(peers), validator.upCount.Load())
	}
}
