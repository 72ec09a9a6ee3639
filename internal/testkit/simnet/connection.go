package simnet

import (
	"math"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	// messageOverheadBytes covers the frame, the TLS record and the headers of one packet.
	messageOverheadBytes = 96
	// maxBurstBytes is what a connection puts on its machine's uplink before it gives the others a turn.
	maxBurstBytes = 64 << 10
)

// connection is one direction of a link of a Topology. As in package p2p, a lower channel overtakes
// the unsent bytes of a higher one.
type connection struct {
	from      *Endpoint
	roundTrip time.Duration
	// window is nil if only the uplink limits the connection.
	window *congestionWindow
	queues [transport.ChannelCount][]queuedMessage
	// occupiedTimes holds when a message last entered each empty queue.
	occupiedTimes [transport.ChannelCount]time.Duration
	// isWaiting says that transmit is scheduled.
	isWaiting bool
	// lastArrival keeps the stream in order behind a retransmission.
	lastArrival time.Duration
}

type queuedMessage struct {
	Message
	unsentBytes int
	// delay is added after the transmission.
	delay time.Duration
}

// transmitMessage sends message over the connection between its endpoints, and delays it further by delay.
func (n *Network) transmitMessage(message Message, delay time.Duration) {
	from, to := message.From, message.To
	if from.Location == to.Location {
		n.Deliver(message, machineRoundTrip/2+delay)
		return
	}
	link := from.connections[to]
	if link == nil {
		link = &connection{from: from, roundTrip: n.Topology.GetRoundTrip(from.Location, to.Location)}
		if from.connections[to] = link; n.Topology.HasCongestionWindow {
			link.window = newCongestionWindow(link.roundTrip)
		}
	}
	if len(link.queues[message.Channel]) == 0 {
		link.occupiedTimes[message.Channel] = n.scheduler.now
	}
	link.queues[message.Channel] = append(link.queues[message.Channel], queuedMessage{message, len(message.Payload) + messageOverheadBytes, delay})
	if !link.isWaiting {
		link.transmit()
	}
}

// GetQueueTime implements transport.QueueingNetwork.
func (e *Endpoint) GetQueueTime(peer transport.PeerID, channel transport.Channel) (queueTime time.Duration) {
	for _, recipient := range e.network.endpoints[peer] {
		if link := e.connections[recipient]; link != nil && len(link.queues[channel]) > 0 {
			queueTime = max(queueTime, e.network.scheduler.now-link.occupiedTimes[channel])
		}
	}
	return queueTime
}

// transmit sends bursts until the queues are empty, or it must wait for the window or the uplink.
func (c *connection) transmit() {
	scheduler := c.from.network.scheduler
	c.isWaiting = false
	for channel := range c.queues {
		for queue := &c.queues[channel]; len(*queue) > 0 && !c.from.process.isStopped; {
			if resumeTime := c.sendBurst(queue); resumeTime > scheduler.now {
				c.isWaiting = true
				scheduler.Schedule(resumeTime-scheduler.now, c.transmit)
				return
			}
		}
	}
}

// sendBurst sends a part of the first message of queue, and returns the time before which no other may follow.
func (c *connection) sendBurst(queue *[]queuedMessage) (resumeTime time.Duration) {
	network, first := c.from.network, &(*queue)[0]
	now, machine, byteCount := network.scheduler.now, c.from.Location.Machine, min(first.unsentBytes, maxBurstBytes)
	if c.window != nil {
		if byteCount = min(byteCount, c.window.getFreeBytes(now)); byteCount == 0 {
			return c.window.flights[0].acknowledgedAt
		}
	}
	departure := max(now, network.uplinkFreeTimes[machine]) + time.Duration(int64(byteCount)*int64(time.Second)/network.Topology.UplinkBytesPerSecond)
	arrival := departure + c.roundTrip/2
	if c.window != nil {
		if network.scheduler.Random.Float64() < network.Topology.PacketLossRate*math.Ceil(float64(byteCount)/packetBytes) {
			arrival += c.window.handleLoss(now, byteCount)
		}
		c.window.addFlight(now, flight{acknowledgedAt: max(arrival, c.lastArrival) + c.roundTrip/2, byteCount: byteCount})
	}
	network.uplinkFreeTimes[machine], c.lastArrival = departure, max(arrival, c.lastArrival)
	if first.unsentBytes -= byteCount; first.unsentBytes == 0 {
		network.Deliver(first.Message, c.lastArrival-now+first.delay)
		*first, *queue = queuedMessage{}, (*queue)[1:]
	}
	if byteCount == maxBurstBytes {
		return departure
	}
	if maxDelay := network.Topology.MaxUplinkDelay; maxDelay > 0 {
		return departure - maxDelay
	}
	return now
}
