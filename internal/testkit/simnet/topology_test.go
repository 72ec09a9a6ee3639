package simnet

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

type testLinks struct {
	*Scheduler
	network   *Network
	endpoints []*Endpoint
	// arrivals holds the channel of each delivered message.
	arrivals []transport.Channel
}

// newTestLinks attaches one endpoint at each of locations. The sites are 150 ms apart, and lose no packet.
func newTestLinks(locations ...Location) *testLinks {
	const roundTrip = 150 * time.Millisecond
	links := &testLinks{Scheduler: NewScheduler(1)}
	links.network = links.NewNetworkOn(NewStockTopology(roundTrip, roundTrip, roundTrip))
	links.network.Topology.PacketLossRate = 0
	for index, location := range locations {
		endpoint := links.network.Attach(links.NewProcess(), transport.PeerID(crypto.HashBytes([]byte{byte(index)})))
		endpoint.Location, links.endpoints = location, append(links.endpoints, endpoint)
		for channel := range transport.ChannelCount {
			endpoint.Handlers[channel] = func(transport.PeerID, []byte) { links.arrivals = append(links.arrivals, channel) }
		}
	}
	return links
}

// measureSend returns the time until byteCount bytes from the first endpoint have reached each of the others.
func (l *testLinks) measureSend(byteCount int) time.Duration {
	startTime, arrivalCount := l.GetTime(), len(l.arrivals)+len(l.endpoints)-1
	for _, recipient := range l.endpoints[1:] {
		l.endpoints[0].Send(recipient.ID, transport.Broadcast, make([]byte, byteCount))
	}
	l.RunUntil(time.Hour, func() bool { return len(l.arrivals) == arrivalCount })
	return l.GetTime() - startTime
}

func requireNear(t *testing.T, description string, actual, expected time.Duration) {
	t.Helper()
	if (actual - expected).Abs() > expected/20 {
		t.Errorf("%s took %v, expected %v within 5%%", description, actual, expected)
	}
}

// Linux with CUBIC takes 686 ms for 256 KiB on an idle link of 150 ms, and 77 ms on a warm one.
func TestIdleConnectionRestartsSlowly(t *testing.T) {
	const partBytes, idleTime, warmTime = 256 << 10, 686 * time.Millisecond, 77 * time.Millisecond
	links := newTestLinks(Location{0, 0}, Location{1, 1})
	requireNear(t, "a new link", links.measureSend(partBytes), idleTime)
	links.measureSend(partBytes)
	links.RunFor(100 * time.Millisecond)
	requireNear(t, "a warm link", links.measureSend(partBytes), warmTime)
	links.RunFor(5 * time.Second)
	requireNear(t, "an idle link", links.measureSend(partBytes), idleTime)
	for range 100 {
		links.measureSend(100)
	}
	requireNear(t, "a link with only small messages", links.measureSend(partBytes), idleTime)
}

func TestLossLimitsALongTransfer(t *testing.T) {
	lossless, lossy := newTestLinks(Location{0, 0}, Location{1, 1}), newTestLinks(Location{0, 0}, Location{1, 1})
	lossy.network.Topology.PacketLossRate = 0.0001
	if losslessTime, lossyTime := lossless.measureSend(200e6), lossy.measureSend(200e6); losslessTime > 4*time.Second || lossyTime < 3*losslessTime {
		t.Errorf("200 MB took %v without loss and %v with it", losslessTime, lossyTime)
	}
}

func TestConnectionsOfAMachineShareItsUplink(t *testing.T) {
	links := newTestLinks(Location{0, 0}, Location{0, 0}, Location{0, 1}, Location{0, 2})
	links.network.Topology.HasCongestionWindow = false
	requireNear(t, "25 MB to two other machines", links.measureSend(25e6), 400*time.Millisecond)
}

func TestVoteOvertakesUnsentData(t *testing.T) {
	links := newTestLinks(Location{0, 0}, Location{1, 1})
	links.endpoints[0].Send(links.endpoints[1].ID, transport.Broadcast, make([]byte, 1<<20))
	links.endpoints[0].Send(links.endpoints[1].ID, transport.Consensus, make([]byte, 200))
	// The vote waits one round trip for the window.
	if links.RunFor(230 * time.Millisecond); len(links.arrivals) != 1 || links.arrivals[0] != transport.Consensus {
		t.Errorf("channels %v arrived, expected only the consensus channel", links.arrivals)
	}
}

func TestBrokenPairsAreSymmetricAndHaveNoRoundTrip(t *testing.T) {
	locations := make([]Location, 100)
	for index := range locations {
		locations[index] = Location{Site: index % SiteCount, Machine: index}
	}
	links, brokenCount := newTestLinks(locations...), 0
	links.network.Topology.BrokenPairRate = 0.1
	for index, from := range links.endpoints {
		for _, to := range links.endpoints[:index] {
			roundTrip, isUp := from.GetRoundTrip(to.ID)
			if isUp != to.IsConnected(from.ID) || (isUp && roundTrip != links.network.Topology.GetRoundTrip(from.Location, to.Location)) {
				t.Fatalf("the link from %v to %v has round trip %v, and up is %t", from.Location, to.Location, roundTrip, isUp)
			}
			if !isUp {
				brokenCount++
			}
		}
	}
	if brokenCount < 420 || brokenCount > 570 {
		t.Errorf("%d of 4,950 pairs are broken, expected about 495", brokenCount)
	}
}
