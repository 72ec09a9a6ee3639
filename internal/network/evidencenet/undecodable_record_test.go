package evidencenet

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
