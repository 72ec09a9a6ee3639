package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// standbyNodeCount further nodes are probed: they show when an entry node lags, and are ready to replace it.
	standbyNodeCount = 2
	// maxHedgeDelay bounds the adaptive hedge delay.
	maxHedgeDelay = 2 * time.Second
	// minSweepInterval bounds the probes that false alarms cause.
	minSweepInterval = time.Second
)

// nodePool orders the endpoints by preference and health.
type nodePool struct {
	transports
	// nodes starts with those that the client's firms operate. The order is otherwise random, so
	// that different clients use different nodes.
	nodes          []*node
	selectionCount atomic.Uint64
	minHedgeDelay  time.Duration
	// meanResponseTime is a moving average without the round trips. Both fields are in nanoseconds.
	meanResponseTime atomic.Int64
	networkDelay     atomic.Int64
	// downloads covers the reads from all nodes.
	downloads downloadMeter
	uplink    uplink

	silenceMutex sync.Mutex
	// nextSilence, unless it is nil, is closed when a healthy node is found silent.
	nextSilence chan struct{}
	// sweepTime is that of the latest probeEveryOperator.
	sweepTime time.Time
}

func newNodePool(config Config, minHedgeDelay time.Duration) (*nodePool, error) {
	pool := &nodePool{minHedgeDelay: minHedgeDelay, transports: newTransports(config.RootCAs)}
	hasSingleOperator := config.hasSingleOperator()
	for _, endpoint := range config.Endpoints {
		endpoint.IsOwn = endpoint.IsOwn || hasSingleOperator
		if pool.findNode(endpoint.URL) != nil {
			return nil, fmt.Errorf("endpoint %s is listed twice", endpoint.URL)
		}
		node, err := newNode(endpoint, &config, pool.newHTTPClient())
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

// getTrustedNodes returns the nodes that firm trusts, one of its own first. Operators alternate.
func (p *nodePool) getTrustedNodes(firm string) []*node {
	nodes := moveToFront(p.nodes, func(n *node) bool { return n.isOwnedBy(firm) })
	return alternateOperators(slices.DeleteFunc(nodes, func(n *node) bool { return !n.isTrustedBy(firm) }))
}

// recordResponseTime updates the moving average with an answer of n. An update that loses a race is dropped.
func (p *nodePool) recordResponseTime(n *node, responseTime time.Duration) {
	responseTime = max(responseTime-n.getRoundTrip(), 0)
	const inverseWeight = 16
	mean := p.meanResponseTime.Load()
	p.meanResponseTime.CompareAndSwap(mean, mean+(int64(min(responseTime, maxHedgeDelay))-mean)/inverseWeight)
}

// getHedgeDelay grows with the response time, so that hedging does not multiply an overload.
func (p *nodePool) getHedgeDelay() time.Duration {
	return max(p.minHedgeDelay, min(4*time.Duration(p.meanResponseTime.Load()), maxHedgeDelay))
}

func (p *nodePool) getAllNodes() []*node { return p.nodes }

// markSilent marks n down. The other nodes of its operator may share its machine or site, and finding each of them silent
// in turn would take seconds. So those that have not just answered a probe are down too, until they do.
func (p *nodePool) markSilent(n *node) {
	wasHealthy := n.isHealthy()
	if n.markDown(0); !wasHealthy {
		return
	}
	for _, sibling := range p.nodes {
		if n.Firm != "" && sibling.Firm == n.Firm && !sibling.hasJustAnswered() && sibling.isHealthy() {
			sibling.markDown(0)
			sibling.needsProbe.Store(true)
		}
	}
	p.silenceMutex.Lock()
	defer p.silenceMutex.Unlock()
	if time.Since(p.sweepTime) >= minSweepInterval {
		p.sweepTime = time.Now()
		p.probeEveryOperator()
	}
	if p.nextSilence != nil {
		close(p.nextSilence)
		p.nextSilence = nil
	}
}

// probeEveryOperator finds a whole site silent in one step, instead of by the batches that try its nodes in turn.
func (p *nodePool) probeEveryOperator() {
	isProbed := map[string]bool{}
	for _, n := range p.nodes {
		if !isProbed[n.Firm] && n.isHealthy() {
			isProbed[n.Firm] = true
			n.needsProbe.Store(true)
		}
	}
}

// watchSilence returns a channel that is closed when the next healthy node is found silent.
func (p *nodePool) watchSilence() <-chan struct{} {
	p.silenceMutex.Lock()
	defer p.silenceMutex.Unlock()
	if p.nextSilence == nil {
		p.nextSilence = make(chan struct{})
	}
	return p.nextSilence
}
