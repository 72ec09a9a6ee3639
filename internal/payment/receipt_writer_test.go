package payment

import (
	"os"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

func TestRowWithoutReceiptReleasesItsSlotAndWritesNoFile(t *testing.T) {
	const slotCount = 2
	directory := t.TempDir()
	writer := startReceiptWriter(directory, slotCount)
	for range 10 * slotCount {
		writer.reserveSlot()
		writer.enqueueResult(client.Result{Status: client.StatusUnknown})
	}
	err := writer.waitForFiles()
	if files, _ := os.ReadDir(directory); err != nil || len(files) > 0 {
		t.Errorf("got the files %v and the error %v, expected neither", files, err)
	}
}
