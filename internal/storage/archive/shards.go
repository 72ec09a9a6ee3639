package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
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
	isDamaged := errors.Is(err, ErrInvalid) || isReadError(err)
	if err == nil {
		_, _, pageErr := referencelog.CheckPages(id, index*referencelog.ShardSize, data)
		isDamaged = pageErr != nil
	} else if errors.Is(err, errMissingObject) { // Shards are written in order, so only one below another is lost.
		isDamaged = getObjectSize(ctx, s.Bucket, getShardName(id, index+1)) > 0
	}
	if isDamaged {
		s.archiver.requestRepair(objectID{kind: shardObject, index: uint64(index), log: id})
	}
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
		err := a.checkObject(ctx, name, func() error {
			stored, err := readSmallObject(ctx, a.Bucket, name)
			if err == nil && !bytes.Equal(stored, own) {
				err = newInvalidError(errors.New("it differs from the node's reference log"))
			}
			return describeObject(name, err)
		})
		if errors.Is(err, errMissingObject) && index >= a.shardCounts[log.Log] {
			return err
		}
		return a.reportInvalidObject(err)
	}, func(mode WriteMode) error { return writeSmallObject(ctx, a.getGuardedBucket(), name, mode, own) })
}

// findLog reports whether the node holds the log with id.
func (a *Archiver) findLog(id referencelog.ID) (log referencetable.LogStatus, isHeld bool) {
	if a.ReferenceLogs != nil {
		for _, log := range a.ReferenceLogs.ListLogs() {
			if log.Log == id {
				return log, true
			}
		}
	}
	return log, false
}

// countUnindexedShards lets the scrub cover a log that an earlier writer has archived.
func (a *Archiver) countUnindexedShards(ctx context.Context, id referencelog.ID) error {
	if _, isHeld := a.findLog(id); isHeld {
		return nil
	}
	count, err := countListedShards(ctx, a.Bucket, id)
	if err != nil {
		return err
	}
	if a.unindexedShardCounts[id] = count; count >= a.manifest.ShardCounts[id.String()] {
		return nil
	}
	// Like a damaged snapshot, they are dropped: the blocks give them again.
	a.Store.ReportDamage(fmt.Errorf("archive: %s: %w; this node does not index firm %d, so the log now ends before it", getShardName(id, count), errMissingObject, id.Firm))
	manifest := *a.manifest
	manifest.ShardCounts = maps.Clone(manifest.ShardCounts)
	manifest.ShardCounts[id.String()] = count
	return a.saveManifest(ctx, manifest)
}

// mergeShardCounts returns the Manifest.ShardCounts that follow listed. They let a verification notice that the last shards of a log are lost.
func (a *Archiver) mergeShardCounts(listed map[string]int64) map[string]int64 {
	merged := map[string]int64{}
	maps.Copy(merged, listed)
	for id, count := range a.shardCounts {
		merged[id.String()] = max(merged[id.String()], count)
	}
	return merged
}

// repairShard replaces an invalid shard from the node's log. Without that log it can only report the shard.
func (a *Archiver) repairShard(ctx context.Context, id referencelog.ID, index int64) error {
	if log, isHeld := a.findLog(id); isHeld && index < min(a.shardCounts[id], countSealedShards(log)) {
		return a.ensureShard(ctx, log, index)
	}
	if index >= a.unindexedShardCounts[id] {
		return nil
	}
	name := getShardName(id, index)
	err := a.checkObject(ctx, name, func() error {
		_, _, err := readShardDigests(ctx, a.Bucket, id, index, referencelog.Digest{})
		return describeObject(name, err)
	})
	if !errors.Is(err, ErrInvalid) {
		return err
	}
	a.Store.ReportDamage(fmt.Errorf("archive: %w; this node does not index firm %d, so replace the shard with zuvaro archive repair", err, id.Firm))
	return nil
}

// scrubShards checks a run of shards from a random one, in proportion to segmentBytes.
func (a *Archiver) scrubShards(ctx context.Context, segmentBytes int64) (byteCount int64, err error) {
	counts, totalCount := maps.Clone(a.shardCounts), int64(0)
	maps.Copy(counts, a.unindexedShardCounts)
	logs := slices.Collect(maps.Keys(counts))
	for _, count := range counts {
		totalCount += count
	}
	first := rand.N(max(totalCount, 1)) //nolint:gosec // Any start is correct.
	for offset := range min(1+segmentBytes/segmentBytesPerScrubbedShard, totalCount) {
		index, logIndex := (first+offset)%totalCount, 0
		for ; index >= counts[logs[logIndex]]; logIndex++ {
			index -= counts[logs[logIndex]]
		}
		if err := a.repairShard(ctx, logs[logIndex], index); err != nil {
			return byteCount, err
		}
		byteCount += referencelog.ShardSize
	}
	return byteCount, nil
}
