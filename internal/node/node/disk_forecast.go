package node

import (
	"math"
	"sync"
	"time"
)

const (
	diskSampleInterval = time.Minute
	// maxDiskSamples spans a day, and so a whole cycle of load. Fewer than minDiskSamples give no forecast.
	minDiskSamples, maxDiskSamples = 10, 24*60 + 1
)

// diskForecast extrapolates the free space of the data disk. It is safe for concurrent use.
type diskForecast struct {
	mutex   sync.Mutex
	samples []diskSample
}

type diskSample struct {
	time           time.Time
	availableBytes uint64
	sizeBytes      uint64
}

// observeSample starts anew during a recovery, whose growth ends, and after the disk was resized.
func (f *diskForecast) observeSample(sample diskSample, isRecovering bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if count := len(f.samples); count == 0 || isRecovering || sample.sizeBytes != f.samples[0].sizeBytes {
		f.samples = []diskSample{sample}
	} else if sample.time.Sub(f.samples[count-1].time) >= diskSampleInterval {
		f.samples = append(f.samples[max(0, count+1-maxDiskSamples):], sample)
	}
}

// getDaysLeft returns the time until the disk is full, or infinity if it does not fill or the samples are too few.
func (f *diskForecast) getDaysLeft() float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.samples) < minDiskSamples {
		return math.Inf(1)
	}
	first, last := f.samples[0], f.samples[len(f.samples)-1]
	if last.availableBytes >= first.availableBytes {
		return math.Inf(1)
	}
	return last.time.Sub(first.time).Hours() / 24 * float64(last.availableBytes) / float64(first.availableBytes-last.availableBytes)
}
