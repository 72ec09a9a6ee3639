package evidencenet

import (
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// committedLog is a copy of the evidence in the blocks that the node executed, for listing and export.
// A record is a height and that block's evidence list. Entries are numbered in order of commit.
type committedLog struct {
	log        *recordLog
	blocks     []committedBlock
	numberByID map[caseID]int
	entryCount int
	// cached is the list of the block that was read last, which has cachedOffset.
	cached       []types.Evidence
	cachedOffset int64
}

type committedBlock struct {
	height      types.Height
	offset      int64
	firstNumber int
}

func openCommittedLog(fileSystem vfs.FS, path string) (*committedLog, error) {
	committed := &committedLog{numberByID: map[caseID]int{}}
	var err error
	committed.log, err = openRecordLog(fileSystem, path, func(offset int64, payload []byte) error {
		height, list, err := decodeCommittedBlock(payload)
		committed.indexBlock(height, offset, list)
		return err
	})
	if err != nil {
		return nil, err
	}
	return committed, nil
}

func decodeCommittedBlock(payload []byte) (types.Height, []types.Evidence, error) {
	reader := codec.NewReader(payload)
	height, list := types.ReadHeight(reader), types.ReadEvidenceList(reader)
	return height, list, reader.Finish()
}

func (l *committedLog) indexBlock(height types.Height, offset int64, list []types.Evidence) {
	l.blocks = append(l.blocks, committedBlock{height: height, offset: offset, firstNumber: l.entryCount})
	for index := range list {
		l.numberByID[newCaseID(&list[index])] = l.entryCount
		l.entryCount++
	}
}

func (l *committedLog) getLastHeight() types.Height {
	if len(l.blocks) == 0 {
		return 0
	}
	return l.blocks[len(l.blocks)-1].height
}

func (l *committedLog) add(height types.Height, list []types.Evidence) error {
	if offset, isAdded := l.log.add(append(binary.BigEndian.AppendUint64(nil, uint64(height)), types.EncodeEvidenceList(list)...)); isAdded {
		l.indexBlock(height, offset, list)
	}
	return l.log.flush()
}

// findBlock returns the block of the entry with number.
func (l *committedLog) findBlock(number int) committedBlock {
	return l.blocks[sort.Search(len(l.blocks), func(index int) bool { return l.blocks[index].firstNumber > number })-1]
}

func (l *committedLog) read(number int) (*types.Evidence, error) {
	block := l.findBlock(number)
	if l.cached == nil || l.cachedOffset != block.offset {
		payload, err := l.log.read(block.offset)
		if err != nil {
			return nil, fmt.Errorf("read the evidence of block %d: %w", block.height, err)
		}
		_, list, err := decodeCommittedBlock(payload)
		if err != nil {
			return nil, fmt.Errorf("decode the evidence of block %d: %w", block.height, err)
		}
		l.cached, l.cachedOffset = list, block.offset
	}
	return &l.cached[number-block.firstNumber], nil
}
