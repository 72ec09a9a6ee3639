package client

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// The statuses of a Result besides the names of the other types.Status values.
const (
	// StatusSettled means that the transfer moved its amount.
	StatusSettled = "settled"
	// StatusWaiting and StatusPending have a receipt, and have moved nothing. See Result.IsOpen.
	StatusWaiting = "waiting"
	StatusPending = "pending"
	// StatusRefused means that this submission did not execute and never will.
	StatusRefused = "refused"
	// StatusUnknown means that no answer arrived. Submitting the same row again is safe, and finds its outcome.
	StatusUnknown = "unknown"
)

// Causes in Result.Err and in the errors of calls.
var (
	ErrClosed  = errors.New("client is closed")
	ErrTimeout = errors.New("no answer within the timeout")
	// ErrNotSent accompanies another cause of StatusUnknown if the row was never signed, and a refusal for the protocol. This submission
	// cannot execute, but an earlier one of the same reference may have.
	ErrNotSent = errors.New("not sent")
	// ErrReferenceUsed means that a reference already has an outcome.
	ErrReferenceUsed = errors.New("reference is already used")
	// ErrUnauthorized means that the chain did not accept a signing key for its firm.
	ErrUnauthorized = errors.New("signing key is not authorized")
	// ErrExpired means that the window of a batch ended before a block included it.
	ErrExpired = errors.New("batch expired")
	// ErrQueueFull is the cause of StatusUnknown if the firm's queue had no space until the timeout. The reference was unused then.
	ErrQueueFull = errors.New("the firm's queue of waiting rows is full")
	// ErrNotFound means that the item does not exist.
	ErrNotFound = errors.New("not found")
	// ErrNoReceipt means that a result has no position, and so no receipt.
	ErrNoReceipt = errors.New("result has no receipt")
)

// Result is the answer for one row or action. It is final unless IsOpen is true.
type Result struct {
	// Status is StatusRefused, StatusUnknown, or the name of a types.Status that a verified receipt proves.
	Status string
	// Height and Index are the position in the total order. Height is 0 exactly if Err is set.
	Height types.Height
	Index  uint32
	// IsRepeat says that an earlier submission executed the same content. The result is that one's.
	// From protocol 3 at most one submission has it unset. A crash can lose that result, so book by reference or position.
	IsRepeat bool
	// hasSameContent says that the outcome is of a post whose payload differs from the submitted one only in optional fields.
	hasSameContent bool
	// Err is the cause of StatusRefused or StatusUnknown.
	Err error

	outcomes    *verify.OutcomeRange
	offset      int
	lightClient *verify.LightClient
}

// HasReceipt reports whether the result has a position and a verified receipt.
func (r *Result) HasReceipt() bool { return r.outcomes != nil }

// IsOpen reports whether the result is that of an instruction which had not ended: it may still settle, or end without
// settlement. Client.WaitForEnds returns the end.
func (r *Result) IsOpen() bool { return r.HasReceipt() && r.GetOutcome().Status.IsInterim() }

func (r *Result) getPosition() types.Position {
	return types.Position{Height: r.Height, Index: r.Index}
}

// GetOutcome returns the verified outcome, or nil without a receipt. The caller must not modify it.
func (r *Result) GetOutcome() *types.Outcome {
	if !r.HasReceipt() {
		return nil
	}
	return &r.outcomes.Outcomes[r.offset]
}

// getContext returns the context of the block of a result that has a receipt.
func (r *Result) getContext() *types.Context { return &r.outcomes.Confirmation.Header.Context }

// BuildReceiptFile derives the self-contained JSON receipt, without using the network. The file
// reveals no other transfer.
func (r *Result) BuildReceiptFile() ([]byte, error) {
	if !r.HasReceipt() {
		return nil, fmt.Errorf("%w: its status is %s", ErrNoReceipt, r.Status)
	}
	return r.lightClient.NewReceiptFile(r.outcomes.Confirmation, r.GetOutcome(), r.outcomes.GetProof(r.offset)).Encode(), nil
}

// AddToReceiptSet adds the receipt to set, in which it takes about 100 bytes.
func (r *Result) AddToReceiptSet(set *verify.ReceiptSetBuilder) error {
	if !r.HasReceipt() {
		return fmt.Errorf("%w: its status is %s", ErrNoReceipt, r.Status)
	}
	return set.AddReceipt(r.lightClient, r.outcomes, r.offset)
}

// newResult returns the result of outcomes.Outcomes[offset].
func (c *Client) newResult(outcomes *verify.OutcomeRange, offset int) Result {
	position := outcomes.GetPosition(offset)
	return Result{
		Status: outcomes.Outcomes[offset].Status.String(), Height: position.Height, Index: position.Index,
		outcomes: outcomes, offset: offset, lightClient: c.chain.lightClient,
	}
}

// ConflictError says that a reference was used for other content, or a lookalike of it for the same accounts and amount.
// It wraps ErrReferenceUsed.
type ConflictError struct {
	Reference string
	// Field is the first that differs: reference, kind, action, debit_account, credit_account, amount, asset or group.
	// It is trade_id if the firm has posted the same trade under another reference, and trade_reference if something
	// that is no trade has the reference of types.GetTradeReference.
	Field string
	// First is the verified result of the reference's first use, or of its end if it has one.
	First Result
}

func (e *ConflictError) Error() string {
	if first := e.First.GetOutcome(); first != nil && e.Field == "trade_reference" {
		return fmt.Sprintf("the trade of reference %q is not posted and has not settled: its trade id needs the reference %q, "+
			"which another payment or action has used at height %d, index %d; choose another trade id", e.Reference, first.GetReference(), e.First.Height, e.First.Index)
	}
	if e.Field == "trade_id" {
		return fmt.Sprintf("the trade id of reference %q is already used with that counterparty, at height %d, index %d; that use has the status %s",
			e.Reference, e.First.Height, e.First.Index, e.First.Status)
	}
	if first := e.First.GetOutcome(); first != nil && first.GetReference() != e.Reference {
		content := "the same accounts and amount"
		if first.Status == types.StatusPending {
			content = "a posted group"
		} else if first.Action != nil {
			content = "an action too"
		}
		return fmt.Sprintf("reference %+q is a lookalike of %+q, which is used at height %d, index %d, for %s; that use has the status %s",
			e.Reference, first.GetReference(), e.First.Height, e.First.Index, content, e.First.Status)
	}
	return fmt.Sprintf("reference %q is already used at height %d, index %d, with a different %s; that use has the status %s",
		e.Reference, e.First.Height, e.First.Index, e.Field, e.First.Status)
}

// Unwrap returns ErrReferenceUsed.
func (e *ConflictError) Unwrap() error { return ErrReferenceUsed }
