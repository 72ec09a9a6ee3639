package mempool

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// forwardInterval is the least time between two passes, whose bundles share messages.
	forwardInterval = 5 * time.Millisecond
	// All doubtful roots together get doubtfulBytesPerSecond, in bursts of doubtfulBurst.
	doubtfulBytesPerSecond = 1 << 20
	doubtfulBurst          = time.Second
)

// forwarder is the state of the entry role.
type forwarder struct {
	// queues take turns.
	queues    []*submissionQueue
	byteCount int

	pacer                         pacer
	isScheduled, isRetryScheduled bool
	nextPassTime                  time.Duration
	// echoTime is the smoothed time that a bundle takes to come back down its tree.
	echoTime time.Duration
	// lossTimes holds when a bundle last timed out in each tree.
	lossTimes [overlay.TreeCount]time.Duration
	// directBudget limits the copies for proposers while the links are slow.
	directBudget   ratelimit.Bucket
	doubtfulBudget ratelimit.Bucket
}

// submissionQueue holds the submitted bundles of one share.
type submissionQueue struct {
	key       shareKey
	all       linkedList[entry]
	byteCount int
	// Each entry is also in one of unsent, inFlight and echoed, in the order in which it got there. The arrays are by tree.
	unsent, inFlight [overlay.TreeCount]linkedList[entry]
	echoed           linkedList[entry]
	// inFlightBytes is the size of inFlight.
	inFlightBytes int
	echoRate      rateMeter
	retryState
}

// submission is the state of a submitted bundle.
type submission struct {
	queue              *submissionQueue
	allLink, stateLink listLink
	submitted          timestamp
	// tree is that of the last of attemptCount attempts, which was at sendTime.
	tree         overlay.Tree
	attemptCount int
	sendTime     time.Duration
	sendHeight   types.Height
	// firstTree and firstSendTime are those of the first attempt. paidBytes is what the last one has taken from the repair budget.
	firstTree     overlay.Tree
	firstSendTime time.Duration
	paidBytes     int
	// flightBytes is the part of queue.inFlightBytes that this bundle has.
	flightBytes int
	// echo is when the bundle came back down a tree. Its height is 0 until then.
	echo timestamp
	// proposers have been sent the bundle directly.
	proposers []transport.PeerID
}

// SubmitBundle stores a bundle whose signatures the caller has verified, and forwards it until it is committed or
// inadmissible. It returns nil for a bundle that is already stored, the error of Ledger.CheckBundle, or an *OverloadedError.
func (m *Mempool) SubmitBundle(bundle *types.Bundle) error {
	if err := m.config.Ledger.CheckBundle(bundle); err != nil {
		return err
	}
	key := broadcast.NewHashedBundle(bundle.GetEncoded()).Key
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored := m.store.entries[key]
	if stored != nil && stored.submission != nil {
		return nil
	}
	queue := m.forwarder.getQueue(getSignerShare(bundle))
	if !ratelimit.FitsFairShare(len(bundle.Bytes), queue.byteCount, m.forwarder.byteCount, m.getMaxSubmittedBytes()) {
		m.statistics.RefusedBundles++
		return &OverloadedError{Firm: bundle.GetFirm(), QueuedBytes: queue.byteCount, RetryAfter: retryAfter}
	}
	if stored == nil {
		stored = m.addEntry(bundle, key)
	}
	m.store.removeFromReceived(stored)
	stored.submission = &submission{queue: queue, submitted: m.getTimestamp()}
	queue.all.pushBack(stored, &stored.submission.allLink)
	queue.byteCount += len(bundle.Bytes)
	m.forwarder.byteCount += len(bundle.Bytes)
	m.statistics.SubmittedBundles++
	m.queueAttempt(stored, key.GetTree())
	m.scheduleRetries()
	return nil
}

// GetOldestBundleAge returns how long the oldest submitted bundle has waited for its commit, or 0 if there is none.
func (m *Mempool) GetOldestBundleAge() (age time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, queue := range m.forwarder.queues {
		if oldest := queue.all.getFront(); oldest != nil {
			age = max(age, m.getNow()-oldest.submission.submitted.time)
		}
	}
	return age
}

func (f *forwarder) getQueue(key shareKey) *submissionQueue {
	index := slices.IndexFunc(f.queues, func(queue *submissionQueue) bool { return queue.key == key })
	if index < 0 {
		index, f.queues = len(f.queues), append(f.queues, &submissionQueue{key: key})
	}
	return f.queues[index]
}

func (f *forwarder) removeSubmission(removed *entry, now time.Duration) {
	if state := removed.submission; state.echo.height > 0 {
		state.queue.commitDelay = now - state.echo.time
	}
	removed.submission.allLink.removeFromList()
	removed.submission.stateLink.removeFromList()
	removed.submission.setFlightBytes(0)
	removed.submission.queue.byteCount -= len(removed.Bytes)
	f.byteCount -= len(removed.Bytes)
}

func (s *submission) setFlightBytes(byteCount int) {
	s.queue.inFlightBytes, s.flightBytes = s.queue.inFlightBytes+byteCount-s.flightBytes, byteCount
}

// queueAttempt makes pending wait for the links of tree.
func (m *Mempool) queueAttempt(pending *entry, tree overlay.Tree) {
	state := pending.submission
	state.setFlightBytes(0)
	state.queue.unsent[tree].pushBack(pending, &state.stateLink)
	m.scheduleForwarding()
}

// scheduleForwarding starts a pass at once after an idle period, and otherwise after forwardInterval.
func (m *Mempool) scheduleForwarding() {
	if !m.forwarder.isScheduled {
		m.forwarder.isScheduled = true
		m.postLockedAfter(max(m.forwarder.nextPassTime-m.getNow(), 0), m.forwardBundles)
	}
}

// forwardBundles sends unsent bundles to the trees whose links are free, turnBytes of each share in turn.
func (m *Mempool) forwardBundles() {
	m.forwarder.isScheduled, m.forwarder.nextPassTime = false, m.getNow()+forwardInterval
	topology := m.config.Overlay.GetTopology()
	freeTrees := m.findFreeTrees(topology)
	var selected [overlay.TreeCount][]broadcast.Bundle
	queues, maxPassBytes := m.forwarder.queues, m.getPassBytes()
	for passBytes, idleCount := 0, 0; passBytes < maxPassBytes && idleCount < len(queues); queues = append(queues[1:], queues[0]) {
		idleCount++
		for endBytes := passBytes + turnBytes; passBytes < endBytes; idleCount = 0 {
			next, tree := m.selectUnsent(queues[0], freeTrees)
			if next == nil {
				break
			}
			m.recordAttempt(next, tree, topology)
			// A root relays the second copy only if the first has not arrived.
			for _, tree := range slices.Compact([]overlay.Tree{tree, topology.FindCompleteTree(tree)}) {
				selected[tree] = append(selected[tree], next.getEncoded())
			}
			passBytes += len(next.Bytes)
			m.forwarder.pacer.takenRate.addBytes(m.getNow(), len(next.Bytes))
		}
	}
	m.forwarder.queues = queues
	m.sendToRoots(&selected, topology)
	if slices.ContainsFunc(queues, (*submissionQueue).hasUnsent) {
		m.scheduleForwarding()
	}
}

func (q *submissionQueue) hasUnsent() bool {
	for tree := range q.unsent {
		if q.unsent[tree].getFront() != nil {
			return true
		}
	}
	return false
}

// selectUnsent returns the oldest bundle of queue that can be sent to one of freeTrees, or nil. One that has waited for its
// own tree until its timeout takes the next free one.
func (m *Mempool) selectUnsent(queue *submissionQueue, freeTrees overlay.TreeSet) (selected *entry, selectedTree overlay.Tree) {
	if m.isWindowFull(queue) {
		return nil, 0
	}
	for tree := range overlay.Tree(overlay.TreeCount) {
		front := queue.unsent[tree].getFront()
		if front == nil || freeTrees == 0 || (selected != nil && selected.submission.submitted.time <= front.submission.submitted.time) {
			continue
		}
		if waitTime := m.getNow() - max(front.submission.submitted.time, queue.progressTimes[tree]); freeTrees.Contains(tree) || waitTime >= m.getEchoTimeout() {
			selected, selectedTree = front, tree
		}
	}
	for selected != nil && !freeTrees.Contains(selectedTree) {
		selectedTree = selectedTree.Add(1)
	}
	return selected, selectedTree
}

func (m *Mempool) recordAttempt(sent *entry, tree overlay.Tree, topology *overlay.Topology) {
	state := sent.submission
	if state.attemptCount == 0 {
		state.firstTree, state.firstSendTime = tree, m.getNow()
	}
	state.tree, state.attemptCount, state.sendTime, state.sendHeight = tree, state.attemptCount+1, m.getNow(), m.view.GetHeight()
	state.queue.inFlight[tree].pushBack(sent, &state.stateLink)
	state.setFlightBytes(len(sent.Bytes))
	if m.statistics.ForwardedBundles++; !topology.IsValidator() {
		m.handleEcho(sent, tree) // A follower is in no tree.
	}
}

func (m *Mempool) sendToRoots(bundles *[overlay.TreeCount][]broadcast.Bundle, topology *overlay.Topology) {
	for tree := range overlay.Tree(overlay.TreeCount) {
		m.sendBundles(tree, bundles[tree], m.selectRoots(topology, tree, bundles[tree])...)
		if topology.RootTrees.Contains(tree) {
			for _, bundle := range bundles[tree] {
				m.pushItem(m.getSource(m.config.Self, entrySource), tree, bundle)
			}
		}
	}
	m.startVerification()
}

// selectRoots returns the plausible roots of tree, and the doubtful ones for which the budget can pay a copy of bundles. A true
// root among the others pulls what a slice names.
func (m *Mempool) selectRoots(topology *overlay.Topology, tree overlay.Tree, bundles []broadcast.Bundle) []transport.PeerID {
	roots, byteCount := slices.Clip(topology.PlausibleRoots[tree]), 0
	for _, bundle := range bundles {
		byteCount += len(bundle.Bytes)
	}
	// Each further root needs a fuller budget, so that the first ones get every bundle.
	for index, root := range topology.DoubtfulRoots[tree] {
		if m.config.Broadcast.AreLinksSlow() ||
			!m.forwarder.doubtfulBudget.TrySpend(m.getNow(), ratelimit.GetCost(byteCount, doubtfulBytesPerSecond), doubtfulBurst/time.Duration(index+1)) {
			break
		}
		roots = append(roots, root)
	}
	return roots
}

func (m *Mempool) sendBundles(tree overlay.Tree, bundles []broadcast.Bundle, peers ...transport.PeerID) {
	for len(bundles) > 0 && len(peers) > 0 {
		var payload []byte
		payload, bundles = encodeForwardMessage(tree, bundles)
		for _, peer := range peers {
			m.config.Network.Send(peer, transport.Mempool, payload)
		}
	}
}
