package config

import (
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/store"
)

const (
	// S3Scheme starts an archive location in an S3 bucket.
	S3Scheme = "s3://"
	// MaxArchiveSegmentHeights bounds the frame table that each read of an archived height fetches.
	MaxArchiveSegmentHeights = 16_384

	minLogSegmentBytes = 4 << 10
	maxLogSegmentBytes = 1 << 30
)

// StorageConfig configures the block log.
type StorageConfig struct {
	LogSegmentBytes     int64 `toml:"log_segment_bytes" comment:"Size of a block log file. A start reads the last one; pruning removes whole ones."`
	ScrubBytesPerSecond int64 `toml:"scrub_bytes_per_second" comment:"Rate at which old blocks are read to find damage, which peers then repair. 0 disables it."`
}

// ArchiveConfig configures archiving and pruning. docs/storage.md describes both.
type ArchiveConfig struct {
	Location                string `toml:"location" comment:"A directory, or s3://BUCKET/PREFIX, that only this node writes. Empty disables archiving."`
	S3Endpoint              string `toml:"s3_endpoint" comment:"URL of the S3 service. It must be https, unless it is a loopback address. The keys are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
	S3Region                string `toml:"s3_region" comment:"Empty selects us-east-1."`
	SegmentHeights          uint64 `toml:"segment_heights" comment:"Heights in one archive object. An existing archive keeps its own value."`
	SnapshotIntervalHeights uint64 `toml:"snapshot_interval_heights" comment:"Least number of heights between archived snapshots."`
	RetainHeights           uint64 `toml:"retain_heights" comment:"Recent heights that stay on the local disk once archived. 0 deletes nothing."`
}

func newDefaultStorageConfig() StorageConfig {
	return StorageConfig{LogSegmentBytes: store.DefaultSegmentBytes, ScrubBytesPerSecond: 8 << 20}
}

func newDefaultArchiveConfig() ArchiveConfig {
	return ArchiveConfig{SegmentHeights: 1000, SnapshotIntervalHeights: 86_400}
}

// GetStoreOptions returns the options of the node's store.
func (c StorageConfig) GetStoreOptions() store.Options {
	return store.Options{SegmentBytes: c.LogSegmentBytes}
}

func (c *Config) validateStorage() error {
	const useDefault = "remove the key to use the default"
	if size := c.Storage.LogSegmentBytes; size < minLogSegmentBytes || size > maxLogSegmentBytes {
		return &KeyError{"storage.log_segment_bytes", fmt.Sprintf("%d is outside %d to %d", size, minLogSegmentBytes, maxLogSegmentBytes), useDefault}
	}
	switch archive := &c.Archive; {
	case c.Storage.ScrubBytesPerSecond < 0:
		return &KeyError{"storage.scrub_bytes_per_second", "the rate is negative", useDefault}
	case c.Index.CacheBytes < 1<<20:
		return &KeyError{"index.cache_bytes", fmt.Sprintf("%d is below %d", c.Index.CacheBytes, 1<<20), useDefault}
	case archive.SegmentHeights < 1 || archive.SegmentHeights > MaxArchiveSegmentHeights:
		return &KeyError{"archive.segment_heights", fmt.Sprintf("%d is outside 1 to %d", archive.SegmentHeights, MaxArchiveSegmentHeights), useDefault}
	case archive.SnapshotIntervalHeights < 1:
		return &KeyError{"archive.snapshot_interval_heights", "the interval is 0", useDefault}
	case archive.RetainHeights > 0 && archive.Location == "":
		return &KeyError{"archive.retain_heights", "a node deletes only what it has archived", "set archive.location, or set this key to 0"}
	}
	return c.Archive.ValidateLocation()
}

// IsS3 reports whether the location is in an S3 bucket.
func (c ArchiveConfig) IsS3() bool { return strings.HasPrefix(c.Location, S3Scheme) }

// ValidateLocation returns a *KeyError for an invalid location or S3 endpoint.
func (c ArchiveConfig) ValidateLocation() error {
	bucketName, _, _ := strings.Cut(strings.TrimPrefix(c.Location, S3Scheme), "/")
	if (c.IsS3() && bucketName == "") || (!c.IsS3() && strings.Contains(c.Location, "://")) {
		return &KeyError{"archive.location", fmt.Sprintf("%q is not a location", c.Location), "write a directory or s3://BUCKET/PREFIX"}
	}
	if !c.IsS3() {
		return nil
	}
	endpoint, err := url.Parse(c.S3Endpoint)
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.Host == "" || endpoint.User != nil ||
		strings.Trim(endpoint.Path, "/") != "" {
		return &KeyError{"archive.s3_endpoint", "it is not the URL of an S3 service", "write https://HOST or https://HOST:PORT"}
	}
	if endpoint.Scheme == "http" && !IsLoopbackAddress(net.JoinHostPort(endpoint.Hostname(), "80")) {
		return &KeyError{"archive.s3_endpoint", c.S3Endpoint + " would carry every transfer beyond loopback without TLS", "use https"}
	}
	return nil
}
