package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
)

// segmentBytesPerScrubbedShard keeps the scrub of the shards at a fifth of its bytes, which is their share of a full archive.
const segmentBytesPerScrubbedShard = 4 * referencelog.ShardSize

// ReferenceLogs are those that a node holds. *referencetable.Tables implements it.
type ReferenceLogs interface {
	ListLogs() []referencetable.LogStatus
	ReadShard(id referencelog.ID, start, end int64) ([]byte, error)
}

func getShardName(id referencelog.ID, index int64) string {
	return fmt.Sprintf("references/%s/%010d.shard", id, index)
}

// ReadShard returns the bytes of a reference log from index * referencelog.ShardSize on. The caller must authenticate them. The
// error matches ErrInvalid if the archive lacks the shard: it has only the sealed ones, of the firms that its writer indexes.
func (s Source) ReadShard(ctx context.Context, id referencelog.ID, index int64) ([]byte, error) {
	data, err := readSmallObject(ctx, s.Bucket, getShardName(id, index))
	return data, describeObject(getShardName(id, index), err)
}

// countSealedShards includes the short last shard of a final log.
func countSealedShards(log referencetable.LogStatus) int64 {
	if log.IsFinal {
		return (log.Length + referencelog.ShardSize - 1) / referencelog.ShardSize
	}
	return log.Length / referencelog.ShardSize
}

// archiveNextShards adds one shard of each log that has a sealed one left.
func (a *Archiver) archiveNextShards(ctx context.Context) (isArchived bool, err error) {
	if a.ReferenceLogs == nil {
		return false, nil
	}
	for _, log := range a.ReferenceLogs.ListLogs() {
		sealedCount := countSealedShards(log)
		archivedCount, isKnown := a.shardCounts[log.Log]
		if !isKnown && sealedCount > 0 {
			if archivedCount, err = a.findArchivedShardCount(ctx, log.Log, sealedCount); err != nil {
				return isArchived, err
			}
			a.shardCounts[log.Log] = archivedCount
		}
		if archivedCount < sealedCount {
			if err := a.ensureShard(ctx, log, archivedCount); err != nil {
				return isArchived, err
			}
			a.shardCounts[log.Log], isArchived = archivedCount+1, true
		}
	}
	return isArchived, nil
}

// findArchivedShardCount needs no listing, because shards are written in order. The scrub fills the gaps that it overlooks.
func (a *Archiver) findArchivedShardCount(ctx context.Context, id referencelog.ID, sealedCount int64) (count int64, err error) {
	count = int64(sort.Search(int(sealedCount), func(index int) bool {
		object, openErr := openObject(ctx, a.Bucket, getShardName(id, int64(index)))
		if openErr == nil {
			object.Close()
		} else if !errors.Is(openErr, errMissingObject) {
			err = openErr
		}
		return openErr != nil
	}))
	return count, err
}

// ensureShard makes the object equal to the node's own shard, which is the same on every node.
func (a *Archiver) ensureShard(ctx context.Context, log referencetable.LogStatus, index int64) error {
	start, name := index*referencelog.ShardSize, getShardName(log.Log, index)
	own, err := a.ReferenceLogs.ReadShard(log.Log, start, min(start+referencelog.ShardSize, log.Length))
	if err != nil {
		return describeObject(name, err)
	}
	return ensureObject(name, func() error {
		return a.checkObject(ctx, name, func() error {
			stored, err := a.ReadShard(ctx, log.Log, index)
			if err == nil && !bytes.Equal(stored, own) {
				err = describeObject(name, newInvalidError(errors.New("it differs from the node's reference log")))
				a.Store.ReportDamage(fmt.Errorf("archive: %w", err))
			}
			return err
		})
	}, func(mode WriteMode) error { return writeSmallObject(ctx, a.getGuardedBucket(), name, mode, own) })
}

// scrubShards checks a run of shards from a random one, in proportion to segmentBytes.
func (a *Archiver) scrubShards(ctx context.Context, segmentBytes int64) (byteCount int64, err error) {
	if a.ReferenceLogs == nil {
		return 0, nil
	}
	logs, totalCount := a.ReferenceLogs.ListLogs(), int64(0)
	countShards := func(log referencetable.LogStatus) int64 { return min(a.shardCounts[log.Log], countSealedShards(log)) }
	for _, log := range logs {
		totalCount += countShards(log)
	}
	first := rand.N(max(totalCount, 1)) //nolint:gosec // Any start is correct.
	for offset := range min(1+segmentBytes/segmentBytesPerScrubbedShard, totalCount) {
		index, logIndex := (first+offset)%totalCount, 0
		for ; index >= countShards(logs[logIndex]); logIndex++ {
			index -= countShards(logs[logIndex])
		}
		if err := a.ensureShard(ctx, logs[logIndex], index); err != nil {
			return byteCount, err
		}
		byteCount += referencelog.ShardSize
	}
	return byteCount, nil
}
