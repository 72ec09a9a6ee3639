package config

import (
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
)

const (
	minLogSegmentBytes = 4 << 10
	maxLogSegmentBytes = 1 << 30
)

// StorageConfig configures the block log.
type StorageConfig struct {
	LogSegmentBytes     int64 `toml:"log_segment_bytes" comment:"Size of a block log file. A start reads the last one; pruning removes whole ones."`
	ScrubBytesPerSecond int64 `toml:"scrub_bytes_per_second" comment:"Rate at which old blocks are read to find damage, which peers then repair. 0 disables it."`
}

func newDefaultStorageConfig() StorageConfig {
	return StorageConfig{LogSegmentBytes: store.DefaultSegmentBytes, ScrubBytesPerSecond: 8 << 20}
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
	switch settings := &c.Archive; {
	case c.Storage.ScrubBytesPerSecond < 0:
		return &KeyError{"storage.scrub_bytes_per_second", "the rate is negative", useDefault}
	case c.Index.CacheBytes < 1<<20:
		return &KeyError{"index.cache_bytes", fmt.Sprintf("%d is below %d", c.Index.CacheBytes, 1<<20), useDefault}
	case settings.SegmentHeights < 1 || settings.SegmentHeights > archive.MaxSegmentHeights:
		return &KeyError{"archive.segment_heights", fmt.Sprintf("%d is outside 1 to %d", settings.SegmentHeights, archive.MaxSegmentHeights), useDefault}
	case settings.SnapshotIntervalHeights < 1:
		return &KeyError{"archive.snapshot_interval_heights", "the interval is 0", useDefault}
	case settings.RetainHeights < archive.AutomaticRetention:
		return &KeyError{"archive.retain_heights", fmt.Sprintf("%d is below %d", settings.RetainHeights, archive.AutomaticRetention), useDefault}
	case settings.Writer != "" && settings.Location == "":
		return &KeyError{"archive.writer", "there is no archive to write", "set archive.location, or remove this key"}
	case settings.RetainHeights > 0 && settings.Location == "":
		return &KeyError{"archive.retain_heights", "a node deletes only what it has archived", "set archive.location, or set this key to 0"}
	}
	for _, text := range c.Archive.DayEnds {
		if _, err := archive.ParseDayEnd(text); err != nil {
			return &KeyError{"archive.day_ends", err.Error(), `write HH:MM in UTC, such as "17:00"`}
		}
	}
	return ValidateArchiveLocation(c.Archive)
}

// ValidateArchiveLocation returns a *KeyError for an invalid location or S3 endpoint.
func ValidateArchiveLocation(settings archive.Settings) error {
	bucketName, _, _ := strings.Cut(strings.TrimPrefix(settings.Location, archive.S3Scheme), "/")
	if (settings.IsS3() && bucketName == "") || (!settings.IsS3() && strings.Contains(settings.Location, "://")) {
		return &KeyError{"archive.location", fmt.Sprintf("%q is not a location", settings.Location), "write a directory or s3://BUCKET/PREFIX"}
	}
	if !settings.IsS3() {
		return nil
	}
	endpoint, err := url.Parse(settings.S3Endpoint)
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.Host == "" || endpoint.User != nil ||
		strings.Trim(endpoint.Path, "/") != "" {
		return &KeyError{"archive.s3_endpoint", "it is not the URL of an S3 service", "write https://HOST or https://HOST:PORT"}
	}
	if endpoint.Scheme == "http" && !IsLoopbackAddress(net.JoinHostPort(endpoint.Hostname(), "80")) {
		return &KeyError{"archive.s3_endpoint", settings.S3Endpoint + " would carry every transfer beyond loopback without TLS", "use https"}
	}
	return nil
}
