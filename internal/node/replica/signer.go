package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signer"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/signermark"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signerMark is the mark file of a validator, and its content at the start. Both are nil in a follower.
type signerMark struct {
	file    *signermark.File
	initial *consensus.VotingState
	// isWritten belongs to the consensus loop.
	isWritten bool
	witnesses signermark.Witnesses
	// isFileDue says that no original file exists, so the next saved record creates one, although the validator may sign nothing.
	isFileDue bool
	// restoreCause is why the stored signer record is not used, or nil.
	restoreCause error
}

// GetMarkedHeight returns the height that this validator must reach before it signs, or 0.
func (r *Replica) GetMarkedHeight() types.Height {
	if r.mark.initial == nil {
		return r.mark.witnesses.Height
	}
	return max(r.mark.witnesses.Height, r.mark.initial.Position.Height)
}

// GetCommittedHeight returns the highest height that a certificate or the signer mark shows to be committed, or 0. It is thread-safe.
func (r *Replica) GetCommittedHeight() types.Height {
	return max(r.getProvenHeight(), max(r.GetMarkedHeight(), 1)-1)
}

// GetRestoreCause returns why this validator has started without its stored signer record, or nil.
func (r *Replica) GetRestoreCause() error { return r.mark.restoreCause }

// configureSigner gives machineConfig a signer that starts at the higher of machineConfig.Record and the signer mark.
func (r *Replica) configureSigner(machineConfig *consensus.Config) (err error) {
	if r.config.ValidatorKey == nil {
		return nil
	}
	path := cmp.Or(r.config.MarkPath, r.config.DataDirectory+".mark")
	r.mark.file, r.mark.initial, err = signermark.Open(cmp.Or(r.config.MarkFS, r.config.FS), path, r.view.ChainID, r.Store.ListOriginPaths()...)
	if err != nil {
		return err
	}
	storedRecord := machineConfig.Record
	switch mark, record := r.mark.initial, machineConfig.Record; {
	case mark == nil || mark.ContextHash.IsZero():
	case record == nil:
		machineConfig.Mark = mark
	case record.ContextHash.IsZero() || record.Position.Compare(mark.Position) < 0:
		r.config.Logger.Warn("the signer record is older than the signer mark: this validator signs nothing until it has reached the mark",
			"record_height", record.Position.Height, "mark_height", mark.Position.Height, "mark_round", mark.Position.Round)
		machineConfig.Mark, machineConfig.Record = mark, new(*mark)
		if record.ContextHash == mark.ContextHash {
			machineConfig.Record.Lock = record.Lock
		}
		if err := r.Store.AppendVotingState(machineConfig.Record.Encode()); err != nil {
			return err
		}
	default:
		if machineConfig.Record, err = r.mergeMark(record, mark); err != nil {
			return fmt.Errorf("data directory %s is on another branch than the signer mark %s of height %d; start without that directory: %w",
				r.config.DataDirectory, path, mark.Position.Height, err)
		}
		if r.view.GetHeight() < mark.Position.Height {
			machineConfig.Mark = mark
		}
	}
	guard := r.newSigner(cmp.Or(machineConfig.Record, machineConfig.Mark))
	r.dropRestoredRecord(machineConfig, storedRecord)
	if r.config.NextValidatorKey != nil {
		guard.AddKey(r.config.NextValidatorKey)
	}
	machineConfig.Signer = guard
	return nil
}

func (r *Replica) newSigner(record *consensus.VotingState) *signer.Signer {
	return signer.New(r.config.ValidatorKey, r.config.NodeKey.GetPublicKey(), r.view.ChainID, r.view.Parameters.EpochLength, record, storedBranch{r.Store})
}

// mergeMark returns record, which is not below mark, with every restriction of mark. Nothing shows that this key's signer has
// advanced from one to the other: the data directory can be another validator's.
func (r *Replica) mergeMark(record, mark *consensus.VotingState) (*consensus.VotingState, error) {
	merged, branch := *record, storedBranch{r.Store}
	merged.Jumps = slices.Concat(record.Jumps, mark.Jumps)
	contextHash, _ := branch.FindContextHash(mark.Position.Height)
	if record.ContextHash != mark.ContextHash && (contextHash != mark.ContextHash || !branch.IsStored(mark.Position.Height, record.Position.Height-1)) {
		var context *types.Context
		if r.view.Context.GetHash() == record.ContextHash {
			context = &r.view.Context
		}
		if err := r.newSigner(mark).CheckJump(record, context); err != nil {
			return nil, err
		}
		merged.Jumps = append(merged.Jumps, consensus.Jump{Height: mark.Position.Height, ContextHash: mark.ContextHash, ParentTime: mark.ParentTime})
	}
	slices.SortStableFunc(merged.Jumps, func(a, b consensus.Jump) int { return cmp.Compare(a.Height, b.Height) })
	merged.Jumps = slices.Compact(merged.Jumps)
	merged.Jumps = merged.Jumps[max(len(merged.Jumps)-consensus.MaxJumps, 0):]
	return &merged, nil
}

// dropRestoredRecord starts consensus as on an empty disk if storedRecord and the mark may have been rolled back together. The
// validator then neither answers nor counts itself, so restored validators make no quorum, however many they are.
func (r *Replica) dropRestoredRecord(machineConfig *consensus.Config, storedRecord *consensus.VotingState) {
	if len(r.config.WitnessDirectories) == 0 {
		return
	}
	r.mark.witnesses = signermark.OpenWitnesses(cmp.Or(r.config.MarkFS, r.config.FS), r.config.WitnessDirectories, r.view.ChainID, machineConfig.Self)
	r.mark.isFileDue = r.mark.initial == nil || r.mark.file.IsCopy()
	if storedRecord != nil {
		r.mark.restoreCause = r.mark.file.CheckRecord(storedRecord, r.mark.initial, &r.mark.witnesses, &r.view.Context)
	}
	if r.mark.restoreCause != nil {
		r.config.Logger.Warn("the signer record may be an old copy: this validator signs nothing until the others have committed a further height",
			"cause", r.mark.restoreCause)
		machineConfig.Mark, machineConfig.Record, machineConfig.IsKeyDerived, r.counters.HasSignerRecord = machineConfig.Record, nil, false, false
		r.status.Store(&Status{Position: r.GetStatus().Position})
	}
	if height := r.mark.witnesses.Height; machineConfig.Record == nil && height > 0 && (machineConfig.Mark == nil || machineConfig.Mark.Position.Height < height) {
		machineConfig.Mark = &consensus.VotingState{Position: consensus.Position{Height: height}}
	}
}

func (r *Replica) saveMark(record *consensus.VotingState) error {
	if r.mark.initial == nil && !r.mark.isWritten && record.Position.Height > 1 {
		r.config.Logger.Warn("creating a signer mark, because this chain had none; only the restart fence guarded this start",
			"path", r.config.MarkPath, "height", record.Position.Height)
	}
	r.mark.isWritten, r.mark.isFileDue = true, false
	if err := r.mark.file.Write(*record); err != nil {
		return err
	}
	r.mark.witnesses.Advance(record.Position.Height)
	return nil
}
