package bench

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// CostsFileName is the output file with the validators' work for each height.
const CostsFileName = "costs.csv"

const blocksMetric = "zuvaro_blocks_total"

// isCostMetric selects the node's counters, and the sums and counts of its histograms.
func isCostMetric(series string) bool {
	name, _, _ := strings.Cut(series, "{")
	return strings.HasPrefix(name, "zuvaro_") &&
		(strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_sum") || strings.HasSuffix(name, "_count"))
}

// writeCosts writes, over the validators that ran throughout, the mean and the maximum of each counter's
// increase for one height, and of each histogram's mean in milliseconds.
func (m *usageMonitor) writeCosts(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	valuesBySeries := map[string][]float64{}
	for _, usage := range m.usages {
		getIncrease := func(series string) float64 { return usage.last.counters[series] - usage.first.counters[series] }
		if usage.last.startTime > usage.first.startTime+1 || getIncrease(blocksMetric) == 0 {
			continue
		}
		for series := range usage.last.counters {
			switch {
			case strings.Contains(series, "_seconds_sum"):
				if count := getIncrease(strings.Replace(series, "_sum", "_count", 1)); count > 0 {
					name := strings.Replace(series, "_seconds_sum", "_mean_ms", 1)
					valuesBySeries[name] = append(valuesBySeries[name], 1000*getIncrease(series)/count)
				}
			case strings.Contains(series, "_total") && series != blocksMetric:
				name := strings.Replace(series, "_total", "_per_height", 1)
				valuesBySeries[name] = append(valuesBySeries[name], getIncrease(series)/getIncrease(blocksMetric))
			}
		}
	}
	var text strings.Builder
	text.WriteString("measure,validator_mean,validator_max\n")
	formatName := strings.NewReplacer("zuvaro_", "", `"`, "", ",", " ", "{", " ", "}", "")
	for _, series := range slices.Sorted(maps.Keys(valuesBySeries)) {
		values, sum := valuesBySeries[series], 0.0
		for _, value := range values {
			sum += value
		}
		if sum != 0 {
			fmt.Fprintf(&text, "%s,%.2f,%.2f\n", formatName.Replace(series), sum/float64(len(values)), slices.Max(values))
		}
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
