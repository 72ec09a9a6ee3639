package bench

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// UsageFileName is the output file with the validators' CPU time and resident size over time.
const UsageFileName = "usage.csv"

const (
	// scrapeInterval is the time in which every node is scraped once. A node that is killed by something
	// other than the run's fault schedule loses the CPU time since its last scrape.
	scrapeInterval = 10 * time.Second
	scrapeTimeout  = 2 * time.Second
)

// usageMonitor measures the validators' CPU time and memory through their metrics, so it also works for
// validators on other machines.
type usageMonitor struct {
	nodes      []devnet.Node
	httpClient *http.Client

	mutex       sync.Mutex
	usages      map[string]*nodeUsage
	maxRSSBytes uint64
	// sampleRows are the rows of the usage file, in order of time.
	sampleRows [][]string
	startTime  time.Time
}

type nodeUsage struct {
	first, last processSample
	sampleCount int
	cpuSeconds  float64
}

type processSample struct {
	cpuSeconds, rssBytes, startTime float64
	// counters holds the series that isCostMetric selects.
	counters map[string]float64
}

func newUsageMonitor(nodes []devnet.Node) *usageMonitor {
	transport := &http.Transport{DisableCompression: true, DisableKeepAlives: true}
	return &usageMonitor{
		nodes: nodes, usages: map[string]*nodeUsage{}, startTime: time.Now(),
		httpClient: &http.Client{Transport: transport, Timeout: scrapeTimeout},
	}
}

// monitorUsage scrapes one node after another, evenly spaced, until ctx ends.
func (m *usageMonitor) monitorUsage(ctx context.Context) {
	ticker := time.NewTicker(scrapeInterval / time.Duration(len(m.nodes)))
	defer ticker.Stop()
	var scrapes sync.WaitGroup
	defer scrapes.Wait()
	for index := 0; ; index++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			scrapes.Go(func() { m.scrapeNode(ctx, m.nodes[index%len(m.nodes)]) })
		}
	}
}

// scrapeNodes scrapes the nodes at once.
func (m *usageMonitor) scrapeNodes(ctx context.Context, nodes []devnet.Node) {
	var scrapes sync.WaitGroup
	for _, node := range nodes {
		scrapes.Go(func() { m.scrapeNode(ctx, node) })
	}
	scrapes.Wait()
}

// scrapeNode skips a node that does not answer; getTotals reports how many were measured.
func (m *usageMonitor) scrapeNode(ctx context.Context, node devnet.Node) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.MetricsAddress+"/metrics", nil)
	if err != nil {
		return
	}
	response, err := m.httpClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	sample := processSample{counters: map[string]float64{}}
	fields := map[string]*float64{
		"process_cpu_seconds_total": &sample.cpuSeconds, "process_resident_memory_bytes": &sample.rssBytes,
		"process_start_time_seconds": &sample.startTime,
	}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if name, value, _ := strings.Cut(lines.Text(), " "); fields[name] != nil {
			if *fields[name], err = strconv.ParseFloat(value, 64); err == nil {
				delete(fields, name)
			}
		} else if isCostMetric(name) {
			sample.counters[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	if len(fields) == 0 {
		m.addSample(node.Name, sample)
	}
}

func (m *usageMonitor) addSample(name string, sample processSample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.maxRSSBytes = max(m.maxRSSBytes, uint64(sample.rssBytes))
	usage := m.usages[name]
	switch {
	case usage == nil:
		usage = &nodeUsage{first: sample}
		m.usages[name] = usage
	case sample.startTime > usage.last.startTime+1: // Restarted; the kernel's start time jitters by a second.
		usage.cpuSeconds += sample.cpuSeconds
	case sample.cpuSeconds < usage.last.cpuSeconds: // Overtaken by a later scrape.
		return
	default:
		usage.cpuSeconds += sample.cpuSeconds - usage.last.cpuSeconds
	}
	usage.last = sample
	usage.sampleCount++
	m.sampleRows = append(m.sampleRows, []string{
		strconv.FormatFloat(time.Since(m.startTime).Seconds(), 'f', 1, 64), name,
		strconv.FormatFloat(usage.cpuSeconds, 'f', 2, 64), strconv.FormatFloat(sample.rssBytes, 'f', 0, 64),
	})
}

// writeSamples writes each validator's CPU time so far and its resident size, for every scrape.
func (m *usageMonitor) writeSamples(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return tablefile.WriteFile(path, []string{"second", "validator", "cpu_seconds", "rss_bytes"}, func(writer *tablefile.Writer) {
		for _, cells := range m.sampleRows {
			writer.WriteRow(cells...)
		}
	})
}

// getTotals returns the CPU time since each node's first scrape, the highest RSS, and the number of nodes
// with at least two samples.
func (m *usageMonitor) getTotals() (cpuSeconds float64, maxRSSBytes uint64, measuredCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, usage := range m.usages {
		cpuSeconds += usage.cpuSeconds
		if usage.sampleCount >= 2 {
			measuredCount++
		}
	}
	return cpuSeconds, m.maxRSSBytes, measuredCount
}

// getOwnCPUTime returns the user and system time of this process.
func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
