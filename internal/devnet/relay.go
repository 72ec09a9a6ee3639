package devnet

import (
	"context"
	"net"
	"sync"
)

// relayBufferSize is small because 200 validators need thousands of relayed connections.
const relayBufferSize = 16 << 10

// relay forwards TCP connections to one address. While it is blocked, connections stay open and carry
// nothing, as in a real partition, which no endpoint is told about.
type relay struct {
	listener net.Listener
	target   string
	cancel   context.CancelFunc

	mutex sync.Mutex
	// unblocked is closed whenever the relay forwards.
	unblocked chan struct{}
	isBlocked bool
}

func newRelay(target string) (*relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	r := &relay{listener: listener, target: target, cancel: cancel, unblocked: make(chan struct{})}
	close(r.unblocked)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go r.serveConnection(ctx, connection)
		}
	}()
	return r, nil
}

func (r *relay) close() {
	r.cancel()
	_ = r.listener.Close()
}

func (r *relay) setBlocked(isBlocked bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case isBlocked == r.isBlocked:
	case isBlocked:
		r.unblocked = make(chan struct{})
	default:
		close(r.unblocked)
	}
	r.isBlocked = isBlocked
}

// waitUntilUnblocked reports false if ctx ends first.
func (r *relay) waitUntilUnblocked(ctx context.Context) bool {
	r.mutex.Lock()
	unblocked := r.unblocked
	r.mutex.Unlock()
	select {
	case <-unblocked:
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *relay) serveConnection(ctx context.Context, inbound net.Conn) {
	defer inbound.Close()
	if !r.waitUntilUnblocked(ctx) {
		return
	}
	outbound, err := new(net.Dialer).DialContext(ctx, "tcp", r.target)
	if err != nil {
		return
	}
	defer outbound.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go r.copyBytes(ctx, cancel, inbound, outbound)
	go r.copyBytes(ctx, cancel, outbound, inbound)
	<-ctx.Done()
}

// copyBytes forwards one direction; the end of the stream is withheld during a partition too.
func (r *relay) copyBytes(ctx context.Context, cancel context.CancelFunc, destination, source net.Conn) {
	defer cancel()
	buffer := make([]byte, relayBufferSize)
	for {
		count, readErr := source.Read(buffer)
		if !r.waitUntilUnblocked(ctx) {
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}
