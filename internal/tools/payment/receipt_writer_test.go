package payment

import (
	"errors"
	"os"
	"path/filepath"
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

func TestReceiptIsNotMixedWithThatOfAnOverlappingRun(t *testing.T) {
	const receipt = `{"successor": 1}`
	path := filepath.Join(t.TempDir(), "1-0.json")
	otherRun, err := os.Create(path)
	if err := errors.Join(err, writeReceiptFile(path, []byte(receipt))); err != nil {
		t.Fatal(err)
	}
	_, err = otherRun.WriteString("{}")
	content, readErr := os.ReadFile(path)
	if err := errors.Join(err, readErr, otherRun.Close()); err != nil || string(content) != receipt {
		t.Errorf("the file holds %s with the error %v, expected %s", content, err, receipt)
	}
}
