package archive

import (
	"net/netip"
	"net/url"
	"strings"
)

const (
	// S3Scheme starts an archive location in an S3 bucket.
	S3Scheme = "s3://"
	// MaxSegmentHeights bounds the frame table that each read of an archived height fetches.
	MaxSegmentHeights = 16_384
	// AutomaticRetention is the Settings.RetainHeights that prunes only against an archive on another machine.
	AutomaticRetention = -1
	// defaultRetainHeights is 14 days, for which evidence keeps the blocks on the local disk anyway.
	defaultRetainHeights = 14 * 86_400
)

// Settings configures archiving and pruning. docs/storage.md describes both, and journal/firm-archive.md the defaults.
type Settings struct {
	Location                string   `toml:"location" comment:"The firm's archive: a directory, or s3://BUCKET/PREFIX. Without one the node keeps every block."`
	Writer                  string   `toml:"writer" comment:"The name of the one node that writes the archive; the others only read it. Empty means this node."`
	S3Endpoint              string   `toml:"s3_endpoint" comment:"URL of the S3 service. It must be https, unless it is a loopback address. The keys are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
	S3Region                string   `toml:"s3_region" comment:"Empty selects the region of an Amazon endpoint, or else us-east-1."`
	SegmentHeights          uint64   `toml:"segment_heights" comment:"Heights in one archive object. An existing archive keeps its own value."`
	SnapshotIntervalHeights uint64   `toml:"snapshot_interval_heights" comment:"Least number of heights between archived snapshots, besides those of day_ends."`
	DayEnds                 []string `toml:"day_ends" comment:"Times of day, as HH:MM in UTC, before which the last snapshot is archived, so that a balance of that time is proven in seconds."`
	RetainHeights           int64    `toml:"retain_heights" comment:"Recent heights that stay on the local disk once archived. 0 deletes nothing. -1 is 1209600 with an S3 service on another machine, and otherwise 0."`
	// EnvironmentPrefix precedes the names of the environment variables with the S3 keys.
	EnvironmentPrefix string `toml:"-"`
}

// NewDefaultSettings returns settings that archive nothing until they have a Location.
func NewDefaultSettings() Settings {
	return Settings{SegmentHeights: 1000, SnapshotIntervalHeights: 86_400, DayEnds: []string{"00:00"}, RetainHeights: AutomaticRetention}
}

// IsS3 reports whether the location is in an S3 bucket.
func (s Settings) IsS3() bool { return strings.HasPrefix(s.Location, S3Scheme) }

// IsWrittenBy reports whether the node with nodeName writes the archive.
func (s Settings) IsWrittenBy(nodeName string) bool { return s.Writer == "" || s.Writer == nodeName }

// GetRetainHeights returns the number of recent heights that stay on the local disk, or 0 if all do. A directory or a
// loopback service may be on the node's own disk, so it gives 0 unless RetainHeights is set.
func (s Settings) GetRetainHeights() uint64 {
	if s.RetainHeights != AutomaticRetention {
		return uint64(s.RetainHeights)
	}
	endpoint, err := url.Parse(s.S3Endpoint)
	if err != nil || !s.IsS3() || strings.EqualFold(endpoint.Hostname(), "localhost") {
		return 0
	}
	if address, err := netip.ParseAddr(endpoint.Hostname()); err == nil && (address.IsLoopback() || address.IsUnspecified()) {
		return 0
	}
	return defaultRetainHeights
}
