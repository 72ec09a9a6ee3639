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

// prepareBatches does the expensive part of admission for all batches before the first enters the mempool. Otherwise
// the first would commit meanwhile, and their blocks would have to be read back from the store.
func (c *submission) prepareBatches(ctx context.Context, encodedBatches [][]byte) error {
	batches := make([]submittedBatch, len(encodedBatches))
	for index := range batches {
		batches[index].requestIndex, c.open = index, append(c.open, &batches[index])
	}
	for first, end := 0, 0; first < len(batches); first = end {
		for size := 0; end < min(len(batches), first+maxChunkBatches) && size < maxChunkBytes; end++ {
			size += len(encodedBatches[end])
		}
		err := c.admissionQueue.runWork(ctx, func() error { return c.prepareChunk(ctx, c.open[first:end], encodedBatches[first:end]) })
		if err != nil && first == 0 {
			return err
		} else if err != nil {
			for _, batch := range c.open[first:] {
				batch.err = err
			}
			break
		}
	}
	return nil
}

func (c *submission) prepareChunk(ctx context.Context, chunk []*submittedBatch, encodedBatches [][]byte) error {
	for index, batch := range chunk {
		var err error
		if encoded := encodedBatches[index]; len(encoded) > types.MaxBatchBytes {
			batch.err = newError(codeLimitExceeded, "batch has %d bytes, the limit is %d", len(encoded), types.MaxBatchBytes)
		} else if batch.Batch, err = types.DecodeBatch(encoded); err != nil {
			batch.err = newError(codeMalformedBatch, "%v", err)
		}
	}
	if err := c.verifySignatures(ctx, slices.DeleteFunc(slices.Clone(chunk), (*submittedBatch).isDecided)); err != nil {
		return err
	}
	c.lookUpAdmissibleBatches(ctx, chunk)
	return nil
}

// verifySignatures also covers committed batches: the signatures are what entitles a caller to the outcomes.
func (c *submission) verifySignatures(ctx context.Context, batches []*submittedBatch) error {
	if c.verificationSlots.Acquire(ctx, 1) != nil {
		return newError(codeOverloaded, "signature verification did not start within the timeout of the call")
	}
	defer c.verificationSlots.Release(1)
	for _, index := range types.VerifyBatches(c.chainID, getDecodedBatches(batches)) {
		batches[index].err = newError(codeInvalidSignature, "a signature of batch %s does not verify for chain %s", batches[index].ID, c.chainID)
	}
	return nil
}

func getDecodedBatches(batches []*submittedBatch) []*types.Batch {
	decoded := make([]*types.Batch, len(batches))
	for index, batch := range batches {
		decoded[index] = batch.Batch
	}
	return decoded
}

// lookUpAdmissibleBatches sets hasUnusedReferences with one index lookup for each firm instead of each batch.
func (c *submission) lookUpAdmissibleBatches(ctx context.Context, batches []*submittedBatch) {
	var admissible []*submittedBatch
	for _, batch := range batches {
		if !batch.isDecided() && !batch.hasUnusedReferences && c.State.CheckBatch(batch.Batch) == nil {
			admissible = append(admissible, batch)
		}
	}
	if len(admissible) == 0 || c.CheckReadiness() != nil {
		return
	}
	usesByBatch, _ := c.findFirstUses(ctx, nil, getDecodedBatches(admissible)...) // admitBatch repeats a failed lookup.
	for index, uses := range usesByBatch {
		admissible[index].hasUnusedReferences = !admissible[index].hasUncheckedUse(uses)
	}
}

// hasUncheckedUse reports whether the signers' reference check should have found the first of uses, which are ordered
// by height. Execution detects a use above the checked height. An earlier use could leave the reference window before
// the batch executes, and the transfer would be paid twice.
func (b *submittedBatch) hasUncheckedUse(uses []firstUse) bool {
	return len(uses) > 0 && uses[0].position.Height <= b.CheckedHeight
}

// admitBatch hands an admissible batch to the mempool, unless its signers skipped the reference check.
func (c *submission) admitBatch(ctx context.Context, batch *submittedBatch) error {
	if err := c.CheckReadiness(); err != nil {
		return newError(codeNodeBehind, "node is not ready: %v", err)
	}
	if !batch.hasUnusedReferences {
		usesByBatch, err := c.findFirstUses(ctx, nil, batch.Batch)
		if err != nil {
			return err
		}
		if uses := usesByBatch[0]; batch.hasUncheckedUse(uses) {
			c.proveFirstUses(ctx, batch, uses)
			return newError(codeReferenceUsed, "reference %q of row %d was used at height %d, not above the checked height %d; "+
				"%d of %d rows are affected, and this node submitted none", batch.GetRowReference(uses[0].row), uses[0].row,
				uses[0].position.Height, batch.CheckedHeight, len(uses), batch.GetRowCount())
		}
		batch.hasUnusedReferences = true
	}
	err := c.Dependencies.SubmitBatch(batch.Batch)
	batch.isAdmitted = err == nil
	return err
}
