package simulator

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// relayStrategy says how the byzantine nodes take part in the overlay. With the zero value they relay nothing.
type relayStrategy struct {
	isRelaying bool
	// claimsRoots makes each of them a root of every tree.
	claimsRoots bool
	// dropRate is for each message, and starvedRate for sending a given node nothing at all.
	dropRate, starvedRate float64
	// Each message leaves after up to maxDelay.
	maxDelay time.Duration
}

func drawRelayStrategy(scheduler *simnet.Scheduler) relayStrategy {
	return relayStrategy{
		isRelaying: scheduler.Random.IntN(4) > 0, claimsRoots: scheduler.Random.IntN(2) == 0,
		dropRate: drawElement(scheduler, 0, 0, 0.3, 1), starvedRate: drawElement(scheduler, 0, 0, 0.3, 0.9),
		maxDelay: drawElement(scheduler, 0, 0, 250*time.Millisecond, time.Second),
	}
}

// dataPath is the production data path of a byzantine node, on a network that misbehaves. Only this file of the
// adversary depends on how batches and parts travel.
type dataPath struct {
	*simnet.Endpoint
	adversary *adversary
	overlay   *overlay.Overlay
	broadcast *broadcast.Service
	mempool   *mempool.Mempool
	// audience, unless it is 0, holds the only nodes that are sent batches and parts.
	audience keySet
}

// permissiveLedger is a mempool.Ledger that admits every bundle.
type permissiveLedger struct{}

func (permissiveLedger) CheckBundle(*types.Bundle) error             { return nil }
func (permissiveLedger) FindBatch(types.Hash) (types.Position, bool) { return types.Position{}, false }
func (permissiveLedger) FindOpenDeadline(*types.Bundle) types.Time   { return 0 }
func (permissiveLedger) GetFirmCount() int                           { return 1 }

func (a *adversary) attachDataPath(own *node) {
	c, loop, path := a.cluster, own.process.NewLoop(), &dataPath{Endpoint: own.endpoint, adversary: a}
	path.overlay = overlay.New(overlay.Config{Loop: loop, Network: path, Self: own.peerID})
	path.broadcast = broadcast.New(broadcast.Config{
		Loop: loop, Overlay: path.overlay, Network: path, ChainID: c.chain.ID, NodeKey: modelchain.GetNodeKey(own.identity),
		OnPart: func(broadcast.Part) {},
	})
	path.mempool = mempool.New(mempool.Config{
		Loop: loop, Network: path, Overlay: path.overlay, Self: own.peerID, Broadcast: path.broadcast,
		VerifyBundles: signatures.NewVerifier(c.chain.ID).VerifyBundles, Ledger: permissiveLedger{}, View: c.chain.NewState().GetView(),
	})
	own.dataPath, own.endpoint.Handlers[transport.Overlay] = path, path.overlay.HandleMessage
	own.endpoint.Handlers[transport.Broadcast] = func(peer transport.PeerID, payload []byte) {
		isServed := a.strategy.isCompliant || c.drawChance(a.strategy.answerRate)
		if isServed && !a.excluded.contains(c.findNode(peer).identity) {
			path.broadcast.HandleMessage(peer, payload)
		}
	}
	own.endpoint.Handlers[transport.Mempool] = func(peer transport.PeerID, payload []byte) {
		if a.strategy.relay.isRelaying {
			path.mempool.HandleMessage(peer, payload)
		}
	}
}

// GetRoundTrip hides every possible parent from a node that claims to be a root.
func (p *dataPath) GetRoundTrip(peer transport.PeerID) (time.Duration, bool) {
	roundTrip, isConnected := p.Endpoint.GetRoundTrip(peer)
	if p.adversary.strategy.relay.claimsRoots {
		roundTrip += time.Second
	}
	return roundTrip, isConnected
}

// Send misbehaves except in the adversary's own turns, whose parts must arrive.
func (p *dataPath) Send(peer transport.PeerID, channel transport.Channel, payload []byte) {
	if !p.IsConnected(peer) {
		return
	}
	a, c := p.adversary, p.adversary.cluster
	relay, identity := &a.strategy.relay, c.findNode(peer).identity
	switch {
	case channel == transport.Overlay:
		p.Endpoint.Send(peer, channel, payload)
	case p.audience != 0 && !p.audience.contains(identity):
	case p.audience != 0 || a.proposedHeight > c.commits.tip:
		p.Endpoint.Send(peer, channel, payload)
	case !a.starved.contains(identity) && !c.drawChance(relay.dropRate):
		c.Schedule(c.DrawDuration(0, relay.maxDelay), func() { p.Endpoint.Send(peer, channel, payload) })
	}
}

// followChain lets relaying nodes enter the view after block.
func (a *adversary) followChain(block *types.Block, view *schedule.View) {
	for _, own := range a.nodes {
		own.dataPath.broadcast.HandleCommit(block)
		own.dataPath.mempool.HandleCommit(block)
		own.dataPath.enterRound(view, 0)
		own.dataPath.mempool.EnterRound(view, 0, a.cluster.GetTime())
	}
}

func (p *dataPath) enterRound(view *schedule.View, round types.Round) {
	p.overlay.SetView(view)
	p.broadcast.SetView(view)
	p.broadcast.SetRound(round)
}

// offerPart streams a part of the node's own block, or else only serves it on request.
func (p *dataPath) offerPart(view *schedule.View, round types.Round, index int, data []byte, isStreamed bool) {
	if p.enterRound(view, round); isStreamed {
		p.broadcast.Publish(view.GetHeight(), round, uint32(index), data)
	}
	hash, _ := types.HashPart(data)
	p.broadcast.Retain(view.GetHeight(), hash, data)
}

// showBatch sends batch to audience alone, both as its entry node and as a relay of every tree.
func (p *dataPath) showBatch(batch *types.Bundle, audience keySet) {
	const audienceDuration = 400 * time.Millisecond
	p.audience = audience
	p.adversary.cluster.Schedule(audienceDuration, func() { p.audience = 0 })
	_ = p.mempool.SubmitBundle(batch) // A refusal only spares the honest nodes.
	for tree := range overlay.Tree(overlay.TreeCount) {
		p.broadcast.Relay(tree, []broadcast.Bundle{broadcast.NewBundle(batch.Bytes)})
	}
}
