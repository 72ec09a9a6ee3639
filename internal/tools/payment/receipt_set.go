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
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// setLockSuffix ends the name of the file whose lock orders the writers of a receipt set.
	setLockSuffix     = ".lock"
	setLockRetryDelay = 20 * time.Millisecond
	setLockTimeout    = 10 * time.Minute
)

// CheckReceiptSet fails if receipts of chainID cannot be added to the set at path, which need not exist.
func CheckReceiptSet(path string, chainID types.Hash) error {
	var set verify.ReceiptSetBuilder
	lock, err := lockAndReadSet(path, &set)
	if err != nil {
		return err
	}
	defer lock.Close()
	if setChainID := set.GetChainID(); setChainID != (types.Hash{}) && setChainID != chainID {
		return fmt.Errorf("the receipt set %s is of chain %s, expected %s; choose another name", path, setChainID, chainID)
	}
	return nil
}

// addToReceiptSet keeps the receipts that the file holds, so that neither an interrupted rerun nor another run loses any.
func addToReceiptSet(path string, set *verify.ReceiptSetBuilder) error {
	lock, err := lockAndReadSet(path, set)
	if err != nil {
		return err
	}
	defer lock.Close()
	return outputfile.Replace(path, 0o600, func(writer io.Writer) error {
		_, err := set.WriteTo(writer)
		return err
	})
}

// lockAndReadSet adds the receipts of the file at path to set. No other run changes the file until lock is closed.
func lockAndReadSet(path string, set *verify.ReceiptSetBuilder) (lock io.Closer, err error) {
	lockPath := outputfile.ResolveLinks(path) + setLockSuffix
	for deadline := time.Now().Add(setLockTimeout); ; time.Sleep(setLockRetryDelay) {
		if lock, err = (vfs.OS{}).Lock(lockPath); !errors.Is(err, vfs.ErrLocked) || time.Now().After(deadline) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(path)
	if err == nil && len(content) > 0 {
		err = set.AddEncodedSet(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("add to the receipt set %s: %w", path, err), lock.Close())
	}
	return lock, nil
}
