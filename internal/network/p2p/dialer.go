package p2p

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	// connectRetryInterval separates the overlapping connects to an address that does not answer. The kernel's own
	// retransmissions become too rare to notice a healed partition soon.
	connectRetryInterval = 3 * time.Second
	// reconnectDelay separates the loss of a link from the first dial.
	reconnectDelay = 50 * time.Millisecond
	// minStableLinkAge is the age below which the loss of a link counts as a failed dial.
	minStableLinkAge = time.Second
	// redialDelay separates a failed dial from the next one to the same peer.
	redialDelay = 400 * time.Millisecond
	// budgetedDialInterval separates the redials of all failed peers together, so that their cost
	// does not grow with the number of dead peers. Reconnection does not depend on this budget:
	// a restarted peer dials by itself, and a healed partition triggers a burst.
	budgetedDialInterval = 100 * time.Millisecond
	minBurstInterval     = time.Second
	// pacedDialInterval separates the other dials of a node with more than transport.MaxDirectFanout peers. Handshakes on a
	// saturated machine time out, and leave round trips that the relay trees take for distance.
	pacedDialInterval = 30 * time.Millisecond
	// After a start, the second dialer of a pair waits at least minDialDeferral and at most maxDialDeferral.
	minDialDeferral = 100 * time.Millisecond
	maxDialDeferral = 2 * time.Second
)

// peerState is the dial schedule of a listed peer. It is guarded by Network.mutex.
type peerState struct {
	address    string
	dialTime   time.Time
	hasFailed  bool // The next dial is charged to the shared budget.
	isDialing  bool
	isRefusing bool // The latest dial ended with errKeyRefused.
	lastLinkID uint64
	// wasBusy says that the peer sent a message in the busyLinkPeriod before its last link was lost.
	wasBusy bool
	// isRestricted is that of the Peer.
	isRestricted bool
	// cancelConnect abandons the TCP connect of the latest dial. It has no effect once that has ended.
	cancelConnect context.CancelFunc
}

// scheduleDial requests one dial at dialTime, outside the shared budget.
func (s *peerState) scheduleDial(dialTime time.Time) {
	s.dialTime, s.hasFailed = dialTime, false
}

func (n *Network) wakeDialer() {
	select {
	case n.dialerWake <- struct{}{}:
	default:
	}
}

// dialPeers runs until ctx is cancelled. It sets no timer while every peer is connected.
func (n *Network) dialPeers(ctx context.Context) {
	n.startTime = time.Now()
	for {
		var timer <-chan time.Time
		if wakeTime, isPending := n.startDueDials(ctx, time.Now()); isPending {
			timer = time.After(time.Until(wakeTime))
		}
		select {
		case <-ctx.Done():
			return
		case <-n.dialerWake:
		case <-timer:
		}
	}
}

// startDueDials starts every due dial outside the budget and, if the budget allows, the redial that
// has waited longest. It returns the time of the next dial, if one is pending.
func (n *Network) startDueDials(ctx context.Context, now time.Time) (wakeTime time.Time, isPending bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	wakeAt := func(candidate time.Time) {
		if !isPending || candidate.Before(wakeTime) {
			wakeTime, isPending = candidate, true
		}
	}
	var oldestFailed *peerState
	var oldestFailedID transport.PeerID
	var due []transport.PeerID
	for id, state := range n.peers {
		switch {
		case state.address == "" || state.isDialing || n.links[id] != nil:
		case state.hasFailed:
			if oldestFailed == nil || state.dialTime.Before(oldestFailed.dialTime) {
				oldestFailed, oldestFailedID = state, id
			}
		case state.dialTime.After(now):
			wakeAt(state.dialTime)
		case n.isDialDeferred(id, now):
			wakeAt(now.Add(minDialDeferral))
		default:
			due = append(due, id)
		}
	}
	started := n.paceDials(due, now)
	for _, id := range started {
		n.startDial(ctx, id, n.peers[id])
	}
	if len(started) < len(due) {
		wakeAt(n.nextPacedDial)
	}
	if oldestFailed != nil {
		if oldestFailed.dialTime.After(now) {
			wakeAt(oldestFailed.dialTime)
			return wakeTime, isPending
		}
		if !n.nextBudgetedDial.After(now) {
			n.startDial(ctx, oldestFailedID, oldestFailed)
			n.nextBudgetedDial = now.Add(budgetedDialInterval)
		}
		wakeAt(n.nextBudgetedDial)
	}
	return wakeTime, isPending
}

// isLargeSet requires n.mutex.
func (n *Network) isLargeSet() bool { return len(n.peers) >= transport.MaxDirectFanout }

// paceDials returns those of due that may be dialed now. It requires n.mutex.
func (n *Network) paceDials(due []transport.PeerID, now time.Time) []transport.PeerID {
	if !n.isLargeSet() {
		return due
	}
	if len(due) == 0 || n.nextPacedDial.After(now) {
		return nil
	}
	n.nextPacedDial = now.Add(pacedDialInterval)
	index := slices.IndexFunc(due, func(id transport.PeerID) bool { return n.peers[id].wasBusy })
	if index < 0 {
		index = max(slices.IndexFunc(due, func(id transport.PeerID) bool { return isFirstDialer(n.self, id) }), 0)
	}
	return due[index : index+1]
}

// drawRedialDelay returns redialDelay, or for an idle peer of a large set about the time to dial every peer. A slow or
// returning node then gets handshakes no faster than it would start them. It requires n.mutex.
func (n *Network) drawRedialDelay(state *peerState) time.Duration {
	if !n.isLargeSet() || state.wasBusy {
		return redialDelay
	}
	period := time.Duration(len(n.peers)) * pacedDialInterval
	return period/2 + rand.N(period)
}

// isFirstDialer is true for exactly one node of each pair, and for about half of the peers of each node.
func isFirstDialer(self, peer transport.PeerID) bool {
	return (bytes.Compare(self[:], peer[:]) < 0) == ((self[0]^peer[0])&1 == 0)
}

// isDialDeferred leaves a pair's first dial to one side while the mesh is forming. Otherwise nodes that start
// together make two handshakes for each link; journal/restart-time.md has the cost.
func (n *Network) isDialDeferred(peer transport.PeerID, now time.Time) bool {
	age := now.Sub(n.startTime)
	return !isFirstDialer(n.self, peer) && (age < minDialDeferral || (age < maxDialDeferral && n.handshakeCount.Load() > 0))
}

func (n *Network) startDial(ctx context.Context, id transport.PeerID, state *peerState) {
	state.isDialing = true
	address, isRedial := state.address, state.hasFailed
	n.counters.dials.Add(1)
	connectContext, cancelConnect := context.WithCancel(ctx)
	state.cancelConnect = cancelConnect
	n.linkWorkers.Go(func() {
		defer cancelConnect()
		connection, err := connectWithRetries(connectContext, func(ctx context.Context) (net.Conn, error) {
			return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
		})
		if err == nil {
			err = n.establishLink(ctx, connection, &id)
		}
		if err != nil && !isRedial && !n.IsConnected(id) {
			n.config.Logger.Debug("cannot connect to peer", "peer", id, "address", address, "error", err)
		}
		if n.config.EpochProofs != nil && isRefusedByPeer(err) {
			if err := n.pushEpochProofs(ctx, id, address); err != nil && !isRedial {
				n.config.Logger.Debug("cannot push epoch proofs", "peer", id, "error", err)
			}
		}
		n.finishDial(state, address, err)
	})
}

// connectWithRetries calls connect every connectRetryInterval, and returns the first result. The first call has the time of
// the longest round trip.
func connectWithRetries(parent context.Context, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(parent, transport.MaxRoundTrip)
	defer cancel()
	type result struct {
		connection net.Conn
		err        error
	}
	for results := make(chan result); ; {
		go func() {
			connection, err := connect(ctx)
			select {
			case results <- result{connection, err}:
			case <-ctx.Done():
				if err == nil {
					_ = connection.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(connectRetryInterval):
		}
	}
}

func (n *Network) finishDial(state *peerState, address string, err error) {
	defer n.wakeDialer()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	state.isDialing = false
	if err != nil && state.address == address && !errors.Is(err, context.Canceled) {
		state.dialTime, state.hasFailed = time.Now().Add(n.drawRedialDelay(state)), true
		state.isRefusing = errors.Is(err, errKeyRefused)
	}
}

// IsRefusedBy reports whether peer has no link to this node, and has refused this node's key in the latest dial.
func (n *Network) IsRefusedBy(peer transport.PeerID) bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	state := n.peers[peer]
	return state != nil && state.isRefusing && n.links[peer] == nil
}

// startDialBurst gives every failed peer one immediate attempt, in a large set only the busy ones. A connect in progress is
// replaced, because it waits for a retransmission. It requires n.mutex.
func (n *Network) startDialBurst(now time.Time) {
	if now.Sub(n.lastRedialBurst) < minBurstInterval {
		return
	}
	n.lastRedialBurst = now
	for _, state := range n.peers {
		if !state.hasFailed || (n.isLargeSet() && !state.wasBusy) {
			continue
		}
		if state.scheduleDial(now); state.isDialing {
			state.cancelConnect()
		}
	}
	n.wakeDialer()
}
