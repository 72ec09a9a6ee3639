package payment

import (
	"os"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

func TestRowWithoutReceiptReleasesItsSlotAndWritesNoFile(t *testing.T) {
	const rowCount, slotCount = 20, 2
	directory := t.TempDir()
	writer := startReceiptWriter(directory, nil, rowCount, slotCount)
	for index := range rowCount {
		writer.reserveSlot()
		writer.enqueueResult(client.Result{Status: client.StatusUnknown, IsRepeat: index%2 == 0})
	}
	err := writer.waitForFiles()
	if files, _ := os.ReadDir(directory); err != nil || len(files) > 0 {
		t.Errorf("got the files %v and the error %v, expected neither", files, err)
	}
}

func TestOnlyAnUnwrittenRepeatKeepsItsSlot(t *testing.T) {
	writer := &receiptWriter{slots: make(chan struct{}, 3), queue: make(chan client.Result, 3)} // It has no workers.
	for _, isRepeat := range []bool{false, true, false} {
		writer.reserveSlot()
		writer.enqueueResult(client.Result{IsRepeat: isRepeat})
	}
	if len(writer.slots) != 1 {
		t.Errorf("%d slots are in use, expected 1", len(writer.slots))
	}
}
