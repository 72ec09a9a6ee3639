package archive

import (
	"context"
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkSealedShards starts the check of each archived shard that the block of result seals. before are the digests before that
// block. A missing shard is no error, because an archive has only some firms, and the blocks give every shard again.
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
	data, err := readSmallObject(ctx, v.Bucket, getShardName(id, index))
	if errors.Is(err, errMissingObject) {
		return nil
	} else if err != nil {
		return err
	}
	_, end, err := referencelog.CheckPages(id, index*referencelog.ShardSize, data)
	if err == nil && end != expected {
		err = errors.New("it is not the shard that the blocks give")
	}
	return newInvalidError(err)
}
