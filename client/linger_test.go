package client

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// simulateLinger feeds the policy a steady load for 30 one-second blocks, each of which includes the
// rounds that started at least lead before its time. The chain's clock is an hour ahead. It returns the
// number of rounds, and the longest time that a row which missed a block had been queued by its deadline.
func simulateLinger(policy *lingerPolicy, lead time.Duration) (roundCount int, worstLoss time.Duration) {
	const confirmationTime = 150 * time.Millisecond
	origin := time.Unix(1_800_000_000, 0)
	getHeight := func(roundStart time.Time) types.Height {
		return types.Height((roundStart.Sub(origin)+lead)/time.Second) + 1
	}
	getBlockTime := func(height types.Height) time.Time { return origin.Add(time.Duration(height) * time.Second) }
	var pending []time.Time
	for now := origin; now.Before(getBlockTime(30)); roundCount++ {
		pending = slices.DeleteFunc(pending, func(roundStart time.Time) bool {
			height := getHeight(roundStart)
			isConfirmed := now.Sub(getBlockTime(height)) >= confirmationTime
			if isConfirmed {
				header := types.Header{Context: types.Context{Height: height}, Payload: types.Payload{Time: types.NewTime(getBlockTime(height).Add(time.Hour))}}
				policy.recordInclusion(&header, roundStart, 100)
			}
			return isConfirmed
		})
		roundStart := now.Add(policy.getDelay(now))
		if getHeight(roundStart) > getHeight(now) {
			worstLoss = max(worstLoss, getBlockTime(getHeight(now)).Add(-lead).Sub(now))
		}
		pending, now = append(pending, roundStart), roundStart
	}
	return roundCount, worstLoss
}

func TestAdaptiveLingerCutsRoundsWithoutMissingBlocks(t *testing.T) {
	const minimum = 5 * time.Millisecond
	for _, lead := range []time.Duration{3 * time.Millisecond, 87 * time.Millisecond, 412 * time.Millisecond} {
		constantCount, _ := simulateLinger(newLingerPolicy(minimum, minimum, time.Second), lead)
		adaptiveCount, worstLoss := simulateLinger(newLingerPolicy(minimum, 200*time.Millisecond, time.Second), lead)
		if adaptiveCount > constantCount/5 || worstLoss > minimum {
			t.Errorf("lead %s: %d rounds instead of %d, and a row missed its block by lingering for %s", lead, adaptiveCount, constantCount, worstLoss)
		}
	}
}

func TestLightLoadAndStalledChainUseTheMinimumLinger(t *testing.T) {
	policy, origin := newLingerPolicy(time.Millisecond, 200*time.Millisecond, time.Second), time.Unix(1_800_000_000, 0)
	recordBlock := func(height types.Height, rowCount int) time.Time {
		blockTime := origin.Add(time.Duration(height) * time.Second)
		policy.recordInclusion(&types.Header{Context: types.Context{Height: height}, Payload: types.Payload{Time: types.NewTime(blockTime)}}, blockTime, rowCount)
		return blockTime.Add(500 * time.Millisecond)
	}
	recordBlock(1, minBusyRows)
	recordBlock(2, minBusyRows)
	midInterval := recordBlock(3, 1)
	busy, stalled := policy.getDelay(midInterval), policy.getDelay(midInterval.Add(time.Minute))
	if light := policy.getDelay(recordBlock(4, 1)); busy != 200*time.Millisecond || stalled != time.Millisecond || light != time.Millisecond {
		t.Errorf("linger is %s when busy, %s when stalled and %s under light load", busy, stalled, light)
	}
}
