package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type testCluster struct {
	scheduler *simnet.Scheduler
	nodes     map[transport.PeerID]*Overlay
	ids       []transport.PeerID
}

func newCluster(validatorCount int, topology *simnet.Topology, locate func(index int) simnet.Location) *testCluster {
	cluster := &testCluster{scheduler: simnet.NewScheduler(1), nodes: map[transport.PeerID]*Overlay{}}
	network, validators := cluster.scheduler.NewNetworkOn(topology), make([]types.Validator, validatorCount)
	for index := range validators {
		id, process := transport.PeerID(crypto.HashBytes(fmt.Append(nil, index))), cluster.scheduler.NewProcess()
		validators[index] = types.Validator{Name: fmt.Sprint("v", index), Firm: "firm", Power: 1, PublicKey: crypto.BLSPublicKey{byte(index), byte(index >> 8)}, NodeKey: id}
		endpoint := network.Attach(process, id)
		cluster.nodes[id], cluster.ids = New(Config{Loop: process.NewLoop(), Network: endpoint, Self: id}), append(cluster.ids, id)
		endpoint.Location, endpoint.Handlers[transport.Overlay] = locate(index), cluster.nodes[id].HandleMessage
	}
	view := &schedule.View{Validators: chaintest.Must(types.NewValidatorSet(validators))}
	for _, id := range cluster.ids {
		cluster.nodes[id].SetView(view)
	}
	cluster.scheduler.RunFor(900 * time.Millisecond)
	return cluster
}

// checkTrees checks that every parent knows its child, and returns the most roots of a tree, hops to a root and neighbours of a node.
func (c *testCluster) checkTrees(t *testing.T) (rootCount, depth, degree int) {
	for _, id := range c.ids {
		topology, neighbours := c.nodes[id].GetTopology(), map[transport.PeerID]bool{}
		for tree := range Tree(TreeCount) {
			hopCount := 0
			for child := id; !c.nodes[child].GetTopology().RootTrees.Contains(tree); hopCount++ {
				parent := c.nodes[child].GetTopology().Parents[tree]
				if !slices.Contains(c.nodes[parent].GetTopology().Children[tree], child) {
					t.Fatalf("a parent in tree %d does not send to its child", tree)
				}
				child = parent
			}
			for _, peer := range slices.Concat(topology.Roots[tree], topology.Children[tree], topology.Parents[tree:tree+1]) {
				neighbours[peer] = true
			}
			rootCount, depth = max(rootCount, len(topology.Roots[tree])), max(depth, hopCount)
		}
		degree = max(degree, len(neighbours))
	}
	return rootCount, depth, degree
}

func locateInFourSites(index int) simnet.Location {
	return simnet.Location{Site: index / 5 % simnet.SiteCount, Machine: index / 5}
}

func TestTreesHaveOneRootAtEachSiteAndFewLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct {
		validatorCount, expectedRootCount int
		topology                          *simnet.Topology
	}{{200, 4, simnet.NewGlobalTopology()}, {200, 1, simnet.NewLocalTopology()}, {600, 4, simnet.NewRegionalTopology()}} {
		rootCount, depth, degree := newCluster(test.validatorCount, test.topology, locateInFourSites).checkTrees(t)
		if rootCount != test.expectedRootCount || depth > 5 || degree > 60 {
			t.Errorf("%d validators have %d roots, %d hops and %d neighbours", test.validatorCount, rootCount, depth, degree)
		}
	}
}

func TestValidatorsThatAreAllFarApartStillHaveFewRoots(t *testing.T) {
	const validatorCount = 120
	topology := &simnet.Topology{UplinkBytesPerSecond: 1e9, RoundTrips: make([][]time.Duration, validatorCount)}
	for from := range validatorCount {
		for to := range validatorCount {
			topology.RoundTrips[from] = append(topology.RoundTrips[from], time.Duration(20+2*max(from-to, to-from))*time.Millisecond)
		}
	}
	cluster := newCluster(validatorCount, topology, func(index int) simnet.Location { return simnet.Location{Site: index, Machine: index} })
	if rootCount, _, _ := cluster.checkTrees(t); rootCount > maxSiteCount {
		t.Errorf("a tree has %d roots", rootCount)
	}
}

func TestAvoidedParentIsReplacedAndReturnsLater(t *testing.T) {
	cluster := newCluster(40, simnet.NewLocalTopology(), locateInFourSites)
	node := cluster.nodes[cluster.ids[slices.IndexFunc(cluster.ids, func(id transport.PeerID) bool { return cluster.nodes[id].GetTopology().RootTrees == 0 })]]
	parent := node.GetTopology().Parents[0]
	for _, duration := range []time.Duration{minAvoidance, 4 * minAvoidance} {
		node.AvoidParent(parent)
		node.ReportRelaying(parent)
		cluster.scheduler.RunFor(duration - time.Second)
		if cluster.checkTrees(t); slices.Contains(node.GetTopology().Parents[:], parent) {
			t.Fatalf("the parent was not avoided for %v", duration)
		}
		if cluster.scheduler.RunFor(3 * time.Second); node.GetTopology().Parents[0] != parent {
			t.Fatalf("the parent has not returned after %v", duration)
		}
	}
}

func TestSilentParentReturnsOnlyWithANewLink(t *testing.T) {
	cluster := newCluster(40, simnet.NewLocalTopology(), locateInFourSites)
	node := cluster.nodes[cluster.ids[slices.IndexFunc(cluster.ids, func(id transport.PeerID) bool { return cluster.nodes[id].GetTopology().RootTrees == 0 })]]
	parent := node.GetTopology().Parents[0]
	node.AvoidParent(parent)
	if cluster.scheduler.RunFor(2 * minAvoidance); node.GetTopology().Parents[0] == parent {
		t.Fatal("the silent parent was tried again")
	}
	node.HandleLinkChange(parent, true)
	if cluster.scheduler.RunFor(time.Second); node.GetTopology().Parents[0] != parent {
		t.Fatal("the parent has not returned with its new link")
	}
}

func TestSiteOfAbsentValidatorsHasOneRoot(t *testing.T) {
	cluster := newCluster(40, simnet.NewGlobalTopology(), locateInFourSites)
	observer := cluster.nodes[cluster.ids[0]]
	expectedCount, absent := len(observer.GetTopology().Roots[0]), types.NewBitmap(len(cluster.ids))
	for index := range cluster.ids {
		if locateInFourSites(index).Site == 1 {
			absent.Add(index)
		}
	}
	for _, id := range cluster.ids {
		cluster.nodes[id].SetView(&schedule.View{Validators: observer.view.Validators, Absent: absent})
	}
	if cluster.scheduler.RunFor(time.Second); len(observer.GetTopology().Roots[0]) != expectedCount {
		t.Errorf("tree 0 has %d other roots, expected %d", len(observer.GetTopology().Roots[0]), expectedCount)
	}
}

func TestClaimedRolesAreBounded(t *testing.T) {
	cluster := newCluster(200, simnet.NewGlobalTopology(), locateInFourSites)
	node := cluster.nodes[cluster.ids[0]]
	for _, id := range cluster.ids[1:] {
		node.HandleMessage(id, []byte{messageVersion, 0xff, 0xff})
	}
	cluster.scheduler.RunFor(50 * time.Millisecond)
	for tree, roots := range node.GetTopology().Roots {
		if children := node.GetTopology().Children[tree]; len(roots) != maxRootCount || len(children) > maxChildCount {
			t.Errorf("tree %d has %d roots and %d children", tree, len(roots), len(children))
		}
	}
}

func TestFalseChildrenDisplaceNoTrueChildAndAttractLittleTraffic(t *testing.T) {
	for name, topology := range map[string]*simnet.Topology{"local": simnet.NewLocalTopology(), "global": simnet.NewGlobalTopology()} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(200, topology, locateInFourSites)
			var honest, faulty []transport.PeerID
			for index, id := range cluster.ids {
				if index/5%3 == 2 {
					faulty = append(faulty, id)
				} else {
					honest = append(honest, id)
				}
			}
			countChildren := func() (count int) {
				for _, id := range honest {
					count += len(slices.Concat(cluster.nodes[id].GetTopology().Children[:]...))
				}
				return count
			}
			trueCount := countChildren()
			for _, id := range honest {
				for _, claimant := range faulty {
					cluster.nodes[id].HandleMessage(claimant, []byte{messageVersion, byte(cluster.nodes[claimant].GetTopology().RootTrees), 0xff})
				}
			}
			cluster.scheduler.RunFor(50 * time.Millisecond)
			if copyCount := float64(countChildren()-trueCount) / TreeCount / float64(len(honest)); copyCount > 6 {
				t.Errorf("a validator sends %.1f further copies of all batches, expected at most 6", copyCount)
			}
			cluster.checkTrees(t)
		})
	}
}

func TestFormerPeersLeaveNoEntry(t *testing.T) {
	cluster := newCluster(8, simnet.NewLocalTopology(), locateInFourSites)
	node := cluster.nodes[cluster.ids[0]]
	for index := range byte(100) {
		node.HandleLinkChange(transport.PeerID{index}, true)
		node.HandleLinkChange(transport.PeerID{index}, false)
	}
	cluster.scheduler.RunFor(time.Second)
	if cluster.checkTrees(t); len(node.peers) != 8 || len(node.peerIndexes) != 8 {
		t.Errorf("%d peers are listed and %d indexed, expected the 8 validators", len(node.peers), len(node.peerIndexes))
	}
}

// One site has half of the validators, and the others are spread over 39.
func TestEveryHonestChildIsAcceptedAtSitesOfUnequalSize(t *testing.T) {
	const validatorCount, siteCount = 200, 40
	topology := &simnet.Topology{UplinkBytesPerSecond: 1e9, RoundTrips: make([][]time.Duration, siteCount)}
	for from := range siteCount {
		topology.RoundTrips[from] = make([]time.Duration, siteCount)
		for to := range siteCount {
			topology.RoundTrips[from][to] = time.Duration(1+20*min(from, 1)+20*min(to, 1)) * time.Millisecond
		}
		topology.RoundTrips[from][from] = time.Millisecond
	}
	cluster := newCluster(validatorCount, topology, func(index int) simnet.Location {
		return simnet.Location{Site: index % 2 * (1 + index/2%(siteCount-1)), Machine: index}
	})
	for _, id := range cluster.ids {
		for tree, parent := range cluster.nodes[id].GetTopology().Parents {
			if relay := cluster.nodes[parent]; relay != nil && !slices.Contains(relay.GetTopology().Children[tree], id) {
				t.Errorf("a parent with %d children refuses an honest one in tree %d", len(relay.GetTopology().Children[tree]), tree)
			}
		}
	}
	if rootCount, _, _ := cluster.checkTrees(t); rootCount > maxSiteCount {
		t.Errorf("a tree has %d roots, expected at most %d", rootCount, maxSiteCount)
	}
}

func TestOnlyAParentsRefusalMovesAChildAndOnlyForItsPeriod(t *testing.T) {
	cluster := newCluster(40, simnet.NewLocalTopology(), locateInFourSites)
	node := cluster.nodes[cluster.ids[slices.IndexFunc(cluster.ids, func(id transport.PeerID) bool { return cluster.nodes[id].GetTopology().RootTrees == 0 })]]
	parents := node.GetTopology().Parents
	for _, id := range cluster.ids {
		if id != parents[0] {
			node.HandleMessage(id, []byte{refusalKind, 1})
		}
	}
	node.HandleMessage(parents[0], []byte{refusalKind, 1})
	cluster.scheduler.RunFor(time.Second)
	if moved := node.GetTopology(); moved.Parents[0] == parents[0] || moved.RootTrees != 0 || !slices.Equal(moved.Parents[1:], parents[1:]) {
		t.Fatal("expected another parent in tree 0, and in no other tree")
	}
	if cluster.scheduler.RunFor(refusalPeriod + time.Second); node.GetTopology().Parents != parents {
		t.Errorf("the parent has not returned after %v", refusalPeriod)
	}
}
