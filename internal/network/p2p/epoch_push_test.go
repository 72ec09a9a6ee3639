package p2p

import (
	"fmt"
	"io"
	"sync/atomic"
	"testing"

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
