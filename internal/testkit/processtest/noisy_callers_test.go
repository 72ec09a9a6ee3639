package processtest

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// noisyCaller loads one node of a test's devnet as firm00, until ctx ends.
type noisyCaller struct {
	ctx       context.Context
	node      devnet.Node
	chainID   types.Hash
	key       *crypto.Ed25519PrivateKey
	token     string
	transport *http.Transport
	workers   *sync.WaitGroup
}

func newNoisyCaller(ctx context.Context, cluster *devnet.Devnet, node devnet.Node, workers *sync.WaitGroup) *noisyCaller {
	n := &noisyCaller{
		ctx: ctx, node: node, chainID: cluster.Genesis.GetChainID(), workers: workers, transport: &http.Transport{Protocols: new(http.Protocols)},
		key: chaintest.Must(keyfile.ReadEd25519(filepath.Join(cluster.Directory, "keys", "firm00.key"))),
	}
	n.transport.Protocols.SetUnencryptedHTTP2(true)
	n.token = credential.FormatHeader(chaintest.Must(credential.SignToken(n.key, credential.Claims{
		ChainID: n.chainID, Firm: "firm00", Audience: node.APIAddress, ExpiresAt: time.Now().Add(credential.RecommendedLifetime),
	})))
	return n
}

// sendRaw opens a connection, writes data and reads nothing.
func (n *noisyCaller) sendRaw(data []byte) {
	socket, err := (&net.Dialer{Timeout: time.Second}).DialContext(n.ctx, "tcp", n.node.APIAddress)
	if err == nil {
		context.AfterFunc(n.ctx, func() { _ = socket.Close() })
		n.workers.Go(func() { _, _ = socket.Write(data) })
	}
}

func formatRequestHeader(procedure, token string, length int) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/proto\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n", procedure, token, length)
}

// post returns the body of the response, or nil.
func (n *noisyCaller) post(procedure, token string, body []byte) []byte {
	request := chaintest.Must(http.NewRequestWithContext(n.ctx, http.MethodPost, n.node.GetAPIURL()+procedure, bytes.NewReader(body)))
	request.Header.Set("Content-Type", "application/proto")
	if procedure == zuvarov1connect.LedgerServiceSubmitBatchesProcedure {
		request.Header.Set("Content-Type", "application/connect+proto")
	}
	request.Header.Set("Authorization", token)
	response, err := n.transport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return data
}

func (n *noisyCaller) repeatConcurrently(workerCount int, work func()) {
	for range workerCount {
		n.workers.Go(func() {
			for n.ctx.Err() == nil {
				work()
			}
		})
	}
}

var noisyRowCount atomic.Int64

func (n *noisyCaller) signBatch(rowCount int) []byte {
	status := new(zuvarov1.GetStatusResponse)
	_ = proto.Unmarshal(n.post(zuvarov1connect.ChainServiceGetStatusProcedure, n.token, nil), status) // Height 0 only expires the batch.
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: types.Height(status.Height), Signers: []types.Signer{{Key: n.key.GetPublicKey()}}}
	for range rowCount {
		body.Transfers = append(body.Transfers, chaintest.NewTransfer(101, 301, 1, fmt.Sprint("noise-", noisyRowCount.Add(1))))
	}
	return chaintest.Must(body.Sign(n.chainID, n.key)).Bytes
}

func (n *noisyCaller) submitFullBatch() {
	n.post(zuvarov1connect.LedgerServiceSubmitBatchProcedure, n.token,
		chaintest.Must(proto.Marshal(&zuvarov1.SubmitBatchRequest{Batch: n.signBatch(types.MaxBatchTransfers)})))
}

func (n *noisyCaller) repeatWronglySignedBatches(token string) {
	batch := n.signBatch(1)
	batch[len(batch)-20] ^= 1
	message := chaintest.Must(proto.Marshal(&zuvarov1.SubmitBatchesRequest{Batches: slices.Repeat([][]byte{batch}, zuvarov1.MaxSubmitBatches)}))
	body := append([]byte{0, 0, byte(len(message) >> 16), byte(len(message) >> 8), byte(len(message))}, message...)
	n.repeatConcurrently(128, func() { n.post(zuvarov1connect.LedgerServiceSubmitBatchesProcedure, token, body) })
}

var noisyStrategies = []struct {
	name  string
	start func(*noisyCaller)
}{
	{"none", func(*noisyCaller) {}},
	{"unread-feeds", func(n *noisyCaller) {
		n.submitFullBatch()
		body := chaintest.Must(proto.Marshal(&zuvarov1.ReadFeedRequest{Firm: "firm00", IncludeProofs: true}))
		n.repeatConcurrently(1, func() {
			n.sendRaw(append(formatRequestHeader(zuvarov1connect.QueryServiceReadFeedProcedure, n.token, len(body)), body...))
			_ = wait.ForDelay(n.ctx, 40*time.Millisecond)
		})
	}},
	{"stalled-uploads", func(n *noisyCaller) {
		// Together they hold 64 MiB.
		header := formatRequestHeader(zuvarov1connect.LedgerServiceSubmitBatchProcedure, "", 4<<20)
		request := append(slices.Clone(header), make([]byte, 1420<<10)...)
		for range 46 {
			n.sendRaw(request)
		}
		_ = wait.ForDelay(n.ctx, time.Second)
		for range 12 {
			n.sendRaw(header)
		}
	}},
	{"idle-connections", func(n *noisyCaller) {
		for range 4200 {
			n.sendRaw(nil)
		}
	}},
	{"large-checks", func(n *noisyCaller) {
		request := &zuvarov1.CheckReferencesRequest{Firm: "firm00"}
		for range zuvarov1.MaxReferences {
			request.References = append(request.References, "Prüfung "+rand.Text()+rand.Text())
		}
		body := chaintest.Must(proto.Marshal(request))
		n.repeatConcurrently(128, func() { n.post(zuvarov1connect.LedgerServiceCheckReferencesProcedure, n.token, body) })
	}},
	{"wrong-signatures", func(n *noisyCaller) { n.repeatWronglySignedBatches("") }},
	{"wrong-signatures-of-a-firm", func(n *noisyCaller) { n.repeatWronglySignedBatches(n.token) }},
	{"full-batches", func(n *noisyCaller) { n.repeatConcurrently(64, n.submitFullBatch) }},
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
		row := client.Transfer{Firm: "firm01", Transfer: chaintest.NewTransfer(201, 401, 1, fmt.Sprint("quiet-", index))}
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

// getPeakMegabytes returns the highest resident size that any running node has had.
func getPeakMegabytes(cluster *devnet.Devnet) (peak int) {
	for _, node := range cluster.Nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.GetPID(node.Name)))
		if match := regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status); match != nil {
			peak = max(peak, chaintest.Must(strconv.Atoi(string(match[1])))>>10)
		}
	}
	return peak
}

// BenchmarkQuietFirm measures a firm that pays 20 times a second for 15 s, while another caller loads all four
// nodes. Each node has two threads. Run it with -benchtime 1x.
func BenchmarkQuietFirm(b *testing.B) {
	const abortMegabytes = 2000
	for _, strategy := range noisyStrategies {
		b.Run(strategy.name, func(b *testing.B) {
			options := devnettest.NewInitOptions(b, 4)
			options.Parameters = types.NewDefaultParameters()
			cluster := devnettest.Start(b, options)
			ctx, cancel := context.WithCancel(b.Context())
			var workers, starts sync.WaitGroup
			for _, node := range cluster.Nodes {
				starts.Go(func() { strategy.start(newNoisyCaller(ctx, cluster, node, &workers)) })
			}
			workers.Go(func() {
				for wait.ForDelay(ctx, 200*time.Millisecond) == nil && getPeakMegabytes(cluster) < abortMegabytes {
				}
				cancel()
			})
			starts.Wait()
			time.Sleep(2 * time.Second) // The load builds up.
			latencies := payQuietly(b, cluster, 300, 50*time.Millisecond, 20*time.Second)
			cancel()
			workers.Wait()
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "p99-s")
			b.ReportMetric(float64(getPeakMegabytes(cluster)), "peak-MiB")
		})
	}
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
		caller := newNoisyCaller(ctx, cluster, node, &workers)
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
