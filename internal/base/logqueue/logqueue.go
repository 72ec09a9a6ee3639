// Package logqueue keeps a blocked log output from blocking the goroutines that log.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedBytes holds about 20,000 lines.
	maxQueuedBytes = 4 << 20
	flushTimeout   = 2 * time.Second
)

// Writer passes each Write to Output in the background, in order, or drops it whole if the queue is full. It is thread-safe.
type Writer struct {
	Output io.Writer
	// OnDropped is called when Output has taken the lines before a gap. It may call Write.
	OnDropped func(lineCount int)

	mutex                     sync.Mutex
	lines                     [][]byte
	queuedBytes, droppedCount int
	// drained is nil unless drainQueue runs, which closes it.
	drained chan struct{}
}

// Write never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.lines, w.queuedBytes = append(w.lines, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(line), nil
}

func (w *Writer) drainQueue() {
	for lines, droppedCount := w.takeLines(); len(lines) > 0; lines, droppedCount = w.takeLines() {
		for _, line := range lines {
			_, _ = w.Output.Write(line) // No other output could report the error.
		}
		if droppedCount > 0 {
			w.OnDropped(droppedCount)
		}
	}
}

func (w *Writer) takeLines() (lines [][]byte, droppedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if lines, droppedCount = w.lines, w.droppedCount; len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	w.lines, w.queuedBytes, w.droppedCount = nil, 0, 0
	return lines, droppedCount
}

// Flush waits until Output has taken all lines, or for flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}
