package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// fetchTimeout bounds the search for a peer that has a height.
	fetchTimeout = 15 * time.Second
	// fetchDepth heights are fetched at once for a segment that has no other source.
	fetchDepth = 8
)

// segmentSource supplies the heights of a segment that is being written: from the log, else from the intact frames of the
// object that it replaces, else from peers.
type segmentSource struct {
	*Archiver
	// loggedCount is the number of entries that the log has supplied.
	loggedCount types.Height
	// previous is nil if the replaced object has no readable frame table.
	previous *segmentReader
	frame    store.Range
	// entries is nil if frame is unreadable.
	entries []*entry
	// lastHeight ends the segment, and fetches has the first attempts that run ahead.
	lastHeight types.Height
	fetches    map[types.Height]chan *entry
	fetchGroup sync.WaitGroup
}

func (s *segmentSource) readEntry(ctx context.Context, height types.Height) (*entry, error) {
	archived, err := readStoredEntry(s.Store, height)
	if err == nil { // Even a creation can replace an object, if the storage ignores its condition.
		err = s.checkEntry(archived)
	}
	if err == nil && archived.confirm == nil { // Another node may have archived a certificate that this one lacks.
		if previous := s.findPreviousEntry(height); previous != nil && previous.confirm != nil {
			return previous, nil
		}
	}
	if !errors.Is(err, store.ErrNotFound) {
		s.loggedCount++
		return archived, err
	}
	if archived = s.findPreviousEntry(height); archived != nil {
		return archived, nil
	}
	if s.FetchBlock == nil {
		return nil, err
	}
	if archived = s.fetchAhead(ctx, height); archived != nil {
		return archived, nil
	}
	for deadline := time.Now().Add(fetchTimeout); ; {
		if archived, err = s.fetchEntry(ctx, height); err == nil {
			return archived, nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("height %d is not in the log, and no peer has supplied it: %w", height, err)
		}
	}
}

// fetchAhead returns the result of one attempt for height, or nil, and starts those of the next heights that the log lacks.
func (s *segmentSource) fetchAhead(ctx context.Context, height types.Height) *entry {
	if s.previous != nil {
		return nil
	}
	stored := s.Store.GetRanges()
	for next := height; next <= min(height+fetchDepth-1, s.lastHeight); next++ {
		if s.fetches[next] == nil && (next == height || !stored.Contains(next)) {
			result := make(chan *entry, 1)
			s.fetches[next] = result
			s.fetchGroup.Go(func() {
				if archived, err := s.fetchEntry(ctx, next); err == nil {
					result <- archived
				}
				close(result)
			})
		}
	}
	defer delete(s.fetches, height)
	return <-s.fetches[height]
}

func (s *segmentSource) findPreviousEntry(height types.Height) *entry {
	if s.previous == nil {
		return nil
	}
	if !s.frame.Contains(height) {
		frame := s.previous.frames[s.previous.findFrame(height)]
		entries, err := s.previous.readFrame(frame)
		if s.frame, s.entries = frame.heights, entries; err != nil {
			s.entries = nil
		}
	}
	if s.entries == nil || s.checkEntry(s.entries[height-s.frame.First]) != nil {
		return nil
	}
	return s.entries[height-s.frame.First]
}

func (s *segmentSource) checkEntry(archived *entry) error {
	_, err := archived.verifyContent(s.LightClient)
	if err == nil {
		_, err = s.getOwnBranch().compareCommit(&archived.Commit)
	}
	return err
}

func (s *segmentSource) fetchEntry(ctx context.Context, height types.Height) (*entry, error) {
	committed, err := s.FetchBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	archived, err := newEntry(committed, func() (*store.Commit, error) {
		if next, err := s.Store.ReadCommit(height + 1); err == nil {
			return next, nil
		}
		next, err := s.FetchBlock(ctx, height+1)
		if err != nil {
			return nil, err
		}
		return &next.Commit, nil
	})
	if err != nil {
		return nil, err
	}
	return archived, s.checkEntry(archived)
}
