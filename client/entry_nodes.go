package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// A firm uses one of its own nodes for each workPerOwnNode in its commit window. So a small firm keeps one
	// connection warm, and a large one spreads the work of an entry node.
	workPerOwnNode = 16_384
	// At least foreignEntryNodeCount other nodes take turns. If one withholds batches, those of the second overtake them.
	// They have the load of their own firm too, and fetch attestations, so one more is used for each workPerForeignNode.
	// More would make smaller bundles, each with its own attestations, and each node admits only its part of the firm's window.
	foreignEntryNodeCount, workPerForeignNode = 2, 4 * workPerOwnNode
	// checkFailureMemory is how long an own node that could not check a batch counts as one without the index.
	checkFailureMemory = 5 * time.Second
)

// listOwnNodes returns the own nodes of f that should get its batches. With needsIndex, they must be able to check its references.
func (c *Client) listOwnNodes(f *firm, failedNodes []*node, needsIndex bool) []*node {
	failoverDelay := c.stalls.getFailoverDelay(&f.queue.commits)
	nodes := slices.DeleteFunc(slices.Clone(f.ownNodes), func(n *node) bool {
		return n.isAvoidedAsOwnEntry() || n.isDownFor(failoverDelay) || slices.Contains(failedNodes, n) || n.mayHaveFailedWith(failedNodes) ||
			(needsIndex && (!n.mayIndex(f.Firm) || time.Since(n.checkFailureTime.getTime()) < checkFailureMemory))
	})
	neededCount := min(f.countNeededNodes(), len(nodes))
	if prompt := slices.DeleteFunc(slices.Clone(nodes), (*node).hasEntryDelay); len(prompt) >= neededCount {
		return prompt
	}
	isWorthLeaving := func(n *node) bool { return n.isWorthLeaving(&f.queue.commits) }
	// A few remaining nodes would get the load under which the others have become slow.
	if usable := slices.DeleteFunc(slices.Clone(nodes), isWorthLeaving); 2*len(usable) > neededCount {
		return usable
	}
	if slices.ContainsFunc(c.pool.nodes, func(n *node) bool { return !n.isOwnedBy(f.Firm) && n.isPromptEntry() }) {
		return nil
	}
	return nodes
}

// countNeededNodes returns over how many own nodes f should spread its batches.
func (f *firm) countNeededNodes() int {
	return 1 + int(f.queue.commits.activeWork.Load()/workPerOwnNode)
}

// selectOwnNode returns a nearest own node of f, which may be nil, that is not among failedNodes. However far it is, it is no slower
// than another firm's node, which would have to ask it for an attestation. For that reason one with the index goes first, and
// needsIndex allows no other. It returns nil if there is none.
func (c *Client) selectOwnNode(f *firm, failedNodes []*node, needsIndex bool) *node {
	if f == nil {
		return nil
	}
	nodes := c.listOwnNodes(f, failedNodes, true)
	if len(nodes) == 0 && !needsIndex {
		nodes = c.listOwnNodes(f, failedNodes, false)
	}
	nodes, nearCount := rankEntryNodes(nodes)
	if len(nodes) == 0 {
		return nil
	}
	return nodes[f.selectionCount.Add(1)%uint64(min(nearCount, f.countNeededNodes()))]
}

// mayHaveFailedWith reports whether one of failedNodes is down and has the operator of n, and so may share its machine.
func (n *node) mayHaveFailedWith(failedNodes []*node) bool {
	return n.Firm != "" && slices.ContainsFunc(failedNodes, func(failed *node) bool { return failed.Firm == n.Firm && !failed.isHealthy() })
}

// getEntryCandidates returns the healthy nodes. It includes avoided ones only if no other is healthy.
func (p *nodePool) getEntryCandidates() []*node {
	var nodes, avoided []*node
	for _, n := range p.nodes {
		switch {
		case !n.isHealthy():
		case n.isAvoidedAsEntry():
			avoided = append(avoided, n)
		default:
			nodes = append(nodes, n)
		}
	}
	if len(nodes) == 0 {
		return avoided
	}
	return nodes
}

// rankEntryNodes returns candidates in order of preference, of which the first nearCount are equally near.
// Among those, a node that has ever refused or withheld a batch comes after the others.
func rankEntryNodes(candidates []*node) (nodes []*node, nearCount int) {
	near, far := splitByDistance(candidates)
	slices.SortStableFunc(alternateOperators(near), func(a, b *node) int { return a.getEntryPenaltyEnd().Compare(b.getEntryPenaltyEnd()) })
	return append(near, far...), len(near)
}

// selectEntryNode rotates the batches of queue through the best near nodes of any firm, or through all nodes if none is healthy. previousNodes
// have had the same batches, the latest last. It returns one of them only once the avoided nodes have had the
// batches too, because a node that was slow once may be the only one that works.
func (p *nodePool) selectEntryNode(previousNodes []*node, queue *firmQueue) *node {
	nodes, nodeCount := p.getEntryCandidates(), foreignEntryNodeCount+int(queue.commits.activeWork.Load()/workPerForeignNode)
	if len(nodes) == 0 {
		nodes, nodeCount = p.nodes, len(p.nodes)
	}
	candidates := excludeNodes(nodes, previousNodes)
	if len(candidates) == 0 {
		candidates = slices.DeleteFunc(excludeNodes(p.nodes, previousNodes), func(n *node) bool { return !n.isHealthy() || !n.isAvoidedAsEntry() })
	}
	if len(candidates) == 0 {
		return findLeastRecentNode(nodes, previousNodes)
	}
	if others := slices.DeleteFunc(slices.Clone(candidates), func(n *node) bool { return n.mayHaveFailedWith(previousNodes) }); len(others) > 0 {
		candidates = others
	}
	candidates, nearCount := rankEntryNodes(preferPromptNodes(candidates))
	// The client's firms start at different nodes, among those that have never refused or withheld a batch.
	blamelessCount := slices.IndexFunc(candidates[:nearCount], func(n *node) bool { return !n.getEntryPenaltyEnd().IsZero() })
	if blamelessCount >= 0 {
		nearCount = min(nearCount, max(blamelessCount, nodeCount))
	}
	start := queue.index * foreignEntryNodeCount % nearCount
	ordered := slices.Concat(candidates[start:nearCount], candidates[:start])
	// A witness serves each firm's nodes at a bounded rate, so a large firm needs many operators, even distant ones.
	if nodeCount > foreignEntryNodeCount {
		ordered = append(ordered, slices.DeleteFunc(candidates[nearCount:], func(n *node) bool { return n.getRoundTrip() == 0 })...)
	}
	selected := queue.foreignNodes.selectNodes(ordered, nodeCount, len(previousNodes) == 0)
	return selected[p.selectionCount.Add(1)%uint64(len(selected))]
}

// foreignNodeSet keeps a firm at the same nodes of other firms, however the health of the rest changes. It is safe for concurrent use.
type foreignNodeSet struct {
	mutex sync.Mutex
	nodes []*node
}

// selectNodes returns up to count of candidates, of different operators if possible, and those of the set first. If isComplete, no suitable node is missing from
// candidates, and the result becomes the set.
func (s *foreignNodeSet) selectNodes(candidates []*node, count int, isComplete bool) []*node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kept := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !slices.Contains(candidates, n) })
	if isComplete || len(kept) == 0 {
		kept = alternateOperators(append(kept, excludeNodes(candidates, kept)...))
	}
	if kept = kept[:min(len(kept), count)]; isComplete || len(s.nodes) == 0 {
		s.nodes = kept
	}
	return kept
}

// findLeastRecentNode returns the first of previousNodes that is healthy or among entryNodes.
func findLeastRecentNode(entryNodes, previousNodes []*node) *node {
	return previousNodes[slices.IndexFunc(previousNodes, func(n *node) bool { return n.isHealthy() || slices.Contains(entryNodes, n) })]
}

func excludeNodes(nodes, excludedNodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(excludedNodes, n) })
}
