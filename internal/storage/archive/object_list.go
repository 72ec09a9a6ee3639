package archive

import (
	"context"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// objectKind has the values of the encoding of an objectID.
type objectKind uint8

const (
	// segmentObject includes the epoch proofs and the snapshots of the segment's heights.
	segmentObject objectKind = iota + 1
	snapshotObject
	accountsObject
	// genesisObject includes the manifest.
	genesisObject
	shardObject
)

// objectID names objects that are checked together.
type objectID struct {
	kind objectKind
	// index is a height of the segment, the height of the snapshot, or the index of the shard in log.
	index uint64
	log   referencelog.ID
}

// listObjects returns the content of an archive, for the scrub, Verify and Rebuild. Each of them handles every objectKind. The entry of the
// segments stands for all of them, and that of a log for all of its shards. Only the snapshots above the last segment have entries
// of their own. The order is that in which a lost archive is written. After an error, the list lacks the logs.
func listObjects(ctx context.Context, bucket Bucket, manifest *Manifest) ([]objectID, error) {
	objects := []objectID{{kind: segmentObject}}
	for _, info := range manifest.Snapshots {
		if info.Height > manifest.LastHeight {
			objects = append(objects, objectID{kind: snapshotObject, index: uint64(info.Height)})
		}
	}
	objects = append(objects, objectID{kind: accountsObject}, objectID{kind: genesisObject})
	logs, err := listLogs(ctx, bucket, manifest)
	for _, log := range logs {
		objects = append(objects, objectID{kind: shardObject, log: log})
	}
	return objects, err
}

// findSnapshot reports whether the manifest lists a snapshot of height.
func (m *Manifest) findSnapshot(height types.Height) (info SnapshotInfo, isListed bool) {
	index := slices.IndexFunc(m.Snapshots, func(listed SnapshotInfo) bool { return listed.Height == height })
	if index < 0 {
		return info, false
	}
	return m.Snapshots[index], true
}

// An encoded objectID is at most types.MaxExactInteger. From the highest bit, it has the kind (3 bits) and the height (50), or the kind, the
// firm (16), IsLegacy (1) and the index (33).
const (
	kindShift   = 50
	firmShift   = 34
	legacyShift = 33
)

func (id objectID) encode() uint64 {
	encoded := uint64(id.kind)<<kindShift | uint64(id.log.Firm)<<firmShift | id.index%(1<<kindShift)
	if id.log.IsLegacy {
		encoded |= 1 << legacyShift
	}
	return encoded
}

func decodeObjectID(encoded uint64) objectID {
	id := objectID{kind: objectKind(encoded >> kindShift), index: encoded % (1 << kindShift)}
	if id.kind == shardObject {
		id.log = referencelog.ID{Firm: types.FirmID(id.index >> firmShift), IsLegacy: id.index>>legacyShift&1 == 1}
		id.index %= 1 << legacyShift
	}
	return id
}
