package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
	"sync"
	"syscall"
)

const (
	// portsPerNode counts the peer, API and metrics listeners.
	portsPerNode    = 3
	defaultBasePort = 7400
	// Free ranges end below Linux's ephemeral ports, which an outgoing connection could take from a stopped node.
	firstFreePort, firstEphemeralPort = 10_000, 32_768
	// portsPerBlock is the unit of reservation.
	portsPerBlock = 16
)

// blockReservations keeps each reservation's socket reachable, and so open, until the process exits.
var blockReservations sync.Map

// ReservePorts returns the first of portCount consecutive loopback TCP ports that are free now. Until this process
// exits, no other call on this machine returns them, even while their nodes are not started yet or are killed.
func ReservePorts(portCount int) (basePort int, err error) {
	blockCount := (portCount + portsPerBlock - 1) / portsPerBlock
	choiceCount := (firstEphemeralPort-firstFreePort)/portsPerBlock - blockCount + 1
	if choiceCount < 1 {
		return 0, fmt.Errorf("%d ports do not fit between %d and %d", portCount, firstFreePort, firstEphemeralPort)
	}
	for range 100 {
		basePort = firstFreePort + portsPerBlock*rand.IntN(choiceCount)
		if err = reserveRange(basePort, portCount); err == nil {
			break
		}
	}
	return basePort, err
}

// reserveRange binds the first UDP port of each block as a machine-wide lock, which leaves the TCP ports to the
// nodes and which the kernel releases on exit. After an error it holds nothing.
func reserveRange(basePort, portCount int) (err error) {
	for port := basePort; port < basePort+portCount; port += portsPerBlock {
		socket, listenErr := net.ListenPacket("udp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
		if listenErr != nil {
			return fmt.Errorf("reserve ports %d to %d: %w", basePort, basePort+portCount-1, listenErr)
		}
		defer func() {
			if err != nil {
				_ = socket.Close()
			} else {
				blockReservations.Store(port, socket)
			}
		}()
	}
	return checkPortsAreFree(basePort, portCount)
}

func checkPortsAreFree(basePort, portCount int) error {
	// A process that starts meanwhile would hold a copy of a listener until its exec, and keep the port busy.
	// On other systems net.Listen takes this lock itself.
	if runtime.GOOS == "linux" {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
		if err != nil {
			return fmt.Errorf("the devnet needs ports %d to %d; choose another base port: %w", basePort, basePort+portCount-1, err)
		}
		_ = listener.Close()
	}
	return nil
}
