package blackbox

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// Every uncheckedInterval, up to maxUncheckedBatches operations are sent without a reference check.
	uncheckedInterval   = 50 * time.Millisecond
	maxUncheckedBatches = 256
)

// submitAgainUnchecked returns submit, followed by an unchecked resend of each operation that turns out to be a repeat
// or a conflict. Only the entry node's check then keeps a row that has left the reference window from paying again.
func (f *clientFaults) submitAgainUnchecked(submit submitter) submitter {
	return func(ctx context.Context, transfers []client.Transfer, done func([]client.Result)) error {
		return submit(ctx, transfers, func(results []client.Result) {
			if results[0].IsRepeat || errors.Is(results[0].Err, client.ErrReferenceUsed) {
				select {
				case f.uncheckedOperations <- transfers:
				default:
				}
			}
			done(results)
		})
	}
}

// sendUncheckedBatches sends the queued operations to a random node. The checker finds any that executes.
func (f *clientFaults) sendUncheckedBatches(ctx context.Context, random *rand.Rand) error {
	request := &zuvarov1.SubmitBatchesRequest{OmitFirstOutcomeProofs: true}
	for range len(f.uncheckedOperations) {
		batch, err := f.signOperation(<-f.uncheckedOperations)
		if err != nil {
			return err
		}
		request.Batches = append(request.Batches, batch.Bytes)
	}
	if len(request.Batches) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	node := f.cluster.Nodes[random.IntN(len(f.cluster.Nodes))]
	ledger := zuvarov1connect.NewLedgerServiceClient(&http.Client{Transport: f.transport}, node.GetAPIURL())
	if stream, err := ledger.SubmitBatches(ctx, connect.NewRequest(request)); err == nil { // The node may be down.
		for stream.Receive() {
			f.addFaultCount("unchecked_submissions", len(stream.Msg().GetResults()))
		}
		_ = stream.Close()
	}
	return nil
}

// signOperation signs a transfer or a group with the acknowledged height, as if that had been checked.
func (f *clientFaults) signOperation(transfers []client.Transfer) (*types.Batch, error) {
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: f.GetAcknowledgedHeight()}
	var keys []*crypto.Ed25519PrivateKey
	for _, transfer := range transfers {
		id, _ := f.cluster.Genesis.FindFirm(transfer.Firm)
		key := f.getKey(transfer.Firm).PrivateKey
		if !slices.Contains(keys, key) {
			keys, body.Signers = append(keys, key), append(body.Signers, types.Signer{Firm: id, Key: key.GetPublicKey()})
		}
		if body.Transfers = append(body.Transfers, transfer.Transfer); len(transfers) > 1 {
			body.Kind, body.RowSigners = types.GroupBatch, append(body.RowSigners, uint8(slices.Index(keys, key)))
		}
	}
	return body.Sign(f.chainID, keys...)
}
