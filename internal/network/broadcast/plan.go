package broadcast

import (
	"fmt"
	"math"
	"time"
)

// Mode selects how a proposer disseminates its parts. journal/dissemination.md compares the modes.
type Mode string

const (
	// ModeDirect sends each part to every validator. It takes one hop and trusts no relay, but the
	// proposer uploads the block once for each validator. ModeTree does the same for small sets,
	// so use it only for comparison.
	ModeDirect Mode = "direct"
	// ModeTree sends each part down its own relay tree of at most three hops.
	ModeTree Mode = "tree"
	// ModeErasure sends one Reed-Solomon shard to each relay, which sends it to every validator. It
	// needs no pull while few relays fail, but multiplies messages by the relay count and bytes by
	// the expansion. Use it where messages are cheap and relays often fail undetected.
	ModeErasure Mode = "erasure"

	// DefaultMode is the mode of a Config that names none.
	DefaultMode = ModeTree
)

// ParseMode returns the mode called name, or DefaultMode for the empty name.
func ParseMode(name string) (Mode, error) {
	switch mode := Mode(name); mode {
	case "":
		return DefaultMode, nil
	case ModeDirect, ModeTree, ModeErasure:
		return mode, nil
	default:
		return "", fmt.Errorf("broadcast mode is %q, expected %q, %q or %q", name, ModeDirect, ModeTree, ModeErasure)
	}
}

// MaxStripeBytes is the size above which ModeTree cuts a part into stripes with separate trees. One
// lost stripe costs a pull of the whole part, so a publisher should prefer smaller parts.
const MaxStripeBytes = 256 << 10

// The defaults of Config.
const (
	DefaultUplinkBytesPerSecond = 125_000_000
	DefaultErasureRelayCount    = 32
	DefaultErasureExpansion     = 2.0
)

const (
	// minRootFanout keeps one dead relay from hiding a part from every validator.
	minRootFanout = 2
	// messageCost is the sender's time for one message, apart from its bytes.
	messageCost = 100 * time.Microsecond
	// hopCost is the price of one more hop: its latency between sites, and its risk of a dead relay.
	hopCost = 15 * time.Millisecond
	// rateWindow is the period over which the proposer estimates its publishing rate.
	rateWindow = 200 * time.Millisecond
)

// plan is the coding and the tree shape of one part. Any dataShardCount shards restore the part.
// The proposer sends each shard to rootFanout validators, and each relay to relayFanout more.
type plan struct {
	dataShardCount, parityShardCount int
	rootFanout, relayFanout          int
}

func (p plan) getShardCount() int { return p.dataShardCount + p.parityShardCount }

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// publishRate estimates the bytes published in the last rateWindow.
type publishRate struct {
	recentBytes int
	updateTime  time.Duration
}

// recordPart returns the publishing rate, in bytes a second, after a part of size bytes.
func (r *publishRate) recordPart(size int, now time.Duration) int {
	remaining := max(rateWindow-(now-r.updateTime), 0)
	r.recentBytes, r.updateTime = r.recentBytes*int(remaining)/int(rateWindow)+size, now
	return r.recentBytes * int(time.Second/rateWindow)
}

// planPart chooses the plan for a part of size bytes, of which relayCount of the receiverCount
// receivers can relay.
func (s *Service) planPart(size, receiverCount, relayCount int) plan {
	bytesPerSecond := s.publishing.recordPart(size, s.config.Loop.GetMonotonicTime())
	switch {
	case s.config.Mode == ModeTree && relayCount > 0:
		// The proposer keeps half of its uplink for votes, pulls and bursts.
		maxRootFanout := max(s.config.UplinkBytesPerSecond/2/bytesPerSecond, minRootFanout)
		return planTree(size, receiverCount, maxRootFanout, s.config.UplinkBytesPerSecond)
	case s.config.Mode == ModeErasure && relayCount > 1:
		shardCount := min(s.config.ErasureRelayCount, relayCount)
		dataShardCount := int(math.Ceil(float64(shardCount) / s.config.ErasureExpansion))
		return plan{dataShardCount: dataShardCount, parityShardCount: shardCount - dataShardCount, rootFanout: 1, relayFanout: receiverCount}
	default:
		return plan{dataShardCount: 1, rootFanout: max(receiverCount, 1), relayFanout: 1}
	}
}

// planTree returns the tree of one to three hops with the lowest estimated completion time.
// receiverCount is positive, and maxRootFanout is at least minRootFanout.
func planTree(size, receiverCount, maxRootFanout, uplinkBytesPerSecond int) plan {
	stripeCount := divideRoundingUp(size, MaxStripeBytes)
	copyCost := messageCost + time.Duration(size/stripeCount)*time.Second/time.Duration(uplinkBytesPerSecond)
	var best plan
	bestCost := time.Duration(math.MaxInt64)
	consider := func(rootFanout, relayFanout, relayHopCount int) {
		copyCount := stripeCount*rootFanout + relayHopCount*relayFanout
		if cost := time.Duration(copyCount)*copyCost + time.Duration(relayHopCount)*hopCost; cost < bestCost {
			best, bestCost = plan{dataShardCount: stripeCount, rootFanout: rootFanout, relayFanout: relayFanout}, cost
		}
	}
	if receiverCount <= maxRootFanout {
		consider(receiverCount, 1, 0)
	}
	for rootFanout := minRootFanout; rootFanout <= min(maxRootFanout, receiverCount-1); rootFanout++ {
		descendantCount := divideRoundingUp(receiverCount-rootFanout, rootFanout)
		consider(rootFanout, descendantCount, 1)
		relayFanout := int(math.Sqrt(float64(descendantCount)))
		if relayFanout*(relayFanout+1) < descendantCount {
			relayFanout++
		}
		consider(rootFanout, relayFanout, 2)
	}
	return best
}
