package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

const (
	// nearTolerance is how much longer than the shortest round trip that of an equally near node may be.
	nearTolerance = 15 * time.Millisecond
	// A longer sample raises a round trip by 1/roundTripRiseDivisor of the difference, so queueing hardly does.
	roundTripRiseDivisor = 32
	// peakHalfLife is the time in which a peakDelay halves.
	peakHalfLife = 4 * time.Second
	// measurementTimeout bounds how long silent nodes delay a bulk read.
	measurementTimeout = time.Second
	// unmeasuredRoundTrip sorts a node without a sample last.
	unmeasuredRoundTrip = time.Duration(math.MaxInt64 / 2)
)

// recordRoundTrip follows the lower envelope of the probes' response times. A sample that loses a race is dropped.
func (n *node) recordRoundTrip(sample time.Duration) {
	if current := n.getRoundTrip(); current > 0 && sample > current {
		sample = current + (sample-current)/roundTripRiseDivisor
	}
	n.roundTrip.Store(int64(max(sample, 1)))
}

// peakDelay is the longest recent delay of a node's answers, beyond its round trip. It is safe for concurrent use.
type peakDelay struct {
	mutex    sync.Mutex
	delay    time.Duration
	peakTime time.Time
}

func (p *peakDelay) recordDelay(delay time.Duration) {
	if delay > p.getDelay() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.delay, p.peakTime = min(delay, maxHedgeDelay), time.Now()
	}
}

func (p *peakDelay) getDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Duration(float64(p.delay) * math.Exp2(-time.Since(p.peakTime).Seconds()/peakHalfLife.Seconds()))
}

// getSilenceLimit returns the silence of n, beyond the transit time, that suggests a failure. A node that is short of CPU
// answers irregularly, and each false alarm adds to its load. So a late answer raises the limit, for this node only.
func (p *nodePool) getSilenceLimit(n *node) time.Duration {
	return max(p.getHedgeDelay(), min(2*n.peakDelay.getDelay(), maxHedgeDelay))
}

// measureRoundTrips probes those of nodes that have no sample yet, for at most measurementTimeout.
func measureRoundTrips(ctx context.Context, nodes []*node) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	var probes sync.WaitGroup
	defer probes.Wait()
	for _, n := range nodes {
		if n.getRoundTrip() > 0 {
			continue
		}
		probes.Go(func() {
			for range initialProbeCount {
				startTime := time.Now()
				if _, err := n.Chain.GetStatus(ctx, connect.NewRequest(&zuvarov1.GetStatusRequest{})); err != nil {
					return
				}
				n.recordRoundTrip(time.Since(startTime))
			}
		})
	}
}

// getRoundTrip returns 0 before the first sample.
func (n *node) getRoundTrip() time.Duration { return time.Duration(n.roundTrip.Load()) }

// getTransitTime is the time allowed to the network for one request to n: a round trip, and one more for a
// congestion window that has shrunk while the connection was idle.
func (n *node) getTransitTime() time.Duration { return 2 * n.getRoundTrip() }

// splitByDistance returns the nodes that are as near as the nearest, in their order, and the others, nearest first.
func splitByDistance(nodes []*node) (near, far []*node) {
	roundTrips, shortest := make(map[*node]time.Duration, len(nodes)), unmeasuredRoundTrip
	for _, n := range nodes {
		roundTrips[n] = cmp.Or(n.getRoundTrip(), unmeasuredRoundTrip)
		shortest = min(shortest, roundTrips[n])
	}
	for _, n := range nodes {
		if roundTrips[n] <= shortest+nearTolerance {
			near = append(near, n)
		} else {
			far = append(far, n)
		}
	}
	slices.SortStableFunc(far, func(a, b *node) int { return cmp.Compare(roundTrips[a], roundTrips[b]) })
	return near, far
}

func sortByDistance(nodes []*node) []*node {
	near, far := splitByDistance(nodes)
	return append(near, far...)
}

// alternateOperators sorts nodes in place, so that each operator's first node precedes any operator's second.
// The nodes of one operator tend to fail together, and to share a machine.
func alternateOperators(nodes []*node) []*node {
	ranks, countByOperator := make(map[*node]int, len(nodes)), map[string]int{}
	for _, n := range nodes {
		ranks[n] = countByOperator[n.Firm]
		countByOperator[n.Firm]++
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(ranks[a], ranks[b]) })
	return nodes
}

// updateNetworkDelay takes the upper quartile of the round trips, which a few slow nodes do not raise.
func (p *nodePool) updateNetworkDelay() {
	roundTrips := make([]time.Duration, len(p.nodes))
	for index, n := range p.nodes {
		roundTrips[index] = n.getRoundTrip()
	}
	slices.Sort(roundTrips)
	p.networkDelay.Store(int64(roundTrips[(len(roundTrips)-1)*3/4]))
}

// getMaxLag returns how much later than the first node a healthy node n may show a block to the client.
func (p *nodePool) getMaxLag(n *node) time.Duration {
	return p.getSilenceLimit(n) + n.getRoundTrip() + time.Duration(p.networkDelay.Load())
}
