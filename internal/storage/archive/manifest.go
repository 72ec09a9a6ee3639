package archive

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// formatVersion is the version of the manifest and of every object but the segments.
const formatVersion = 1

// upgradedManifestVersion has the same members, and marks the archive of a chain that has moved to types.Protocol5. Release 0.5.0
// refuses it. It would otherwise call the later blocks invalid, and its repair would unlist their snapshots.
const upgradedManifestVersion = 2

const (
	manifestName = "archive.json"
	genesisName  = "genesis.json"
	accountsName = "accounts.zst"
)

var errDamagedManifest = errors.New("the manifest is damaged")

// Manifest lists what has been written to an archive and read back. Other objects change only when they are repaired.
type Manifest struct {
	Version uint8      `json:"version"`
	ChainID types.Hash `json:"chain_id"`
	// SegmentHeights is the number of heights in every segment, so a height determines its object's name.
	SegmentHeights uint64 `json:"segment_heights"`
	// LastHeight ends the last segment. Every height from 1 to it is archived.
	LastHeight types.Height `json:"last_height"`
	// AccountsObjectHash is the SHA-256 of the compressed accounts file.
	AccountsObjectHash types.Hash `json:"accounts_object_hash"`
	// Snapshots is ascending. The last may be above LastHeight, and is then not usable yet.
	Snapshots []SnapshotInfo `json:"snapshots"`
	// ShardCounts has the number of shards of each reference log, by its name. Release 0.5.0 does not know the member, so it is absent
	// before types.Protocol5.
	ShardCounts map[string]int64 `json:"shard_counts,omitempty"`
	Checksum    types.Hash       `json:"checksum"`
	// objectHash is the SHA-256 of the object that ReadManifest has decoded.
	objectHash types.Hash
}

// SnapshotInfo names the snapshot of the state after Height.
type SnapshotInfo struct {
	Height     types.Height `json:"height"`
	ObjectHash types.Hash   `json:"object_hash"`
}

func (m *Manifest) computeChecksum() types.Hash {
	buffer := binary.BigEndian.AppendUint64(append([]byte{m.Version}, m.ChainID[:]...), m.SegmentHeights)
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(m.LastHeight)), m.AccountsObjectHash[:]...)
	for _, snapshot := range m.Snapshots {
		buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(snapshot.Height)), snapshot.ObjectHash[:]...)
	}
	for _, name := range slices.Sorted(maps.Keys(m.ShardCounts)) {
		buffer = binary.BigEndian.AppendUint64(codec.AppendBytes(buffer, []byte(name)), uint64(m.ShardCounts[name]))
	}
	return crypto.HashTagged("zuvaro/archive-manifest/v1", buffer)
}

// getSegmentRange returns the heights of the segment that holds height >= 1.
func (m *Manifest) getSegmentRange(height types.Height) store.Range {
	first := height - (height-1)%types.Height(m.SegmentHeights)
	return store.Range{First: first, Last: first + types.Height(m.SegmentHeights) - 1}
}

// getCommittedHeight returns the highest height that m shows to be committed. Its last snapshot can be above its last segment.
func (m *Manifest) getCommittedHeight() types.Height {
	if count := len(m.Snapshots); count > 0 {
		return max(m.LastHeight, m.Snapshots[count-1].Height)
	}
	return m.LastHeight
}

// extends reports whether m, of the same chain, lists every segment of earlier.
func (m *Manifest) extends(earlier *Manifest) bool {
	return m.SegmentHeights == earlier.SegmentHeights && m.LastHeight >= earlier.LastHeight
}

// ReadManifest reads the manifest of the archive of the chain with chainID.
func ReadManifest(ctx context.Context, bucket Bucket, chainID types.Hash) (*Manifest, error) {
	data, err := readSmallObject(ctx, bucket, manifestName)
	if err != nil {
		return nil, describeObject(manifestName, err)
	}
	manifest, err := decodeManifest(data, chainID)
	if err != nil {
		return nil, describeObject(manifestName, newInvalidError(err))
	}
	manifest.objectHash = crypto.HashBytes(data)
	return manifest, nil
}

// getManifestWriteMode returns the mode that replaces only the manifest whose read has returned stored and readErr.
func getManifestWriteMode(stored *Manifest, readErr error) WriteMode {
	if readErr != nil {
		return getRepairMode(readErr)
	}
	return newSwapMode(stored.objectHash)
}

func decodeManifest(data []byte, chainID types.Hash) (*Manifest, error) {
	manifest := new(Manifest)
	err := types.DecodeJSON(data, manifest)
	if err == nil {
		err = checkMemberNames(data)
	}
	// The checksum covers the version, so it tells a damaged version number from a later format.
	hasChecksumOf := func(version uint8) bool {
		known := *manifest
		known.Version = version
		return manifest.Checksum == known.computeChecksum()
	}
	switch { // After an unknown member of a later version, the other members are still decoded.
	case manifest.Version > upgradedManifestVersion && !hasChecksumOf(formatVersion) && !hasChecksumOf(upgradedManifestVersion):
		return nil, fmt.Errorf("format version is %d, expected at most %d", manifest.Version, upgradedManifestVersion)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errDamagedManifest, err)
	case manifest.Version < formatVersion || manifest.Version > upgradedManifestVersion || manifest.Checksum != manifest.computeChecksum():
		return nil, fmt.Errorf("%w: %w", errDamagedManifest, errChecksum)
	case manifest.ChainID != chainID:
		return nil, fmt.Errorf("it belongs to chain %s, expected %s", manifest.ChainID, chainID)
	case manifest.SegmentHeights < 1 || manifest.SegmentHeights > MaxSegmentHeights ||
		manifest.LastHeight > types.MaxExactInteger || uint64(manifest.LastHeight)%manifest.SegmentHeights != 0:
		return nil, fmt.Errorf("segment_heights %d or last_height %d is out of range", manifest.SegmentHeights, manifest.LastHeight)
	}
	return manifest, nil
}

func writeManifest(ctx context.Context, bucket Bucket, mode WriteMode, manifest Manifest) error {
	manifest.Checksum = manifest.computeChecksum()
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err == nil {
		err = writeSmallObject(ctx, bucket, manifestName, mode, append(data, '\n'))
	}
	return describeObject(manifestName, err)
}
