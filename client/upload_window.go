package client

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// targetUploadTime is how long the bytes of a full window take to be answered.
	targetUploadTime = 2 * time.Second
	// The firms of a client start with initialUploadBytes together, and each always has minUploadBytes.
	initialUploadBytes, minUploadBytes = 32 << 10, 8 << 10
	// initialUploadRate, in bytes a second, is assumed until an answer shows another.
	initialUploadRate = 256 << 10
	// maxUploadGrowth bounds the growth in one round trip, because a traffic shaper lets a first burst pass.
	maxUploadGrowth = 8
	// maxUploadAllowance bounds the silence that a low rate excuses.
	maxUploadAllowance = 4 * targetUploadTime
	// typicalRowBytes estimates the size of a row in a request.
	typicalRowBytes = 64
)

// uploadWindow measures the rate at which the bytes of one firm's requests are answered, and limits the unanswered ones
// to targetUploadTime of it. It sees only answers, so a slow link, proxy or node are alike. See journal/sdk-flow-control.md.
type uploadWindow struct {
	uplink *uplink

	mutex                              sync.Mutex
	limit, pendingBytes, answeredBytes int64
	bytesPerSecond                     float64
	// wasPrompt describes the latest answer. pauseEndTime is when a slow answer last followed a prompt one.
	wasPrompt    bool
	pauseEndTime time.Time
}

// upload is one request in an uploadWindow.
type upload struct {
	window    *uploadWindow
	startTime time.Time
	// allowance is twice the time that the request and those before it take at the measured rate.
	allowance time.Duration
	// fillsWindow says that enough bytes were pending for the answer to show a fall of the rate.
	fillsWindow          bool
	earlierAnsweredBytes int64
	// byteCount is 0 after the release. It requires the window's mutex.
	byteCount int64
}

func (w *uploadWindow) getUsage() (pendingBytes, limit int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.pendingBytes, w.limit
}

// startUpload does not wait. The caller must release the result.
func (w *uploadWindow) startUpload(byteCount int) *upload {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingBytes += int64(byteCount)
	seconds := min(2*float64(w.pendingBytes)/w.bytesPerSecond, maxUploadAllowance.Seconds())
	u := &upload{
		window: w, startTime: time.Now(), allowance: time.Duration(seconds * float64(time.Second)),
		fillsWindow: w.pendingBytes >= w.limit/4, earlierAnsweredBytes: w.answeredBytes, byteCount: int64(byteCount),
	}
	w.uplink.deadline.advanceTo(u.startTime.Add(u.allowance))
	w.uplink.pendingBytes.Add(int64(byteCount))
	return u
}

// recordAnswer releases the upload, and adapts the window to the bytes that were answered meanwhile. Only the first
// call counts. roundTrip is that of the node which answered.
func (u *upload) recordAnswer(roundTrip time.Duration) {
	w := u.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if u.byteCount == 0 {
		return
	}
	w.uplink.pendingBytes.Add(-u.byteCount)
	w.uplink.answeredBytes.Add(u.byteCount)
	w.pendingBytes, w.answeredBytes, u.byteCount = w.pendingBytes-u.byteCount, w.answeredBytes+u.byteCount, 0
	byteCount, duration := float64(w.answeredBytes-u.earlierAnsweredBytes), max(time.Since(u.startTime), time.Microsecond)
	limit := int64(byteCount * min(targetUploadTime.Seconds()/duration.Seconds(), maxUploadGrowth))
	isSlow := duration > targetUploadTime && byteCount >= minUploadBytes/4
	// After a pause of the nodes, the late answers arrive together. On a slow link, further ones follow.
	if isSlow && w.wasPrompt {
		w.pauseEndTime = time.Now()
	}
	if w.wasPrompt = duration <= probeInterval+2*roundTrip; isSlow && time.Since(w.pauseEndTime) < probeInterval {
		return
	}
	if limit > w.limit || isSlow {
		w.limit = max(limit, w.limit/2, minUploadBytes)
	}
	if rate := byteCount / max(duration-roundTrip, duration/2).Seconds(); rate > w.bytesPerSecond || isSlow || u.fillsWindow {
		w.bytesPerSecond = rate
	}
}

// releaseBytes ends an upload that may have no answer. If that was due long ago, the window halves.
func (u *upload) releaseBytes() {
	w := u.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if u.byteCount >= minUploadBytes/4 && time.Since(u.startTime) > max(targetUploadTime, u.allowance) {
		w.limit = max(min(w.limit, w.pendingBytes)/2, minUploadBytes)
		w.bytesPerSecond = min(w.bytesPerSecond, float64(w.limit)/targetUploadTime.Seconds())
	}
	w.uplink.pendingBytes.Add(-u.byteCount)
	w.pendingBytes, u.byteCount = w.pendingBytes-u.byteCount, 0
}

// uplink sums the uploads of all firms of a client.
type uplink struct {
	// deadline is when the allowance of every upload has ended.
	deadline                    latestTime
	pendingBytes, answeredBytes atomic.Int64
	// samples has answeredBytes at each of the latest calls of getProbeDelay.
	samples []int64
}

// getProbeDelay returns how long the uploads may delay a probe, and whether the link is too slow for frequent ones.
// The monitor calls it once in each probeInterval. One slow node
// lowers the rate of its firm's window, so the bytes that all nodes have just answered bound the result.
func (l *uplink) getProbeDelay() (delay time.Duration, isLinkFull bool) {
	const sampleCount = int(targetUploadTime / probeInterval)
	l.samples = append(l.samples[max(len(l.samples)-sampleCount, 0):], l.answeredBytes.Load())
	delay = max(time.Until(l.deadline.getTime()), 0)
	if rate := float64(l.samples[len(l.samples)-1]-l.samples[0]) / targetUploadTime.Seconds(); rate >= initialUploadRate {
		return min(delay, time.Duration(2*float64(l.pendingBytes.Load())/rate*float64(time.Second))), false
	}
	return delay, delay > slowProbeFactor*probeInterval
}

// latestTime holds the latest of the times that it was given. It is safe for concurrent use.
type latestTime struct{ value atomic.Pointer[time.Time] }

func (l *latestTime) advanceTo(value time.Time) {
	for {
		if current := l.value.Load(); (current != nil && !value.After(*current)) || l.value.CompareAndSwap(current, &value) {
			return
		}
	}
}

func (l *latestTime) getTime() time.Time {
	if value := l.value.Load(); value != nil {
		return *value
	}
	return time.Time{}
}
