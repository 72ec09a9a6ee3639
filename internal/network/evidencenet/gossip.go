package evidencenet

import (
	"math"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// announceDelay batches new evidence into one sync and one message for each peer.
	announceDelay = 25 * time.Millisecond
	// announceFanout reaches 99.5% of the honest nodes in one wave if a third of the nodes is silent.
	announceFanout = 8
	// While evidence is pending, it is announced again to a few random peers. An empty pool sends nothing.
	repeatInterval = time.Second
	repeatFanout   = 3
	// requestTimeout is how long a second announcer of the same identities waits to be asked too.
	// Every announcer is asked in the end, so a silent one suppresses nothing.
	requestTimeout = 500 * time.Millisecond
	// maxDelayedRequests bounds the announcements of one peer that wait for requestTimeout.
	maxDelayedRequests = 512
	// pushAge is the number of heights after which evidence is sent to proposers without a request.
	pushAge = evidence.InclusionDelay - 2
)

// gossiper announces the pool's evidence, and requests and serves what a node lacks.
type gossiper struct {
	*environment
	pending   *pendingLog
	forwarder *forwarder

	unannounced []*evidence.PoolEntry
	// requested holds the encoded summaries that were requested since requestTimer started.
	requested    map[string]bool
	delayed      map[transport.PeerID][]evidence.Summary
	delayedPeers []transport.PeerID
	nextResyncAt time.Duration

	announceTimer, repeatTimer, requestTimer timer
}

// forEachSummary calls visit, under the mutex, with the identities of each summary that peer can pay for.
func (g *gossiper) forEachSummary(peer transport.PeerID, summaries []evidence.Summary, visit func(*evidence.Pool, *evidence.Section, evidence.Summary, []types.Offense)) {
	for _, summary := range summaries {
		if !g.chargeBytes(peer, identityCostBytes*summary.Culprits.GetCount()) {
			return
		}
		g.withPool(func(pool *evidence.Pool, section *evidence.Section) {
			visit(pool, section, summary, section.ExpandSummary(&summary))
		})
	}
}

func (g *gossiper) selectMissing(peer transport.PeerID, summaries []evidence.Summary) (missing []evidence.Summary) {
	g.forEachSummary(peer, summaries, func(pool *evidence.Pool, section *evidence.Section, summary evidence.Summary, identities []types.Offense) {
		if pool.IsAnyNew(section, identities) {
			missing = append(missing, summary)
		}
	})
	return missing
}

func (g *gossiper) handleAnnouncements(peer transport.PeerID, summaries []evidence.Summary) {
	var requests []evidence.Summary
	for _, summary := range g.selectMissing(peer, summaries) {
		if g.requested == nil {
			g.requested, g.delayed = map[string]bool{}, map[transport.PeerID][]evidence.Summary{}
			g.startTimer(&g.requestTimer, requestTimeout, g.sendDelayedRequests)
		}
		if key := string(summary.AppendTo(nil)); !g.requested[key] {
			g.requested[key], requests = true, append(requests, summary)
		} else if len(g.delayed[peer]) < maxDelayedRequests {
			if len(g.delayed[peer]) == 0 {
				g.delayedPeers = append(g.delayedPeers, peer)
			}
			g.delayed[peer] = append(g.delayed[peer], summary)
		}
	}
	g.sendRequests(peer, requests)
}

func (g *gossiper) sendDelayedRequests() {
	for _, peer := range g.delayedPeers {
		g.sendRequests(peer, g.selectMissing(peer, g.delayed[peer]))
	}
	g.requested, g.delayed, g.delayedPeers = nil, nil, nil
}

func (g *gossiper) sendRequests(peer transport.PeerID, summaries []evidence.Summary) {
	for chunk := range slices.Chunk(summaries, maxMessageItems) {
		g.sendMessage(&Message{Requested: chunk}, peer)
	}
}

func (g *gossiper) handleRequests(peer transport.PeerID, summaries []evidence.Summary) {
	var list []types.Evidence
	isListed := map[*evidence.PoolEntry]bool{}
	g.forEachSummary(peer, summaries, func(pool *evidence.Pool, _ *evidence.Section, _ evidence.Summary, identities []types.Offense) {
		for _, identity := range identities {
			if entry := pool.FindEntry(identity); entry != nil && !isListed[entry] {
				list, isListed[entry] = append(list, entry.Claim.Evidence), true
			}
		}
	})
	for chunk := range slices.Chunk(list, maxMessageItems) {
		g.sendReply(&Message{Evidence: chunk}, peer)
	}
}

func appendValidators(peers []transport.PeerID, view *schedule.View, indexes ...int) []transport.PeerID {
	for _, index := range indexes {
		if peer := view.Validators.GetValidator(index).NodeKey; !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (g *gossiper) scheduleAnnouncement(entry *evidence.PoolEntry) {
	g.unannounced = append(g.unannounced, entry)
	g.startTimer(&g.announceTimer, announceDelay, g.announceNewEvidence)
}

// announceNewEvidence syncs the pending log, and then tells random peers and the next proposers.
func (g *gossiper) announceNewEvidence() {
	if len(g.unannounced) == 0 {
		return
	}
	g.reportDiskError("sync pending evidence", g.pending.sync())
	view := g.getSection().GetView()
	peers := appendValidators(g.choosePeers(view, announceFanout), view, view.GetProposer(0), view.PredictNextProposer(0))
	for chunk := range slices.Chunk(g.summarizeEntries(g.unannounced), maxMessageItems) {
		g.sendMessage(&Message{Announced: chunk}, peers...)
	}
	g.unannounced = nil
	g.startTimer(&g.repeatTimer, repeatInterval, g.repeatAnnouncements)
}

func (g *gossiper) summarizeEntries(entries []*evidence.PoolEntry) (summaries []evidence.Summary) {
	g.withPool(func(*evidence.Pool, *evidence.Section) {
		for _, entry := range entries {
			if len(entry.Identities) > 0 {
				summaries = append(summaries, entry.Summarize())
			}
		}
	})
	return summaries
}

// sampleEntries returns all of entries that fit one message, or else a random choice of them.
func (g *gossiper) sampleEntries(entries []*evidence.PoolEntry) []*evidence.PoolEntry {
	g.random.Shuffle(len(entries), func(left, right int) { entries[left], entries[right] = entries[right], entries[left] })
	return entries[:min(len(entries), maxMessageItems)]
}

func (g *gossiper) repeatAnnouncements() {
	entries := g.listPoolEntries()
	if len(entries) == 0 {
		return
	}
	g.sendMessage(&Message{Announced: g.summarizeEntries(g.sampleEntries(entries))}, g.choosePeers(g.getSection().GetView(), repeatFanout)...)
	g.startTimer(&g.repeatTimer, repeatInterval, g.repeatAnnouncements)
}

// pushOverdue sends the admissible evidence that the inclusion rule enforces, or soon will, to the
// proposers of rounds.
func (g *gossiper) pushOverdue(view *schedule.View, rounds ...types.Round) {
	var overdue []*evidence.PoolEntry
	g.withPool(func(pool *evidence.Pool, section *evidence.Section) {
		isAdmissible := func(identity types.Offense) bool { return section.CheckIdentity(identity) == nil }
		for _, entry := range pool.GetEntries() {
			if entry.GetHeldHeightCount(view.GetHeight()) >= pushAge && slices.ContainsFunc(entry.Identities, isAdmissible) {
				overdue = append(overdue, entry)
			}
		}
	})
	if len(overdue) == 0 {
		return
	}
	message := new(Message)
	for _, entry := range g.sampleEntries(overdue) {
		message.Evidence = append(message.Evidence, entry.Claim.Evidence)
	}
	var proposers []transport.PeerID
	for _, round := range rounds {
		proposers = appendValidators(proposers, view, view.GetProposer(round))
	}
	g.sendMessage(message, proposers...)
}

// checkCatchUp repairs what a partition or a restart dropped, in both directions, when the node
// commits a block long after its time. A wrong clock causes only needless requests.
func (g *gossiper) checkCatchUp(view *schedule.View, blockTime types.Time) {
	now, wallTime := g.config.Loop.GetMonotonicTime(), g.config.Loop.GetWallTime()
	age := time.Duration(min(max(wallTime, blockTime)-blockTime, types.Time(maxResyncAge.Milliseconds()))) * time.Millisecond
	if age < max(minCatchUpAge, catchUpIntervals*view.Parameters.GetBlockInterval()) || now < g.nextResyncAt {
		return
	}
	g.nextResyncAt, age = now+resyncInterval, min(age+resyncInterval, maxResyncAge)
	// The delay lets the links to all peers come back.
	g.config.Loop.PostAfter(2*forwardDelay, func() {
		view := g.getSection().GetView()
		g.sendMessage(&Message{ResyncAge: age}, g.choosePeers(view, math.MaxInt)...)
		g.forwarder.sendStatements(view, g.forwarder.listForwards(age), math.MaxInt)
		g.unannounced = g.listPoolEntries()
		g.announceNewEvidence()
	})
}

func (g *gossiper) handleResync(peer transport.PeerID, age time.Duration) {
	for chunk := range slices.Chunk(g.forwarder.listForwards(age), maxMessageItems) {
		g.sendReply(&Message{Forwarded: chunk}, peer)
	}
	if entries := g.listPoolEntries(); len(entries) > 0 {
		g.sendReply(&Message{Announced: g.summarizeEntries(g.sampleEntries(entries))}, peer)
	}
}
