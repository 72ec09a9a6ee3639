package blocksync

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"

// SetArchiveReportHandler makes handleReport receive what peers pass to SendArchiveReport. It must be called before the loop runs.
// handleReport runs on the loop.
func (s *Syncer) SetArchiveReportHandler(handleReport func(sender transport.PeerID, encodedObject uint64)) {
	s.server.onArchiveReport = handleReport
}

// SendArchiveReport names a damaged object of an archive to recipient, in at most types.MaxExactInteger. The report can be lost.
func (s *Syncer) SendArchiveReport(recipient transport.PeerID, encodedObject uint64) {
	s.config.Loop.TryPost(func() {
		if target := s.peers.getPeer(recipient); target != nil {
			// No download has this id, so an answer is ignored.
			s.peers.sendMessage(target, &chunkRequest{
				downloadID: s.downloads.reserveID() | backgroundIDBit, key: objectKey{kind: archiveReportObject, index: encodedObject},
			})
		}
	})
}
