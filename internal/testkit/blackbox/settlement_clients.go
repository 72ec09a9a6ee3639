package blackbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/apiproxy"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/settlementload"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// settlementRateDivisor relates the operations of settlement to RecordOptions.Rate.
	settlementRateDivisor       = 4
	settlementLifetimeIntervals = 20
	// maxActiveOperations keeps a starved recorder from building a backlog that outlasts the drain timeout.
	maxActiveOperations = 256
	// secondKeyTimeoutIntervals bounds the wait for an action of a key that may have no role.
	secondKeyTimeoutIntervals = 10
)

// settlementClients run the operations of settlementload. The answers of one firm's nodes reach the other firms falsified.
type settlementClients struct {
	*Recorder
	accounts  []types.Account
	anchor    *verify.Anchor
	proxies   *apiproxy.Group
	falsifier *apiproxy.Falsifier
	// firmClients and firmKeys are indexed by firm.
	firmClients []*client.Client
	firmKeys    []client.FirmKey
	// operations counts the calls that wait for a result or an end.
	operations sync.WaitGroup
	// submittedKeys, like the record, is guarded by the mutex of Recorder.
	submittedKeys []ledgermodel.Key
}

// newSettlementClients returns a value that the caller must close, even with an error.
func newSettlementClients(r *Recorder, accounts []types.Account) (s *settlementClients, err error) {
	s = &settlementClients{Recorder: r, accounts: accounts, proxies: apiproxy.NewGroup(r.transport), falsifier: apiproxy.NewFalsifier(r.options.Seed)}
	slices.Reverse(s.accounts) // The first account's firm is the clearing house, and a member is to own account 0.
	if s.anchor, err = verify.NewGenesisAnchor(r.cluster.Genesis, verify.NewCachingScheme(types.BLSScheme{})); err != nil {
		return s, err
	}
	faultyFirm := r.cluster.Nodes[r.options.Seed%uint64(len(r.cluster.Nodes))].Firm
	for _, firm := range r.cluster.Genesis.Firms {
		config := r.clientConfig
		config.Keys, config.Endpoints = []client.FirmKey{r.getKey(firm.Name)}, nil
		s.proxies.AddKey(config.Keys[0].PrivateKey)
		for _, node := range r.cluster.Nodes {
			endpoint := newTrustedEndpoint(node)
			if node.Firm == faultyFirm && firm.Name != faultyFirm {
				if endpoint.URL, err = s.proxies.StartProxy(endpoint.URL, s.falsifier.WrapProxy); err != nil {
					return s, err
				}
			}
			config.Endpoints = append(config.Endpoints, endpoint)
		}
		c, err := client.New(config, client.Options{Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			return s, err
		}
		s.firmClients, s.firmKeys = append(s.firmClients, c), append(s.firmKeys, config.Keys[0])
	}
	return s, nil
}

func (s *settlementClients) close() error {
	err := errors.Join(closeClients(s.firmClients...), s.proxies.Close())
	s.record.FalsifiedFields = s.falsifier.GetChangeCounts()
	return err
}

func (s *settlementClients) getSigningKey(signer settlementload.Signer) *crypto.Ed25519PrivateKey {
	if signer.IsSecond {
		return crypto.NewEd25519PrivateKey(crypto.Seed(crypto.HashBytes(fmt.Append(nil, "second key of firm ", signer.Firm))))
	}
	return s.firmKeys[signer.Firm].PrivateKey
}

// run submits and reads until stop is closed, and then waits until every instruction has ended and all feeds are complete.
func (s *settlementClients) run(ctx context.Context, stop <-chan struct{}) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isDrained, readerErrors := make(chan struct{}), make([]error, len(s.firmClients))
	var readers sync.WaitGroup
	var activeCount atomic.Int64
	for index := range s.firmClients {
		readers.Go(func() { s.readRandomly(ctx, types.FirmID(index), isDrained) })
		readers.Go(func() { readerErrors[index] = s.readListings(ctx, types.FirmID(index), isDrained) })
	}
	generator := settlementload.NewGenerator(settlementload.Options{
		Accounts: s.accounts, ReferencePrefix: settlementPrefix, GetKey: s.getSigningKey, AllowsCosigning: true,
		Lifetime: types.Time(settlementLifetimeIntervals * s.cluster.Genesis.Parameters.BlockIntervalMs),
	}, rand.New(rand.NewPCG(s.options.Seed, 3<<32)))
	for gap := time.Duration(float64(time.Second) * settlementRateDivisor / s.options.Rate); !isClosed(stop) && wait.ForDelay(ctx, gap) == nil; {
		if activeCount.Load() >= maxActiveOperations {
			s.addFaultCount("settlement_operations_skipped", 1)
			continue
		}
		operation := generator.Draw(types.Time(time.Now().UnixMilli()))
		activeCount.Add(1)
		s.operations.Go(func() { s.runOperation(ctx, operation); activeCount.Add(-1) })
	}
	defer time.AfterFunc(s.options.DrainTimeout, cancel).Stop() // Check reports what is then unanswered.
	s.operations.Wait()
	close(isDrained)
	readers.Wait()
	return errors.Join(readerErrors...)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// runOperation submits operation until it has a result, and waits for the end of each open one.
func (s *settlementClients) runOperation(ctx context.Context, operation settlementload.Operation) {
	keys := []ledgermodel.Key{{Firm: operation.Signers[0].Firm, Reference: operation.Reference}}
	for index := 1; index < len(operation.Rows); index++ {
		keys = append(keys, ledgermodel.Key{Firm: operation.Signers[index].Firm, Reference: operation.Rows[index].Reference})
	}
	s.mutex.Lock()
	if s.submittedKeys = append(s.submittedKeys, keys...); operation.Action != nil {
		if post, isPost := operation.Action.(*action.PostInstruction); isPost && post.TradeID != "" {
			s.submittedKeys = append(s.submittedKeys, ledgermodel.Key{Firm: keys[0].Firm, Reference: types.GetTradeReference(post.Counterparty, post.TradeID)})
		}
	}
	s.mutex.Unlock()
	var results []client.Result
	for isFinal := false; !isFinal; {
		start := s.GetOffset()
		results = s.submitOperation(ctx, operation)
		for index := range results {
			s.addAnswer(SubmissionAnswer, keys[index], start, &results[index])
		}
		mayLackRole := operation.Action != nil && operation.Signers[0].IsSecond
		isFinal = results[0].Status != client.StatusUnknown || mayLackRole || wait.ForDelay(ctx, targetReadInterval) != nil
	}
	for index, key := range keys {
		if start, end := s.GetOffset(), results[index:index+1]; end[0].IsOpen() {
			_ = s.firmClients[key.Firm].WaitForEnds(ctx, end) // Check reports a result that is still open.
			s.addAnswer(EndAnswer, key, start, &end[0])
		}
	}
}

// submitOperation returns one result for each row. Rows are signed by the genesis keys, because a client has one key for each firm.
func (s *settlementClients) submitOperation(ctx context.Context, operation settlementload.Operation) (results []client.Result) {
	signer, err := operation.Signers[0], error(nil)
	c := s.firmClients[signer.Firm]
	if operation.Action == nil {
		transfers := make([]client.Transfer, len(operation.Rows))
		for index, row := range operation.Rows {
			if transfers[index] = (client.Transfer{Firm: s.firmKeys[operation.Signers[index].Firm].Firm, Transfer: row}); transfers[index].Firm != transfers[0].Firm {
				c = s.clients[1]
			}
		}
		results, err = c.Settle(ctx, transfers...)
	} else {
		if signer.IsSecond {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, secondKeyTimeoutIntervals*s.cluster.Genesis.Parameters.GetBlockInterval())
			defer cancel()
		}
		payload, _ := action.Encode(operation.Action) // An empty payload would get the status invalid_action.
		results = make([]client.Result, 1)
		results[0], err = c.SubmitAction(ctx, client.Action{
			Reference: operation.Reference, Payload: payload, Signers: []client.FirmKey{{Firm: s.firmKeys[signer.Firm].Firm, PrivateKey: s.getSigningKey(signer)}},
		})
	}
	if err != nil {
		return slices.Repeat([]client.Result{{Status: client.StatusUnknown, Err: err}}, len(operation.Signers))
	}
	return results
}

func (s *settlementClients) addAnswer(kind AnswerKind, key ledgermodel.Key, start time.Duration, result *client.Result) {
	answer := SettlementAnswer{Interval: Interval{start, s.GetOffset()}, Kind: kind, Key: key, Answer: newAnswer(result)}
	if result.HasReceipt() && kind == EndAnswer {
		file, _ := result.BuildReceiptFile() // After an error, the empty file is invalid.
		if verdict := verify.CheckProofs(s.anchor, file); verdict.Result != verify.Valid || verdict.Outcome == nil || verdict.Outcome.Status.String() != result.Status {
			answer.ReceiptError = string(verdict.EncodeJSON())
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record.Settlement.Answers = append(s.record.Settlement.Answers, answer)
}
