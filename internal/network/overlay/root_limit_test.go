package overlay

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

// leaveAllParents makes every validator apply avoid to its parents, until none is left to try.
func (c *testCluster) leaveAllParents(avoid func(node *Overlay, tree Tree)) {
	for range 12 {
		for _, id := range c.ids {
			for tree := range Tree(TreeCount) {
				if !c.nodes[id].GetTopology().RootTrees.Contains(tree) {
					avoid(c.nodes[id], tree)
				}
			}
		}
		c.scheduler.RunFor(time.Second)
	}
}

func TestLateParentsAddAtMostOneRootToASite(t *testing.T) {
	cluster := newCluster(40, simnet.NewRegionalTopology(), locateInFourSites)
	cluster.leaveAllParents(func(node *Overlay, tree Tree) { node.AvoidLateParent(node.GetTopology().Parents[tree]) })
	if rootCount, _, _ := cluster.checkTrees(t); rootCount != rootsPerSite*simnet.SiteCount {
		t.Errorf("a tree has %d roots, expected %d", rootCount, rootsPerSite*simnet.SiteCount)
	}
	cluster.leaveAllParents(func(node *Overlay, tree Tree) { node.AvoidParent(node.GetTopology().Parents[tree]) })
	for _, id := range cluster.ids {
		if trees := cluster.nodes[id].GetTopology().RootTrees; trees != 1<<TreeCount-1 {
			t.Fatalf("a validator whose parents withhold everything is a root of the trees %b, expected all", trees)
		}
	}
}

func TestFurtherRootsMakeNoTreeIncomplete(t *testing.T) {
	cluster := newCluster(40, simnet.NewRegionalTopology(), locateInFourSites)
	for _, id := range cluster.ids {
		cluster.nodes[id].AvoidLateParent(cluster.nodes[id].GetTopology().Parents[0])
	}
	cluster.scheduler.RunFor(time.Second)
	for _, id := range cluster.ids {
		if trees := cluster.nodes[id].GetTopology().IncompleteTrees; trees != 0 {
			t.Fatalf("a validator with all links takes the trees %b for incomplete, expected none", trees)
		}
	}
}
