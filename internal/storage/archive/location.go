package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// locationFileName is the file in the data directory that names the location at which the node has found or made an archive.
const locationFileName = "archive-location"

var errEmptyLocation = errors.New("held this node's archive and is now empty")

var errManifestChanged = errors.New("the manifest has changed since this node read it, as after a mount; it will be read again")

func (a *Archiver) getLocationPath() string { return filepath.Join(a.DataDirectory, locationFileName) }

func (a *Archiver) encodeLocation() string { return "1 " + a.Settings.Location + "\n" }

func (a *Archiver) isLocationRecorded() (bool, error) {
	data, err := vfs.ReadFile(a.FileSystem, a.getLocationPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(data) == a.encodeLocation(), err
}

func (a *Archiver) recordLocation() error {
	if isRecorded, err := a.isLocationRecorded(); isRecorded || err != nil {
		return err
	}
	return vfs.WriteFileAtomically(a.FileSystem, a.getLocationPath(), []byte(a.encodeLocation()))
}

// checkLocation decides whether a manifest may be created, and reports whether the location has an archive of this chain.
// It refuses to start a new archive where one has vanished whole. The node would write to the directory under a mount point
// and prune, and the mount would then hide the only copy.
func (a *Archiver) checkLocation(ctx context.Context, isManifestDamaged bool) (hasArchive bool, err error) {
	genesisErr := checkGenesisObject(ctx, a.Bucket, a.chainID)
	isGenesisMissing := errors.Is(genesisErr, errMissingObject)
	// Segments without either object may have been written under a mount point.
	if errors.Is(genesisErr, ErrInvalid) && !errors.Is(genesisErr, errOtherGenesis) && (isManifestDamaged || !isGenesisMissing) {
		if isOwn, err := a.isOwnArchive(ctx); isOwn || err != nil {
			return isOwn, err
		}
	}
	if !isGenesisMissing {
		return genesisErr == nil, genesisErr
	}
	if isRecorded, err := a.isLocationRecorded(); !isRecorded || err != nil {
		return false, err
	}
	return false, fmt.Errorf("%s %w; mount it, or delete %s to start a new archive there, with the pruned heights from peers",
		a.Settings.Location, errEmptyLocation, a.getLocationPath())
}

// isOwnArchive identifies an archive without a valid manifest and genesis by its first or last height. One without
// segments is the node's own if its location is recorded.
func (a *Archiver) isOwnArchive(ctx context.Context) (bool, error) {
	opened := openArchive{Source: a.Source, manifest: &Manifest{ChainID: a.chainID}, lightClient: a.LightClient}
	if err := addListedSegments(ctx, a.Bucket, opened.manifest); err != nil {
		return false, err
	}
	if opened.manifest.LastHeight == 0 {
		return a.isLocationRecorded()
	}
	for _, height := range []types.Height{1, opened.manifest.LastHeight} {
		if _, err := opened.newReader(ctx).ReadCommit(height); !errors.Is(err, ErrInvalid) {
			return err == nil, err
		}
	}
	return false, nil
}

// checkManifestUnchanged precedes every write of the manifest and all pruning, so that neither acts on the
// content of another archive than the one that is at the location now.
func (a *Archiver) checkManifestUnchanged(ctx context.Context) error {
	var checksum types.Hash
	if stored, err := a.readOwnManifest(ctx); err == nil {
		checksum = stored.Checksum
	} else if !isManifestLost(err) {
		return err
	}
	if a.isManifestStale = checksum != a.manifestChecksum; a.isManifestStale {
		return errManifestChanged
	}
	return nil
}
