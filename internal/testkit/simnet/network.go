package simnet

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// Message is one payload on its way between two endpoints.
type Message struct {
	From, To *Endpoint
	Channel  transport.Channel
	Payload  []byte
}

// Network links all endpoints. Its fields may be changed at any time.
type Network struct {
	// MinDelay and MaxDelay bound the one-way delay. Delays are independent, so messages are reordered.
	MinDelay, MaxDelay time.Duration
	// LossRate and DuplicationRate are probabilities for each message.
	LossRate, DuplicationRate float64
	// IsLinkDown, if set, reports a link that its sender knows to be down.
	IsLinkDown func(from, to *Endpoint) bool
	// Intercept, if set, sees each message when it is sent, and drops it by returning false. It may
	// replace the payload with a new slice, or keep the message for Deliver.
	Intercept func(message *Message) bool

	scheduler *Scheduler
	endpoints map[transport.PeerID][]*Endpoint
}

// NewNetwork returns a network with delays of 1 to 2 ms and no faults.
func (s *Scheduler) NewNetwork() *Network {
	return &Network{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond, scheduler: s, endpoints: map[transport.PeerID][]*Endpoint{}}
}

// Endpoint is the transport.Network of one process.
type Endpoint struct {
	ID transport.PeerID
	// Label identifies the endpoint's node to the network's hooks.
	Label int
	// ExtraDelay is added to each message from or to the endpoint.
	ExtraDelay time.Duration
	// Handlers receive the messages of each channel. A nil handler drops them.
	Handlers [transport.ChannelCount]transport.Handler

	network *Network
	process *Process
}

// Attach connects process under id. Several running processes may share an id; each then receives
// every message for it.
func (n *Network) Attach(process *Process, id transport.PeerID) *Endpoint {
	attached := &Endpoint{ID: id, network: n, process: process}
	running := slices.DeleteFunc(slices.Clone(n.endpoints[id]), func(other *Endpoint) bool { return other.process.isStopped })
	n.endpoints[id] = append(running, attached)
	return attached
}

// Deliver hands message to its recipient after delay, bypassing all faults. Like a connection, it does
// not outlive the recipient's process.
func (n *Network) Deliver(message Message, delay time.Duration) {
	n.scheduler.Schedule(delay, func() {
		if handler := message.To.Handlers[message.Channel]; handler != nil && !message.To.process.isStopped {
			handler(message.From.ID, message.Payload)
		}
	})
}

func (e *Endpoint) canReach(recipient *Endpoint) bool {
	return recipient.ID != e.ID && !recipient.process.isStopped && (e.network.IsLinkDown == nil || !e.network.IsLinkDown(e, recipient))
}

// Send implements transport.Network.
func (e *Endpoint) Send(peer transport.PeerID, channel transport.Channel, payload []byte) {
	network, scheduler := e.network, e.network.scheduler
	for _, recipient := range network.endpoints[peer] {
		message := Message{From: e, To: recipient, Channel: channel, Payload: payload}
		if e.process.isStopped || !e.canReach(recipient) || (network.Intercept != nil && !network.Intercept(&message)) {
			continue
		}
		draw, extraDelay := scheduler.Random.Float64(), e.ExtraDelay+recipient.ExtraDelay
		if draw >= network.LossRate {
			network.Deliver(message, extraDelay+scheduler.DrawDuration(network.MinDelay, network.MaxDelay))
		}
		if 1-draw < network.DuplicationRate {
			network.Deliver(message, extraDelay+scheduler.DrawDuration(network.MinDelay, 2*network.MaxDelay))
		}
	}
}

// IsConnected implements transport.Network.
func (e *Endpoint) IsConnected(peer transport.PeerID) bool {
	return slices.ContainsFunc(e.network.endpoints[peer], e.canReach)
}

// GetRoundTrip implements transport.Network.
func (e *Endpoint) GetRoundTrip(peer transport.PeerID) (time.Duration, bool) {
	return 2 * e.network.MinDelay, e.IsConnected(peer)
}
