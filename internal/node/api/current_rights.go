package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// This file keeps a lagging node from granting or refusing a call by rights that later blocks have changed.

// unknownFirmError refuses the name of a firm, which a later block may admit.
type unknownFirmError struct{ error }

func (e unknownFirmError) Unwrap() error { return e.error }

// isRefusedByState reports whether a later state could accept the call that failed with err.
func isRefusedByState(err error) bool {
	_, isUnknownFirm := errors.AsType[unknownFirmError](err)
	refusal, isRefusal := errors.AsType[*apiError](err)
	return isUnknownFirm || (isRefusal && refusal.code == codePermissionDenied)
}

// mayOmitData reports whether a lack of rights can show in the result of a call only as missing data.
func mayOmitData(response connect.AnyResponse, err error) bool {
	if err != nil {
		refusal, isRefusal := errors.AsType[*apiError](err)
		return isRefusal && (refusal.code == codeNotFound || refusal.code == codePermissionDenied)
	}
	switch response.Any().(type) {
	case *zuvarov1.GetAccountsResponse, *zuvarov1.ListGroupsResponse, *zuvarov1.ListInstructionsResponse:
		return true
	}
	return false
}

// runWithCurrentRights repeats a read whose caller's rights changed while it ran. It also repeats a refusal of a key or
// a firm, if the read barrier then shows that the node was behind.
func (s *service) runWithCurrentRights(ctx context.Context, request connect.AnyRequest, run connect.UnaryFunc) (connect.AnyResponse, error) {
	for isCurrent := false; ; {
		// A run can end before it identifies the caller, as a canceled one does.
		getCall(ctx).requiredCaller = nil
		startHeight := s.History.GetHeight()
		response, err := run(ctx, request)
		if identified := getCall(ctx).requiredCaller; identified != nil && identified.hasChangedRights() {
			continue
		} else if identified != nil && identified.neededKeyErr.Load() != nil && mayOmitData(response, err) {
			response, err = nil, *identified.neededKeyErr.Load()
		}
		if isCurrent || !isRefusedByState(err) {
			return response, err
		}
		currentHeight, barrierErr := s.waitUntilCurrent(ctx)
		if barrierErr != nil {
			return nil, barrierErr
		}
		if currentHeight <= startHeight {
			return nil, err
		}
		isCurrent = true
	}
}

type barrierResult struct {
	isDone bool
	err    error
}

// checkBatch is chain.State.CheckBatch, but refuses a signer only on a current state.
func (c *submission) checkBatch(ctx context.Context, batch *types.Batch) error {
	err := c.State.CheckBatch(batch)
	if !errors.Is(err, chain.ErrUnauthorized) {
		return err
	}
	barrier := &getCall(ctx).signerBarrier
	if !barrier.isDone {
		_, barrier.err = c.waitUntilCurrent(ctx)
		barrier.isDone = true
	}
	if barrier.err != nil {
		return barrier.err
	}
	return c.State.CheckBatch(batch)
}
