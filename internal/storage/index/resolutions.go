package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// resolutionTable maps firm || reference to a position.
const resolutionTable = 'f'

// addBlock indexes the results of one height. Resolutions are written before the coverage, which is
// therefore never flushed without them. Writing one again is harmless.
func (x *Index) addBlock(ctx context.Context, header *types.Header, results *ledger.Results) error {
	height := header.Context.Height
	if x.database == nil {
		return nil
	}
	if height > x.lastBlock.height {
		x.lastBlock = indexedBlock{height: height, time: header.Payload.Time, hash: header.GetHash()}
	}
	for index, outcome := range results.GetResolutions() {
		if !x.IndexesFirm(outcome.Firm) {
			continue
		}
		position := appendPosition(nil, types.Position{Height: height, Index: uint32(index)})
		if err := x.database.Set(getResolutionKey(outcome.Firm, outcome.GetReference()), position, pebble.NoSync); err != nil {
			return fmt.Errorf("index the resolutions of height %d: %w", height, err)
		}
	}
	// The rows of a pending group have no outcomes yet, but their terms are used from its post on.
	return x.addHeight(ctx, header, func(yield func(int, *types.Outcome) bool) {
		for _, outcomes := range []iter.Seq2[int, *types.Outcome]{x.selectOutcomes(results), results.GetPendingRows()} {
			for index, outcome := range outcomes {
				if !yield(index, outcome) {
					return
				}
			}
		}
	})
}

// FindResolution returns the position of the outcome that supersedes the interim outcome of the firm's
// reference, or a zero position if the covered heights have none.
func (x *Index) FindResolution(firm types.FirmID, reference string) (position types.Position, covered store.Range, err error) {
	key := getResolutionKey(firm, reference)
	covered, err = x.readFirm(firm, nil, func(iterator *pebble.Iterator) (err error) {
		if iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key) {
			position, err = codec.Decode(iterator.Value(), readPosition)
		}
		return err
	})
	return position, covered, err
}

func getResolutionKey(firm types.FirmID, reference string) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{resolutionTable}, uint16(firm)), reference...)
}
