// Command meshbench measures the peer mesh and block dissemination alone, with one process for each
// validator on this machine. It has no consensus: every process changes height by the wall clock.
//
//	go run ./internal/testkit/meshbench -validators 200 -mode tree
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	validatorCount = flag.Int("validators", 20, "number of processes")
	modeName       = flag.String("mode", "", "broadcast mode")
	blockBytes     = flag.Int("block-bytes", 1_000_000, "bytes of each one-second block; 0 measures an idle mesh")
	partCount      = flag.Int("parts", 10, "parts of each block")
	heightCount    = flag.Int("heights", 10, "number of blocks")
	basePort       = flag.Int("base-port", 14000, "loopback port of the first process")
	startupPeriod  = flag.Duration("startup", 8*time.Second, "time for the mesh to form")
	workerIndex    = flag.Int("worker", -1, "internal: index of this process")
	launchTimeNs   = flag.Int64("launch-time", 0, "internal: Unix time of the launch, in nanoseconds")
)

// report is what one process prints.
type report struct {
	MeshTime, CPUTime time.Duration
	// CompletionTimes run from the publication of a block's last part to the arrival of all its parts.
	CompletionTimes                 []time.Duration
	ReceivedMessages, ReceivedBytes uint64
	maxResidentKiB                  int64
}

func main() {
	flag.Parse()
	run := runWorkers
	if *workerIndex >= 0 {
		run = runWorker
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func runWorkers() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	arguments := append(os.Args[1:], fmt.Sprint("-launch-time=", time.Now().UnixNano()))
	reports := make([]report, *validatorCount)
	group, ctx := errgroup.WithContext(context.Background())
	for index := range reports {
		group.Go(func() error {
			command := exec.CommandContext(ctx, executable, slices.Concat(arguments, []string{fmt.Sprint("-worker=", index)})...)
			command.Stderr = os.Stderr
			output, err := command.Output()
			if err != nil {
				return fmt.Errorf("worker %d: %w", index, err)
			}
			reports[index].maxResidentKiB = command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss
			return json.Unmarshal(output, &reports[index])
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return printSummary(reports)
}

func printSummary(reports []report) error {
	var total report
	for _, worker := range reports {
		total.MeshTime, total.maxResidentKiB = max(total.MeshTime, worker.MeshTime), max(total.maxResidentKiB, worker.maxResidentKiB)
		total.CPUTime += worker.CPUTime
		total.ReceivedMessages += worker.ReceivedMessages
		total.ReceivedBytes += worker.ReceivedBytes
		total.CompletionTimes = append(total.CompletionTimes, worker.CompletionTimes...)
	}
	sampleCount := float64(len(reports) * *heightCount)
	fmt.Printf("mesh complete after %v; max RSS %d MiB; for each validator and second: %.2f ms CPU, %.1f messages, %.2f MB\n",
		total.MeshTime.Round(time.Millisecond), total.maxResidentKiB>>10, total.CPUTime.Seconds()*1e3/sampleCount,
		float64(total.ReceivedMessages)/sampleCount, float64(total.ReceivedBytes)/1e6/sampleCount)
	if *blockBytes == 0 {
		return nil
	}
	times := slices.Sorted(slices.Values(total.CompletionTimes))
	if len(times) == 0 {
		return errors.New("no block was completed")
	}
	fmt.Printf("%d of %d blocks complete within their height; after the last part: p50 %v, p99 %v, max %v\n",
		len(times), (len(reports)-1)**heightCount, times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
	return nil
}
