package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkSealedShards starts the check of each archived shard that the block of result seals. before are the digests before that
// block. A missing shard is an error only below another or if the manifest lists it, because an archive has only some firms, and its
// writer can lag.
func (v *verifier) checkSealedShards(ctx context.Context, before ledger.ReferenceDigests, result *chain.Result) {
	entries, after := result.GetReferenceChanges()
	height := result.Block.GetHeight()
	for index, digest := range after.Firms {
		id := referencelog.ID{Firm: types.FirmID(index)}
		previous := before.GetDigest(id.Firm)
		if previous.Length/referencelog.ShardSize == digest.Length/referencelog.ShardSize {
			continue
		}
		shardEnds, _ := listSealedDigests(previous, id, height, entries.GetEntries(id.Firm))
		for _, expected := range shardEnds {
			shardIndex := expected.Length/referencelog.ShardSize - 1
			v.shardChecks.Go(func() error {
				err := v.checkShard(ctx, id, shardIndex, expected)
				if err != nil {
					return &HeightError{Height: height, Object: getShardName(id, shardIndex), Cause: err}
				}
				return nil
			})
		}
	}
}

// listSealedDigests returns the digest at the end of each shard that the entries of height seal, and the one after them.
func listSealedDigests(previous referencelog.Digest, id referencelog.ID, height types.Height, entries []referencelog.Entry) (shardEnds []referencelog.Digest, next referencelog.Digest) {
	added, next := previous.AppendEntries(nil, id, height, entries)
	for end := (previous.Length/referencelog.ShardSize + 1) * referencelog.ShardSize; end <= next.Length; end += referencelog.ShardSize {
		shardEnds = append(shardEnds, referencelog.Digest{Length: end, Hash: types.Hash(added[end-previous.Length:])}) // A page starts with the hash before it.
	}
	return shardEnds, next
}

func (v *verifier) checkShard(ctx context.Context, id referencelog.ID, index int64, expected referencelog.Digest) error {
	_, _, err := readShardDigests(ctx, v.Bucket, id, index, expected)
	if !errors.Is(err, errMissingObject) {
		return err
	}
	countShards, _ := v.shardCounters.LoadOrStore(id, sync.OnceValues(func() (int64, error) { return v.countExpectedShards(ctx, id) }))
	if count, err := countShards.(func() (int64, error))(); err != nil || index >= count {
		return err
	}
	_, _, err = readShardDigests(ctx, v.Bucket, id, index, expected) // The writer may have added it since the first read.
	return err
}

// legacyDigests holds what the verified blocks determine of the legacy logs, to which no state commits.
type legacyDigests struct {
	shardEnds map[types.FirmID][]referencelog.Digest
	// isComplete says that the blocks have reached types.Protocol4, so that shardEnds includes each log's short last shard.
	isComplete bool
}

// computeLegacyDigests reads the legacy heights up to lastHeight again, because the spans of a replay cannot know the digests at their starts.
func (a *openArchive) computeLegacyDigests(ctx context.Context, objects []objectID, replayed replayBounds, lastHeight types.Height) (computed legacyDigests, err error) {
	digests := map[types.FirmID]referencelog.Digest{}
	for _, object := range objects {
		if object.log.IsLegacy {
			digests[object.log.Firm] = referencelog.Digest{}
		}
	}
	if len(digests) == 0 {
		return computed, nil
	}
	computed.shardEnds = map[types.FirmID][]referencelog.Digest{}
	if firstHeight := replayed.lastDigests.FirstHeight; firstHeight > 0 {
		lastHeight, computed.isComplete = firstHeight-1, true
	}
	addHeight := func(committed *store.Committed) error {
		results, err := ledger.DecodeResults(committed.Block, committed.Results)
		if err != nil || committed.GetHeight() > lastHeight {
			return err
		}
		entries := results.ListReferenceEntries(func(firm types.FirmID) bool { _, isArchived := digests[firm]; return isArchived }, true)
		for firm, digest := range digests {
			shardEnds, next := listSealedDigests(digest, referencelog.ID{Firm: firm, IsLegacy: true}, committed.GetHeight(), entries.GetEntries(firm))
			computed.shardEnds[firm], digests[firm] = append(computed.shardEnds[firm], shardEnds...), next
		}
		return nil
	}
	for height := types.Height(1); height <= lastHeight && err == nil; height += types.Height(a.manifest.SegmentHeights) {
		heights := a.manifest.getSegmentRange(height)
		if err = a.addEpochProofsUpTo(ctx, heights.Last); err == nil {
			err = visitHeights(ctx, a.Bucket, a.lightClient, heights, height, addHeight)
		}
	}
	for firm, digest := range digests {
		if computed.isComplete && digest.Length > 0 {
			computed.shardEnds[firm] = append(computed.shardEnds[firm], digest)
		}
	}
	return computed, err
}

// checkUnreplayedShards checks that the shards of a log that the replay has not sealed form one chain. They are the shards after the last
// segment, if it has reached that, and those of a legacy log, if it had legacy heights. These must also have replayed.legacy.
func (a *openArchive) checkUnreplayedShards(ctx context.Context, id referencelog.ID, replayed replayBounds, isWhole bool) error {
	firstIndex := replayed.lastDigests.GetDigest(id.Firm).Length / referencelog.ShardSize
	var legacy legacyDigests
	if id.IsLegacy {
		firstIndex, isWhole, legacy = 0, replayed.firstProtocol < types.Protocol4, replayed.legacy
	}
	if !isWhole {
		return nil
	}
	shardEnds := legacy.shardEnds[id.Firm]
	return a.visitShardChain(ctx, id, firstIndex, func(index int64, expectedEnd referencelog.Digest) (referencelog.Digest, error) {
		start, end, err := readShardDigests(ctx, a.Bucket, id, index, expectedEnd)
		if isDetermined := index < int64(len(shardEnds)); err == nil && ((isDetermined && end != shardEnds[index]) || (!isDetermined && legacy.isComplete)) {
			err = fmt.Errorf("%w: it does not have the references of the blocks", ErrInvalid)
		}
		return start, err
	})
}
