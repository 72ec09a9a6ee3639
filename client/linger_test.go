package client

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var lingerOrigin = time.Unix(1_800_000_000, 0)

func getBlockTime(height types.Height) time.Time {
	return lingerOrigin.Add(time.Duration(height) * time.Second)
}

// newHeader returns a header of a chain whose clock is an hour ahead.
func newHeader(height types.Height) *types.Header {
	return &types.Header{Context: types.Context{Height: height}, Payload: types.Payload{Time: types.NewTime(getBlockTime(height).Add(time.Hour))}}
}

// simulatedFirm has rows in a block if their job started at least lead before the block's time.
type simulatedFirm struct {
	lead          time.Duration
	rowsPerSecond int
}

func (f simulatedFirm) getHeight(jobStart time.Time) types.Height {
	return types.Height((jobStart.Sub(lingerOrigin)+f.lead)/time.Second) + 1
}

// simulateLinger feeds the policy a steady load for 30 one-second blocks. It returns the number of jobs, and the longest
// time that a row of the first firm which missed a block had been queued by its deadline, once the policy has learned it.
func simulateLinger(policy *lingerPolicy, firms ...simulatedFirm) (jobCount int, worstLoss time.Duration) {
	const confirmationTime, learningBlockCount = 150 * time.Millisecond, 15
	type batch struct {
		jobStart time.Time
		height   types.Height
		rowCount int
	}
	var pending []batch
	for now := lingerOrigin; now.Before(getBlockTime(30)); jobCount++ {
		pending = slices.DeleteFunc(pending, func(b batch) bool {
			isConfirmed := now.Sub(getBlockTime(b.height)) >= confirmationTime
			if isConfirmed {
				policy.recordInclusion(newHeader(b.height), b.jobStart, b.rowCount)
			}
			return isConfirmed
		})
		jobStart := now.Add(policy.getDelay(now))
		if height := firms[0].getHeight(now); firms[0].getHeight(jobStart) > height && height > learningBlockCount {
			worstLoss = max(worstLoss, getBlockTime(height).Add(-firms[0].lead).Sub(now))
		}
		for _, firm := range firms {
			pending = append(pending, batch{jobStart, firm.getHeight(jobStart), int(jobStart.Sub(now).Seconds() * float64(firm.rowsPerSecond))})
		}
		now = jobStart
	}
	return jobCount, worstLoss
}

func TestAdaptiveLingerCutsJobsWithoutMissingBlocks(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		firms   []simulatedFirm
		maxLoss time.Duration
	}{
		"near":                   {[]simulatedFirm{{3 * ms, 10_000}}, 10 * ms},
		"distant":                {[]simulatedFirm{{87 * ms, 10_000}}, 10 * ms},
		"very distant":           {[]simulatedFirm{{412 * ms, 10_000}}, 10 * ms},
		"distant beside near":    {[]simulatedFirm{{287 * ms, 5000}, {87 * ms, 5000}}, 20 * ms},
		"near beside stragglers": {[]simulatedFirm{{87 * ms, 10_000}, {287 * ms, 100}}, 10 * ms},
	} {
		constantCount, _ := simulateLinger(newLingerPolicy(5*ms, 5*ms, time.Second), test.firms...)
		adaptiveCount, worstLoss := simulateLinger(newLingerPolicy(5*ms, 200*ms, time.Second), test.firms...)
		if adaptiveCount > constantCount/5 || worstLoss > test.maxLoss {
			t.Errorf("%s: %d jobs instead of %d, and a row missed its block by lingering for %s", name, adaptiveCount, constantCount, worstLoss)
		}
	}
}

func TestLingerWithoutAPredictionFollowsTheBacklog(t *testing.T) {
	policy := newLingerPolicy(time.Millisecond, 200*time.Millisecond, time.Second)
	recordBlock := func(height types.Height, rowCount int) time.Time {
		policy.recordInclusion(newHeader(height), getBlockTime(height), rowCount)
		return getBlockTime(height).Add(500 * time.Millisecond)
	}
	recordBlock(1, minBusyRows)
	recordBlock(2, minBusyRows)
	midInterval := recordBlock(3, 1)
	requireDelay := func(name string, now time.Time, jobCount, rowCount int64, expected time.Duration) {
		if actual := max(policy.getDelay(now), getBacklogDelay(jobCount, rowCount)); actual != expected {
			t.Errorf("linger is %s when %s, expected %s", actual, name, expected)
		}
	}
	requireDelay("busy", midInterval, 10, 10_000, 200*time.Millisecond)
	requireDelay("idle", midInterval.Add(time.Minute), 0, 0, time.Millisecond)
	requireDelay("falling behind", midInterval.Add(time.Minute), 60, 10_000, 60*time.Millisecond)
	requireDelay("stalled", midInterval.Add(time.Minute), 5000, 10_000, time.Second)
	requireDelay("lightly loaded", recordBlock(4, 1), 100, 100, time.Millisecond)
}

func TestBurstEndsALingerEarlyOnlyIfNodesAreDistant(t *testing.T) {
	const linger = 5 * time.Millisecond
	c := &Client{pool: new(nodePool), options: Options{Linger: linger}, linger: newLingerPolicy(200*time.Millisecond, time.Second, time.Second)}
	for networkDelay, expected := range map[time.Duration]time.Duration{40 * time.Millisecond: 200 * time.Millisecond, 160 * time.Millisecond: minBurstDelay} {
		c.pool.networkDelay.Store(int64(networkDelay))
		if _, burstDelay := c.getLinger(); burstDelay != expected {
			t.Errorf("the burst delay is %s at a network delay of %s, expected %s", burstDelay, networkDelay, expected)
		}
	}
}
