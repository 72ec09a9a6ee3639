// Command syncbench compares ways to make an append durable when many validators share one disk.
// Each writer repeats the pattern of one height: a block and a sync, then a commit record and a sync.
// journal/log-sync.md holds the results.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pageSize   = 4096
	sliceCount = 10
	commitSize = 3 * pageSize
)

var (
	directory   = flag.String("directory", os.TempDir(), "directory on the disk under test")
	writerCount = flag.Int("writers", 200, "number of concurrent writers")
	heightCount = flag.Int("heights", 5, "number of one-second heights for each strategy")
	blockSize   = flag.Int("block-bytes", 170*pageSize, "bytes in a block; a multiple of 40960")
)

// strategy is a set of options: fdatasync, fallocate, keepsize, zerofill, direct, dsync, stream, writebehind.
type strategy []string

func (s strategy) hasOption(option string) bool { return slices.Contains(s, option) }

func main() {
	flag.Parse()
	for _, argument := range flag.Args() {
		measureStrategy(strings.Split(argument, "+"))
	}
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func measureStrategy(options strategy) {
	root, err := os.MkdirTemp(*directory, "syncbench")
	checkError(err)
	data, err := unix.Mmap(-1, 0, *blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	checkError(err)
	_, _ = rand.Read(data)
	writers := make([]*writer, *writerCount)
	for index := range writers {
		writers[index] = createWriter(filepath.Join(root, fmt.Sprint(index)), options, data)
	}
	startCPU := getCPUTime()
	start := time.Now()
	var group sync.WaitGroup
	for _, w := range writers {
		group.Go(func() { w.writeHeights(start) })
	}
	group.Wait()
	cpuPerHeight := (getCPUTime() - startCPU) / time.Duration(*writerCount**heightCount)
	var blockLatencies, commitLatencies []time.Duration
	for _, w := range writers {
		blockLatencies = append(blockLatencies, w.blockLatencies...)
		commitLatencies = append(commitLatencies, w.commitLatencies...)
		checkError(w.file.Close())
	}
	fmt.Printf("%-48s block %s  commit %s  cpu %v\n", strings.Join(options, "+"),
		formatPercentiles(blockLatencies), formatPercentiles(commitLatencies), cpuPerHeight.Round(10*time.Microsecond))
	checkError(os.RemoveAll(root))
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	checkError(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// formatPercentiles reports p67, the latency at which a quorum has synced, and p99.
func formatPercentiles(latencies []time.Duration) string {
	slices.Sort(latencies)
	return fmt.Sprintf("p67 %6.1f p99 %6.1f ms",
		latencies[len(latencies)*67/100].Seconds()*1000, latencies[len(latencies)*99/100].Seconds()*1000)
}

type writer struct {
	file            *os.File
	options         strategy
	data            []byte
	offset          int64
	blockLatencies  []time.Duration
	commitLatencies []time.Duration
}

func createWriter(path string, options strategy, data []byte) *writer {
	flags := os.O_CREATE | os.O_RDWR
	if options.hasOption("direct") {
		flags |= unix.O_DIRECT
	}
	if options.hasOption("dsync") {
		flags |= unix.O_DSYNC
	}
	file, err := os.OpenFile(path, flags, 0o600) //nolint:gosec // The operator chooses the directory.
	checkError(err)
	w := &writer{file: file, options: options, data: data}
	fileSize := int64(*heightCount * (*blockSize + 2*commitSize))
	if options.hasOption("fallocate") {
		checkError(unix.Fallocate(int(file.Fd()), 0, 0, fileSize))
	}
	if options.hasOption("keepsize") {
		checkError(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, fileSize))
	}
	for options.hasOption("zerofill") && w.offset < fileSize {
		w.appendBytes(*blockSize)
	}
	w.offset = 0
	checkError(file.Sync())
	return w
}

func (w *writer) appendBytes(size int) {
	_, err := w.file.WriteAt(w.data[:size], w.offset)
	checkError(err)
	w.offset += int64(size)
}

func (w *writer) measureAppendAndSync(size int) time.Duration {
	start := time.Now()
	w.appendBytes(size)
	switch {
	case w.options.hasOption("dsync"):
	case w.options.hasOption("fdatasync"):
		checkError(unix.Fdatasync(int(w.file.Fd())))
	default:
		checkError(w.file.Sync())
	}
	return time.Since(start)
}

func (w *writer) writeHeights(start time.Time) {
	for height := range *heightCount {
		sleepUntil := func(offsetMs int) {
			time.Sleep(time.Until(start.Add(time.Duration(height*1000+offsetMs) * time.Millisecond)))
		}
		remainingSize := *blockSize
		for index := 0; w.options.hasOption("stream") && index < sliceCount-1; index++ {
			sleepUntil(index * 60)
			sliceSize := *blockSize / sliceCount
			w.appendBytes(sliceSize)
			remainingSize -= sliceSize
			if w.options.hasOption("writebehind") {
				checkError(unix.SyncFileRange(int(w.file.Fd()), w.offset-int64(sliceSize), int64(sliceSize), unix.SYNC_FILE_RANGE_WRITE))
			}
		}
		sleepUntil(600)
		w.blockLatencies = append(w.blockLatencies, w.measureAppendAndSync(remainingSize))
		sleepUntil(900)
		w.commitLatencies = append(w.commitLatencies, w.measureAppendAndSync(commitSize))
	}
}
