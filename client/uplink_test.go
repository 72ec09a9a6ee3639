package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// These rates are in bytes for each probeInterval.
const (
	slowLinkRate = 1000
	fastLinkRate = 10 << 20
)

// simulatedSocket leads to a node that takes at most maxRate, by its receive window if isReceiverLimited.
type simulatedSocket struct {
	net.Conn
	sample            socketSample
	maxRate           uint64
	isReceiverLimited bool
	writtenBytes      uint64
	// requests holds the unsent bytes of each request.
	requests []*uint64
}

// simulatedLink divides its rate between the sockets with requests, in virtual time.
type simulatedLink struct {
	*nodePool
	mutex      sync.Mutex
	sockets    map[*node]*simulatedSocket
	takeSample func(net.Conn) (sample socketSample, isOpen bool)
}

// startSimulatedLink returns a link to four nodes, of which the first have faultySockets.
func startSimulatedLink(t *testing.T, rate uint64, faultySockets ...simulatedSocket) *simulatedLink {
	link := &simulatedLink{nodePool: &nodePool{minHedgeDelay: 250 * time.Millisecond}, sockets: map[*node]*simulatedSocket{}}
	link.takeSample = func(socket net.Conn) (socketSample, bool) { return socket.(*simulatedSocket).sample, true }
	for index := range 4 {
		n, socket := new(node), &simulatedSocket{maxRate: rate}
		if index < len(faultySockets) {
			socket = &faultySockets[index]
		}
		n.uploads.addSocket(socket)
		link.nodes, link.sockets[n] = append(link.nodes, n), socket
	}
	go func() {
		for link.transferBytes(rate); wait.ForDelay(t.Context(), probeInterval) == nil; {
			link.transferBytes(rate)
		}
	}()
	time.Sleep(time.Millisecond) // No timer of the test coincides with a sample.
	return link
}

func (l *simulatedLink) transferBytes(rate uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	busyCount := 0
	for _, socket := range l.sockets {
		socket.requests = slices.DeleteFunc(socket.requests, func(unsentBytes *uint64) bool { return *unsentBytes == 0 })
		busyCount += min(len(socket.requests), 1)
	}
	for _, socket := range l.sockets {
		socket.sample.unsentBytes = 0
		for _, unsentBytes := range socket.requests {
			byteCount := min(*unsentBytes, min(socket.maxRate, rate/uint64(busyCount))/uint64(len(socket.requests)))
			*unsentBytes -= byteCount
			socket.sample.acknowledgedBytes += byteCount
			socket.sample.unsentBytes += *unsentBytes
		}
		if socket.isReceiverLimited {
			socket.sample.receiverLimitedTime += probeInterval
		}
	}
	l.uplink.sampleSockets(l.nodes, l.takeSample)
}

func (l *simulatedLink) uploadBytes(ctx context.Context, n *node, unsentBytes uint64) (err error) {
	const nodeReadTimeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, nodeReadTimeout)
	defer cancel()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sockets[n].writtenBytes += unsentBytes
	for l.sockets[n].requests = append(l.sockets[n].requests, &unsentBytes); unsentBytes > 0 && err == nil; {
		l.mutex.Unlock()
		err = wait.ForDelay(ctx, 10*time.Millisecond)
		l.mutex.Lock()
	}
	unsentBytes = 0
	return err
}

// runRequest makes one pass with a request of byteCount.
func (l *simulatedLink) runRequest(ctx context.Context, byteCount int) error {
	_, err := request[bool]{getCandidates: l.getAllNodes, send: func(ctx context.Context, n *node) (bool, error) {
		return true, l.uploadBytes(ctx, n, uint64(byteCount))
	}}.runPass(ctx, l.nodePool)
	return err
}

// checkReferences fails unless the references of one job are decided in 1.5 times their transmission time.
func (l *simulatedLink) checkReferences(t *testing.T) error {
	queue := &checkQueue{uplink: &l.uplink, lookUp: func(ctx context.Context, transfers []types.Transfer, _ types.Height) (*indexAnswer, error) {
		answer := new(indexAnswer)
		for _, transfer := range transfers {
			answer.firstUses = append(answer.firstUses, types.Position{Height: types.Height(transfer.Amount)})
		}
		return answer, l.runRequest(ctx, len(transfers)*referenceBytes)
	}}
	transfers := make([]types.Transfer, maxJobRows)
	for index := range transfers {
		transfers[index].Amount = types.Amount(index + 1)
	}
	const linkTime = maxJobRows * referenceBytes / slowLinkRate * probeInterval
	ctx, cancel := context.WithTimeout(t.Context(), linkTime*3/2)
	defer cancel()
	for len(transfers) > 0 {
		answer, err := queue.fetchAnswer(ctx, ctx, transfers, 0, 0)
		if err != nil {
			return fmt.Errorf("%d references are undecided: %w", len(transfers), err)
		}
		var undecided []types.Transfer
		for index, transfer := range transfers {
			var checked row
			if checked.takeAnswer(answer, index); checked.isUndecided {
				undecided = append(undecided, transfer)
			} else if checked.firstUse.Height != types.Height(transfer.Amount) {
				t.Fatalf("the reference of height %d has the first use %v", transfer.Amount, checked.firstUse)
			}
		}
		transfers = undecided
	}
	return nil
}

func TestReferenceCheckFinishesOnASlowUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := startSimulatedLink(t, slowLinkRate).checkReferences(t); err != nil {
			t.Fatal(err)
		}
	})
}

func TestReferenceCheckFinishesOnASlowUplinkThatNoSocketShows(t *testing.T) {
	for name, takeSample := range map[string]func(net.Conn) (socketSample, bool){
		"local proxy acknowledges every byte": func(socket net.Conn) (socketSample, bool) {
			return socketSample{acknowledgedBytes: socket.(*simulatedSocket).writtenBytes}, true
		},
		"no socket statistics outside Linux": func(net.Conn) (socketSample, bool) { return socketSample{}, false },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := startSimulatedLink(t, slowLinkRate)
				link.mutex.Lock()
				link.takeSample = takeSample
				link.mutex.Unlock()
				knownissue.ExpectFailure(t, "undetected-slow-uplink-congests", link.checkReferences(t))
			})
		})
	}
}

func TestSlowNodesDoNotDelayFailoverOnAFastUplink(t *testing.T) {
	slowReader := simulatedSocket{maxRate: slowLinkRate, isReceiverLimited: true}
	for name, faultySockets := range map[string][]simulatedSocket{
		"unreachable":    {{}, {}, {}},
		"reading slowly": {slowReader, slowReader, slowReader},
		"slow links":     {{maxRate: slowLinkRate}, {maxRate: slowLinkRate}},
	} {
		synctest.Test(t, func(t *testing.T) {
			link := startSimulatedLink(t, fastLinkRate, faultySockets...)
			ctx, cancel := context.WithTimeout(t.Context(), 3*link.minHedgeDelay)
			defer cancel()
			if err := link.runRequest(ctx, 1<<20); err != nil || link.uplink.isFull() {
				t.Errorf("%s: the error is %v and isFull is %t, expected neither", name, err, link.uplink.isFull())
			}
		})
	}
}

func TestUploadOnAFullUplinkIsAbandonedOnlyIfItStallsOrExceedsItsTime(t *testing.T) {
	for _, test := range []struct {
		stallCount     int
		isCutOff       bool
		minAge, maxAge time.Duration
	}{
		{minAge: maxUploadTime, maxAge: maxUploadTime + 2*time.Second},
		{stallCount: 1, minAge: 2 * maxUploadTime, maxAge: 2*maxUploadTime + 2*time.Second},
		{isCutOff: true, maxAge: 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			socket := simulatedSocket{maxRate: slowLinkRate}
			if test.isCutOff {
				socket.maxRate = 0
			}
			link := startSimulatedLink(t, slowLinkRate, socket)
			for _, n := range link.nodes {
				go func() { _ = link.uploadBytes(t.Context(), n, 1<<20) }()
			}
			a := &attempt{node: link.nodes[0], sendTime: time.Now(), startTime: time.Now(), answerDelay: time.Second}
			d := &delivery{job: &job{Client: &Client{pool: link.nodePool, genesis: new(types.Genesis), chain: new(chainTracker)}}, attempts: []*attempt{a}, stallCount: test.stallCount}
			for !a.isAbandoned {
				time.Sleep(reviewInterval)
				d.abandonStalledAttempts()
			}
			if age := time.Since(a.sendTime); age < test.minAge || age > test.maxAge {
				t.Errorf("%+v: the attempt was abandoned after %v", test, age)
			}
		})
	}
}

func TestSubmissionWaitsWhileEarlierOnesFillTheUplink(t *testing.T) {
	d := &delivery{job: &job{Client: &Client{pool: new(nodePool), admissionSlots: make(chan struct{}, 1)}}}
	link, earlier := &d.pool.uplink, &attempt{reservedBytes: 100, cancel: func() {}, node: new(node)}
	link.congestion.setFor(time.Hour)
	if !link.tryReserveBytes(earlier.reservedBytes) {
		t.Fatal("the first submission has to wait")
	}
	d.admissionSlots <- struct{}{}
	if d.sendBatches([]*outgoingBatch{{data: make([]byte, 1)}}); len(d.attempts) > 0 || len(d.admissionSlots) > 0 {
		t.Fatal("the second submission has started, or has kept its admission slot")
	}
	if d.handleEvent(attemptEvent{attempt: earlier, err: errors.New("reset")}); link.submissionBytes.Load() != 0 {
		t.Errorf("submissionBytes is %d after the last attempt, expected 0", link.submissionBytes.Load())
	}
}

func TestBytesInFlightAreNoBacklog(t *testing.T) {
	for _, roundTripSampleCount := range []uint64{0, 1, 2, 6} {
		for _, queueSampleCount := range []uint64{0, 2} {
			var progress socketProgress
			now, hasBacklog := time.Now(), false
			for sampleCount := range uint64(20) {
				pendingCount := min(sampleCount, roundTripSampleCount+queueSampleCount)
				now = now.Add(probeInterval)
				_, hasBacklog = progress.applySample(socketSample{
					acknowledgedBytes: (sampleCount - pendingCount) * slowLinkRate, queuedBytes: pendingCount * slowLinkRate,
					minRoundTrip: time.Duration(roundTripSampleCount) * probeInterval,
				}, now)
			}
			if hasBacklog != (queueSampleCount > 0) {
				t.Errorf("hasBacklog is %t with a round trip of %d samples and a queue of %d", hasBacklog, roundTripSampleCount, queueSampleCount)
			}
		}
	}
}

func TestSlowMinorityDoesNotSuspendFailover(t *testing.T) {
	for _, slowNodeCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			link := startSimulatedLink(t, fastLinkRate, slices.Repeat([]simulatedSocket{{maxRate: slowLinkRate}}, slowNodeCount)...)
			// The link was full until now.
			link.uplink.congestion.setFor(uplinkMemory)
			link.uplink.majoritySlowness.setFor(majorityMemory)
			for _, n := range link.nodes[:slowNodeCount] {
				go func() { _ = link.uploadBytes(t.Context(), n, 1<<20) }()
			}
			time.Sleep(majorityMemory)
			ctx, cancel := context.WithTimeout(t.Context(), 3*link.minHedgeDelay)
			defer cancel()
			if err := link.runRequest(ctx, 1<<20); err != nil || link.uplink.isFull() {
				t.Errorf("%d slow nodes: the error is %v and isFull is %t, expected neither", slowNodeCount, err, link.uplink.isFull())
			}
		})
	}
}
