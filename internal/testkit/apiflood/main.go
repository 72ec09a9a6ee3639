// Command apiflood sends valid calls that pay nothing to the nodes of a devnet, as fast as they are answered or refused.
// Each firm calls its own nodes and obeys no retry delay. It prints the answered calls a second.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	rpc "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// workerCount calls of each procedure are open at each node.
	workerCount = 32
	// The calls name each firm's first executedRowCount rows of the workload, which must have been executed.
	executedRowCount = 50
)

type callFunc func(context.Context) error

func main() {
	devnetDirectory := flag.String("devnet", "", "directory of a running devnet without TLS")
	workloadDirectory := flag.String("workload", "", "directory of the workload that it executes, without groups or failures")
	kind := flag.String("kind", "status", "status, rerun or read")
	duration := flag.Duration("duration", 10*time.Second, "length of the flood")
	flag.Parse()
	if err := floodDevnet(*devnetDirectory, *workloadDirectory, *kind, *duration); err != nil {
		log.Fatal(err)
	}
}

func floodDevnet(devnetDirectory, workloadDirectory, kind string, duration time.Duration) error {
	cluster, err := devnet.Open(devnetDirectory, devnet.LaunchOptions{})
	if err != nil {
		return err
	}
	rowsByFirm, err := readFirstRows(workloadDirectory, len(cluster.Genesis.Firms))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var calls []callFunc
	for firm := range cluster.Genesis.Firms {
		for _, node := range cluster.Nodes {
			if node.Firm == cluster.Genesis.Firms[firm].Name {
				nodeCalls, err := newCalls(ctx, cluster, node, types.FirmID(firm), rowsByFirm[node.Firm], kind)
				if err != nil {
					return fmt.Errorf("%s: %w", node.Name, err)
				}
				calls = append(calls, nodeCalls...)
			}
		}
	}
	var workers sync.WaitGroup
	answerCounts, lastErrors := make([]atomic.Int64, len(calls)), make([]atomic.Pointer[error], len(calls))
	for worker := range workerCount * len(calls) {
		workers.Go(func() {
			for index := worker % len(calls); ctx.Err() == nil; {
				if err := calls[index](ctx); err == nil {
					answerCounts[index].Add(1)
				} else if ctx.Err() == nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
					lastErrors[index].Store(&err)
				}
			}
		})
	}
	workers.Wait()
	var answerCount int64
	for index := range calls {
		if cause := lastErrors[index].Load(); answerCounts[index].Load() == 0 && cause != nil {
			return fmt.Errorf("call %d was never answered: %w", index, *cause)
		}
		answerCount += answerCounts[index].Load()
	}
	_, err = fmt.Fprintf(os.Stdout, "%.0f\n", float64(answerCount)/duration.Seconds())
	return err
}

// readFirstRows returns the first executedRowCount rows of each of firmCount firms.
func readFirstRows(workloadDirectory string, firmCount int) (map[string][]types.Transfer, error) {
	accounts, err := tablefile.ReadFile(filepath.Join(workloadDirectory, bench.AccountsFileName), tablefile.Options{}, tablefile.ReadAccounts)
	if err != nil {
		return nil, err
	}
	firms, rowsByFirm, missingCount := map[types.AccountID]string{}, map[string][]types.Transfer{}, firmCount*executedRowCount
	for _, account := range accounts {
		firms[account.ID] = account.Firm
	}
	_, err = tablefile.ReadFile(filepath.Join(workloadDirectory, bench.TransfersFileName), tablefile.Options{},
		func(input io.Reader, options tablefile.Options) (tablefile.Layout, error) {
			return tablefile.ScanTransfers(input, options, func(row tablefile.TransferRow) error {
				if firm := firms[row.Debit]; len(rowsByFirm[firm]) < executedRowCount {
					rowsByFirm[firm], missingCount = append(rowsByFirm[firm], row.Transfer), missingCount-1
				}
				if missingCount == 0 {
					return io.EOF
				}
				return nil
			})
		})
	if missingCount > 0 {
		return nil, errors.Join(err, fmt.Errorf("the workload lacks %d rows, expected %d of each firm", missingCount, executedRowCount))
	}
	return rowsByFirm, nil
}

// newCalls returns the calls of kind from firm to node.
func newCalls(ctx context.Context, cluster *devnet.Devnet, node devnet.Node, firm types.FirmID, rows []types.Transfer, kind string) ([]callFunc, error) {
	key, err := keyfile.ReadEd25519(filepath.Join(cluster.Directory, "keys", node.Firm+".key"))
	if err != nil {
		return nil, err
	}
	chainID := cluster.Genesis.GetChainID()
	token, err := credential.SignToken(key, credential.Claims{
		ChainID: chainID, Firm: node.Firm, Audience: node.APIAddress, ExpiresAt: time.Now().Add(credential.RecommendedLifetime),
	})
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	httpClient, url, header := &http.Client{Transport: transport}, node.GetAPIURL(), credential.FormatHeader(token)
	ledger, chain, query := rpc.NewLedgerServiceClient(httpClient, url), rpc.NewChainServiceClient(httpClient, url), rpc.NewQueryServiceClient(httpClient, url)
	status, err := chain.GetStatus(ctx, connect.NewRequest(new(zuvarov1.GetStatusRequest)))
	for connect.CodeOf(err) == connect.CodeResourceExhausted { // An earlier flood may still hold the lane.
		status, err = chain.GetStatus(ctx, connect.NewRequest(new(zuvarov1.GetStatusRequest)))
	}
	if err != nil {
		return nil, err
	}
	check, accounts := &zuvarov1.CheckReferencesRequest{Firm: node.Firm}, &zuvarov1.GetAccountsRequest{IncludeProof: true}
	for _, row := range rows {
		check.References, accounts.Ids = append(check.References, row.Reference), append(accounts.Ids, uint64(row.Debit))
	}
	switch kind {
	case "status":
		return []callFunc{
			newCall(chain.GetStatus, "", new(zuvarov1.GetStatusRequest)), newCall(chain.GetStatus, header, new(zuvarov1.GetStatusRequest)),
			newCall(ledger.GetTransfer, header, &zuvarov1.GetTransferRequest{Firm: node.Firm, Reference: rows[0].Reference}),
		}, nil
	case "rerun":
		body := types.BatchBody{
			Kind: types.TransferBatch, CheckedHeight: types.Height(status.Msg.Height), Signers: []types.Signer{{Firm: firm, Key: key.GetPublicKey()}}, Transfers: rows,
		}
		batch, err := body.Sign(chainID, key)
		if err != nil {
			return nil, err
		}
		return []callFunc{newCall(ledger.CheckReferences, header, check), newCall(ledger.SubmitBatch, header, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes})}, nil
	case "read":
		return []callFunc{
			newCall(ledger.GetAccounts, header, accounts), newCall(query.GetStatement, header, &zuvarov1.GetStatementRequest{Id: accounts.Ids[0]}),
			newCall(query.ReadFeed, header, &zuvarov1.ReadFeedRequest{Firm: node.Firm, IncludeProofs: true}),
		}, nil
	}
	return nil, fmt.Errorf("kind is %q, expected status, rerun or read", kind)
}

func newCall[Request, Response any](procedure func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	authorization string, message *Request,
) callFunc {
	return func(ctx context.Context) error {
		request := connect.NewRequest(message)
		request.Header().Set("Authorization", authorization)
		_, err := procedure(ctx, request)
		return err
	}
}
