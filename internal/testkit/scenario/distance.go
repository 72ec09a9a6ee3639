package scenario

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// getSiteRoundTrips returns the round trips between the sites of the network with name, or nil for the local one.
func getSiteRoundTrips(name string) ([][]time.Duration, error) {
	switch name {
	case "", "local":
		return nil, nil
	case "regional":
		return simnet.NewRegionalTopology().RoundTrips, nil
	case "global":
		return simnet.NewGlobalTopology().RoundTrips, nil
	default:
		return nil, fmt.Errorf("network is %q, expected local, regional or global", name)
	}
}

// distantNetwork delays each message for another site by half of the round trip. The firms fill the sites in the order
// of the validator set. It models no congestion window, and clients are at every site.
type distantNetwork struct {
	transport.Network
	sites map[transport.PeerID]*delayLine
}

// delayLine holds the messages for one site in the order in which they are due.
type delayLine struct {
	roundTrip time.Duration
	mutex     sync.Mutex
	messages  []delayedMessage
	wakeup    chan struct{}
}

type delayedMessage struct {
	dueTime time.Time
	peer    transport.PeerID
	channel transport.Channel
	payload []byte
}

// newDistantNetwork delivers messages until ctx ends.
func newDistantNetwork(ctx context.Context, network transport.Network, validators *types.ValidatorSet, self int, roundTrips [][]time.Duration) *distantNetwork {
	var firms []string
	for _, validator := range validators.GetValidators() {
		if !slices.Contains(firms, validator.Firm) {
			firms = append(firms, validator.Firm)
		}
	}
	getSite := func(index int) int {
		return slices.Index(firms, validators.GetValidator(index).Firm) * len(roundTrips) / len(firms)
	}
	n, lines := &distantNetwork{Network: network, sites: map[transport.PeerID]*delayLine{}}, make([]*delayLine, len(roundTrips))
	for index, validator := range validators.GetValidators() {
		if site := getSite(index); site != getSite(self) {
			if lines[site] == nil {
				lines[site] = &delayLine{roundTrip: roundTrips[getSite(self)][site], wakeup: make(chan struct{}, 1)}
				go lines[site].deliverMessages(ctx, network)
			}
			n.sites[validator.NodeKey] = lines[site]
		}
	}
	return n
}

// Send implements transport.Network.
func (n *distantNetwork) Send(peer transport.PeerID, channel transport.Channel, payload []byte) {
	line := n.sites[peer]
	if line == nil {
		n.Network.Send(peer, channel, payload)
		return
	}
	line.mutex.Lock()
	defer line.mutex.Unlock()
	line.messages = append(line.messages, delayedMessage{time.Now().Add(line.roundTrip / 2), peer, channel, payload})
	select {
	case line.wakeup <- struct{}{}:
	default:
	}
}

// GetRoundTrip implements transport.Network.
func (n *distantNetwork) GetRoundTrip(peer transport.PeerID) (time.Duration, bool) {
	roundTrip, isConnected := n.Network.GetRoundTrip(peer)
	if line := n.sites[peer]; line != nil {
		roundTrip += line.roundTrip
	}
	return roundTrip, isConnected
}

func (l *delayLine) deliverMessages(ctx context.Context, network transport.Network) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wakeup:
		}
		l.mutex.Lock()
		messages := l.messages
		l.messages = nil
		l.mutex.Unlock()
		for _, message := range messages {
			time.Sleep(time.Until(message.dueTime))
			network.Send(message.peer, message.channel, message.payload)
		}
	}
}
