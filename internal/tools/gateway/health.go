package gateway

import (
	"cmp"
	"net/http"
	"sync"
	"time"
)

// An external key signs for a health check at most once in keyProbeInterval, and the check waits keyProbeTimeout for that.
const keyProbeInterval, keyProbeTimeout = 2 * time.Second, time.Second

// keyProbe holds the result of the latest signing for a health check.
type keyProbe struct {
	mutex sync.Mutex
	// done is closed at the end of the running probe. It is nil if none runs.
	done    chan struct{}
	endTime time.Time
	err     error
}

// checkKey returns the error of the latest probe that has ended. That of a hung token ends at the token's timeout.
func (g *gateway) checkKey() error {
	if g.Key == nil || !g.Key.IsExternal() {
		return nil
	}
	p := &g.keyProbe
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.done == nil && time.Since(p.endTime) >= keyProbeInterval {
		done := make(chan struct{})
		p.done = done
		go func() {
			defer close(done)
			_, err := g.Key.TrySign([]byte("zuvaro/key-check/v1"))
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.done, p.endTime, p.err = nil, time.Now(), err
		}()
		p.mutex.Unlock()
		select {
		case <-done:
		case <-time.After(keyProbeTimeout):
		}
		p.mutex.Lock()
	}
	return p.err
}

// handleHealthCheck fails while this copy cannot pay whatever the nodes do. A caller without a token learns no cause.
func (g *gateway) handleHealthCheck(writer http.ResponseWriter, request *http.Request) {
	switch err := cmp.Or(g.checkKey(), g.Client.GetCloseCause()); {
	case err == nil:
	case g.Tokens.isAccepted(request.Header.Get("Authorization")):
		newErrorResponse(err).writeTo(writer)
	default:
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}
