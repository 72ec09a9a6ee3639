package blackbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// readsPerClient amortizes the verification of the genesis, which costs a pairing check a validator.
	readsPerClient = 12
	readTimeout    = 3 * time.Second
	// maxReadDuration exceeds the time that the SDK gives a silent node for a read of history.
	maxReadDuration = 15 * time.Second
	// maxReadDelay bounds a reader's wait for the acknowledgement of a new height.
	maxReadDelay     = 250 * time.Millisecond
	evidenceTimeout  = 20 * time.Second
	evidenceRequests = 8
)

// newNodeClient returns a client that knows only node and has verified nothing.
func (r *Recorder) newNodeClient(node devnet.Node) (*client.Client, error) {
	nodeConfig := r.clientConfig
	nodeConfig.Endpoints = []client.Endpoint{{URL: node.GetAPIURL(), IsOwn: true}}
	return client.New(nodeConfig, client.Options{Logger: slog.New(slog.DiscardHandler)})
}

// runReader reads from random nodes until ctx ends. It reads right after the first acknowledgement of a
// height, when a node is most likely to lag.
func (r *Recorder) runReader(ctx context.Context, readerIndex int) error {
	random := rand.New(rand.NewPCG(r.options.Seed, uint64(1+readerIndex)))
	for ctx.Err() == nil {
		node := r.cluster.Nodes[random.IntN(len(r.cluster.Nodes))]
		c, err := r.newNodeClient(node)
		if err != nil {
			return err
		}
		// During faults a node may refuse or ignore a read. One that refuses at once is
		// asked again, or else an outage would cost a new client for each read.
		for readCount, startTime := 0, time.Now(); readCount < readsPerClient && ctx.Err() == nil; readCount++ {
			select {
			case <-*r.heightAcknowledged.Load():
			case <-time.After(maxReadDelay):
			}
			if r.readOnce(ctx, c, node, random) != nil && time.Since(startTime) >= readTimeout {
				break
			}
		}
		if err := c.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recorder) readOnce(ctx context.Context, c *client.Client, node devnet.Node, random *rand.Rand) (err error) {
	target := r.lastAcknowledged.Load()
	if target == nil || random.IntN(4) == 0 {
		if target = r.lastSubmitted.Load(); target == nil {
			return nil
		}
	}
	row, read := target.Rows[0], Read{Validator: node.Name, Interval: Interval{Start: r.GetOffset()}}
	err = r.runRead(ctx, "a read of "+node.Name, readTimeout, func(ctx context.Context) error {
		if r.isIndexedBy(node, row.Firm) && random.IntN(2) == 0 {
			return r.lookUpRow(ctx, c, &read, row)
		}
		return readBalances(ctx, c, &read, row.Debit, r.record.Accounts[random.IntN(len(r.record.Accounts))].ID)
	})
	if err == nil {
		r.addRead(read)
	}
	return err
}

// endFaults declares that every node is ready, and stays so. From then on a failed read breaks a promise.
func (r *Recorder) endFaults() { r.haveFaultsEnded.Store(true) }

// runRead calls read. Before endFaults it has faultTimeout, and may fail.
func (r *Recorder) runRead(ctx context.Context, description string, faultTimeout time.Duration, read func(context.Context) error) error {
	if r.haveFaultsEnded.Load() {
		return r.requireAnswer(ctx, description, read)
	}
	ctx, cancel := context.WithTimeout(ctx, faultTimeout)
	defer cancel()
	return read(ctx)
}

// requireAnswer calls read once, and records its failure. It ignores the end of ctx, which would hide a delayed answer.
func (r *Recorder) requireAnswer(ctx context.Context, description string, read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxReadDuration)
	defer cancel()
	start := r.GetOffset()
	err := read(ctx)
	duration := r.GetOffset() - start
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts := r.record.FaultCounts
	counts["required_reads"]++
	if counts["max_required_read_ms"] = max(counts["max_required_read_ms"], int(duration.Milliseconds())); err != nil {
		r.record.UnansweredReads = append(r.record.UnansweredReads, fmt.Sprintf("%s at %v failed after %v: %v", description, start, duration, err))
	}
	return err
}

func (r *Recorder) isIndexedBy(node devnet.Node, firm types.FirmID) bool {
	genesis := r.cluster.Genesis
	nodeFirm, _ := genesis.FindFirm(node.Firm)
	return genesis.Validators.GetIndexNode(&types.Validator{Name: node.Name, Firm: node.Firm}, nodeFirm).IsAssigned(firm)
}

func (r *Recorder) lookUpRow(ctx context.Context, c *client.Client, read *Read, row Row) error {
	result, err := c.GetTransfer(ctx, r.cluster.Genesis.Firms[row.Firm].Name, r.record.getReference(row))
	if read.ReferenceNumber, read.Spelling, read.Answer = row.ReferenceNumber, row.Spelling, newAnswer(&result); errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

// addRead records a read that ends now.
func (r *Recorder) addRead(read Read) {
	read.End = r.GetOffset()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Reads = append(r.record.Reads, read)
}

// readBalances calls the API directly, because the SDK would hide an answer below a height that it has seen.
func readBalances(ctx context.Context, c *client.Client, read *Read, firstID, secondID types.AccountID) error {
	response, err := client.RunAuthorizedRead(ctx, c, 0, &zuvarov1.GetAccountsRequest{Ids: []uint64{uint64(firstID), uint64(secondID)}},
		func(ctx context.Context, services client.Services, call *connect.Request[zuvarov1.GetAccountsRequest]) (*connect.Response[zuvarov1.GetAccountsResponse], error) {
			return services.Ledger.GetAccounts(ctx, call)
		})
	if err != nil {
		return err
	}
	read.Height, read.AccountIDs = types.Height(response.Msg.GetHeight()), []types.AccountID{firstID, secondID}
	for _, account := range response.Msg.GetAccounts() {
		read.Balances = append(read.Balances, types.Amount(account.GetBalanceMinorUnits()))
	}
	return nil
}

func (r *Recorder) readAllBalances(ctx context.Context) ([]types.Amount, error) {
	ids := make([]types.AccountID, len(r.record.Accounts))
	for index, account := range r.record.Accounts {
		ids[index] = account.ID
	}
	accounts, err := r.clients[1].GetAccounts(ctx, ids)
	if err != nil {
		return nil, err
	}
	balances := make([]types.Amount, len(accounts))
	for index, account := range accounts {
		balances[index] = account.Balance
	}
	return balances, nil
}

// listEvidence records the evidence of every validator that answers.
func (r *Recorder) listEvidence(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(evidenceRequests)
	for _, node := range r.cluster.Nodes {
		group.Go(func() error {
			c, err := r.newNodeClient(node)
			if err != nil {
				return err
			}
			defer c.Close()
			ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
			defer cancel()
			cases, err := client.RunRead(ctx, c, func(ctx context.Context, services client.Services) ([]*zuvarov1.EvidenceCase, error) {
				return services.ListEvidence(ctx)
			})
			if err != nil {
				return err
			}
			list := EvidenceList{Validator: node.Name}
			for _, found := range cases {
				list.Offenses = appendListedOffenses(list.Offenses, found)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.record.EvidenceLists = append(r.record.EvidenceLists, list)
			return nil
		})
	}
	_ = group.Wait() // Check reports a record with too few lists.
}

func appendListedOffenses(offenses []Offense, listed *zuvarov1.EvidenceCase) []Offense {
	offense := Offense{Height: types.Height(listed.GetHeight()), Class: listed.GetClass()}
	if len(listed.GetCulprits()) == 0 {
		return append(offenses, offense)
	}
	for _, culprit := range listed.GetCulprits() {
		offense.Validator = culprit.GetValidator()
		offenses = append(offenses, offense)
	}
	return offenses
}
