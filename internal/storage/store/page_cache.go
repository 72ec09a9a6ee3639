package store

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"

const (
	// cachedLogBytes of the newest records stay in the page cache for receipts, the indexes and peers that lag.
	cachedLogBytes = 64 << 20
	// evictionChunkBytes is a multiple of the page cache's largest folio, because the kernel evicts only whole ones.
	evictionChunkBytes = 2 << 20
)

// evictOldChunks notes the chunks that an append from offset start has completed, and evicts as many old ones. Later appends then
// reuse their pages, which costs far less than fresh ones. journal/shared-cores.md has the measurement.
func (l *segmentLog) evictOldChunks(start int64) {
	for chunk := start / evictionChunkBytes; chunk < l.size/evictionChunkBytes; chunk++ {
		l.cachedChunks = append(l.cachedChunks, location{segment: l.segment, offset: chunk * evictionChunkBytes})
	}
	for ; len(l.cachedChunks) > cachedLogBytes/evictionChunkBytes; l.cachedChunks = l.cachedChunks[1:] {
		oldest := l.cachedChunks[0]
		vfs.EvictFromPageCache(l.fileSystem, l.getSegmentPath(oldest.segment), oldest.offset, evictionChunkBytes)
	}
}
