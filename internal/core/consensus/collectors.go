package consensus

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	// A retried vote goes to retryCollectorFactor times as many collectors as at first, and to as many as at first
	// of the remaining validators in turn. So every validator gets it in time, and no retry is sent to all at once.
	retryCollectorFactor = 3
	// After fastRetryCount retries, a vote is repeated only every maxRetryDelay.
	fastRetryCount = 4
)

// addSiteCollectors returns the peers of collectors, and one more at each site if there are several. A vote step then
// takes one long hop instead of two.
func (m *Machine) addSiteCollectors(collectors []int, position Position) []transport.PeerID {
	peers := m.getPeersOf(collectors)
	for _, peer := range m.config.GetSiteCollectors(position) {
		if !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// getVoteRecipients returns the peers for attempt number retryCount of a vote of the current round. Retries
// pass over the validators that this node has no link to.
func (m *Machine) getVoteRecipients(retryCount int) []transport.PeerID {
	count := m.config.Timing.CollectorCount
	if retryCount == 0 {
		return m.addSiteCollectors(m.view.GetCollectors(m.round.number, count), m.GetPosition())
	}
	ranked := m.view.GetCollectors(m.round.number, m.view.Validators.GetCount())
	ranked = slices.DeleteFunc(ranked, func(index int) bool { return !m.isReachable(index) })
	collectors := slices.Clone(ranked[:min(retryCollectorFactor*count, len(ranked))])
	others := ranked[len(collectors):]
	for offset := range min(count, len(others)) {
		collectors = append(collectors, others[((retryCount-1)*count+offset)%len(others)])
	}
	return m.addSiteCollectors(collectors, m.GetPosition())
}

// publishAsCollector sends a certificate to everyone if rank is that of a first collector, and otherwise to this node's
// site if it collects for that. It returns false if neither holds.
func (m *Machine) publishAsCollector(message Message, rank int, position Position) bool {
	switch {
	case rank >= 0:
		m.sendAsCollector(message, rank)
	case slices.Contains(m.config.GetSiteCollectors(position), m.config.Self):
		m.sendToPeers(slices.DeleteFunc(m.getAllPeers(), func(peer transport.PeerID) bool { return !m.config.IsAtSite(peer) }), message)
	default:
		return false
	}
	return true
}
