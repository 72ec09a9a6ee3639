package client

import (
	"context"
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var errReferenceUnused = errors.New("the reference is unused")

// FindActionResult submits nothing. If reference already decides the result of ExecuteAction, it returns that
// result: the first one for a repeat, or StatusRefused. Any role of the firm's key suffices.
func (c *Client) FindActionResult(ctx context.Context, firm, reference string, value action.Action) (result Result, isDecided bool, err error) {
	if err := c.verifyCurrentCommit(ctx, c.selectOwnFirm(firm)); err != nil {
		return Result{}, false, err
	}
	return c.findActionResult(ctx, firm, reference, value, c.chain.getHeight())
}

// findActionResult takes reference for unused only after a check through minHeight.
func (c *Client) findActionResult(ctx context.Context, firm, reference string, value action.Action, minHeight types.Height) (Result, bool, error) {
	signer, payload, err := c.encodeAction(firm, value)
	if err == nil {
		err = types.ValidateReference(reference)
	}
	if err != nil {
		return Result{}, false, err
	}
	e := c.newJointEntry(&jointBatch{body: types.BatchBody{Kind: types.ActionBatch, Signers: []types.Signer{signer}, ActionReference: reference, Action: payload}})
	e.refusal, e.requiredHeight = errReferenceUnused, minHeight // The refusal ends the entry instead of its signing.
	results, err := waitForResults(ctx, func(done func([]Result)) error { return c.enqueueEntry(ctx, e, done) })
	switch {
	case err != nil:
		return Result{}, false, err
	case results[0].Status == StatusUnknown:
		return Result{}, false, results[0].Err
	case errors.Is(results[0].Err, errReferenceUnused):
		if err := e.rows[0].checkReferenceDamage(); err != nil {
			return Result{Status: StatusRefused, Err: err}, true, nil
		}
		return Result{}, false, nil
	}
	results[0].IsRepeat = results[0].HasReceipt()
	results[0].reportGroupAction(value)
	return results[0], true, nil
}

// reportGroupAction is reportUnsettledGroup if value is an action on a group.
func (r *Result) reportGroupAction(value action.Action) {
	switch value.(type) {
	case *action.PostGroup, *action.ApproveGroup, *action.WithdrawGroup:
		r.reportUnsettledGroup()
	}
}
