package archive

import (
	"context"
	"errors"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkSealedShards starts the check of each archived shard that the block of result seals. before are the digests before that
// block. A missing shard is an error only below another, because an archive has only some firms, and its writer can lag.
func (v *verifier) checkSealedShards(ctx context.Context, before ledger.ReferenceDigests, result *chain.Result) {
	entries, after := result.GetReferenceChanges()
	height := result.Block.GetHeight()
	for index, digest := range after.Firms {
		id := referencelog.ID{Firm: types.FirmID(index)}
		previous := before.GetDigest(id.Firm)
		if previous.Length/referencelog.ShardSize == digest.Length/referencelog.ShardSize {
			continue
		}
		added, _ := previous.AppendEntries(nil, id, height, entries.GetEntries(id.Firm))
		for shardIndex := previous.Length / referencelog.ShardSize; shardIndex < digest.Length/referencelog.ShardSize; shardIndex++ {
			end := (shardIndex + 1) * referencelog.ShardSize
			expected := referencelog.Digest{Length: end, Hash: types.Hash(added[end-previous.Length:])} // A page starts with the hash before it.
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

func (v *verifier) checkShard(ctx context.Context, id referencelog.ID, index int64, expected referencelog.Digest) error {
	_, _, err := readShardDigests(ctx, v.Bucket, id, index, expected)
	if !errors.Is(err, errMissingObject) {
		return err
	}
	countShards, _ := v.shardCounters.LoadOrStore(id, sync.OnceValues(func() (int64, error) { return countListedShards(ctx, v.Bucket, id) }))
	if count, err := countShards.(func() (int64, error))(); err != nil || index >= count {
		return err
	}
	_, _, err = readShardDigests(ctx, v.Bucket, id, index, expected) // The writer may have added it since the first read.
	return err
}

// checkUnreplayedShards checks that the shards of a log that the replay has not sealed form one chain. They are those of a legacy log, to
// which no state commits, if the replay had legacy heights, and the shards after the last segment, if it has reached that.
func (a *openArchive) checkUnreplayedShards(ctx context.Context, id referencelog.ID, replayed replayBounds, isWhole bool) error {
	firstIndex := replayed.lastDigests.GetDigest(id.Firm).Length / referencelog.ShardSize
	if id.IsLegacy {
		firstIndex, isWhole = 0, replayed.firstProtocol < types.Protocol4
	}
	if !isWhole {
		return nil
	}
	return visitShardChain(ctx, a.Bucket, id, firstIndex, func(index int64, end referencelog.Digest) (start referencelog.Digest, err error) {
		start, _, err = readShardDigests(ctx, a.Bucket, id, index, end)
		return start, err
	})
}
