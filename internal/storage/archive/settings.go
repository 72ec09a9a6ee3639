package archive

import "strings"

const (
	// S3Scheme starts an archive location in an S3 bucket.
	S3Scheme = "s3://"
	// MaxSegmentHeights bounds the frame table that each read of an archived height fetches.
	MaxSegmentHeights = 16_384
)

// Settings configures archiving and pruning. docs/storage.md describes both.
//
// An archive is a verifiable copy of the history, and pruning bounds the local disk. Both are off because only
// the operator knows a safe location, and pruning deletes data. Turn them on before the history outgrows the
// disk. See journal/archive.md.
type Settings struct {
	Location                string `toml:"location" comment:"A directory, or s3://BUCKET/PREFIX, that only this node writes. Empty disables archiving."`
	S3Endpoint              string `toml:"s3_endpoint" comment:"URL of the S3 service. It must be https, unless it is a loopback address. The keys are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
	S3Region                string `toml:"s3_region" comment:"Empty selects the region of an Amazon endpoint, or else us-east-1."`
	SegmentHeights          uint64 `toml:"segment_heights" comment:"Heights in one archive object. An existing archive keeps its own value."`
	SnapshotIntervalHeights uint64 `toml:"snapshot_interval_heights" comment:"Least number of heights between archived snapshots."`
	RetainHeights           uint64 `toml:"retain_heights" comment:"Recent heights that stay on the local disk once archived. 0 deletes nothing."`
}

// NewDefaultSettings returns settings that archive nothing until they have a Location.
func NewDefaultSettings() Settings {
	return Settings{SegmentHeights: 1000, SnapshotIntervalHeights: 86_400}
}

// IsS3 reports whether the location is in an S3 bucket.
func (s Settings) IsS3() bool { return strings.HasPrefix(s.Location, S3Scheme) }
