package references

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// distantNetwork has a round trip to each peer.
type distantNetwork struct {
	responseChannel
	roundTrips map[transport.PeerID]time.Duration
}

func (n distantNetwork) GetRoundTrip(peer transport.PeerID) (time.Duration, bool) {
	return n.roundTrips[peer], true
}

func TestWitnessesAreTheLargestFirmsWithinTheShortestSufficientRoundTrip(t *testing.T) {
	const ms = time.Millisecond
	network := distantNetwork{roundTrips: map[transport.PeerID]time.Duration{}}
	validators := chaintest.NewFixture(chaintest.Options{FirmCount: 7}).Genesis.Validators.GetValidators()
	var candidates []*types.Validator
	for index, roundTrip := range []time.Duration{200 * ms, ms, 2 * ms, 3 * ms, 10 * ms, 80 * ms, 80 * ms} {
		validators[index].Power, network.roundTrips[validators[index].NodeKey] = []types.Power{30, 5, 10, 20, 15, 10, 10}[index], roundTrip
		candidates = append(candidates, &validators[index])
	}
	rule := types.NewWitnessRule(chaintest.Must(types.NewValidatorSet(validators)), nil)
	synctest.Test(t, func(t *testing.T) {
		service := &Service{config: Config{Network: network}, askTimes: map[transport.PeerID]time.Time{}, responseTimes: map[transport.PeerID]time.Time{}}
		expectWitnesses := func(expected ...int) {
			t.Helper()
			var indexes []int
			for _, witness := range service.selectWitnesses(candidates, rule) {
				indexes = append(indexes, slices.Index(candidates, witness))
			}
			if fmt.Sprint(indexes) != fmt.Sprint(expected) {
				t.Errorf("witnesses = %v, expected %v", indexes, expected)
			}
		}
		expectWitnesses(3, 4, 2, 1)
		for _, candidate := range candidates {
			service.responseTimes[candidate.NodeKey] = time.Now()
		}
		expectWitnesses(3, 4)
		service.askTimes[candidates[3].NodeKey] = time.Now()
		time.Sleep(hedgeDelay)
		expectWitnesses(4, 2, 5)
		time.Sleep(silenceMemory)
		expectWitnesses(3, 4, 2, 1)
	})
}

func TestOneSilentValidatorEndsTheWaitForItsFirm(t *testing.T) {
	network := newScriptedNetwork(5*testFirmCount, map[types.FirmID]script{0: isSilent, 1: answersUnused, 2: answersUnused, 3: answersUnused})
	synctest.Test(t, func(t *testing.T) {
		count := network.service.newResponders(0)
		network.service.askTimes[network.listFirstTier(&count)[0].NodeKey] = time.Now().Add(-hedgeDelay)
		if first := network.listFirstTier(&count); len(first) != 5+3 {
			t.Errorf("the first tier has %d validators, expected the firm's 5 and 3 witnesses", len(first))
		}
	})
}

func TestFirmThatAClientHasBypassedIsAskedAloneOnlyAfterAResponse(t *testing.T) {
	network := newScriptedNetwork(5*testFirmCount, map[types.FirmID]script{0: isSilent, 1: answersUnused, 2: answersUnused, 3: answersUnused})
	synctest.Test(t, func(t *testing.T) {
		count := network.service.newResponders(0)
		own := network.listFirstTier(&count)[0].NodeKey
		count.hasBypassedOwnFirm = true
		expectFirstTier := func(expectedCount int) {
			t.Helper()
			if first := network.listFirstTier(&count); len(first) != expectedCount {
				t.Errorf("the first tier has %d validators, expected %d", len(first), expectedCount)
			}
		}
		expectFirstTier(5 + 3)
		// The witnesses were faster, so the request is closed.
		network.service.askTimes[own] = time.Now()
		network.service.HandleMessage(own, encodeHeader(declineKind, 1))
		expectFirstTier(1)
		time.Sleep(responseMemory + time.Millisecond)
		expectFirstTier(5 + 3)
	})
}

func (n *scriptedNetwork) listFirstTier(count *responders) []*types.Validator {
	tiers, _ := n.service.listTiers(count)
	return tiers[0]
}

func TestLargeSetIsAskedInSmallWaves(t *testing.T) {
	const firmCount, validatorCount = 40, 400
	scripts := map[types.FirmID]script{}
	for firm := range types.FirmID(firmCount) {
		scripts[firm] = isSilent
	}
	service := newScriptedNetworkOfFirms(firmCount, validatorCount, scripts).service
	service.config.TrySpendRepair = func(int) bool { return true }
	count := service.newResponders(0)
	waves, reserve := service.listTiers(&count)
	for len(reserve) > 0 {
		var next []*types.Validator
		next, reserve = service.selectReplacements(reserve, &count, 1, 1)
		waves = append(waves, next)
	}
	if askedCount := len(slices.Concat(waves...)); askedCount != validatorCount || slices.ContainsFunc(waves, func(next []*types.Validator) bool { return len(next) > maxWaveSize }) {
		t.Errorf("%d waves have %d validators, expected all %d in waves of at most %d", len(waves), askedCount, validatorCount, maxWaveSize)
	}
}

func TestAttestationAsksOneValidatorOfASilentFirm(t *testing.T) {
	network := newScriptedNetwork(5*testFirmCount, map[types.FirmID]script{0: isSilent, 1: answersUnused, 2: answersUnused, 3: answersUnused})
	count := network.service.newResponders(0)
	count.isAttestation, count.hasBypassedOwnFirm = true, true
	if tiers, reserve := network.service.listTiers(&count); len(tiers[0]) != 1+3 || len(tiers[0])+len(reserve) != 4*5 {
		t.Errorf("the first tier has %d validators and the reserve %d, expected the firm's 1 and 3 witnesses, and all others", len(tiers[0]), len(reserve))
	}
}
