package replica

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrStateDiverged means that this node's execution of the chain differs from a certified or stored result.
var ErrStateDiverged = errors.New("this node's state differs from the chain's")

// enterHeight starts the state's next height. It returns after the log is synced.
func (r *Replica) enterHeight(parentCommit *types.SignedStatement) {
	waiters := r.height.waiters
	r.view = r.State.GetView()
	r.reportForeignCutoff()
	r.height = heightState{blocks: map[types.Hash]*types.Block{}, results: map[types.Hash]*chain.Result{}}
	r.assembler.SetView(r.view)
	r.Overlay.SetView(r.view)
	r.Broadcast.SetView(r.view)
	if r.config.Hooks.OnView != nil {
		r.config.Hooks.OnView(r.view)
	}
	r.machine.EnterHeight(r.view, parentCommit, r.findConfirmation(r.view.GetHeight()-1))
	r.runEffects()
	r.Syncer.HandleCommit()
	for _, done := range waiters {
		done(r.counters.HaltCause)
	}
	// The log is ahead of the state if replay stopped at a damaged height that is now repaired.
	if r.view.GetHeight() <= r.Store.GetTip() {
		if stored, err := r.Store.ReadCommitted(r.view.GetHeight()); err == nil {
			r.adoptProtocol(stored.NextContext)
			r.applyBlock(stored.Block, stored.Certificate, func(error) {})
		}
	}
}

// adoptProtocol makes the current height's block, which is committed and leads to nextContext, execute as it did for its quorum.
func (r *Replica) adoptProtocol(nextContext types.Context) {
	if nextContext.Height != r.view.GetHeight()+1 {
		return
	}
	r.height.isProtocolAdopted = true
	if r.State.AdoptCommittedProtocol(nextContext); r.State.GetView() != r.view {
		r.view = r.State.GetView()
		clear(r.height.results)
		r.assembler.SetView(r.view)
	}
}

// recordDecision records the first commit certificate of the height. A second one for another block is a
// fork, which the evidence layer has been shown.
func (r *Replica) recordDecision(decision consensus.Commit) {
	if r.height.decision == nil {
		r.height.decision = &decision
		r.Mempool.HandleDecision()
	}
}

// applyBlock commits a block whose certificate catch-up has verified.
func (r *Replica) applyBlock(block *types.Block, certificate types.Certificate, done func(error)) {
	r.observeCertifiedBlock(&block.Header, certificate)
	switch context := &block.Header.Context; {
	case context.Height < r.view.GetHeight():
		done(nil)
	case context.Height == r.view.GetHeight() && context.ParentHash == r.view.Context.ParentHash && *context != r.view.Context:
		// Either this node executed the parent differently, or a quorum lies about its results.
		r.raiseAlarm(consensus.Alarm{Cause: fmt.Errorf("%w: %w at height %d", ErrStateDiverged, consensus.ErrForeignContext, context.Height)})
		done(ErrStateDiverged)
	case *context != r.view.Context:
		if context.Height == r.view.GetHeight() {
			r.raiseAlarm(consensus.Alarm{Cause: fmt.Errorf("%w: block %d has another parent", consensus.ErrForeignContext, context.Height)})
		}
		done(fmt.Errorf("block %d does not follow this node's height %d", context.Height, r.view.GetHeight()-1))
	default:
		r.height.waiters = append(r.height.waiters, done)
		r.recordDecision(consensus.Commit{PayloadHash: block.Header.Payload.GetHash(), Certificate: certificate})
		r.assembler.LoadCertified(block)
	}
}

// tryCommit stores and applies the decided block once it is executed. One sync, in enterHeight,
// covers the block, its certificate and the next position.
func (r *Replica) tryCommit() {
	decision := r.height.decision
	if decision == nil || r.height.results[decision.PayloadHash] == nil || r.isHalted() {
		return
	}
	// The certificate may be that of a quorum which passed this stop in protocol 1. Catch-up finds out.
	if r.view.IsLeavingProtocol1() && !r.height.isProtocolAdopted {
		return
	}
	result := r.height.results[decision.PayloadHash]
	block := result.Block
	commit := store.Commit{Header: block.Header, Certificate: decision.Certificate, NextContext: result.NextView.Context, Results: result.Results.Encode()}
	if r.haltOnError(r.Store.AppendBlock(block)) || r.haltOnError(r.Store.AppendCommit(commit)) || r.haltOnError(r.recordEpoch(result, decision.Certificate)) {
		return
	}
	r.State.Commit(result)
	r.rememberCommit(result)
	r.Evidence.HandleCommit(result, decision.Certificate)
	r.Mempool.HandleCommit(block)
	r.Mempool.HandleResults(result.Results, r.State.GetFirms())
	r.Syncer.RecordBlockSize(block)
	r.Broadcast.HandleCommit(block)
	r.enterHeight(new(block.Header.GetCommit(decision.Certificate)))
	if r.isHalted() {
		return
	}
	r.reportStage(StageCommitted, block.Header.Payload.Time)
	if r.config.Hooks.OnCommit != nil {
		r.config.Hooks.OnCommit(result, decision.Certificate)
	}
	if block.Participation != nil {
		r.recordConfirm(block.GetHeight()-1, *block.Participation)
	}
	r.saveSnapshotIfDue(block)
	r.config.Logger.Debug("committed", "height", block.GetHeight(), "round", decision.Certificate.Round, "outcomes", result.Results.GetOutcomeCount())
}

// recordEpoch stores the epoch proof that the block of a cutoff height is.
func (r *Replica) recordEpoch(result *chain.Result, certificate types.Certificate) error {
	view := result.View
	if !view.Parameters.EpochLength.IsCutoffHeight(view.GetHeight()) {
		return nil
	}
	proof := &types.EpochProof{Header: result.Block.Header, Commit: certificate}
	if view.NextValidators.GetHash() != view.Validators.GetHash() {
		proof.NextValidators = view.NextValidators
	}
	if replaced, err := r.LightClient.ReplaceEpochProof(proof); err != nil {
		r.config.Logger.Error("epoch proof does not extend the stored ones", "height", view.GetHeight(), "error", err)
	} else if replaced != nil {
		r.foreignCutoff = replaced
	}
	return r.Store.ReplaceEpochProof(proof)
}
