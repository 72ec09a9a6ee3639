package simload

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

// Unconfirmed is the latency of a batch that was refused or not confirmed.
const Unconfirmed = time.Duration(math.MaxInt64)

// Traffic is a number of messages with the bytes of their payloads.
type Traffic struct{ MessageCount, ByteCount int }

// Report covers the measured time of one run.
type Report struct {
	Duration                                time.Duration
	BatchCount, HeightCount, LostRoundCount int
	// ExecutedCount counts the transfers that committed, and QuietBatchCount the quiet firm's part of BatchCount.
	ExecutedCount, QuietBatchCount int
	// Traffic is indexed by channel. InterSiteTraffic is the part of its sum that left a site.
	Traffic          [transport.ChannelCount]Traffic
	InterSiteTraffic Traffic
	// LinkCount is the number of ordered pairs of validators that carried a message.
	LinkCount int

	validatorCount            int
	latencies, quietLatencies []time.Duration
	// isLinkUsed is indexed by sender and recipient, and uplinkBytes by machine.
	isLinkUsed  []bool
	uplinkBytes []int
	// These are indexed by validator: the messages that it sent or received, the peers that it sent to, and its processor time.
	messageCounts, linkCounts []int
	cpuTimes                  []time.Duration
}

func newReport(validatorCount int, duration time.Duration) *Report {
	return &Report{
		Duration: duration, validatorCount: validatorCount,
		isLinkUsed: make([]bool, validatorCount*validatorCount), uplinkBytes: make([]int, validatorCount),
		messageCounts: make([]int, validatorCount), linkCounts: make([]int, validatorCount), cpuTimes: make([]time.Duration, validatorCount),
	}
}

func (t *Traffic) addMessage(message *simnet.Message) {
	t.MessageCount++
	t.ByteCount += len(message.Payload)
}

func (r *Report) addMessage(message *simnet.Message) {
	from, to := message.From, message.To
	if r.Traffic[message.Channel].addMessage(message); from.Location.Site != to.Location.Site {
		r.InterSiteTraffic.addMessage(message)
	}
	if from.Location != to.Location {
		r.uplinkBytes[from.Location.Machine] += len(message.Payload)
	}
	r.messageCounts[from.Label]++
	r.messageCounts[to.Label]++
	if isUsed := &r.isLinkUsed[from.Label*r.validatorCount+to.Label]; !*isUsed {
		*isUsed = true
		r.LinkCount++
		r.linkCounts[from.Label]++
	}
}

// GetLatency returns a quantile of the time from a batch's submission until its entry node holds the confirm certificate.
func (r *Report) GetLatency(quantile float64) time.Duration {
	return getQuantile(r.latencies, r.BatchCount, quantile)
}

// GetQuietLatency is GetLatency for the batches of the quiet firm.
func (r *Report) GetQuietLatency(quantile float64) time.Duration {
	return getQuantile(r.quietLatencies, r.QuietBatchCount, quantile)
}

// GetGoodput returns the transfers that committed in a second.
func (r *Report) GetGoodput() float64 { return float64(r.ExecutedCount) / r.Duration.Seconds() }

func (r *Report) addLatency(latency time.Duration, isQuiet bool) {
	if r.latencies = append(r.latencies, latency); isQuiet {
		r.quietLatencies = append(r.quietLatencies, latency)
	}
}

// getQuantile counts the batches beyond the ascending latencies as Unconfirmed.
func getQuantile(latencies []time.Duration, batchCount int, quantile float64) time.Duration {
	if rank := max(int(math.Ceil(quantile*float64(batchCount))), 1); rank <= len(latencies) {
		return latencies[rank-1]
	}
	return Unconfirmed
}

// GetMaxLinkCount returns the highest number of peers that one validator sent to.
func (r *Report) GetMaxLinkCount() int { return slices.Max(r.linkCounts) }

func formatSpread[T int | time.Duration](values []T, divisor T) string {
	sorted := slices.Sorted(slices.Values(values))
	return fmt.Sprintf("%d and %d", sorted[len(sorted)/2]/divisor, sorted[len(sorted)-1]/divisor)
}

// String returns the report as lines of text.
func (r *Report) String() string {
	var text strings.Builder
	formatLatency := func(latency time.Duration) string {
		if latency != Unconfirmed {
			return latency.Round(time.Millisecond).String()
		}
		return "unconfirmed"
	}
	fmt.Fprintf(&text, "%d batches, %d unconfirmed: p50 %s, p99 %s, slowest %s\n",
		r.BatchCount, r.BatchCount-len(r.latencies), formatLatency(r.GetLatency(0.5)), formatLatency(r.GetLatency(0.99)), formatLatency(r.GetLatency(1)))
	fmt.Fprintf(&text, "%.0f transfers committed a second\n", r.GetGoodput())
	if r.QuietBatchCount > 0 {
		fmt.Fprintf(&text, "%d batches of the quiet firm: p99 %s\n", r.QuietBatchCount, formatLatency(r.GetQuietLatency(0.99)))
	}
	fmt.Fprintf(&text, "%d heights, %d lost rounds; %d of %d links used; busiest uplink %.1f Mbit/s\n", r.HeightCount, r.LostRoundCount,
		r.LinkCount, r.validatorCount*(r.validatorCount-1), 8e-6*float64(slices.Max(r.uplinkBytes))/r.Duration.Seconds())
	if r.HeightCount > 0 {
		fmt.Fprintf(&text, "a validator's median and maximum: %s messages in and out, and %s ms of processor time a height; %s links\n",
			formatSpread(r.messageCounts, r.HeightCount), formatSpread(r.cpuTimes, time.Duration(r.HeightCount)*time.Millisecond), formatSpread(r.linkCounts, 1))
	}
	writeTraffic := func(name string, traffic Traffic) {
		if divisor := float64(r.validatorCount) * r.Duration.Seconds(); traffic.MessageCount > 0 {
			fmt.Fprintf(&text, "%-14s %8.1f messages and %8.1f kB a validator and second\n", name, float64(traffic.MessageCount)/divisor, float64(traffic.ByteCount)/1e3/divisor)
		}
	}
	for channel, traffic := range r.Traffic {
		writeTraffic(transport.Channel(channel).String(), traffic)
	}
	writeTraffic("between sites", r.InterSiteTraffic)
	return text.String()
}
