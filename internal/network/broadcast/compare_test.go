package broadcast

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The benchmarks of this file produce the tables of journal/dissemination.md. They report simulated
// time, so one iteration is exact: go test ./internal/network/broadcast -run '^$' -bench . -benchtime 1x

const (
	cutsPerBlock = 10
	cutInterval  = 100 * time.Millisecond
	fetchDelay   = 40 * time.Millisecond
	localDelay   = 850 * time.Microsecond
	siteDelay    = 20 * time.Millisecond
)

type scenario struct {
	name                       string
	validatorCount, blockBytes int
	maxPartBytes               int
	heightCount, siteCount     int
	// faultyPercent of the validators fail in the way that fault names: "disconnected", "silent"
	// (dead with its links up) or "withholding" (receives and refuses pulls, relays nothing).
	faultyPercent int
	fault         string
}

var scenarios = []scenario{
	{"200/1MB", 200, 1e6, 250e3, 10, 1, 0, ""},
	{"200/1MB/4sites", 200, 1e6, 250e3, 10, 4, 0, ""},
	{"200/1MB/33disconnected", 200, 1e6, 250e3, 10, 1, 33, "disconnected"},
	{"200/1MB/10silent", 200, 1e6, 250e3, 10, 1, 10, "silent"},
	{"200/1MB/33silent", 200, 1e6, 250e3, 10, 1, 33, "silent"},
	{"200/1MB/33withholding", 200, 1e6, 250e3, 10, 1, 33, "withholding"},
	{"200/15MB", 200, 15e6, 250e3, 3, 1, 0, ""},
	{"200/15MB/10silent", 200, 15e6, 250e3, 3, 1, 10, "silent"},
	{"200/15MB/33withholding", 200, 15e6, 250e3, 3, 1, 33, "withholding"},
	{"200/15MB/striped", 200, 15e6, 750e3, 3, 1, 0, ""},
	{"200/15MB/striped10silent", 200, 15e6, 750e3, 3, 1, 10, "silent"},
	{"1000/1MB", 1000, 1e6, 250e3, 5, 1, 0, ""},
	{"1000/1MB/33withholding", 1000, 1e6, 250e3, 5, 1, 33, "withholding"},
}

// uplinkModel gives each validator one FIFO uplink of 1 Gbit/s that also spends messageCost on each
// message. Downlinks and receive costs are unlimited.
type uplinkModel struct {
	*testCluster
	siteCount    int
	idleTimes    []time.Duration
	sentBytes    []int
	messageCount int
}

func newUplinkModel(cluster *testCluster, siteCount int) *uplinkModel {
	return &uplinkModel{testCluster: cluster, siteCount: siteCount, idleTimes: make([]time.Duration, len(cluster.nodes)), sentBytes: make([]int, len(cluster.nodes))}
}

func (m *uplinkModel) getLatency(sender, receiver int) time.Duration {
	if sender/5%m.siteCount != receiver/5%m.siteCount {
		return siteDelay
	}
	return localDelay
}

// transmitMessage returns the delay until the message arrives.
func (m *uplinkModel) transmitMessage(sender, receiver, size int) time.Duration {
	now := m.scheduler.GetTime()
	m.idleTimes[sender] = max(m.idleTimes[sender], now) + messageCost + time.Duration(size)*time.Second/DefaultUplinkBytesPerSecond
	m.sentBytes[sender] += size
	m.messageCount++
	return m.idleTimes[sender] - now + m.getLatency(sender, receiver)
}

// comparison accumulates the results of several blocks.
type comparison struct {
	quorumTimes, allTimes      []time.Duration
	totalBytes, maxUplinkBytes int
}

// recordBlock takes each honest receiver's completion time, measured from the last publication.
func (c *comparison) recordBlock(model *uplinkModel, completionTimes []time.Duration) {
	slices.Sort(completionTimes)
	c.quorumTimes = append(c.quorumTimes, completionTimes[min(2*len(model.nodes)/3, len(completionTimes))-1])
	c.allTimes = append(c.allTimes, slices.Max(completionTimes))
	c.maxUplinkBytes = max(c.maxUplinkBytes, slices.Max(model.sentBytes))
	for _, size := range model.sentBytes {
		c.totalBytes += size
	}
	clear(model.sentBytes)
}

func (c *comparison) reportMetrics(b *testing.B, model *uplinkModel) {
	receiptCount := float64(len(c.allTimes) * len(model.nodes))
	slices.Sort(c.quorumTimes)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(model.messageCount)/receiptCount, "messages/validator")
	b.ReportMetric(float64(c.totalBytes)/receiptCount/1e6, "MB/validator")
	b.ReportMetric(float64(c.maxUplinkBytes)/1e6, "MB-max-uplink")
	b.ReportMetric(float64(c.quorumTimes[len(c.quorumTimes)/2].Milliseconds()), "ms-quorum-median")
	b.ReportMetric(float64(slices.Max(c.quorumTimes).Milliseconds()), "ms-quorum-max")
	b.ReportMetric(float64(slices.Max(c.allTimes).Milliseconds()), "ms-all-max")
}

func BenchmarkModes(b *testing.B) {
	configs := []struct {
		name string
		Config
	}{
		{"direct", Config{Mode: ModeDirect}},
		{"tree", Config{Mode: ModeTree}},
		{"erasure32x2", Config{Mode: ModeErasure}},
		{"erasure32x1.5", Config{Mode: ModeErasure, ErasureExpansion: 1.5}},
		{"erasure8x2", Config{Mode: ModeErasure, ErasureRelayCount: 8}},
	}
	for _, s := range scenarios {
		for _, config := range configs {
			b.Run(s.name+"/"+config.name, func(b *testing.B) { s.runBlocks(b, config.Config) })
		}
	}
}

func (s scenario) runBlocks(b *testing.B, config Config) {
	cluster := newCluster(b, s.validatorCount, config)
	model, faulty := newUplinkModel(cluster, s.siteCount), types.NewBitmap(s.validatorCount)
	for _, index := range cluster.scheduler.Random.Perm(s.validatorCount)[:s.validatorCount*s.faultyPercent/100] {
		if faulty.Add(index); s.fault == "disconnected" {
			cluster.nodes[index].process.Stop()
		}
	}
	cluster.network.Intercept = func(message *simnet.Message) bool {
		if faulty.Contains(message.From.Label) {
			decoded, _ := decodeMessage(message.Payload)
			response, isResponse := decoded.(*responseMessage)
			if !isResponse || s.fault == "silent" {
				return false
			}
			message.Payload = (&responseMessage{key: response.key}).encode()
		}
		cluster.network.Deliver(*message, model.transmitMessage(message.From.Label, message.To.Label, len(message.Payload)))
		return false
	}
	var results comparison
	for height := types.Height(2); len(results.allTimes) < s.heightCount; height++ {
		if cluster.enterHeight(height, nil); !faulty.Contains(cluster.view.GetProposer(0)) {
			results.recordBlock(model, s.streamBlock(model, faulty))
		}
	}
	results.reportMetrics(b, model)
}

// streamBlock publishes one block in cutsPerBlock bursts, sends its proposal, and returns the completion times.
func (s scenario) streamBlock(model *uplinkModel, faulty types.Bitmap) (completionTimes []time.Duration) {
	var hashes []types.Hash
	partCount := max(cutsPerBlock, s.blockBytes/s.maxPartBytes)
	for index := range uint32(partCount) {
		if previousCut := (int(index) - 1) * cutsPerBlock / partCount; index == 0 || int(index)*cutsPerBlock/partCount > previousCut {
			model.scheduler.RunFor(cutInterval)
		}
		hashes = append(hashes, model.publishPart(0, index, s.blockBytes/partCount).Hash)
	}
	start, proposer := model.scheduler.GetTime(), model.view.GetProposer(0)
	var pending []*testNode
	for index, node := range model.nodes {
		if index == proposer || faulty.Contains(index) {
			continue
		}
		pending = append(pending, node)
		model.scheduler.Schedule(model.getLatency(proposer, index), func() {
			node.Fetch(model.view.GetHeight(), hashes, []transport.PeerID{model.nodes[proposer].self}, fetchDelay)
		})
	}
	isComplete := func() bool {
		for len(pending) > 0 && len(pending[0].arrivalTimes) == len(hashes) {
			lastTime := start
			for _, arrivalTime := range pending[0].arrivalTimes {
				lastTime = max(lastTime, arrivalTime)
			}
			completionTimes, pending = append(completionTimes, lastTime-start), pending[1:]
		}
		return len(pending) == 0
	}
	if !model.scheduler.RunUntil(5*time.Minute, isComplete) {
		model.Fatalf("%d validators lack a part of height %d", len(pending), model.view.GetHeight())
	}
	model.scheduler.RunFor(slices.Max(model.idleTimes) - model.scheduler.GetTime() + siteDelay)
	return completionTimes
}

// BenchmarkEntryNodeSpreading models the design in which a proposal lists only digests: every
// cutInterval each entry node sends its new batches to all validators. One firm's five nodes carry
// half of the traffic. The design is not implemented, so this has no loss and no certificates.
func BenchmarkEntryNodeSpreading(b *testing.B) {
	const busyNodeCount = 5
	for _, s := range []scenario{{validatorCount: 200, blockBytes: 1e6}, {validatorCount: 200, blockBytes: 15e6}, {validatorCount: 1000, blockBytes: 1e6}} {
		for _, entryCount := range []int{40, s.validatorCount} {
			b.Run(fmt.Sprintf("%d/%dMB/%dentries", s.validatorCount, s.blockBytes/1e6, entryCount), func(b *testing.B) {
				model := newUplinkModel(newCluster(b, s.validatorCount, Config{}), 1)
				completionTimes := make([]time.Duration, s.validatorCount)
				for range cutsPerBlock {
					model.scheduler.RunFor(cutInterval)
					clear(completionTimes)
					for entry := range entryCount {
						size := s.blockBytes / cutsPerBlock / 2 / (entryCount - busyNodeCount)
						if entry < busyNodeCount {
							size = s.blockBytes / cutsPerBlock / 2 / busyNodeCount
						}
						for distance := 1; distance < s.validatorCount; distance++ {
							receiver := (entry + distance) % s.validatorCount
							completionTimes[receiver] = max(completionTimes[receiver], model.transmitMessage(entry, receiver, size))
						}
					}
				}
				var results comparison
				results.recordBlock(model, completionTimes)
				results.reportMetrics(b, model)
			})
		}
	}
}
