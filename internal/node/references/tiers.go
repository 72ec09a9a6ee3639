package references

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// The next tier of nodes is asked after a silence of a round trip and answerTime, and at least hedgeDelay.
	hedgeDelay, answerTime = 250 * time.Millisecond, 100 * time.Millisecond
	// After silenceMemory a silent validator is tried again. Its response may have been lost with a link.
	silenceMemory = 30 * time.Second
	// For responseMemory a witness counts as one that answers.
	responseMemory = 2 * time.Second
	// nearTolerance is how much longer than that of the furthest needed witness the round trip of another may be.
	nearTolerance = 15 * time.Millisecond
	// maxWaveSize bounds the replacements that are asked at once, unless the rule needs more.
	maxWaveSize = 32
)

// listTiers returns the connected validators to ask, in nonempty tiers: one of the firm's own, unless one of those is silent or
// all are in doubt; then its others, or one of them for an attestation, and the assigned nodes of enough other firms to decide. reserve has the remaining assigned
// nodes, and the other nodes, which may have kept an earlier assignment.
func (s *Service) listTiers(count *responders) (tiers [][]*types.Validator, reserve []*types.Validator) {
	directory, validators := count.directory, count.validators
	firmIDs := map[string]types.FirmID{}
	for index := range directory.Firms {
		firmIDs[directory.Firms[index].Name] = directory.Firms[index].ID
	}
	var own, assigned, unassigned []*types.Validator
	for _, index := range rand.Perm(validators.GetCount()) {
		switch validator := validators.GetValidator(index); {
		case validator.NodeKey != s.self && !s.config.Network.IsConnected(validator.NodeKey):
		case validator.Firm == count.ownFirm:
			own = append(own, validator)
		case count.rule.GetFirmPower(validator.Firm) == 0:
		case validators.GetIndexNode(validator, firmIDs[validator.Firm]).IsAssigned(count.firm):
			assigned = append(assigned, validator)
		default:
			unassigned = append(unassigned, validator)
		}
	}
	var first []*types.Validator
	isDoubted := count.hasBypassedOwnFirm && !s.areLinksSlow() &&
		!slices.ContainsFunc(own, func(validator *types.Validator) bool { return validator.NodeKey == s.self || !s.isUntried(validator) })
	if len(own) > 0 && !isDoubted && !slices.ContainsFunc(own, s.isSilent) { // A firm's validators tend to fail together.
		first, own = own[:1], own[1:]
	}
	witnesses := s.selectWitnesses(assigned, count.rule)
	assigned = slices.DeleteFunc(assigned, func(validator *types.Validator) bool { return slices.Contains(witnesses, validator) })
	slices.SortStableFunc(assigned, func(a, b *types.Validator) int {
		return cmp.Compare(count.rule.GetFirmPower(b.Firm), count.rule.GetFirmPower(a.Firm))
	})
	var silent []*types.Validator
	for _, validator := range assigned {
		if s.isSilent(validator) {
			silent = append(silent, validator)
		} else {
			reserve = append(reserve, validator)
		}
	}
	var furtherOwn []*types.Validator
	if count.isAttestation && len(own) > 1 && len(witnesses) > 0 { // Each copy of the batches loads a machine that may be slow.
		own, furtherOwn = own[:1:1], own[1:]
	}
	tiers = slices.DeleteFunc([][]*types.Validator{first, append(own, witnesses...)}, func(tier []*types.Validator) bool { return len(tier) == 0 })
	return tiers, slices.Concat(reserve, furtherOwn, silent, unassigned)
}

// selectWitnesses returns candidates that meet rule, or all that are not silent if those do not. It minimizes the longest round trip,
// and then their number: each gets a copy of the batches, and every validator verifies its attestation.
func (s *Service) selectWitnesses(candidates []*types.Validator, rule *types.WitnessRule) []*types.Validator {
	candidates = slices.DeleteFunc(slices.Clone(candidates), s.isSilent)
	if len(candidates) == 0 {
		return nil
	}
	roundTrips := make(map[*types.Validator]time.Duration, len(candidates))
	for _, validator := range candidates {
		roundTrips[validator], _ = s.config.Network.GetRoundTrip(validator.NodeKey)
	}
	slices.SortStableFunc(candidates, func(a, b *types.Validator) int { return cmp.Compare(roundTrips[a], roundTrips[b]) })
	maxRoundTrip := roundTrips[candidates[countNeededWitnesses(candidates, rule)-1]] + nearTolerance
	candidates = slices.DeleteFunc(candidates, func(validator *types.Validator) bool { return roundTrips[validator] > maxRoundTrip })
	slices.SortStableFunc(candidates, func(a, b *types.Validator) int {
		return cmp.Compare(rule.GetFirmPower(b.Firm), rule.GetFirmPower(a.Firm))
	})
	count := countNeededWitnesses(candidates, rule)
	// A witness that has not responded lately may have failed together with the firm's validators.
	if index := slices.IndexFunc(candidates[:count], s.isUntried); index >= 0 {
		count = 1 + countNeededWitnesses(slices.Delete(slices.Clone(candidates), index, index+1), rule)
	}
	return candidates[:count]
}

func (s *Service) isUntried(validator *types.Validator) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.responseTimes[validator.NodeKey]) > responseMemory
}

// countNeededWitnesses returns the length of the shortest prefix of candidates that meets rule, or of all if none does.
func countNeededWitnesses(candidates []*types.Validator, rule *types.WitnessRule) int {
	var firms []string
	for _, validator := range candidates {
		if firms = append(firms, validator.Firm); rule.IsMetBy(firms, 0) {
			break
		}
	}
	return len(firms)
}

func (s *Service) getHedgeDelay(peer transport.PeerID) time.Duration {
	roundTrip, _ := transport.RemoveQuorumDelay(s.config.Network).GetRoundTrip(peer)
	if s.areLinksSlow() {
		return roundTrip + slowLinkHedgeDelay
	}
	return max(hedgeDelay, roundTrip+answerTime)
}

// isSilent reports whether validator has left a request without a response for its hedge delay, and has sent none in time since.
func (s *Service) isSilent(validator *types.Validator) bool {
	s.mutex.Lock()
	askTime, isAsked := s.askTimes[validator.NodeKey]
	if isAsked && time.Since(askTime) > silenceMemory {
		isAsked = false
		delete(s.askTimes, validator.NodeKey)
	}
	s.mutex.Unlock()
	return isAsked && time.Since(askTime) >= s.getHedgeDelay(validator.NodeKey)
}
