package client_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// simulatedUplink carries all requests in one queue, in virtual time. As behind a proxy, a canceled request is still sent.
type simulatedUplink struct {
	*fixture
	roundTrip time.Duration

	linkMutex      sync.Mutex
	bytesPerSecond int
	idleTime       time.Time
}

// pipeWriter streams a response body.
type pipeWriter struct {
	*httptest.ResponseRecorder
	body       *io.PipeWriter
	sendHeader func()
}

func (w pipeWriter) Write(data []byte) (int, error) {
	w.sendHeader()
	return w.body.Write(data)
}

func (l *simulatedUplink) setRate(bytesPerSecond int) {
	l.linkMutex.Lock()
	defer l.linkMutex.Unlock()
	l.bytesPerSecond = bytesPerSecond
}

func (l *simulatedUplink) RoundTrip(request *http.Request) (*http.Response, error) {
	const headerBytes = 100
	ctx := request.Context()
	body, _ := io.ReadAll(request.Body)
	_ = request.Body.Close()
	l.linkMutex.Lock()
	delay := max(time.Until(l.idleTime), 0) + time.Duration(headerBytes+len(body))*time.Second/time.Duration(l.bytesPerSecond)
	l.idleTime = time.Now().Add(delay)
	l.linkMutex.Unlock()
	if err := wait.ForDelay(ctx, delay+l.roundTrip); err != nil {
		return nil, err
	}
	node := l.nodes[slices.IndexFunc(l.nodes, func(n *fakeNode) bool { return n.server.URL == "http://"+request.URL.Host })]
	received, recorder, responses := request.Clone(ctx), httptest.NewRecorder(), make(chan *http.Response, 1)
	received.Body = io.NopCloser(bytes.NewReader(body))
	reader, writer := io.Pipe()
	sendHeader := sync.OnceFunc(func() {
		responses <- &http.Response{StatusCode: recorder.Code, ProtoMajor: 2, Header: recorder.Header().Clone(), Body: reader}
	})
	go func() {
		node.server.Config.Handler.ServeHTTP(pipeWriter{recorder, writer, sendHeader}, received)
		sendHeader()
		_ = writer.Close()
	}()
	return <-responses, nil
}

// runOnUplink runs test on a chain with one block a second.
func runOnUplink(t *testing.T, bytesPerSecond int, roundTrip time.Duration, test func(*simulatedUplink, *client.Client)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		chain := startFakeChain(t, types.Protocol4, types.NewDefaultParameters(), defaultGenesisPowers, defaultGenesisPowers)
		link := &simulatedUplink{fixture: &fixture{t: t, fakeChain: chain}, bytesPerSecond: bytesPerSecond, roundTrip: roundTrip}
		for range proofchain.FirmCount {
			n := newUnstartedNode(t, chain)
			n.server.URL = "http://" + n.server.Listener.Addr().String()
			link.nodes = append(link.nodes, n)
		}
		c := link.openClient(link.newConfig(0), client.Options{Timeout: 3 * time.Minute})
		for index := range link.nodes {
			c.SetHTTPClient(index, &http.Client{Transport: link})
		}
		defer time.Sleep(10 * time.Second) // Every handler ends.
		defer c.Close()
		test(link, c)
	})
}

// requireSettlementWithin settles rowCount rows, each of which takes about 90 bytes of the link.
func (l *simulatedUplink) requireSettlementWithin(c *client.Client, prefix string, rowCount int, maxDuration time.Duration) {
	l.t.Helper()
	startTime := time.Now()
	l.requireStatus(client.StatusSettled, l.settleEach(c, newRows(0, "SETTLEMENT-RUN-2027-PAYMENT-"+prefix, rowCount))...)
	if duration := time.Since(startTime); duration > maxDuration {
		l.t.Errorf("%d rows took %s, expected at most %s; %+v", rowCount, duration, maxDuration, c.GetStatistics())
	}
}

const slowLinkRate, fastLinkRate = 10_000, 100 << 20

func TestFileTakesAboutItsTransmissionTimeOnASlowUplink(t *testing.T) {
	runOnUplink(t, slowLinkRate, 20*time.Millisecond, func(link *simulatedUplink, c *client.Client) {
		const rowCount = 4000
		link.requireSettlementWithin(c, "A", rowCount, rowCount*90*time.Second/slowLinkRate*3/2)
	})
}

func TestFileSettlesAfterTheUplinkHasBecomeSlow(t *testing.T) {
	runOnUplink(t, fastLinkRate, 20*time.Millisecond, func(link *simulatedUplink, c *client.Client) {
		link.requireSettlementWithin(c, "A", 4000, 2*time.Second)
		link.setRate(5 * slowLinkRate)
		link.requireSettlementWithin(c, "B", 8000, 2*time.Minute)
	})
}

func TestUploadWindowGrowsWithinSecondsAtTheStartAndAfterAPause(t *testing.T) {
	runOnUplink(t, fastLinkRate, 200*time.Millisecond, func(link *simulatedUplink, c *client.Client) {
		link.requireSettlementWithin(c, "A", 10_000, 2500*time.Millisecond)
		link.setFaults(nodeFaults{isPaused: true})
		time.AfterFunc(3*time.Second, func() { link.setFaults(nodeFaults{}) })
		link.requireSettlementWithin(c, "B", 1000, 5500*time.Millisecond)
		link.setFaults(nodeFaults{isPaused: true}, 0)
		link.requireSettlementWithin(c, "C", 10_000, 5*time.Second)
	})
}

func TestWaitForLookalikesToLeaveTheWindowIsNoPartOfTheTimeout(t *testing.T) {
	runOnUplink(t, fastLinkRate, 400*time.Millisecond, func(link *simulatedUplink, c *client.Client) {
		link.update(func() {
			link.hasTooManyLookalikes = func(height types.Height) bool { return height < 200 }
		})
		link.requireSettlementWithin(c, "A", 1, 5*time.Minute)
	})
}
