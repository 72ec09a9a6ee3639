package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// publisherCount is the number of nodes to which a follower subscribes, so that one that fails
	// delays nothing.
	publisherCount  = 3
	renewalInterval = 2 * time.Second
	leaseDuration   = 3 * renewalInterval
	// maxPendingConfirms bounds the announced confirms that wait for their block, for each publisher.
	maxPendingConfirms = 4
)

// subscription follows a few publishers while this node is not a validator of the current height.
type subscription struct {
	*services
	publishers      []*publisher
	nextRenewalTime time.Duration
	// confirmedHeight is the highest height whose announced confirm was verified.
	confirmedHeight types.Height
}

type publisher struct {
	source          *peer
	pendingConfirms []*confirmAnnouncement
}

// renewSubscriptions replaces the publishers that are unreachable, behind or refuse the subscription.
func (s *subscription) renewSubscriptions(view *schedule.View, isSilent bool) {
	now := s.config.Loop.GetMonotonicTime()
	if _, isValidator := view.Validators.FindNodeKey(s.config.Self); isValidator {
		s.publishers = nil
		return
	}
	if now < s.nextRenewalTime && len(s.publishers) > 0 {
		return
	}
	s.nextRenewalTime = now + renewalInterval
	s.publishers = slices.DeleteFunc(s.publishers, func(entry *publisher) bool {
		source := entry.source
		return isSilent || source.claimedTip+2 < view.GetHeight() || source.backoffEnd > now || !s.config.Network.IsConnected(source.id)
	})
	for len(s.publishers) < publisherCount {
		source := s.peers.selectPeer(func(candidate *peer) bool { return s.findPublisher(candidate) == nil })
		if source == nil {
			break
		}
		s.publishers = append(s.publishers, &publisher{source: source})
	}
	for _, entry := range s.publishers {
		s.peers.sendMessage(entry.source, &statusRequest{isSubscription: true})
	}
}

func (s *subscription) findPublisher(source *peer) *publisher {
	publishers := s.publishers
	if index := slices.IndexFunc(publishers, func(entry *publisher) bool { return entry.source == source }); index >= 0 {
		return publishers[index]
	}
	return nil
}

func (s *subscription) handleConfirmAnnouncement(sender *peer, announcement *confirmAnnouncement) {
	entry := s.findPublisher(sender)
	if entry == nil || s.config.OnConfirm == nil {
		return
	}
	entry.pendingConfirms = append(entry.pendingConfirms[max(0, len(entry.pendingConfirms)+1-maxPendingConfirms):], announcement)
	s.verifyPendingConfirms()
}

// verifyPendingConfirms checks the announced confirms of committed heights against this node's own
// commits. A publisher whose confirm is invalid is dropped.
func (s *subscription) verifyPendingConfirms() {
	tip := s.config.Store.GetTip()
	s.publishers = slices.DeleteFunc(s.publishers, func(entry *publisher) bool {
		var err error
		entry.pendingConfirms = slices.DeleteFunc(entry.pendingConfirms, func(announcement *confirmAnnouncement) bool {
			if announcement.height <= tip && announcement.height > s.confirmedHeight && err == nil {
				err = s.verifyAnnouncedConfirm(announcement)
			}
			return announcement.height <= tip
		})
		if err != nil {
			s.peers.recordFailure(entry.source, err)
		}
		return err != nil
	})
}

func (s *subscription) verifyAnnouncedConfirm(announcement *confirmAnnouncement) error {
	commit, err := s.config.Store.ReadCommit(announcement.height)
	var validators *types.ValidatorSet
	if err == nil {
		validators, err = s.config.LightClient.GetContextValidators(&commit.Header.Context)
	}
	if err != nil {
		return nil //nolint:nilerr // The height or its validator set is missing here, which is not the publisher's fault.
	}
	statement := commit.Header.Context.GetConfirmStatement(&commit.NextContext)
	if err := s.local.verifyCertificate(types.SignedStatement{Statement: statement, Aggregate: announcement.confirm}, validators); err != nil {
		return err
	}
	s.confirmedHeight = announcement.height
	s.config.OnConfirm(announcement.height, announcement.confirm)
	return nil
}
