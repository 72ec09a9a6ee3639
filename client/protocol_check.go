package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// This file keeps a client on a chain of release 0.4.0 from sending what that chain cannot execute or answer.

func (c *Client) isProtocol4Known() bool {
	return c.genesis.GetContextVersion() >= types.ContextVersion4 || c.chain.hasSeenProtocol4()
}

// AcceptsOptionalFields reports whether the chain has reached protocol 4. Before that, a new row with types.RowOptions is refused.
func (c *Client) AcceptsOptionalFields(ctx context.Context) (bool, error) {
	if c.isProtocol4Known() {
		return true, nil
	}
	err := c.verifyCurrentCommit(ctx, c.selectOwnFirm(""))
	return c.isProtocol4Known(), err
}

// checkRequest fails for rows or an action that only protocol 4 knows, unless the block is of that protocol. An earlier one
// would refuse the whole batch of such a row, and use up the reference of such an action with the status invalid_action.
func (b checkedBlock) checkRequest(payload []byte, transfers ...types.Transfer) (err error) {
	if !b.hash.IsZero() {
		return nil
	}
	if index := slices.IndexFunc(transfers, func(transfer types.Transfer) bool { return !transfer.Options.IsZero() }); index >= 0 {
		err = fmt.Errorf("an optional field of the row with reference %q needs protocol 4", transfers[index].Reference)
	} else if _, decodeErr := action.Decode(payload); decodeErr == nil {
		_, err = action.DecodeInProtocol(payload, types.Protocol3)
	}
	if err != nil {
		return fmt.Errorf("%w, and the chain has not reached it at height %d", err, b.height)
	}
	return nil
}

// selectSignableEntries returns the entries that the protocol of checked can execute. It refuses each other one if checked is
// current, and otherwise checks it again at the current height.
func (j *job) selectSignableEntries(entries []*entry, checked checkedBlock) []*entry {
	if !checked.hash.IsZero() {
		return entries
	}
	var unconfirmed []*entry
	entries = slices.DeleteFunc(entries, func(e *entry) bool {
		var err error
		if e.joint == nil {
			err = checked.checkRequest(nil, e.rows[0].transfer)
		} else if !e.isCosigned() {
			err = checked.checkRequest(e.joint.body.Action, e.joint.body.Transfers...)
		}
		switch {
		case err == nil:
		case !e.hasCurrentHeight:
			unconfirmed = append(unconfirmed, e)
		case j.isProtocol4Known(): // The indexes trail the stop.
			j.failEntries(StatusUnknown, err, e)
		default:
			j.failEntries(StatusRefused, fmt.Errorf("%w: %w", ErrNotSent, err), e)
		}
		return err != nil
	})
	if len(unconfirmed) > 0 {
		j.steps.Go(func() { j.checkAtCurrentHeight(unconfirmed) })
	}
	return entries
}

// isMissingCall reports whether err is the answer of a node of release 0.4.0 to a later call.
func (c *Client) isMissingCall(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnimplemented && !c.isProtocol4Known()
}

// newMissingCallError has the code that ends a read once every node has sent it.
func (n *node) newMissingCallError() error {
	return n.newError(&zuvarov1.Error{
		Code:    zuvarov1.ErrorCode_ERROR_CODE_HISTORY_UNAVAILABLE,
		Message: "the node lacks this call; a node of release 0.4.0 has it only after the stop for protocol 4",
	})
}

// findEndsByLookup is FindEnds for a node that lacks it. Its GetTransfer returns the latest outcome of a reference.
func (c *Client) findEndsByLookup(ctx context.Context, n *node, message *zuvarov1.FindEndsRequest) (*zuvarov1.FindEndsResponse, error) {
	assets, err := n.Ledger.ListAssets(ctx, connect.NewRequest(&zuvarov1.ListAssetsRequest{}))
	if err != nil {
		return nil, err
	}
	response := &zuvarov1.FindEndsResponse{Height: assets.Msg.GetHeight()}
	for index, reference := range message.GetReferences() {
		latest, err := callAuthorized(ctx, c, n, n.Ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: message.GetFirm(), Reference: reference})
		if err != nil && errors.Is(n.convertError(err), ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		outcome, err := types.DecodeOutcome(latest.GetProof().GetOutcome())
		if err != nil {
			return nil, err
		}
		if outcome.Kind != types.ActionOutcome && !outcome.Status.IsInterim() {
			response.Ends = append(response.Ends, &zuvarov1.End{ReferenceIndex: uint32(index), Position: latest.GetProof().GetPosition()})
		}
	}
	return response, nil
}
