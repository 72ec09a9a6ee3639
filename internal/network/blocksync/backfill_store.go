package blocksync

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// backfillSyncBytes bounds the backfilled data that a vote's sync of the log can have to wait for.
const backfillSyncBytes = 4 << 20

var errNotParent = errors.New("the block is not the parent of this node's block")

// verifyOldBlock decodes the blockObject of height, and checks its certificates. Its next context may still be false.
func (c *localChain) verifyOldBlock(chunks [][]byte, height types.Height) (*store.Committed, error) {
	proven, err := c.verifyBlockObject(chunks, height)
	if err != nil {
		return nil, err
	}
	return &store.Committed{Commit: proven.commit, Block: proven.block, Confirm: proven.confirm}, proven.checkValidatorSet(&proven.commit.Header.Context)
}

// verifyResults checks the root of the results of committed, and replaces them with their canonical encoding.
func (b *backfill) verifyResults(committed *store.Committed) error {
	results, err := b.config.DecodeResults(committed.Block, committed.Results)
	if err != nil {
		return err
	}
	if results.GetRoot() != committed.NextContext.ResultsRoot {
		return fmt.Errorf("results of block %d do not have the certified root", committed.GetHeight())
	}
	committed.Results = results.Encode()
	return nil
}

// storeSlots stores the blocks of slots, which descend from the parent of nextContext. After an error, storedCount is the index of
// the failed one. It runs off the loop, one call at a time.
func (b *backfill) storeSlots(slots []*backfillSlot, nextContext types.Context) (storedCount int, err error) {
	for index, slot := range slots {
		if slot.committed.NextContext != nextContext {
			return index, errNotParent
		}
		if err := b.storeHistory(slot.committed); err != nil {
			return index, err
		}
		nextContext = slot.committed.Header.Context
		if b.unsyncedBytes += slot.download.objectBytes; b.unsyncedBytes >= backfillSyncBytes {
			b.unsyncedBytes = 0
			if err := b.config.Store.Sync(); err != nil {
				return index, err
			}
		}
	}
	return len(slots), nil
}

// reportStoreError reports that storeHistory has failed for the block of commit.
func (b *backfill) reportStoreError(sourceID transport.PeerID, commit types.SignedStatement, err error) {
	b.config.Logger.Error("cannot store backfilled block", "height", commit.Height, "error", err)
	if errors.Is(err, store.ErrConflict) && b.config.OnForeignCommit != nil {
		b.config.OnForeignCommit(sourceID, commit)
	}
}

// storeHistory keeps the stored heights one chain with rising times, on which the signer relies. It refuses a block whose time
// does not rise or whose participation data is false, which only a faulty quorum certifies, and to close a gap whose two ends are on different branches.
func (b *backfill) storeHistory(committed *store.Committed) error {
	if header := &committed.Header; header.Payload.Time <= header.Context.ParentTime || header.Payload.Time != committed.NextContext.ParentTime {
		return fmt.Errorf("time %d of block %d %w of its parent or its child", header.Payload.Time, committed.GetHeight(), store.ErrConflict)
	}
	if parent, err := b.config.Store.ReadCommit(committed.GetHeight() - 1); err == nil {
		if parent.NextContext != committed.Header.Context {
			return fmt.Errorf("block %d %w of its parent", committed.GetHeight(), store.ErrConflict)
		}
		if err := b.checkParticipation(parent, committed.Block.Participation); err != nil {
			return err
		}
	}
	// For a height without a confirm record, this is the participation data of the child.
	participation, err := b.config.Store.ReadConfirm(committed.GetHeight())
	if err != nil {
		return err
	}
	if verified := committed.Confirm; verified == nil || participation == nil || !bytes.Equal(verified.AppendTo(nil), participation.AppendTo(nil)) {
		if err := b.checkParticipation(&committed.Commit, participation); err != nil {
			return err
		}
	}
	return b.config.Store.Backfill(committed)
}

// checkParticipation verifies the participation data, if any, of the child of commit. The store returns that as the confirm
// certificate of commit. It signs the context of commit, so it can be checked only when the second of the two is stored.
func (b *backfill) checkParticipation(commit *store.Commit, participation *types.Aggregate) error {
	if participation == nil {
		return nil
	}
	validators, err := b.config.LightClient.GetContextValidators(&commit.Header.Context)
	if err != nil {
		return err
	}
	confirm := types.SignedStatement{Statement: commit.Header.Context.GetConfirmStatement(&commit.NextContext), Aggregate: *participation}
	if err := b.local.verifyCertificate(confirm, validators); err != nil {
		return fmt.Errorf("participation data of block %d %w of its parent: %w", commit.GetHeight()+1, store.ErrConflict, err)
	}
	return nil
}
