package processtest

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	rpc "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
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
	case procedure == rpc.LedgerServiceSubmitBatchesProcedure:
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
	_ = proto.Unmarshal(n.post(rpc.ChainServiceGetStatusProcedure, n.token, nil), status) // Height 0 only expires a batch.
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

// chainHistory is what firm00 has committed before any strategy starts.
type chainHistory struct {
	// Batches has a full batch, and Positions an outcome, of each large block.
	Batches   [][]byte
	Positions []*zuvarov1.Position
	ProofFile string
}

// encodeVotes returns a submission of count conflicting votes with wrong signatures.
func (h *chainHistory) encodeVotes(count int) []byte {
	vote, request := chaintest.Must(verify.DecodeProofFile([]byte(h.ProofFile))).GetStatements()[0], new(zuvarov1.SubmitEvidenceRequest)
	for index := range count {
		_, _ = rand.Read(vote.ValueHash[:])
		vote.Round = types.Round(index / 2)
		request.Votes = append(request.Votes, vote.AppendTo(nil))
	}
	return encodeMessage(request)
}

// noisyCaller is firm00 and a stranger, at one node.
type noisyCaller struct {
	*apiCaller
	*chainHistory
}

type noisyStrategy struct {
	name  string
	start func(noisyCaller)
}

// noisyProcessVariable makes the test binary run the noisyJob on its standard input. In the process of the quiet firm,
// the noisy goroutines would delay that firm's own client.
const noisyProcessVariable = "ZUVARO_TEST_NOISY_PROCESS"

type noisyJob struct {
	Directory, Strategy string
	History             *chainHistory
}

// runNoisyProcess returns false unless this is such a process. It prints a line once the strategy has started, and
// runs until its input is closed.
func runNoisyProcess() bool {
	if os.Getenv(noisyProcessVariable) == "" {
		return false
	}
	var job noisyJob
	if err := json.NewDecoder(os.Stdin).Decode(&job); err != nil {
		panic(err)
	}
	cluster, strategies := chaintest.Must(devnet.Open(job.Directory, devnet.LaunchOptions{})), listNoisyStrategies()
	strategy := strategies[slices.IndexFunc(strategies, func(strategy noisyStrategy) bool { return strategy.name == job.Strategy })]
	var workers, starts sync.WaitGroup
	for _, node := range cluster.Nodes {
		starts.Go(func() {
			strategy.start(noisyCaller{newAPICaller(context.Background(), cluster, node, 0, &workers), job.History})
		})
	}
	starts.Wait()
	fmt.Fprintln(os.Stdout, "started")
	_, _ = io.Copy(io.Discard, os.Stdin)
	return true
}

// startNoisyProcess gives the process a lower priority than the nodes, as it stands for other machines.
func startNoisyProcess(b *testing.B, job noisyJob) (stop func()) {
	command := exec.CommandContext(b.Context(), "nice", "-n", "5", chaintest.Must(os.Executable()))
	command.Env, command.Stderr = append(os.Environ(), noisyProcessVariable+"=1", "GOMAXPROCS=4"), os.Stderr
	input, output := chaintest.Must(command.StdinPipe()), chaintest.Must(command.StdoutPipe())
	if err := errors.Join(command.Start(), json.NewEncoder(input).Encode(job)); err != nil {
		b.Fatal(err)
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		b.Fatalf("strategy %s did not start: %v", job.Strategy, err)
	}
	return func() {
		if err := errors.Join(input.Close(), command.Wait()); err != nil {
			b.Errorf("strategy %s: %v", job.Strategy, err)
		}
	}
}

func selectRandom[T any](items []T) T { return items[mathrand.IntN(len(items))] }

// repeatCall sends bodies with the firm's credential and without one.
func (n noisyCaller) repeatCall(workerCount int, procedure string, bodies ...[]byte) {
	for _, token := range []string{n.token, ""} {
		n.repeatConcurrently(workerCount, func() { n.post(procedure, token, selectRandom(bodies)) })
	}
}

// getCostlyRequests returns the most expensive valid requests of each unary call.
func (n noisyCaller) getCostlyRequests() map[string][]proto.Message {
	check := &zuvarov1.CheckReferencesRequest{Firm: "firm00"}
	for range zuvarov1.MaxReferences {
		check.References = append(check.References, "Prüfung "+rand.Text()+rand.Text())
	}
	key, positions := n.key.GetPublicKey(), slices.Repeat(n.Positions, zuvarov1.MaxReceiptPositions/len(n.Positions))
	requests := map[string][]proto.Message{
		rpc.LedgerServiceCheckReferencesProcedure:   {check},
		rpc.LedgerServiceGetReceiptsProcedure:       {&zuvarov1.GetReceiptsRequest{Positions: positions}},
		rpc.LedgerServiceGetAccountProcedure:        {&zuvarov1.GetAccountRequest{Id: 101}},
		rpc.LedgerServiceGetAccountsProcedure:       {&zuvarov1.GetAccountsRequest{Ids: slices.Repeat([]uint64{101}, zuvarov1.MaxAccounts), IncludeProof: true}},
		rpc.LedgerServiceLookUpAccountsProcedure:    {&zuvarov1.LookUpAccountsRequest{Ids: slices.Repeat([]uint64{101}, zuvarov1.MaxAccounts)}},
		rpc.LedgerServiceListAccountsProcedure:      {&zuvarov1.ListAccountsRequest{Firm: "firm00"}},
		rpc.LedgerServiceFindEndsProcedure:          {&zuvarov1.FindEndsRequest{Firm: "firm00", References: check.References}},
		rpc.LedgerServiceListInstructionsProcedure:  {&zuvarov1.ListInstructionsRequest{Firm: "firm00", IncludeEnded: true}},
		rpc.LedgerServiceListMandatesProcedure:      {&zuvarov1.ListMandatesRequest{Firm: "firm00"}},
		rpc.LedgerServiceListAssetsProcedure:        {nil},
		rpc.LedgerServiceListFirmsProcedure:         {nil},
		rpc.ChainServiceGetStatusProcedure:          {&zuvarov1.GetStatusRequest{IncludeParticipation: true}},
		rpc.ChainServiceListEpochProofsProcedure:    {nil},
		rpc.ChainServiceGetValidatorSetProcedure:    {nil},
		rpc.EvidenceServiceSubmitEvidenceProcedure:  {&zuvarov1.SubmitEvidenceRequest{ProofFiles: slices.Repeat([]string{n.ProofFile}, zuvarov1.MaxEvidenceFiles)}},
		rpc.EvidenceServiceListEvidenceProcedure:    {nil},
		rpc.EvidenceServiceExportEvidenceProcedure:  {&zuvarov1.ExportEvidenceRequest{Id: strings.Repeat("a", 1<<19)}},
		rpc.GovernanceServiceGetConsortiumProcedure: {nil},
		rpc.GovernanceServicePreviewActionProcedure: {&zuvarov1.PreviewActionRequest{Firm: "firm00", Key: key[:], Payload: make([]byte, types.MaxActionBytes)}},
		rpc.GovernanceServiceListGroupsProcedure:    {&zuvarov1.ListGroupsRequest{IncludeEnded: true}},
	}
	for index, position := range n.Positions {
		for procedure, request := range map[string]proto.Message{
			rpc.LedgerServiceSubmitBatchProcedure: &zuvarov1.SubmitBatchRequest{Batch: n.Batches[index]},
			rpc.LedgerServiceGetTransferProcedure: &zuvarov1.GetTransferRequest{Position: position, IncludeReceiptFile: true},
			rpc.QueryServiceGetBalanceProcedure:   &zuvarov1.GetBalanceRequest{Id: 101, Height: position.Height, IncludeProof: index%2 == 0},
			rpc.QueryServiceGetStatementProcedure: &zuvarov1.GetStatementRequest{Id: 101, LastHeight: position.Height},
			rpc.QueryServiceReadFeedProcedure:     &zuvarov1.ReadFeedRequest{Firm: "firm00", Cursor: position, IncludeProofs: true},
			rpc.ChainServiceGetHistoryProofsProcedure: &zuvarov1.GetHistoryProofsRequest{
				ContextHeight: position.Height + 1, Heights: slices.Repeat([]uint64{1}, zuvarov1.MaxHistoryProofs),
			},
			rpc.ChainServiceGetCommitProcedure: &zuvarov1.GetCommitRequest{Height: position.Height, IncludeProofFile: index%2 == 0},
		} {
			requests[procedure] = append(requests[procedure], request)
		}
	}
	return requests
}

func (n noisyCaller) repeatMessages(workerCount int, procedure string, requests []proto.Message) {
	if len(requests) == 0 {
		panic("getCostlyRequests has no request for " + procedure)
	}
	var bodies [][]byte
	for _, request := range requests {
		bodies = append(bodies, encodeMessage(request))
	}
	n.repeatCall(workerCount, procedure, bodies...)
}

// repeatFrames repeats the frames of write on HTTP/2 connections, and discards the answers.
func (n noisyCaller) repeatFrames(write func(framer *http2.Framer, streamID uint32)) {
	n.repeatConcurrently(32, func() {
		n.useConnection(func(socket net.Conn) {
			buffer := bytes.NewBufferString(http2.ClientPreface)
			framer := http2.NewFramer(buffer, nil)
			_ = framer.WriteSettings()
			n.workers.Go(func() { _, _ = io.Copy(io.Discard, socket) })
			for streamID := uint32(1); ; streamID += 2 {
				if write(framer, streamID); buffer.Len() > 4096 {
					if _, err := buffer.WriteTo(socket); err != nil {
						return
					}
				}
			}
		}, "h2")
	})
}

func encodeHeaderBlock(token string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for pair := range slices.Chunk([]string{
		":method", "POST", ":scheme", "https", ":authority", "node", ":path", rpc.ChainServiceGetStatusProcedure,
		"content-type", "application/proto", "authorization", token,
	}, 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: true})
	}
	return block.Bytes()
}

// getForgedToken returns a well-formed token whose signature fails.
func (n noisyCaller) getForgedToken() string {
	forged := []byte(n.token)
	if index := len(forged) - 20; forged[index] == 'a' {
		forged[index] = 'b'
	} else {
		forged[index] = 'a'
	}
	return string(forged)
}

func (n noisyCaller) repeatHandshakes() {
	n.repeatConcurrently(256, func() {
		n.useConnection(func(socket net.Conn) {
			_, _ = io.WriteString(socket, "invalid\r\n\r\n")
			_, _ = socket.Read(make([]byte, 1))
		}, "http/1.1")
	})
}

func (n noisyCaller) repeatFullBatches(areReferencesChecked bool) {
	var checkedRule uint32
	if areReferencesChecked {
		checkedRule = types.ReferenceRule
	}
	n.repeatConcurrently(64, func() {
		n.post(rpc.LedgerServiceSubmitBatchProcedure, n.token,
			encodeMessage(&zuvarov1.SubmitBatchRequest{Batch: n.signBatch(n.getHeight(), types.MaxBatchTransfers), CheckedRule: checkedRule}))
	})
}

func (n noisyCaller) useOtherAddress() noisyCaller {
	n.dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	return n
}

func listNoisyStrategies() []noisyStrategy {
	strategies := []noisyStrategy{
		{"none", func(noisyCaller) {}},
		{"unread-feeds", func(n noisyCaller) {
			body := encodeMessage(&zuvarov1.ReadFeedRequest{Firm: "firm00", IncludeProofs: true})
			n.repeatConcurrently(1, func() {
				n.sendRaw(append(formatRequestHeader(rpc.QueryServiceReadFeedProcedure, n.token, len(body)), body...))
				_ = wait.ForDelay(n.ctx, 40*time.Millisecond)
			})
		}},
		{"stalled-uploads", func(n noisyCaller) {
			header := formatRequestHeader(rpc.LedgerServiceSubmitBatchProcedure, "", 4<<20)
			request := append(slices.Clone(header), make([]byte, 1420<<10)...)
			for range 46 { // Together they hold 64 MiB.
				n.sendRaw(request)
			}
			_ = wait.ForDelay(n.ctx, time.Second)
			for range 12 {
				n.sendRaw(header)
			}
		}},
		{"idle-connections", func(n noisyCaller) {
			for range 4200 {
				n.sendRaw(nil)
			}
		}},
		{"handshakes", noisyCaller.repeatHandshakes},
		{"handshakes-from-another-address", func(n noisyCaller) { n.useOtherAddress().repeatHandshakes() }},
		{"control-frames", func(n noisyCaller) {
			n.repeatFrames(func(framer *http2.Framer, streamID uint32) {
				_, _, _ = framer.WritePing(false, [8]byte{}), framer.WriteSettings(), framer.WritePriority(streamID, http2.PriorityParam{})
			})
		}},
		{"stream-resets", func(n noisyCaller) {
			for _, block := range [][]byte{encodeHeaderBlock(n.token), encodeHeaderBlock(n.getForgedToken())} {
				n.repeatFrames(func(framer *http2.Framer, streamID uint32) {
					_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block, EndHeaders: true})
					_ = framer.WriteRSTStream(streamID, http2.ErrCodeCancel)
				})
			}
		}},
		{"open-streams", func(n noisyCaller) {
			for _, block := range [][]byte{encodeHeaderBlock(n.token), encodeHeaderBlock("")} {
				n.repeatFrames(func(framer *http2.Framer, streamID uint32) {
					_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block, EndHeaders: true})
				})
			}
		}},
		{"many-tokens", func(n noisyCaller) {
			var headers []string
			for range 4 {
				var tokens []string
				for index := range credential.MaxTokensPerRequest {
					tokens = append(tokens, n.signToken(n.key, "firm00", len(headers)*credential.MaxTokensPerRequest/2+index))
				}
				headers = append(headers, credential.FormatHeader(tokens...), n.getForgedToken())
			}
			n.repeatConcurrently(128, func() { n.post(rpc.LedgerServiceCheckReferencesProcedure, selectRandom(headers), nil) })
		}},
		{"expanding-requests", func(n noisyCaller) {
			n.repeatCall(16, rpc.LedgerServiceGetAccountsProcedure, encodeMessage(&zuvarov1.GetAccountsRequest{Ids: make([]uint64, 1<<20-16)}))
			n.repeatCall(16, rpc.LedgerServiceGetReceiptsProcedure, []byte(`{"positions":[`+strings.Repeat("{},", 65_000)+"{}]}"))
			n.repeatCall(16, rpc.LedgerServiceSubmitBatchProcedure, []byte(`{"`+strings.Repeat(`\u0000`, 690_000)+`":1}`))
			var compressed bytes.Buffer
			writer := gzip.NewWriter(&compressed)
			_, _ = writer.Write(make([]byte, 64<<20))
			_ = writer.Close()
			n.repeatConcurrently(16, func() {
				request := chaintest.Must(http.NewRequestWithContext(n.ctx, http.MethodPost, n.node.GetAPIURL()+rpc.LedgerServiceSubmitBatchProcedure, bytes.NewReader(compressed.Bytes())))
				request.Header = http.Header{"Content-Type": {"application/proto"}, "Content-Encoding": {"gzip"}}
				n.sendRequest(request)
			})
		}},
		{"other-paths", func(n noisyCaller) {
			for _, target := range []string{"/", "/style.css", "/refresh.js", "/unknown", "/a/../" + strings.Repeat("b", 30_000)} {
				n.repeatConcurrently(32, func() {
					request := chaintest.Must(http.NewRequestWithContext(n.ctx, http.MethodGet, n.node.GetAPIURL()+target, nil))
					request.Header.Set("Range", "bytes="+strings.Repeat("0-0,", 400)+"0-0")
					n.sendRequest(request)
				})
			}
		}},
		{"wrong-signatures", func(n noisyCaller) {
			batch := n.signBatch(n.getHeight(), 1)
			batch[len(batch)-20] ^= 1
			n.repeatCall(128, rpc.LedgerServiceSubmitBatchesProcedure,
				encodeSubmission(&zuvarov1.SubmitBatchesRequest{Batches: slices.Repeat([][]byte{batch}, zuvarov1.MaxSubmitBatches)}))
		}},
		{"replayed-batches", func(n noisyCaller) {
			n.repeatCall(64, rpc.LedgerServiceSubmitBatchesProcedure, encodeSubmission(&zuvarov1.SubmitBatchesRequest{Batches: n.Batches}))
		}},
		{"few-votes-from-another-address", func(n noisyCaller) {
			n.useOtherAddress().repeatCall(128, rpc.EvidenceServiceSubmitEvidenceProcedure, n.encodeVotes(2))
		}},
		{"many-votes", func(n noisyCaller) {
			n.repeatCall(32, rpc.EvidenceServiceSubmitEvidenceProcedure, n.encodeVotes(2000))
		}},
		{"many-votes-from-another-address", func(n noisyCaller) {
			n.useOtherAddress().repeatCall(16, rpc.EvidenceServiceSubmitEvidenceProcedure, n.encodeVotes(zuvarov1.MaxEvidenceVotes))
		}},
		{"evidence-from-another-address", func(n noisyCaller) {
			n.useOtherAddress().repeatCall(64, rpc.EvidenceServiceSubmitEvidenceProcedure,
				encodeMessage(n.getCostlyRequests()[rpc.EvidenceServiceSubmitEvidenceProcedure][0]),
				encodeMessage(&zuvarov1.SubmitEvidenceRequest{ProofFiles: []string{strings.Repeat(" ", 7<<20) + n.ProofFile}}))
		}},
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("zuvaro.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			for service, index := file.Services().Get(serviceIndex), 0; index < service.Methods().Len(); index++ {
				if method := service.Methods().Get(index); !method.IsStreamingServer() {
					strategies = append(strategies, noisyStrategy{string(method.Name()), func(n noisyCaller) {
						procedure := fmt.Sprintf("/%s/%s", service.FullName(), method.Name())
						n.repeatMessages(64, procedure, n.getCostlyRequests()[procedure])
					}})
				}
			}
		}
		return true
	})
	return append(strategies,
		noisyStrategy{"every-call", func(n noisyCaller) {
			for procedure, requests := range n.getCostlyRequests() {
				n.repeatMessages(8, procedure, requests)
			}
		}},
		noisyStrategy{"single-row-batches", func(n noisyCaller) {
			n.repeatConcurrently(8, func() {
				request, height := &zuvarov1.SubmitBatchesRequest{CheckedRule: types.ReferenceRule}, n.getHeight()
				for range zuvarov1.MaxSubmitBatches {
					request.Batches = append(request.Batches, n.signBatch(height, 1))
				}
				n.post(rpc.LedgerServiceSubmitBatchesProcedure, n.token, encodeSubmission(request))
			})
		}},
		noisyStrategy{"full-batches", func(n noisyCaller) { n.repeatFullBatches(false) }},
		noisyStrategy{"full-batches-without-lookup", func(n noisyCaller) { n.repeatFullBatches(true) }},
	)
}
