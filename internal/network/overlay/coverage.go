package overlay

import "slices"

// findIncompleteTrees returns the trees with a root that this node seems to have no link to. It hears of a root only over
// a link, so it infers one from a site without a root, or from fewer distant roots than most trees have.
func (o *Overlay) findIncompleteTrees(topology *Topology) (incomplete TreeSet) {
	// Further roots in some trees are no evidence of a missing one in the others.
	if !o.hasUnlinkedValidator() {
		return 0
	}
	var siteRootCounts, distantRootCounts [TreeCount]int
	for tree, roots := range topology.Roots {
		for _, root := range roots {
			if o.peerIndexes[root].getDistance(topology.SiteRoundTrip) == otherSite {
				distantRootCounts[tree]++
			} else {
				siteRootCounts[tree]++
			}
		}
	}
	usualCount := slices.Sorted(slices.Values(distantRootCounts[:]))[TreeCount/2]
	for tree := range Tree(TreeCount) {
		if distantRootCounts[tree] < usualCount || (siteRootCounts[tree] == 0 && topology.IsValidator() && !topology.RootTrees.Contains(tree)) {
			incomplete.Add(tree)
		}
	}
	return incomplete
}

func (o *Overlay) hasUnlinkedValidator() bool {
	return slices.ContainsFunc(o.ranking, func(index int) bool {
		return !o.validators[index].isConnected && o.validators[index].id != o.config.Self && o.isPresent(index)
	})
}

// FindCompleteTree returns the first tree from first on that is not in IncompleteTrees, or first if there is none.
func (t *Topology) FindCompleteTree(first Tree) Tree {
	for offset := range TreeCount {
		if !t.IncompleteTrees.Contains(first.Add(offset)) {
			return first.Add(offset)
		}
	}
	return first
}
