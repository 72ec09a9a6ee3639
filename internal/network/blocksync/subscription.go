package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxSubscribers bounds what followers cost one node: two small messages each a height, and the
	// blocks that they then request within the serving budget.
	maxSubscribers = 16
	// publisherCount is the number of nodes to which a follower subscribes, so that one that fails
	// delays nothing.
	publisherCount  = 3
	renewalInterval = 2 * time.Second
	leaseDuration   = 3 * renewalInterval
	// maxPendingConfirms bounds the announced confirms that wait for their block, for each publisher.
	maxPendingConfirms = 4
)

// subscriptionState holds both roles: the subscribers of this node, and its publishers while it is
// not a validator of the current height.
type subscriptionState struct {
	subscribers     []subscriber
	publishers      []*publisher
	nextRenewalTime time.Duration
	// confirmedHeight is the highest height whose announced confirm was verified.
	confirmedHeight types.Height
}

type subscriber struct {
	client       *peer
	leaseEndTime time.Duration
}

type publisher struct {
	source          *peer
	pendingConfirms []*confirmAnnouncement
}

// HandleConfirm announces the confirm certificate of height to the subscribers.
func (s *Syncer) HandleConfirm(height types.Height, confirm types.Aggregate) {
	s.config.Loop.Post(func() {
		if s.hasSubscribers() {
			s.sendToSubscribers(&confirmAnnouncement{height: height, confirm: confirm})
		}
	})
}

func (s *Syncer) announceTip() {
	if s.hasSubscribers() {
		s.sendToSubscribers(s.getStatus())
	}
}

func (s *Syncer) sendToSubscribers(outgoing message) {
	payload := encodeMessage(outgoing)
	for _, entry := range s.subscription.subscribers {
		s.config.Network.Send(entry.client.id, transport.Sync, payload)
	}
}

// hasSubscribers drops the expired leases and reports whether any remains.
func (s *Syncer) hasSubscribers() bool {
	state, now := &s.subscription, s.config.Loop.GetMonotonicTime()
	state.subscribers = slices.DeleteFunc(state.subscribers, func(entry subscriber) bool { return entry.leaseEndTime <= now })
	return len(state.subscribers) > 0
}

// addSubscriber starts or renews a lease, unless the list is full.
func (s *Syncer) addSubscriber(client *peer) bool {
	state := &s.subscription
	state.subscribers = slices.DeleteFunc(state.subscribers, func(entry subscriber) bool { return entry.client == client })
	if s.hasSubscribers() && len(state.subscribers) >= maxSubscribers {
		return false
	}
	state.subscribers = append(state.subscribers, subscriber{client, s.config.Loop.GetMonotonicTime() + leaseDuration})
	return true
}

// renewSubscriptions replaces the publishers that are unreachable, behind or refuse the subscription.
func (s *Syncer) renewSubscriptions(view *schedule.View, isSilent bool) {
	state, now := &s.subscription, s.config.Loop.GetMonotonicTime()
	if _, isValidator := view.Validators.FindNodeKey(s.config.Self); isValidator {
		state.publishers = nil
		return
	}
	if now < state.nextRenewalTime && len(state.publishers) > 0 {
		return
	}
	state.nextRenewalTime = now + renewalInterval
	state.publishers = slices.DeleteFunc(state.publishers, func(entry *publisher) bool {
		source := entry.source
		return isSilent || source.claimedTip+2 < view.GetHeight() || source.backoffEnd > now || !s.config.Network.IsConnected(source.id)
	})
	for len(state.publishers) < publisherCount {
		source := s.selectPeer(func(candidate *peer) bool { return s.findPublisher(candidate) == nil })
		if source == nil {
			break
		}
		state.publishers = append(state.publishers, &publisher{source: source})
	}
	for _, entry := range state.publishers {
		s.sendMessage(entry.source, &statusRequest{isSubscription: true})
	}
}

func (s *Syncer) findPublisher(source *peer) *publisher {
	publishers := s.subscription.publishers
	if index := slices.IndexFunc(publishers, func(entry *publisher) bool { return entry.source == source }); index >= 0 {
		return publishers[index]
	}
	return nil
}

func (s *Syncer) handleConfirmAnnouncement(sender *peer, announcement *confirmAnnouncement) {
	entry := s.findPublisher(sender)
	if entry == nil || s.config.OnConfirm == nil {
		return
	}
	entry.pendingConfirms = append(entry.pendingConfirms[max(0, len(entry.pendingConfirms)+1-maxPendingConfirms):], announcement)
	s.verifyPendingConfirms()
}

// verifyPendingConfirms checks the announced confirms of committed heights against this node's own
// commits. A publisher whose confirm is invalid is dropped.
func (s *Syncer) verifyPendingConfirms() {
	state, tip := &s.subscription, s.config.Store.GetTip()
	state.publishers = slices.DeleteFunc(state.publishers, func(entry *publisher) bool {
		var err error
		entry.pendingConfirms = slices.DeleteFunc(entry.pendingConfirms, func(announcement *confirmAnnouncement) bool {
			if announcement.height <= tip && announcement.height > state.confirmedHeight && err == nil {
				err = s.verifyAnnouncedConfirm(announcement)
			}
			return announcement.height <= tip
		})
		if err != nil {
			s.recordFailure(entry.source, err)
		}
		return err != nil
	})
}

func (s *Syncer) verifyAnnouncedConfirm(announcement *confirmAnnouncement) error {
	commit, err := s.config.Store.ReadCommit(announcement.height)
	var validators *types.ValidatorSet
	if err == nil {
		validators, err = s.config.LightClient.GetContextValidators(&commit.Header.Context)
	}
	if err != nil {
		return nil //nolint:nilerr // The height or its validator set is missing here, which is not the publisher's fault.
	}
	statement := commit.Header.Context.GetConfirmStatement(&commit.NextContext)
	if err := s.verifyCertificate(types.SignedStatement{Statement: statement, Aggregate: announcement.confirm}, validators); err != nil {
		return err
	}
	s.subscription.confirmedHeight = announcement.height
	s.config.OnConfirm(announcement.height, announcement.confirm)
	return nil
}
