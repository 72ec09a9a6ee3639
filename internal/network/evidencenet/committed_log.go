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
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// recoveryHeightCount is how far below the tip a start looks for evidence that a crash kept out
	// of the committed log. It also bounds the heights that one step of a scan reads.
	recoveryHeightCount = 256
	// minRemovedEntries is the number of expired entries below which the log keeps them all.
	minRemovedEntries = 4096
)

// committedLog is a copy of the evidence in the blocks of the node, for listing and export.
// A record is a height and that block's evidence list. Entries are numbered in order of commit.
type committedLog struct {
	*environment
	log *recordLog
	// blocks is in order of height.
	blocks     []committedBlock
	heightByID map[caseID]types.Height
	entryCount int
	// invalidIDs holds the entries whose signatures do not verify. They prove no offense. Until the audit after a start has
	// completed the set, isUnauditedEntryInvalid is not nil, and verifies an entry.
	invalidIDs              map[caseID]bool
	isUnauditedEntryInvalid func(*types.Evidence) bool
	// examinedCount is the number of expired entries that the last removal kept.
	examinedCount int
	// coverage has the heights whose evidence was added, and marks those with a record in log or in removed, which shows a later loss.
	coverage *rangeLog
	removed  *removedOffenses
	// tip is a height that the chain has reached.
	tip types.Height
	// cached is the list of the block that was read last, which has cachedHeight.
	cached       []types.Evidence
	cachedHeight types.Height
}

type committedBlock struct {
	height                  types.Height
	at                      recordLocation
	firstNumber, entryCount int
	// conflictHeights has the distinct heights of the conflicts in the block's evidence. Two confirms conflict at the next height.
	conflictHeights []types.Height
}

func openCommittedLog(directory *logDirectory, tip types.Height) (*committedLog, error) {
	l := &committedLog{environment: directory.environment, heightByID: map[caseID]types.Height{}, invalidIDs: map[caseID]bool{}, tip: tip}
	var err error
	if l.coverage, err = openRangeLog(directory, "coverage"); err != nil {
		return nil, err
	}
	if l.removed, err = openRemovedOffenses(directory); err != nil {
		return nil, errors.Join(err, l.coverage.log.close())
	}
	l.log, err = directory.openLog("committed", recordVisitor{visitRecord: func(at recordLocation, payload []byte) error {
		height, list, err := decodeCommittedBlock(payload)
		if err == nil {
			l.indexBlock(height, at, list)
		}
		return err
	}})
	if err != nil {
		return nil, errors.Join(err, l.coverage.log.close(), l.removed.log.close())
	}
	l.coverage.heights = l.coverage.heights.Subtract(l.coverage.marked.Subtract(l.getRecordHeights()))
	return l, nil
}

func (l *committedLog) getRecordHeights() store.RangeSet {
	heights := slices.Clone(l.removed.blockHeights)
	for _, block := range l.blocks {
		heights.AddRange(store.Range{First: block.height, Last: block.height})
	}
	return heights
}

// getUncoveredHeights returns the committed heights whose evidence the log may lack.
func (l *committedLog) getUncoveredHeights() store.RangeSet {
	heights := l.config.Store.GetMissingHeights()
	if l.tip > 0 {
		heights.AddRange(store.Range{First: 1, Last: l.tip})
	}
	return heights.Subtract(l.coverage.heights)
}

// sync makes the records durable, without any damage, and then writes their coverage.
func (l *committedLog) sync() error {
	if l.log.hasLostRecords {
		l.rewrite(func(types.Height, []types.Evidence) bool { return true })
	}
	if err := errors.Join(l.log.sync(), l.removed.syncRecord()); err != nil {
		return err
	}
	l.coverage.marked = l.getRecordHeights()
	return l.coverage.save()
}

func (l *committedLog) close() error {
	return errors.Join(l.sync(), l.log.close(), l.coverage.log.close(), l.removed.log.close())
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
	var conflictHeights []types.Height
	for index := range list {
		conflict, _ := verify.ClassifyEvidence(&list[index], l.config.LightClient.GetAnchor().GetEpochLength())
		conflictHeights = append(conflictHeights, conflict.Height)
	}
	slices.Sort(conflictHeights)
	conflictHeights = slices.Clone(slices.Compact(conflictHeights))
	l.blocks = slices.Insert(l.blocks, index, committedBlock{height: height, at: at, entryCount: len(list), conflictHeights: conflictHeights})
	l.entryCount += len(list)
	for later, number := len(l.blocks)-1, l.entryCount; later >= index; later-- {
		number -= l.blocks[later].entryCount
		l.blocks[later].firstNumber = number
	}
	for index := range list {
		l.heightByID[newCaseID(&list[index])] = height
	}
}

// add covers height, and reports whether list is evidence that the log did not have.
func (l *committedLog) add(height types.Height, list []types.Evidence) (isNew bool) {
	if _, isFound := l.findHeight(height); len(list) > 0 && !isFound {
		at, isAdded := l.log.add(encodeCommittedBlock(height, list))
		if l.reportDiskError("append committed evidence", l.log.flush()); !isAdded {
			return true
		}
		l.indexBlock(height, at, list)
		isNew = true
	}
	l.coverage.heights.AddRange(store.Range{First: height, Last: height})
	l.tip = max(l.tip, height)
	return isNew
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

// hasOffenses reports whether verdict has an offense, and the valid entries, with the removed ones, have all of its offenses.
func (l *committedLog) hasOffenses(verdict *verify.Verdict) (bool, error) {
	length := l.config.LightClient.GetAnchor().GetEpochLength()
	isOffenseHeight := func(height types.Height) bool {
		return height == verdict.Height || (verdict.Class == types.ForwardLunatic.String() && length.GetEpoch(height) == length.GetEpoch(verdict.Height))
	}
	missingKeys := listOffenderKeys(verdict)
	if len(missingKeys) == 0 {
		return false, nil
	}
	if missingKeys = slices.DeleteFunc(missingKeys, func(key crypto.BLSPublicKey) bool { return l.removed.hasOffense(key, verdict, length) }); len(missingKeys) == 0 {
		return true, nil
	}
	for _, block := range l.blocks {
		if !slices.ContainsFunc(block.conflictHeights, isOffenseHeight) {
			continue
		}
		list, err := l.readBlock(block)
		if err != nil {
			return false, err
		}
		for index := range list {
			if conflict, _ := verify.ClassifyEvidence(&list[index], length); conflict.Class.String() != verdict.Class || !isOffenseHeight(conflict.Height) {
				continue
			}
			keys := listOffenderKeys(new(l.config.LightClient.DescribeEvidence(&list[index])))
			isNamed := func(key crypto.BLSPublicKey) bool { return slices.Contains(keys, key) }
			if !slices.ContainsFunc(missingKeys, isNamed) || l.isInvalid(&list[index]) {
				continue
			}
			if missingKeys = slices.DeleteFunc(missingKeys, isNamed); len(missingKeys) == 0 {
				return true, nil
			}
		}
	}
	return false, nil
}

func (l *committedLog) isInvalid(entry *types.Evidence) bool {
	return l.invalidIDs[newCaseID(entry)] || (l.isUnauditedEntryInvalid != nil && l.isUnauditedEntryInvalid(entry))
}

// listOffenderKeys returns types.Offense.Validator of each offense of verdict, which is zero for a fork report.
func listOffenderKeys(verdict *verify.Verdict) (keys []crypto.BLSPublicKey) {
	if verdict.IsFork {
		keys = append(keys, crypto.BLSPublicKey{})
	}
	for _, culprit := range verdict.Culprits {
		keys = append(keys, culprit.PublicKey)
	}
	return keys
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
		if stored, storeErr := readEvidence(l.config.Store, block.height); storeErr == nil && len(stored) == block.entryCount {
			list, err = stored, nil
		} else {
			l.log.hasLostRecords = true // The next sync removes the record, and a scan then reads the archive.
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

// readEvidence returns the evidence of the block of height.
func readEvidence(history commitReader, height types.Height) ([]types.Evidence, error) {
	if commit, err := history.ReadCommit(height); err != nil || commit.Header.Payload.EvidenceRoot.IsZero() {
		return nil, err
	}
	committed, err := history.ReadCommitted(height)
	if err != nil {
		return nil, err
	}
	return committed.Block.Evidence, nil
}

// scanEvidence is readEvidence for consecutive heights, which reads no archived block without evidence.
func scanEvidence(history store.FullHistory, height types.Height) ([]types.Evidence, error) {
	if header, err := history.ReadHeader(height); err != nil || header.Payload.EvidenceRoot.IsZero() {
		return nil, err
	}
	return readEvidence(history, height)
}

// removeExpired bounds the log against an offender that uses its whole quota. Once the expired entries are
// many and the majority, it keeps only those of their blocks that hold a fork, first name a key or first hold an invalid entry,
// and the offenses of the others. It waits for the audit.
func (l *committedLog) removeExpired(firstUnexpiredHeight types.Height) {
	expiredCount := l.entryCount
	if index, _ := l.findHeight(firstUnexpiredHeight); index < len(l.blocks) {
		expiredCount = l.blocks[index].firstNumber
	}
	if l.isUnauditedEntryInvalid != nil || expiredCount-l.examinedCount < max(minRemovedEntries, l.entryCount/2) {
		return
	}
	isNamed, isListed, unexpiredCount := map[crypto.BLSPublicKey]bool{}, map[caseID]bool{}, l.entryCount-expiredCount
	l.rewrite(func(height types.Height, list []types.Evidence) (isKept bool) {
		if height >= firstUnexpiredHeight {
			return true
		}
		var verdicts []*verify.Verdict
		for index := range list {
			if id := newCaseID(&list[index]); l.invalidIDs[id] {
				isKept, isListed[id] = isKept || !isListed[id], true
				continue
			}
			verdict := l.config.LightClient.DescribeEvidence(&list[index])
			// Without a fork, a verdict has no culprit only if the light client lacks its validator set.
			isKept, verdicts = isKept || verdict.IsFork || len(verdict.Culprits) == 0, append(verdicts, &verdict)
			for _, culprit := range verdict.Culprits {
				isKept, isNamed[culprit.PublicKey] = isKept || !isNamed[culprit.PublicKey], true
			}
		}
		if !isKept {
			l.recordRemoval(height, verdicts)
		}
		return isKept
	})
	l.examinedCount = l.entryCount - unexpiredCount
	l.reportDiskError("sync committed evidence", l.sync())
}

// recordRemoval keeps the offenses of the block of height, which is still in blocks.
func (l *committedLog) recordRemoval(height types.Height, verdicts []*verify.Verdict) {
	for _, verdict := range verdicts {
		l.removed.addOffenses(verdict, l.config.LightClient.GetAnchor().GetEpochLength())
	}
	heights := store.Range{First: height, Last: height}
	// The covered heights since the previous block have no evidence. With them, consecutive removals are one range.
	if index, _ := l.findHeight(height); index > 0 {
		if extended := (store.RangeSet{{First: l.blocks[index-1].height + 1, Last: height}}); len(extended.Subtract(l.coverage.heights)) == 0 {
			heights = extended[0]
		}
	}
	l.removed.blockHeights.AddRange(heights)
}

// rewrite replaces the log by the blocks for which isKept holds.
func (l *committedLog) rewrite(isKept func(types.Height, []types.Evidence) bool) {
	var payloads [][]byte
	for _, block := range l.blocks {
		if list, err := l.readBlock(block); errors.Is(err, errDamaged) {
			l.coverage.heights.RemoveRange(store.Range{First: block.height, Last: block.height})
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
