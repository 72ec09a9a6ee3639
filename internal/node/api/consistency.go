package api

import (
	"context"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// waitForHeight waits at most getCatchUpTimeout until the node has committed height, and not at all for a height
// that is more than a reference window away.
func (s *service) waitForHeight(ctx context.Context, height types.Height) error {
	currentHeight := s.History.GetHeight()
	if currentHeight >= height {
		return nil
	}
	if height-currentHeight > types.Height(s.State.GetView().Parameters.ReferenceWindow) {
		return newError(codeNodeBehind, "height %d is far above the node's current height %d", height, currentHeight)
	}
	return waitWithoutTurn(ctx, s.getCatchUpTimeout(), func(ctx context.Context) error { return s.History.WaitForHeight(ctx, height) })
}

// waitForIndex waits at most getCatchUpTimeout until the index of firm reaches height.
func (s *service) waitForIndex(ctx context.Context, firm types.FirmID, height types.Height) error {
	if waitWithoutTurn(ctx, s.getCatchUpTimeout(), func(ctx context.Context) error { return s.Index.WaitForCoverage(ctx, firm, height) }) != nil {
		return newError(codeNodeBehind, "the index has reached height %d, the request needs %d", s.Index.GetCoverage(firm), height)
	}
	return nil
}

// waitForConfirmation waits for both certificates of height, at most getCatchUpTimeout unless it is pruned.
func (s *service) waitForConfirmation(ctx context.Context, height types.Height) (confirmation *verify.Confirmation, err error) {
	if height <= s.History.GetPrunedHeight() {
		return readArchived(ctx, func(ctx context.Context) (*verify.Confirmation, error) {
			return s.History.WaitForConfirmation(ctx, height)
		})
	}
	wait := func(ctx context.Context) (err error) {
		confirmation, err = s.History.WaitForConfirmation(ctx, height)
		return err
	}
	// A caller may hold an old block, which must not stay in memory during the wait for another turn.
	if height <= s.History.GetHeight() {
		if confirm, _ := s.History.FindConfirm(height); confirm != nil {
			return s.History.WaitForConfirmation(ctx, height)
		}
	}
	err = waitWithoutTurn(ctx, s.getCatchUpTimeout(), wait)
	return confirmation, err
}

// waitUntilCurrent returns a committed height that is at least every height which any node
// acknowledged before the call. No call says "not found" without it.
func (s *service) waitUntilCurrent(ctx context.Context) (height types.Height, err error) {
	err = waitWithoutTurn(ctx, s.getCatchUpTimeout(), func(ctx context.Context) error {
		current := make(chan types.Height, 1)
		cancelBarrier := s.WaitUntilCurrent(func(height types.Height) { current <- height })
		select {
		case height = <-current:
			return s.History.WaitForHeight(ctx, height)
		case <-ctx.Done():
			cancelBarrier()
			return newError(codeNodeBehind, "node at height %d could not confirm with a quorum that it is current", s.History.GetHeight())
		}
	})
	return height, err
}

// readState runs read, which returns the height that it saw, under consistency.
//
// The default is linearizable. The barrier orders the read after every earlier acknowledgement, and
// the wait for the confirm certificate of the height that it saw orders it before every later barrier.
func (s *service) readState(ctx context.Context, consistency *zuvarov1.ReadConsistency, read func() types.Height) error {
	if consistency != nil {
		if err := s.waitForHeight(ctx, types.Height(consistency.MinHeight)); err != nil {
			return err
		}
		read()
		return nil
	}
	if _, err := s.waitUntilCurrent(ctx); err != nil {
		return err
	}
	return s.waitUntilAcknowledged(ctx, read())
}

// waitUntilAcknowledged waits until every later barrier, on any node, returns at least height. A linearizable call reveals nothing of a height before that.
func (s *service) waitUntilAcknowledged(ctx context.Context, height types.Height) error {
	if height <= s.History.GetConfirmedHeight() {
		return nil
	}
	_, err := s.waitForConfirmation(ctx, height)
	return err
}
