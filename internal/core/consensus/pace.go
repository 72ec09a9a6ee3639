package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
)

const (
	// paceBurst is the number of heights that may pass without a wait.
	paceBurst = 3
	// paceRatePercent is the refill rate, in percent of a token a block interval. The surplus over 100 covers
	// clock rate differences, and refills the bucket after catch-up.
	paceRatePercent = 105
	// maxGossipInterval bounds how far distant validators, or faulty ones that seem distant, extend a shorter block interval.
	maxGossipInterval = 100 * time.Millisecond
)

// pacer is a token bucket that bounds the rate of heights. It reads only the monotonic clock, so no proposer
// can influence it. See journal/pace.md.
type pacer struct {
	bucket ratelimit.Bucket
	// tokenAt is when the bucket has the token of the current height.
	tokenAt time.Duration
	// tokenPeriod is the refill time of one token.
	tokenPeriod time.Duration
}

// spendToken charges a committed height. The bucket never goes into debt, so a node that has just caught up
// waits less than one interval.
func (p *pacer) spendToken(now, interval time.Duration) {
	cost := interval * 100 / paceRatePercent
	p.tokenPeriod = cost
	p.bucket.Spend(now, min(cost, paceBurst*cost-p.bucket.GetRefillTime(now)))
	p.tokenAt = now + p.bucket.GetDelay(now, (paceBurst-1)*cost)
}

// getTrailingTokenTime returns the latest tokenAt of a validator that entered the height by enteredAt, and got an earlier block up to
// an interval after this node. Its bucket trails by that time until both fill up, which faulty proposers can prevent.
func (p *pacer) getTrailingTokenTime(enteredAt time.Duration) time.Duration {
	return min(p.bucket.GetDelay(0, (paceBurst-2)*p.tokenPeriod), enteredAt+p.tokenPeriod)
}

// measurePaceInterval extends a short block interval to the one-way delay of the most distant connected validator. Otherwise a nearby
// quorum decides 20 heights before the evidence that only this validator holds can reach a proposer.
func (t *roundTimer) measurePaceInterval(view *schedule.View) time.Duration {
	interval := view.Parameters.GetBlockInterval()
	for index := 0; index < view.Validators.GetCount() && interval < maxGossipInterval; index++ {
		if peer := view.Validators.GetValidator(index).NodeKey; peer != t.config.Self {
			roundTrip, _ := t.config.GetRoundTrip(peer)
			interval = max(interval, min(roundTrip/2, maxGossipInterval))
		}
	}
	return interval
}

// isWaitingForToken reports whether it is too early to prevote. A polka or a commit certificate of the height
// proves that honest validators had their token, and so ends the wait.
func (t *roundTimer) isWaitingForToken() bool {
	return t.getNow() < t.pacer.tokenAt && len(t.height.polkas) == 0 && t.height.commit == nil
}
