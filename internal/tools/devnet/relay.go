package devnet

import (
	"fmt"
	"net"
	"os"
	"sync"
	"time"
)

// relayBufferSize is small because 200 validators need thousands of relayed connections.
const relayBufferSize = 16 << 10

// relay forwards TCP connections to one address until its process exits. While it is blocked, connections
// stay open and carry nothing, as in a real partition, which no endpoint is told about.
type relay struct {
	listener net.Listener
	target   string
	// gate is write-locked while the relay is blocked.
	gate      sync.RWMutex
	isBlocked bool
}

func newRelay(target string) (*relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	r := &relay{listener: listener, target: target}
	go r.acceptConnections()
	return r, nil
}

func (r *relay) acceptConnections() {
	for {
		connection, err := r.listener.Accept()
		if err != nil {
			fmt.Fprintln(os.Stderr, "devnet relay:", err)
			time.Sleep(time.Second)
			continue
		}
		go r.serveConnection(connection)
	}
}

// setBlocked is called from one goroutine.
func (r *relay) setBlocked(isBlocked bool) {
	if isBlocked && !r.isBlocked {
		r.gate.Lock()
	} else if !isBlocked && r.isBlocked {
		r.gate.Unlock()
	}
	r.isBlocked = isBlocked
}

func (r *relay) waitUntilUnblocked() {
	r.gate.RLock()
	defer r.gate.RUnlock()
}

func (r *relay) serveConnection(inbound net.Conn) {
	defer inbound.Close()
	r.waitUntilUnblocked()
	outbound, err := net.Dial("tcp", r.target)
	if err != nil {
		return
	}
	go r.copyBytes(inbound, outbound)
	r.copyBytes(outbound, inbound)
}

// copyBytes forwards one direction; the end of the stream is withheld during a partition too.
func (r *relay) copyBytes(destination, source net.Conn) {
	defer destination.Close()
	defer source.Close()
	buffer := make([]byte, relayBufferSize)
	for {
		count, readErr := source.Read(buffer)
		r.waitUntilUnblocked()
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}
