package evidencenet

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
)

// shufflePeers returns the other validators and the configured peers in a random order, in which draws by power alternate with draws
// by count. The first reach honest power however many faulty validators there are, and the second reach the small validators.
func (e *environment) shufflePeers(view *schedule.View) (peers []transport.PeerID) {
	validators := view.Validators
	byCount, byPower, keys := slices.Clone(e.config.Peers), make([]int, validators.GetCount()), make([]float64, validators.GetCount())
	for index := range byPower {
		validator := validators.GetValidator(index)
		byCount, byPower[index], keys[index] = append(byCount, validator.NodeKey), index, e.random.ExpFloat64()/float64(validator.Power)
	}
	e.random.Shuffle(len(byCount), func(left, right int) { byCount[left], byCount[right] = byCount[right], byCount[left] })
	slices.SortStableFunc(byPower, func(left, right int) int { return cmp.Compare(keys[left], keys[right]) })
	isListed := map[transport.PeerID]bool{e.config.Self: true}
	addPeer := func(peer transport.PeerID) {
		if !isListed[peer] {
			peers, isListed[peer] = append(peers, peer), true
		}
	}
	for offset, peer := range byCount {
		if offset < len(byPower) {
			addPeer(validators.GetValidator(byPower[offset]).NodeKey)
		}
		addPeer(peer)
	}
	return peers
}

// choosePeers returns up to count connected peers, drawn as by shufflePeers.
func (e *environment) choosePeers(view *schedule.View, count int) []transport.PeerID {
	return e.selectConnected(e.shufflePeers(view), count)
}

// selectConnected returns the first count of candidates that are connected.
func (e *environment) selectConnected(candidates []transport.PeerID, count int) (peers []transport.PeerID) {
	for _, peer := range candidates {
		if len(peers) < count && e.config.Network.IsConnected(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}
