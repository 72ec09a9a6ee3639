package replica

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

var errResultsUnusable = errors.New("the stored results do not rebuild the state")

// CreateSignerRecord creates the signer record of a key that has never signed, or whose operator
// accepts the risk that it has. It refuses a directory that has a record.
func CreateSignerRecord(fileSystem vfs.FS, dataDirectory string, options store.Options) error {
	log, err := store.Open(fileSystem, dataDirectory, options)
	if err != nil {
		return err
	}
	if log.GetVotingState() != nil {
		err = fmt.Errorf("data directory %s already has a signer record", dataDirectory)
	} else {
		err = log.AppendVotingState(consensus.NewVotingState().Encode())
	}
	return errors.Join(err, log.Close())
}

// derivedKeyFileName marks a data directory for consensus.Config.IsKeyDerived.
const derivedKeyFileName = "DERIVED_KEY"

// MarkKeyAsDerived prepares the data directory of a key that was derived from a seed, instead of CreateSignerRecord. The same
// seed gives the same key on a replaced machine, so the validator creates its record only if all others are at genesis.
func MarkKeyAsDerived(fileSystem vfs.FS, dataDirectory string) error {
	if err := fileSystem.CreateDirectory(dataDirectory); err != nil {
		return err
	}
	return vfs.WriteFileAtomically(fileSystem, filepath.Join(dataDirectory, derivedKeyFileName), nil)
}

// readRecord returns the signer record, or nil if the disk has none.
func (r *Replica) readRecord() (*consensus.VotingState, error) {
	data := r.Store.GetVotingState()
	if r.counters.HasSignerRecord = data != nil; data != nil {
		return consensus.DecodeVotingState(data)
	}
	if r.config.ValidatorKey != nil {
		r.config.Logger.Warn("no signer record: this validator signs nothing until it has caught up and seen one more height committed")
	}
	return nil, nil
}

// recoverState rebuilds the state from the newest usable snapshot and the log, and returns the commit
// certificate of the state's last height, or nil at genesis.
func (r *Replica) recoverState() (*types.SignedStatement, error) {
	if err := r.loadEpochs(); err != nil {
		return nil, err
	}
	commit, err := r.rebuildState(r.Store.GetTip())
	if errors.Is(err, errResultsUnusable) {
		r.config.Logger.Warn("executing the stored blocks again", "cause", err)
		commit, err = r.rebuildState(0)
	}
	if commit == nil || err != nil {
		return nil, err
	}
	return new(commit.Header.GetCommit(commit.Certificate)), nil
}

// rebuildState loads the base state and advances it over the log, from the stored results to replayHeight
// or, if that is 0, by execution as far as blocks are readable. journal/restart-time.md compares the two.
func (r *Replica) rebuildState(replayHeight types.Height) (*store.Commit, error) {
	commit, err := r.loadBaseState(replayHeight)
	if err != nil {
		return nil, err
	}
	r.baseHeight = r.State.GetView().GetHeight() - 1
	var replay *chain.Replay
	if replayHeight > r.baseHeight {
		replay = r.State.BeginReplay(replayHeight)
	}
	for height := r.baseHeight + 1; height <= r.Store.GetTip(); height++ {
		stored, err := r.Store.ReadCommitted(height)
		if errors.Is(err, store.ErrNotFound) {
			r.config.Logger.Warn("replay stopped at a missing block, which peers will supply", "height", height, "error", err)
			break
		}
		if err == nil {
			err = r.replayBlock(stored, replay)
		}
		if err != nil {
			return nil, fmt.Errorf("replay block %d: %w", height, err)
		}
		commit = &stored.Commit
		r.snapshots.addBlock(stored.Block)
	}
	if replay != nil {
		if err := replay.Finish(); err != nil {
			return nil, fmt.Errorf("%w: %w", errResultsUnusable, err)
		}
	}
	return commit, nil
}

func (r *Replica) loadEpochs() (err error) {
	if r.LightClient, err = verify.NewLightClient(r.config.Genesis, r.config.Scheme); err != nil {
		return err
	}
	proofs, err := r.Store.GetEpochProofs()
	if err := r.LightClient.RestoreEpochProofs(proofs); err != nil {
		r.config.Logger.Warn("stored epoch proofs have a gap, which peers will fill", "error", err)
	}
	return err
}

// replayBlock applies a block that was verified before it was stored. It executes the block if replay is nil.
func (r *Replica) replayBlock(stored *store.Committed, replay *chain.Replay) error {
	if replay != nil {
		result, err := replay.ApplyBlock(stored.Block, stored.Results, stored.NextContext)
		if err != nil {
			return fmt.Errorf("%w: %w", errResultsUnusable, err)
		}
		return r.recordEpoch(result, stored.Certificate)
	}
	r.State.AdoptCommittedProtocol(stored.NextContext)
	result, err := r.State.ExecuteBlock(stored.Block)
	if err != nil {
		return fmt.Errorf("the data directory belongs to another genesis, or: %w", err)
	}
	if result.NextView.Context != stored.NextContext {
		return ErrStateDiverged
	}
	r.State.Commit(result)
	return r.recordEpoch(result, stored.Certificate)
}

// restoreLockedBlock reloads the block of the stored lock, so that it can be served and proposed again.
func (r *Replica) restoreLockedBlock(lock types.Statement) {
	if block, err := r.Store.ReadCandidate(types.HashBlock(lock.ContextHash, lock.ValueHash)); err == nil {
		r.assembler.LoadWhole(block)
		r.machine.HandleStoredBlock(block.GetManifest())
	}
}
