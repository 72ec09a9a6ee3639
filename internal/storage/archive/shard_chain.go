package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// listLogs returns the reference logs that have a directory in bucket, or shards in manifest.
func listLogs(ctx context.Context, bucket Bucket, manifest *Manifest) (ids []referencelog.ID, err error) {
	names, err := bucket.ListObjects(ctx, "references")
	for _, name := range append(names, slices.Sorted(maps.Keys(manifest.ShardCounts))...) {
		name = strings.TrimSuffix(name, "/")
		id := referencelog.ID{IsLegacy: strings.Contains(name, "-")}
		if _, err := fmt.Sscanf(name, "%d", &id.Firm); err == nil && id.String() == name && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// countListedShards returns one more than the highest index among the shards of a log, or 0.
func countListedShards(ctx context.Context, bucket Bucket, id referencelog.ID) (count int64, err error) {
	directory := "references/" + id.String()
	names, err := bucket.ListObjects(ctx, directory)
	for _, name := range names {
		var index int64
		if _, err := fmt.Sscanf(name, "%d", &index); err == nil && getShardName(id, index) == directory+"/"+name {
			count = max(count, index+1)
		}
	}
	return count, err
}

// countExpectedShards also counts the last shards that only the manifest still shows.
func (a *openArchive) countExpectedShards(ctx context.Context, id referencelog.ID) (int64, error) {
	count, err := countListedShards(ctx, a.Bucket, id)
	return max(count, a.manifest.ShardCounts[id.String()]), err
}

// readShardDigests returns the digests at both ends of a shard that is consistent in itself. It must end at expectedEnd,
// unless that is zero.
func readShardDigests(ctx context.Context, bucket Bucket, id referencelog.ID, index int64, expectedEnd referencelog.Digest) (start, end referencelog.Digest, err error) {
	data, err := readSmallObject(ctx, bucket, getShardName(id, index))
	if err != nil {
		return start, end, err
	}
	start, end, err = referencelog.CheckPages(id, index*referencelog.ShardSize, data)
	if err == nil && expectedEnd != (referencelog.Digest{}) && end != expectedEnd {
		err = errors.New("it does not lead to the later shards or blocks")
	}
	return start, end, newInvalidError(err)
}

// visitShardChain calls check for each shard of a log, from the last to firstIndex. check returns the digest at which its shard starts,
// and gets the one at which it must end, or zero for the last shard.
func (a *openArchive) visitShardChain(ctx context.Context, id referencelog.ID, firstIndex int64, check func(index int64, end referencelog.Digest) (referencelog.Digest, error)) error {
	count, err := a.countExpectedShards(ctx, id)
	var end referencelog.Digest
	for index := count - 1; index >= firstIndex && err == nil; index-- {
		end, err = check(index, end)
		err = describeObject(getShardName(id, index), err)
	}
	return err
}

// dropLostShards lowers the manifest's count of a log to the target's shards, and the intact ones of sources that follow them.
// The blocks give the others again.
func (r *rebuilder) dropLostShards(ctx context.Context, id referencelog.ID) error {
	storedCount, err := countListedShards(ctx, r.target.Bucket, id)
	expectedCount := r.target.manifest.ShardCounts[id.String()]
	for sourceIndex := 0; sourceIndex < len(r.sources) && err == nil && storedCount < expectedCount; {
		if _, _, err = readShardDigests(ctx, r.sources[sourceIndex].Bucket, id, storedCount, referencelog.Digest{}); err == nil {
			storedCount, sourceIndex = storedCount+1, 0
		} else if errors.Is(err, ErrInvalid) {
			err, sourceIndex = nil, sourceIndex+1
		}
	}
	if err != nil || storedCount >= expectedCount {
		return err
	}
	r.logger.Warn("leaving out the shards that no archive has; a writer that indexes the firm writes them again", "first_shard", getShardName(id, storedCount))
	r.target.manifest.ShardCounts[id.String()] = storedCount
	return r.replaceShardCount(ctx, id, expectedCount, storedCount)
}

// restoreShardCount gives a rebuilt manifest the count of a log, unless release 0.5.0 must still read it.
func (r *rebuilder) restoreShardCount(ctx context.Context, id referencelog.ID) error {
	manifest := r.target.manifest
	if manifest.ShardCounts[id.String()] > 0 || (manifest.Version < upgradedManifestVersion && r.target.Genesis.Version < uint8(types.Protocol5)) {
		return nil
	}
	count, err := countListedShards(ctx, r.target.Bucket, id)
	if err != nil || count == 0 {
		return err
	}
	return r.replaceShardCount(ctx, id, 0, count)
}

// replaceShardCount leaves the stored manifest as it is unless that has oldCount.
func (r *rebuilder) replaceShardCount(ctx context.Context, id referencelog.ID, oldCount, newCount int64) error {
	return retryManifestWrite(func() error {
		current, err := ReadManifest(ctx, r.target.Bucket, r.target.manifest.ChainID)
		if err != nil || current.ShardCounts[id.String()] != oldCount {
			return err
		}
		counts := map[string]int64{}
		maps.Copy(counts, current.ShardCounts)
		counts[id.String()], current.ShardCounts = newCount, counts
		return writeManifest(ctx, r.target.Bucket, getManifestWriteMode(current, nil), *current)
	})
}

// rebuildShards replaces the target's shards of a log that are missing below the last one, damaged, or not linked to the next.
// Only a replay authenticates the last shard of a log, so it fails if a source has another.
func (r *rebuilder) rebuildShards(ctx context.Context, id referencelog.ID) error {
	if err := r.dropLostShards(ctx, id); err != nil {
		return err
	}
	err := r.target.visitShardChain(ctx, id, 0, func(index int64, expectedEnd referencelog.Digest) (start referencelog.Digest, err error) {
		var end referencelog.Digest
		err = r.copyObject(ctx, getShardName(id, index), func(bucket Bucket) (err error) {
			start, end, err = readShardDigests(ctx, bucket, id, index, expectedEnd)
			return err
		})
		for sourceIndex := 0; sourceIndex < len(r.sources) && err == nil && expectedEnd.Length == 0; sourceIndex++ {
			if _, other, readErr := readShardDigests(ctx, r.sources[sourceIndex].Bucket, id, index, expectedEnd); readErr == nil && other != end {
				err = errors.New("a source has another shard of that name; zuvaro archive verify shows which is right")
			}
		}
		return start, err
	})
	if err != nil {
		return fmt.Errorf("%w. The blocks are repaired. Delete that shard and the later ones of its directory, and restart the writer, which writes them again, or run this again", err)
	}
	return r.restoreShardCount(ctx, id)
}
