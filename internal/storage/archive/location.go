package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// locationFileName is the file in the data directory that names the location at which the node has found or made an archive.
const locationFileName = "archive-location"

var errEmptyLocation = errors.New("held this node's archive and is now empty")

var errManifestChanged = errors.New("the manifest has changed since this node read it, as after a mount or with a second writer; it will be read again")

func (a *Archiver) getLocationPath() string { return filepath.Join(a.DataDirectory, locationFileName) }

// encodeLocation returns the content of the location file. A directory has a line with its absolute path and one with its
// path relative to HomeDirectory, so one line survives a move of the home directory, with or without the archive.
func (a *Archiver) encodeLocation(settings Settings) (string, error) {
	if settings.IsS3() {
		return "1 " + strings.TrimRight(settings.Location, "/") + "\n", nil
	}
	absolutePath, locationErr := filepath.Abs(settings.Location)
	homeDirectory, homeErr := filepath.Abs(a.HomeDirectory)
	relativePath, err := filepath.Rel(homeDirectory, absolutePath)
	return "1 " + absolutePath + "\n" + relativePath + "\n", errors.Join(locationErr, homeErr, err)
}

// readLocationFile returns "" if the file does not exist.
func (a *Archiver) readLocationFile() (string, error) {
	data, err := vfs.ReadFile(a.FileSystem, a.getLocationPath())
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(data), err
}

func (a *Archiver) isLocationRecorded() (bool, error) {
	recorded, err := a.readLocationFile()
	if err != nil || recorded == "" {
		return false, err
	}
	for _, entry := range splitLocationFile(recorded) {
		if isMatch, err := a.matchesLocation(entry); isMatch || err != nil {
			return isMatch, err
		}
	}
	return false, nil
}

// splitLocationFile returns the entries of content, which empty lines separate. There are several only after a restore.
func splitLocationFile(content string) (entries []string) {
	for entry := range strings.SplitSeq(content+"\n", "\n\n") {
		if entry = strings.TrimSuffix(entry, "\n"); entry != "" {
			entries = append(entries, entry+"\n")
		}
	}
	return entries
}

func (a *Archiver) matchesLocation(recorded string) (bool, error) {
	firstLine, recordedRelativePath, _ := strings.Cut(recorded, "\n")
	// Release 0.3.0 wrote only the first line, and did not normalize it.
	previous := Settings{Location: strings.TrimPrefix(firstLine, "1 ")}
	normalized, normalizeErr := a.encodeLocation(previous)
	current, err := a.encodeLocation(a.Settings)
	if err := errors.Join(normalizeErr, err); err != nil {
		return false, err
	}
	currentLine, relativePath, _ := strings.Cut(current, "\n")
	switch {
	case strings.HasPrefix(normalized, currentLine+"\n"):
		return true, nil
	case a.Settings.IsS3() || previous.IsS3():
		return false, nil
	case recordedRelativePath == "":
		return mayHaveRelativePath(previous.Location, strings.TrimSuffix(relativePath, "\n")), nil
	default:
		return relativePath == recordedRelativePath, nil
	}
}

// mayHaveRelativePath reports whether relativePath leads to path from some home directory.
func mayHaveRelativePath(path, relativePath string) bool {
	const root = string(filepath.Separator)
	suffix := filepath.Join(root, relativePath) // This drops each leading "..".
	return suffix == root || strings.HasSuffix(filepath.Join(root, path), suffix)
}

// RecordRestoredLocation precedes a restore. If config.Settings.Location has an archive, the node then waits for it, as well as for
// those that are recorded already, and verifies the heights that the restore leaves there.
// Of the other fields of config, it needs only Source, FileSystem, DataDirectory and HomeDirectory.
func RecordRestoredLocation(ctx context.Context, config ArchiverConfig) error {
	if _, err := ReadManifest(ctx, config.Bucket, config.Genesis.GetChainID()); err != nil {
		if segments, _ := listSegments(ctx, config.Bucket); len(segments) == 0 {
			return nil // The restore reports the cause.
		}
	}
	a := &Archiver{ArchiverConfig: config}
	if err := a.saveSkippedHeights(types.MaxExactInteger); err != nil {
		return err
	}
	recorded, readErr := a.readLocationFile()
	current, err := a.encodeLocation(a.Settings)
	entries := splitLocationFile(recorded)
	if err := errors.Join(readErr, err); err != nil || slices.Contains(entries, current) {
		return err
	}
	return vfs.WriteFileAtomically(a.FileSystem, a.getLocationPath(), []byte(strings.Join(append(entries, current), "\n")))
}

func (a *Archiver) recordLocation() error {
	recorded, readErr := a.readLocationFile()
	current, err := a.encodeLocation(a.Settings)
	if err := errors.Join(readErr, err); err != nil || recorded == current {
		return err
	}
	return vfs.WriteFileAtomically(a.FileSystem, a.getLocationPath(), []byte(current))
}

// checkLocation decides whether a manifest may be created, and reports whether the location has an archive of this chain.
// It refuses to start a new archive where one has vanished whole. The node would write to the directory under a mount point
// and prune, and the mount would then hide the only copy.
func (a *Archiver) checkLocation(ctx context.Context, isManifestDamaged bool) (hasArchive bool, err error) {
	genesisErr := a.checkObject(ctx, genesisName, func() error { return checkGenesisObject(ctx, a.Bucket, a.chainID) })
	isGenesisMissing := errors.Is(genesisErr, errMissingObject)
	// Segments without either object may have been written under a mount point.
	if errors.Is(genesisErr, ErrInvalid) && (isManifestDamaged || !isGenesisMissing) {
		if isOwn, err := a.isOwnArchive(ctx); isOwn || err != nil {
			return isOwn, err
		}
	}
	if !isGenesisMissing {
		return genesisErr == nil, genesisErr
	}
	if isRecorded, err := a.isLocationRecorded(); err != nil {
		return false, err
	} else if !isRecorded {
		return false, a.checkSegmentsAreOwn(ctx)
	}
	return false, fmt.Errorf("%s %w; mount it, or delete %s to start a new archive there, with the pruned heights from peers",
		a.Settings.Location, errEmptyLocation, a.getLocationPath())
}

// checkSegmentsAreOwn fails if the location has segments and none verifies, because a new archive would replace them.
func (a *Archiver) checkSegmentsAreOwn(ctx context.Context) error {
	segments, err := listSegments(ctx, a.Bucket)
	if err != nil || len(segments) == 0 {
		return err
	}
	if isOwn, err := a.isOwnArchive(ctx); isOwn || err != nil {
		return err
	}
	return fmt.Errorf("%s has no manifest and no genesis, and none of its %d segments is readable; repair or move them, or change archive.location",
		a.Settings.Location, len(segments))
}

// isOwnArchive identifies an archive without a valid manifest and genesis by its certificates, because a damaged genesis can
// decode as another chain's. It fails if the intact segments do not verify. An archive without any is the node's own if
// its location is recorded.
func (a *Archiver) isOwnArchive(ctx context.Context) (bool, error) {
	segments, err := listSegments(ctx, a.Bucket)
	if err != nil {
		return false, err
	}
	var certificateErrs []error
	for _, heights := range segments {
		first, err := a.readFirstEntry(ctx, heights)
		if errors.Is(err, ErrInvalid) {
			continue
		} else if err != nil {
			return false, err
		}
		if err = first.verifyCertificates(a.LightClient); err == nil {
			return true, nil
		}
		certificateErrs = append(certificateErrs, newSegmentError(heights, heights.First, newInvalidError(err)))
		if len(certificateErrs) == probedSegmentCount {
			break
		}
	}
	if len(certificateErrs) > 0 {
		return false, fmt.Errorf("%s has no manifest, genesis or certificate of chain %s: %w", a.Settings.Location, a.chainID, certificateErrs[0])
	}
	return a.isLocationRecorded()
}

// readFirstEntry returns the intact but unauthenticated entry of heights.First.
func (a *Archiver) readFirstEntry(ctx context.Context, heights store.Range) (first *entry, err error) {
	err = a.checkObject(ctx, getSegmentName(heights), func() error {
		segment, err := openSegment(ctx, a.Bucket, heights)
		if err != nil {
			return err
		}
		defer segment.Close()
		entries, err := segment.readFrame(segment.frames[0])
		if err == nil {
			first = entries[0]
		}
		return err
	})
	return first, err
}

// checkManifestUnchanged precedes every write and all pruning, so that neither acts on the
// content of another archive than the one that is at the location now. A node that only reads adopts the writer's additions.
func (a *Archiver) checkManifestUnchanged(ctx context.Context) error {
	_, err := a.compareManifest(ctx)
	return err
}

// compareManifest is checkManifestUnchanged, which also returns the mode that replaces only the manifest that it has read.
func (a *Archiver) compareManifest(ctx context.Context) (WriteMode, error) {
	var checksum types.Hash
	stored, err := a.readOwnManifest(ctx, a.chainID)
	if err == nil {
		if checksum = stored.Checksum; !a.isWriter && stored.extends(a.manifest) {
			a.setManifest(stored)
		}
	} else if !isManifestLost(err) {
		return CreateObject, err
	}
	if checksum != a.manifestChecksum {
		a.isManifestStale = true
		return CreateObject, errManifestChanged
	}
	return getManifestWriteMode(stored, err), nil
}

// guardedBucket is a Bucket that writes an object only if checkWrite succeeds immediately before.
type guardedBucket struct {
	Bucket
	checkWrite func(context.Context) error
}

func (b guardedBucket) WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error {
	if err := b.checkWrite(ctx); err != nil {
		return err
	}
	return b.Bucket.WriteObject(ctx, name, mode, writeContent)
}

// getGuardedBucket returns the bucket for writes. An intact object of another chain looks invalid, and must not be repaired.
func (a *Archiver) getGuardedBucket() Bucket {
	return guardedBucket{Bucket: a.Bucket, checkWrite: a.checkManifestUnchanged}
}
