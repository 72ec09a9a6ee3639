package references

import (
	"context"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// requester names the peers that share a rate, so that a firm gains nothing from further keys.
type requester struct {
	// firm is that of a validator, and empty for a follower.
	firm string
	// followerGroup is the result of chain.State.GetFollowerGroup, or else the follower's key.
	followerGroup string
}

func (s *Service) getRequester(peer transport.PeerID) requester {
	directory, view := s.config.Local.State.GetDirectory()
	for _, validators := range []*types.ValidatorSet{view.Validators, directory.Roster} {
		if index, isFound := validators.FindNodeKey(peer); isFound {
			return requester{firm: validators.GetValidator(index).Firm}
		}
	}
	// Any firm can give an auditor's key the follow role.
	if group := s.getFollowerGroup(peer); group != "" && !slices.Contains(directory.Auditors, peer) {
		return requester{followerGroup: group}
	}
	return requester{followerGroup: string(peer[:])}
}

// newLookupSlots returns two slots, so that peers cannot take all cores from clients. No tenant gets both.
func newLookupSlots() *fairshare.Arbiter {
	return fairshare.New(fairshare.Config{Lanes: []fairshare.LaneConfig{{SlotCount: 1, SpareSlotCount: 1}}})
}

// waitForLookupSlot divides the time of the slots between the validators of each firm and, as one further tenant, all followers;
// then between follower groups; then between the firms that the queries concern.
func (s *Service) waitForLookupSlot(ctx context.Context, sender requester, firm types.FirmID, queryCount int) (*fairshare.Turn, error) {
	account := s.lookupSlots.OpenAccount(fairshare.Tenant{Name: sender.firm}, sender.followerGroup, fmt.Sprint(firm))
	defer account.Close()
	return account.WaitForTurn(ctx, 0, ratelimit.GetCost(queryCount, queriesPerSecond), false)
}
