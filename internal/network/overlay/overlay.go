// Package overlay arranges the validators in relay trees that follow the measured round trips.
//
// In each tree the validators have a fixed rank, and each chooses as its parent a near validator of a better rank.
// A validator that finds none is a root, and tells everyone. So a tree has one root at each site and one entry into
// each machine, no cycle, and needs no agreement. Only speed depends on it. See journal/data-path.md.
package overlay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
)

// TreeCount trees share the traffic. A validator has children at other machines in about one of them.
const TreeCount = 6

const (
	// minUpdateInterval coalesces the changes of links and roles.
	minUpdateInterval = 20 * time.Millisecond
	// refreshInterval is the period at which round trips are read again, and one peer is told this node's roles again.
	refreshInterval = time.Second
	// In a set above transport.MaxDirectFanout, whose links are mostly idle, only every largeSetRefreshFactor-th refresh tells a peer.
	largeSetRefreshFactor = 16
	// refusalPeriod is how long a node stays away from a parent that has refused it in a tree.
	refusalPeriod = 5 * time.Minute
)

// Tree is the index of a tree.
type Tree uint8

// Add returns the tree that is offset after t.
func (t Tree) Add(offset int) Tree { return Tree((int(t) + offset) % TreeCount) }

// TreeSet is a set of trees.
type TreeSet uint8

// Contains reports whether tree is in the set.
func (s TreeSet) Contains(tree Tree) bool { return s&(1<<tree) != 0 }

// Add puts tree into the set.
func (s *TreeSet) Add(tree Tree) { *s |= 1 << tree }

// Remove takes tree out of the set.
func (s *TreeSet) Remove(tree Tree) { *s &^= 1 << tree }

// Topology is a node's neighbours at one time. It is immutable.
type Topology struct {
	// RootTrees holds the trees in which this node is a root.
	RootTrees TreeSet
	// Parents holds the zero PeerID for a tree in which this node is a root, and in a follower.
	Parents [TreeCount]transport.PeerID
	// ParentTimes holds the monotonic times at which the parents were chosen.
	ParentTimes [TreeCount]time.Duration
	Children    [TreeCount][]transport.PeerID
	// Roots holds the other nodes that are roots.
	Roots [TreeCount][]transport.PeerID
	// PlausibleRoots and DoubtfulRoots divide Roots, and keep their order by rank.
	PlausibleRoots, DoubtfulRoots [TreeCount][]transport.PeerID
	// IncompleteTrees holds the trees whose Roots probably lack one.
	IncompleteTrees TreeSet
	// IsLagging says that this node has asked its site for no children but those that lag too.
	IsLagging bool
	// SiteRoundTrip is the longest round trip to a peer that counts as being at this node's site.
	SiteRoundTrip time.Duration

	// fullTrees holds the trees in which this node has more claimants than it accepts.
	fullTrees TreeSet
}

// IsValidator reports whether the node is in the trees.
func (t *Topology) IsValidator() bool {
	return t.RootTrees.Contains(0) || t.Parents[0] != transport.PeerID{}
}

// Config holds the dependencies of an Overlay.
type Config struct {
	Loop    eventloop.Loop
	Network transport.Network
	Self    transport.PeerID
}

// Overlay maintains the Topology of one node. All methods are thread-safe.
type Overlay struct {
	config   Config
	topology atomic.Pointer[Topology]
	counters counters

	view *schedule.View
	// ranking lists the indexes of the validators in the order of their ranks in tree 0.
	ranking []int
	// validators holds the peer of each index.
	validators []*peer
	// peers lists the validators and the linked followers in a deterministic order, and peerIndexes indexes it.
	peers       []*peer
	peerIndexes map[transport.PeerID]*peer

	isDetached        bool
	isUpdateScheduled bool
	nextUpdateTime    time.Duration
	lagEndTime        time.Duration
	// refreshedCount of the refreshCount refreshes have told a peer.
	refreshCount, refreshedCount int
	announcementBudget           ratelimit.Bucket
	isAnnouncementScheduled      bool
}

type peer struct {
	id transport.PeerID
	// received is what the peer has last said of itself, and sent what this node has last told it.
	received, sent roles
	roundTrip      time.Duration
	isConnected    bool
	avoidance      avoidance
	// refusedTrees holds the trees in which this node has refused the peer, and refusalEndTimes is for the peer's refusals of this node.
	refusedTrees    TreeSet
	refusalEndTimes [TreeCount]time.Duration
}

// New returns an overlay that has no neighbour until the first SetView.
func New(config Config) *Overlay {
	o := &Overlay{config: config, peerIndexes: map[transport.PeerID]*peer{}}
	o.topology.Store(new(Topology))
	config.Loop.PostAfter(refreshInterval, o.refreshTopology)
	return o
}

// GetTopology returns the current neighbours.
func (o *Overlay) GetTopology() *Topology { return o.topology.Load() }

// IsAtSite reports whether peer is linked and at this node's site.
func (o *Overlay) IsAtSite(peer transport.PeerID) bool {
	roundTrip, isConnected := o.config.Network.GetRoundTrip(peer)
	return isConnected && roundTrip <= o.GetTopology().SiteRoundTrip
}

// IsOnMachine reports whether peer is linked, and so near that its link does not use this machine's uplink.
func (o *Overlay) IsOnMachine(peer transport.PeerID) bool {
	roundTrip, isConnected := o.config.Network.GetRoundTrip(peer)
	return isConnected && roundTrip <= machineRoundTrip
}

// SetView follows the validator set, and who is absent or convicted.
func (o *Overlay) SetView(view *schedule.View) {
	o.config.Loop.Post(func() {
		previous := o.view
		o.view = view
		if previous == nil || previous.Validators.GetHash() != view.Validators.GetHash() {
			o.ranking, o.validators = rankValidators(view.Validators), nil
			for _, validator := range view.Validators.GetValidators() {
				member := o.getPeer(validator.NodeKey)
				o.validators, member.refusalEndTimes = append(o.validators, member), [TreeCount]time.Duration{}
			}
			o.updateTopology()
		} else if !slices.Equal(previous.Absent, view.Absent) || !slices.Equal(previous.Excluded, view.Excluded) {
			o.scheduleUpdate()
		}
	})
}

// HandleLinkChange reports that the link to id went up or down. Roles do not outlive a link.
func (o *Overlay) HandleLinkChange(id transport.PeerID, isUp bool) {
	o.config.Loop.Post(func() {
		changed := o.getPeer(id)
		if changed.sent = (roles{}); !isUp {
			changed.received = roles{}
		} else {
			changed.avoidance.silenceEndTime = 0
		}
		o.scheduleUpdate()
	})
}

func (o *Overlay) isLargeSet() bool { return len(o.ranking) > transport.MaxDirectFanout }

func (o *Overlay) getPeer(id transport.PeerID) *peer {
	if o.peerIndexes[id] == nil {
		o.peerIndexes[id] = &peer{id: id}
		o.peers = append(o.peers, o.peerIndexes[id])
	}
	return o.peerIndexes[id]
}

// forgetUnlinkedPeers removes the former followers and validators.
func (o *Overlay) forgetUnlinkedPeers(now time.Duration) {
	o.peers = slices.DeleteFunc(o.peers, func(each *peer) bool {
		if each.isConnected || each.avoidance.isActive(now) {
			return false
		}
		_, isValidator := o.view.Validators.FindNodeKey(each.id)
		if !isValidator {
			delete(o.peerIndexes, each.id)
		}
		return !isValidator
	})
}

func (o *Overlay) scheduleUpdate() {
	if o.isUpdateScheduled {
		return
	}
	o.isUpdateScheduled = true
	o.config.Loop.PostAfter(max(o.nextUpdateTime-o.config.Loop.GetMonotonicTime(), 0), func() {
		o.isUpdateScheduled = false
		o.updateTopology()
	})
}

// refreshTopology repairs a lost message, and gives the kernel a round trip to measure on a quiet link.
func (o *Overlay) refreshTopology() {
	o.config.Loop.PostAfter(refreshInterval, o.refreshTopology)
	if o.updateTopology(); o.view == nil {
		return
	}
	if o.refreshCount++; o.isLargeSet() && (o.refreshCount+int(o.config.Self[2]))%largeSetRefreshFactor != 0 {
		return
	}
	o.refreshedCount++
	if next := o.peers[(o.refreshedCount+int(o.config.Self[0])<<8+int(o.config.Self[1]))%len(o.peers)]; next.isConnected {
		o.sendRoles(next, next.sent)
	}
}

func (o *Overlay) updateTopology() {
	if o.view == nil {
		return
	}
	now := o.config.Loop.GetMonotonicTime()
	// An update visits every peer.
	o.nextUpdateTime = now + max(minUpdateInterval, minUpdateInterval*time.Duration(len(o.ranking))/transport.MaxDirectFanout)
	for _, each := range o.peers {
		each.roundTrip, each.isConnected = o.config.Network.GetRoundTrip(each.id)
	}
	o.forgetUnlinkedPeers(now)
	previous, next := o.GetTopology(), &Topology{SiteRoundTrip: o.getSiteRoundTrip(), IsLagging: now < o.lagEndTime || o.isDetached}
	classes := o.listDistanceClasses(next.SiteRoundTrip)
	for tree := range Tree(TreeCount) {
		o.selectNeighbours(next, tree, now)
		next.PlausibleRoots[tree], next.DoubtfulRoots[tree] = o.splitRoots(next.Roots[tree], classes)
		if next.ParentTimes[tree] = previous.ParentTimes[tree]; next.Parents[tree] != previous.Parents[tree] {
			next.ParentTimes[tree] = now
			o.counters.parentChanges.Add(1)
		}
	}
	next.IncompleteTrees = o.findIncompleteTrees(next)
	o.topology.Store(next)
	o.announceRoles(next, now)
}
