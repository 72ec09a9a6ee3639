package mempool

import "time"

// minEchoWindowBytes is what a firm may always have on its way through the trees.
const minEchoWindowBytes = 160 << 10

// echoWindow keeps a firm's batches from queueing in congested links, where those of other firms would wait behind them. What
// is sent and has not come back is at most what came back in the last period. So the window grows while the trees take less than
// period, and shrinks while they take longer.
type echoWindow struct {
	pendingBytes int
	// recentBytes is a decaying sum of the acknowledged bytes, as of updateTime.
	recentBytes int
	updateTime  time.Duration
}

func (w *echoWindow) decay(now, period time.Duration) {
	w.recentBytes = int(float64(w.recentBytes) * float64(period) / float64(period+now-w.updateTime))
	w.updateTime = now
}

func (w *echoWindow) isOpen() bool { return w.pendingBytes < max(minEchoWindowBytes, w.recentBytes) }

// acknowledge takes a batch out of its firm's echoWindow once a tree or a slice has brought it.
func (e *entry) acknowledge() {
	if e.dispatch.isPending {
		e.dispatch.isPending = false
		e.queue.echoWindow.pendingBytes -= len(e.batch.Bytes)
		e.queue.echoWindow.recentBytes += len(e.batch.Bytes)
	}
}
