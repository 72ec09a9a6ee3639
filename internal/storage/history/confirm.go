package history

import (
	"context"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// maxCachedConfirms bounds the confirm states in memory, of about 200 bytes each.
	maxCachedConfirms = 1024
	// The next height's commit stands in for a confirm certificate that is still missing newHeightConfirmTimeout after
	// that commit, and after the time of unansweredRequestCount requests.
	newHeightConfirmTimeout = 10 * time.Second
	unansweredRequestCount  = 2
)

type confirmState struct {
	// aggregate is nil while the certificate is missing.
	aggregate       *types.Aggregate
	nextRequestTime time.Time
	// The wait for the certificate ends once both times have passed. successorTime is zero without a next commit since
	// the start, and requestDeadline until a reader holds the block but not the certificate.
	successorTime, requestDeadline time.Time
}

// HandleConfirm publishes the verified confirm certificate of height. It may precede HandleCommit.
func (h *History) HandleConfirm(height types.Height, confirm types.Aggregate) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.addConfirm(height, &confirm) {
		h.notifyWaiters()
	}
}

func (h *History) getConfirmState(height types.Height) *confirmState {
	state, isCached := h.confirms.Get(height)
	if !isCached {
		state = new(confirmState)
		h.confirms.Add(height, state)
	}
	return state
}

// addConfirm keeps the first certificate of a height, so that clients see one and verify it once.
func (h *History) addConfirm(height types.Height, confirm *types.Aggregate) (isNew bool) {
	state := h.getConfirmState(height)
	if state.aggregate != nil {
		return false
	}
	state.aggregate, h.confirmedHeight = confirm, max(h.confirmedHeight, height)
	return true
}

// GetConfirmedHeight returns the highest committed height whose confirm certificate the node has
// seen since it started.
func (h *History) GetConfirmedHeight() types.Height {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(h.confirmedHeight, h.height)
}

// FindConfirm returns the confirm certificate of a committed height. If it is missing, FindConfirm
// requests it when that is due, and returns nil with the delay after which to call again.
func (h *History) FindConfirm(height types.Height) (confirm *types.Aggregate, retryDelay time.Duration) {
	h.mutex.Lock()
	state := h.getConfirmState(height)
	confirm, retryDelay = state.aggregate, time.Until(state.nextRequestTime)
	if confirm != nil || retryDelay > 0 {
		h.mutex.Unlock()
		return confirm, retryDelay
	}
	state.nextRequestTime = time.Now().Add(h.config.ConfirmRetryInterval)
	h.mutex.Unlock()

	if stored := h.loadConfirm(height); stored != nil {
		return stored, 0
	}
	h.config.RequestConfirm(height)
	return nil, h.config.ConfirmRetryInterval
}

// loadConfirm publishes and returns the stored certificate of height, or nil. One that cannot be read is collected again,
// like one that was never stored.
func (h *History) loadConfirm(height types.Height) *types.Aggregate {
	stored, err := h.config.Store.ReadConfirm(height)
	if err != nil || stored == nil {
		return nil
	}
	h.HandleConfirm(height, *stored)
	return stored
}

// hasAwaitedConfirm reports whether the certificate of height is still missing after its wait, which the first call starts.
func (h *History) hasAwaitedConfirm(height types.Height) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state, now := h.getConfirmState(height), time.Now()
	if state.requestDeadline.IsZero() {
		state.requestDeadline = now.Add(unansweredRequestCount * h.config.ConfirmRetryInterval)
	}
	return state.aggregate == nil && !now.Before(state.requestDeadline) && !now.Before(state.successorTime)
}

// canCollectConfirm reports whether a quorum that commits can also confirm the height of context: its validators are the
// current ones, and none has pruned it, because it is in the reference window. They confirm no stored height of protocol 1.
func (h *History) canCollectConfirm(context, nextContext *types.Context) bool {
	if h.config.GetView == nil {
		return false
	}
	view := h.config.GetView()
	return context.ValidatorsHash == view.Context.ValidatorsHash && nextContext.Version != types.ContextVersion1 &&
		context.Height+types.Height(view.Parameters.ReferenceWindow) >= view.GetHeight()
}

// FindSuccessor returns the commit of the height after height, if the signers of the confirm certificate may be
// gone and FindConfirm has failed for long enough. Otherwise it returns nil. The caller has read the commit of height,
// without which no certificate can be requested.
func (h *History) FindSuccessor(height types.Height) *verify.Successor {
	if !h.hasAwaitedConfirm(height) {
		return nil
	}
	if commit, nextContext, err := h.GetCommit(height); err != nil || h.canCollectConfirm(&commit.Header.Context, nextContext) {
		return nil
	}
	commit, _, err := h.GetCommit(height + 1)
	if err != nil || h.loadConfirm(height) != nil {
		return nil // The caller goes on waiting, and tries again.
	}
	return &verify.Successor{Payload: commit.Header.Payload, Commit: commit.Commit}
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
		if successor := h.FindSuccessor(height); successor != nil {
			return &verify.Confirmation{CommitProof: *commit, NextContext: *nextContext, Successor: successor}, nil
		}
		select {
		case <-changed:
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return nil, fmt.Errorf("the confirm certificate of height %d is %w", height, ErrBehind)
		}
	}
}
