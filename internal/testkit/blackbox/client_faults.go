package blackbox

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/apiproxy"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	maxTargetFirmCount = 4
	// minFirmCount firms are a target, the faulty firm and two honest ones.
	minFirmCount = 4
	// A replaceable client serves for clientLifetimeIntervals block intervals. Replacing it also ends its
	// distrust of the faulty firm.
	clientLifetimeIntervals = 8
	// ownDelayPeriod is how long each of ownDelays lasts.
	ownDelayPeriod = 1300 * time.Millisecond
	// honestIndexDelay makes the faulty firm the nearest other index, which the SDK asks first.
	honestIndexDelay = 40 * time.Millisecond
)

// ownDelays are the successive delays of a target firm's own nodes.
var ownDelays = []time.Duration{150 * time.Millisecond, apiproxy.Unreachable, 0, time.Second, apiproxy.Unreachable}

// clientFaults holds the clients and proxies of RecordOptions.HasClientFaults. All of them run in the
// recorder's process, so they need nothing from the validators' machines.
type clientFaults struct {
	*Recorder
	proxies    *apiproxy.Group
	falsifier  *apiproxy.Falsifier
	faultyFirm string
	// faultyAccountID is an account of faultyFirm, if that has one.
	faultyAccountID types.AccountID
	chainID         types.Hash
	targets         []*targetFirm
	// uncheckedOperations wait for the next of uncheckedCalls.
	uncheckedOperations chan uncheckedOperation
	uncheckedCalls      sync.WaitGroup
	uncheckedError      atomic.Pointer[error]
}

// targetFirm is a firm that the faulty firm indexes. Its client holds only its key, and trusts every endpoint.
type targetFirm struct {
	replaceableClient
	id         types.FirmID
	config     client.Config
	accountIDs []types.AccountID
	// lastAcknowledged is a submission of the firm, through any client.
	lastAcknowledged atomic.Pointer[Submission]
	// failedReads is guarded by the mutex of Recorder.
	failedReads []targetRead
}

// replaceableClient keeps its previous client open, so that rows are in flight across each replacement.
type replaceableClient struct {
	mutex             sync.RWMutex
	current, previous *client.Client
}

func (r *replaceableClient) getClient() *client.Client {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.current
}

// Submit is client.Client.Submit on the current client.
func (r *replaceableClient) Submit(ctx context.Context, rows []client.Transfer, done func([]client.Result)) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.current.Submit(ctx, rows, done)
}

func (r *replaceableClient) replaceClient(config client.Config, options client.Options) error {
	next, err := client.New(config, options)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	expired := r.previous
	r.previous, r.current = r.current, next
	r.mutex.Unlock()
	return closeClients(expired)
}

func closeClients(clients ...*client.Client) (err error) {
	for _, c := range clients {
		if c != nil {
			err = errors.Join(err, c.Close())
		}
	}
	return err
}

// newClientFaults returns a value that the caller must close, even with an error.
func newClientFaults(r *Recorder) (*clientFaults, error) {
	random, genesis := rand.New(rand.NewPCG(r.options.Seed, 2<<32)), r.cluster.Genesis
	f := &clientFaults{
		Recorder: r, falsifier: apiproxy.NewFalsifier(r.options.Seed), faultyFirm: r.cluster.Nodes[random.IntN(len(r.cluster.Nodes))].Firm,
	}
	f.uncheckedOperations = make(chan uncheckedOperation, maxUncheckedBatches)
	f.proxies, f.chainID = apiproxy.NewGroup(f.transport), genesis.GetChainID()
	if index := slices.IndexFunc(r.record.Accounts, func(account Account) bool { return genesis.Firms[account.Firm].Name == f.faultyFirm }); index >= 0 {
		f.faultyAccountID = r.record.Accounts[index].ID
	}
	for _, index := range random.Perm(len(genesis.Firms)) {
		id := types.FirmID(index)
		isIndexed := slices.ContainsFunc(r.cluster.Nodes, func(node devnet.Node) bool { return node.Firm == f.faultyFirm && r.isIndexedBy(node, id) })
		if isIndexed && genesis.Firms[id].Name != f.faultyFirm && len(f.targets) < maxTargetFirmCount {
			if err := f.addTarget(id); err != nil {
				return f, err
			}
		}
	}
	if len(f.targets) == 0 || len(genesis.Firms) < minFirmCount {
		return f, fmt.Errorf("client faults need at least %d firms, and one with accounts that firm %s indexes", minFirmCount, f.faultyFirm)
	}
	return f, nil
}

func (f *clientFaults) addTarget(id types.FirmID) (err error) {
	target, name := &targetFirm{id: id, config: f.clientConfig}, f.cluster.Genesis.Firms[id].Name
	for _, account := range f.record.Accounts {
		if account.Firm == id {
			target.accountIDs = append(target.accountIDs, account.ID)
		}
	}
	if len(target.accountIDs) == 0 {
		return nil
	}
	target.config.Keys, target.config.Endpoints = []client.FirmKey{f.getKey(name)}, nil
	f.proxies.AddKey(target.config.Keys[0].PrivateKey)
	phase := len(f.targets)
	delayOwnNode := apiproxy.NewDelay(func() time.Duration { return ownDelays[(phase+int(f.GetOffset()/ownDelayPeriod))%len(ownDelays)] })
	middlewares := map[string]apiproxy.Middleware{name: delayOwnNode, f.faultyFirm: f.falsifier.WrapProxy}
	for _, node := range f.cluster.Nodes {
		endpoint := newTrustedEndpoint(node)
		middleware := middlewares[node.Firm]
		if middleware == nil && f.isIndexedBy(node, id) {
			middleware = apiproxy.NewDelay(func() time.Duration { return honestIndexDelay })
		}
		if middleware != nil {
			if endpoint.URL, err = f.proxies.StartProxy(endpoint.URL, middleware); err != nil {
				return err
			}
		}
		target.config.Endpoints = append(target.config.Endpoints, endpoint)
	}
	f.targets = append(f.targets, target)
	return target.replaceClient(target.config, client.Options{MaxPending: maxPendingRows, MaxBatch: f.options.MaxBatch})
}

func newTrustedEndpoint(node devnet.Node) client.Endpoint {
	return client.Endpoint{URL: node.GetAPIURL(), Firm: node.Firm, TrustedBy: []string{client.AnyFirm}}
}

func (f *clientFaults) getClientLifetime() time.Duration {
	return clientLifetimeIntervals * f.cluster.Genesis.Parameters.GetBlockInterval()
}

// findTarget returns the target that signs all of rows, or nil.
func (f *clientFaults) findTarget(rows []Row) *targetFirm {
	for _, target := range f.targets {
		if !slices.ContainsFunc(rows, func(row Row) bool { return row.Firm != target.id }) {
			return target
		}
	}
	return nil
}

// runUntilCanceled replaces clients, rotates keys, reads through the targets and sends noise until ctx ends.
func (f *clientFaults) runUntilCanceled(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	streamCount := uint64(0)
	startLoop := func(interval time.Duration, runOnce func(*rand.Rand) error) {
		streamCount++
		random := rand.New(rand.NewPCG(f.options.Seed, 2<<32+streamCount))
		group.Go(func() error {
			for wait.ForDelay(ctx, interval) == nil {
				if err := runOnce(random); err != nil && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	startLoop(uncheckedInterval, func(random *rand.Rand) error { f.startUncheckedCall(ctx, random); return nil })
	for _, target := range f.targets {
		startLoop(f.getClientLifetime(), func(random *rand.Rand) error { return f.rotateKey(ctx, target, random) })
		for range targetReaderCount {
			startLoop(targetReadInterval, func(random *rand.Rand) error { f.readAsTarget(ctx, target, random); return nil })
		}
	}
	for range noisyCallerCount {
		startLoop(noiseInterval, func(random *rand.Rand) error { return f.sendNoise(ctx, random) })
	}
	return group.Wait()
}

// rotateKey adds a key, switches to a client with it, and revokes the last added key while its client has rows in flight.
func (f *clientFaults) rotateKey(ctx context.Context, target *targetFirm, random *rand.Rand) error {
	var seed crypto.Seed
	cryptorand.Read(seed[:])
	previous := target.config.Keys[0]
	next := client.FirmKey{Firm: previous.Firm, PrivateKey: crypto.NewEd25519PrivateKey(seed)}
	if err := f.setRoles(ctx, next, types.RoleSubmit|types.RoleRead); err != nil {
		return err
	}
	f.proxies.AddKey(next.PrivateKey)
	target.config.Keys = []client.FirmKey{next}
	err := target.replaceClient(f.drawConfig(target, random), client.Options{MaxPending: maxPendingRows, MaxBatch: f.options.MaxBatch})
	if err != nil || previous.PrivateKey == f.getKey(previous.Firm).PrivateKey { // The other clients use the devnet's key.
		return err
	}
	if err = f.setRoles(ctx, previous, 0); err == nil {
		f.addFaultCount("key_rotations", 1)
	}
	return err
}

// drawConfig mostly trusts only the target, the faulty firm and honest indexing firms that just meet the witness rule, which
// is the least with which the faulty firm must not block the client. Nodes without the index remain as entry nodes that cannot stop a repeat.
func (f *clientFaults) drawConfig(target *targetFirm, random *rand.Rand) client.Config {
	config, honestFirms, rule := target.config, []string(nil), types.NewWitnessRule(f.cluster.Genesis.Validators, nil)
	if random.IntN(4) == 0 {
		return config
	}
	config.Endpoints = nil
	for _, index := range random.Perm(len(f.cluster.Nodes)) {
		node, endpoint := f.cluster.Nodes[index], target.config.Endpoints[index]
		switch {
		case node.Firm == f.faultyFirm || node.Firm == config.Keys[0].Firm:
		case !f.isIndexedBy(node, target.id):
			endpoint.TrustedBy = nil
		case rule.IsMetBy(honestFirms, client.DefaultMinOtherFirms):
			continue
		default:
			honestFirms = append(honestFirms, node.Firm)
		}
		config.Endpoints = append(config.Endpoints, endpoint)
	}
	return config
}

func (f *clientFaults) setRoles(ctx context.Context, key client.FirmKey, roles types.Roles) error {
	publicKey := key.PrivateKey.GetPublicKey()
	reference := fmt.Sprintf("roles-%d-%x", roles, publicKey[:16])
	for {
		result, err := f.clients[1].ExecuteAction(ctx, key.Firm, reference, &action.SetKeys{Keys: []types.FirmKey{{PublicKey: publicKey, Roles: roles}}})
		if err == nil && result.HasReceipt() && result.GetOutcome().Status.IsAccepted() {
			return nil
		}
		if err != nil || result.HasReceipt() || wait.ForDelay(ctx, targetReadInterval) != nil {
			return errors.Join(fmt.Errorf("action %s of firm %s has the status %q", reference, key.Firm, result.Status), err, result.Err)
		}
	}
}

func (f *clientFaults) close() (err error) {
	if f.uncheckedCalls.Wait(); f.uncheckedError.Load() != nil {
		err = *f.uncheckedError.Load()
	}
	for _, target := range f.targets {
		err = errors.Join(err, closeClients(target.current, target.previous))
	}
	err = errors.Join(err, f.proxies.Close())
	f.record.FalsifiedFields = f.falsifier.GetChangeCounts()
	return err
}
