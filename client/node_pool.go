package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// entryNodeCount nodes share the client's batches. Using few keeps the probes few.
	entryNodeCount = 8
	// maxHedgeDelay bounds the adaptive hedge delay.
	maxHedgeDelay = 2 * time.Second
)

// nodePool orders the endpoints by preference and health.
type nodePool struct {
	transports
	// nodes starts with those that the client's firms operate. The order is otherwise random, so
	// that different clients use different nodes.
	nodes          []*node
	selectionCount atomic.Uint64
	minHedgeDelay  time.Duration
	// meanResponseTime is a moving average in nanoseconds.
	meanResponseTime atomic.Int64
}

func newNodePool(config Config, minHedgeDelay time.Duration) (*nodePool, error) {
	pool := &nodePool{minHedgeDelay: minHedgeDelay, transports: newTransports(config.RootCAs)}
	hasSingleOperator := config.hasSingleOperator()
	for _, endpoint := range config.Endpoints {
		endpoint.IsOwn = endpoint.IsOwn || hasSingleOperator
		if pool.findNode(endpoint.URL) != nil {
			return nil, fmt.Errorf("endpoint %s is listed twice", endpoint.URL)
		}
		node, err := newNode(endpoint, pool.newHTTPClient())
		if err != nil {
			return nil, err
		}
		pool.nodes = append(pool.nodes, node)
	}
	rand.Shuffle(len(pool.nodes), func(i, j int) { pool.nodes[i], pool.nodes[j] = pool.nodes[j], pool.nodes[i] })
	pool.nodes = moveToFront(pool.nodes, func(n *node) bool {
		return n.IsOwn || slices.ContainsFunc(config.Keys, func(key FirmKey) bool { return n.isOwnedBy(key.Firm) })
	})
	return pool, nil
}

// moveToFront returns a copy of nodes in which the preferred ones come first. The order is otherwise kept.
func moveToFront(nodes []*node, isPreferred func(*node) bool) []*node {
	preferred, others := make([]*node, 0, len(nodes)), []*node(nil)
	for _, n := range nodes {
		if isPreferred(n) {
			preferred = append(preferred, n)
		} else {
			others = append(others, n)
		}
	}
	return append(preferred, others...)
}

func (p *nodePool) findNode(url string) *node {
	if index := slices.IndexFunc(p.nodes, func(n *node) bool { return n.URL == url }); index >= 0 {
		return p.nodes[index]
	}
	return nil
}

// isOwnedBy reports whether the node is an own node of firm, which is empty for an auditor.
func (n *node) isOwnedBy(firm string) bool { return n.IsOwn || (n.Firm != "" && n.Firm == firm) }

func (n *node) isTrustedBy(firm string) bool {
	return n.isOwnedBy(firm) || slices.Contains(n.TrustedBy, firm) || slices.Contains(n.TrustedBy, AnyFirm)
}

// getTrustedNodes returns the nodes that firm trusts, one of its own first. Operators alternate,
// because the nodes of one operator tend to fail together.
func (p *nodePool) getTrustedNodes(firm string) []*node {
	var nodes []*node
	ranks, countByOperator := map[*node]int{}, map[string]int{}
	for _, n := range moveToFront(p.nodes, func(n *node) bool { return n.isOwnedBy(firm) }) {
		if n.isTrustedBy(firm) {
			nodes, ranks[n] = append(nodes, n), countByOperator[n.Firm]
			countByOperator[n.Firm]++
		}
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(ranks[a], ranks[b]) })
	return nodes
}

// getEntryNodes returns the first healthy nodes. It includes avoided ones only if fewer than two remain.
func (p *nodePool) getEntryNodes() []*node {
	nodes, avoided := make([]*node, 0, entryNodeCount), []*node(nil)
	for _, n := range p.nodes {
		switch {
		case len(nodes) == entryNodeCount:
			return nodes
		case !n.isHealthy():
		case n.isAvoidedAsEntry():
			avoided = append(avoided, n)
		default:
			nodes = append(nodes, n)
		}
	}
	if len(nodes) < 2 {
		nodes = append(nodes, avoided[:min(len(avoided), entryNodeCount-1)]...)
	}
	return nodes
}

// selectEntryNode rotates through the entry nodes, or through all nodes if none is healthy. previousNodes
// have had the same batches, the latest last. It returns one of them only once the avoided nodes have had the
// batches too, because a node that was slow once may be the only one that works.
func (p *nodePool) selectEntryNode(previousNodes []*node) *node {
	nodes := p.getEntryNodes()
	if len(nodes) == 0 {
		nodes = p.nodes
	}
	candidates := excludeNodes(nodes, previousNodes)
	if len(candidates) == 0 {
		candidates = slices.DeleteFunc(excludeNodes(p.nodes, previousNodes), func(n *node) bool { return !n.isHealthy() || !n.isAvoidedAsEntry() })
	}
	if len(candidates) == 0 {
		return findLeastRecentNode(nodes, previousNodes)
	}
	return candidates[p.selectionCount.Add(1)%uint64(len(candidates))]
}

// findLeastRecentNode returns the first of previousNodes that is healthy or among entryNodes.
func findLeastRecentNode(entryNodes, previousNodes []*node) *node {
	return previousNodes[slices.IndexFunc(previousNodes, func(n *node) bool { return n.isHealthy() || slices.Contains(entryNodes, n) })]
}

func excludeNodes(nodes, excludedNodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(excludedNodes, n) })
}

// recordResponseTime updates the moving average. An update that loses a race is dropped.
func (p *nodePool) recordResponseTime(responseTime time.Duration) {
	const inverseWeight = 16
	mean := p.meanResponseTime.Load()
	p.meanResponseTime.CompareAndSwap(mean, mean+(int64(min(responseTime, maxHedgeDelay))-mean)/inverseWeight)
}

// getHedgeDelay grows with the response time, so that hedging does not multiply an overload.
func (p *nodePool) getHedgeDelay() time.Duration {
	return max(p.minHedgeDelay, min(4*time.Duration(p.meanResponseTime.Load()), maxHedgeDelay))
}

func (p *nodePool) getAllNodes() []*node { return p.nodes }
