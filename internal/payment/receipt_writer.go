package payment

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxReceiptWorkers is low because file creation takes the lock of the directory.
const maxReceiptWorkers = 8

// receiptWriter writes receipts as they arrive, so that no proof stays in memory. A nil writer drops them.
type receiptWriter struct {
	directory string
	// slots has one element for each row that was submitted and is not written. So queue, which has the
	// same capacity, never blocks a callback of the client.
	slots   chan struct{}
	queue   chan client.Result
	workers errgroup.Group
}

// startReceiptWriter returns nil if directory is "".
func startReceiptWriter(directory string, slotCount int) *receiptWriter {
	if directory == "" {
		return nil
	}
	w := &receiptWriter{directory: directory, slots: make(chan struct{}, slotCount), queue: make(chan client.Result, slotCount)}
	for range min(runtime.GOMAXPROCS(0), maxReceiptWorkers) {
		w.workers.Go(w.drainQueue)
	}
	return w
}

// reserveSlot blocks until the queue has room for the result of one more row.
func (w *receiptWriter) reserveSlot() {
	if w != nil {
		w.slots <- struct{}{}
	}
}

// enqueueResult uses a reserved slot, and does not block.
func (w *receiptWriter) enqueueResult(result client.Result) {
	if w != nil {
		w.queue <- result
	}
}

// waitForFiles follows the last enqueueResult, and returns the first error of any worker.
func (w *receiptWriter) waitForFiles() error {
	if w == nil {
		return nil
	}
	close(w.queue)
	return w.workers.Wait()
}

// drainQueue keeps releasing slots after an error, so that a full disk does not stop the settlement.
func (w *receiptWriter) drainQueue() (err error) {
	for result := range w.queue {
		if err == nil && result.HasReceipt() {
			err = w.writeReceipt(&result)
		}
		<-w.slots
	}
	return err
}

func (w *receiptWriter) writeReceipt(result *client.Result) error {
	receipt, err := result.BuildReceiptFile()
	if err != nil {
		return err
	}
	return os.WriteFile(getReceiptPath(w.directory, getPosition(result)), receipt, 0o600)
}

// getReceiptPath returns HEIGHT-INDEX.json in directory, so that the receipts of different payment files
// never replace each other.
func getReceiptPath(directory string, position types.Position) string {
	return filepath.Join(directory, fmt.Sprintf("%d-%d.json", position.Height, position.Index))
}
