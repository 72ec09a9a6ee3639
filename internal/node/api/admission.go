package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/bundler"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// errQueueFull suggests the mean time to the next commit, which frees space.
var errQueueFull = &apiError{code: codeOverloaded, message: bundler.ErrQueueFull.Error(), retryDelay: 500 * time.Millisecond}

// A call is prepared in chunks of at most maxChunkBatches, which end once they have maxChunkBytes. That keeps most of
// the gain of batch verification, and lets small calls pass between the chunks of a large one.
const (
	maxChunkBatches = 256
	maxChunkBytes   = 256 << 10
)

// The memory of a decoded batch and of each row, with the first use of its reference.
const (
	submittedBatchBytes = 512
	submittedRowBytes   = 128
)

// prepareBatches does the expensive part of admission for all batches before the first enters the mempool. Otherwise
// the first would commit meanwhile, and their blocks would have to be read back from the store.
func (c *submission) prepareBatches(ctx context.Context, encodedBatches [][]byte) error {
	if err := getCall(ctx).chargeMemory(len(encodedBatches) * submittedBatchBytes); err != nil {
		return err
	}
	batches := make([]submittedBatch, len(encodedBatches))
	for index := range batches {
		batches[index].requestIndex, c.open = index, append(c.open, &batches[index])
	}
	for first, end := 0, 0; first < len(batches); first = end {
		for size := 0; end < min(len(batches), first+maxChunkBatches) && size < maxChunkBytes; end++ {
			size += len(encodedBatches[end])
		}
		if err := c.prepareChunk(ctx, c.open[first:end], encodedBatches[first:end]); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(c.open, c.mayBeNew) {
		return nil
	}
	return getCall(ctx).continueAsRead(ctx)
}

// mayBeNew is false for a batch that is known to have expired, or to repeat only rows of an earlier block.
func (c *submission) mayBeNew(batch *submittedBatch) bool {
	if batch.isDecided() || batch.check.isStarted {
		return batch.isDecided() || len(batch.check.uses) < batch.GetRowCount()
	}
	// A client that fails over to this node awaits the receipts of the latest blocks.
	if position, isCommitted := c.State.FindBatch(batch.ID); isCommitted {
		return position.Height+maxAwaitedLag > c.History.GetHeight()
	}
	return !errors.Is(c.State.CheckBatch(batch.Batch), chain.ErrBatchExpired)
}

func (c *submission) prepareChunk(ctx context.Context, chunk []*submittedBatch, encodedBatches [][]byte) error {
	if err := getCall(ctx).renewTurn(ctx); err != nil {
		return err
	}
	rowCount := 0
	for index, batch := range chunk {
		if batch.Batch, batch.err = c.decodeAndReserveBatch(encodedBatches[index]); batch.err == nil {
			rowCount += batch.GetRowCount()
		}
	}
	if err := getCall(ctx).chargeMemory(rowCount * submittedRowBytes); err != nil {
		return err
	}
	c.verifySignatures(slices.DeleteFunc(slices.Clone(chunk), (*submittedBatch).isDecided))
	c.startReferenceChecks(ctx, chunk)
	return nil
}

// decodeAndReserveBatch refuses the excess of a firm before it costs a signature check, a lookup or an attestation.
func (c *submission) decodeAndReserveBatch(encoded []byte) (*types.Batch, error) {
	if len(encoded) > types.MaxBatchBytes {
		return nil, newError(codeLimitExceeded, "batch has %d bytes, the limit is %d", len(encoded), types.MaxBatchBytes)
	}
	batch, err := types.DecodeBatch(encoded)
	if err == nil && len(batch.Attestations) > 0 { // It was copied from a block of protocol 3.
		batch, err = batch.WithAttestations()
	}
	if err != nil {
		return nil, newError(codeMalformedBatch, "%v", err)
	}
	// A watched batch reserves space too, which bounds the signature checks of a connection.
	if _, isCommitted := c.State.FindBatch(batch.ID); !isCommitted && c.session.ReserveBatch(batch) != nil {
		return nil, errQueueFull
	}
	return batch, nil
}

// verifySignatures also covers committed batches: the signatures are what entitles a caller to the outcomes.
func (c *submission) verifySignatures(batches []*submittedBatch) {
	for _, index := range c.VerifyBatches(getDecodedBatches(batches)) {
		batches[index].err = newError(codeInvalidSignature, "a signature of batch %s does not verify for chain %s", batches[index].ID, c.chainID)
	}
	for _, batch := range batches {
		if signer := batch.Signers[0]; batch.err == nil {
			c.addWindowFirm(signer)
		}
	}
}

// addWindowFirm lets the caller see the window of a firm whose key has signed a batch or a credential of the call.
func (c *submission) addWindowFirm(signer types.Signer) {
	if !slices.Contains(c.windowFirms, signer.Firm) && c.State.GetKeyRoles(signer.Firm, signer.Key) != 0 {
		c.windowFirms = append(c.windowFirms, signer.Firm)
	}
}

// newResponse returns a message with the current windows, the batches that were checked since the last one, and no result.
func (c *submission) newResponse() *zuvarov1.SubmitBatchesResponse {
	usages, targetDelay := c.Bundler.GetUsages(c.windowFirms)
	response := &zuvarov1.SubmitBatchesResponse{TargetDelayMs: uint32(targetDelay.Milliseconds()), CheckedBatchIndexes: c.checkedIndexes}
	c.checkedIndexes = nil
	for index, usage := range usages {
		response.Windows = append(response.Windows, &zuvarov1.FirmWindow{
			FirmId: uint32(c.windowFirms[index]), LimitWork: uint64(usage.LimitWork), AdmittedWork: uint64(usage.AdmittedWork), QueuedWork: uint64(usage.QueuedWork),
		})
	}
	return response
}

func getDecodedBatches(batches []*submittedBatch) []*types.Batch {
	decoded := make([]*types.Batch, len(batches))
	for index, batch := range batches {
		decoded[index] = batch.Batch
	}
	return decoded
}

// admitBatch hands an admissible batch to the bundler once its references are known to be unused.
func (c *submission) admitBatch(ctx context.Context, batch *submittedBatch) error {
	if err := c.CheckReadiness(); err != nil {
		return newError(codeNodeBehind, "node is not ready: %v", err)
	}
	if protocol := c.State.GetView().Protocol; protocol < types.Protocol4 {
		return newError(codeNodeBehind, "the chain is in protocol %d, and this release admits batches only from protocol 4 on; retry after the upgrade", protocol)
	}
	if !batch.check.isStarted {
		c.checkReferences(ctx, batch)
	}
	if batch.check.openFirmCount > 0 {
		return nil
	}
	if err := c.getReferenceError(ctx, batch); err != nil {
		return err
	}
	if err := c.checkKeyGrants(batch.Batch); err != nil {
		return err
	}
	if c.requiresLocalCheck {
		if slices.ContainsFunc(batch.ListRowFirms(), func(firm types.FirmID) bool { return !slices.Contains(batch.check.locallyCheckedFirms, firm) }) {
			return newError(codeNodeBehind, "requires_local_check is set, but this node's index does not cover every firm of the batch up to height %d", batch.CheckedHeight)
		}
		c.checkedIndexes = append(c.checkedIndexes, uint32(batch.requestIndex))
	}
	var err error
	batch.ticket, batch.ownsTicket, err = c.session.SubmitBatch(batch.Batch, batch.check.locallyCheckedFirms)
	return err
}

func (c *submission) convertAttestationError(batch *submittedBatch, err *bundler.AttestationError) error {
	if errors.Is(err, bundler.ErrReferenceUsed) {
		return newError(codeReferenceUsed, "the nodes that index firm %q find a reference of the batch, or a lookalike, used up to "+
			"the checked height %d or on an earlier chain; this node submitted no row", c.getFirmName(err.Firm), batch.CheckedHeight)
	}
	return newError(codeNodeBehind, "this node got no attestation of the references of firm %q, and submitted no row: %v; "+
		"retry, or use another node", c.getFirmName(err.Firm), err.Cause)
}
