package signermark

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestMarkIsUsedWithoutStatxAndAfterAKernelUpgrade(t *testing.T) {
	directory := t.TempDir()
	statx = func(int, string, int, int, *unix.Statx_t) error { return unix.ENOSYS }
	defer func() { statx = unix.Statx }()
	signHeights(directory, 5, 6)
	oldErr := checkRecordAt(directory, 6)
	statx = unix.Statx
	if newErr := checkRecordAt(directory, 6); oldErr != nil || newErr != nil {
		t.Errorf("the errors without and with statx are %v and %v, expected none", oldErr, newErr)
	}
}
