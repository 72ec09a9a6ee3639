// Command wanswitch forwards IPv4 packets between TUN devices, with the delays and the loss of a wide-area
// network. The kernel's own TCP runs above it, also where the netem queueing discipline is missing.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// siteCount sites have the devices site1, site2 and so on. The last byte of an address is its site's number.
	siteCount = 4
	// maxQueuedPackets bounds the packets in flight from one site to another.
	maxQueuedPackets = 1 << 17
	// siteByteIndex is the offset of the last byte of the destination address in an IPv4 header.
	siteByteIndex = 19
)

// roundTripTable holds the round trip between two sites, in milliseconds, at the exclusive or of their indexes.
type roundTripTable [siteCount]int

// networks are the round trips of docs/performance.md.
var networks = map[string]roundTripTable{"regional": {0, 40, 40, 40}, "global": {0, 80, 160, 200}}

type packet struct {
	dueTime time.Time
	data    []byte
}

func main() {
	network := flag.String("network", "global", "regional or global")
	lossRate := flag.Float64("loss", 0.0001, "share of the packets that are lost, in each direction")
	flag.Parse()
	roundTrips, isKnown := networks[*network]
	if !isKnown {
		log.Fatalf("network is %q, expected regional or global", *network)
	}
	log.Fatal(forwardPackets(roundTrips, *lossRate))
}

// forwardPackets creates the devices, and forwards between them until one fails.
func forwardPackets(roundTrips roundTripTable, lossRate float64) (err error) {
	var devices [siteCount]*os.File
	for site := range devices {
		if devices[site], err = openDevice(fmt.Sprint("site", site+1)); err != nil {
			return err
		}
	}
	failures := make(chan error)
	for source, device := range devices {
		var queues [siteCount]chan packet
		for destination := range queues {
			queues[destination] = make(chan packet, maxQueuedPackets)
			go writePackets(devices[destination], queues[destination])
		}
		go func() { failures <- readPackets(device, source, queues, roundTrips, lossRate) }()
	}
	return <-failures
}

func openDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(descriptor)
		return nil, fmt.Errorf("create device %s: %w", name, err)
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// readPackets queues the packets of the site with index source until its device fails.
func readPackets(device *os.File, source int, queues [siteCount]chan packet, roundTrips roundTripTable, lossRate float64) error {
	for buffer := make([]byte, 1<<16); ; {
		length, err := device.Read(buffer)
		if err != nil {
			return err
		}
		destination := int(buffer[siteByteIndex]) - 1
		if length > siteByteIndex && buffer[0]>>4 == 4 && destination >= 0 && destination < siteCount && rand.Float64() >= lossRate {
			delay := time.Duration(roundTrips[source^destination]) * time.Millisecond / 2
			queues[destination] <- packet{dueTime: time.Now().Add(delay), data: slices.Clone(buffer[:length])}
		}
	}
}

func writePackets(device *os.File, queue <-chan packet) {
	for next := range queue {
		time.Sleep(time.Until(next.dueTime))
		_, _ = device.Write(next.data) // A failed write is a lost packet.
	}
}
