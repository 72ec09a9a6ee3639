package evidencenet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// recoveryHeightCount is how far below the tip a start looks for evidence that a crash kept out
	// of the committed log. It also bounds the heights that one step of a repair reads.
	recoveryHeightCount = 256
	// minRemovedEntries is the number of expired entries below which the log keeps them all.
	minRemovedEntries = 4096
)

// committedLog is a copy of the evidence in the blocks that the node executed, for listing and export.
// A record is a height and that block's evidence list. Entries are numbered in order of commit.
type committedLog struct {
	*environment
	log *recordLog
	// blocks is in order of height.
	blocks     []committedBlock
	heightByID map[caseID]types.Height
	entryCount int
	// examinedCount is the number of expired entries that the last removal kept.
	examinedCount int
	// gaps hold the heights of damaged records until their repair, and lostCount counts those that had none.
	gaps      []heightGap
	lostCount int
	// cached is the list of the block that was read last, which has cachedHeight.
	cached       []types.Evidence
	cachedHeight types.Height
}

type committedBlock struct {
	height                  types.Height
	at                      recordLocation
	firstNumber, entryCount int
}

// heightGap is a range of heights whose evidence is to be copied from the block store again.
type heightGap struct {
	first, last      types.Height
	hasMissingBlocks bool
}

func openCommittedLog(directory *logDirectory, tip types.Height) (*committedLog, error) {
	l := &committedLog{environment: directory.environment, heightByID: map[caseID]types.Height{}}
	var previousHeight types.Height
	var err error
	l.log, err = directory.openLog("committed", recordVisitor{
		visitRecord: func(at recordLocation, payload []byte) error {
			height, list, err := decodeCommittedBlock(payload)
			if err != nil {
				return err
			}
			if last := len(l.gaps) - 1; last >= 0 && l.gaps[last].first == previousHeight+1 && height > previousHeight {
				l.gaps[last].last = min(l.gaps[last].last, height-1)
			}
			previousHeight = height
			l.indexBlock(height, at, list)
			return nil
		},
		visitDamage: func() { l.gaps = append(l.gaps, heightGap{first: previousHeight + 1, last: tip}) },
	})
	if err != nil {
		return nil, err
	}
	return l, nil
}

func encodeCommittedBlock(height types.Height, list []types.Evidence) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(height)), types.EncodeEvidenceList(list)...)
}

func decodeCommittedBlock(payload []byte) (types.Height, []types.Evidence, error) {
	reader := codec.NewReader(payload)
	height, list := types.ReadHeight(reader), types.ReadEvidenceList(reader)
	return height, list, reader.Finish()
}

func (l *committedLog) findHeight(height types.Height) (index int, isFound bool) {
	return slices.BinarySearchFunc(l.blocks, height, func(block committedBlock, height types.Height) int { return cmp.Compare(block.height, height) })
}

func (l *committedLog) indexBlock(height types.Height, at recordLocation, list []types.Evidence) {
	index, isFound := l.findHeight(height)
	if isFound {
		return
	}
	l.blocks = slices.Insert(l.blocks, index, committedBlock{height: height, at: at, entryCount: len(list)})
	l.entryCount += len(list)
	for later, number := len(l.blocks)-1, l.entryCount; later >= index; later-- {
		number -= l.blocks[later].entryCount
		l.blocks[later].firstNumber = number
	}
	for index := range list {
		l.heightByID[newCaseID(&list[index])] = height
	}
}

func (l *committedLog) getLastHeight() types.Height {
	if len(l.blocks) == 0 {
		return 0
	}
	return l.blocks[len(l.blocks)-1].height
}

func (l *committedLog) add(height types.Height, list []types.Evidence) {
	if at, isAdded := l.log.add(encodeCommittedBlock(height, list)); isAdded {
		l.indexBlock(height, at, list)
	}
	l.reportDiskError("append committed evidence", l.log.flush())
}

// readEntry returns the entry with number.
func (l *committedLog) readEntry(number int) (*types.Evidence, error) {
	block := l.blocks[sort.Search(len(l.blocks), func(index int) bool { return l.blocks[index].firstNumber > number })-1]
	list, err := l.readBlock(block)
	if err != nil {
		return nil, err
	}
	return &list[number-block.firstNumber], nil
}

// findEntry returns the entry with id, or nil.
func (l *committedLog) findEntry(id caseID) (*types.Evidence, error) {
	index, isFound := l.findHeight(l.heightByID[id])
	if !isFound {
		return nil, nil
	}
	list, err := l.readBlock(l.blocks[index])
	for index := range list {
		if newCaseID(&list[index]) == id {
			return &list[index], nil
		}
	}
	return nil, err
}

// readBlock returns the evidence of block. The block store replaces a record that was damaged since the start.
func (l *committedLog) readBlock(block committedBlock) ([]types.Evidence, error) {
	if l.cachedHeight == block.height {
		return l.cached, nil
	}
	var list []types.Evidence
	payload, err := l.log.read(block.at)
	if errors.Is(err, errDamaged) {
		l.reportDamage(err)
		if stored, storeErr := l.readStoredEvidence(block.height); storeErr == nil && len(stored) == block.entryCount {
			list, err = stored, nil
		}
	} else if err == nil {
		_, list, err = decodeCommittedBlock(payload)
	}
	if err != nil {
		return nil, fmt.Errorf("read the evidence of block %d: %w", block.height, err)
	}
	l.cached, l.cachedHeight = list, block.height
	return list, nil
}

// readStoredEvidence returns the evidence of height from the block store.
func (l *committedLog) readStoredEvidence(height types.Height) ([]types.Evidence, error) {
	if commit, err := l.config.Store.ReadCommit(height); err != nil || commit.Header.Payload.EvidenceRoot.IsZero() {
		return nil, err
	}
	committed, err := l.config.Store.ReadCommitted(height)
	if err != nil {
		return nil, err
	}
	return committed.Block.Evidence, nil
}

// getDamagedCount returns the number of damaged ranges whose evidence is not listed.
func (l *committedLog) getDamagedCount() int { return len(l.gaps) + l.lostCount }

// repairGaps copies the evidence of the gaps from the block store, in steps that leave the loop to other
// work, and then rewrites the log without its damage.
func (l *committedLog) repairGaps() {
	if len(l.gaps) == 0 {
		if l.log.hasLostRecords {
			l.rewrite(func(types.Height, []types.Evidence) bool { return true })
		}
		return
	}
	gap := &l.gaps[0]
	for end := min(gap.last, gap.first+recoveryHeightCount-1); gap.first <= end; gap.first++ {
		if _, isFound := l.findHeight(gap.first); isFound {
			continue
		}
		if list, err := l.readStoredEvidence(gap.first); err != nil {
			gap.hasMissingBlocks = true
		} else if len(list) > 0 {
			l.add(gap.first, list)
		}
	}
	if gap.first > gap.last {
		if l.gaps = l.gaps[1:]; gap.hasMissingBlocks {
			l.lostCount++
		}
	}
	l.config.Loop.Post(l.repairGaps)
}

// removeExpired bounds the log against an offender that uses its whole quota. Once the expired entries are
// many and the majority, it keeps only those of their blocks that hold a fork or first name a key.
func (l *committedLog) removeExpired(firstUnexpiredHeight types.Height) {
	expiredCount := l.entryCount
	if index, _ := l.findHeight(firstUnexpiredHeight); index < len(l.blocks) {
		expiredCount = l.blocks[index].firstNumber
	}
	if len(l.gaps) > 0 || expiredCount-l.examinedCount < max(minRemovedEntries, l.entryCount/2) {
		return
	}
	isNamed, unexpiredCount := map[crypto.BLSPublicKey]bool{}, l.entryCount-expiredCount
	l.rewrite(func(height types.Height, list []types.Evidence) (isKept bool) {
		if height >= firstUnexpiredHeight {
			return true
		}
		for index := range list {
			verdict := l.config.LightClient.DescribeEvidence(&list[index])
			isKept = isKept || verdict.IsFork
			for _, culprit := range verdict.Culprits {
				isKept, isNamed[culprit.PublicKey] = isKept || !isNamed[culprit.PublicKey], true
			}
		}
		return isKept
	})
	l.examinedCount = l.entryCount - unexpiredCount
}

// rewrite replaces the log by the blocks for which isKept holds.
func (l *committedLog) rewrite(isKept func(types.Height, []types.Evidence) bool) {
	var payloads [][]byte
	for _, block := range l.blocks {
		if list, err := l.readBlock(block); errors.Is(err, errDamaged) {
			l.lostCount++
		} else if err != nil {
			l.reportDiskError("rewrite committed evidence", err)
			return
		} else if isKept(block.height, list) {
			payloads = append(payloads, encodeCommittedBlock(block.height, list))
		}
	}
	locations, err := l.log.replace(payloads)
	l.reportDiskError("rewrite committed evidence", err)
	l.blocks, l.heightByID, l.entryCount = nil, map[caseID]types.Height{}, 0
	for index, payload := range payloads {
		height, list, _ := decodeCommittedBlock(payload) // It was encoded above.
		l.indexBlock(height, locations[index], list)
	}
}
