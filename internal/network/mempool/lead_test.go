package mempool

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLeadOnSlowLinksFollowsTheSizeOfAShareAndTheWaitForData(t *testing.T) {
	cluster := newCluster(t, 4, 0)
	node := cluster.findRoot(0)
	claimSlowLinks := func() {
		node.config.Broadcast.ReportSlowUplink()
		cluster.scheduler.RunFor(time.Millisecond)
	}
	expectLead := func(cost types.Work, lead time.Duration) {
		t.Helper()
		hasHadLead := func(age time.Duration) bool {
			return node.newLeadTest()(&share{next: &entry{cost: cost, treeTime: node.getNow() - age}})
		}
		if !hasHadLead(lead) || (lead > 0 && hasHadLead(lead-1)) {
			t.Errorf("a bundle of cost %d has another lead than the expected %v", cost, lead)
		}
	}
	expectLead(smallShareCost+1, 0)
	claimSlowLinks()
	expectLead(smallShareCost+1, limits.SlowLinkLead)
	node.HandleDataWait(longDataWait)
	cluster.commitBlock()
	claimSlowLinks()
	expectLead(smallShareCost+1, 2*limits.SlowLinkLead)
	expectLead(smallShareCost, smallShareLead)
}
