package client

import "sync"

const (
	// submissionsPerResend first submissions earn one speculative resend.
	submissionsPerResend = 10
	// maxSavedResends covers the submissions in flight when their entry nodes stop together.
	maxSavedResends = 256
	// A submission counts once for every batchesPerUnit batches, because the work of the nodes grows with them.
	batchesPerUnit = 8
)

// resendBudget limits the resends that follow from a stall and not from an error. Under overload every
// node stalls at times, and unlimited resends double the work. See journal/sdk-batching.md.
type resendBudget struct {
	mutex sync.Mutex
	// debt is the number of submissions that would fill the budget again.
	debt int
}

func countBudgetUnits(batchCount int) int {
	return min(1+max(batchCount-1, 0)/batchesPerUnit, maxSavedResends)
}

func (b *resendBudget) recordSubmission(batchCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-countBudgetUnits(batchCount), 0)
}

func (b *resendBudget) takeResend(batchCount int) (isAllowed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	cost := submissionsPerResend * countBudgetUnits(batchCount)
	if isAllowed = b.debt+cost <= maxSavedResends*submissionsPerResend; isAllowed {
		b.debt += cost
	}
	return isAllowed
}
