package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// One request carries at most this many batches, and one more batch once it has this many rows. The
// limits spread a large job over several cores.
const (
	maxRequestBatches = 128
	maxRequestRows    = 2048
)

// checkState says who has found the references of a batch unused.
type checkState uint8

const (
	// isChecked: a lookup of this client.
	isChecked checkState = iota
	// isCheckedByOwnNode: an own node, to which the batch was submitted first.
	isCheckedByOwnNode
	// isCheckedBySigners: the firms of a draft, before they signed.
	isCheckedBySigners
	// awaitsCheck and isInLateCheck: nobody, so the batch must not reach another firm.
	awaitsCheck
	isInLateCheck
)

func (s checkState) isPending() bool { return s >= awaitsCheck }

// outgoingBatch is a batch on its way to a receipt.
type outgoingBatch struct {
	// entries is one group or action, or transfers of one firm.
	entries  []*entry
	rowCount int
	rowBytes int
	// data, firmID, work and lastHeight, the end of the window, are set by signing.
	data       []byte
	firmID     types.FirmID
	work       int64
	lastHeight types.Height

	// The remaining fields belong to the delivery loop.
	check  checkState
	isDone bool
	// attempt is the request that the batch relies on; without one, it is sent again at retryTime.
	attempt      *attempt
	retryTime    time.Time
	failureCount int
	// refusal is the latest permanent error, and refusalCount counts them among the failures.
	refusal      error
	refusalCount int
	// refusingNodes sent those errors, repeatingNodes the status repeated_batch, and duplicateNodes a duplicate in a draft. Each holds a node once.
	refusingNodes, repeatingNodes, duplicateNodes []*node
}

func (b *outgoingBatch) getQueue() *firmQueue { return b.entries[0].queue }

// setAttempt sets or clears attempt, and keeps commitWindow.sentWork equal to the work of the batches that have one.
func (b *outgoingBatch) setAttempt(a *attempt) {
	if b.attempt != nil {
		b.getQueue().commits.sentWork.Add(-b.work)
	}
	if b.attempt = a; a != nil {
		b.getQueue().commits.sentWork.Add(b.work)
	}
}

// packBatches distributes entries over batches, in order of each batch's first entry.
func packBatches(entries []*entry, maxBatch, maxBytes int, check checkState) []*outgoingBatch {
	// reservedBytes exceeds the size of a batch of one row.
	const reservedBytes = 2048
	var batches []*outgoingBatch
	var encodedRow []byte
	openBatches := map[*firm]*outgoingBatch{}
	for _, e := range entries {
		key := e.rows[0].firm
		batch := openBatches[key]
		if e.joint != nil || batch == nil || batch.rowCount == maxBatch || batch.rowBytes > maxBytes-reservedBytes {
			if batch = (&outgoingBatch{check: check}); e.skipsCheck {
				batch.check = isCheckedBySigners
			}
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

// signAndDeliver starts the deliveries of entries, signed for a height up to coveredHeight.
func (j *job) signAndDeliver(entries []*entry, coveredHeight types.Height, check checkState) {
	var checked checkedBlock
	if slices.ContainsFunc(entries, func(e *entry) bool { return !e.isCosigned() }) {
		var err error
		if checked, err = j.chooseCheckedBlock(j.ctx, j.limitCheckedHeight(entries, coveredHeight)); err != nil {
			j.failEntries(StatusUnknown, err, entries...)
			return
		}
		entries = j.selectSignableEntries(entries, checked)
	}
	// A request has the batches of one firm, and one flag says for all whether the node may skip its own reference check.
	type requestKey struct {
		queue *firmQueue
		check checkState
	}
	batchesByKey := map[requestKey][]*outgoingBatch{}
	for _, batch := range packBatches(entries, j.options.MaxBatch, min(j.pool.getBodyLimit(), types.MaxBatchBytes), check) {
		key := requestKey{batch.getQueue(), batch.check}
		batchesByKey[key] = append(batchesByKey[key], batch)
	}
	for _, batches := range batchesByKey {
		j.startDeliveries(batches, checked)
	}
}

// startDeliveries splits batches into requests, and signs and delivers each on its own goroutine.
func (j *job) startDeliveries(batches []*outgoingBatch, checked checkedBlock) {
	for len(batches) > 0 {
		count := 0
		for rowCount := 0; count < min(len(batches), maxRequestBatches) && rowCount < maxRequestRows; count++ {
			rowCount += batches[count].getWeight()
		}
		requestBatches := batches[:count]
		batches = batches[count:]
		j.steps.Go(func() {
			var signedBatches []*outgoingBatch
			for _, batch := range requestBatches {
				if err := j.signBatch(batch, checked); err != nil {
					j.failEntries(StatusUnknown, err, batch.entries...)
				} else {
					signedBatches = append(signedBatches, batch)
				}
			}
			if len(signedBatches) > 0 {
				j.deliverBatches(signedBatches, checked)
			}
		})
	}
}

func (b *outgoingBatch) isAction() bool {
	joint := b.entries[0].joint
	return joint != nil && joint.body.Kind == types.ActionBatch
}

func (b *outgoingBatch) isAdminAction() bool {
	return b.isAction() && action.GetRoles(b.entries[0].joint.body.Action)&types.RoleAdmin != 0
}

// getWeight counts an action by its size, so that the trades of a file share requests.
func (b *outgoingBatch) getWeight() int {
	if b.isAction() {
		return 1 + len(b.entries[0].joint.body.Action)/typicalRowBytes
	}
	return b.rowCount
}

// signBatch fails only for an external key, because the rows are validated.
func (c *Client) signBatch(batch *outgoingBatch, checked checkedBlock) error {
	signed, err := c.getSignedBatch(batch, checked)
	if err != nil {
		return err
	}
	batch.data, batch.lastHeight = signed.Bytes, signed.CheckedHeight+types.Height(c.genesis.Parameters.ReferenceWindow)
	batch.firmID, batch.work = signed.Signers[0].Firm, int64(signed.GetWork())
	signingHeight := max(signed.CheckedHeight, c.chain.getHeight())
	saltSeed, firstRow := new(signed.GetRowSaltSeed()), 0
	for _, e := range batch.entries {
		e.signedRows, firstRow = signedRows{saltSeed, firstRow}, firstRow+len(e.rows)
		e.skipsCheck, e.signingHeight, e.requiredHeight = false, signingHeight, max(e.requiredHeight, batch.lastHeight)
		e.hasRepeatableSignature = e.hasRepeatableSignature || (!signed.HasCheckedHash() && e.hasOnlyExternalKeys())
		if e.isReplaceable = false; e.isCosigned() {
			e.refusal = fmt.Errorf("%w after height %d; its firms must sign a new draft", ErrExpired, batch.lastHeight)
		}
	}
	c.counters.signatures.Add(uint64(len(signed.Signers)))
	c.counters.signedRows.Add(uint64(batch.rowCount))
	return nil
}

func (c *Client) getSignedBatch(batch *outgoingBatch, checked checkedBlock) (*types.Batch, error) {
	if joint := batch.entries[0].joint; joint != nil {
		if joint.signed != nil {
			return joint.signed, nil
		}
		body := joint.body
		if err := checked.applyTo(&body); err != nil {
			return nil, err
		}
		return body.SignRandomized(c.chainID, joint.keys...)
	}
	f := batch.entries[0].rows[0].firm
	body := types.BatchBody{
		Kind: types.TransferBatch, Signers: []types.Signer{f.signer},
		Transfers: make([]types.Transfer, len(batch.entries)),
	}
	for index, e := range batch.entries {
		body.Transfers[index] = e.rows[0].transfer
	}
	if err := checked.applyTo(&body); err != nil {
		return nil, err
	}
	return body.SignRandomized(c.chainID, f.PrivateKey)
}
