package overlay

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// A message is: version | the sender's rootTrees, with laggingBit | the trees in which the sender is the receiver's child.
// A refusal is: refusalKind | the trees in which the sender does not accept the receiver as its child. Release 0.3.0 ignores it.
const (
	messageVersion = 1
	messageBytes   = 3
	refusalKind    = 2
	refusalBytes   = 2
)

// A new root of a large set tells one further peer in each announcementCost, in bursts of announcementPeriod. An entry node
// that it has not told yet uses another tree.
const announcementCost, announcementPeriod = 5 * time.Millisecond, 100 * time.Millisecond

// roles is what a node is to one of its peers.
type roles struct {
	rootTrees, childTrees TreeSet
	isLagging             bool
}

// HandleMessage receives a message of the transport.Overlay channel.
func (o *Overlay) HandleMessage(id transport.PeerID, payload []byte) {
	if len(payload) == refusalBytes && payload[0] == refusalKind {
		o.config.Loop.Post(func() { o.handleRefusal(id, TreeSet(payload[1])) })
	}
	if len(payload) != messageBytes || payload[0] != messageVersion {
		return
	}
	// The link limits the rate of these messages.
	o.config.Loop.Post(func() {
		if sender, received := o.getPeer(id), (roles{TreeSet(payload[1] &^ laggingBit), TreeSet(payload[2]), payload[1]&laggingBit != 0}); sender.received != received {
			sender.received, sender.refusedTrees = received, sender.refusedTrees&received.childTrees
			o.scheduleUpdate()
		} else {
			o.sendRefusal(sender) // The peer repeats its claim, so it has lost the first.
		}
	})
}

// handleRefusal makes this node choose another parent in those of trees in which id is its parent.
func (o *Overlay) handleRefusal(id transport.PeerID, trees TreeSet) {
	for tree, parent := range o.GetTopology().Parents {
		if parent == id && trees.Contains(Tree(tree)) {
			o.getPeer(id).refusalEndTimes[tree] = o.config.Loop.GetMonotonicTime() + refusalPeriod
			o.scheduleUpdate()
		}
	}
}

// refuseClaimant tells claimant of the trees in which it has claimed in vain to be a child.
func (o *Overlay) refuseClaimant(claimant *peer, topology *Topology) {
	var refused TreeSet
	// Any other claimant leaves a detached parent when it hears of its lag.
	isDetachedParent := o.isDetached && claimant.received.isLagging
	for tree := range Tree(TreeCount) {
		if claimant.received.childTrees.Contains(tree) && (topology.fullTrees.Contains(tree) || isDetachedParent) && !slices.Contains(topology.Children[tree], claimant.id) {
			refused.Add(tree)
		}
	}
	if refused != claimant.refusedTrees {
		claimant.refusedTrees = refused
		o.sendRefusal(claimant)
	}
}

func (o *Overlay) sendRefusal(claimant *peer) {
	if claimant.refusedTrees != 0 {
		o.config.Network.Send(claimant.id, transport.Overlay, []byte{refusalKind, byte(claimant.refusedTrees)})
	}
}

// announceRoles tells every linked peer what has changed for it. In a large set, only the neighbours are told at once, and
// only they learn that this node lags.
func (o *Overlay) announceRoles(topology *Topology, now time.Duration) {
	isDeferred := false
	for _, recipient := range o.peers {
		isNeighbour := !o.isLargeSet() || recipient.received.childTrees != 0 || recipient.sent.childTrees != 0 || slices.Contains(topology.Parents[:], recipient.id)
		current := roles{
			rootTrees: topology.RootTrees,
			isLagging: topology.IsLagging && recipient.getDistance(topology.SiteRoundTrip) != otherSite && (isNeighbour || recipient.sent.isLagging),
		}
		for tree := range Tree(TreeCount) {
			if topology.Parents[tree] == recipient.id {
				current.childTrees.Add(tree)
			}
		}
		if recipient.isConnected && current != recipient.sent {
			if isNeighbour || o.announcementBudget.TrySpend(now, announcementCost, announcementPeriod) {
				o.sendRoles(recipient, current)
			} else {
				isDeferred = true
			}
		}
		o.refuseClaimant(recipient, topology)
	}
	if isDeferred && !o.isAnnouncementScheduled {
		o.isAnnouncementScheduled = true
		o.config.Loop.PostAfter(announcementPeriod, func() {
			o.isAnnouncementScheduled = false
			o.announceRoles(o.GetTopology(), o.config.Loop.GetMonotonicTime())
		})
	}
}

func (o *Overlay) sendRoles(recipient *peer, current roles) {
	recipient.sent = current
	payload := []byte{messageVersion, byte(current.rootTrees), byte(current.childTrees)}
	if current.isLagging {
		payload[1] |= laggingBit
	}
	o.config.Network.Send(recipient.id, transport.Overlay, payload)
}
