package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/bundler"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/statements"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// In the test chain, account i belongs to firm i%4; accounts 0 to 7 hold 1000 cents of USD.
const (
	testReferenceWindow = 4
	testEpochLength     = 6
	auditorKeyNumber    = 100
	// submitOnlyKeyNumber is a key of firm 0 that has only the submit role.
	submitOnlyKeyNumber = 101
	testCatchUpTimeout  = 300 * time.Millisecond
)

var (
	newTransfer = chaintest.NewTransfer
	quorumKeys  = []modelscheme.Key{0, 1, 2}
)

func newTestFixture() *chaintest.Fixture {
	parameters := types.NewDefaultParameters()
	parameters.ReferenceWindow, parameters.EpochLength = testReferenceWindow, testEpochLength
	fixture := chaintest.NewFixture(chaintest.Options{Parameters: parameters})
	genesis := fixture.Genesis
	genesis.Auditors = []crypto.Ed25519PublicKey{chaintest.GetKey(auditorKeyNumber).GetPublicKey()}
	genesis.Firms[0].Keys = append(genesis.Firms[0].Keys, types.FirmKey{PublicKey: chaintest.GetKey(submitOnlyKeyNumber).GetPublicKey(), Roles: types.RoleSubmit})
	fixture.ChainID = genesis.GetChainID()
	return fixture
}

// testNode serves the API over the production state, store, index and history. The test takes the
// place of consensus: it decides when a block commits and when its confirm certificate arrives.
type testNode struct {
	*chaintest.Fixture
	t             testing.TB
	dependencies  Dependencies
	serverConfig  ServerConfig
	bundlerConfig bundler.Config
	store         *store.Store
	url           string
	httpClient    *http.Client
	ledger        zuvarov1connect.LedgerServiceClient
	chain         zuvarov1connect.ChainServiceClient
	query         zuvarov1connect.QueryServiceClient

	// isCutOff makes the read barrier wait forever.
	isCutOff        atomic.Bool
	confirmRequests chan types.Height

	mutex    sync.Mutex
	admitted []*types.Batch
	// bundles has each submitted bundle by its first batch.
	bundles  map[*types.Batch]*types.Bundle
	confirms map[types.Height]types.Aggregate
}

// startTestNode starts a node that indexes firms 0 to 2. configure may change its dependencies.
func startTestNode(t testing.TB, configure ...func(*testNode, *Dependencies)) *testNode {
	t.Helper()
	return startProtocolNode(t, types.Protocol4, configure...)
}

// startProtocolNode is startTestNode for a chain that starts in protocol.
func startProtocolNode(t testing.TB, protocol types.ProtocolVersion, configure ...func(*testNode, *Dependencies)) *testNode {
	t.Helper()
	node := &testNode{Fixture: newTestFixture(), t: t, confirmRequests: make(chan types.Height, 64), confirms: map[types.Height]types.Aggregate{}}
	node.Genesis.Version = uint8(protocol)
	node.ChainID = node.Genesis.GetChainID()
	node.store = chaintest.Must(store.Open(crashfs.New(), "store", store.Options{}))
	state := node.NewState()
	blockHistory := history.New(history.Config{Store: node.store, RequestConfirm: node.requestConfirm, ConfirmRetryInterval: 50 * time.Millisecond})
	referenceIndex := chaintest.Must(referencetable.Open(referencetable.Config{
		FS: crashfs.New(), Directory: "references", Store: node.store, State: state, History: blockHistory,
		Scope: referencetable.Scope{ExtraFirms: []types.FirmID{0, 1, 2}},
	}))
	statementIndex := statements.Open(statements.Config{
		FileSystem: crashfs.New(), Directory: "statements", Store: node.store, IndexesFirm: referenceIndex.IndexesFirm, FindOwners: state.FindOwners, IsPruned: true,
	})
	t.Cleanup(func() { node.check(errors.Join(statementIndex.Close(), referenceIndex.Close(), node.store.Close())) })
	node.dependencies = Dependencies{
		State: state, Index: referenceIndex, Statements: statementIndex,
		LightClient:      chaintest.Must(verify.NewLightClient(node.Genesis, modelscheme.Scheme{})),
		History:          blockHistory,
		VerifyBatches:    signatures.NewVerifier(node.Genesis.GetChainID()).VerifyBatches,
		WaitUntilCurrent: node.waitUntilCurrent, CheckReadiness: func() error { return nil },
		FetchReferenceUses: func(context.Context, types.FirmID, []types.ReferenceQuery, types.Height) ([]references.Use, error) {
			return nil, references.ErrNoAgreement
		},
		GetValidatorName: func() string { return "v000" }, CatchUpTimeout: testCatchUpTimeout,
	}
	node.dependencies.Replayer = history.NewReplayer(node.dependencies.History, history.ReplayConfig{
		Genesis: node.Genesis, Scheme: modelscheme.Scheme{},
		OpenAccountsFile: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(node.AccountsFile)), nil },
		Snapshots:        []history.SnapshotSource{history.StoredSnapshots{Store: node.store, Genesis: node.Genesis, Scheme: modelscheme.Scheme{}}},
	})
	node.bundles, node.bundlerConfig = map[*types.Batch]*types.Bundle{}, bundler.Config{
		NodeKey: chaintest.GetNodeKey(0), FetchAttestations: node.attestAsOwnFirm, SubmitBundle: node.admitBundle, GetQuorumDelay: func() time.Duration { return 0 },
		// The tests commit by hand, so a slow machine must not look like a stall of the chain.
		GetElapsedTime: func(startTime time.Time) time.Duration { return time.Since(startTime) / 100 },
	}
	for _, change := range configure {
		change(node, &node.dependencies)
	}
	node.bundlerConfig.State, node.bundlerConfig.History = node.dependencies.State, node.dependencies.History
	node.dependencies.Bundler = bundler.New(node.bundlerConfig)
	t.Cleanup(node.dependencies.Bundler.Close)
	node.url = "http://" + startServer(t, NewHandler(node.dependencies), node.serverConfig)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	node.httpClient = &http.Client{Transport: transport}
	node.ledger = zuvarov1connect.NewLedgerServiceClient(node.httpClient, node.url, connect.WithGRPC())
	node.chain = zuvarov1connect.NewChainServiceClient(node.httpClient, node.url)
	node.query = zuvarov1connect.NewQueryServiceClient(node.httpClient, node.url)
	return node
}

// startServer serves handler on a free loopback port until the test ends, and returns the address.
func startServer(t testing.TB, handler http.Handler, config ServerConfig) string {
	listener := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- Serve(ctx, listener, handler, config) }()
	t.Cleanup(func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	return listener.Addr().String()
}

func (n *testNode) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *testNode) requestConfirm(height types.Height) {
	select {
	case n.confirmRequests <- height:
	default:
	}
}

// attestAsOwnFirm answers with the validator of firm.
func (n *testNode) attestAsOwnFirm(_ context.Context, firm types.FirmID, batches []*types.Batch) (references.Verdict, error) {
	id := types.HashBundle(n.bundlerConfig.NodeKey.GetPublicKey(), batches)
	return references.Verdict{Attestations: []types.Attestation{types.NewAttestation(n.ChainID, id, firm, chaintest.GetNodeKey(modelscheme.Key(firm)))}}, nil
}

func (n *testNode) admitBundle(bundle *types.Bundle) error {
	if err := n.dependencies.State.CheckBundle(bundle); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.admitted, n.bundles[bundle.Batches[0]] = append(n.admitted, bundle.Batches...), bundle
	return nil
}

func (n *testNode) getAdmittedCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.admitted)
}

func (n *testNode) waitUntilCurrent(done func(types.Height)) func() {
	if !n.isCutOff.Load() {
		done(n.dependencies.History.GetHeight())
	}
	return func() {}
}

// commitUnconfirmed commits the next block with batches and withholds its confirm certificate.
func (n *testNode) commitUnconfirmed(batches ...*types.Batch) *chain.Result {
	view := n.dependencies.State.GetView()
	if view.Protocol < types.Protocol4 || len(batches) == 0 {
		return n.commitBlock(chaintest.NewBlock(view, batches))
	}
	return n.commitBlock(types.NewBlock(view.Context, view.Context.ParentTime+1000, 0, []*types.Slice{types.NewBundleSlice(n.listBundles(batches))}, nil, nil))
}

// listBundles returns the node's own bundles for results of takeAdmitted, and bundles of another node for other batches.
func (n *testNode) listBundles(batches []*types.Batch) (bundles []*types.Bundle) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for len(batches) > 0 {
		bundle := n.bundles[batches[0]]
		if bundle == nil || !slices.Equal(bundle.Batches, batches[:min(len(batches), len(bundle.Batches))]) {
			bundle = chaintest.NewBundle(n.dependencies.State.GetView(), batches[0])
		}
		bundles, batches = append(bundles, bundle), batches[len(bundle.Batches):]
	}
	return bundles
}

func (n *testNode) commitBlock(block *types.Block) *chain.Result {
	result := chaintest.CommitBlock(n.dependencies.State, block)
	view, height := result.View, block.GetHeight()
	certificate := chaintest.SignStatement(view, block.Header.GetStatement(types.Precommit, 0), quorumKeys...).GetCertificate()
	n.check(n.store.AppendBlock(block))
	n.check(n.store.AppendCommit(store.Commit{Header: block.Header, Certificate: certificate, NextContext: result.NextView.Context, Results: result.Results.Encode()}))
	if view.Parameters.EpochLength.IsCutoffHeight(height) {
		n.check(n.dependencies.LightClient.AddEpochProof(&types.EpochProof{Header: block.Header, Commit: certificate}))
	}
	n.mutex.Lock()
	n.confirms[height] = chaintest.SignStatement(view, view.Context.GetConfirmStatement(&result.NextView.Context), quorumKeys...).Aggregate
	n.mutex.Unlock()
	if n.dependencies.Index != nil {
		n.dependencies.Index.HandleCommit(result)
	}
	n.dependencies.Statements.HandleCommit(result)
	n.dependencies.History.HandleCommit(result, certificate)
	return result
}

func (n *testNode) confirmHeight(height types.Height) {
	n.mutex.Lock()
	confirm := n.confirms[height]
	n.mutex.Unlock()
	n.check(n.store.AppendConfirm(height, confirm))
	n.dependencies.History.HandleConfirm(height, confirm)
}

// commitBatches commits and confirms the next block, and waits until it is indexed.
func (n *testNode) commitBatches(batches ...*types.Batch) *chain.Result {
	result := n.commitUnconfirmed(batches...)
	n.confirmHeight(result.Block.GetHeight())
	if n.dependencies.Index != nil {
		// A test that commits in the background can get its answer, and end, before the index has the block.
		if err := n.dependencies.Index.WaitUntilCovered(n.t.Context(), result.Block.GetHeight()); n.t.Context().Err() == nil {
			n.check(err)
		}
	}
	return result
}

// takeAdmitted waits until count batches are admitted, and removes them.
func (n *testNode) takeAdmitted(count int) []*types.Batch {
	n.t.Helper()
	for deadline := time.Now().Add(10 * time.Second); n.getAdmittedCount() < count; time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("%d batches were admitted, expected %d", n.getAdmittedCount(), count)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	batches := slices.Clone(n.admitted[:count])
	n.admitted = n.admitted[count:]
	return batches
}

// passReferenceWindow commits empty blocks until the state has forgotten every reference.
func (n *testNode) passReferenceWindow() {
	for range testReferenceWindow + 1 {
		n.commitBatches()
	}
}

func (n *testNode) getClaims(firmName string) credential.Claims {
	audience := chaintest.Must(credential.GetAudience(n.url))
	return credential.Claims{ChainID: n.ChainID, Firm: firmName, Audience: audience, ExpiresAt: time.Now().Add(credential.RecommendedLifetime)}
}

func signToken(keyNumber uint64, claims credential.Claims) string {
	return chaintest.Must(credential.SignToken(chaintest.GetKey(keyNumber), claims))
}

func (n *testNode) signFirmToken(firm types.FirmID) string {
	return signToken(uint64(firm), n.getClaims(chaintest.GetFirmName(firm)))
}

func (n *testNode) signAuditorToken() string { return signToken(auditorKeyNumber, n.getClaims("")) }

// callMethod calls a unary method with tokens as its credential.
func callMethod[Request, Response any](method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	message *Request, tokens ...string,
) (*Response, error) {
	request := connect.NewRequest(message)
	if len(tokens) > 0 {
		request.Header().Set("Authorization", credential.FormatHeader(tokens...))
	}
	response, err := method(context.Background(), request)
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// expectErrorCode returns the Error detail of err, which must have the expected code.
func expectErrorCode(t testing.TB, err error, expected zuvarov1.ErrorCode) *zuvarov1.Error {
	t.Helper()
	connectError, isConnectError := errors.AsType[*connect.Error](err)
	if !isConnectError || len(connectError.Details()) != 1 {
		t.Fatalf("error = %v, expected one with the code %v", err, expected)
	}
	detail := chaintest.Must(connectError.Details()[0].Value()).(*zuvarov1.Error)
	if detail.Code != expected || connectError.Meta().Get(zuvarov1.ErrorCodeHeader) != expected.String() {
		t.Fatalf("error = %v with header %q, expected the code %v", detail, connectError.Meta().Get(zuvarov1.ErrorCodeHeader), expected)
	}
	return detail
}

// verifyOutcomes checks outcomes as a client does, from the genesis.
func (n *testNode) verifyOutcomes(blocks []*zuvarov1.ConfirmedBlock, first *zuvarov1.Position, outcomes []types.Outcome, proof []byte) {
	n.t.Helper()
	blockIndex := slices.IndexFunc(blocks, func(block *zuvarov1.ConfirmedBlock) bool { return block.Height == first.Height })
	if blockIndex < 0 {
		n.t.Fatalf("the response lacks block %d", first.Height)
	}
	confirmation := chaintest.Must(verify.DecodeConfirmation(blocks[blockIndex].Confirmation))
	n.check(n.dependencies.LightClient.VerifyConfirmation(confirmation))
	_, err := confirmation.VerifyOutcomes(outcomes, verify.RangeProof{
		FirstIndex: first.Index, OutcomeCount: blocks[blockIndex].OutcomeCount, Hashes: chaintest.Must(verify.DecodeHashes(proof)),
	})
	n.check(err)
}

func (n *testNode) verifyOutcomeProof(blocks []*zuvarov1.ConfirmedBlock, proof *zuvarov1.OutcomeProof) types.Outcome {
	n.t.Helper()
	outcome := chaintest.Must(types.DecodeOutcome(proof.GetOutcome()))
	n.verifyOutcomes(blocks, proof.Position, []types.Outcome{outcome}, proof.Proof)
	return outcome
}

func (n *testNode) checkProofFile(text string) verify.Verdict {
	return verify.CheckProofs(chaintest.Must(verify.NewGenesisAnchor(n.Genesis, modelscheme.Scheme{})), []byte(text))
}
