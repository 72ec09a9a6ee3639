package evidencenet

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Releases 0.1.0 and 0.2.0 wrote NAME.log. Its records have the same payloads, after the payload length
// (4 bytes), the CRC-32C of version and payload (4) and the version (1).
const (
	legacySuffix      = ".log"
	legacyVersion     = 1
	legacyHeaderBytes = 9
	// migrationChunkBytes is how much of a migrated log is buffered between two writes.
	migrationChunkBytes = 1 << 20
)

func (l *recordLog) getLegacyPath() string {
	return filepath.Join(l.directory.path, l.name+legacySuffix)
}

// migrate recovers the log and adds the records of legacyContent that it lacks. Until the chain has
// reached protocol version 2, release 0.2.0 may run again and append to its file, so every start merges.
func (l *recordLog) migrate(legacyContent []byte, visitor recordVisitor) error {
	isKnown := map[types.Hash]bool{}
	err := l.recoverFile(recordVisitor{visitDamage: visitor.visitDamage, visitRecord: func(at recordLocation, payload []byte) error {
		isKnown[crypto.HashBytes(payload)] = true
		return visitor.visitRecord(at, payload)
	}})
	if err != nil {
		return err
	}
	for offset := 0; offset < len(legacyContent); {
		start, payload := findLegacyRecord(legacyContent, offset)
		if start > offset && (payload != nil || isLastLegacyRecordDamaged(legacyContent[offset:])) {
			l.handleDamage(l.getLegacyPath(), int64(offset), visitor)
		}
		if offset = start + legacyHeaderBytes + len(payload); payload != nil && !isKnown[crypto.HashBytes(payload)] {
			if err := l.importRecord(payload, visitor); err != nil {
				return fmt.Errorf("migrate %s at byte %d: %w", l.getLegacyPath(), start, err)
			}
		}
	}
	l.hasLegacyFile = true
	l.directory.reportDiskError("sync migrated log", l.sync())
	return nil
}

func (l *recordLog) importRecord(payload []byte, visitor recordVisitor) error {
	if len(l.buffer) >= migrationChunkBytes {
		if err := l.flush(); err != nil {
			return err
		}
	}
	at, _ := l.add(payload) // The buffer has room.
	return visitor.visitRecord(at, bytes.Clone(payload))
}

// findLegacyRecord returns the first intact record at or after offset, or the end of content and nil.
func findLegacyRecord(content []byte, offset int) (start int, payload []byte) {
	for start = offset; start+legacyHeaderBytes <= len(content); start++ {
		record := content[start:]
		if record[legacyHeaderBytes-1] != legacyVersion || isLegacyRecordTorn(record) {
			continue
		}
		end := legacyHeaderBytes + int(binary.BigEndian.Uint32(record))
		if records.ComputeChecksum(record[legacyHeaderBytes-1:end]) == binary.BigEndian.Uint32(record[4:]) {
			return start, record[legacyHeaderBytes:end]
		}
	}
	return len(content), nil
}

// isLegacyRecordTorn reports whether data ends within its first record.
func isLegacyRecordTorn(data []byte) bool {
	return len(data) < legacyHeaderBytes || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-legacyHeaderBytes)
}

// isLastLegacyRecordDamaged tells damage from a torn write without sync marks: the record is complete by
// its length or, if that is what is damaged, by its checksum.
func isLastLegacyRecordDamaged(data []byte) bool {
	return !isLegacyRecordTorn(data) || (len(data) >= legacyHeaderBytes && records.ComputeChecksum(data[legacyHeaderBytes-1:]) == binary.BigEndian.Uint32(data[4:]))
}

// removeLegacyFile is called when all records are durable. It keeps the file while 0.2.0 can still use it.
func (l *recordLog) removeLegacyFile() error {
	config := &l.directory.config
	if !l.hasLegacyFile || config.State.GetView().Context.Version == types.ContextVersion1 {
		return nil
	}
	l.hasLegacyFile = false
	return vfs.RemoveIfExists(config.FS, l.getLegacyPath())
}
