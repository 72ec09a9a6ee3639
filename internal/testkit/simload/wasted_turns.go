package simload

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxWasteDelay is above the time at which validators complain about a missing proposal.
	maxWasteDelay = 450 * time.Millisecond
	// No validator refuses a block that is freeDelay late.
	freeDelay = 200 * time.Millisecond
)

// wasteKind is a way to waste a turn.
type wasteKind int

const (
	// delayProposal sends the block late. Some validators then refuse it for the batches that it omits.
	delayProposal wasteKind = iota
	// showToSome does so for a random part of the validators.
	showToSome
	// leaveRound sends a late abstention instead of the proposal.
	leaveRound
	withholdParts
	withholdProposal
)

// wasteKinds lists, for each fault that wastes turns, the kinds from which a turn draws.
var wasteKinds = map[Fault][]wasteKind{
	WastingProposers:   {delayProposal, showToSome, leaveRound, withholdParts, withholdProposal},
	SplittingProposers: {delayProposal, showToSome},
	LeavingProposers:   {leaveRound},
}

// filterWaste reports whether a message of a validator that wastes its turns is sent now.
func (c *Cluster) filterWaste(sender *Node, message *simnet.Message) bool {
	kinds, position := wasteKinds[sender.Fault], sender.GetStatus().Position
	random := rand.New(rand.NewPCG(uint64(position.Height), uint64(position.Round)))
	kind, delay := kinds[random.IntN(len(kinds))], time.Duration(random.Int64N(int64(maxWasteDelay)))
	// A firm can be demoted only once, so it saves that turn for when the next proposer is faulty too.
	if sender.Fault == WastingProposers && position.Round == 0 && c.Nodes[sender.State.GetView().GetProposer(1)].Fault == NoFault {
		kind, delay = delayProposal, min(delay, freeDelay)
	}
	if message.Channel != transport.Consensus {
		return message.Channel != transport.Broadcast || !sender.isProposing() || kind != withholdParts
	}
	decoded, _ := consensus.DecodeMessage(message.Payload) // The replica has just encoded it.
	switch decoded := decoded.(type) {
	case *consensus.VoteMessage:
		return decoded.Vote.Type == types.Confirm
	case *consensus.ProposalMessage:
		late := *message
		if kind == leaveRound {
			late.Payload = (&consensus.AbstentionMessage{Position: position}).Encode()
		}
		if !decoded.IsForwarded && kind != withholdProposal && (kind != showToSome || c.Random.Float64() < random.Float64()) {
			c.Network.Deliver(late, delay+c.getOneWayDelay(message))
		}
		return false
	case *consensus.PresenceMessage, *consensus.PositionRequest, *consensus.PositionResponse, *consensus.StatusMessage, *consensus.BlockRequest:
		return true
	default:
		return false
	}
}

func (c *Cluster) getOneWayDelay(message *simnet.Message) time.Duration {
	roundTrip, _ := message.From.GetRoundTrip(message.To.ID)
	return roundTrip / 2
}

// isWasting excludes the first heights, whose restart fence needs answers from everyone.
func (c *Cluster) isWasting(sender *Node) bool {
	return wasteKinds[sender.Fault] != nil && len(c.blockHashes) >= startHeight
}

func (f Fault) isKnown() bool {
	return slices.Contains([]Fault{NoFault, DroppingRelays, CensoringProposers}, f) || wasteKinds[f] != nil
}
