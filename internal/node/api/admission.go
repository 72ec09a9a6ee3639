package api

import (
	"context"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
	return nil
}

func (c *submission) prepareChunk(ctx context.Context, chunk []*submittedBatch, encodedBatches [][]byte) error {
	if err := getCall(ctx).renewTurn(ctx); err != nil {
		return err
	}
	rowCount := 0
	for index, batch := range chunk {
		var err error
		if encoded := encodedBatches[index]; len(encoded) > types.MaxBatchBytes {
			batch.err = newError(codeLimitExceeded, "batch has %d bytes, the limit is %d", len(encoded), types.MaxBatchBytes)
		} else if batch.Batch, err = types.DecodeBatch(encoded); err != nil {
			batch.err = newError(codeMalformedBatch, "%v", err)
		} else {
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

// verifySignatures also covers committed batches: the signatures are what entitles a caller to the outcomes.
func (c *submission) verifySignatures(batches []*submittedBatch) {
	for _, index := range c.VerifyBatches(getDecodedBatches(batches)) {
		batches[index].err = newError(codeInvalidSignature, "a signature of batch %s does not verify for chain %s", batches[index].ID, c.chainID)
	}
}

func getDecodedBatches(batches []*submittedBatch) []*types.Batch {
	decoded := make([]*types.Batch, len(batches))
	for index, batch := range batches {
		decoded[index] = batch.Batch
	}
	return decoded
}

// admitBatch hands an admissible batch to the mempool once its references are known to be unused, and attested.
func (c *submission) admitBatch(ctx context.Context, batch *submittedBatch) error {
	if err := c.CheckReadiness(); err != nil {
		return newError(codeNodeBehind, "node is not ready: %v", err)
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
	if isAttested, err := c.attestBatch(batch); !isAttested {
		return err
	}
	validators := c.State.GetView().Validators
	err := c.Dependencies.SubmitBatch(batch.Batch)
	if batch.isAdmitted = err == nil; batch.isAdmitted {
		batch.admissionValidators = validators
		batch.admittedAttestations = append(batch.admittedAttestations, batch.Attestations)
	}
	return err
}
