package p2p

import (
	"net"
	"slices"
	"sync"
)

// maxInboundHandshakes bounds the connections that are not authenticated yet.
const maxInboundHandshakes = 1024

// handshakeSlots holds the inbound connections that are not authenticated yet, by source host and oldest first.
type handshakeSlots struct {
	limit       int
	mutex       sync.Mutex
	count       int
	connections map[string][]net.Conn
}

func newHandshakeSlots(limit int) *handshakeSlots {
	return &handshakeSlots{limit: limit, connections: map[string][]net.Conn{}}
}

func getRemoteHost(connection net.Conn) string {
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	return host
}

// addConnection never refuses. At the limit it closes the oldest connection of the host that has the most, so idle
// connections cannot keep a peer out.
func (s *handshakeSlots) addConnection(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count >= s.limit {
		var largest []net.Conn
		for _, connections := range s.connections {
			if len(connections) > len(largest) {
				largest = connections
			}
		}
		_ = largest[0].Close()
		s.removeLocked(largest[0])
	}
	host := getRemoteHost(connection)
	s.connections[host] = append(s.connections[host], connection)
	s.count++
}

func (s *handshakeSlots) hasConnection(connection net.Conn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.connections[getRemoteHost(connection)], connection)
}

func (s *handshakeSlots) removeConnection(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(connection)
}

func (s *handshakeSlots) removeLocked(connection net.Conn) {
	host := getRemoteHost(connection)
	index := slices.Index(s.connections[host], connection)
	if index < 0 {
		return
	}
	s.count--
	if s.connections[host] = slices.Delete(s.connections[host], index, index+1); len(s.connections[host]) == 0 {
		delete(s.connections, host)
	}
}
