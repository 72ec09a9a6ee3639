package client

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// simulateLinger feeds the policy a steady load for 30 one-second blocks, each of which includes the
// jobs that started at least lead before its time. The chain's clock is an hour ahead. It returns the
// number of jobs, and the longest time that a row which missed a block had been queued by its deadline,
// once the policy has learned it.
func simulateLinger(policy *lingerPolicy, lead time.Duration) (jobCount int, worstLoss time.Duration) {
	const confirmationTime, learningBlockCount = 150 * time.Millisecond, 15
	origin := time.Unix(1_800_000_000, 0)
	getHeight := func(jobStart time.Time) types.Height {
		return types.Height((jobStart.Sub(origin)+lead)/time.Second) + 1
	}
	getBlockTime := func(height types.Height) time.Time { return origin.Add(time.Duration(height) * time.Second) }
	var pending []time.Time
	for now := origin; now.Before(getBlockTime(30)); jobCount++ {
		pending = slices.DeleteFunc(pending, func(jobStart time.Time) bool {
			height := getHeight(jobStart)
			isConfirmed := now.Sub(getBlockTime(height)) >= confirmationTime
			if isConfirmed {
				header := types.Header{Context: types.Context{Height: height}, Payload: types.Payload{Time: types.NewTime(getBlockTime(height).Add(time.Hour))}}
				policy.recordInclusion(&header, jobStart, getBlockTime(height).Add(confirmationTime), 100)
			}
			return isConfirmed
		})
		jobStart := now.Add(policy.getDelay(now, int64(len(pending)), 100*int64(len(pending))))
		if getHeight(jobStart) > getHeight(now) && getHeight(now) > learningBlockCount {
			worstLoss = max(worstLoss, getBlockTime(getHeight(now)).Add(-lead).Sub(now))
		}
		pending, now = append(pending, jobStart), jobStart
	}
	return jobCount, worstLoss
}

func TestAdaptiveLingerCutsJobsWithoutMissingBlocks(t *testing.T) {
	const minimum = 5 * time.Millisecond
	for _, lead := range []time.Duration{3 * time.Millisecond, 87 * time.Millisecond, 412 * time.Millisecond} {
		constantCount, _ := simulateLinger(newLingerPolicy(minimum, minimum, time.Second), lead)
		adaptiveCount, worstLoss := simulateLinger(newLingerPolicy(minimum, 200*time.Millisecond, time.Second), lead)
		if adaptiveCount > constantCount/5 || worstLoss > 2*minimum {
			t.Errorf("lead %s: %d jobs instead of %d, and a row missed its block by lingering for %s", lead, adaptiveCount, constantCount, worstLoss)
		}
	}
}

func TestLingerWithoutAPredictionFollowsTheBacklog(t *testing.T) {
	policy, origin := newLingerPolicy(time.Millisecond, 200*time.Millisecond, time.Second), time.Unix(1_800_000_000, 0)
	recordBlock := func(height types.Height, rowCount int) time.Time {
		blockTime := origin.Add(time.Duration(height) * time.Second)
		policy.recordInclusion(&types.Header{Context: types.Context{Height: height}, Payload: types.Payload{Time: types.NewTime(blockTime)}}, blockTime, blockTime, rowCount)
		return blockTime.Add(500 * time.Millisecond)
	}
	recordBlock(1, minBusyRows)
	recordBlock(2, minBusyRows)
	midInterval := recordBlock(3, 1)
	requireDelay := func(name string, now time.Time, jobCount, rowCount int64, expected time.Duration) {
		if actual := policy.getDelay(now, jobCount, rowCount); actual != expected {
			t.Errorf("linger is %s when %s, expected %s", actual, name, expected)
		}
	}
	requireDelay("busy", midInterval, 10, 10_000, 200*time.Millisecond)
	requireDelay("idle", midInterval.Add(time.Minute), 0, 0, time.Millisecond)
	requireDelay("falling behind", midInterval.Add(time.Minute), 60, 10_000, 60*time.Millisecond)
	requireDelay("stalled", midInterval.Add(time.Minute), 5000, 10_000, time.Second)
	requireDelay("lightly loaded", recordBlock(4, 1), 100, 100, time.Millisecond)
}

// recordBusyBlock records a block whose last job started at its time, and returns the linger at the next deadline.
func recordBusyBlock(policy *lingerPolicy, height types.Height, lateness, confirmationTime time.Duration) time.Duration {
	blockTime := time.Unix(1_800_000_000+int64(height), 0).Add(lateness)
	header := types.Header{Context: types.Context{Height: height}, Payload: types.Payload{Time: types.NewTime(blockTime)}}
	policy.recordInclusion(&header, blockTime, blockTime.Add(confirmationTime), minBusyRows)
	return policy.getDelay(blockTime.Add(time.Second), 1, minBusyRows)
}

func TestLingerAtADeadlineFollowsPredictionErrorAndConfirmationTime(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ jitter, confirmationTime, expected time.Duration }{
		{0, 100 * ms, 5 * ms}, {60 * ms, 100 * ms, 30 * ms}, {0, 300 * ms, 5 * ms}, {0, 500 * ms, 100 * ms}, {0, 2000 * ms, 200 * ms},
	} {
		policy := newLingerPolicy(5*time.Millisecond, 200*time.Millisecond, time.Second)
		actual := recordBusyBlock(policy, 1, 0, 100*time.Millisecond)
		for height := range types.Height(2 * lingerSampleCount) {
			actual = recordBusyBlock(policy, height+2, time.Duration(height%2)*test.jitter, test.confirmationTime)
		}
		if actual != test.expected {
			t.Errorf("jitter %s, confirmation time %s: linger is %s, expected %s", test.jitter, test.confirmationTime, actual, test.expected)
		}
	}
}
