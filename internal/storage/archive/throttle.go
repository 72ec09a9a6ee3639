package archive

import (
	"context"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

const (
	minPause = 2 * time.Millisecond
	// maxPause keeps a slow request from being followed by an equally long pause.
	maxPause = time.Second
)

// throttle makes background work pause as long as it has worked, so that it leaves the CPU to consensus.
type throttle struct {
	isEnabled bool
	workStart time.Time
}

func (t *throttle) markWorkStart() { t.workStart = time.Now() }

// pauseIfDue is called between units of work. It returns the error of ctx.
func (t *throttle) pauseIfDue(ctx context.Context) error {
	if workTime := time.Since(t.workStart); t.isEnabled && workTime >= minPause {
		defer t.markWorkStart()
		return wait.ForDelay(ctx, min(workTime, maxPause))
	}
	return ctx.Err()
}
