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
	// Topology, if set, carries each message before that delay.
	Topology *Topology
	// LossRate and DuplicationRate are probabilities for each message.
	LossRate, DuplicationRate float64
	// IsLinkDown, if set, reports a link that its sender knows to be down.
	IsLinkDown func(from, to *Endpoint) bool
	// Intercept, if set, sees each message when it is sent, and drops it by returning false. It may
	// replace the payload with a new slice, or keep the message for Deliver.
	Intercept func(message *Message) bool

	scheduler *Scheduler
	endpoints map[transport.PeerID][]*Endpoint
	// uplinkFreeTimes holds, by machine, when its uplink will have sent what it has been given.
	uplinkFreeTimes map[int]time.Duration
}

// NewNetwork returns a network with delays of 1 to 2 ms and no faults.
func (s *Scheduler) NewNetwork() *Network {
	network := s.NewNetworkOn(nil)
	network.MinDelay, network.MaxDelay = time.Millisecond, 2*time.Millisecond
	return network
}

// NewNetworkOn returns a network whose only delays are those of topology, so that each channel of a link keeps its order.
func (s *Scheduler) NewNetworkOn(topology *Topology) *Network {
	return &Network{Topology: topology, scheduler: s, endpoints: map[transport.PeerID][]*Endpoint{}, uplinkFreeTimes: map[int]time.Duration{}}
}

// Endpoint is the transport.Network of one process.
type Endpoint struct {
	ID transport.PeerID
	// Label identifies the endpoint's node to the network's hooks.
	Label int
	// Location places the endpoint in the Topology. It must not change after the first message.
	Location Location
	// ExtraDelay is added to each message from or to the endpoint.
	ExtraDelay time.Duration
	// Handlers receive the messages of each channel. A nil handler drops them.
	Handlers [transport.ChannelCount]transport.Handler

	network     *Network
	process     *Process
	connections map[*Endpoint]*connection
}

// Attach connects process under id. Several running processes may share an id; each then receives
// every message for it.
func (n *Network) Attach(process *Process, id transport.PeerID) *Endpoint {
	attached := &Endpoint{ID: id, network: n, process: process, connections: map[*Endpoint]*connection{}}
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
	network := e.network
	return recipient.ID != e.ID && !recipient.process.isStopped && (network.IsLinkDown == nil || !network.IsLinkDown(e, recipient)) &&
		(network.Topology == nil || !network.Topology.isPairBroken(e, recipient))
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
		deliver := network.Deliver
		if network.Topology != nil {
			if deliver = network.transmitMessage; network.Topology.Tunnels != nil {
				deliver = network.tunnelMessage
			}
		}
		if draw >= network.LossRate {
			deliver(message, extraDelay+scheduler.DrawDuration(network.MinDelay, network.MaxDelay))
		}
		if 1-draw < network.DuplicationRate {
			deliver(message, extraDelay+scheduler.DrawDuration(network.MinDelay, 2*network.MaxDelay))
		}
	}
}

// IsConnected implements transport.Network.
func (e *Endpoint) IsConnected(peer transport.PeerID) bool {
	return slices.ContainsFunc(e.network.endpoints[peer], e.canReach)
}

// GetRoundTrip implements transport.Network.
func (e *Endpoint) GetRoundTrip(peer transport.PeerID) (time.Duration, bool) {
	network := e.network
	index := slices.IndexFunc(network.endpoints[peer], e.canReach)
	if index < 0 {
		return 0, false
	}
	recipient := network.endpoints[peer][index]
	roundTrip := 2 * (network.MinDelay + e.ExtraDelay + recipient.ExtraDelay)
	if network.Topology != nil {
		roundTrip += network.Topology.GetRoundTrip(e.Location, recipient.Location)
	}
	return roundTrip, true
}
