package overlay

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	maxChildCount = 32
	// A claimant that has passed over more than maxSkipCount better parents gets one of spareChildCount slots or none.
	maxSkipCount    = 4
	spareChildCount = 2
	// Within nearRoundTrip, noise can make a claimant take this node for the only parent on its machine.
	nearRoundTrip = 4 * machineRoundTrip
)

// claimant is a validator that has named this node as its parent.
type claimant struct {
	*peer
	// skipCount is the number of validators at this site that selectParent would have preferred to this node.
	skipCount int
}

// selectChildren accepts the claimants that selectParent explains best, because any validator can claim to be a child and
// each costs a copy of the tree's traffic. It returns them by rank: the first have the most descendants.
func (o *Overlay) selectChildren(topology *Topology, tree Tree, ownRank int) (children []transport.PeerID, isFull bool) {
	siteRoundTrip := topology.SiteRoundTrip
	var claimants []claimant
	// parentCounts[rank] counts the other usable validators at this site that rank before rank.
	parentCounts := make([]int, len(o.ranking)+1)
	for rank := range o.ranking {
		index, validator := o.getRanked(tree, rank)
		if parentCounts[rank+1] = parentCounts[rank]; !validator.isConnected {
			continue
		}
		if o.isPresent(index) && !validator.received.isLagging && validator.getDistance(siteRoundTrip) != otherSite {
			parentCounts[rank+1]++
		}
	}
	for rank := range o.ranking {
		_, validator := o.getRanked(tree, rank)
		if !validator.isConnected || !validator.received.childTrees.Contains(tree) || !canBeParent(ownRank, topology.IsLagging, rank, validator.received.isLagging) {
			continue
		}
		added := claimant{peer: validator, skipCount: parentCounts[ownRank]}
		if preferredRank := getPreferredParentRank(rank); validator.getDistance(siteRoundTrip) == sameMachine {
			added.skipCount = 0
		} else if ownRank <= preferredRank {
			added.skipCount = parentCounts[preferredRank+1] - parentCounts[ownRank]
		}
		claimants = append(claimants, added)
	}
	isAccepted, spareCount := map[*peer]bool{}, 0
	for _, next := range slices.SortedStableFunc(slices.Values(claimants), func(left, right claimant) int {
		return cmp.Or(cmp.Compare(left.skipCount, right.skipCount), cmp.Compare(left.getDistance(siteRoundTrip), right.getDistance(siteRoundTrip)))
	}) {
		if next.skipCount > maxSkipCount && next.roundTrip > nearRoundTrip {
			if spareCount++; spareCount > spareChildCount {
				continue
			}
		}
		if len(isAccepted) < maxChildCount {
			isAccepted[next.peer] = true
		}
	}
	for _, next := range claimants {
		if isAccepted[next.peer] {
			children = append(children, next.id)
		}
	}
	return children, len(children) < len(claimants)
}

// getPreferredParentRank returns the rank of the parent of rank in a heap.
func getPreferredParentRank(rank int) int { return (rank - 1) / fanout }
