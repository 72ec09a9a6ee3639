// Package health tells an operator whether the ledger is settling and, if not, whether the cause is the
// own node or the network. Peers' answers are unsigned claims, which only ever reach a report.
package health

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// An answer of detailedVersion adds State.Obstacle and State.LacksHistory. Questions have basicVersion, and those of
	// a survey detailedVersion. Only these get an answer of surveyVersion, which adds State.CommittedHeight; earlier releases cannot read it.
	basicVersion    = 1
	detailedVersion = 2
	surveyVersion   = 3
	// probeTimeout is how long a peer has to answer, and how long the answers are reused.
	probeTimeout = time.Second
)

// Obstacle is the reason for which a validator cannot vote.
type Obstacle uint8

// The obstacles. A peer of an earlier release reports none.
const (
	UnknownObstacle Obstacle = iota
	IncompleteFence
	MissingSignerRecord
	MissingUpgrade
	MissingKey
	// NoObstacleAtStop accompanies CanVote at the stop for types.Protocol4 or 5. The release before that protocol can claim CanVote there too, but not this.
	NoObstacleAtStop
)

// String returns the cause that a report shows after the validator's name.
func (o Obstacle) String() string {
	switch o {
	case IncompleteFence:
		return "restarted, waits for a quorum"
	case MissingSignerRecord:
		return "no signer record"
	case MissingUpgrade:
		return "not upgraded"
	case MissingKey:
		return "lacks its key"
	default:
		return "not voting"
	}
}

// State is what a node says about itself.
type State struct {
	Height types.Height
	// CanVote is false while the node has an Obstacle.
	CanVote  bool
	Obstacle Obstacle
	// LacksHistory says that the node has not backfilled every height yet.
	LacksHistory bool
	// CommittedHeight is the highest height that the node knows to be committed, with or without its block. Only a survey learns it.
	CommittedHeight types.Height
}

// Answer is a peer's State with the difference between the own clock and the peer's.
type Answer struct {
	State
	ClockOffset time.Duration
}

// newAnswer converts the answer, which has just arrived, to a question of questionTime. The peer read its clock at any
// time between the two, so the offset is the smallest that explains the answer.
func newAnswer(received message, questionTime time.Time) Answer {
	peerTime := received.time.ToTime()
	return Answer{received.state, max(questionTime.Sub(peerTime), min(time.Since(peerTime), 0))}
}

// message is a question or, with isAnswer, the answer to the question with the same nonce.
type message struct {
	// version is basicVersion if it is 0.
	version  byte
	nonce    uint64
	isAnswer bool
	state    State
	time     types.Time
}

func (m message) encode() []byte {
	buffer := codec.AppendBool(binary.BigEndian.AppendUint64([]byte{max(m.version, basicVersion)}, m.nonce), m.isAnswer)
	buffer = codec.AppendBool(binary.BigEndian.AppendUint64(buffer, uint64(m.state.Height)), m.state.CanVote)
	if buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.time)); m.version >= detailedVersion {
		buffer = codec.AppendBool(append(buffer, byte(m.state.Obstacle)), m.state.LacksHistory)
	}
	if m.version == surveyVersion {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.state.CommittedHeight))
	}
	return buffer
}

func decodeMessage(payload []byte) (message, error) {
	return codec.Decode(payload, func(reader *codec.Reader) message {
		version := reader.ReadUint8()
		if version < basicVersion || version > surveyVersion {
			reader.Fail("health message has version %d, expected %d to %d", version, basicVersion, surveyVersion)
		}
		decoded := message{
			version, reader.ReadUint64(), reader.ReadBool(), State{Height: types.ReadHeight(reader), CanVote: reader.ReadBool()}, types.ReadTime(reader),
		}
		if version >= detailedVersion {
			decoded.state.Obstacle, decoded.state.LacksHistory = Obstacle(reader.ReadUint8()), reader.ReadBool()
		}
		if version == surveyVersion {
			decoded.state.CommittedHeight = types.ReadHeight(reader)
		}
		return decoded
	})
}

// Prober asks peers for their State on demand. An open link is no sign of life: a paused or cut-off peer
// keeps it for minutes, and links carry no heartbeat.
type Prober struct {
	network         transport.Network
	getState        func() State
	meter           delayMeter
	questionVersion byte

	// probeMutex serializes Probe, and guards its last result.
	probeMutex  sync.Mutex
	lastAnswers map[transport.PeerID]Answer
	lastEndTime time.Time

	mutex   sync.Mutex
	current *probe
	// surveyAnswers, unless it is nil, has the last answer of each peer, however late.
	surveyAnswers map[transport.PeerID]Answer
}

type probe struct {
	nonce     uint64
	startTime time.Time
	pending   map[transport.PeerID]bool
	answers   map[transport.PeerID]Answer
	complete  chan struct{}
}

// NewProber returns a prober that answers with getState, which must not block.
func NewProber(network transport.Network, getState func() State) *Prober {
	return &Prober{network: network, getState: getState, meter: delayMeter{network: network}}
}

// NewSurveyProber is NewProber for answers that have State.CommittedHeight, unless they are of an earlier release.
func NewSurveyProber(network transport.Network, getState func() State) *Prober {
	prober := NewProber(network, getState)
	prober.questionVersion, prober.surveyAnswers = detailedVersion, map[transport.PeerID]Answer{}
	return prober
}

// GetSurveyAnswers returns the last answer of each peer of a survey, also to a question that has timed out.
func (p *Prober) GetSurveyAnswers() map[transport.PeerID]Answer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.surveyAnswers)
}

// HandleMessage handles a message of transport.Health. The channel's rate limit bounds the answers.
func (p *Prober) HandleMessage(peer transport.PeerID, payload []byte) {
	received, err := decodeMessage(payload)
	if err != nil {
		return
	}
	if !received.isAnswer {
		p.network.Send(peer, transport.Health, message{min(received.version+1, surveyVersion), received.nonce, true, p.getState(), types.NewTime(time.Now())}.encode())
		return
	}
	p.meter.handleAnswer(peer, received)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.surveyAnswers != nil {
		p.surveyAnswers[peer] = Answer{State: received.state}
	}
	current := p.current
	if current == nil || received.nonce != current.nonce || !current.pending[peer] {
		return
	}
	current.answers[peer] = newAnswer(received, current.startTime)
	if delete(current.pending, peer); len(current.pending) == 0 {
		close(current.complete)
	}
}

// Probe returns the answers that the validators give within a second, and the latest ones of those that are known to
// take longer. The caller must not modify them.
func (p *Prober) Probe(validators *types.ValidatorSet) map[transport.PeerID]Answer {
	var peers []transport.PeerID
	for _, validator := range validators.GetValidators() {
		if p.network.IsConnected(validator.NodeKey) {
			peers = append(peers, validator.NodeKey)
		}
	}
	return p.ProbePeers(peers)
}

// ProbePeers is Probe for connected peers.
func (p *Prober) ProbePeers(peers []transport.PeerID) map[transport.PeerID]Answer {
	p.probeMutex.Lock()
	defer p.probeMutex.Unlock()
	if time.Since(p.lastEndTime) < probeTimeout {
		return p.lastAnswers
	}
	current := &probe{rand.Uint64(), time.Now(), map[transport.PeerID]bool{}, map[transport.PeerID]Answer{}, make(chan struct{})}
	for _, peer := range peers {
		current.pending[peer] = true
	}
	p.setCurrent(current)
	for _, peer := range peers {
		p.network.Send(peer, transport.Health, message{version: p.questionVersion, nonce: current.nonce}.encode())
	}
	if len(peers) > 0 {
		select {
		case <-current.complete:
		case <-time.After(probeTimeout):
		}
	}
	p.setCurrent(nil)
	p.meter.addSlowAnswers(current.answers)
	p.lastAnswers, p.lastEndTime = current.answers, time.Now()
	return p.lastAnswers
}

func (p *Prober) setCurrent(current *probe) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current = current
}
