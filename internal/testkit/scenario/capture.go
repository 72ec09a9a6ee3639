package scenario

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// capturePollInterval is how often a capturer looks for its turn.
const capturePollInterval = 5 * time.Millisecond

var proposerCaptureScenario = newAttackScenario(
	"proposer-capture", "Faulty firms propose empty blocks, early or on time, and try to choose their successors",
	attack{newAttacker: func(p *process) attacker { return newCapturer(p, false) }})

var transferCensorshipScenario = newAttackScenario(
	"transfer-censorship", "Faulty firms propose empty blocks on time, and relay no batches",
	attack{newAttacker: func(p *process) attacker { return newCapturer(p, true) }})

// capturer replaces its validator's proposals of round 0 with empty, backdated blocks. Their participation data
// omits each honest validator that would be drawn next, and their report names all honest validators.
type capturer struct {
	*process
	faulty types.Bitmap
	// isCensor proposes only on time, relays nothing while it attacks, and behaves well between attacks.
	isCensor    bool
	startHeight types.Height

	mutex sync.Mutex
	// confirms holds the signatures of confirm, the highest confirm statement so far, by validator index.
	confirm  types.Statement
	confirms map[int]crypto.BLSSignature
}

func newCapturer(p *process, isCensor bool) attacker {
	return &capturer{process: p, isCensor: isCensor, startHeight: p.getHeight(), faulty: types.NewBitmap(p.validators.GetCount(), p.plan.Load().Faulty...)}
}

func (c *capturer) observeReceived(_ transport.PeerID, channel transport.Channel, payload []byte) {
	if channel == transport.Consensus {
		message, _ := consensus.DecodeMessage(payload)
		c.recordConfirm(message)
	}
}

func (c *capturer) filterSent(_ transport.PeerID, channel transport.Channel, payload []byte) bool {
	message := decodeSent(channel, payload)
	c.recordConfirm(message)
	if proposal, isProposal := message.(*consensus.ProposalMessage); isProposal {
		return proposal.Round > 0 || !c.isAttacking(proposal.Manifest.Header.Context.Height)
	}
	if channel == transport.Broadcast && c.isCensor {
		return !c.isAttacking(c.getHeight())
	}
	// The node may have signed a proposal of its own, which its evidence layer would pass on as an offense.
	return channel != transport.Evidence
}

// isAttacking excludes the height at which the attack starts, where the node may have proposed already.
func (c *capturer) isAttacking(height types.Height) bool {
	return height > c.startHeight && (!c.isCensor || isAttackHeight(height))
}

func (c *capturer) recordConfirm(message consensus.Message) {
	vote, isVote := message.(*consensus.VoteMessage)
	if !isVote || vote.Vote.Type != types.Confirm {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if vote.Vote.Height > c.confirm.Height {
		c.confirm, c.confirms = vote.Vote.Statement, map[int]crypto.BLSSignature{}
	}
	if vote.Vote.Statement == c.confirm {
		for index := range vote.Vote.Signers.GetIndexes() {
			c.confirms[index] = vote.Vote.Signature
		}
	}
}

func (c *capturer) runAttack(ctx context.Context) error {
	for proposedHeight := c.startHeight; wait.ForDelay(ctx, capturePollInterval) == nil; {
		view := c.replica.Load().State.GetView()
		if view.GetHeight() == proposedHeight || view.GetProposer(0) != c.self || !c.isAttacking(view.GetHeight()) {
			continue
		}
		proposedHeight = view.GetHeight()
		// An early block attacks the pace, and an empty one on time costs the honest firms most.
		delay := view.Parameters.GetBlockInterval() / 10
		if c.isCensor || proposedHeight%2 == 0 {
			delay = max(delay, time.Until(time.UnixMilli(int64(view.Context.ParentTime)).Add(view.Parameters.GetBlockInterval()-delay)))
		}
		if wait.ForDelay(ctx, delay) == nil {
			c.proposeBlock(view)
		}
	}
	return nil
}

func (c *capturer) proposeBlock(view *schedule.View) {
	report := &types.ScheduleReport{Missing: types.NewBitmap(c.validators.GetCount())}
	for index := range c.validators.GetCount() {
		if !c.faulty.Contains(index) {
			report.Missing.Add(index)
		}
	}
	block := types.NewBlock(view.Context, view.Context.ParentTime+1, uint16(c.self), nil, nil, c.selectParticipation(view)).WithReport(report)
	signature := c.home.ValidatorKey.Sign(block.Header.GetStatement(types.Proposal, 0).GetSigningBytes(view.ChainID))
	payload := (&consensus.ProposalMessage{Signature: signature, Manifest: block.GetManifest()}).Encode()
	c.recordAct()
	c.replica.Load().HandleMessage(c.getPeer(c.self), transport.Consensus, payload)
	for index := range c.validators.GetCount() {
		if index != c.self {
			c.network.Send(c.getPeer(index), transport.Consensus, payload)
		}
	}
}

// selectParticipation omits the next height's candidates until a faulty one is drawn or no quorum would be left.
// It returns nil if the parent's confirms are no quorum yet.
func (c *capturer) selectParticipation(view *schedule.View) *types.Aggregate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	validatorCount := c.validators.GetCount()
	signers := types.NewBitmap(validatorCount, slices.Collect(maps.Keys(c.confirms))...)
	if c.confirm.Height+1 != view.GetHeight() || !c.validators.IsQuorum(c.validators.SumPower(signers)) {
		return nil
	}
	next := &schedule.View{Context: types.Context{Height: view.GetHeight() + 1}, Validators: c.validators, Absent: types.NewBitmap(validatorCount)}
	for drawn := next.GetProposer(0); !c.faulty.Contains(drawn); drawn = next.GetProposer(0) {
		remaining := slices.Clone(signers)
		if remaining.Remove(drawn); !c.validators.IsQuorum(c.validators.SumPower(remaining)) {
			break
		}
		signers = remaining
		next.Absent.Add(drawn)
	}
	var signatures []crypto.BLSSignature
	for index := range signers.GetIndexes() {
		signatures = append(signatures, c.confirms[index])
	}
	signature, err := types.BLSScheme{}.Aggregate(signatures)
	if err != nil {
		return nil
	}
	return &types.Aggregate{Signers: signers, Signature: signature}
}
