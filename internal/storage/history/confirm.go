package history

import (
	"context"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// HandleConfirm publishes the verified confirm certificate of height. It may precede HandleCommit.
func (h *History) HandleConfirm(height types.Height, confirm types.Aggregate) {
	h.config.Confirms.Add(height, confirm)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.notifyWaiters()
}

// GetConfirmedHeight returns the highest committed height whose confirm certificate the node has
// seen since it started.
func (h *History) GetConfirmedHeight() types.Height {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(h.config.Confirms.getHighestHeight(), h.height)
}

// FindConfirm returns the confirm certificate of a committed height. If it is missing, FindConfirm
// requests it when that is due, and returns nil with the delay after which to call again.
func (h *History) FindConfirm(height types.Height) (confirm *types.Aggregate, retryDelay time.Duration) {
	if confirm = h.config.Confirms.Find(height); confirm != nil {
		return confirm, 0
	}
	h.mutex.Lock()
	requestTime, _ := h.nextRequestTimes.Get(height)
	if retryDelay = time.Until(requestTime); retryDelay > 0 {
		h.mutex.Unlock()
		return nil, retryDelay
	}
	h.delayRequest(height)
	h.mutex.Unlock()

	// A certificate that cannot be read is collected again, like one that was never stored.
	if stored, err := h.config.Store.ReadConfirm(height); err == nil && stored != nil {
		h.HandleConfirm(height, *stored)
		return stored, 0
	}
	h.config.RequestConfirm(height)
	return nil, h.config.ConfirmRetryInterval
}

// delayRequest requires h.mutex.
func (h *History) delayRequest(height types.Height) {
	h.nextRequestTimes.Add(height, time.Now().Add(h.config.ConfirmRetryInterval))
}

// WaitForConfirmation returns both certificates of height, or ErrBehind when ctx ends.
func (h *History) WaitForConfirmation(ctx context.Context, height types.Height) (*verify.Confirmation, error) {
	if err := h.WaitForHeight(ctx, height); err != nil {
		return nil, err
	}
	commit, nextContext, err := h.GetCommit(height)
	if err != nil {
		return nil, err
	}
	for {
		_, changed := h.WatchChanges()
		confirm, retryDelay := h.FindConfirm(height)
		if confirm != nil {
			return &verify.Confirmation{CommitProof: *commit, NextContext: *nextContext, Confirm: *confirm}, nil
		}
		select {
		case <-changed:
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return nil, fmt.Errorf("the confirm certificate of height %d is %w", height, ErrBehind)
		}
	}
}
