package replica

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
)

// postStep runs event as a step on the consensus loop.
func (r *Replica) postStep(event func()) {
	postedAt := r.loop.GetMonotonicTime()
	r.loop.Post(func() {
		r.machine.HandleSchedulingDelay(r.loop.GetMonotonicTime() - postedAt)
		r.runStep(event)
	})
}

// runStep runs one event, carries out the machine's effects and sets its timer.
func (r *Replica) runStep(event func()) {
	if r.isHalted() {
		return
	}
	event()
	r.runEffects()
	if commit := r.machine.GetCommitCertificate(); r.certified.Swap(commit) != commit && commit != nil {
		r.Mempool.HandleDecision()
	}
	r.tryCommit()
	r.setTimer()
	r.publishStatus()
}

// runEffects is the one function that sends consensus messages. It enforces "sync, then send": each
// effect completes before the next starts, and nothing follows a failed write.
func (r *Replica) runEffects() {
	for effects := r.machine.TakeEffects(); len(effects) > 0; effects = r.machine.TakeEffects() {
		for _, effect := range effects {
			if !r.isHalted() {
				r.runEffect(effect)
			}
		}
	}
}

func (r *Replica) runEffect(effect consensus.Effect) {
	switch effect := effect.(type) {
	case consensus.Send:
		payload := effect.Message.Encode()
		for _, peer := range effect.Peers {
			r.config.Network.Send(peer, transport.Consensus, payload)
		}
	case consensus.SaveState:
		r.haltOnError(r.saveState(effect))
	case consensus.SaveMark:
		r.haltOnError(r.saveMark(effect.Record))
	case consensus.EnterRound:
		r.enterRound(effect)
	case consensus.BuildBlock:
		r.builder.Build(r.view, effect)
	case consensus.LoadBlock:
		r.reportStage(StageProposal, effect.Manifest.Header.Payload.Time)
		r.Mempool.HandleProposal(&effect.Manifest.Header, effect.AnnouncedAt)
		r.assembler.Load(effect.Manifest, effect.Sources, effect.IsStreamed)
	case consensus.LoadLockedBlock:
		r.postAt(effect.Lock.Height, func() { r.restoreLockedBlock(effect.Lock) })
	case consensus.Commit:
		r.reportStage(StageDecided, r.height.blocks[effect.PayloadHash].Header.Payload.Time)
		r.recordDecision(effect)
	case consensus.Confirmed:
		r.recordConfirm(effect.Height, effect.Certificate)
	case consensus.ReadConfirmation:
		r.readConfirmation(effect)
	case consensus.Observe:
		r.observeStatement(effect)
	case consensus.ReportPeerTip:
		r.Syncer.ReportPeerTip(effect.Peer, effect.Height)
	case consensus.RunInBackground:
		r.loop.RunInBackground(effect.Work, func() { r.runStep(effect.Done) })
	case consensus.Alarm:
		r.raiseAlarm(effect)
	}
}

func (r *Replica) saveState(effect consensus.SaveState) error {
	var err error
	if !effect.LockedBlock.IsZero() {
		block := r.height.blocks[effect.LockedBlock]
		r.reportStage(StagePolka, block.Header.Payload.Time)
		defer r.reportStage(StageLocked, block.Header.Payload.Time)
		err = r.Store.AppendBlock(block)
	}
	if err == nil && effect.State != nil {
		if !r.counters.HasSignerRecord && effect.State.Position.Height == 1 {
			r.config.Logger.Info("created the first signer record, because every validator is at genesis")
		} else if !r.counters.HasSignerRecord && r.config.ValidatorKey != nil {
			r.config.Logger.Warn("recreated the signer record after an empty-disk start", "height", effect.State.Position.Height)
		}
		r.counters.HasSignerRecord = true
		err = r.Store.AppendVotingState(effect.State.Encode())
	}
	if err == nil {
		r.counters.SyncCount++
		err = r.Store.Sync()
	}
	if err == nil && effect.State != nil && r.mark.isFileDue {
		err = r.saveMark(effect.State)
	}
	return err
}

func (r *Replica) enterRound(effect consensus.EnterRound) {
	position := effect.Position
	if position.Round > 0 {
		r.counters.LostRoundCount++
		r.config.Logger.Info("entered round", "height", position.Height, "round", position.Round, "checked_blocks", len(r.height.blocks),
			"proposer", r.view.Validators.GetValidator(r.view.GetProposer(position.Round)).Name)
	}
	for _, payloadHash := range effect.DroppedBlocks {
		if r.height.decision == nil || r.height.decision.PayloadHash != payloadHash {
			delete(r.height.blocks, payloadHash)
			delete(r.height.results, payloadHash)
		}
	}
	if r.height.decision == nil {
		r.assembler.EnterRound(position, effect.DroppedBlocks)
	}
	r.builder.EnterRound()
	r.Broadcast.SetRound(position.Round)
	r.Evidence.HandleRound(r.view, position.Round)
	r.announceRound(effect)
}

func (r *Replica) raiseAlarm(alarm consensus.Alarm) {
	r.counters.HasSeenForeignContext = r.counters.HasSeenForeignContext || errors.Is(alarm.Cause, consensus.ErrForeignContext)
	if alarm.IsFatal {
		r.haltOnError(r.storeHaltIfKeyInUse(alarm.Cause))
	} else {
		r.config.Logger.Error("consensus alarm", "error", alarm.Cause)
	}
}

func (r *Replica) isHalted() bool { return r.counters.HaltCause != nil }

// haltOnError stops consensus for good if err is not nil, and reports whether it is stopped.
func (r *Replica) haltOnError(err error) bool {
	if err != nil && !r.isHalted() {
		if r.view.IsStopped && errors.Is(err, consensus.ErrInvalidCertifiedBlock) {
			err = missingUpgradeError{cause: err, upgrades: r.State.ListMissingUpgrades(r.view.GetHeight(), r.config.CompletedUpgrades)}
		}
		r.counters.HaltCause = fmt.Errorf("halted at height %d: %w", r.view.GetHeight(), err)
		r.publishStatus()
		if r.config.Hooks.OnHalt != nil {
			r.config.Hooks.OnHalt(r.counters.HaltCause)
		}
	}
	return r.isHalted()
}

// setTimer keeps a timer that fires no later than the machine's deadline. An early tick is harmless.
func (r *Replica) setTimer() {
	deadline, isSet := r.machine.GetDeadline()
	if !isSet || (r.cancelTimer != nil && r.timerAt <= deadline) {
		return
	}
	if r.cancelTimer != nil {
		r.cancelTimer()
	}
	r.timerAt = deadline
	now := r.loop.GetMonotonicTime()
	r.cancelTimer = r.loop.PostAfter(max(deadline-now, 0), func() {
		r.cancelTimer = nil
		r.machine.HandleSchedulingDelay(r.loop.GetMonotonicTime() - max(deadline, now))
		r.runStep(r.machine.HandleTick)
	})
}
