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
func (e *environment) addSiteCollectors(collectors []int, position Position) []transport.PeerID {
	if e.isGrouped() {
		return e.getPeersOf(collectors)
	}
	return appendMissing(e.getPeersOf(collectors), e.config.GetSiteCollectors(position)...)
}

// getVoteRecipients returns the peers for attempt number retryCount of a vote of the current round. Retries
// pass over the validators that this node has no link to.
func (e *environment) getVoteRecipients(retryCount int) []transport.PeerID {
	switch {
	case !e.isGrouped():
		return e.getDirectRecipients(retryCount)
	case retryCount == 0:
		return e.getPeersOf(e.getOwnAggregators(aggregatorCount))
	}
	peers := e.getPeersOf(e.getOwnAggregators(retryAggregatorCount))
	if retryCount >= firstDirectRetry {
		peers = appendMissing(peers, e.getDirectRecipients(retryCount-firstDirectRetry+1)...)
	}
	return peers
}

// appendMissing appends those of added that values lacks.
func appendMissing[T comparable](values []T, added ...T) []T {
	for _, value := range added {
		if !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	return values
}

func (e *environment) getDirectRecipients(retryCount int) []transport.PeerID {
	count := e.config.Timing.CollectorCount
	if retryCount == 0 {
		return e.addSiteCollectors(e.view.GetCollectors(e.round.number, count), e.getPosition())
	}
	ranked := e.view.GetCollectors(e.round.number, e.view.Validators.GetCount())
	ranked = slices.DeleteFunc(ranked, func(index int) bool { return !e.isReachable(index) })
	collectors := slices.Clone(ranked[:min(retryCollectorFactor*count, len(ranked))])
	others := ranked[len(collectors):]
	for offset := range min(count, len(others)) {
		collectors = append(collectors, others[((retryCount-1)*count+offset)%len(others)])
	}
	return e.addSiteCollectors(collectors, e.getPosition())
}

// publishAsCollector sends a certificate to everyone if rank is that of a first collector, and otherwise to this node's
// site if it collects for that. It returns false if neither holds, and in a large set, whose certificates are relayed.
func (e *environment) publishAsCollector(message Message, rank int, position Position) bool {
	switch {
	case e.isGrouped():
		return false
	case rank >= 0:
		e.sendAsCollector(message, rank)
	case slices.Contains(e.config.GetSiteCollectors(position), e.config.Self):
		e.sendToPeers(slices.DeleteFunc(e.getAllPeers(), func(peer transport.PeerID) bool { return !e.config.IsAtSite(peer) }), message)
	default:
		return false
	}
	return true
}

// sendAsCollector sends a certificate to everyone as the collector with rank. Each collector starts with
// another share of the peers, so the first copies are all out in a fraction of one broadcast's time.
func (e *environment) sendAsCollector(message Message, rank int) {
	collectorCount := min(e.config.Timing.CollectorCount, len(e.peersByPower))
	peers := make([]transport.PeerID, 0, len(e.peersByPower))
	for share := range collectorCount {
		for index := (rank + share) % collectorCount; index < len(e.peersByPower); index += collectorCount {
			peers = append(peers, e.peersByPower[index])
		}
	}
	e.sendToPeers(peers, message)
}
