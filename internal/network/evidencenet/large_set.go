package evidencenet

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// In a set above transport.MaxDirectFanout, no node writes to everyone at once, and no event makes everyone write to one node.
const (
	// Gossip uses the first neighbourCount linked peers of a fixed random order, so that those links stay in use.
	neighbourCount = 16
	// About pusherCount validators send overdue evidence to a proposer at first, if all hold it.
	pusherCount = 24
	// A forward for everyone goes to sweepPeerCount further peers in each sweepInterval.
	sweepPeerCount, sweepInterval = 32, time.Second
)

func isLargeSet(view *schedule.View) bool {
	return view.Validators.GetCount() > transport.MaxDirectFanout
}

// peerOrder is the result of shufflePeers for one set.
type peerOrder struct {
	validatorsHash types.Hash
	peers          []transport.PeerID
}

func (e *environment) getPeerOrder(view *schedule.View) []transport.PeerID {
	if order := &e.peerOrder; order.validatorsHash != view.Validators.GetHash() {
		*order = peerOrder{view.Validators.GetHash(), e.shufflePeers(view)}
	}
	return e.peerOrder.peers
}

// chooseGossipPeers is choosePeers, in a large set among the neighbours.
func (e *environment) chooseGossipPeers(view *schedule.View, count int) []transport.PeerID {
	if !isLargeSet(view) {
		return e.choosePeers(view, count)
	}
	neighbours := e.selectConnected(e.getPeerOrder(view), neighbourCount)
	e.random.Shuffle(len(neighbours), func(left, right int) { neighbours[left], neighbours[right] = neighbours[right], neighbours[left] })
	return neighbours[:min(count, len(neighbours))]
}

// shouldPush reports whether this node is among those that send a proposer evidence which has been overdue for overdueHeightCount heights.
// Their number doubles with each height, because few nodes may hold it.
func (e *environment) shouldPush(view *schedule.View, overdueHeightCount int) bool {
	return !isLargeSet(view) || e.random.IntN(view.Validators.GetCount())>>overdueHeightCount < pusherCount
}

// listResyncPeers returns the peers whose forwards this node may have missed. In a large set, its group gets them first.
func (e *environment) listResyncPeers(view *schedule.View) []transport.PeerID {
	peers := e.chooseGossipPeers(view, math.MaxInt)
	if index, isValidator := view.Validators.FindNodeKey(e.config.Self); isValidator && isLargeSet(view) {
		peers = appendGroup(peers, view, schedule.GetGroup(view.Validators, index))
	}
	return peers
}

func appendGroup(peers []transport.PeerID, view *schedule.View, group schedule.Group) []transport.PeerID {
	for index := group.First; index < group.End; index++ {
		peers = appendValidators(peers, view, index)
	}
	return peers
}

// sweep is a message on its way to everyone.
type sweep struct {
	forward
	remainingPeerCount int
}

// listFollowers returns the connected peers that are neither validators of view nor configured.
func (e *environment) listFollowers(view *schedule.View) []transport.PeerID {
	if e.config.ListConnectedPeers == nil {
		return nil
	}
	return slices.DeleteFunc(e.config.ListConnectedPeers(), func(peer transport.PeerID) bool {
		return isValidator(view, peer) || slices.Contains(e.config.Peers, peer)
	})
}

func isValidator(view *schedule.View, peer transport.PeerID) bool {
	_, isFound := view.Validators.FindNodeKey(peer)
	return isFound
}

// forwardVotes sends divergent votes to every validator, and to this node's followers. In a large set it sends each to the group of its signer, which is
// where a counterpart usually is, and then slowly to everyone. The votes of lost rounds are too many for that.
func (f *forwarder) forwardVotes(view *schedule.View, forwards []forward) {
	if len(forwards) == 0 {
		return
	}
	if !isLargeSet(view) {
		f.sendStatements(listStatements(forwards), append(f.choosePeers(view, math.MaxInt), f.listFollowers(view)...))
		return
	}
	if followers := f.listFollowers(view); len(followers) > 0 {
		f.sendStatements(listStatements(forwards), followers)
	}
	byGroup := map[schedule.Group][]types.EvidenceStatement{}
	for _, next := range forwards {
		index, isMember := view.Validators.FindNodeKey(next.signer)
		if isMember {
			group := schedule.GetGroup(view.Validators, index)
			byGroup[group] = append(byGroup[group], next.statement)
		}
		if (!isMember || !next.isOfLostRound) && len(f.sweeps) < maxForwardHistory {
			f.sweeps = append(f.sweeps, sweep{next, len(f.getPeerOrder(view))})
			f.startTimer(&f.sweepTimer, sweepInterval, f.advanceSweeps)
		}
	}
	for _, group := range slices.SortedFunc(maps.Keys(byGroup), func(left, right schedule.Group) int { return left.First - right.First }) {
		f.sendStatements(byGroup[group], appendGroup(nil, view, group))
	}
}

func (f *forwarder) advanceSweeps() {
	order := f.getPeerOrder(f.getSection().GetView())
	var statements []types.EvidenceStatement
	for index := range f.sweeps {
		statements = append(statements, f.sweeps[index].statement)
		f.sweeps[index].remainingPeerCount -= sweepPeerCount
	}
	peers := make([]transport.PeerID, min(sweepPeerCount, len(order)))
	for offset := range peers {
		f.sweepIndex = (f.sweepIndex + 1) % len(order)
		peers[offset] = order[f.sweepIndex]
	}
	f.sendStatements(statements, peers)
	if f.sweeps = slices.DeleteFunc(f.sweeps, func(done sweep) bool { return done.remainingPeerCount <= 0 }); len(f.sweeps) > 0 {
		f.startTimer(&f.sweepTimer, sweepInterval, f.advanceSweeps)
	}
}

// recordCommitRound keeps the rounds in which the recent heights committed.
func (f *forwarder) recordCommitRound(height types.Height, round types.Round) {
	if f.commitRounds == nil {
		f.commitRounds = map[types.Height]types.Round{}
	}
	f.commitRounds[height] = round
	maps.DeleteFunc(f.commitRounds, func(recorded types.Height, _ types.Round) bool { return recorded+recentHeightCount < height })
}

func (f *forwarder) newForward(observation *evidence.Observation) forward {
	created := forward{statement: observation.EvidenceStatement, queuedAt: f.config.Loop.GetWallTime()}
	for index := range observation.Signers.GetIndexes() {
		created.signer = observation.Validators.GetValidator(index).NodeKey
	}
	commitRound, isRecent := f.commitRounds[observation.Height]
	created.isOfLostRound = isRecent && observation.Type != types.Confirm && observation.Round != commitRound
	return created
}
