package simulator

import "testing"

// A faulty proposer gives a third of the power the manifest of its block, but not the slice. Those validators must
// catch up before honest firms report them, and before their own turns.
func TestWithheldSliceGetsNoHonestValidatorPassedOver(t *testing.T) {
	for _, intervalMs := range []uint64{200, 500, 1000} {
		for timing := range proposalTimingCount {
			runWithheldParents(t, intervalMs, maxTimelyDelay, strategy{
				isCompliant: true, voteRate: 1, certificateRate: 1, reachRate: 1, proposalRate: 1, exclusionRate: 1, withholdsSlice: true,
				timing: timing, blockTime: earliestBlockTime, reportRate: 1,
			})
		}
	}
}
