package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/http2"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	testMemoryBytes     = 24 << 20
	testAnonymousBytes  = 4 << 20
	testConnectionCount = 32
)

// limitedNode has small capacities and one slot in each lane.
type limitedNode struct {
	*testNode
	registry *prometheus.Registry
}

func startLimitedNode(t *testing.T, configure ...func(*testNode, *Dependencies)) limitedNode {
	registry := prometheus.NewRegistry()
	return limitedNode{registry: registry, testNode: startTestNode(t, slices.Insert(configure, 0, func(node *testNode, _ *Dependencies) {
		node.serverConfig = ServerConfig{Registerer: registry, changeShares: func(config *fairshare.Config) {
			*config = newShareConfig(1, descriptorDivisor*testConnectionCount)
			config.Capacities[fairshare.Memory], config.AnonymousCapacities[fairshare.Memory] = testMemoryBytes, testAnonymousBytes
		}}
	})...)}
}

// sumMetric adds the samples of a counter or gauge whose labels include each of values.
func (n limitedNode) sumMetric(name string, values ...string) (sum float64) {
	for _, family := range chaintest.Must(n.registry.Gather()) {
		for _, sample := range family.Metric {
			matchCount := 0
			for _, label := range sample.Label {
				for _, value := range values {
					if label.GetValue() == value {
						matchCount++
					}
				}
			}
			if family.GetName() == name && matchCount == len(values) {
				sum += sample.GetCounter().GetValue() + sample.GetGauge().GetValue()
			}
		}
	}
	return sum
}

func (n limitedNode) waitUntil(description string, isMet func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (n limitedNode) waitForRefusal(tenant, resource string) {
	n.t.Helper()
	n.waitUntil(tenant+" is refused for its "+resource, func() bool { return n.sumMetric("zuvaro_api_refusals_total", tenant, resource) > 0 })
}

// sendRaw opens a connection, writes data and reads nothing.
func (n limitedNode) sendRaw(data string) net.Conn {
	socket := chaintest.Must(net.Dial("tcp", strings.TrimPrefix(n.url, "http://")))
	n.t.Cleanup(func() { _ = socket.Close() })
	_, _ = io.WriteString(socket, data) // The node may close it at any time.
	return socket
}

func formatRequest(procedure, token, body string, length int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s",
		procedure, credential.FormatHeader(token), length, body)
}

// expectPayment settles a transfer of firm 1, with tokens as its credential.
func (n limitedNode) expectPayment(tokens ...string) {
	n.t.Helper()
	height := n.dependencies.History.GetHeight()
	batch := n.SignTransfers(1, height, newTransfer(1, 2, 1, fmt.Sprint("quiet-", height)))
	stream := n.openStream(newSubmitRequest(batch), tokens...)
	stream.receiveResults(0)
	n.commitBatches(n.takeAdmitted(1)...)
	stream.expectStatuses(batch, stream.receiveResults(1)[0], types.StatusSettled)
	stream.expectEnd()
}

func TestStalledUploadsAndHeadersLockOutNobody(t *testing.T) {
	for name, request := range map[string]string{
		"upload": formatRequest(zuvarov1connect.LedgerServiceSubmitBatchProcedure, "", strings.Repeat(" ", 512<<10), 4<<20),
		"header": "POST / HTTP/1.1\r\n" + strings.Repeat("a:\r\n", 10_000),
	} {
		t.Run(name, func(t *testing.T) {
			node := startLimitedNode(t)
			for range 16 {
				node.sendRaw(request)
			}
			node.waitForRefusal(anonymousTenant.Name, "memory")
			node.expectPayment(node.signFirmToken(1))
			node.expectPayment()
		})
	}
}

func TestIdleConnectionsDisplaceOnlyEachOther(t *testing.T) {
	node := startLimitedNode(t)
	kept := node.sendRaw(formatRequest(zuvarov1connect.ChainServiceGetStatusProcedure, node.signFirmToken(2), "{}", 2))
	chaintest.Must(kept.Read(make([]byte, 1)))
	for range 4 * testConnectionCount {
		node.sendRaw("")
	}
	node.expectPayment()
	node.waitForRefusal(anonymousTenant.Name, "connections")
	if total, firmCount := node.sumMetric("zuvaro_api_held", "connections"), node.sumMetric("zuvaro_api_held", "connections", "firm02"); total != testConnectionCount || firmCount != 1 {
		t.Errorf("the node has %v connections and %v of firm02, expected %d and 1", total, firmCount, testConnectionCount)
	}
}

func TestUnreadResponsesAreDroppedAndAllMemoryReturns(t *testing.T) {
	const socketCount = 12
	node := startLimitedNode(t, func(node *testNode, _ *Dependencies) {
		// On a slow machine, one slot would refuse the calls and close their sockets before they hold the memory.
		limitShares := node.serverConfig.changeShares
		node.serverConfig.changeShares = func(config *fairshare.Config) {
			limitShares(config)
			config.Lanes[readLane].SlotCount, config.Lanes[readLane].IdleFactor = socketCount, 0
		}
	})
	transfers := make([]types.Transfer, 1000)
	for index := range transfers {
		transfers[index] = newTransfer(0, 4, 1, fmt.Sprint(index))
	}
	node.commitBatches(node.SignTransfers(0, 0, transfers...))
	const body = `{"firm":"firm00","include_proofs":true}`
	var sockets []net.Conn
	for range socketCount { // Each sends more requests than the socket's buffers hold answers.
		sockets = append(sockets, node.sendRaw(strings.Repeat(formatRequest(zuvarov1connect.QueryServiceReadFeedProcedure, node.signFirmToken(0), body, len(body)), 16)))
	}
	node.waitForRefusal("firm00", "memory")
	node.expectPayment(node.signFirmToken(1))
	if _, err := callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: "firm01"}, node.signFirmToken(1)); err != nil {
		t.Errorf("another firm's read failed: %v", err)
	}
	for _, socket := range sockets {
		node.check(socket.Close())
	}
	node.waitUntil("firm00 holds no memory", func() bool { return node.sumMetric("zuvaro_api_held", "memory", "firm00") == 0 })
}

func TestUnreadResponseHoldsNoSlotOfItsLane(t *testing.T) {
	const windowBytes = 64 << 10
	node := startLimitedNode(t, func(node *testNode, _ *Dependencies) {
		limitShares := node.serverConfig.changeShares
		node.serverConfig.changeShares = func(config *fairshare.Config) {
			limitShares(config)
			config.Lanes[readLane].IdleFactor = 0 // On a slow machine, the pause after the first call would refuse the second.
		}
	})
	transfers := make([]types.Transfer, 1000)
	for index := range transfers {
		transfers[index] = newTransfer(0, 4, 1, fmt.Sprint(index))
	}
	node.commitBatches(node.SignTransfers(0, 0, transfers...))
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: windowBytes}, DisableCompression: true}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	body := strings.NewReader(`{"firm":"firm00","include_proofs":true}`)
	request := chaintest.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, node.url+zuvarov1connect.QueryServiceReadFeedProcedure, body))
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {credential.FormatHeader(node.signFirmToken(0))}}
	unread, err := transport.RoundTrip(request)
	node.check(err)
	defer unread.Body.Close()
	if _, err := callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: "firm00"}, node.signFirmToken(0)); err != nil {
		t.Errorf("the firm's next read failed: %v", err)
	}
	if byteCount, _ := io.CopyN(io.Discard, unread.Body, 2*windowBytes); byteCount < 2*windowBytes {
		t.Errorf("the unread response has %d bytes, expected more than its window of %d", byteCount, windowBytes)
	}
}

func TestCallerThatOccupiesItsLaneIsRefusedAndDelaysNoOtherFirm(t *testing.T) {
	started, unblock := make(chan struct{}), make(chan struct{})
	node := startLimitedNode(t, func(_ *testNode, d *Dependencies) {
		verifyBatches := d.VerifyBatches
		d.VerifyBatches = func(batches []*types.Batch) []int {
			if batches[0].Signers[0].Firm != 0 {
				return verifyBatches(batches)
			}
			close(started)
			<-unblock
			return []int{0}
		}
	})
	var blocked sync.WaitGroup
	defer blocked.Wait()
	releaseLane := sync.OnceFunc(func() { close(unblock) })
	defer releaseLane()
	blocked.Go(func() {
		_, _ = callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a")).Bytes}, node.signFirmToken(0))
	})
	<-started
	node.expectPayment(node.signFirmToken(1))
	check := &zuvarov1.CheckReferencesRequest{Firm: "firm00", References: []string{"a"}}
	_, err := callMethod(node.ledger.CheckReferences, check, node.signFirmToken(0))
	if detail := expectErrorCode(t, err, codeOverloaded); detail.RetryAfterMs == 0 || !strings.Contains(detail.Message, "firm00 has exceeded its share of this node's payment lane") {
		t.Errorf("error = %v, expected a retry delay, the tenant and the lane", detail)
	}
	node.waitForRefusal("firm00", "payment lane")
	releaseLane()
	if _, err := callMethod(node.ledger.CheckReferences, check, node.signFirmToken(0)); err != nil {
		t.Errorf("error once the lane is free = %v, expected none", err)
	}
}

func TestAnonymousCallsCannotDisplaceEvidence(t *testing.T) {
	node := startLimitedNode(t)
	const body = `{"votes":["AQ=="]}`
	socket := node.sendRaw(formatRequest(zuvarov1connect.EvidenceServiceSubmitEvidenceProcedure, "", body[:1], len(body)))
	node.waitUntil("the upload has begun", func() bool { return node.sumMetric("zuvaro_api_held", "memory", evidenceTenant.Name) > 0 })
	for range 16 {
		node.sendRaw(formatRequest(zuvarov1connect.LedgerServiceSubmitBatchProcedure, "", strings.Repeat(" ", 512<<10), 4<<20))
	}
	node.waitForRefusal(anonymousTenant.Name, "memory")
	chaintest.Must(io.WriteString(socket, body[1:]))
	response := make([]byte, 4096)
	if count, err := socket.Read(response); !bytes.Contains(response[:count], []byte(codeInvalidEvidence.String())) {
		t.Errorf("response = %q with error %v, expected the judgment of the vote", response[:count], err)
	}
}

func TestSubmissionIgnoresACredentialThatIsNotAccepted(t *testing.T) {
	node := startLimitedNode(t)
	claims := node.getClaims("firm01")
	claims.ExpiresAt = time.Now().Add(-time.Minute)
	node.expectPayment(signToken(1, claims))
	node.expectPayment(signToken(2, node.getClaims("firm01")))
	if workTime := node.sumMetric("zuvaro_api_work_seconds_total", "firm01"); workTime != 0 {
		t.Errorf("firm01 was charged %v s for calls without its credential", workTime)
	}
}

func TestRequestWithTooManyElementsIsNotDecoded(t *testing.T) {
	node := startTestNode(t)
	_, err := callMethod(node.ledger.CheckReferences, &zuvarov1.CheckReferencesRequest{References: make([]string, maxRequestElements+1)})
	if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "list elements") {
		t.Errorf("error = %v, expected a refusal before decoding", err)
	}
	for body, expected := range map[string]int{
		`{"references":[` + strings.Repeat(`"",`, maxRequestElements+1) + `""]}`: http.StatusBadRequest,
		`{"firm":"\"` + strings.Repeat(`,`, maxRequestElements+1) + `"}`:         http.StatusUnauthorized,
	} {
		if statusCode, _, _ := node.postJSON(zuvarov1connect.LedgerServiceCheckReferencesProcedure, body); statusCode != expected {
			t.Errorf("status for %.20s = %d, expected %d", body, statusCode, expected)
		}
	}
}

func TestDecodingErrorDoesNotRepeatALongRequest(t *testing.T) {
	statusCode, _, body := startTestNode(t).postJSON(zuvarov1connect.ChainServiceGetStatusProcedure, `{"`+strings.Repeat("a", 100_000)+`":1}`)
	if size := len(fmt.Sprint(body)); statusCode != http.StatusBadRequest || size > 4096 {
		t.Errorf("status = %d with %d bytes, expected 400 with at most 4096", statusCode, size)
	}
}

func TestConnectionThatIgnoresRefusalsIsPausedAndThenClosed(t *testing.T) {
	socket, other := net.Pipe()
	defer other.Close()
	link := &connection{Conn: socket, shares: newShares(ServerConfig{}), lifetime: t.Context(), endLifetime: func() {}}
	account := link.openAccount(anonymousTenant)
	if link.chargeRefusal(account, 1<<20); link.pauseNanoseconds.Load() != 0 {
		t.Error("one refusal paused the connection")
	}
	if link.chargeRefusal(account, int64(3*time.Second/refusedByteCost)); link.pauseNanoseconds.Load() == 0 {
		t.Error("a debt of 3 s did not pause the connection")
	}
	link.chargeRefusal(account, int64(maxRefusalDebt/refusedByteCost))
	_ = other.SetReadDeadline(time.Now().Add(time.Second)) // It fails once the pipe is closed.
	if _, err := other.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection is open at the highest debt")
	}
}

func TestFramesOutsideCallsAreCharged(t *testing.T) {
	const frameCount, pingBytes = 10_000, 17
	node := startLimitedNode(t)
	framer := http2.NewFramer(node.sendRaw(http2.ClientPreface), nil)
	node.check(framer.WriteSettings())
	for range frameCount { // The node answers no acknowledgement, so the socket's buffers cannot fill.
		node.check(framer.WritePing(true, [8]byte{}))
	}
	expected := (frameCount*pingBytes - maxUnclaimedBytes) * lanePolicies[connectionLane].byteCost
	node.waitUntil("the frames are charged", func() bool {
		return node.sumMetric("zuvaro_api_work_seconds_total", anonymousTenant.Name, "connection") >= expected.Seconds()
	})
}

func TestRequestBodiesAreNotChargedAsFrames(t *testing.T) {
	node, body := startLimitedNode(t), "{"+strings.Repeat(" ", 512<<10)+"}"
	for range 4 {
		if statusCode, _, _ := node.postJSON(zuvarov1connect.ChainServiceGetStatusProcedure, body); statusCode != http.StatusOK {
			t.Fatalf("status = %d, expected 200", statusCode)
		}
	}
	limit := time.Duration(len(body)) * lanePolicies[connectionLane].byteCost
	if workTime := node.sumMetric("zuvaro_api_work_seconds_total", "connection"); workTime >= limit.Seconds() {
		t.Errorf("the connection was charged %v s, expected less than %v", workTime, limit)
	}
}

func TestHandshakesAreCharged(t *testing.T) {
	config, certificate := writeCertificate(t)
	node, roots := limitedNode{registry: prometheus.NewRegistry()}, x509.NewCertPool()
	config.Registerer = node.registry
	roots.AddCert(certificate)
	socket := chaintest.Must(tls.Dial("tcp", startServer(t, http.NotFoundHandler(), config), &tls.Config{RootCAs: roots}))
	defer socket.Close()
	if workTime := node.sumMetric("zuvaro_api_work_seconds_total", anonymousTenant.Name, "connection"); workTime < handshakeCost.Seconds() {
		t.Errorf("the handshake was charged %v s, expected at least %v", workTime, handshakeCost)
	}
}

func TestBusyEvidenceAddressIsThrottledAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const testDuration = 10 * time.Minute
		arbiter, busyTurnCount := fairshare.New(newShareConfig(4, 1024)), new(atomic.Int64)
		ctx, cancel := context.WithTimeout(t.Context(), testDuration)
		defer cancel()
		var workers sync.WaitGroup
		for index := range 8 {
			account := arbiter.OpenAccount(evidenceTenant, "192.0.2.1", fmt.Sprint(index))
			workers.Go(func() {
				for ctx.Err() == nil {
					if turn, err := account.WaitForTurn(ctx, evidenceLane, 0, false); err == nil {
						busyTurnCount.Add(1)
						time.Sleep(time.Second)
						turn.End(0)
					}
				}
			})
		}
		for other := arbiter.OpenAccount(evidenceTenant, "192.0.2.2", "1"); ctx.Err() == nil; time.Sleep(1500 * time.Millisecond) {
			startTime := time.Now()
			if chaintest.Must(other.WaitForTurn(t.Context(), evidenceLane, 0, false)).End(0); time.Since(startTime) > 0 {
				t.Errorf("another address waited for %v", time.Since(startTime))
			}
		}
		workers.Wait()
		if busyTime := time.Duration(busyTurnCount.Load()) * time.Second; busyTime < testDuration/2 || busyTime > testDuration/2+time.Second {
			t.Errorf("the busy address worked for %v of %v, expected half", busyTime, testDuration)
		}
	})
}

func TestKeyWithoutTheAdminRoleCannotUseUpTheAdminsShare(t *testing.T) {
	started, unblock := make(chan struct{}), make(chan struct{})
	node := startLimitedNode(t, func(_ *testNode, d *Dependencies) {
		d.VerifyBatches = func([]*types.Batch) []int {
			close(started)
			<-unblock
			return []int{0}
		}
	})
	stolenKey := types.FirmKey{PublicKey: chaintest.GetKey(laterKeyNumber).GetPublicKey(), Roles: types.RoleSubmit}
	node.commitBatches(node.signAction(0, "key", &action.SetKeys{Keys: []types.FirmKey{stolenKey}}))
	stolenToken := signToken(laterKeyNumber, node.getClaims("firm00"))
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer close(unblock)
	blocked.Go(func() {
		_, _ = callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(0, 1, newTransfer(0, 1, 1, "a")).Bytes}, stolenToken)
	})
	<-started
	check := &zuvarov1.CheckReferencesRequest{Firm: "firm00", References: []string{"a"}}
	_, err := callMethod(node.ledger.CheckReferences, check, stolenToken)
	expectErrorCode(t, err, codeOverloaded)
	if _, err := callMethod(node.ledger.CheckReferences, check, node.signFirmToken(0)); err != nil {
		t.Errorf("the admin's error while the other key occupies the lane = %v, expected none", err)
	}
}
