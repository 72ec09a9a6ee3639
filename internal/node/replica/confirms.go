package replica

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// recentCommitCount is the number of heights whose confirmation is answered without reading the disk.
const recentCommitCount = 8

type recentCommit struct {
	statement  types.Statement
	validators *types.ValidatorSet
	blockTime  types.Time
	// isConfirmed says that recordConfirm has stored and published the height's certificate.
	isConfirmed bool
}

func (r *Replica) rememberCommit(result *chain.Result) {
	height := result.Block.GetHeight()
	delete(r.recent, height-recentCommitCount)
	r.recent[height] = &recentCommit{
		statement: result.View.Context.GetConfirmStatement(&result.NextView.Context), validators: result.View.Validators,
		blockTime: result.Block.Header.Payload.Time,
	}
}

// loadConfirmation carries out the effect, and then those of the machine's answer.
func (r *Replica) loadConfirmation(effect consensus.LoadConfirmation) {
	if confirmation := r.readConfirmation(effect.Height); confirmation != nil {
		r.machine.HandleConfirmation(effect.Requester, confirmation)
		r.runEffects()
	}
}

// readConfirmation returns nil if this node does not store height.
func (r *Replica) readConfirmation(height types.Height) *consensus.Confirmation {
	if recent := r.recent[height]; recent != nil {
		confirmation := &consensus.Confirmation{Statement: recent.statement, Validators: recent.validators}
		confirmation.Certificate, confirmation.Branch = r.Confirms.Find(height), r.readBranch(recent.statement)
		return confirmation
	}
	commit, err := r.Store.ReadCommit(height)
	if err != nil {
		return nil
	}
	validators, err := r.LightClient.GetContextValidators(&commit.Header.Context)
	if err != nil {
		return nil
	}
	confirmation := &consensus.Confirmation{Statement: commit.Header.Context.GetConfirmStatement(&commit.NextContext), Validators: validators}
	confirmation.Certificate, _ = r.Store.ReadConfirm(height)
	// A backfilled block may not be synced yet.
	if confirmation.Certificate == nil && r.Store.GetRanges().Contains(height) && r.isOnOwnBranch(height) && r.Store.Sync() == nil {
		confirmation.Branch = r.readBranch(confirmation.Statement)
	}
	return confirmation
}

// readBranch reads what the signer needs to check confirm. It returns nil in a follower, and if the height is not stored.
func (r *Replica) readBranch(confirm types.Statement) *consensus.Branch {
	ranges := r.Store.GetRanges()
	index := slices.IndexFunc(ranges, func(stored store.Range) bool { return stored.First <= confirm.Height && confirm.Height <= stored.Last })
	if r.signer == nil || index < 0 {
		return nil
	}
	branch := &consensus.Branch{LastHeight: ranges[index].Last, ContextHashes: map[types.Height]types.Hash{confirm.Height: confirm.ContextHash}}
	for _, jump := range r.signer.GetJumps() {
		if jump.Height <= confirm.Height {
			continue
		}
		if commit, err := r.Store.ReadCommit(jump.Height); err == nil {
			branch.ContextHashes[jump.Height] = commit.Header.Context.GetHash()
		}
	}
	return branch
}

// isOnOwnBranch reports whether the stored block of height was executed here, or is linked to genesis.
// A backfilled block above a gap may be neither: after a fork, a snapshot can come from another branch.
func (r *Replica) isOnOwnBranch(height types.Height) bool {
	gaps := r.Store.GetMissingHeights()
	return height > r.baseHeight || len(gaps) == 0 || gaps[0].First > height
}

// recordConfirm stores and publishes a verified confirm certificate. It needs no sync of its own,
// because a lost one can be collected again.
func (r *Replica) recordConfirm(height types.Height, certificate types.Aggregate) {
	if recent := r.recent[height]; recent != nil {
		if recent.isConfirmed {
			return
		}
		recent.isConfirmed = true
		r.reportStage(StageConfirmed, recent.blockTime)
	}
	r.Confirms.Add(height, certificate)
	if r.config.Hooks.OnConfirm != nil {
		r.config.Hooks.OnConfirm(height, certificate)
	}
	r.Syncer.HandleConfirm(height, certificate)
	r.haltOnError(r.Store.AppendConfirm(height, certificate))
}
