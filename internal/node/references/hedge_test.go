package references

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLargeRequestIsRepeatedOnlyForSilentWitnesses(t *testing.T) {
	// Firm 0 is down, so 14 of the others must answer. On a cold start one spare is asked.
	const firmCount, witnessCount = 40, 15
	queries := make([]types.ReferenceQuery, maxRequestQueries)
	for index := range queries {
		queries[index].Reference = fmt.Sprintf("%060d", index)
	}
	for name, test := range map[string]struct {
		transferTime, maxDuration time.Duration
		silencePeriod             int
		maxRequestCount           int
	}{
		"uplink of 8 Mbit/s":        {transferTime: 4500 * time.Millisecond, maxDuration: 4500 * time.Millisecond, maxRequestCount: witnessCount},
		"fast uplink, third silent": {transferTime: 10 * time.Millisecond, silencePeriod: 3, maxDuration: time.Second, maxRequestCount: witnessCount * 3 / 2},
	} {
		scripts := map[types.FirmID]script{}
		for firm := types.FirmID(1); firm < firmCount; firm++ {
			scripts[firm] = script{kind: answerKind, delay: test.transferTime}
		}
		network := newScriptedNetworkOfFirms(firmCount, firmCount, scripts)
		network.silencePeriod = test.silencePeriod
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := network.service.FetchUses(t.Context(), 0, queries, 10)
			if err != nil || network.requestCount > test.maxRequestCount || time.Since(startTime) > test.maxDuration {
				t.Errorf("%s: %d requests, %v and error %v, expected at most %d and %v", name, network.requestCount, time.Since(startTime), err, test.maxRequestCount, test.maxDuration)
			}
			time.Sleep(test.transferTime)
		})
	}
}

func TestRequestsThatWaitOnSlowLinksAreNotRepeated(t *testing.T) {
	const firmCount, lookupCount, queueTime = 12, 10, 900 * time.Millisecond
	for name, test := range map[string]struct {
		ownScript       script
		maxRequestCount int
	}{"own firm answers": {script{kind: answerKind, delay: queueTime}, lookupCount}, "own firm is silent": {isSilent, lookupCount * 7}} {
		scripts := map[types.FirmID]script{0: test.ownScript}
		for firm := types.FirmID(1); firm < firmCount; firm++ {
			scripts[firm] = script{kind: answerKind, delay: queueTime}
		}
		network := newScriptedNetworkOfFirms(firmCount, firmCount, scripts)
		network.service.config.AreLinksSlow = func() bool { return true }
		synctest.Test(t, func(t *testing.T) {
			network.service.startTime = time.Now()
			for range lookupCount {
				if _, err := network.service.FetchUses(t.Context(), 0, testQueries, 10); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			}
			if time.Sleep(queueTime); network.requestCount > test.maxRequestCount {
				t.Errorf("%s: %d requests, expected at most %d", name, network.requestCount, test.maxRequestCount)
			}
		})
	}
}

func TestAnswersFromTheOwnSiteDoNotMakeRemoteWitnessesLate(t *testing.T) {
	const firmCount, witnessCount, transferTime = 40, 15, 2 * time.Second
	queries := make([]types.ReferenceQuery, maxRequestQueries)
	for index := range queries {
		queries[index].Reference = fmt.Sprintf("%060d", index)
	}
	scripts := map[types.FirmID]script{}
	for firm := types.FirmID(1); firm < firmCount; firm++ {
		if scripts[firm] = (script{kind: answerKind, delay: transferTime, roundTrip: 40 * time.Millisecond}); firm%4 == 0 {
			scripts[firm] = script{kind: answerKind, delay: time.Millisecond}
		}
	}
	network := newScriptedNetworkOfFirms(firmCount, firmCount, scripts)
	synctest.Test(t, func(t *testing.T) {
		if _, err := network.service.FetchUses(t.Context(), 0, queries, 10); err != nil || network.requestCount > witnessCount {
			t.Errorf("%d requests and the error %v, expected at most %d and none", network.requestCount, err, witnessCount)
		}
		time.Sleep(transferTime)
	})
}

func TestLookupsDoNotQueueBehindWitnessesThatAreCutOff(t *testing.T) {
	const firmCount, lookupCount, ms = 12, 40, time.Millisecond
	queries := make([]types.ReferenceQuery, 400)
	for index := range queries {
		queries[index].Reference = fmt.Sprintf("%060d", index)
	}
	// The nearest firms are cut off, and the others suffice.
	scripts := map[types.FirmID]script{}
	for firm := types.FirmID(1); firm < firmCount; firm++ {
		if scripts[firm] = (script{kind: answerKind, delay: 60 * ms, roundTrip: 60 * ms}); firm <= 6 {
			scripts[firm] = script{roundTrip: 40 * ms}
		}
	}
	network := newScriptedNetworkOfFirms(firmCount, firmCount, scripts)
	synctest.Test(t, func(t *testing.T) {
		var lookups sync.WaitGroup
		for index := range lookupCount {
			lookups.Go(func() {
				startTime := time.Now()
				if _, err := network.service.FetchUses(t.Context(), 0, queries, 10); err != nil || time.Since(startTime) > 700*ms {
					t.Errorf("lookup %d took %v with the error %v, expected at most 700ms", index, time.Since(startTime), err)
				}
			})
			time.Sleep(20 * ms)
		}
		lookups.Wait()
		time.Sleep(time.Second)
	})
}

func TestWitnessThatRespondsLateIsNotAskedAgain(t *testing.T) {
	const firmCount, lag = 12, time.Second
	scripts := map[types.FirmID]script{}
	for firm := types.FirmID(1); firm < firmCount; firm++ {
		if scripts[firm] = (script{kind: answerKind, delay: 40 * time.Millisecond, roundTrip: 40 * time.Millisecond}); firm <= 5 {
			scripts[firm] = script{kind: answerKind, delay: lag}
		}
	}
	network := newScriptedNetworkOfFirms(firmCount, firmCount, scripts)
	synctest.Test(t, func(t *testing.T) {
		network.service.startTime = time.Now()
		for index := range 5 {
			startTime := time.Now()
			if _, err := network.service.FetchUses(t.Context(), 0, testQueries, 10); err != nil || (index > 0 && time.Since(startTime) >= hedgeDelay) {
				t.Errorf("lookup %d took %v with the error %v, expected under %v", index, time.Since(startTime), err, hedgeDelay)
			}
			time.Sleep(lag + time.Millisecond)
		}
	})
}
