package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// row is one reference of an entry.
type row struct {
	// firm is nil in a co-signed batch for the rows of a firm whose key the client lacks.
	firm *firm
	// transfer has only a Reference in an action.
	transfer types.Transfer
	// post is set for an action that posts an instruction.
	post *post
	// firstUse is where the latest check found the reference; its Height is 0 if it found none.
	firstUse types.Position
	// earlierUseErr is set if the reference was used on an earlier chain. The row is checked all the same, because it may have paid on this one.
	earlierUseErr error
	// isUndecided says that the latest check had neither a quorum nor a receipt for the reference.
	isUndecided bool
	// isUseUnconfirmed says that an index has named firstUse without reading its block.
	isUseUnconfirmed bool
	// isReferenceOriginal is Transfer.IsReferenceOriginal.
	isReferenceOriginal bool
	// isPositionOnly marks a row without a reference, which asks for whatever outcome is at firstUse.
	isPositionOnly bool
}

// entry is the unit that gets its results together: one transfer, one group or one action. One
// goroutine owns it at a time.
type entry struct {
	rows []row
	// joint is nil for a transfer, which shares its batch with others.
	joint *jointBatch
	done  func([]Result)
	queue *firmQueue
	// deadline is the end of Options.Timeout, and work what the entry holds of its commit window.
	deadline time.Time
	work     int64

	// skipsCheck omits the reference check before the first sending of a draft, whose firms checked before they signed.
	skipsCheck bool
	// requiredHeight is 0 before the first signing. Afterwards the index must cover it before an
	// unused reference proves that the signed batch had no effect and can have none.
	requiredHeight types.Height
	// currentHeight, once hasCurrentHeight is set, is a height that was current after the entry's submission.
	currentHeight    types.Height
	hasCurrentHeight bool
	// hasRepeatableSignature says that a batch of the entry had neither a nonce nor a randomized signature.
	hasRepeatableSignature bool
	// isReplaceable allows another signing, but no refusal, before the index covers requiredHeight.
	isReplaceable bool
	// signingHeight is a height that was committed before the latest batch was first sent.
	signingHeight types.Height
	// signedRows locates the rows in the latest batch, and replacedRows in earlier ones that may still execute.
	signedRows   signedRows
	replacedRows []signedRows
	// refusal, if set, ends the entry instead of another signing.
	refusal error
	// isDuplicate holds from a receipt that used no reference until the index has covered its block.
	isDuplicate bool
	// isQueueFull holds from a receipt with types.StatusQueueFull until the next reference check.
	isQueueFull bool
	// delayCause, if set, says why the entry waits for a later reference check.
	delayCause error
	// pendingCheckCount and coveredHeight collect the answers of the firms' reference checks.
	pendingCheckCount int
	coveredHeight     types.Height
	checkErr          error

	// singleRow and singleResult save two allocations for each transfer.
	singleRow    [1]row
	singleResult [1]Result
}

// signedRows says that an entry starts at index firstRow of the batch with saltSeed, which is nil before the first signing.
type signedRows struct {
	saltSeed *types.RowSaltSeed
	firstRow int
}

// hasSalt reports whether the batch gives salt to the entry's row at index.
func (r signedRows) hasSalt(index int, salt types.Salt) bool {
	return r.saltSeed != nil && r.saltSeed.GetSalt(r.firstRow+index) == salt
}

// jointBatch is the batch of a group or an action.
type jointBatch struct {
	body types.BatchBody
	keys []*crypto.Ed25519PrivateKey
	// signed replaces keys in a batch that other processes co-signed.
	signed *types.Batch
	// hasOwnSignature says that signed has other salts than every other submission. Otherwise only the entry node can tell them apart.
	hasOwnSignature bool
}

func (c *Client) newRow(transfer *Transfer) (row, error) {
	firm := c.firms[transfer.Firm]
	if firm == nil {
		return row{}, fmt.Errorf("the client has no key for firm %q", transfer.Firm)
	}
	if options := transfer.Transfer.Options; !options.IsZero() && options.GetFields().TradeID != "" { // A node would refuse its whole batch.
		return row{}, fmt.Errorf("the row with reference %q has a TradeID; post a trade with action.PostInstruction", transfer.Transfer.Reference)
	}
	return row{firm: firm, transfer: transfer.Transfer, isReferenceOriginal: transfer.IsReferenceOriginal}, transfer.Transfer.Validate()
}

func (c *Client) newTransferEntry(transfer *Transfer) (*entry, error) {
	e := new(entry)
	e.rows = e.singleRow[:]
	var err error
	e.rows[0], err = c.newRow(transfer)
	return e, err
}

func (c *Client) newGroupEntry(transfers []Transfer) (*entry, error) {
	if len(transfers) < 1 || len(transfers) > types.MaxGroupTransfers {
		return nil, fmt.Errorf("group has %d rows, expected 1 to %d", len(transfers), types.MaxGroupTransfers)
	}
	e := &entry{rows: make([]row, len(transfers)), joint: &jointBatch{body: types.BatchBody{Kind: types.GroupBatch}}}
	for index := range transfers {
		row, err := c.newRow(&transfers[index])
		if err != nil {
			return nil, fmt.Errorf("row %d of the group: %w", index+1, err)
		}
		e.rows[index] = row
		if addGroupRow(&e.joint.body, row.firm.signer, row.transfer) == len(e.joint.keys) {
			e.joint.keys = append(e.joint.keys, row.firm.PrivateKey)
		}
	}
	return e, checkDistinctReferences(&e.joint.body)
}

// addGroupRow appends transfer to body, and returns the index of signer.
func addGroupRow(body *types.BatchBody, signer types.Signer, transfer types.Transfer) int {
	signerIndex := slices.Index(body.Signers, signer)
	if signerIndex < 0 {
		signerIndex, body.Signers = len(body.Signers), append(body.Signers, signer)
	}
	body.Transfers, body.RowSigners = append(body.Transfers, transfer), append(body.RowSigners, uint8(signerIndex))
	return signerIndex
}

func checkDistinctReferences(body *types.BatchBody) error {
	for index, transfer := range body.Transfers {
		for earlier := range index {
			if body.GetRowFirm(earlier) == body.GetRowFirm(index) && body.GetRowQuery(index).IsDuplicateOf(body.GetRowQuery(earlier)) {
				return fmt.Errorf("rows %d and %d of the group have the same firm and reference, or lookalikes with the same accounts and amount: %+q and %+q",
					earlier+1, index+1, body.Transfers[earlier].Reference, transfer.Reference)
			}
		}
	}
	return nil
}

func (c *Client) newActionEntry(reference string, payload []byte, signers []types.Signer, keys ...*crypto.Ed25519PrivateKey) (*entry, error) {
	body, err := types.DecodeBatchBody((&types.BatchBody{Kind: types.ActionBatch, Signers: signers, ActionReference: reference, Action: payload}).Encode())
	if err != nil {
		return nil, err
	}
	e := c.newJointEntry(&jointBatch{body: *body, keys: keys})
	if e.rows[0].firm == nil {
		return nil, errors.New("the client has no key with which to check the reference of the action's first signer")
	}
	return e, nil
}

// newJointEntry returns the entry of a valid group or action. It checks the references of the firms
// whose keys the client holds.
func (c *Client) newJointEntry(joint *jointBatch) *entry {
	e, transfers := &entry{joint: joint}, joint.body.Transfers
	if joint.body.Kind == types.ActionBatch {
		transfers = []types.Transfer{{Reference: joint.body.ActionReference}}
	}
	for index, transfer := range transfers {
		e.rows = append(e.rows, row{firm: c.findFirm(joint.body.GetRowFirm(index)), transfer: transfer, post: findPost(&joint.body)})
	}
	return e
}

func (c *Client) findFirm(id types.FirmID) *firm {
	for _, firm := range c.firms {
		if firm.signer.Firm == id {
			return firm
		}
	}
	return nil
}

// getExpectedOutcome returns the leaf that executing the row at index yields, without salt and status.
func (e *entry) getExpectedOutcome(index int) types.Outcome {
	if e.joint == nil {
		return types.Outcome{Kind: types.TransferOutcome, Firm: e.rows[0].firm.signer.Firm, Transfer: e.rows[0].transfer}
	}
	return e.joint.body.GetRowOutcome(index)
}

// getLastUseHeight returns the highest height at which the latest check found a reference, or 0.
func (e *entry) getLastUseHeight() (height types.Height) {
	for index := range e.rows {
		height = max(height, e.rows[index].firstUse.Height)
	}
	return height
}

// isRepeat reports whether result, which has a receipt of the row at index, stems from another batch than the entry's own. Its salt shows that.
func (e *entry) isRepeat(index int, result *Result) bool {
	hasSalt := func(rows signedRows) bool { return rows.hasSalt(index, result.GetOutcome().Salt) }
	return !hasSalt(e.signedRows) && !slices.ContainsFunc(e.replacedRows, hasSalt)
}

func (e *entry) hasUsedReference() bool {
	for index := range e.rows {
		if e.rows[index].firstUse.Height > 0 || e.rows[index].earlierUseErr != nil {
			return true
		}
	}
	return false
}

// findUnusedRow returns a row for which the latest check found no use, or nil.
func (e *entry) findUnusedRow() *row {
	if index := slices.IndexFunc(e.rows, func(r row) bool { return r.firm != nil && r.firstUse.Height == 0 }); index >= 0 {
		return &e.rows[index]
	}
	return nil
}

// isRefusedWithUnusedRow reports whether the latest check leads to a refusal that a later use of a reference would change.
func (e *entry) isRefusedWithUnusedRow() bool {
	return (e.hasUsedReference() || e.checkReferenceDamage() != nil) && e.findUnusedRow() != nil
}

func (e *entry) hasUndecidedRow() bool {
	return slices.ContainsFunc(e.rows, func(r row) bool { return r.isUndecided })
}

// isCosigned reports whether the entry is a draft, which the client cannot sign again.
func (e *entry) isCosigned() bool { return e.joint != nil && e.joint.signed != nil }

// lacksOwnSignature reports whether another submission can have the entry's salts.
func (e *entry) lacksOwnSignature() bool {
	return e.hasRepeatableSignature || (e.isCosigned() && !e.joint.hasOwnSignature)
}

// hasOnlyExternalKeys is false for a draft.
func (e *entry) hasOnlyExternalKeys() bool {
	if e.joint == nil {
		return e.rows[0].firm.PrivateKey.IsExternal()
	}
	return !e.isCosigned() && !slices.ContainsFunc(e.joint.keys, func(key *crypto.Ed25519PrivateKey) bool { return !key.IsExternal() })
}

// findFirm returns the first firm of e whose key the client holds, or nil.
func (e *entry) findFirm() *firm {
	for index := range e.rows {
		if f := e.rows[index].firm; f != nil {
			return f
		}
	}
	return nil
}

func (c *Client) getEntryQuorum(e *entry) firmQuorum {
	if f := e.findFirm(); f != nil {
		return c.getQuorum(f.Firm)
	}
	return c.getQuorum("")
}

// newResults returns one zero result for each row.
func (e *entry) newResults() []Result {
	if len(e.rows) == 1 {
		return e.singleResult[:]
	}
	return make([]Result, len(e.rows))
}

func countRows(entries []*entry) (rowCount int) {
	for _, e := range entries {
		rowCount += len(e.rows)
	}
	return rowCount
}

// countReferences includes those of an instruction that the entry posts.
func (e *entry) countReferences() int { return len(e.rows) + len(e.rows[0].getFurtherTransfers()) }

// finishEntry reports the results and frees the entry's capacity.
func (c *Client) finishEntry(e *entry, results []Result) {
	releaseWork(e)
	e.done(results)
	c.releaseCapacity(int64(len(e.rows)))
}

// failEntries ends entries with a status that has no position.
func (c *Client) failEntries(status string, cause error, entries ...*entry) {
	unsentCause := fmt.Errorf("%w: %w", ErrNotSent, cause)
	for _, e := range entries {
		results := e.newResults()
		for index := range results {
			// Another firm can submit a draft.
			if results[index] = (Result{Status: status, Err: cause}); status == StatusUnknown && e.requiredHeight == 0 && !e.isCosigned() {
				results[index].Err = unsentCause
			}
		}
		c.finishEntry(e, results)
	}
}
