package simnet

import "time"

// Tunnels models a virtual network that sets up the path between two machines on demand, and forwards packets on their processors.
type Tunnels struct {
	// A path that has carried nothing for IdleTimeout takes SetupTime at each end. A machine sets up one path at a time.
	IdleTimeout, SetupTime time.Duration
	// MessageTime is what a message takes at each end. A machine forwards one message at a time.
	MessageTime time.Duration

	paths map[[2]int]*tunnelPath
	// setupEndTimes and forwardEndTimes hold, by machine, when its queued work ends.
	setupEndTimes, forwardEndTimes map[int]time.Duration
}

type tunnelPath struct{ readyTime, lastUseTime time.Duration }

// NewTunnels returns the tunnels of one-core virtual machines.
func NewTunnels() *Tunnels {
	return &Tunnels{
		IdleTimeout: 30 * time.Second, SetupTime: 3 * time.Millisecond, MessageTime: 150 * time.Microsecond,
		paths: map[[2]int]*tunnelPath{}, setupEndTimes: map[int]time.Duration{}, forwardEndTimes: map[int]time.Duration{},
	}
}

// queueWork returns when work of duration, which machine is given at now, ends.
func queueWork(endTimes map[int]time.Duration, machine int, now, duration time.Duration) time.Duration {
	endTimes[machine] = max(endTimes[machine], now) + duration
	return endTimes[machine]
}

// OpenPath starts the setup of the path of message unless it is in use, and returns the time from which it is ready.
// A message that is lost costs that too.
func (n *Network) OpenPath(message *Message) time.Duration {
	now, from, to := n.scheduler.now, message.From.Location.Machine, message.To.Location.Machine
	if n.Topology == nil || n.Topology.Tunnels == nil || from == to {
		return now
	}
	t, key := n.Topology.Tunnels, [2]int{min(from, to), max(from, to)}
	path := t.paths[key]
	if path == nil || now > path.lastUseTime+t.IdleTimeout {
		path = &tunnelPath{readyTime: max(queueWork(t.setupEndTimes, from, now, t.SetupTime), queueWork(t.setupEndTimes, to, now, t.SetupTime))}
		t.paths[key] = path
	}
	path.lastUseTime = max(now, path.readyTime)
	return path.lastUseTime
}

// tunnelMessage is transmitMessage after the wait for the path and for both machines.
func (n *Network) tunnelMessage(message Message, delay time.Duration) {
	t, scheduler, from, to := n.Topology.Tunnels, n.scheduler, message.From.Location.Machine, message.To.Location.Machine
	if from == to {
		n.transmitMessage(message, delay)
		return
	}
	forwardAt := func(machine int, next func()) func() {
		return func() {
			scheduler.Schedule(queueWork(t.forwardEndTimes, machine, scheduler.now, t.MessageTime)-scheduler.now, next)
		}
	}
	scheduler.Schedule(n.OpenPath(&message)-scheduler.now, forwardAt(from, forwardAt(to, func() { n.transmitMessage(message, delay) })))
}
