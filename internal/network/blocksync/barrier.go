package blocksync

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// barrierSpacing is the least time between two queries, which bounds what readers cost the validators.
	barrierSpacing = 20 * time.Millisecond
	// A query first goes to just over a quorum. After barrierWideningDelay it goes to everyone who has
	// not answered, and again at doubling intervals up to maxBarrierRetryInterval.
	barrierWideningDelay    = 100 * time.Millisecond
	maxBarrierRetryInterval = time.Second
	// In a set above transport.MaxDirectFanout, the spacing and the widening delay grow by these times for each further validator.
	spacingPerValidator, wideningDelayPerValidator = 200 * time.Microsecond, time.Millisecond
)

type barrierWaiter struct{ done func(types.Height) }

// readBarrier coalesces waiters: those that arrive during a query wait for the next one, because the
// running query's answers may be older than their request.
type readBarrier struct {
	*services
	discovery *tipDiscovery

	query         *barrierQuery
	waiters       []*barrierWaiter
	nextStartTime time.Duration
	isScheduled   bool
	// lastAnswered holds the peers that answered the previous query, which are asked first.
	lastAnswered map[transport.PeerID]types.Height
}

type barrierQuery struct {
	nonce       uint64
	waiters     []*barrierWaiter
	tips        map[transport.PeerID]types.Height
	cancelTimer func()
}

func (b *readBarrier) addWaiter(waiter *barrierWaiter) {
	b.waiters = append(b.waiters, waiter)
	b.advanceBarrier()
}

func (b *readBarrier) removeWaiter(waiter *barrierWaiter) {
	if waiter.done == nil {
		return
	}
	isRemoved := func(entry *barrierWaiter) bool { return entry == waiter }
	b.waiters = slices.DeleteFunc(b.waiters, isRemoved)
	if query := b.query; query != nil {
		query.waiters = slices.DeleteFunc(query.waiters, isRemoved)
		b.advanceBarrier()
	}
}

func (b *readBarrier) advanceBarrier() {
	if query := b.query; query != nil {
		tip, isCurrent := b.checkQuery(query)
		if !isCurrent && len(query.waiters) > 0 {
			return
		}
		query.cancelTimer()
		b.query, b.lastAnswered = nil, query.tips
		for _, waiter := range query.waiters {
			waiter.done(tip)
			waiter.done = nil
		}
	}
	if len(b.waiters) == 0 || b.isScheduled {
		return
	}
	b.isScheduled = true
	b.config.Loop.PostAfter(max(0, b.nextStartTime-b.config.Loop.GetMonotonicTime()), b.startQuery)
}

func (b *readBarrier) startQuery() {
	query := &barrierQuery{nonce: b.random.Uint64(), waiters: b.waiters, tips: map[transport.PeerID]types.Height{}}
	b.query, b.waiters, b.isScheduled = query, nil, false
	b.nextStartTime = b.config.Loop.GetMonotonicTime() + barrierSpacing + time.Duration(b.countExcessValidators())*spacingPerValidator
	b.sendQuery(query, 0)
	b.advanceBarrier()
}

func (b *readBarrier) countExcessValidators() int {
	return max(b.config.GetView().Validators.GetCount()-transport.MaxDirectFanout, 0)
}

// getBarrierSets returns the tip and the distinct sets of the two heights after it.
func (b *readBarrier) getBarrierSets() (types.Height, []*types.ValidatorSet) {
	view := b.config.GetView()
	sets := []*types.ValidatorSet{view.Validators}
	if next := view.GetValidatorsOfNextHeight(); next.GetHash() != view.Validators.GetHash() {
		sets = append(sets, next)
	}
	return view.GetHeight() - 1, sets
}

// sendQuery asks the validators that have not answered; previousDelay is 0 the first time.
func (b *readBarrier) sendQuery(query *barrierQuery, previousDelay time.Duration) {
	payload := encodeMessage(&barrierRequest{nonce: query.nonce})
	_, sets := b.getBarrierSets()
	for _, validators := range sets {
		var askedPower types.Power
		for _, validator := range b.orderValidators(validators) {
			if previousDelay == 0 && validators.IsQuorum(askedPower-askedPower/16) {
				break
			}
			if _, hasAnswered := query.tips[validator.NodeKey]; !hasAnswered && b.config.Network.IsConnected(validator.NodeKey) {
				b.config.Network.Send(validator.NodeKey, transport.Sync, payload)
				askedPower += validator.Power
			}
		}
	}
	delay := min(maxBarrierRetryInterval, max(barrierWideningDelay+time.Duration(b.countExcessValidators())*wideningDelayPerValidator, 2*previousDelay))
	query.cancelTimer = b.config.Loop.PostAfter(delay, func() {
		b.sendQuery(query, delay)
		b.advanceBarrier()
	})
}

// orderValidators puts first those that answered last time, and among them the most powerful.
func (b *readBarrier) orderValidators(validators *types.ValidatorSet) []*types.Validator {
	var answered, others []*types.Validator
	for index := range validators.GetCount() {
		validator := validators.GetValidator(index)
		if _, hasAnswered := b.lastAnswered[validator.NodeKey]; hasAnswered {
			answered = append(answered, validator)
		} else if validator.NodeKey != b.config.Self {
			others = append(others, validator)
		}
	}
	for _, group := range [][]*types.Validator{answered, others} {
		slices.SortStableFunc(group, func(left, right *types.Validator) int { return cmp.Compare(right.Power, left.Power) })
	}
	return append(answered, others...)
}

func (b *readBarrier) checkQuery(query *barrierQuery) (types.Height, bool) {
	// Recovery is read first: it makes only a tip count that is read afterwards.
	isRecovered := b.config.IsRecovered()
	tip, sets := b.getBarrierSets()
	for _, validators := range sets {
		var power types.Power
		for index := range validators.GetCount() {
			validator := validators.GetValidator(index)
			reportedTip, hasAnswered := query.tips[validator.NodeKey]
			if (hasAnswered && reportedTip <= tip) || (validator.NodeKey == b.config.Self && isRecovered) {
				power += validator.Power
			}
		}
		if !validators.IsQuorum(power) {
			return tip, false
		}
	}
	return tip, true
}

func (b *readBarrier) handleBarrierRequest(client *peer, request *barrierRequest) {
	if b.peers.admitMessage(client) && b.config.IsRecovered() {
		b.peers.sendMessage(client, &barrierResponse{nonce: request.nonce, tip: max(b.local.getTip(), b.config.Store.GetTip())})
	}
}

func (b *readBarrier) handleBarrierResponse(sender *peer, response *barrierResponse) {
	query := b.query
	if query == nil || query.nonce != response.nonce {
		return
	}
	if _, hasAnswered := query.tips[sender.id]; !hasAnswered {
		query.tips[sender.id] = response.tip
		b.discovery.handleHint(sender, response.tip)
		b.advanceBarrier()
	}
}
