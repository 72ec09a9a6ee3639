package devnet

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ArchiveOptions give each firm of a devnet an archive, which its first validator writes and its others read.
type ArchiveOptions struct {
	// Location has the archive of each firm under that firm's name. It is empty for a devnet without archives.
	Location, S3Endpoint, S3Region string
	// RetainHeights, unless it is 0, replaces the default retention, and shortens all that would keep older heights on the disk.
	RetainHeights uint64
}

// ShortenEvidenceAge makes evidence expire with the retention, because a node prunes no height whose evidence is valid.
func (o ArchiveOptions) ShortenEvidenceAge(parameters *types.Parameters) {
	if o.RetainHeights > 0 && o.RetainHeights < parameters.EvidenceMaxAgeHeights {
		parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = o.RetainHeights, o.RetainHeights*parameters.BlockIntervalMs
	}
}

func (f *founding) configureArchive(settings *config.Config, member Node) (err error) {
	options, archive := f.options.Archive, &settings.Archive
	if options.Location == "" {
		return nil
	}
	archive.Location, archive.S3Endpoint, archive.S3Region = strings.TrimRight(options.Location, "/")+"/"+member.Firm, options.S3Endpoint, options.S3Region
	archive.Writer = f.nodes[slices.IndexFunc(f.nodes, func(other Node) bool { return other.Firm == member.Firm })].Name
	if !strings.Contains(archive.Location, "://") {
		archive.Location, err = filepath.Abs(archive.Location)
	}
	if retainHeights := min(options.RetainHeights, types.MaxExactInteger); retainHeights > 0 {
		archive.RetainHeights = int64(retainHeights)
		archive.SegmentHeights = min(archive.SegmentHeights, max(retainHeights/4, 1))
		archive.SnapshotIntervalHeights = min(archive.SnapshotIntervalHeights, retainHeights)
		settings.Consensus.SnapshotInterval = min(settings.Consensus.SnapshotInterval, int(min(max(retainHeights/2, 1), 1<<20)))
		settings.Storage.LogSegmentBytes = min(settings.Storage.LogSegmentBytes, int64(min(retainHeights, 1<<20))<<14)
	}
	return err
}
