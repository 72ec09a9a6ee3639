package references

import (
	"fmt"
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
