package payment

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxReceiptWorkers is low because file creation takes the lock of the directory.
const maxReceiptWorkers = 8

// receiptWriter writes receipts as they arrive, and then drops their proofs. A nil writer writes none.
type receiptWriter struct {
	// directory gets one file for each receipt, and setFile gets set at the end. Either may be unset.
	directory string
	setFile   *ReceiptSetFile
	set       verify.ReceiptSetBuilder
	// slots has one element for each row without a result, and for each repeat in queue: a repeat has a proof
	// of its own, of 800 bytes. Other results share the proof of their batch, and delay no payment.
	slots chan struct{}
	// queue has room for every row, so it never blocks a callback of the client.
	queue   chan client.Result
	workers errgroup.Group
	// numberedPaths has the path of each position whose usual file holds another proof.
	numberedPaths sync.Map
}

// startReceiptWriter returns nil if directory and setFile are unset.
func startReceiptWriter(directory string, setFile *ReceiptSetFile, rowCount, slotCount int) *receiptWriter {
	if directory == "" && setFile == nil {
		return nil
	}
	w := &receiptWriter{directory: directory, setFile: setFile, slots: make(chan struct{}, slotCount), queue: make(chan client.Result, rowCount)}
	for range min(runtime.GOMAXPROCS(0), maxReceiptWorkers) {
		w.workers.Go(w.drainQueue)
	}
	return w
}

// reserveSlot blocks until one more row may be submitted.
func (w *receiptWriter) reserveSlot() {
	if w != nil {
		w.slots <- struct{}{}
	}
}

// releaseSlot returns a reserved slot unused.
func (w *receiptWriter) releaseSlot() {
	if w != nil {
		<-w.slots
	}
}

// enqueueResult uses a reserved slot, and does not block.
func (w *receiptWriter) enqueueResult(result client.Result) {
	if w == nil {
		return
	}
	if w.queue <- result; !result.IsRepeat {
		<-w.slots
	}
}

// waitForFiles follows the last enqueueResult, and returns the first error of any worker.
func (w *receiptWriter) waitForFiles() error {
	if w == nil {
		return nil
	}
	close(w.queue)
	if err := w.workers.Wait(); err != nil || w.setFile == nil {
		return err
	}
	return w.setFile.addReceipts(&w.set)
}

// drainQueue keeps releasing slots after an error, so that a full disk does not stop the settlement.
func (w *receiptWriter) drainQueue() (err error) {
	for result := range w.queue {
		if err == nil && result.HasReceipt() {
			err = w.writeReceipt(&result)
		}
		if result.IsRepeat {
			<-w.slots
		}
	}
	return err
}

func (w *receiptWriter) writeReceipt(result *client.Result) error {
	if w.setFile != nil {
		if err := result.AddToReceiptSet(&w.set); err != nil || w.directory == "" {
			return err
		}
	}
	receipt, err := result.BuildReceiptFile()
	if err != nil {
		return err
	}
	position := getPosition(result)
	path := getReceiptPath(w.directory, position)
	// A receipt of another chain or branch can have the same position.
	for number := 2; ; number++ {
		if err := writeReceiptFile(path, receipt); !errors.Is(err, outputfile.ErrOtherContent) {
			return err
		}
		path = fmt.Sprintf("%s-%d.json", strings.TrimSuffix(getReceiptPath(w.directory, position), ".json"), number)
		w.numberedPaths.Store(position, path)
	}
}

// writeReceiptFile creates path without a sync. It replaces only the same receipt, or what a crash has left of a file.
func writeReceiptFile(path string, receipt []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_, err = file.Write(receipt)
		return errors.Join(err, file.Close())
	}
	existing, readErr := os.ReadFile(path)
	switch {
	case readErr != nil:
		return errors.Join(err, readErr)
	case bytes.Equal(existing, receipt):
		return nil
	case !json.Valid(existing):
		// Another run may still be writing to this file, so the receipt needs a new one.
		temporaryPath := filepath.Join(filepath.Dir(path), "."+rand.Text())
		if err = os.WriteFile(temporaryPath, receipt, 0o600); err == nil {
			err = os.Rename(temporaryPath, path)
		}
		return errors.Join(err, vfs.RemoveIfExists(vfs.OS{}, temporaryPath))
	}
	return outputfile.WriteProof(path, receipt, 0o600)
}

// getWrittenPath returns the file of the receipt of position.
func (w *receiptWriter) getWrittenPath(position types.Position) string {
	if path, isNumbered := w.numberedPaths.Load(position); isNumbered {
		return path.(string)
	}
	return getReceiptPath(w.directory, position)
}

// getReceiptPath returns HEIGHT-INDEX.json in directory, so that the receipts of different payment files
// never replace each other.
func getReceiptPath(directory string, position types.Position) string {
	return filepath.Join(directory, fmt.Sprintf("%d-%d.json", position.Height, position.Index))
}
