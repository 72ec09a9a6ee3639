package records

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

// Damage is a range of invalid bytes that had been synced.
type Damage struct {
	Start, End int64
	// Kind is that of the one record which fills the range, or 0 if that is unknown.
	Kind Kind
}

// Extent is the part of a file that Replay keeps.
type Extent struct {
	// Size excludes a torn tail, and SyncedSize is the prefix that the last record proves to be durable.
	Size, SyncedSize int64
}

// Replay calls visitRecord for each intact record and visitDamage for each damaged range, in file order.
// A payload is valid only during the call. If mayBeTorn is set, invalid bytes that no later record
// proves to have been synced end the file. The result counts only if Close succeeds.
func (s *Scanner) Replay(mayBeTorn bool, visitRecord func(Header, []byte) error, visitDamage func(Damage)) (extent Extent, err error) {
	for extent.Size < s.file.Size() && s.err == nil {
		header, isHeaderValid := s.readHeader(extent.Size)
		if payload, isPayloadValid := s.readPayload(header); isHeaderValid && isPayloadValid {
			if err := visitRecord(header, payload); err != nil {
				return extent, fmt.Errorf("%s at byte %d: %w", s.path, header.Offset, err)
			}
			extent = Extent{Size: header.GetEndOffset(), SyncedSize: header.SyncedSize}
			continue
		}
		if mayBeTorn && !s.isProvenSynced(extent.Size) {
			break // A torn tail: nothing from here on was reported as durable.
		}
		damage := Damage{Start: extent.Size, End: s.file.Size()}
		if next, isFound := s.findHeader(damage.Start + 1); isFound {
			damage.End = next.Offset
		}
		if s.err != nil {
			break
		}
		if damage.End-damage.Start == HeaderSize {
			damage.Kind = SyncMark
		} else if isHeaderValid && header.GetEndOffset() == damage.End {
			damage.Kind = header.Kind
		}
		visitDamage(damage)
		extent.Size = damage.End
	}
	return extent, nil
}

// RewriteUnsynced writes the unsynced part of extent again. After a failed fsync, Linux serves the
// unwritten pages from its cache and never retries them; this makes the next sync cover them.
func RewriteUnsynced(file vfs.File, extent Extent) error {
	buffer := make([]byte, min(extent.Size-extent.SyncedSize, scanWindowBytes))
	for offset := extent.SyncedSize; offset < extent.Size; offset += scanWindowBytes {
		chunk := buffer[:min(extent.Size-offset, scanWindowBytes)]
		if err := ReadWithRetries(file, chunk, offset); err != nil {
			return err
		}
		if _, err := file.WriteAt(chunk, offset); err != nil {
			return err
		}
	}
	return nil
}
