package client_test

import (
	"bytes"
	"errors"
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
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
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
	slowtest.SkipIfShort(t)
	runOnUplink(t, fastLinkRate, 400*time.Millisecond, func(link *simulatedUplink, c *client.Client) {
		link.update(func() {
			link.hasTooManyLookalikes = func(height types.Height) bool { return height < 200 }
		})
		link.requireSettlementWithin(c, "A", 1, 5*time.Minute)
	})
}

// windowWork is the window of the nodes. A client may have a quarter more, and a batch beyond that.
const (
	windowWork        = 400
	maxWindowRowCount = windowWork * 5 / 4
)

// openLimitedClient returns a client that knows the window of firm 0, and starts rows only at EndLinger or Flush.
func (f *fixture) openLimitedClient(options client.Options) *client.Client {
	f.setFaults(nodeFaults{windowWork: windowWork})
	options.Linger = time.Hour
	c := f.openClient(f.newConfig(0, 1), options)
	f.requireStatus(client.StatusSettled, f.settleEach(c, newRows(0, "first-", 1))...)
	return c
}

// startBacklog submits rowCount rows of firm 0 while the nodes refuse its batches, and waits for several retries.
func (f *fixture) startBacklog(c *client.Client, code zuvarov1.ErrorCode, rowCount int) []client.Result {
	f.setFaults(nodeFaults{windowWork: windowWork, refusal: &zuvarov1.Error{Code: code, RetryAfterMs: 50}, refusedFirm: new(types.FirmID(0))})
	submissionCount, results := f.getSubmissionCount(), f.submitEach(c, newRows(0, "backlog-", rowCount))
	c.EndLinger()
	f.waitUntil(func() bool { return f.getSubmissionCount() > submissionCount+4 })
	return results
}

func TestRowsBeyondTheWindowStayUnsigned(t *testing.T) {
	t.Parallel()
	for maxBatch, maxRowCount := range map[int]uint64{0: maxWindowRowCount, 1: maxWindowRowCount/uint64(types.RowWork+types.SignatureWork) + 1} {
		f := newFixture(t, longWindow)
		c := f.openLimitedClient(client.Options{MaxBatch: maxBatch})
		results := f.startBacklog(c, zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED, 4*int(maxRowCount))
		if signedRowCount := c.GetStatistics().SignedRowCount - 1; signedRowCount > maxRowCount || signedRowCount < maxRowCount/4 {
			t.Errorf("MaxBatch %d: %d rows were signed during the overload, expected up to %d", maxBatch, signedRowCount, maxRowCount)
		}
		f.setFaults(nodeFaults{windowWork: windowWork})
		f.flush(c)
		f.requireStatus(client.StatusSettled, results...)
	}
}

func TestPermanentlyRefusedRowsDoNotBlockLaterOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.openLimitedClient(client.Options{})
	f.startBacklog(c, zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER, 3*maxWindowRowCount)
	f.waitUntil(func() bool { return c.GetStatistics().SignedRowCount == 1+3*maxWindowRowCount })
}

func TestBacklogOfOneFirmDoesNotBlockAnother(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.openLimitedClient(client.Options{})
	results := f.startBacklog(c, zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED, 4*maxWindowRowCount)
	otherResults := f.submitEach(c, newRows(1, "other-", 2*maxWindowRowCount))
	c.EndLinger()
	f.waitUntil(func() bool { return c.GetPendingRowCount() == len(results) })
	f.requireStatus(client.StatusSettled, otherResults...)

	_ = c.Close()
	f.requireStatus(client.StatusUnknown, results...)
	signedRowCount := int(c.GetStatistics().SignedRowCount) - 1 - len(otherResults)
	for index, result := range results {
		if signedRowCount > maxWindowRowCount || !errors.Is(result.Err, client.ErrClosed) || errors.Is(result.Err, client.ErrNotSent) != (index >= signedRowCount) {
			t.Fatalf("row %d has the error %v after %d rows were signed", index, result.Err, signedRowCount)
		}
	}
}

func TestFileSettlesBehindAProxyWithABodyLimit(t *testing.T) {
	t.Parallel()
	f, rows := newFixture(t, longWindow), newRows(0, "SETTLEMENT-RUN-PAYMENT-", 3000)
	f.setFaults(nodeFaults{maxBodyBytes: 16 << 10})
	first := f.settleEach(f.newClient(0), rows)
	f.requireStatus(client.StatusSettled, first...)
	f.requireSamePositions(first, f.settleEach(f.newClient(0), rows))
}

func TestBatchThatAProxyRefusesIsSignedAgainInParts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{maxBodyBytes: 8 << 10})
	// The reference check fits the limit.
	c := f.openClient(f.newConfig(0), client.Options{Linger: time.Hour})
	rows := newRows(0, "r", 500)
	for index := range rows {
		rows[index].Transfer.Debit = 1 << 50
	}
	results := f.settleEach(c, rows)
	f.requireStatus(client.StatusSettled, results...)
	if signedRowCount := c.GetStatistics().SignedRowCount; signedRowCount != 1000 || results[0].IsRepeat {
		t.Errorf("%d rows were signed and IsRepeat is %t, expected 1000 and false", signedRowCount, results[0].IsRepeat)
	}
}

func TestPaidRowsBehindUndecidedOnesAreAnsweredWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f, paid := newFixture(t, longWindow), newRows(0, "paid-", 2)
	first := f.settleEach(f.newClient(0), paid)
	for _, node := range f.nodes[:3] {
		node.kill()
	}
	c := f.newClient(0)
	if err := c.Submit(t.Context(), []client.Transfer{paid[0], newRow(0, "unpaid", 1)}, func([]client.Result) {}); err != nil {
		t.Fatal(err)
	}
	f.submitEach(c, newRows(0, "undecided-", 2000))
	f.requireSamePositions(first[1:], f.settle(c, paid[1]))
}
