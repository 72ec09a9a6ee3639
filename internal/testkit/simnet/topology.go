package simnet

import (
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// Location is where an endpoint runs. A machine's number is unique across the sites.
type Location struct{ Site, Machine int }

// Topology gives links a distance and a bandwidth. Each ordered pair of endpoints has one TCP connection, and the
// connections of a machine share its uplink. Downlinks are unlimited.
type Topology struct {
	// RoundTrips is indexed by two sites. Its diagonal applies between the machines of one site.
	RoundTrips [][]time.Duration
	// UplinkBytesPerSecond applies to what a machine sends to other machines.
	UplinkBytesPerSecond int64
	// MaxUplinkDelay, unless it is 0, bounds the uplink's buffer. Beyond it, messages wait in the send queues.
	MaxUplinkDelay time.Duration
	// HasCongestionWindow models CUBIC with 1,500-byte packets and slow start after idle, which loses
	// PacketLossRate of the packets. Without it, only the uplink limits a connection.
	HasCongestionWindow bool
	PacketLossRate      float64
	// BrokenPairRate is the share of the pairs of endpoints, on different machines, that can never connect.
	// BrokenPairSeed selects them.
	BrokenPairRate float64
	BrokenPairSeed uint64
	// Tunnels, if set, carry all messages between machines.
	Tunnels *Tunnels
}

const (
	machineRoundTrip = 50 * time.Microsecond
	siteRoundTrip    = 2 * time.Millisecond
	// SiteCount is the number of sites of the predefined topologies.
	SiteCount = 4
)

// NewLocalTopology returns sites that are as near to each other as the machines of one site, with uplinks of 10 Gbit/s.
func NewLocalTopology() *Topology {
	return &Topology{RoundTrips: newRoundTrips(siteRoundTrip, siteRoundTrip, siteRoundTrip), UplinkBytesPerSecond: 10e9 / 8}
}

// NewRegionalTopology returns stock servers at sites that are 40 ms apart.
func NewRegionalTopology() *Topology {
	return NewStockTopology(40*time.Millisecond, 40*time.Millisecond, 40*time.Millisecond)
}

// NewGlobalTopology returns stock servers at sites that are 80, 160 and 200 ms apart.
func NewGlobalTopology() *Topology {
	return NewStockTopology(80*time.Millisecond, 160*time.Millisecond, 200*time.Millisecond)
}

// NewStockTopology returns servers with Linux's default TCP and uplinks of 1 Gbit/s. The arguments are the round
// trips from site 0 to sites 1, 2 and 3, and every other site has the same three.
func NewStockTopology(first, second, third time.Duration) *Topology {
	return &Topology{RoundTrips: newRoundTrips(first, second, third), UplinkBytesPerSecond: 1e9 / 8, HasCongestionWindow: true, PacketLossRate: 0.0001}
}

func newRoundTrips(first, second, third time.Duration) [][]time.Duration {
	byDifference, roundTrips := [SiteCount]time.Duration{siteRoundTrip, first, second, third}, make([][]time.Duration, SiteCount)
	for from := range roundTrips {
		for to := range SiteCount {
			roundTrips[from] = append(roundTrips[from], byDifference[from^to])
		}
	}
	return roundTrips
}

// GetRoundTrip returns the round trip of an idle link.
func (t *Topology) GetRoundTrip(from, to Location) time.Duration {
	if from == to {
		return machineRoundTrip
	}
	return t.RoundTrips[from.Site][to.Site]
}

func (t *Topology) isPairBroken(from, to *Endpoint) bool {
	if t.BrokenPairRate == 0 || from.Location == to.Location {
		return false
	}
	var generator rand.PCG
	generator.Seed(t.BrokenPairSeed, binary.BigEndian.Uint64(from.ID[:])+binary.BigEndian.Uint64(to.ID[:]))
	return float64(generator.Uint64()) < t.BrokenPairRate*(1<<64)
}
