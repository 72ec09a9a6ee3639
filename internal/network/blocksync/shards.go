package blocksync

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// shardPollInterval is the period of the checks for gaps, which read only memory.
	shardPollInterval = 100 * time.Millisecond
	// After a failed read, and after one that has taken archiveReadTimeout beside an idle peer, a log avoids the archive for archiveRetryDelay.
	archiveReadTimeout = time.Second
	archiveRetryDelay  = 2 * time.Second
	// After minArchiveFailures consecutive failures, a log prefers the archive for archivePreferenceTime.
	minArchiveFailures    = 2
	archivePreferenceTime = 10 * time.Second
	// maxConcurrentLogs does not count the logs whose last attempt has failed.
	maxConcurrentLogs = 4
)

// ReferenceLogs is the part of referencetable.Tables that shard transfer uses.
type ReferenceLogs interface {
	ListGaps() []referencetable.Gap
	ListLogs() []referencetable.LogStatus
	ReadShard(id referencelog.ID, start, end int64) ([]byte, error)
	ImportShard(id referencelog.ID, start int64, data []byte) error
	GetLegacyDigest(firm types.FirmID) (referencelog.Digest, bool)
	ListUnanchoredFirms() []types.FirmID
	SetLegacyDigest(firm types.FirmID, digest referencelog.Digest)
}

// shardSync fills the gaps of the reference logs, in the order of ListGaps. The shards of a window are downloaded in parallel. They
// are imported downwards, because each is checked against the digest at its end, and gives the digest at its start.
type shardSync struct {
	*services
	catchUp     *catchUp
	fetcher     *backgroundFetcher
	inventories *inventorySync
	logs        ReferenceLogs
	// readArchivedShard may be nil.
	readArchivedShard func(id referencelog.ID, index int64) ([]byte, error)

	transfers map[referencelog.ID]*logTransfer
}

// logTransfer is the state of one log with a gap.
type logTransfer struct {
	id referencelog.ID
	// slots is keyed by the index of the shard.
	slots                                             map[int64]*shardSlot
	window                                            downloadWindow
	isImporting                                       bool
	failureCount                                      int
	retryTime, archiveRetryTime, archivePreferenceEnd time.Duration
}

// shardSlot has either err or data once isFinished is set.
type shardSlot struct {
	start     int64
	startTime time.Duration
	// request and source are nil for a shard from the archive.
	request    *backgroundRequest
	source     *peer
	isFinished bool
	data       []byte
	err        error
}

func (s *shardSync) runShardTimer() {
	s.config.Loop.PostAfter(shardPollInterval, s.runShardTimer)
	s.inventories.refreshInventories()
	s.advanceShards()
}

func (s *shardSync) advanceShards() {
	gaps, activeCount, isOwnFirmActive := s.logs.ListGaps(), 0, false
	active := make(map[referencelog.ID]*logTransfer, len(gaps))
	for _, gap := range gaps {
		transfer := s.transfers[gap.Log]
		if transfer == nil {
			transfer = &logTransfer{id: gap.Log, slots: map[int64]*shardSlot{}}
		}
		delete(s.transfers, gap.Log)
		active[gap.Log] = transfer
		// The first firm is the node's own. The others get one slot each until the node can attest for it.
		isOwnFirm, slotCount := gap.Log.Firm == gaps[0].Log.Firm, transfer.window.getSize()
		// Indexing takes the processors from catch-up, and a node that is far behind attests nothing.
		if activeCount >= maxConcurrentLogs || s.catchUp.isFarBehind {
			slotCount = 0
		} else if isOwnFirmActive && !isOwnFirm {
			slotCount = 1
		}
		if s.advanceLog(transfer, gap, slotCount, isOwnFirm) > 0 && transfer.failureCount == 0 {
			activeCount, isOwnFirmActive = activeCount+1, isOwnFirmActive || isOwnFirm
		}
	}
	for _, ended := range s.transfers {
		s.cancelSlots(ended, 0, -1)
	}
	s.transfers = active
}

// cancelSlots keeps only the slots from firstIndex to lastIndex.
func (s *shardSync) cancelSlots(transfer *logTransfer, firstIndex, lastIndex int64) {
	for _, index := range slices.Sorted(maps.Keys(transfer.slots)) {
		if request := transfer.slots[index].request; index < firstIndex || index > lastIndex {
			if delete(transfer.slots, index); request != nil {
				s.fetcher.cancelRequest(request)
			}
		}
	}
}

// advanceLog fills up to maxCount slots from the end of gap, and returns the number that it uses.
func (s *shardSync) advanceLog(transfer *logTransfer, gap referencetable.Gap, maxCount int64, isUrgent bool) (usedCount int64) {
	firstIndex, lastIndex := gap.Start/referencelog.ShardSize, (gap.End-1)/referencelog.ShardSize
	s.cancelSlots(transfer, max(firstIndex, lastIndex-maxDownloadWindow), lastIndex)
	if s.config.Loop.GetMonotonicTime() < transfer.retryTime {
		return 0
	}
	for index := lastIndex; index >= firstIndex && usedCount < maxCount; index-- {
		key := objectKey{kind: shardObject, log: gap.Log, index: uint64(max(index*referencelog.ShardSize, gap.Start)), end: min((index+1)*referencelog.ShardSize, gap.End)}
		if slot := transfer.slots[index]; slot == nil || s.isArchiveOverdue(transfer, slot, key) {
			if slot = s.fetchSlot(transfer, key, isUrgent); slot == nil {
				break
			}
			transfer.slots[index] = slot
		}
		usedCount++
	}
	if highest := transfer.slots[lastIndex]; highest != nil && highest.isFinished && !transfer.isImporting {
		if highest.err != nil {
			s.handleFailedSlot(transfer, lastIndex)
		} else {
			s.startImport(transfer, lastIndex)
		}
	}
	return usedCount
}

func (s *shardSync) isArchiveOverdue(transfer *logTransfer, slot *shardSlot, key objectKey) bool {
	now := s.config.Loop.GetMonotonicTime()
	if slot.request != nil || slot.isFinished || now < slot.startTime+archiveReadTimeout || !s.hasHolder(key) {
		return false
	}
	transfer.archiveRetryTime = now + archiveRetryDelay
	return true
}

// hasHolder reports whether a usable peer claims the bytes of key.
func (s *shardSync) hasHolder(key objectKey) bool {
	now := s.config.Loop.GetMonotonicTime()
	return slices.ContainsFunc(s.peers.list, func(candidate *peer) bool {
		return candidate.claimsShard(key) && candidate.backoffEnd <= now && s.config.Network.IsConnected(candidate.id)
	})
}

// fetchSlot prefers peers, whose traffic costs no fee, to the archive. It returns nil if neither can be asked now.
func (s *shardSync) fetchSlot(transfer *logTransfer, key objectKey, isUrgent bool) *shardSlot {
	now := s.config.Loop.GetMonotonicTime()
	slot := &shardSlot{start: int64(key.index), startTime: now}
	switch {
	case s.readArchivedShard != nil && now >= transfer.archiveRetryTime && (now < transfer.archivePreferenceEnd || !s.hasHolder(key)):
		if !isUrgent && s.fetcher.budget.GetDelay(now, serveBurst) > 0 {
			return nil
		}
		s.fetchFromArchive(transfer, slot, isUrgent)
	case s.hasHolder(key):
		s.fetchFromPeer(transfer, slot, key, isUrgent)
	default:
		return nil
	}
	return slot
}

func (s *shardSync) fetchFromPeer(transfer *logTransfer, slot *shardSlot, key objectKey, isUrgent bool) {
	var data []byte
	slot.request = &backgroundRequest{
		key: key, maxBytes: key.end - slot.start, isUrgent: isUrgent,
		isEligible: func(candidate *peer) bool { return candidate.claimsShard(key) },
		verify: func(chunks [][]byte) error {
			if data = slices.Concat(chunks...); int64(len(data)) != key.end-slot.start {
				return referencetable.ErrForged
			}
			return nil
		},
		done: func(finished *download, err error) {
			if slot.isFinished, slot.data, slot.err = true, data, err; finished != nil {
				slot.source = finished.source
			}
			transfer.window.adjustSize(err == nil && finished.isPrompt(), err)
			s.advanceShards()
		},
	}
	s.fetcher.startRequest(slot.request)
}

func (s *shardSync) fetchFromArchive(transfer *logTransfer, slot *shardSlot, isUrgent bool) {
	index := slot.start / referencelog.ShardSize
	slot.start = index * referencelog.ShardSize
	var data []byte
	var err error
	s.config.Loop.RunInBackground(func() { data, err = s.readArchivedShard(transfer.id, index) }, func() {
		now := s.config.Loop.GetMonotonicTime()
		slot.isFinished, slot.data, slot.err = true, data, err
		if !isUrgent {
			s.fetcher.budget.Spend(now, s.fetcher.getCost(int64(len(data))))
		}
		if err != nil { // The archive lacks the open shard.
			transfer.archiveRetryTime = now + archiveRetryDelay
		} else {
			transfer.window.adjustSize(now-slot.startTime < archiveReadTimeout/2, nil)
		}
		s.advanceShards()
	})
}

// handleFailedSlot schedules the next attempt at the shard at the end of the gap.
func (s *shardSync) handleFailedSlot(transfer *logTransfer, index int64) {
	s.config.Logger.Debug("cannot fetch a reference shard", "log", transfer.id, "index", index, "error", transfer.slots[index].err)
	delete(transfer.slots, index)
	delay := min(backfillRetryInterval, time.Duration(transfer.failureCount)*backfillRetryStep)
	transfer.retryTime = s.config.Loop.GetMonotonicTime() + delay
	if transfer.failureCount++; transfer.failureCount >= minArchiveFailures {
		transfer.archivePreferenceEnd = transfer.retryTime + archivePreferenceTime
	}
	if transfer.failureCount >= maxBackfillFailures {
		s.cancelSlots(transfer, 0, -1) // Their memory goes to the other logs.
	}
	s.config.Loop.PostAfter(delay, s.advanceShards)
}

// startImport imports the downloaded shards from lastIndex downwards.
func (s *shardSync) startImport(transfer *logTransfer, lastIndex int64) {
	var ready []*shardSlot
	for index := lastIndex; transfer.slots[index] != nil && transfer.slots[index].isFinished && transfer.slots[index].err == nil; index-- {
		ready = append(ready, transfer.slots[index])
	}
	var importedCount int
	var err error
	transfer.isImporting = true
	s.config.Loop.RunInBackground(func() {
		for ; importedCount < len(ready); importedCount++ {
			if err = s.logs.ImportShard(transfer.id, ready[importedCount].start, ready[importedCount].data); err != nil {
				return
			}
		}
	}, func() {
		// If the gap has grown again meanwhile, these shards are fetched anew.
		for count := range importedCount {
			delete(transfer.slots, lastIndex-int64(count))
			transfer.failureCount = 0
		}
		if transfer.isImporting = false; err != nil {
			s.handleImportError(transfer, ready[importedCount], err)
		}
		s.advanceShards()
	})
}

func (s *shardSync) handleImportError(transfer *logTransfer, slot *shardSlot, err error) {
	switch slot.err = err; {
	case slot.source != nil && errors.Is(err, referencetable.ErrForged):
		s.downloads.reportFailure(slot.source, slot.request.key, err)
		// Each of its other shards would otherwise cost a round trip in its turn.
		maps.DeleteFunc(transfer.slots, func(_ int64, other *shardSlot) bool { return other != slot && other.source == slot.source })
	case slot.source == nil:
		s.config.Logger.Warn("cannot import a reference shard from the archive", "log", transfer.id, "offset", slot.start, "error", err)
		transfer.archiveRetryTime = s.config.Loop.GetMonotonicTime() + archiveRetryDelay
	case !errors.Is(err, referencetable.ErrOutOfOrder):
		s.config.Logger.Warn("cannot import a reference shard", "log", transfer.id, "offset", slot.start, "error", err)
	}
}

// encodeShard returns the shardObject with key, or nil. It is safe for concurrent use.
func encodeShard(logs ReferenceLogs, key objectKey) []byte {
	start := int64(key.index)
	if start%referencelog.PageSize != 0 || key.end <= start || key.end-start > referencelog.ShardSize {
		return nil
	}
	data, _ := logs.ReadShard(key.log, start, key.end) // The tables report their own damage.
	return data
}
