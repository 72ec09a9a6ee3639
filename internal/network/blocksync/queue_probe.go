package blocksync

import (
	"math"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	// A probe goes to queueProbeFanout peers, and its first prompt answer counts. A queue at this node delays all of them, and a
	// busy or faulty peer only its own.
	queueProbeFanout = 3
	// queueProbeTimeout after its deadline, the peers of an unanswered probe are replaced.
	queueProbeTimeout = 2 * time.Second
	// The round trip of an idle path is the lowest of the last one or two baseDelayPeriods. It can exceed that of the
	// TCP connection by maxProxyDelay, or by the quorum delay.
	baseDelayPeriod = 10 * time.Second
	maxProxyDelay   = 300 * time.Millisecond
)

// queueProbe measures whether small messages to other machines wait in a queue, as votes then do.
type queueProbe struct {
	*services
	targets []*probeTarget

	id                 uint32
	sendTime, maxDelay time.Duration
	// onEnd is nil between probes.
	onEnd     func(isPrompt bool)
	isOverdue bool
	// hasAnswer says that an answer has come, but late.
	hasAnswer   bool
	cancelTimer func()
}

type probeTarget struct {
	*peer
	// lowestDelays holds those of the current and the previous baseDelayPeriod.
	lowestDelays  [2]time.Duration
	periodEndTime time.Duration
	// missCount is the number of probes since its last prompt answer that others have answered promptly.
	missCount int
}

func (t *probeTarget) addDelay(now, delay time.Duration) {
	if now >= t.periodEndTime {
		t.lowestDelays, t.periodEndTime = [2]time.Duration{delay, t.lowestDelays[0]}, now+baseDelayPeriod
	}
	t.lowestDelays[0] = min(t.lowestDelays[0], delay)
}

// getBaseDelay returns the time in which target answers without a queue.
func (p *queueProbe) getBaseDelay(target *probeTarget) time.Duration {
	roundTrip, _ := transport.RemoveQuorumDelay(p.config.Network).GetRoundTrip(target.id)
	if target.periodEndTime == 0 {
		return roundTrip
	}
	return max(roundTrip, min(slices.Min(target.lowestDelays[:]), roundTrip+max(maxProxyDelay, transport.GetQuorumDelay(p.config.Network))))
}

// selectTargets prefers other sites, because their path includes the link of this site.
func (p *queueProbe) selectTargets() {
	const maxMissCount = 8
	p.targets = slices.DeleteFunc(p.targets, func(target *probeTarget) bool {
		return target.missCount > maxMissCount || !p.config.Network.IsConnected(target.id)
	})
	for _, isExcluded := range []func(transport.PeerID) bool{p.config.IsAtSite, p.config.IsOnMachine} {
		for len(p.targets) < queueProbeFanout {
			selected := p.peers.drawPeer(func(candidate *peer) bool { return p.findTarget(candidate) == nil && !isExcluded(candidate.id) })
			if selected == nil {
				break
			}
			p.targets = append(p.targets, &probeTarget{peer: selected, lowestDelays: [2]time.Duration{math.MaxInt64, math.MaxInt64}})
		}
	}
}

func (p *queueProbe) findTarget(sender *peer) *probeTarget {
	if index := slices.IndexFunc(p.targets, func(target *probeTarget) bool { return target.peer == sender }); index >= 0 {
		return p.targets[index]
	}
	return nil
}

// startProbe calls onOverdue if no answer has come with at most maxDelay of queueing, and onEnd once any has come or timed out.
func (p *queueProbe) startProbe(maxDelay time.Duration, onOverdue func(), onEnd func(isPrompt bool)) {
	p.selectTargets()
	p.id, p.sendTime, p.maxDelay, p.onEnd, p.hasAnswer = p.downloads.reserveID(), p.config.Loop.GetMonotonicTime(), maxDelay, onEnd, false
	var baseDelay time.Duration
	for _, target := range p.targets {
		baseDelay = max(baseDelay, p.getBaseDelay(target))
		p.peers.sendMessage(target.peer, &chunkRequest{downloadID: p.id, key: objectKey{kind: queueProbeObject}})
	}
	p.cancelTimer = p.config.Loop.PostAfter(baseDelay+maxDelay, func() {
		if p.hasAnswer {
			p.endProbe(false)
			return
		}
		onOverdue()
		p.isOverdue = true
		p.cancelTimer = p.config.Loop.PostAfter(queueProbeTimeout+transport.GetQuorumDelay(p.config.Network), func() {
			p.targets = nil
			p.endProbe(false)
		})
	})
}

// handleAnswer also takes the later answers to the last probe.
func (p *queueProbe) handleAnswer(sender *peer) {
	target, now := p.findTarget(sender), p.config.Loop.GetMonotonicTime()
	if target == nil {
		return
	}
	isPrompt := now-p.sendTime <= p.getBaseDelay(target)+p.maxDelay
	target.addDelay(now, now-p.sendTime)
	if p.hasAnswer = true; p.onEnd != nil && (isPrompt || p.isOverdue) {
		p.endProbe(isPrompt)
	}
	if isPrompt {
		target.missCount = 0
	}
}

func (p *queueProbe) endProbe(isPrompt bool) {
	onEnd := p.onEnd
	p.cancelTimer()
	p.onEnd, p.isOverdue = nil, false
	if isPrompt {
		for _, target := range p.targets {
			target.missCount++
		}
	}
	onEnd(isPrompt)
}
