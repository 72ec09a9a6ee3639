package index

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// coverage says which heights are indexed for which firms. It is never modified once it is published.
type coverage struct {
	// firms is the scope.
	firms *firmSet
	// groups are disjoint, and include every firm of the scope. A firm that has left the scope keeps its heights.
	groups []firmGroup
	// visitedHeights are those that were indexed under any scope, and heights those that all firms of the scope have.
	visitedHeights, heights store.RangeSet
}

// firmGroup is a set of firms for which the same heights are indexed.
type firmGroup struct {
	firms     *firmSet
	isInScope bool
	heights   store.RangeSet
	// unextendedHeights are those among heights that an earlier release indexed, without the keys of extended spellings and of pending rows.
	unextendedHeights store.RangeSet
}

func (c *coverage) getFirmGroup(firm types.FirmID) firmGroup {
	for _, group := range c.groups {
		if group.firms.contains(firm) {
			return group
		}
	}
	return firmGroup{}
}

// selectGroups returns a function that reports whether a firm is in the scope and in a selected group.
func (c *coverage) selectGroups(isSelected func(firmGroup) bool) func(types.FirmID) bool {
	groups := slices.DeleteFunc(slices.Clone(c.groups), func(group firmGroup) bool { return !group.isInScope || !isSelected(group) })
	return func(firm types.FirmID) bool {
		return slices.ContainsFunc(groups, func(group firmGroup) bool { return group.firms.contains(firm) })
	}
}

func (c *coverage) selectFirmsWithout(height types.Height) func(types.FirmID) bool {
	return c.selectGroups(func(group firmGroup) bool { return !group.heights.Contains(height) })
}

// getExtendedHeights returns the heights for which nothing remains to be indexed.
func (c *coverage) getExtendedHeights() store.RangeSet {
	heights := c.heights
	for _, group := range c.groups {
		if group.isInScope {
			heights = heights.Subtract(group.unextendedHeights)
		}
	}
	return heights
}

// listScopeHeights returns the heights of each group of the scope, the largest set first, and then getExtendedHeights.
func (c *coverage) listScopeHeights() (sets []store.RangeSet) {
	for _, group := range c.groups {
		if group.isInScope {
			sets = append(sets, group.heights)
		}
	}
	slices.SortStableFunc(sets, func(left, right store.RangeSet) int { return countHeights(right) - countHeights(left) })
	return append(sets, c.getExtendedHeights())
}

func countHeights(set store.RangeSet) (count int) {
	for _, heights := range set {
		count += int(heights.Last - heights.First + 1)
	}
	return count
}

func (c coverage) withHeight(height types.Height) *coverage {
	addHeight := func(set *store.RangeSet) {
		*set = slices.Clone(*set)
		set.AddRange(store.Range{First: height, Last: height})
	}
	addHeight(&c.visitedHeights)
	addHeight(&c.heights)
	c.groups = slices.Clone(c.groups)
	for index := range c.groups {
		if group := &c.groups[index]; group.isInScope {
			addHeight(&group.heights)
			group.unextendedHeights = group.unextendedHeights.Subtract(store.RangeSet{{First: height, Last: height}})
		}
	}
	return &c
}

// withFirms returns the coverage after a change of the scope to firms, in which every firm has the heights that it had.
func (c *coverage) withFirms(firms *firmSet) *coverage {
	changed, addedFirms := &coverage{firms: firms, visitedHeights: c.visitedHeights, heights: c.visitedHeights}, firms
	for _, group := range c.groups {
		removed, kept := group, group
		removed.firms, removed.isInScope = group.firms.subtract(firms), false
		kept.firms, kept.isInScope = group.firms.subtract(removed.firms), true
		changed.addGroup(kept)
		changed.addGroup(removed)
		addedFirms = addedFirms.subtract(group.firms)
	}
	changed.addGroup(firmGroup{firms: addedFirms, isInScope: true})
	return changed
}

func (c *coverage) addGroup(added firmGroup) {
	if added.firms.isEmpty() {
		return
	}
	if added.isInScope {
		c.heights = c.heights.Subtract(c.heights.Subtract(added.heights))
	}
	for index, group := range c.groups {
		if group.isInScope == added.isInScope && slices.Equal(group.heights, added.heights) && slices.Equal(group.unextendedHeights, added.unextendedHeights) {
			c.groups[index].firms = group.firms.union(added.firms)
			return
		}
	}
	c.groups = append(c.groups, added)
}
