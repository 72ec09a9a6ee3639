package mempool

import (
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
)

// A complaint can need every honest voter, and a faulty relay can keep a bundle from one. So a few announcers of each round send their
// offers to every validator. A voter that has offered nothing of such a bundle's firm adopts it: it pulls, verifies and offers it.
// See journal/bugs/starved-voter-lets-censor-escape.md.
const (
	// The announcers are the announcerCount collectors after the first skippedCollectorCount, which are busy with votes.
	announcerCount, skippedCollectorCount = 6, 3
	// An announcement has at most maxAnnouncedCount bundles and maxAnnouncedBytes. A voter adopts as much from an announcer
	// in a round, which bounds what a faulty one takes of its offer budget.
	maxAnnouncedCount, maxAnnouncedBytes = 4, 4 << 10
)

// adoption is a voter's state of one round.
type adoption struct {
	// allowances has an element for each announcer. It is empty in a large set, and in a round without passes.
	allowances map[transport.PeerID]*allowance
	// waiting holds the announcements until hasPassed. This node's own first pass usually offers the same firms.
	waiting   []announcement
	hasPassed bool
	// isFirmOffered holds the firms of this node's own passes, and isAdopted the bundles beyond those.
	isFirmOffered map[firmKey]bool
	isAdopted     map[broadcast.Key]bool
}

type announcement struct {
	sender  *source
	bundles []broadcast.Bundle
}

// allowance counts the bundles of an announcement, or those that were adopted from one announcer.
type allowance struct{ bundleCount, byteCount int }

func (a *allowance) trySpend(bundle broadcast.Bundle) bool {
	if a.bundleCount == maxAnnouncedCount || a.byteCount+len(bundle.Bytes) > maxAnnouncedBytes {
		return false
	}
	a.bundleCount, a.byteCount = a.bundleCount+1, a.byteCount+len(bundle.Bytes)
	return true
}

func (m *Mempool) newAdoption() adoption {
	state := adoption{allowances: map[transport.PeerID]*allowance{}, isFirmOffered: map[firmKey]bool{}, isAdopted: map[broadcast.Key]bool{}}
	if m.isLargeSet() {
		return state
	}
	collectors := m.view.GetCollectors(m.round, skippedCollectorCount+announcerCount)
	for _, index := range collectors[max(len(collectors)-announcerCount, 0):] {
		state.allowances[m.view.Validators.GetValidator(index).NodeKey] = new(allowance)
	}
	return state
}

// isLoaded reports whether load can explain that the pools differ. The recipients of an announcement would then pull what is already
// on its way. capacityMeter.isSaturated alone misses the first heights of an overload.
func (m *Mempool) isLoaded() bool {
	m.meter.addActivity(m.getNow(), 0)
	return max(m.meter.busyTime, m.meter.lastBusyTime).Seconds() > fixedUtilization*getPeriod(m.view.Parameters.GetBlockInterval()) ||
		m.meter.isSaturated(&m.view.Parameters)
}

// announceOffers sends the first of offered to the validators that are no proposers, if this node is an announcer.
func (m *Mempool) announceOffers(offered []broadcast.Bundle) {
	if m.audit.adoption.allowances[m.config.Self] == nil || m.isLoaded() || m.config.Broadcast.AreLinksSlow() {
		return
	}
	var announced allowance
	if offered = slices.DeleteFunc(slices.Clone(offered), func(bundle broadcast.Bundle) bool { return !announced.trySpend(bundle) }); len(offered) == 0 {
		return
	}
	var recipients []transport.PeerID
	for _, validator := range m.view.Validators.GetValidators() {
		if peer := validator.NodeKey; peer != m.config.Self && !slices.Contains(m.proposers, peer) && m.isLinkTimely(peer) {
			recipients = append(recipients, peer)
		}
	}
	m.config.Broadcast.OfferBundles(recipients, offered)
}

// finishOwnStep follows each step of this node's own pass, which has offered bundles.
func (m *Mempool) finishOwnStep(pass *offerPass, offered []broadcast.Bundle) {
	state := &m.audit.adoption
	maps.Copy(state.isFirmOffered, pass.isOffered)
	m.announceOffers(offered)
	waiting := state.waiting
	state.waiting, state.hasPassed = nil, true
	for _, next := range waiting {
		m.adoptBundles(next.sender, next.bundles)
	}
}

// adoptBundles ignores the offers of a validator that is no announcer.
func (m *Mempool) adoptBundles(announcer *source, bundles []broadcast.Bundle) {
	state := &m.audit.adoption
	if state.allowances[announcer.peer] == nil || len(bundles) == 0 || m.isLoaded() {
		return
	}
	if !state.hasPassed {
		state.waiting = append(state.waiting, announcement{announcer, bundles})
		return
	}
	var candidates []candidate
	var unverified []*item
	for _, bundle := range bundles {
		next := candidate{Bundle: bundle, candidateKey: candidateKey{firmKey: m.readOrigin(bundle.Bytes).getFirmKey()}}
		if state.isFirmOffered[next.firmKey] || state.isAdopted[bundle.Key] || m.isStreamed(bundle.Key) || !state.allowances[announcer.peer].trySpend(bundle) {
			continue
		}
		if m.store.entries[bundle.Key] == nil {
			if next.item = m.takeSourceItem(announcer, bundle.Key); next.item == nil {
				continue
			}
			unverified = append(unverified, next.item)
		}
		state.isAdopted[bundle.Key], candidates = true, append(candidates, next)
	}
	current := m.getPosition()
	offerAdopted := func() {
		if m.getPosition() == current {
			m.offerCandidates(&offerPass{isAdoption: true, isOffered: maps.Clone(state.isFirmOffered), invalidCounts: map[*source]int{}}, candidates)
		}
	}
	if len(unverified) > 0 {
		m.startJob(unverified, offerAdopted)
	} else if len(candidates) > 0 {
		offerAdopted()
	}
}

// takeSourceItem returns the item with key of sender for a job, or nil. It may be in another job already.
func (m *Mempool) takeSourceItem(sender *source, key broadcast.Key) *item {
	for _, queued := range m.inbox.items[key] {
		if queued.lane.source == sender {
			m.inbox.removeItem(queued)
			return queued
		}
	}
	for running := range m.inbox.verifying.iterateValues() {
		if running.Key == key && running.lane.source == sender {
			return running
		}
	}
	return nil
}
