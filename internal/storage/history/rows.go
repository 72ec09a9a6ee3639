package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxConcurrentHeights bounds the heights that one call of ReadRows reads at once from the log, and again from the archive.
const maxConcurrentHeights = 16

// ErrNoOutcome means that a block has fewer outcomes than the index of a position.
var ErrNoOutcome = errors.New("no such outcome")

// Row is the authenticated outcome at one position.
type Row struct {
	Outcome types.Outcome
	// Time is that of the block.
	Time types.Time
	// Err matches ErrBehind, ErrUnavailable or ErrNoOutcome, or is that of the storage or of the context.
	Err error
}

// ReadRows returns one row for each of positions, from memory, the log or the archive. It reads each height once, lowest first.
// It returns when ctx ends, even if the archive is silent, and a height that fails affects only its own rows.
func (h *History) ReadRows(ctx context.Context, positions []types.Position) []Row {
	indexesByHeight := map[types.Height][]uint32{}
	for _, position := range positions {
		indexesByHeight[position.Height] = append(indexesByHeight[position.Height], position.Index)
	}
	rowsByHeight := h.readHeights(ctx, indexesByHeight)
	rows := make([]Row, len(positions))
	for index, position := range positions {
		if remaining := rowsByHeight[position.Height]; len(remaining) > 0 {
			rows[index], rowsByHeight[position.Height] = remaining[0], remaining[1:]
		} else {
			rows[index].Err = fmt.Errorf("read height %d: %w", position.Height, ctx.Err())
		}
	}
	return rows
}

// readHeights omits the heights that it has not read when ctx ends.
func (h *History) readHeights(ctx context.Context, indexesByHeight map[types.Height][]uint32) map[types.Height][]Row {
	type heightRows struct {
		height types.Height
		rows   []Row
	}
	heights, results := slices.Sorted(maps.Keys(indexesByHeight)), make(chan heightRows, len(indexesByHeight))
	prunedCount, _ := slices.BinarySearch(heights, h.GetPrunedHeight()+1)
	for _, group := range [][]types.Height{heights[:prunedCount], heights[prunedCount:]} {
		queue := make(chan types.Height, len(group))
		for _, height := range group {
			queue <- height
		}
		close(queue)
		for range min(len(group), maxConcurrentHeights) {
			go func() {
				for height := range queue {
					if ctx.Err() == nil {
						results <- heightRows{height, h.readHeightRows(ctx, height, indexesByHeight[height])}
					}
				}
			}()
		}
	}
	rowsByHeight := make(map[types.Height][]Row, len(heights))
	for len(rowsByHeight) < len(heights) && (ctx.Err() == nil || len(results) > 0) {
		select {
		case result := <-results:
			rowsByHeight[result.height] = result.rows
		case <-ctx.Done():
		}
	}
	return rowsByHeight
}

func (h *History) readHeightRows(ctx context.Context, height types.Height, indexes []uint32) []Row {
	rows := make([]Row, len(indexes))
	block, err := h.GetBlockPart(ctx, height, indexes...)
	for rowIndex, index := range indexes {
		switch row := &rows[rowIndex]; {
		case err != nil:
			row.Err = err
		case int(index) >= block.Results.GetOutcomeCount():
			row.Err = fmt.Errorf("index %d of the %d at height %d: %w", index, block.Results.GetOutcomeCount(), height, ErrNoOutcome)
		default:
			// The strings of the block's outcome would keep their whole slice in memory.
			outcome := block.Results.GetOutcome(int(index))
			row.Outcome, row.Err = types.DecodeOutcome(outcome.AppendTo(nil))
			row.Time = block.Header.Payload.Time
		}
	}
	return rows
}
