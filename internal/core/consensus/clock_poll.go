package consensus

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A validator whose clock refuses the blocks of two rounds of a height, or of firms with over a third of the power, asks for the others' clocks.
// The median of a quorum's lies between two honest ones, and may then accept a block too. See journal/bugs/fast-clock-deadline-stops-payments.md.
const (
	// A median is valid for medianLifetime, and is renewed after half of that if it is in use.
	medianLifetime = time.Minute
	// minPollInterval separates two polls.
	minPollInterval = 5 * time.Second
)

// ClockRequest asks for the receiver's wall time. Nonce is different in each poll.
type ClockRequest struct{ Nonce uint64 }

// ClockResponse answers a ClockRequest.
type ClockResponse struct {
	Nonce uint64
	Time  types.Time
}

// Encode implements Message.
func (m *ClockRequest) Encode() []byte {
	return binary.BigEndian.AppendUint64([]byte{clockRequestKind}, m.Nonce)
}

// Encode implements Message.
func (m *ClockResponse) Encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{clockResponseKind}, m.Nonce), uint64(m.Time))
}

// clockSample is a wall time at a monotonic time.
type clockSample struct {
	wallTime types.Time
	takenAt  time.Duration
}

func (s clockSample) getTimeAt(now time.Duration) types.Time {
	return s.wallTime + types.Time((now - s.takenAt).Milliseconds())
}

// clockPoll estimates the time of the other validators.
type clockPoll struct {
	*environment

	// refusedFirms have proposed a block that this node's clock refused, since the last poll.
	refusedFirms map[string]bool
	// lastRefusal is the position of the last refused block. A second one of its height starts a poll from trustedUntil on, so that two faulty
	// proposers cannot make everyone poll again and again.
	lastRefusal  Position
	trustedUntil time.Duration
	// samples is nil while no poll is open.
	samples    map[transport.PeerID]clockSample
	nonce      uint64
	nextPollAt time.Duration
	// median is nil unless the last poll showed this node's clock to be wrong.
	median *clockSample
}

// isAcceptedByClock reports whether isTimely holds for this node's wall time, or else for a quorum's median.
func (p *clockPoll) isAcceptedByClock(isTimely func(now types.Time) bool) bool {
	if isTimely(p.config.Clock.GetWallTime()) {
		return true
	}
	if now := p.getNow(); p.median != nil && now < p.median.takenAt+medianLifetime && isTimely(p.median.getTimeAt(now)) {
		if now > p.median.takenAt+medianLifetime/2 {
			p.startPoll()
		}
		return true
	}
	p.recordRefusal(p.getFirm(p.round.proposer))
	return false
}

func (p *clockPoll) recordRefusal(firm string) {
	p.refusedFirms[firm] = true
	var power types.Power
	for _, validator := range p.view.Validators.GetValidators() {
		if p.refusedFirms[validator.Firm] {
			power += validator.Power
		}
	}
	isRepeated := p.lastRefusal.Height == p.view.GetHeight() && p.lastRefusal.Round < p.round.number && p.getNow() >= p.trustedUntil
	if p.lastRefusal = p.getPosition(); isRepeated || 3*power > p.view.Validators.GetTotalPower() {
		p.startPoll()
	}
}

func (p *clockPoll) startPoll() {
	now := p.getNow()
	if now < p.nextPollAt {
		return
	}
	clear(p.refusedFirms)
	p.nonce, p.nextPollAt = binary.BigEndian.Uint64(p.config.Nonce[:])+uint64(now), now+minPollInterval
	p.samples = map[transport.PeerID]clockSample{p.config.Self: {p.config.Clock.GetWallTime(), now}}
	p.sendToAll(&ClockRequest{Nonce: p.nonce})
}

func (p *clockPoll) handleClockRequest(peer transport.PeerID, nonce uint64) {
	p.sendToPeer(peer, &ClockResponse{Nonce: nonce, Time: p.config.Clock.GetWallTime()})
}

// handleClockResponse ignores an answer that may have travelled for longer than the allowed drift.
func (p *clockPoll) handleClockResponse(peer transport.PeerID, response *ClockResponse) {
	now, validators, maxDrift := p.getNow(), p.view.Validators, types.Time(p.view.Parameters.MaxClockDriftMs)
	if _, isValidator := validators.FindNodeKey(peer); !isValidator || p.samples == nil || response.Nonce != p.nonce ||
		types.Time((now-p.samples[p.config.Self].takenAt).Milliseconds()) > maxDrift {
		return
	}
	p.samples[peer] = clockSample{response.Time, now}
	median, isFound := p.findMedian(now)
	if !isFound {
		return
	}
	p.samples, p.median = nil, nil
	if own := p.config.Clock.GetWallTime(); max(own, median)-min(own, median) > maxDrift/2 {
		p.median = &clockSample{median, now}
	} else {
		p.trustedUntil = now + medianLifetime
	}
}

// findMedian returns the median of the samples by power, if they are a quorum's.
func (p *clockPoll) findMedian(now time.Duration) (median types.Time, isFound bool) {
	var responders []types.Validator
	var totalPower, power types.Power
	for _, validator := range p.view.Validators.GetValidators() {
		if _, hasAnswered := p.samples[validator.NodeKey]; hasAnswered {
			responders, totalPower = append(responders, validator), totalPower+validator.Power
		}
	}
	if !p.view.Validators.IsQuorum(totalPower) {
		return 0, false
	}
	getTime := func(validator types.Validator) types.Time { return p.samples[validator.NodeKey].getTimeAt(now) }
	slices.SortFunc(responders, func(left, right types.Validator) int { return cmp.Compare(getTime(left), getTime(right)) })
	for _, validator := range responders {
		if power += validator.Power; 2*power > totalPower {
			return getTime(validator), true
		}
	}
	return 0, false
}
