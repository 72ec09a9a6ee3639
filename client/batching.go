package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// One request carries at most this many batches, and one more batch once it has this many rows. The
// limits spread a large job over several entry nodes and cores.
const (
	maxRequestBatches = 128
	maxRequestRows    = 2048
)

// outgoingBatch is a batch on its way to a receipt.
type outgoingBatch struct {
	// entries is one group or action, or transfers of one firm.
	entries  []*entry
	rowCount int
	rowBytes int
	// data, firmID, lastHeight, the end of the window, and actionSummary, if the batch is an action, are set by signing.
	data          []byte
	firmID        types.FirmID
	lastHeight    types.Height
	actionSummary *types.ActionSummary
	// wasChecked says that this client found all references unused.
	wasChecked bool

	// The remaining fields belong to the delivery loop.
	isDone bool
	// attempt is the request that the batch relies on; without one, it is sent again at retryTime.
	attempt      *attempt
	retryTime    time.Time
	failureCount int
	// refusal is the latest permanent error, and refusalCount counts them among the failures.
	refusal      error
	refusalCount int
	// refusingNodes sent those errors, repeatingNodes the status repeated_batch, and expiringNodes BATCH_EXPIRED. Each holds a node once.
	refusingNodes, repeatingNodes, expiringNodes []*node
}

func (b *outgoingBatch) getQueue() *firmQueue { return b.entries[0].queue }

// packBatches distributes entries over batches, in order of each batch's first entry.
func packBatches(entries []*entry, maxBatch, maxBytes int) []*outgoingBatch {
	// reservedBytes exceeds the size of a batch of one row.
	const reservedBytes = 2048
	var batches []*outgoingBatch
	var encodedRow []byte
	openBatches := map[*firm]*outgoingBatch{}
	for _, e := range entries {
		key := e.rows[0].firm
		batch := openBatches[key]
		if e.joint != nil || batch == nil || batch.rowCount == maxBatch || batch.rowBytes > maxBytes-reservedBytes {
			batch = &outgoingBatch{wasChecked: !e.isNew}
			if batches = append(batches, batch); e.joint == nil {
				openBatches[key] = batch
			}
		}
		batch.entries, batch.rowCount = append(batch.entries, e), batch.rowCount+len(e.rows)
		encodedRow = e.rows[0].transfer.AppendTo(encodedRow[:0])
		batch.rowBytes += len(encodedRow)
	}
	return batches
}

// signAndDeliver starts the deliveries of entries whose references are unused.
func (j *job) signAndDeliver(entries []*entry) {
	coveredHeight := noHeightLimit
	for _, e := range entries {
		coveredHeight = min(coveredHeight, e.coveredHeight)
	}
	checkedHeight, err := j.chooseCheckedHeight(j.ctx, coveredHeight)
	if err != nil {
		j.failEntries(StatusUnknown, err, entries...)
		return
	}
	batches := packBatches(entries, j.options.MaxBatch, min(j.pool.getBodyLimit(), types.MaxBatchBytes))
	// One flag says for all batches of a request whether the node may skip its own reference check.
	j.startDeliveries(slices.DeleteFunc(slices.Clone(batches), func(batch *outgoingBatch) bool { return batch.wasChecked }), checkedHeight)
	j.startDeliveries(slices.DeleteFunc(batches, func(batch *outgoingBatch) bool { return !batch.wasChecked }), checkedHeight)
}

// startDeliveries splits batches into requests, and signs and delivers each on its own goroutine.
func (j *job) startDeliveries(batches []*outgoingBatch, checkedHeight types.Height) {
	for len(batches) > 0 {
		count := 0
		for rowCount := 0; count < min(len(batches), maxRequestBatches) && rowCount < maxRequestRows; count++ {
			rowCount += batches[count].getWeight()
		}
		requestBatches := batches[:count]
		batches = batches[count:]
		j.steps.Go(func() {
			for _, batch := range requestBatches {
				j.signBatch(batch, checkedHeight)
			}
			j.deliverBatches(requestBatches)
		})
	}
}

// getWeight counts an action, which may be large, as a full request.
func (b *outgoingBatch) getWeight() int {
	if joint := b.entries[0].joint; joint != nil && joint.body.Kind == types.ActionBatch {
		return maxRequestRows
	}
	return b.rowCount
}

func (c *Client) signBatch(batch *outgoingBatch, checkedHeight types.Height) {
	signed, err := c.getSignedBatch(batch, checkedHeight)
	if err != nil {
		panic(fmt.Sprintf("sign a batch of %d validated rows: %v", batch.rowCount, err))
	}
	batch.data, batch.lastHeight = signed.Bytes, signed.CheckedHeight+types.Height(c.genesis.Parameters.ReferenceWindow)
	batch.firmID, batch.actionSummary = signed.Signers[0].Firm, signed.GetRowOutcome(0).Action
	signingHeight := max(signed.CheckedHeight, c.chain.getHeight())
	saltSeed, protocol2Height := new(signed.GetRowSaltSeed()), noHeightLimit
	if c.isInProtocol3() {
		protocol2Height = 0
	}
	firstRow := 0
	for _, e := range batch.entries {
		e.signedRows, e.protocol2Height, firstRow = signedRows{saltSeed, firstRow}, protocol2Height, firstRow+len(e.rows)
		e.isNew, e.mayHaveExecuted, e.signingHeight, e.requiredHeight = false, true, signingHeight, max(e.requiredHeight, batch.lastHeight)
		if e.isReplaceable = false; e.isCosigned() {
			e.refusal = fmt.Errorf("%w after height %d; its firms must sign a new draft", ErrExpired, batch.lastHeight)
		}
	}
	c.counters.signatures.Add(uint64(len(signed.Signers)))
	c.counters.signedRows.Add(uint64(batch.rowCount))
}

func (c *Client) getSignedBatch(batch *outgoingBatch, checkedHeight types.Height) (*types.Batch, error) {
	if joint := batch.entries[0].joint; joint != nil {
		if joint.signed != nil {
			return joint.signed, nil
		}
		body := joint.body
		if body.CheckedHeight = checkedHeight; joint.protocol3Payload != nil && c.isInProtocol3() {
			body.Action = joint.protocol3Payload
		}
		return body.SignRandomized(c.chainID, joint.keys...)
	}
	f := batch.entries[0].rows[0].firm
	body := types.BatchBody{
		Kind: types.TransferBatch, CheckedHeight: checkedHeight, Signers: []types.Signer{f.signer},
		Transfers: make([]types.Transfer, len(batch.entries)),
	}
	for index, e := range batch.entries {
		body.Transfers[index] = e.rows[0].transfer
	}
	return body.SignRandomized(c.chainID, f.PrivateKey)
}
