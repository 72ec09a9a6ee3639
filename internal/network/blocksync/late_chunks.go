package blocksync

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxExpiredDownloads bounds the timed-out downloads whose chunks are still recognized.
const maxExpiredDownloads = 1024

type expiredDownload struct {
	id        uint32
	source    *peer
	allowance *timeoutAllowance
}

// recordTimeout halves the window if expired is a block, because the downloads may share a slow link.
func (s *Syncer) recordTimeout(expired *download) {
	state := &s.catchUp
	if expired.key.kind == blockObject && state.slots[types.Height(expired.key.index)] != nil {
		state.windowReduction = maxCatchUpWindow - max((maxCatchUpWindow-state.windowReduction)/2, 1)
	}
	state.expired = append(state.expired[max(len(state.expired)-maxExpiredDownloads+1, 0):], expiredDownload{expired.id, expired.source, expired.allowance})
}

// handleLateChunk takes a chunk after its timeout as a sign of a slow link, not of a silent source. Without more time,
// the discarded chunks would keep the link too busy for any later one.
func (s *Syncer) handleLateChunk(sender *peer, chunk *chunkResponse) {
	state := &s.catchUp
	if index := slices.IndexFunc(state.expired, func(entry expiredDownload) bool { return entry.id == chunk.downloadID && entry.source == sender }); index >= 0 {
		state.expired[index].allowance.addDoubling(s.config.Loop.GetMonotonicTime(), len(chunk.data))
		state.expired = slices.Delete(state.expired, index, index+1)
	}
}
