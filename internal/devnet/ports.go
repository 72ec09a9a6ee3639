package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	// portsPerNode counts the peer, API and metrics listeners.
	portsPerNode    = 3
	defaultBasePort = 7400
	// Free ranges end below Linux's ephemeral ports, which an outgoing connection could take from a stopped node.
	firstFreePort, firstEphemeralPort = 10_000, 32_768
)

// FindFreePorts returns the first of portCount consecutive loopback ports that are free now.
func FindFreePorts(portCount int) (basePort int, err error) {
	for range 100 {
		basePort = firstFreePort + rand.IntN(firstEphemeralPort-firstFreePort-portCount)
		if err = checkPortsAreFree(basePort, portCount); err == nil {
			break
		}
	}
	return basePort, err
}

func checkPortsAreFree(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
		if err != nil {
			return fmt.Errorf("the devnet needs ports %d to %d; choose another base port: %w", basePort, basePort+portCount-1, err)
		}
		_ = listener.Close()
	}
	return nil
}
