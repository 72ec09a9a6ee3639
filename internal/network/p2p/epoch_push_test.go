package p2p

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// testEpochProofs is at lastEpoch, and keeps the last run that it has received.
type testEpochProofs struct {
	lastEpoch   types.Epoch
	isAccepting atomic.Bool
	offerCount  atomic.Int64
	received    atomic.Value
}

func (p *testEpochProofs) GetLastEpoch() (types.Epoch, bool) {
	defer p.offerCount.Add(1)
	return p.lastEpoch, p.isAccepting.Load()
}

func (p *testEpochProofs) EncodeEpochProofs(firstEpoch types.Epoch) []byte {
	return fmt.Appendf(nil, "%d to %d", firstEpoch, p.lastEpoch)
}

func (p *testEpochProofs) ReceiveEpochProofs(_ types.Epoch, reader io.Reader) error {
	data, err := io.ReadAll(reader)
	p.received.Store(string(data))
	return err
}

func TestRefusedNodePushesEpochProofsAndGetsNoLinkForThem(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, numbers := range [][2]int{{1, 2}, {2, 1}} { // Either side can be the arbiter.
		proofs := &testEpochProofs{lastEpoch: 3}
		lagging := startNode(t, numbers[0], func(config *Config) { config.EpochProofs = proofs })
		joined := startNode(t, numbers[1], func(config *Config) { config.EpochProofs = &testEpochProofs{lastEpoch: 9} })
		joined.SetPeers([]Peer{lagging.peer})
		waitUntil(t, "two pushes were offered", func() bool { return proofs.offerCount.Load() >= 2 })
		if received := proofs.received.Load(); received != nil {
			t.Fatalf("a node that needs no proofs has read %q", received)
		}
		proofs.isAccepting.Store(true)
		waitUntil(t, "the proofs have arrived", func() bool { return proofs.received.Load() == "3 to 9" })
		if count := lagging.upCount.Load() + joined.upCount.Load(); count != 0 {
			t.Errorf("an unlisted node got %d links", count)
		}
	}
}

func TestRefusalOfTheOwnKeyIsReportedUntilThePeerAdmitsIt(t *testing.T) {
	for _, numbers := range [][2]int{{1, 2}, {2, 1}} { // Either side can be the arbiter.
		refusing, refused := startNode(t, numbers[0], func(*Config) {}), startNode(t, numbers[1], func(*Config) {})
		refused.SetPeers([]Peer{refusing.peer})
		waitUntil(t, "the refusal is reported", func() bool { return refused.IsRefusedBy(refusing.peer.ID) })
		refusing.SetPeers([]Peer{refused.peer})
		waitUntil(t, "the link is up", func() bool { return refused.IsConnected(refusing.peer.ID) && !refused.IsRefusedBy(refusing.peer.ID) })
	}
}

// countingEpochProofs counts the calls of ReceiveEpochProofs that are in progress, and records a count above maxEpochPushes.
type countingEpochProofs struct {
	testEpochProofs
	activeCount atomic.Int64
	isExceeded  atomic.Bool
	hasFullRun  atomic.Bool
}

func (p *countingEpochProofs) ReceiveEpochProofs(_ types.Epoch, reader io.Reader) error {
	defer p.activeCount.Add(-1)
	if p.activeCount.Add(1) > maxEpochPushes {
		p.isExceeded.Store(true)
	}
	data, err := io.ReadAll(reader)
	if string(data) == "0 to 9" {
		p.hasFullRun.Store(true)
	}
	return err
}

func TestIdlePushesDoNotKeepEpochProofsOut(t *testing.T) {
	for name, prefix := range map[string]string{"no byte": "", "one byte": "x"} {
		t.Run(name, func(t *testing.T) {
			proofs := new(countingEpochProofs)
			proofs.isAccepting.Store(true)
			lagging := startNode(t, 1, func(config *Config) { config.EpochProofs = proofs })
			joined := startNode(t, 2, func(config *Config) { config.EpochProofs = &testEpochProofs{lastEpoch: 9} })
			config := joined.handshaker.newTLSConfig(func(transport.PeerID) error { return nil })
			config.NextProtos = []string{joined.handshaker.pushProtocol}
			startTime := time.Now()
			for range maxEpochPushes {
				stream, err := tls.Dial("tcp", lagging.peer.Address, config)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = stream.Close() })
				if err := binary.Read(stream, binary.BigEndian, new(uint64)); err != nil {
					t.Fatal(err)
				}
				if _, err := io.WriteString(stream, prefix); err != nil {
					t.Fatal(err)
				}
			}
			waitUntil(t, "every push with data is being read", func() bool { return prefix == "" || proofs.activeCount.Load() == maxEpochPushes })
			if err := joined.pushEpochProofs(t.Context(), lagging.peer.ID, lagging.peer.Address); err != nil {
				t.Fatalf("pushEpochProofs = %v, expected nil", err)
			}
			waitUntil(t, "the proofs have arrived", proofs.hasFullRun.Load)
			if elapsed := time.Since(startTime); elapsed >= handshakeTimeout {
				t.Errorf("the proofs arrived after %v, when the idle pushes had timed out", elapsed)
			}
			if proofs.isExceeded.Load() {
				t.Errorf("more than %d runs were received at once", maxEpochPushes)
			}
		})
	}
}
