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
)

type barrierWaiter struct{ done func(types.Height) }

// barrierState coalesces waiters: those that arrive during a query wait for the next one, because the
// running query's answers may be older than their request.
type barrierState struct {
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

// WaitUntilCurrent calls done, on the loop, with this node's tip once that is at least every height
// that was acknowledged to any client before the call. Without a reachable quorum it waits until
// cancel is called; done may still run once after that.
//
// An acknowledged height has been committed by a quorum of its set. So if a height above the tip T was
// acknowledged, a quorum of set(T+1) or of set(T+2) is above T, and no quorums of both sets can
// truthfully report at most T afterwards.
func (s *Syncer) WaitUntilCurrent(done func(types.Height)) (cancel func()) {
	waiter := &barrierWaiter{done: done}
	s.config.Loop.Post(func() {
		s.barrier.waiters = append(s.barrier.waiters, waiter)
		s.advanceBarrier()
	})
	return func() { s.config.Loop.Post(func() { s.removeWaiter(waiter) }) }
}

func (s *Syncer) removeWaiter(waiter *barrierWaiter) {
	if waiter.done == nil {
		return
	}
	isRemoved := func(entry *barrierWaiter) bool { return entry == waiter }
	s.barrier.waiters = slices.DeleteFunc(s.barrier.waiters, isRemoved)
	if query := s.barrier.query; query != nil {
		query.waiters = slices.DeleteFunc(query.waiters, isRemoved)
		s.advanceBarrier()
	}
}

func (s *Syncer) advanceBarrier() {
	state := &s.barrier
	if query := state.query; query != nil {
		tip, isCurrent := s.checkQuery(query)
		if !isCurrent && len(query.waiters) > 0 {
			return
		}
		query.cancelTimer()
		state.query, state.lastAnswered = nil, query.tips
		for _, waiter := range query.waiters {
			waiter.done(tip)
			waiter.done = nil
		}
	}
	if len(state.waiters) == 0 || state.isScheduled {
		return
	}
	state.isScheduled = true
	s.config.Loop.PostAfter(max(0, state.nextStartTime-s.config.Loop.GetMonotonicTime()), s.startQuery)
}

func (s *Syncer) startQuery() {
	state := &s.barrier
	query := &barrierQuery{nonce: s.random.Uint64(), waiters: state.waiters, tips: map[transport.PeerID]types.Height{}}
	state.query, state.waiters, state.isScheduled = query, nil, false
	state.nextStartTime = s.config.Loop.GetMonotonicTime() + barrierSpacing
	s.sendQuery(query, 0)
	s.advanceBarrier()
}

// getBarrierSets returns the tip and the distinct sets of the two heights after it.
func (s *Syncer) getBarrierSets() (types.Height, []*types.ValidatorSet) {
	view := s.config.GetView()
	sets := []*types.ValidatorSet{view.Validators}
	if next := view.GetValidatorsOfNextHeight(); next.GetHash() != view.Validators.GetHash() {
		sets = append(sets, next)
	}
	return view.GetHeight() - 1, sets
}

// sendQuery asks the validators that have not answered; previousDelay is 0 the first time.
func (s *Syncer) sendQuery(query *barrierQuery, previousDelay time.Duration) {
	payload := encodeMessage(&barrierRequest{nonce: query.nonce})
	_, sets := s.getBarrierSets()
	for _, validators := range sets {
		var askedPower types.Power
		for _, validator := range s.orderValidators(validators) {
			if previousDelay == 0 && validators.IsQuorum(askedPower-askedPower/16) {
				break
			}
			if _, hasAnswered := query.tips[validator.NodeKey]; !hasAnswered && s.config.Network.IsConnected(validator.NodeKey) {
				s.config.Network.Send(validator.NodeKey, transport.Sync, payload)
				askedPower += validator.Power
			}
		}
	}
	delay := min(maxBarrierRetryInterval, max(barrierWideningDelay, 2*previousDelay))
	query.cancelTimer = s.config.Loop.PostAfter(delay, func() {
		s.sendQuery(query, delay)
		s.advanceBarrier()
	})
}

// orderValidators puts first those that answered last time, and among them the most powerful.
func (s *Syncer) orderValidators(validators *types.ValidatorSet) []*types.Validator {
	var answered, others []*types.Validator
	for index := range validators.GetCount() {
		validator := validators.GetValidator(index)
		if _, hasAnswered := s.barrier.lastAnswered[validator.NodeKey]; hasAnswered {
			answered = append(answered, validator)
		} else if validator.NodeKey != s.config.Self {
			others = append(others, validator)
		}
	}
	for _, group := range [][]*types.Validator{answered, others} {
		slices.SortStableFunc(group, func(left, right *types.Validator) int { return cmp.Compare(right.Power, left.Power) })
	}
	return append(answered, others...)
}

func (s *Syncer) checkQuery(query *barrierQuery) (types.Height, bool) {
	// Recovery is read first: it makes only a tip count that is read afterwards.
	isRecovered := s.config.IsRecovered()
	tip, sets := s.getBarrierSets()
	for _, validators := range sets {
		var power types.Power
		for index := range validators.GetCount() {
			validator := validators.GetValidator(index)
			reportedTip, hasAnswered := query.tips[validator.NodeKey]
			if (hasAnswered && reportedTip <= tip) || (validator.NodeKey == s.config.Self && isRecovered) {
				power += validator.Power
			}
		}
		if !validators.IsQuorum(power) {
			return tip, false
		}
	}
	return tip, true
}

func (s *Syncer) handleBarrierRequest(client *peer, request *barrierRequest) {
	if s.admitMessage(client) && s.config.IsRecovered() {
		s.sendMessage(client, &barrierResponse{nonce: request.nonce, tip: max(s.getTip(), s.config.Store.GetTip())})
	}
}

func (s *Syncer) handleBarrierResponse(sender *peer, response *barrierResponse) {
	query := s.barrier.query
	if query == nil || query.nonce != response.nonce {
		return
	}
	if _, hasAnswered := query.tips[sender.id]; !hasAnswered {
		query.tips[sender.id] = response.tip
		s.handleHint(sender, response.tip)
		s.advanceBarrier()
	}
}
