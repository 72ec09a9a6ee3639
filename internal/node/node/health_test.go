package node

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

// sendFunc is a network on which every peer is connected.
type sendFunc func(peer transport.PeerID, payload []byte)

func (f sendFunc) Send(peer transport.PeerID, _ transport.Channel, payload []byte) { f(peer, payload) }
func (sendFunc) IsConnected(transport.PeerID) bool                                 { return true }
func (sendFunc) GetRoundTrip(transport.PeerID) (time.Duration, bool)               { return 0, true }

func TestCongestedLinksDoNotHideAStall(t *testing.T) {
	const delay = 6 * time.Second
	n := &node{replica: &replica.Replica{State: chaintest.NewFixture(chaintest.Options{ValidatorCount: 4}).NewState()}}
	synctest.Test(t, func(t *testing.T) {
		n.prober = health.NewProber(sendFunc(func(peer transport.PeerID, question []byte) {
			health.NewProber(sendFunc(func(_ transport.PeerID, answer []byte) {
				time.AfterFunc(delay, func() { n.prober.HandleMessage(peer, answer) })
			}), func() health.State { return health.State{} }).HandleMessage(transport.PeerID{}, question)
		}), nil)
		for range 60 {
			n.prober.MeasureQuorumDelay(n.replica.State.GetView().Validators, transport.PeerID{}, true)
			time.Sleep(time.Second)
		}
		if n.prober.GetQuorumDelay() != delay {
			t.Fatalf("the quorum delay is %v, expected %v", n.prober.GetQuorumDelay(), delay)
		}
		for age, expected := range map[time.Duration]bool{2 * time.Second: false, 5 * time.Second: true} {
			if n.commits.lastCommitTime = time.Now().Add(-age); n.isStalled() != expected {
				t.Errorf("isStalled is %t at %v after a commit, expected %t", !expected, age, expected)
			}
		}
	})
}

func TestReservedBlocksCountNeitherAsUsedNorAsAvailable(t *testing.T) {
	availableBytes, sizeBytes := convertDiskSpace(&syscall.Statfs_t{Bsize: 4096, Blocks: 1000, Bfree: 950, Bavail: 50})
	if availableBytes != 50*4096 || sizeBytes != 100*4096 {
		t.Errorf("%d of %d bytes are available, expected 50 of 100 blocks", availableBytes, sizeBytes)
	}
}
