package blocksync

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

// uplinkFixture has two sources on one machine, and clients that request chunks without a pause.
type uplinkFixture struct {
	*testCluster
	sources []*testNode
	// receivedBytes has an entry for each client.
	receivedBytes []int
}

func newUplinkFixture(t *testing.T, uplinkBytesPerSecond int64) *uplinkFixture {
	const observerCount = 3
	f, topology := &uplinkFixture{testCluster: newTestCluster(t, 1, 2+observerCount, 2)}, simnet.NewRegionalTopology()
	topology.UplinkBytesPerSecond, topology.PacketLossRate = uplinkBytesPerSecond, 0
	f.network, f.rowCount = f.NewNetworkOn(topology), largeBlockRows
	f.sources = []*testNode{f.startLocatedNode(0, simnet.Location{}), f.startLocatedNode(1, simnet.Location{})}
	nodes := slices.Clone(f.sources)
	for index := range observerCount {
		nodes = append(nodes, f.startLocatedNode(2+index, simnet.Location{Site: 1, Machine: 1 + index}))
	}
	f.extendChain(1, nodes...)
	var reportCommits func()
	reportCommits = func() {
		for _, source := range f.sources {
			source.HandleCommit()
		}
		f.Schedule(time.Second, reportCommits)
	}
	reportCommits()
	return f
}

func (f *uplinkFixture) startClient(source *testNode, downloadID uint32) {
	index := len(f.receivedBytes)
	client := f.network.Attach(f.NewProcess(), transport.PeerID{9, byte(index)})
	client.Location, f.receivedBytes = simnet.Location{Site: 2, Machine: 10 + index}, append(f.receivedBytes, 0)
	request := encodeMessage(&chunkRequest{downloadID: downloadID, key: objectKey{kind: blockObject, index: 1}})
	client.Handlers[transport.Sync] = func(_ transport.PeerID, payload []byte) {
		if len(payload) > chunkBytes {
			f.receivedBytes[index] += len(payload)
			client.Send(source.config.Self, transport.Sync, request)
		}
	}
	for range maxChunksInFlight {
		client.Send(source.config.Self, transport.Sync, request)
	}
}

// measureVoteDelays returns the ascending delays of small messages from the machine of the sources.
func (f *uplinkFixture) measureVoteDelays(duration time.Duration) (delays []time.Duration) {
	sender, receiver := f.network.Attach(f.NewProcess(), transport.PeerID{7}), f.network.Attach(f.NewProcess(), transport.PeerID{8})
	receiver.Location = simnet.Location{Machine: 9}
	var sendTimes []time.Duration
	receiver.Handlers[transport.Consensus] = func(transport.PeerID, []byte) { delays = append(delays, f.GetTime()-sendTimes[len(delays)]) }
	for endTime := f.GetTime() + duration; f.GetTime() < endTime; f.RunFor(23 * time.Millisecond) {
		sendTimes = append(sendTimes, f.GetTime())
		sender.Send(receiver.ID, transport.Consensus, []byte{1})
	}
	slices.Sort(delays)
	return delays
}

func TestServingFillsASharedUplinkWithoutDelayingVotes(t *testing.T) {
	slowtest.SkipIfShort(t)
	const duration = 10 * time.Second
	for _, megabits := range []int64{20, 250} {
		f := newUplinkFixture(t, megabits*1e6/8)
		for index := range 16 {
			f.startClient(f.sources[index%2], 1)
		}
		delays, totalBytes := f.measureVoteDelays(duration), 0
		for _, byteCount := range f.receivedBytes {
			totalBytes += byteCount
		}
		share, chunkTime := float64(totalBytes)/duration.Seconds()/float64(megabits*1e6/8), 8*chunkBytes*time.Microsecond/time.Duration(megabits)
		delay := delays[len(delays)*9/10]
		t.Logf("%d Mbit/s: chunks took %.2f of the uplink, and delayed nine tenths of the votes by at most %v", megabits, share, delay)
		if share < 0.5 || delay > 3*catchUpControl.maxQueueDelay+4*chunkTime {
			t.Errorf("expected at least half of the uplink, and a delay of a few chunks")
		}
		if lowest, highest := slices.Min(f.receivedBytes), slices.Max(f.receivedBytes); 4*lowest < highest {
			t.Errorf("clients received from %d to %d bytes", lowest, highest)
		}
	}
}

func TestBackfillGetsASmallShareOfTheUplinkBesideCatchUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newUplinkFixture(t, 100e6/8)
	for _, downloadID := range []uint32{1, 1, 1, 1, 1, 1, 1, 1, backgroundIDBit, backgroundIDBit} {
		f.startClient(f.sources[0], downloadID)
	}
	f.RunFor(10 * time.Second)
	if catchUpBytes, backfillBytes := f.receivedBytes[0], f.receivedBytes[8]; backfillBytes == 0 || 2*backfillBytes > catchUpBytes {
		t.Errorf("backfill received %d bytes and catch-up %d, expected a small share", backfillBytes, catchUpBytes)
	}
}

func TestServingContinuesIfNoProbeIsAnswered(t *testing.T) {
	f := newUplinkFixture(t, 100e6/8)
	f.network.Intercept = func(sent *simnet.Message) bool { return sent.From.Label < 2 }
	f.startClient(f.sources[0], 1)
	const duration = time.Minute
	if f.RunFor(duration); f.receivedBytes[0] < int(duration.Seconds())*minUplinkBytesPerSecond*3/4 {
		t.Errorf("the client received %d bytes in %v", f.receivedBytes[0], duration)
	}
}

func TestServingExceedsTheChainRateDespiteJitter(t *testing.T) {
	const durationSeconds = 20
	f := newUplinkFixture(t, 1000e6/8)
	f.sources[0].RecordBlockSize(f.history[0].Block)
	chainBytesPerSecond := len(f.history[0].Block.AppendTo(nil)) * 1000 / int(f.chain.Genesis.Parameters.BlockIntervalMs)
	f.network.MaxDelay = 150 * time.Millisecond
	f.startClient(f.sources[0], 1)
	f.RunFor(10 * time.Second)
	f.receivedBytes[0] = 0
	f.RunFor(durationSeconds * time.Second)
	bytesPerSecond := f.receivedBytes[0] / durationSeconds
	t.Logf("the client received %d bytes per second, and the chain grows by %d", bytesPerSecond, chainBytesPerSecond)
	if bytesPerSecond <= chainBytesPerSecond {
		t.Errorf("expected the client to gain on the chain")
	}
}

// The blocks that the client lacks are large, whatever the holder has committed since.
func TestServingKeepsItsRateAfterEmptyBlocksAndUnderLongJitter(t *testing.T) {
	const durationSeconds = 30
	for _, maxDelay := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond} {
		f := newUplinkFixture(t, 1000e6/8)
		blockBytes := len(f.history[0].Block.AppendTo(nil))
		f.RunFor(time.Second)
		f.network.MaxDelay, f.sources[0].catchUp.recentBlockBytes = maxDelay, 1
		f.startClient(f.sources[0], 1)
		f.RunFor(30 * time.Second)
		f.receivedBytes[0] = 0
		f.RunFor(durationSeconds * time.Second)
		bytesPerSecond := f.receivedBytes[0] / durationSeconds
		if t.Logf("with delays of up to %v, the client received %d bytes per second", maxDelay, bytesPerSecond); bytesPerSecond <= blockBytes {
			t.Errorf("expected more than a block of %d", blockBytes)
		}
	}
}

func TestRequiredRatesSufficeForASnapshotOnAnIdleChain(t *testing.T) {
	const snapshotBytes = 120 << 20
	f := newUplinkFixture(t, 1000e6/8)
	uplink := &f.sources[0].server.uplink
	uplink.recordServedObject(snapshotObject, snapshotBytes)
	if duration := snapshotBytes / (uplink.getRequiredRate() * float64(len(f.keys))); duration < 29 || duration > 31 {
		t.Errorf("all validators together send the snapshot in %.0f s, expected 30", duration)
	}
}

func TestRequiredRateYieldsToASlowerUplink(t *testing.T) {
	f := newUplinkFixture(t, 20e6/8)
	f.RunFor(time.Second)
	for _, source := range f.sources {
		source.catchUp.recentBlockBytes = 2 << 20 // The required rates add up to over three times the uplink's.
	}
	for index := range 16 {
		f.startClient(f.sources[index%2], 1)
	}
	delays := f.measureVoteDelays(20 * time.Second)
	delay, maxDelay := delays[len(delays)*9/10], maxJitter+4*8*chunkBytes*time.Microsecond/20
	t.Logf("nine tenths of the votes were delayed by at most %v", delay)
	if delay > maxDelay {
		t.Errorf("expected at most %v", maxDelay)
	}
}
