package payment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// setLockSuffix ends the name of the file whose lock orders the writers of a receipt set.
	setLockSuffix     = ".lock"
	setLockRetryDelay = 20 * time.Millisecond
	setLockTimeout    = 10 * time.Minute
)

// ReceiptSetFile is a receipt set on disk to which receipts can be added.
type ReceiptSetFile struct {
	path string
	// anchor caches its signature checks, so the second read of the file checks only new certificates.
	anchor *verify.Anchor
}

// OpenReceiptSet fails unless every receipt of the set at path verifies from anchor. The file need not exist.
func OpenReceiptSet(path string, anchor *verify.Anchor) (*ReceiptSetFile, error) {
	f := &ReceiptSetFile{path: path, anchor: anchor.WithCachingScheme()}
	lock, err := f.acquireLock()
	if err != nil {
		return nil, err
	}
	// A write replaces the file atomically, so other runs need not wait for this read.
	return f, errors.Join(lock.Close(), f.readReceipts(new(verify.ReceiptSetBuilder)))
}

// addReceipts keeps the receipts that the file holds, so that neither an interrupted rerun nor another run loses any.
func (f *ReceiptSetFile) addReceipts(set *verify.ReceiptSetBuilder) error {
	lock, err := f.acquireLock()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := f.readReceipts(set); err != nil {
		return err
	}
	return outputfile.Replace(f.path, 0o600, func(writer io.Writer) error {
		_, err := set.WriteTo(writer)
		return err
	})
}

// acquireLock waits for other runs. None changes the file until lock is closed.
func (f *ReceiptSetFile) acquireLock() (lock io.Closer, err error) {
	lockPath := outputfile.ResolveLinks(f.path) + setLockSuffix
	for deadline := time.Now().Add(setLockTimeout); ; time.Sleep(setLockRetryDelay) {
		if lock, err = (vfs.OS{}).Lock(lockPath); !errors.Is(err, vfs.ErrLocked) || time.Now().After(deadline) {
			return lock, err
		}
	}
}

// readReceipts verifies the receipts of the file, and adds them to set.
func (f *ReceiptSetFile) readReceipts(set *verify.ReceiptSetBuilder) error {
	content, err := os.ReadFile(f.path)
	if err == nil && len(content) > 0 {
		err = set.VerifyAndAddSet(f.anchor, content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("add to the receipt set %s: %w; choose another name", f.path, err)
	}
	return nil
}
