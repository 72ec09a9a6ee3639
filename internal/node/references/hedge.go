package references

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A request goes to each witness in full, so its copies can take seconds to leave this node. No witness is late before they
// can have left, and a late one is replaced by no more than the rule needs. See journal/outage-recovery.md.
const (
	// An uplink sends burstBytes at once, and at least minUplinkBytesPerSecond. That rate also bounds the hedges, which count too.
	burstBytes, minUplinkBytesPerSecond = 64 << 10, 512 << 10
	transferPollInterval                = 50 * time.Millisecond
	// On slow links, requests and responses wait behind the bundles. So requests leave at only minSlowLinkBytesPerSecond, and a
	// response takes up to slowLinkHedgeDelay. The claim of slow links may be false, so it excuses at most maxSlowLinkTransferTime.
	// See journal/bugs/slow-links-decay-under-overload.md.
	minSlowLinkBytesPerSecond                   = 32 << 10
	slowLinkHedgeDelay, maxSlowLinkTransferTime = time.Second, 4 * time.Second
)

func (s *Service) areLinksSlow() bool { return s.config.AreLinksSlow != nil && s.config.AreLinksSlow() }

// getTransferTime returns the longest time that the unanswered requests of the lookups up to last can still take to leave.
func (s *Service) getTransferTime(last *lookup) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byteCount := 0
	for _, open := range s.lookups {
		if !open.startTime.After(last.startTime) {
			byteCount += len(open.payload) * max(len(open.unansweredPeers)-open.latePeerCount, 0)
		}
	}
	transferTime := ratelimit.GetCost(max(byteCount-burstBytes, 0), minUplinkBytesPerSecond)
	if s.areLinksSlow() {
		return max(transferTime, min(ratelimit.GetCost(byteCount, minSlowLinkBytesPerSecond), maxSlowLinkTransferTime))
	}
	return transferTime
}

// wave is the validators that a lookup has asked at one time.
type wave struct {
	validators []*types.Validator
	// measured are the validators whose responses show the rate of the uplink: those at other sites, or all if there are none.
	measured []*types.Validator
	isRemote bool
	// expected are the validators that were not silent at sendTime.
	expected []*types.Validator
	// The requests have left by transferEndTime. A validator then has delay.
	sendTime, transferEndTime time.Time
	delay                     time.Duration
	responseCount             int
}

func (s *Service) sendWave(open *lookup, count *responders, validators []*types.Validator) *wave {
	sent := &wave{validators: validators, expected: slices.DeleteFunc(slices.Clone(validators), s.isSilent), sendTime: time.Now()}
	sent.measured = slices.DeleteFunc(slices.Clone(validators), func(validator *types.Validator) bool {
		roundTrip, _ := transport.RemoveQuorumDelay(s.config.Network).GetRoundTrip(validator.NodeKey)
		return roundTrip < nearTolerance
	})
	if sent.isRemote = len(sent.measured) > 0; !sent.isRemote {
		sent.measured = validators
	}
	s.mutex.Lock()
	open.latePeerCount = len(open.unansweredPeers)
	for _, validator := range validators {
		open.unansweredPeers[validator.NodeKey] = validator.Firm
	}
	s.mutex.Unlock()
	sent.transferEndTime = sent.sendTime.Add(s.getTransferTime(open))
	if open.copyTime > 0 && (open.isCopyTimeRemote || !sent.isRemote) {
		sent.limitTransferTime(open.copyTime * time.Duration(len(sent.measured)))
	}
	for _, validator := range validators {
		count.addRequest(validator.Firm)
		sent.delay = max(sent.delay, s.getHedgeDelay(validator.NodeKey))
		s.mutex.Lock()
		if _, isAsked := s.askTimes[validator.NodeKey]; !isAsked {
			s.askTimes[validator.NodeKey] = sent.transferEndTime
		}
		s.mutex.Unlock()
		s.sendMessage(validator.NodeKey, open.payload)
	}
	return sent
}

// limitTransferTime records that the requests need at most remainingTime more.
func (w *wave) limitTransferTime(remainingTime time.Duration) {
	if endTime := time.Now().Add(remainingTime); endTime.Before(w.transferEndTime) {
		w.transferEndTime = endTime
	}
}

// addResponse measures the uplink once a third of the measured validators have responded. Fewer may all be on this machine.
func (w *wave) addResponse(open *lookup, received response) {
	if !slices.ContainsFunc(w.measured, func(validator *types.Validator) bool { return validator.NodeKey == received.peer }) {
		return
	}
	if w.responseCount++; w.responseCount > 1 && 3*w.responseCount >= len(w.measured) {
		open.copyTime, open.isCopyTimeRemote = max(time.Since(w.sendTime)/time.Duration(w.responseCount), 1), w.isRemote
		w.limitTransferTime(open.copyTime * time.Duration(len(w.measured)-w.responseCount))
	}
}

func (w *wave) getTransferDuration() time.Duration { return w.transferEndTime.Sub(w.sendTime) }

// getRemainingTime returns the time until the validators without a response are late.
func (w *wave) getRemainingTime() time.Duration { return time.Until(w.transferEndTime.Add(w.delay)) }

// awaitsOnlySilentPeers reports whether earlier lookups have found silent all the expected validators that owe sent a response. The
// copies for a site that is cut off never leave, so the transfer time of each further lookup would otherwise include them.
func (s *Service) awaitsOnlySilentPeers(open *lookup, sent *wave) bool {
	s.mutex.Lock()
	awaited := slices.DeleteFunc(slices.Clone(sent.expected), func(validator *types.Validator) bool {
		_, isUnanswered := open.unansweredPeers[validator.NodeKey]
		return !isUnanswered
	})
	s.mutex.Unlock()
	return len(awaited) > 0 && len(open.responses) == 0 && !slices.ContainsFunc(awaited, func(validator *types.Validator) bool { return !s.isSilent(validator) })
}

// markSilent makes isSilent true for the validators of late that have not responded to any request since it left.
func (s *Service) markSilent(late *wave) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, validator := range late.validators {
		if s.askTimes[validator.NodeKey].After(late.transferEndTime) && s.responseTimes[validator.NodeKey].Before(late.sendTime) {
			s.askTimes[validator.NodeKey] = late.transferEndTime
		}
	}
}

// selectReplacements divides reserve. It selects the validators whose firms complete the rule, at least minCount, and as many more
// as the repair budget pays for.
func (s *Service) selectReplacements(reserve []*types.Validator, count *responders, minCount, requestBytes int) (selected, remaining []*types.Validator) {
	firms := slices.Clone(count.answeredFirms)
	isMet := count.rule.IsMetBy(firms, 0)
	for _, validator := range reserve {
		if isMet || slices.Contains(firms, validator.Firm) {
			remaining = append(remaining, validator)
		} else {
			selected, firms = append(selected, validator), append(firms, validator.Firm)
			isMet = count.rule.IsMetBy(firms, 0)
		}
	}
	for len(remaining) > 0 && len(selected) < maxWaveSize && (len(selected) < minCount || (s.config.TrySpendRepair != nil && s.config.TrySpendRepair(requestBytes))) {
		selected, remaining = append(selected, remaining[0]), remaining[1:]
	}
	return selected, remaining
}
