package overlay

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// machineRoundTrip separates a peer on this machine or rack, to which bandwidth is nearly free, from the rest of the site.
	machineRoundTrip = 100 * time.Microsecond
	// A site reaches minSiteRoundTrip, or further until it holds 1/maxSiteCount of the validators. That bounds the
	// roots of a tree, and so the copies that an entry node sends, however far the validators are spread.
	minSiteRoundTrip = 12 * time.Millisecond
	maxSiteCount     = 12
	// fanout is the mean number of children that a relay has on other machines.
	fanout = 8
	// These bound the traffic that peers can attract by claiming a role.
	maxRootCount     = 2 * maxSiteCount
	maxSiteRootCount = 4
)

// distance is the class of a round trip. Differences within a class are mostly noise.
type distance int

const (
	sameMachine distance = iota
	sameSite
	otherSite
)

func (p *peer) getDistance(siteRoundTrip time.Duration) distance {
	switch {
	case p.roundTrip <= machineRoundTrip:
		return sameMachine
	case p.roundTrip <= siteRoundTrip:
		return sameSite
	default:
		return otherSite
	}
}

// rankValidators shuffles the set by its hash, so that neighbours in the set, which often share a machine, are apart.
func rankValidators(validators *types.ValidatorSet) []int {
	random, ranking := rand.NewChaCha8(validators.GetHash()), make([]int, validators.GetCount())
	for index := range ranking {
		other := int(random.Uint64() % uint64(index+1))
		ranking[index], ranking[other] = ranking[other], index
	}
	return ranking
}

// getRanked returns the index and the peer of the validator with rank in tree. Each tree starts at another part of the ranking.
func (o *Overlay) getRanked(tree Tree, rank int) (int, *peer) {
	index := o.ranking[(rank+int(tree)*len(o.ranking)/TreeCount)%len(o.ranking)]
	return index, o.validators[index]
}

// listRoundTrips returns those to the linked validators, in ascending order.
func (o *Overlay) listRoundTrips() (roundTrips []time.Duration) {
	for rank := range o.ranking {
		if _, validator := o.getRanked(0, rank); validator.isConnected {
			roundTrips = append(roundTrips, validator.roundTrip)
		}
	}
	slices.Sort(roundTrips)
	return roundTrips
}

func (o *Overlay) getSiteRoundTrip() time.Duration {
	roundTrips := o.listRoundTrips()
	if neighbourCount := len(roundTrips) / maxSiteCount; neighbourCount > 0 {
		// The margin keeps the noise of one distant site from splitting it.
		return max(minSiteRoundTrip, roundTrips[neighbourCount-1]*5/4)
	}
	return minSiteRoundTrip
}

func (o *Overlay) selectNeighbours(topology *Topology, tree Tree, now time.Duration) {
	ownRank, siteRootCount, precedingRootCount := -1, 0, 0
	for rank := range o.ranking {
		index, validator := o.getRanked(tree, rank)
		if validator.id == o.config.Self {
			ownRank = rank
		}
		if !validator.isConnected {
			continue
		}
		isAtSite := validator.getDistance(topology.SiteRoundTrip) != otherSite
		if ownRank < 0 && isAtSite && validator.received.rootTrees.Contains(tree) && o.isPresent(index) {
			precedingRootCount++
		}
		// A root at this site that this node avoids has a successor, which ranks after it.
		if validator.received.rootTrees.Contains(tree) && !o.view.Excluded.Contains(index) && len(topology.Roots[tree]) < maxRootCount &&
			(!isAtSite || siteRootCount < maxSiteRootCount) {
			topology.Roots[tree] = append(topology.Roots[tree], validator.id)
			if isAtSite && !validator.avoidance.isActive(now) {
				siteRootCount++
			}
		}
	}
	if ownRank < 0 || o.isDetached {
		return
	}
	var isFull bool
	if topology.Children[tree], isFull = o.selectChildren(topology, tree, ownRank); isFull {
		topology.fullTrees.Add(tree)
	}
	parent := o.selectParent(topology, tree, ownRank, now, false)
	// Distant entry nodes feed only rootsPerSite roots of a site. A further one would pull every bundle from the proposer.
	if parent == nil && precedingRootCount >= rootsPerSite {
		parent = o.selectParent(topology, tree, ownRank, now, true)
	}
	if parent != nil {
		topology.Parents[tree] = parent.id
	} else {
		topology.RootTrees.Add(tree)
	}
}

// selectParent chooses among the nearest usable validators that canBeParent allows. It takes the last that ranks
// at most 1/fanout as high, or else the first. That shapes a heap, and a validator's failure moves only its own children.
// A validator that is itself absent can take an absent parent, or else every validator of a returning site would be a root.
func (o *Overlay) selectParent(topology *Topology, tree Tree, ownRank int, now time.Duration, acceptsLateParent bool) (parent *peer) {
	parentDistance := otherSite
	ownIndex, _ := o.getRanked(tree, ownRank)
	for rank := range o.ranking {
		index, candidate := o.getRanked(tree, rank)
		if !canBeParent(rank, candidate.received.isLagging, ownRank, topology.IsLagging) {
			continue
		}
		isUsable := o.isPresent(index) || (!o.isPresent(ownIndex) && !o.view.Excluded.Contains(index))
		isAvoided := candidate.avoidance.isActive(now) && (!acceptsLateParent || !candidate.avoidance.isLate)
		if !candidate.isConnected || !isUsable || isAvoided || now < candidate.refusalEndTimes[tree] {
			continue
		}
		candidateDistance := candidate.getDistance(topology.SiteRoundTrip)
		if candidate.received.isLagging && candidateDistance != sameMachine {
			continue
		}
		if candidateDistance < parentDistance || (parent != nil && candidateDistance == parentDistance && rank <= getPreferredParentRank(ownRank)) {
			parent, parentDistance = candidate, candidateDistance
		}
	}
	return parent
}

// isPresent includes a demoted validator. Slow links get honest proposers demoted, and moving their trees would slow the links further.
func (o *Overlay) isPresent(index int) bool {
	return !o.view.Absent.Contains(index) && !o.view.Excluded.Contains(index)
}
