package evidencenet

import (
	"maps"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxLoggedStatements is shared by all peers, under ratelimit.FitsFairShare.
	maxLoggedStatements = 1 << 17
	// logRetention exceeds lazyDelay, so the first signature check of a flood ends while the log has all of it.
	logRetention = 2 * lazyDelay
	// flagDuration exceeds the refill time of a peer's largest debt, during which its queues get no lazy check that could flag it again.
	flagDuration = 10 * time.Minute
)

// floodLimits bound the signature checks of the floodLog, for all peers together.
var floodLimits = sourceLimits{tokensPerSecond: 256, tokenBurst: 8192}

// floodLog lists each peer's recent unverified statements, also those that its queues drop or cannot afford. An invalid
// signature flags its peer, whose statements in its own name are then all verified, because invalid ones can surround two that conflict.
// It is thread-safe, and reads no field of an observation that the loop writes.
type floodLog struct {
	mutex      sync.Mutex
	lists      map[transport.PeerID]*floodList
	entryCount int
	// ready holds the lists that are being verified, the next to be served first.
	ready []*floodList
}

type floodList struct {
	entries      []floodEntry
	flaggedUntil time.Duration
	isReady      bool
}

type floodEntry struct {
	observation *evidence.Observation
	expiresAt   time.Duration
}

func (l *floodLog) addObservation(observation *evidence.Observation, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	list := l.getList(observation.Source)
	if l.refreshList(list, now); ratelimit.FitsFairShare(1, len(list.entries), l.entryCount, maxLoggedStatements) {
		list.entries = append(list.entries, floodEntry{observation: observation, expiresAt: now + logRetention})
		l.entryCount++
		l.refreshList(list, now)
	}
}

func (l *floodLog) flagPeer(peer transport.PeerID, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	list := l.getList(peer)
	list.flaggedUntil = now + flagDuration
	l.refreshList(list, now)
}

// getList requires l.mutex.
func (l *floodLog) getList(peer transport.PeerID) *floodList {
	if l.lists[peer] == nil {
		if l.lists == nil {
			l.lists = map[transport.PeerID]*floodList{}
		}
		l.lists[peer] = new(floodList)
	}
	return l.lists[peer]
}

// refreshList makes a flagged list ready, and removes the expired entries of any other. It requires l.mutex.
func (l *floodLog) refreshList(list *floodList, now time.Duration) {
	if !list.isReady && len(list.entries) > 0 && now < list.flaggedUntil {
		list.isReady, l.ready = true, append(l.ready, list)
	}
	for !list.isReady && len(list.entries) > 0 && list.entries[0].expiresAt <= now {
		l.removeOldest(list)
	}
}

// removeOldest requires l.mutex, and an entry in list.
func (l *floodLog) removeOldest(list *floodList) *evidence.Observation {
	oldest := list.entries[0].observation
	list.entries[0], list.entries = floodEntry{}, list.entries[1:]
	l.entryCount--
	return oldest
}

func (l *floodLog) removeExpired(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.lists, func(_ transport.PeerID, list *floodList) bool {
		l.refreshList(list, now)
		return len(list.entries) == 0 && now >= list.flaggedUntil
	})
}

func (l *floodLog) hasWork() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.ready) > 0
}

// takeObservation removes the oldest observation of the next ready list, or returns nil.
func (l *floodLog) takeObservation() *evidence.Observation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.ready) == 0 {
		return nil
	}
	list := l.ready[0]
	if l.ready, list.isReady = l.ready[1:], len(list.entries) > 1; list.isReady {
		l.ready = append(l.ready, list)
	}
	return l.removeOldest(list)
}

// startFloodJob verifies the next statement of the floodLog that needs it. It works on a copy, so the queues of the sender stay as they are.
func (c *voteChecker) startFloodJob(section *evidence.Section, now time.Duration) {
	for c.scheduler.floodChecks.hasTokens(now, 1) {
		logged := c.floods.takeObservation()
		if logged == nil {
			return
		}
		if logged.IsChecked || logged.IsDormant {
			continue
		}
		copied := &evidence.Observation{EvidenceStatement: logged.EvidenceStatement, Source: logged.Source, IsRelayed: logged.IsRelayed}
		check, err := resolveValidators(section, copied)
		if err != nil || !c.canConvictSender(copied) || c.detector.IsCoveredInMemory(copied) {
			continue
		}
		c.scheduler.floodChecks.spendTokens(now, 1)
		c.scheduler.runJob(func() { copied.IsVerified = c.scheme.Verify(check) }, func() {
			if c.metrics.signatureChecks.Inc(); copied.IsVerified {
				c.handleObservation(c.getSection(), copied)
			} else {
				c.metrics.invalidStatements.Inc()
				c.floods.flagPeer(copied.Source, c.config.Loop.GetMonotonicTime())
			}
		})
		return
	}
}

// canConvictSender reports whether observation is in its sender's own name, and the pool would take its equivocation at that height.
func (c *voteChecker) canConvictSender(observation *evidence.Observation) (isNew bool) {
	if index, isOwn := findOwnSigner(observation.Validators, observation); isOwn {
		identity := types.Offense{Validator: observation.Validators.GetValidator(index).PublicKey, Height: observation.Height, Class: types.Equivocation}
		c.withPool(func(pool *evidence.Pool, section *evidence.Section) {
			isNew = pool.CheckIdentity(section, identity) == nil
		})
	}
	return isNew
}
