package p2p

import (
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	roundTripReadInterval = time.Second
	// maxAcknowledgementDelay exceeds TCP's delayed acknowledgement, which inflates every sample of a quiet link.
	// A larger rise is a longer route.
	maxAcknowledgementDelay = 50 * time.Millisecond
)

// roundTripEstimate starts at the duration of the handshake, and then follows the kernel's measurements.
type roundTripEstimate struct {
	mutex    sync.Mutex
	lowest   time.Duration
	readTime time.Time
}

// addSample takes the lowest round trip of the kernel's recent window.
func (e *roundTripEstimate) addSample(sample time.Duration) {
	if sample < e.lowest || sample > e.lowest+maxAcknowledgementDelay {
		e.lowest = sample
	}
}

func (e *roundTripEstimate) getLowest() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.lowest
}

// GetRoundTrip implements transport.Network. It sends nothing.
func (n *Network) GetRoundTrip(peer transport.PeerID) (time.Duration, bool) {
	link := n.getLink(peer)
	if link == nil {
		return 0, false
	}
	estimate := &link.roundTrip
	estimate.mutex.Lock()
	defer estimate.mutex.Unlock()
	// Only sent bytes give the kernel a new sample.
	if now := time.Now(); now.Sub(estimate.readTime) >= roundTripReadInterval && (estimate.readTime.IsZero() || link.sendTime.isRecent()) {
		estimate.readTime = now
		if sample, isKnown := link.socket.readMinRoundTrip(); isKnown {
			estimate.addSample(sample)
		}
	}
	return estimate.lowest, true
}
