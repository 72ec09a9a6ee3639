package replica

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// recentCommitCount is the number of heights whose confirmation is answered without reading the disk.
	recentCommitCount = 8
	// maxArchiveReads bounds the confirm requests that wait for the archive. Further ones are dropped, and repeated by their senders.
	maxArchiveReads = 8
)

type recentCommit struct {
	consensus.Confirmation
	blockTime types.Time
}

func (r *Replica) rememberCommit(result *chain.Result) {
	height := result.Block.GetHeight()
	delete(r.recent, height-recentCommitCount)
	r.recent[height] = &recentCommit{blockTime: result.Block.Header.Payload.Time, Confirmation: consensus.Confirmation{
		Statement:  result.View.Context.GetConfirmStatement(&result.NextView.Context),
		Validators: result.View.Validators, IsBlockStored: true,
	}}
}

func (r *Replica) readConfirmation(request consensus.ReadConfirmation) {
	if confirmation := r.findConfirmation(request.Height); confirmation != nil {
		r.machine.HandleConfirmation(request.Requester, *confirmation)
	} else if request.Requester != r.config.NodeKey.GetPublicKey() {
		r.sendArchivedConfirm(request)
	}
}

// findConfirmation returns nil if the log lacks height.
func (r *Replica) findConfirmation(height types.Height) *consensus.Confirmation {
	if recent := r.recent[height]; recent != nil {
		return &recent.Confirmation
	}
	commit, err := r.Store.ReadCommit(height)
	if err != nil {
		return nil
	}
	validators, err := r.LightClient.GetContextValidators(&commit.Header.Context)
	if err != nil {
		return nil
	}
	confirmation := consensus.Confirmation{Statement: commit.Header.Context.GetConfirmStatement(&commit.NextContext), Validators: validators}
	// Release 0.2.0 backfilled blocks without checking their times, so the confirm of one can contradict an earlier vote.
	if confirmation.Certificate, _ = r.Store.ReadConfirm(height); confirmation.Certificate == nil && commit.NextContext.Version != types.ContextVersion1 {
		// A backfilled block may not be synced yet.
		confirmation.IsBlockStored = r.Store.GetRanges().Contains(height) && r.isOnOwnBranch(height) && r.Store.Sync() == nil
	}
	return &confirmation
}

// sendArchivedConfirm answers a peer's request for the confirm certificate of a pruned height.
func (r *Replica) sendArchivedConfirm(request consensus.ReadConfirmation) {
	if request.Height > r.Store.GetPrunedHeight() || r.archiveReadCount >= maxArchiveReads {
		return
	}
	r.archiveReadCount++
	var message consensus.Message
	r.loop.RunInBackground(func() {
		history := r.Store.GetFullHistory()
		if commit, err := history.ReadCommit(request.Height); err == nil {
			if confirm, _ := history.ReadConfirm(request.Height); confirm != nil {
				statement := commit.Header.Context.GetConfirmStatement(&commit.NextContext)
				message = &consensus.CertificateMessage{Certificate: types.SignedStatement{Statement: statement, Aggregate: *confirm}}
			}
		}
	}, func() {
		if r.archiveReadCount--; message != nil && !r.isHalted() {
			r.runEffect(consensus.Send{Peers: []transport.PeerID{request.Requester}, Message: message})
		}
	})
}

// storedBranch is the signer's view of the block log.
type storedBranch struct{ store *store.Store }

func (b storedBranch) IsStored(first, last types.Height) bool {
	return len(store.RangeSet{{First: first, Last: last}}.Subtract(b.store.GetRanges())) == 0
}

func (b storedBranch) FindContextHash(height types.Height) (types.Hash, bool) {
	commit, err := b.store.ReadCommit(height)
	if err != nil {
		return types.Hash{}, false
	}
	return commit.Header.Context.GetHash(), true
}

// isOnOwnBranch reports whether the stored block of height was executed here, or is linked to genesis.
// A backfilled block above a gap may be neither: after a fork, a snapshot can come from another branch.
func (r *Replica) isOnOwnBranch(height types.Height) bool {
	gaps := r.Store.GetMissingHeights()
	return height > r.baseHeight || len(gaps) == 0 || gaps[0].First > height
}

// recordConfirm stores and publishes a verified confirm certificate. That of a new height needs no sync
// of its own, because confirmRepair collects it again after a power loss.
func (r *Replica) recordConfirm(height types.Height, certificate types.Aggregate) {
	if recent := r.recent[height]; recent != nil {
		if recent.Certificate != nil {
			return
		}
		recent.Certificate = &certificate
		r.reportStage(StageConfirmed, recent.blockTime)
	}
	if r.config.Hooks.OnConfirm != nil {
		r.config.Hooks.OnConfirm(height, certificate)
	}
	r.Syncer.HandleConfirm(height, certificate)
	if !r.haltOnError(r.Store.AppendConfirm(height, certificate)) {
		r.closeConfirmGap(height)
	}
}
