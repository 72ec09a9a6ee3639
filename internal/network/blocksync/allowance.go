package blocksync

import "time"

// allowanceDecayInterval undoes one doubling that no chunk has needed. It is long, because a node with many sources
// returns to each one rarely.
const allowanceDecayInterval = 5 * time.Minute

// timeoutAllowance is the extra time that a source has earned by its timeouts.
type timeoutAllowance struct {
	// timeoutCount is the number of doublings.
	timeoutCount int
	// slowChunkBytes is the size of the largest chunk that needed them. A smaller object says nothing about such chunks.
	slowChunkBytes int
	// renewalTime is that of the last timeout, decay, or chunk of slowChunkBytes.
	renewalTime time.Duration
}

// addDoubling follows a timeout. byteCount is the size of the slow chunk, or 0 if that is unknown.
func (a *timeoutAllowance) addDoubling(now time.Duration, byteCount int) {
	a.timeoutCount = min(a.timeoutCount+1, maxTimeoutDoublings)
	a.slowChunkBytes, a.renewalTime = max(a.slowChunkBytes, byteCount), now
}

func (a *timeoutAllowance) removeDoublings(count int) {
	if a.timeoutCount = max(0, a.timeoutCount-count); a.timeoutCount == 0 {
		a.slowChunkBytes = 0
	}
}

func (a *timeoutAllowance) recordChunk(now time.Duration, byteCount int) {
	if byteCount >= a.slowChunkBytes {
		a.renewalTime = now
	}
}

func (a *timeoutAllowance) recordPromptDownload(objectBytes int64) {
	if objectBytes >= int64(a.slowChunkBytes) {
		a.removeDoublings(1)
	}
}

func (a *timeoutAllowance) applyDecay(now time.Duration) {
	idleTime := now - a.renewalTime
	a.removeDoublings(int(idleTime / allowanceDecayInterval))
	a.renewalTime = now - idleTime%allowanceDecayInterval
}
