package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// Any validator can claim to be a root, and looks like an honest one whose parents are faulty. So an entry node sends every
// bundle only to the claimants that the distances explain. See journal/bugs/faulty-relays-waste-bandwidth.md.

// rootsPerSite allows for a root that has replaced a faulty one.
const rootsPerSite = 2

// distanceClass is a run of validators without a gap of minSiteRoundTrip between their round trips: one site, or several that are equally far.
type distanceClass struct {
	maxRoundTrip   time.Duration
	validatorCount int
}

// listDistanceClasses returns the classes by distance. The first is this node's site, and includes it.
func (o *Overlay) listDistanceClasses(siteRoundTrip time.Duration) []distanceClass {
	classes := []distanceClass{{siteRoundTrip, 1}}
	for _, roundTrip := range o.listRoundTrips() {
		if last := &classes[len(classes)-1]; roundTrip <= siteRoundTrip {
			last.validatorCount++
		} else if len(classes) > 1 && roundTrip <= last.maxRoundTrip+minSiteRoundTrip {
			last.maxRoundTrip, last.validatorCount = roundTrip, last.validatorCount+1
		} else {
			classes = append(classes, distanceClass{roundTrip, 1})
		}
	}
	return classes
}

// splitRoots takes as plausible, by rank, rootsPerSite in each class for each site of this node's size that it can hold, and at most maxSiteCount.
func (o *Overlay) splitRoots(roots []transport.PeerID, classes []distanceClass) (plausible, doubtful []transport.PeerID) {
	rootCounts, siteSize := make([]int, len(classes)), classes[0].validatorCount
	for _, root := range roots {
		index, _ := slices.BinarySearchFunc(classes, o.peerIndexes[root].roundTrip, func(class distanceClass, roundTrip time.Duration) int {
			return cmp.Compare(class.maxRoundTrip, roundTrip)
		})
		// This node knows which roots of its own site it has left.
		if index == 0 || (rootCounts[index] < rootsPerSite*max((classes[index].validatorCount+siteSize/2)/siteSize, 1) && len(plausible) < maxSiteCount) {
			plausible, rootCounts[index] = append(plausible, root), rootCounts[index]+1
		} else {
			doubtful = append(doubtful, root)
		}
	}
	return plausible, doubtful
}
