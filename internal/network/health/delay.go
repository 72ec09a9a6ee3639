package health

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// pingInterval separates the measurements of one peer during a stall or a quorum delay, and idlePingInterval otherwise.
	pingInterval, idlePingInterval = 5 * time.Second, 30 * time.Second
	// A set above transport.MaxDirectFanout is represented by sampleSize validators, drawn by power.
	sampleSize = 24
	// sampleIdleFactor lengthens idlePingInterval for a sample, whose links nothing else uses.
	sampleIdleFactor = 4
	// A peer whose delay exceeds longDelay is then pinged in every call of MeasureQuorumDelay, because a round lasts several delays.
	longDelay = 500 * time.Millisecond
	// A delay counts if it reaches minDelay, or exceeds the link's own round trip by minHiddenDelay, as behind a proxy.
	// The default timeouts have room for less, and a busy processor can cause it.
	minDelay, minHiddenDelay = 250 * time.Millisecond, 100 * time.Millisecond
)

// delayMeter measures how long validators take to answer. A ping is the question of a probe, so every release answers it.
type delayMeter struct {
	network     transport.Network
	quorumDelay atomic.Int64
	// votingPermille is the part of the measured power that has lately answered that it can vote.
	votingPermille atomic.Int64

	mutex sync.Mutex
	peers map[transport.PeerID]*peerDelay
}

type peerDelay struct {
	// nonce and pingTime are those of the last ping that is no retry.
	nonce     uint64
	pingTime  time.Time
	isPending bool
	// retryTimes maps the nonces of the pending ping's retries to their send times. A reconnect may have lost that ping.
	retryTimes map[uint64]time.Time
	// delay is 0 if it does not count.
	delay time.Duration
	// unconfirmedDelay is the previous sample if that was above delay, and otherwise 0.
	unconfirmedDelay time.Duration
	// answerTime is zero before the first measurement and after a lost ping.
	answer     Answer
	answerTime time.Time
}

// GetQuorumDelay returns the last result of MeasureQuorumDelay, for transport.AddQuorumDelay.
func (p *Prober) GetQuorumDelay() time.Duration { return time.Duration(p.meter.quorumDelay.Load()) }

// MeasureQuorumDelay sends the pings that are due, and sets the quorum delay to the shortest time within which a quorum has
// answered. Without such a quorum it keeps the value. isStalled makes the pings more frequent.
func (p *Prober) MeasureQuorumDelay(validators *types.ValidatorSet, self transport.PeerID, isStalled bool) {
	isIdle := !isStalled && p.GetQuorumDelay() == 0
	measured, totalPower, isEnough := selectMeasured(validators, self)
	idleInterval := idlePingInterval
	if len(measured) < validators.GetCount() {
		idleInterval *= sampleIdleFactor
	}
	type member struct {
		delay time.Duration
		power types.Power
	}
	var members []member
	var votingPower types.Power
	m := &p.meter
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.peers
	m.peers = map[transport.PeerID]*peerDelay{}
	for peer, power := range measured {
		if peer == self {
			members, votingPower = append(members, member{power: power}), votingPower+power
		} else if m.network.IsConnected(peer) {
			state := cmp.Or(previous[peer], new(peerDelay))
			m.peers[peer] = state
			if m.sendPingIfDue(peer, state, idleInterval, isIdle); !state.answerTime.IsZero() {
				members = append(members, member{state.delay, power})
			}
			if state.answer.CanVote && (!state.isPending || time.Since(state.pingTime) < state.delay+probeTimeout) {
				votingPower += power
			}
		}
	}
	m.votingPermille.Store(int64(1000 * float64(votingPower) / float64(totalPower)))
	slices.SortFunc(members, func(left, right member) int { return cmp.Compare(left.delay, right.delay) })
	var power types.Power
	for _, next := range members {
		if power += next.power; isEnough(power) {
			m.quorumDelay.Store(int64(next.delay))
			return
		}
	}
}

// selectMeasured returns the validators to ping with their weights, the sum of those, and a test for the weight that must
// have answered. A sample uses its median, because faulty validators often hold a third of one and seldom half.
func selectMeasured(validators *types.ValidatorSet, self transport.PeerID) (map[transport.PeerID]types.Power, types.Power, func(types.Power) bool) {
	weights := map[transport.PeerID]types.Power{}
	if validators.GetCount() <= transport.MaxDirectFanout {
		for _, validator := range validators.GetValidators() {
			weights[validator.NodeKey] = validator.Power
		}
		return weights, validators.GetTotalPower(), validators.IsQuorum
	}
	// Evenly spaced points give each firm its share of the sample, and each node another sample.
	step := float64(validators.GetTotalPower()) / sampleSize
	point, endPower := step*float64(binary.BigEndian.Uint16(self[:]))/(1<<16), types.Power(0)
	for _, validator := range validators.GetValidators() {
		for endPower += validator.Power; point < float64(endPower); point += step {
			weights[validator.NodeKey]++
		}
	}
	return weights, sampleSize, func(weight types.Power) bool { return 2*weight > sampleSize }
}

// GetVotingRatio returns the share of the power that can vote by the pings of MeasureQuorumDelay. In a large set it is an estimate.
func (p *Prober) GetVotingRatio() float64 { return float64(p.meter.votingPermille.Load()) / 1000 }

func (m *delayMeter) sendPingIfDue(peer transport.PeerID, state *peerDelay, idleInterval time.Duration, isIdle bool) {
	age := time.Since(state.pingTime)
	if state.isPending && age > transport.MaxRoundTrip {
		*state = peerDelay{}
	}
	isDue := age >= idleInterval || (!isIdle && (age >= pingInterval || state.delay > longDelay))
	if !state.isPending && isDue {
		m.sendPing(peer, state)
	} else if state.isPending && state.delay > longDelay {
		nonce := rand.Uint64()
		state.retryTimes[nonce] = time.Now()
		m.network.Send(peer, transport.Health, message{nonce: nonce}.encode())
	}
}

func (m *delayMeter) sendPing(peer transport.PeerID, state *peerDelay) {
	state.nonce, state.pingTime, state.isPending, state.retryTimes = rand.Uint64(), time.Now(), true, map[uint64]time.Time{}
	m.network.Send(peer, transport.Health, message{nonce: state.nonce}.encode())
}

// handleAnswer raises a delay only after two samples that do not overlap, so a pause or an outage raises none.
func (m *delayMeter) handleAnswer(peer transport.PeerID, received message) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.peers[peer]
	if state == nil || !state.isPending {
		return
	}
	if retryTime, isRetry := state.retryTimes[received.nonce]; isRetry {
		state.pingTime = retryTime
	} else if received.nonce != state.nonce {
		return
	}
	sample := min(time.Since(state.pingTime), transport.MaxRoundTrip)
	if roundTrip, _ := m.network.GetRoundTrip(peer); sample < min(minDelay, roundTrip+minHiddenDelay) {
		sample = 0
	}
	if sample > state.delay && state.unconfirmedDelay == 0 {
		if state.unconfirmedDelay = sample; !state.answerTime.IsZero() {
			state.answer, state.answerTime = newAnswer(received, state.pingTime), time.Now()
		}
		m.sendPing(peer, state)
		return
	}
	*state = peerDelay{
		pingTime: state.pingTime, delay: min(sample, cmp.Or(state.unconfirmedDelay, sample)),
		answer: newAnswer(received, state.pingTime), answerTime: time.Now(),
	}
}

// addSlowAnswers completes answers with the last answer of each slow peer whose next one is not overdue.
func (m *delayMeter) addSlowAnswers(answers map[transport.PeerID]Answer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for peer, state := range m.peers {
		_, hasAnswered := answers[peer]
		if !hasAnswered && state.delay >= minDelay && m.network.IsConnected(peer) && time.Since(state.answerTime) < pingInterval+state.delay+probeTimeout {
			answers[peer] = state.answer
		}
	}
}
