package evidencenet

import (
	"errors"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
)

func TestUnreadableLogIsNotTruncated(t *testing.T) {
	disk, recordCount := crashfs.New(), 0
	openTestLog := func() (*recordLog, error) {
		directory := modelchain.Must(openLogDirectory(&environment{config: Config{FS: disk, LogID: 1}}, "evidence"))
		return directory.openLog("pending", recordVisitor{visitRecord: func(recordLocation, []byte) error {
			recordCount++
			return nil
		}})
	}
	log := modelchain.Must(openTestLog())
	log.add([]byte("evidence"))
	modelchain.Must(0, log.close())

	disk.SetReadFault(func(string, int64, int64) error { return syscall.EIO })
	if _, err := openTestLog(); !errors.Is(err, syscall.EIO) {
		t.Errorf("openLog returned %v, expected %v", err, syscall.EIO)
	}
	disk.SetReadFault(nil)
	if modelchain.Must(openTestLog()); recordCount != 1 {
		t.Errorf("the log has %d records, expected 1", recordCount)
	}
}
