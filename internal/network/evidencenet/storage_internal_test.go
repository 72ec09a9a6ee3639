package evidencenet

import (
	"errors"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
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

func TestUndecodableRecordCountsAsDamageAndStopsNoStart(t *testing.T) {
	view := chaintest.NewFixture(chaintest.Options{}).NewState().GetView()
	valid := chaintest.NewEquivocation(view, 1)
	undecodable := valid
	undecodable.Contexts = &[2]types.Context{{ParentTime: types.MaxExactInteger + 1}}
	disk := crashfs.New()
	pending, _, err := openPendingLog(openTestDirectory(t, disk, types.ContextVersion2), nil)
	requireNoError(t, err)
	pending.addEvidence(&undecodable)
	pending.addEvidence(&valid)
	requireNoError(t, pending.log.close())
	pending, content, err := openPendingLog(openTestDirectory(t, disk, types.ContextVersion2), nil)
	requireNoError(t, err)
	if len(content.evidence) != 1 || content.evidence[0].GetCaseID() != valid.GetCaseID() || pending.damagedCount != 1 {
		t.Errorf("the start found %d entries and %d damaged records, expected the valid entry and 1", len(content.evidence), pending.damagedCount)
	}
}
