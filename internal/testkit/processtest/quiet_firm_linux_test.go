package processtest

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	rpc "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// nodeMemoryLimitBytes is each node's RLIMIT_DATA: 1 GB, and about the reference window of one firm at its row limit.
	// A node that exceeds it exits.
	nodeMemoryLimitBytes = 1_500_000_000
	quietInterval        = 50 * time.Millisecond
	quietCallCount       = 120
	quietTimeout         = 10 * time.Second
)

// BenchmarkQuietFirm measures a firm that pays 20 times a second through the SDK and as often through SubmitBatch,
// and an evidence submitter, while another caller loads all four nodes. Each node has two threads. The strategies
// of one variant share a chain. Run it with -benchtime 1x.
func BenchmarkQuietFirm(b *testing.B) {
	for _, variant := range []string{"tls", "plain", "statements"} {
		b.Run(variant, func(b *testing.B) {
			options := devnettest.NewInitOptions(b, 4)
			options.Parameters, options.Overrides = types.NewDefaultParameters(), []string{fmt.Sprint("index.statements=", variant == "statements"), "metrics.enable_profiling=true"}
			if variant != "plain" {
				options.Hosts, options.BasePort = []string{"127.0.0.1"}, 23_400+os.Getpid()%100*12
			}
			cluster := devnettest.Start(b, options)
			for _, node := range cluster.Nodes {
				if err := unix.Prlimit(cluster.GetPID(node.Name), unix.RLIMIT_DATA, &unix.Rlimit{Cur: nodeMemoryLimitBytes, Max: nodeMemoryLimitBytes}, nil); err != nil {
					b.Fatal(err)
				}
			}
			history := commitLargeBlocks(b, cluster)
			for _, strategy := range listNoisyStrategies() {
				b.Run(strategy.name, func(b *testing.B) { measureQuietFirm(b, cluster, history, strategy) })
			}
		})
	}
}

// commitLargeBlocks commits about 80,000 rows in each of five blocks.
func commitLargeBlocks(b *testing.B, cluster *devnet.Devnet) *chainHistory {
	history, caller := new(chainHistory), newAPICaller(b.Context(), cluster, cluster.Nodes[0], 0, nil)
	for range 5 {
		var batches [20][]byte
		var responses [len(batches)]zuvarov1.SubmitBatchResponse
		var calls sync.WaitGroup
		height := caller.getHeight()
		for index := range batches {
			calls.Go(func() {
				batches[index] = caller.signBatch(height, types.MaxBatchTransfers)
				body := encodeMessage(&zuvarov1.SubmitBatchRequest{Batch: batches[index]})
				_ = proto.Unmarshal(caller.post(rpc.LedgerServiceSubmitBatchProcedure, caller.token, body), &responses[index])
			})
		}
		calls.Wait()
		position := responses[0].GetResult().GetOutcomes().GetFirstPosition()
		if position == nil {
			b.Fatal("a full batch was not committed")
		}
		history.Batches, history.Positions = append(history.Batches, batches[0]), append(history.Positions, position)
	}
	commit := new(zuvarov1.GetCommitResponse)
	_ = proto.Unmarshal(caller.post(rpc.ChainServiceGetCommitProcedure, "", encodeMessage(&zuvarov1.GetCommitRequest{IncludeProofFile: true})), commit)
	history.ProofFile = commit.ProofFile
	return history
}

func measureQuietFirm(b *testing.B, cluster *devnet.Devnet, history *chainHistory, strategy noisyStrategy) {
	ctx, cancel := context.WithCancel(b.Context())
	var measurements sync.WaitGroup
	defer cancel()
	var quietCallers, submitters []*apiCaller
	for _, node := range cluster.Nodes {
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", cluster.GetPID(node.Name)), []byte("5"), 0o600) // It resets VmHWM.
		quietCallers, submitters = append(quietCallers, newAPICaller(ctx, cluster, node, 1, nil)), append(submitters, newAPICaller(ctx, cluster, node, 1, nil))
	}
	defer startNoisyProcess(b, noisyJob{cluster.Directory, strategy.name, history})()
	time.Sleep(2 * time.Second) // The load builds up.
	time.AfterFunc(quietCallCount*quietInterval+quietTimeout, cancel)
	startTime, startCPUTime := time.Now(), getCPUTime(cluster)
	var plainLatencies, evidenceLatencies []time.Duration
	measurements.Go(func() {
		plainLatencies = measureCalls(quietCallCount, quietInterval, func(index int) bool {
			caller, response := quietCallers[index%len(quietCallers)], new(zuvarov1.SubmitBatchResponse)
			body := encodeMessage(&zuvarov1.SubmitBatchRequest{Batch: caller.signBatch(max(caller.getHeight(), 1)-1, 1)})
			return proto.Unmarshal(caller.post(rpc.LedgerServiceSubmitBatchProcedure, caller.token, body), response) == nil &&
				slices.Equal(response.GetResult().GetOutcomes().GetStatuses(), []byte{byte(types.StatusSettled)})
		})
	})
	measurements.Go(func() {
		bodies := [][]byte{encodeMessage(&zuvarov1.SubmitEvidenceRequest{ProofFiles: []string{history.ProofFile}}), history.encodeVotes(4)}
		evidenceLatencies = measureCalls(quietCallCount/10, 10*quietInterval, func(index int) bool {
			return submitters[index%len(submitters)].post(rpc.EvidenceServiceSubmitEvidenceProcedure, "", bodies[index/len(submitters)%len(bodies)]) != nil
		})
	})
	latencies := payQuietly(b, cluster, quietCallCount, quietInterval, quietTimeout)
	measurements.Wait()
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "sdk-p99-s")
	b.ReportMetric(plainLatencies[len(plainLatencies)*99/100].Seconds(), "call-p99-s")
	b.ReportMetric(slices.Max(evidenceLatencies).Seconds(), "evidence-max-s")
	b.ReportMetric(float64(getPeakMegabytes(b, cluster)), "peak-MiB")
	b.ReportMetric((getCPUTime(cluster)-startCPUTime).Seconds()/time.Since(startTime).Seconds()/float64(len(cluster.Nodes)), "node-cores")
	b.ReportMetric(chaintest.Must(strconv.ParseFloat(strings.Fields(string(chaintest.Must(os.ReadFile("/proc/loadavg"))))[0], 64)), "load")
}

// measureCalls starts a call every interval, and returns the sorted latencies. That of a failed call is quietTimeout.
func measureCalls(count int, interval time.Duration, call func(index int) (isSuccess bool)) []time.Duration {
	latencies, startTime := make([]time.Duration, count), time.Now()
	var calls sync.WaitGroup
	for index := range count {
		calls.Go(func() {
			dueTime := startTime.Add(time.Duration(index) * interval)
			_ = wait.ForDelay(context.Background(), time.Until(dueTime))
			if latencies[index] = quietTimeout; call(index) {
				latencies[index] = time.Since(dueTime)
			}
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

// getPeakMegabytes returns the highest resident size of any node.
func getPeakMegabytes(b *testing.B, cluster *devnet.Devnet) (peak int) {
	for _, node := range cluster.Nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.GetPID(node.Name)))
		match := regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)
		if match == nil {
			b.Fatalf("%s has exited:\n%s", node.Name, cluster.ReadLogTail(node.Name))
		}
		peak = max(peak, chaintest.Must(strconv.Atoi(string(match[1])))>>10)
	}
	return peak
}

// getCPUTime returns the user and system time of all nodes.
func getCPUTime(cluster *devnet.Devnet) (total time.Duration) {
	const userTimeIndex, clockTick = 13, 10 * time.Millisecond
	for _, node := range cluster.Nodes {
		if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", cluster.GetPID(node.Name))); err == nil {
			for _, field := range strings.Fields(string(stat))[userTimeIndex : userTimeIndex+2] {
				total += time.Duration(chaintest.Must(strconv.Atoi(field))) * clockTick
			}
		}
	}
	return total
}
