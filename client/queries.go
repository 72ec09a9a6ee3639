package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// historyReadTime is the time allowed to a node for reading stored blocks or entries.
const historyReadTime = time.Second

// GetTransfer returns the verified result of the transfer or action with which the firm with firmName
// used reference, or ErrNotFound. For an instruction that has ended, it is that of the end. Another party than that firm gets its first own leg.
// A use on an earlier chain alone has no receipt here, and gives ErrReferenceUsed with its status.
func (c *Client) GetTransfer(ctx context.Context, firmName, reference string) (Result, error) {
	firmID, isKnown := c.findFirmID(firmName)
	isProven := func(result Result) bool {
		return isKnown && isOnlyAnswer(result.GetOutcome(), c.firms[firmName] != nil)
	}
	result, err := c.readTransfer(ctx, &zuvarov1.GetTransferRequest{Firm: firmName, Reference: reference}, isProven, func(result *Result) bool {
		outcome := result.GetOutcome()
		return outcome.GetReference() == reference && outcome.Status.UsesReference() && (!isKnown || outcome.Firm == firmID)
	})
	f := c.firms[firmName]
	if err == nil || f == nil {
		return result, err
	}
	switch earlierErr := f.earlierReferences.CheckUnused(types.ReferenceQuery{Reference: reference}); {
	case earlierErr == nil:
		return result, err
	case errors.Is(earlierErr, referencefile.ErrDamaged):
		return result, fmt.Errorf("look up reference %q on the earlier chains: %w", reference, earlierErr)
	case errors.Is(err, ErrNotFound) || getErrorCode(err) == zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED:
		return result, fmt.Errorf("%w: %w", ErrReferenceUsed, earlierErr)
	default:
		return result, fmt.Errorf("%w: %w; its lookup on this chain failed: %w", ErrReferenceUsed, earlierErr, err)
	}
}

// isOnlyAnswer reports whether a lookup of the reference of outcome can have no other true result. An action shares
// its reference with the outcomes that follow from it, such as the rows of a posted group. Only the owner of the reference gets the first of those.
func isOnlyAnswer(outcome *types.Outcome, isOwner bool) bool {
	return outcome.Kind == types.TransferOutcome && !outcome.Status.IsInterim() && outcome.GroupIndex == 0 &&
		(outcome.GroupSize == 0 || (isOwner && outcome.Status == types.StatusSettled))
}

// reportUnsettledGroup replaces the status of an action of protocol 1, in which a group that is only posted has "settled".
func (r *Result) reportUnsettledGroup() {
	if r.HasReceipt() && r.outcomes.Confirmation.NextContext.Version == types.ContextVersion1 {
		r.Status = r.GetOutcome().GetReportedStatus().String()
	}
}

// GetTransferAt returns the verified result at position, or ErrNotFound. The client must be party to it.
func (c *Client) GetTransferAt(ctx context.Context, position types.Position) (Result, error) {
	isProven := func(Result) bool { return true }
	return c.readTransfer(ctx, &zuvarov1.GetTransferRequest{Position: convertPosition(position)}, isProven, func(result *Result) bool {
		return result.Height == position.Height && result.Index == position.Index
	})
}

// findFirmID knows the founding firms and those whose key the client holds.
func (c *Client) findFirmID(name string) (types.FirmID, bool) {
	if firm := c.firms[name]; firm != nil {
		return firm.signer.Firm, true
	}
	return c.genesis.FindFirm(name)
}

// readTransfer returns the outcome that message selects. isProven reports whether no other one satisfies isRequested.
func (c *Client) readTransfer(ctx context.Context, message *zuvarov1.GetTransferRequest, isProven func(Result) bool, isRequested func(*Result) bool) (Result, error) {
	if err := c.checkReadKeys(); err != nil {
		return Result{}, err
	}
	return quorumRead[Result]{
		ownFirm: c.selectOwnFirm(message.GetFirm()), workTime: historyReadTime,
		send: func(ctx context.Context, n *node) (Result, error) {
			response, err := callAuthorized(ctx, c, n, n.Ledger.GetTransfer, message)
			if err != nil {
				return Result{}, err
			}
			results, err := c.verifyResults(ctx, n, []*zuvarov1.ConfirmedBlock{response.GetBlock()}, response.GetProof())
			if err != nil {
				return Result{}, err
			}
			if !isRequested(&results[0]) {
				return Result{}, fmt.Errorf("%w: the node proved another outcome than the requested one", verify.ErrInvalid)
			}
			results[0].reportUnsettledGroup()
			return results[0], nil
		},
		isProven: isProven,
		confirms: func(witness, candidate Result) bool {
			return witness.Height == candidate.Height && witness.Index == candidate.Index
		},
	}.fetchAnswer(ctx, c)
}

// GetLegs returns the verified results of those rows of a group or an instruction that the client may read, in order.
// The firm with firmName has used reference for it; a party that signed nothing gets its own legs. An open post has none yet.
func (c *Client) GetLegs(ctx context.Context, firmName, reference string) ([]Result, error) {
	if err := c.checkReadKeys(); err != nil {
		return nil, err
	}
	message := &zuvarov1.GetTransferRequest{Firm: firmName, Reference: reference, IncludeLegs: true}
	return quorumRead[[]Result]{
		ownFirm: c.selectOwnFirm(firmName), workTime: historyReadTime,
		send: func(ctx context.Context, n *node) ([]Result, error) {
			response, err := callAuthorized(ctx, c, n, n.Ledger.GetTransfer, message)
			if err != nil || response.GetLegProofs() == nil {
				return nil, err
			}
			outcomes, err := c.verifyJointOutcomes(ctx, n, response.GetLegProofs())
			if err != nil {
				return nil, err
			}
			legs := make([]Result, len(outcomes.Outcomes))
			for offset := range legs {
				legs[offset] = c.newResult(outcomes, offset)
			}
			return legs, nil
		},
		confirms: func(witness, candidate []Result) bool {
			return slices.EqualFunc(witness, candidate, func(a, b Result) bool { return a.getPosition() == b.getPosition() })
		},
	}.fetchAnswer(ctx, c)
}
