package scenario

import (
	"bytes"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// twinPrefix marks a message for a twin, which shares the links of its validator. No real message starts with it.
var twinPrefix = []byte("\xfftwin")

// sideNetwork is the network as one replica sees it: the real one, without what the plan makes it lose.
type sideNetwork struct {
	*process
	isTwin bool
}

// getSplit returns the split once the network is divided, and otherwise nil.
func (p *process) getSplit() *splitPlan {
	if split := p.plan.Load().Split; split != nil && split.IsDivided {
		return split
	}
	return nil
}

// classifyPeer reports whether peer is faulty, and whether it is an honest validator of the second side.
func (p *process) classifyPeer(split *splitPlan, peer transport.PeerID) (isFaulty, isSecondSide bool) {
	index, isValidator := p.validators.FindNodeKey(peer)
	return isValidator && slices.Contains(p.plan.Load().Faulty, index), isValidator && slices.Contains(split.SecondSide, index)
}

func (n *sideNetwork) isOnSecondSide(split *splitPlan) bool {
	return n.isTwin || slices.Contains(split.SecondSide, n.self)
}

func (n *sideNetwork) isReachable(split *splitPlan, peer transport.PeerID) bool {
	if split == nil {
		return true
	}
	isFaulty, isSecondSide := n.classifyPeer(split, peer)
	return isFaulty || isSecondSide == n.isOnSecondSide(split)
}

// IsConnected implements transport.Network.
func (n *sideNetwork) IsConnected(peer transport.PeerID) bool {
	return n.isReachable(n.getSplit(), peer) && n.network.IsConnected(peer)
}

// Send implements transport.Network.
func (n *sideNetwork) Send(peer transport.PeerID, channel transport.Channel, payload []byte) {
	if active := n.attacker.Load(); active != nil && !(*active).filterSent(peer, channel, payload) {
		return
	}
	current, split := n.plan.Load(), n.getSplit()
	if channel == transport.Consensus && (current.Split != nil || current.Censorship != nil || current.RecordsSignatures) {
		message, _ := consensus.DecodeMessage(payload) // The replica has just encoded it.
		if current.RecordsSignatures {
			n.recordSignature(message)
		}
		if n.isLost(current, message) {
			return
		}
	}
	if !n.isReachable(split, peer) || (n.isTwin && split.AreTwinsSilent) {
		return
	}
	if split != nil && n.isOnSecondSide(split) {
		if isFaulty, _ := n.classifyPeer(split, peer); isFaulty {
			payload = slices.Concat(twinPrefix, payload)
		}
	}
	n.network.Send(peer, channel, payload)
}

func (n *sideNetwork) isLost(current *plan, message consensus.Message) bool {
	split := current.Split
	switch message := message.(type) {
	case *consensus.ProposalMessage:
		height := message.Manifest.Header.Context.Height
		if censorship := current.Censorship; censorship != nil {
			return !n.isFaulty && height >= censorship.FirstHeight && height <= censorship.LastLossHeight
		}
		return split != nil && height == split.Height && message.Round < n.getPlannedRound(split)
	case *consensus.VoteMessage:
		vote := &message.Vote
		return split != nil && vote.Type == types.Timeout && vote.Height == split.Height && (!split.IsReleased || vote.Round == n.getPlannedRound(split))
	}
	return false
}

func (n *sideNetwork) getPlannedRound(split *splitPlan) types.Round {
	if n.isOnSecondSide(split) {
		return split.Rounds[1]
	}
	return split.Rounds[0]
}

// interceptMessage hands a faulty validator's twin what the second side sends, and shows its attacker every message.
func (p *process) interceptMessage(peer transport.PeerID, channel transport.Channel, payload []byte) bool {
	if active := p.attacker.Load(); active != nil {
		(*active).observeReceived(peer, channel, payload)
	}
	payload, isForTwin := bytes.CutPrefix(payload, twinPrefix)
	if twin := p.twin.Load(); isForTwin && twin != nil {
		twin.HandleMessage(peer, channel, payload)
	}
	return isForTwin
}

// GetRoundTrip implements transport.Network.
func (n *sideNetwork) GetRoundTrip(peer transport.PeerID) (time.Duration, bool) {
	roundTrip, isConnected := n.network.GetRoundTrip(peer)
	return roundTrip, isConnected && n.isReachable(n.getSplit(), peer)
}
