package replica

import (
	"cmp"
	"fmt"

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
}

// GetMarkedHeight returns the height that this validator must reach before it signs, or 0.
func (r *Replica) GetMarkedHeight() types.Height {
	if r.mark.initial == nil {
		return 0
	}
	return r.mark.initial.Position.Height
}

// configureSigner gives machineConfig a signer that starts at the higher of machineConfig.Record and the signer mark.
func (r *Replica) configureSigner(machineConfig *consensus.Config) (err error) {
	if r.config.ValidatorKey == nil {
		return nil
	}
	path := cmp.Or(r.config.MarkPath, r.config.DataDirectory+".mark")
	if r.mark.file, r.mark.initial, err = signermark.Open(cmp.Or(r.config.MarkFS, r.config.FS), path, r.view.ChainID); err != nil {
		return err
	}
	switch mark, record := r.mark.initial, machineConfig.Record; {
	case mark == nil:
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
	case record.ContextHash != mark.ContextHash && (record.Position.Height == mark.Position.Height || record.ParentTime <= mark.ParentTime):
		return fmt.Errorf("%w: data directory %s is on another branch than the signer mark %s of height %d; start without that directory",
			signer.ErrRefused, r.config.DataDirectory, path, mark.Position.Height)
	case r.view.GetHeight() < mark.Position.Height:
		machineConfig.Mark = mark
	}
	guard := signer.New(r.config.ValidatorKey, machineConfig.Self, r.view.ChainID, r.view.Parameters.EpochLength,
		cmp.Or(machineConfig.Record, machineConfig.Mark), storedBranch{r.Store})
	if r.config.NextValidatorKey != nil {
		guard.AddKey(r.config.NextValidatorKey)
	}
	machineConfig.Signer = guard
	return nil
}

func (r *Replica) saveMark(record *consensus.VotingState) error {
	if r.mark.initial == nil && !r.mark.isWritten && record.Position.Height > 1 {
		r.config.Logger.Warn("creating a signer mark, because this chain had none; only the restart fence guarded this start",
			"path", r.config.MarkPath, "height", record.Position.Height)
	}
	r.mark.isWritten = true
	return r.mark.file.Write(*record)
}
