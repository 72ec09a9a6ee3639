package processtest

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// apiCaller calls one node of a test's devnet, until ctx ends.
type apiCaller struct {
	ctx     context.Context
	node    devnet.Node
	chainID types.Hash
	key     *crypto.Ed25519PrivateKey
	firm    types.FirmID
	token   string
	dialer  net.Dialer
	// tlsConfig is nil for a node without TLS.
	tlsConfig *tls.Config
	transport *http.Transport
	workers   *sync.WaitGroup
}

func newAPICaller(ctx context.Context, cluster *devnet.Devnet, node devnet.Node, firm types.FirmID, workers *sync.WaitGroup) *apiCaller {
	name := cluster.Genesis.Firms[firm].Name
	n := &apiCaller{
		ctx: ctx, node: node, chainID: cluster.Genesis.GetChainID(), firm: firm, workers: workers, dialer: net.Dialer{Timeout: time.Second},
		key: chaintest.Must(keyfile.ReadEd25519(filepath.Join(cluster.Directory, "keys", name+".key"))),
	}
	if node.UsesTLS {
		n.tlsConfig = &tls.Config{MinVersion: tls.VersionTLS13, ServerName: node.Host, RootCAs: x509.NewCertPool()}
		n.tlsConfig.RootCAs.AppendCertsFromPEM(chaintest.Must(os.ReadFile(filepath.Join(cluster.Directory, devnet.AuthorityFileName))))
	}
	n.transport = &http.Transport{Protocols: new(http.Protocols), DialContext: n.dialer.DialContext, TLSClientConfig: n.tlsConfig.Clone()}
	n.transport.Protocols.SetUnencryptedHTTP2(true)
	n.transport.Protocols.SetHTTP2(true)
	context.AfterFunc(ctx, n.transport.CloseIdleConnections)
	n.token = credential.FormatHeader(n.signToken(n.key, name, 0))
	return n
}

// signToken returns a different token for each variant.
func (n *apiCaller) signToken(key *crypto.Ed25519PrivateKey, firm string, variant int) string {
	return chaintest.Must(credential.SignToken(key, credential.Claims{
		ChainID: n.chainID, Firm: firm, Audience: n.node.APIAddress,
		ExpiresAt: time.Now().Add(credential.RecommendedLifetime - time.Duration(variant)*time.Second),
	}))
}

// useConnection connects, and closes the connection once use returns or ctx ends. Without protocols there is no TLS.
func (n *apiCaller) useConnection(use func(net.Conn), protocols ...string) {
	socket, err := n.dialer.DialContext(n.ctx, "tcp", n.node.APIAddress)
	if err != nil {
		return
	}
	_ = socket.(*net.TCPConn).SetLinger(0) // Otherwise the local ports run out.
	defer socket.Close()
	defer context.AfterFunc(n.ctx, func() { _ = socket.Close() })()
	if n.tlsConfig == nil || len(protocols) == 0 {
		use(socket)
		return
	}
	config := n.tlsConfig.Clone()
	config.NextProtos = protocols
	use(tls.Client(socket, config))
}

// sendRaw opens a connection, writes data and reads nothing.
func (n *apiCaller) sendRaw(data []byte) {
	connected := make(chan struct{})
	markConnected := sync.OnceFunc(func() { close(connected) })
	n.workers.Go(func() {
		defer markConnected()
		n.useConnection(func(socket net.Conn) {
			if markConnected(); len(data) > 0 {
				_, _ = socket.Write(data)
			}
			<-n.ctx.Done()
		}, "http/1.1")
	})
	<-connected
}

func formatRequestHeader(procedure, token string, length int) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/proto\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n", procedure, token, length)
}

// post returns the body of a successful response, or nil.
func (n *apiCaller) post(procedure, token string, body []byte) []byte {
	request := chaintest.Must(http.NewRequestWithContext(n.ctx, http.MethodPost, n.node.GetAPIURL()+procedure, bytes.NewReader(body)))
	switch request.Header.Set("Content-Type", "application/proto"); {
	case procedure == zuvarov1connect.LedgerServiceSubmitBatchesProcedure:
		request.Header.Set("Content-Type", "application/connect+proto")
	case bytes.HasPrefix(body, []byte("{")):
		request.Header.Set("Content-Type", "application/json")
	}
	request.Header.Set("Authorization", token)
	return n.sendRequest(request)
}

func (n *apiCaller) sendRequest(request *http.Request) []byte {
	response, err := n.transport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if data, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return data
	}
	return nil
}

func encodeMessage(message proto.Message) []byte { return chaintest.Must(proto.Marshal(message)) }

func encodeSubmission(request *zuvarov1.SubmitBatchesRequest) []byte {
	message := encodeMessage(request)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func (n *apiCaller) repeatConcurrently(workerCount int, work func()) {
	for range workerCount {
		n.workers.Go(func() {
			for n.ctx.Err() == nil {
				work()
			}
		})
	}
}

var (
	signedRowCount  atomic.Int64
	referencePrefix = rand.Text()[:4]
)

// newReference returns a reference that no process of this test has used.
func newReference() string { return fmt.Sprint(referencePrefix, signedRowCount.Add(1)) }

func (n *apiCaller) getHeight() uint64 {
	status := new(zuvarov1.GetStatusResponse)
	_ = proto.Unmarshal(n.post(zuvarov1connect.ChainServiceGetStatusProcedure, n.token, nil), status) // Height 0 only expires a batch.
	return status.Height
}

// signBatch returns new transfers from the firm's first account.
func (n *apiCaller) signBatch(checkedHeight uint64, rowCount int) []byte {
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: types.Height(checkedHeight), Signers: []types.Signer{{Firm: n.firm, Key: n.key.GetPublicKey()}}}
	debit := types.AccountID(n.firm)*100 + 101
	for range rowCount {
		body.Transfers = append(body.Transfers, chaintest.NewTransfer(debit, debit+200, 1, newReference()))
	}
	return chaintest.Must(body.Sign(n.chainID, n.key)).Bytes
}

// payQuietly settles a transfer of firm01 every interval, through a client that connects now, and returns the
// sorted latencies. That of a transfer which does not settle within timeout is timeout.
func payQuietly(tb testing.TB, cluster *devnet.Devnet, count int, interval, timeout time.Duration) []time.Duration {
	config := chaintest.Must(client.LoadConfig(filepath.Join(cluster.Directory, "client.toml")))
	config.Keys = slices.DeleteFunc(config.Keys, func(key client.FirmKey) bool { return key.Firm != "firm01" })
	sdk := chaintest.Must(client.New(config, client.Options{Timeout: timeout}))
	defer sdk.Close()
	latencies, startTime := make([]time.Duration, count), time.Now()
	var payments sync.WaitGroup
	for index := range count {
		dueTime := startTime.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(dueTime))
		payments.Add(1)
		row := client.Transfer{Firm: "firm01", Transfer: chaintest.NewTransfer(201, 401, 1, newReference())}
		if err := sdk.Submit(tb.Context(), []client.Transfer{row}, func(results []client.Result) {
			if latencies[index] = time.Since(dueTime); results[0].Status != client.StatusSettled {
				latencies[index] = timeout
			}
			payments.Done()
		}); err != nil {
			tb.Fatal(err)
		}
	}
	payments.Wait()
	slices.Sort(latencies)
	return latencies
}

func TestIdleConnectionsLeaveDescriptorsForTheLogAndThePeers(t *testing.T) {
	if testing.Short() {
		t.Skip("opens thousands of connections")
	}
	options, launch, directory := devnettest.NewInitOptions(t, 4), devnettest.NewLaunchOptions(), t.TempDir()
	options.Overrides = []string{"storage.log_segment_bytes=4096"} // Every few blocks need a new file.
	requireNoError(t, devnet.Init(directory, options))
	script := filepath.Join(t.TempDir(), "limited.sh")
	requireNoError(t, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\nulimit -n 1024\nexec %q \"$@\"\n", launch.Executable), 0o700)) //nolint:gosec // It is a program.
	cluster := devnettest.Open(t, directory)
	launch.Executable = script
	limited := chaintest.Must(devnet.Open(directory, launch))
	t.Cleanup(func() { requireNoError(t, limited.Close()) })
	devnettest.Restart(t, limited, cluster.ListNames("")...)

	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for _, node := range cluster.Nodes[:2] { // The quorum needs at least one of them.
		caller := newAPICaller(ctx, cluster, node, 0, &workers)
		for range 1100 {
			caller.sendRaw(nil)
		}
	}
	devnettest.Restart(t, limited, cluster.Nodes[3].Name) // Its peers must accept new links.
	const timeout = 30 * time.Second
	if latencies := payQuietly(t, cluster, 20, 200*time.Millisecond, timeout); slices.Max(latencies) >= timeout {
		t.Errorf("latencies = %v, expected every payment to settle", latencies)
	}
	for _, node := range cluster.Nodes {
		if log := chaintest.Must(os.ReadFile(cluster.GetLogPath(node.Name))); bytes.Contains(log, []byte("too many open files")) {
			t.Errorf("%s ran out of descriptors", node.Name)
		}
	}
}
