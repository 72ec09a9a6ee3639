package client

import "sync"

const (
	// submissionsPerResend first submissions earn one speculative resend.
	submissionsPerResend = 10
	// maxSavedResends covers the submissions in flight when their entry nodes stop together.
	maxSavedResends = 256
)

// resendBudget limits the resends that follow from a stall and not from an error. Under overload every
// node stalls at times, and unlimited resends double the work. See journal/sdk-batching.md.
type resendBudget struct {
	mutex sync.Mutex
	// debt is the number of submissions that would fill the budget again.
	debt int
}

func (b *resendBudget) recordSubmission() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-1, 0)
}

func (b *resendBudget) takeResend() (isAllowed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isAllowed = b.debt+submissionsPerResend <= maxSavedResends*submissionsPerResend; isAllowed {
		b.debt += submissionsPerResend
	}
	return isAllowed
}
