package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// findAnnouncer returns a node that is no coming proposer, and is an announcer if isAnnouncer.
func (c *testCluster) findAnnouncer(isAnnouncer bool) *testNode {
	for _, node := range c.nodes {
		if !slices.Contains(node.proposers, node.endpoint.ID) && (node.audit.adoption.allowances[node.endpoint.ID] != nil) == isAnnouncer {
			return node
		}
	}
	c.Fatalf("no node has isAnnouncer = %t", isAnnouncer)
	return nil
}

// checkOmissionWithStarvedVoter lets a relay show a bundle of rowCount rows to all voters but one, and commits an empty block.
func checkOmissionWithStarvedVoter(t *testing.T, rowCount int) error {
	cluster, bundles := newAuditingCluster(t, 0), encodeBundles(newBundles(1, 0, 0, 1, rowCount)...)
	for offset := 2; offset <= voterCount; offset++ {
		cluster.getNode(offset).HandlePooledBundles(transport.PeerID{9}, 0, bundles)
	}
	cluster.runInterval()
	return cluster.checkOmissionReports()
}

func TestStarvedVoterAdoptsAnAnnouncedBundle(t *testing.T) {
	if err := checkOmissionWithStarvedVoter(t, 50); err != nil {
		t.Error(err)
	}
}

func TestStarvedVoterReportsTheOmissionOfALargeBundle(t *testing.T) {
	knownissue.ExpectFailure(t, "starved-voter-lets-censor-escape", checkOmissionWithStarvedVoter(t, 1000))
}

// The sender offers the voters, and not the proposer, bundles of several firms, which are too young for their own passes.
func TestFaultyAnnouncerGainsOnlyItsAllowanceAndNoReport(t *testing.T) {
	for isAnnouncer, expectedCount := range map[bool]uint64{true: maxAnnouncedCount, false: 0} {
		cluster := newCluster(t, 16, 0)
		cluster.commitBlock()
		sender := cluster.findAnnouncer(isAnnouncer)
		var voters []transport.PeerID
		for offset := 1; offset < len(cluster.nodes); offset++ {
			voters = append(voters, cluster.getNode(offset).endpoint.ID)
		}
		for firm := range types.FirmID(maxAnnouncedCount + 2) {
			cluster.scheduler.Schedule(450*time.Millisecond+time.Duration(firm)*20*time.Millisecond, func() {
				sender.broadcast.OfferBundles(voters, encodeBundles(newBundles(firm, 0, 0, 1, 1)...))
			})
		}
		block := cluster.buildBlock()
		for _, node := range cluster.nodes {
			if count := node.statistics.OfferedBundles; node != sender && node != cluster.getNode(0) && count != expectedCount {
				t.Errorf("a voter has offered %d bundles, expected %d with isAnnouncer = %t", count, expectedCount, isAnnouncer)
			}
		}
		cluster.expectReports(0, block...)
	}
}
