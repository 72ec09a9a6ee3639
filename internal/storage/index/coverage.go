package index

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// coverageTable has one key, whose value is the identity of the index, its last block and the heights of each group.
	coverageTable = 'c'
	// scopeTable has one key, whose value is a bitmap of the firms in the scope, and then one for each group.
	scopeTable    = 's'
	formatVersion = 4
	bitmapBytes   = (math.MaxUint16 + 1) / 8
)

// firmGroup is a set of firms for which the same heights are indexed.
type firmGroup struct {
	firms         types.Bitmap
	coveredHeight types.Height
}

func computeIdentity(chainID types.Hash, hasStatements bool) types.Hash {
	return crypto.HashTagged("zuvaro/index/v3", append(codec.AppendBool([]byte{formatVersion}, hasStatements), chainID[:]...))
}

// readGroups fails for the layout of release 0.3.0, which has no extended spellings.
func readGroups(database *pebble.DB, chainID types.Hash, blockStore *store.Store) (groups []firmGroup, err error) {
	coverage, coverageErr := readValue(database, coverageTable)
	scope, scopeErr := readValue(database, scopeTable)
	if err := errors.Join(coverageErr, scopeErr); err != nil {
		return nil, err
	}
	reader := codec.NewReader(coverage)
	if identity := types.ReadHash(reader); identity != computeIdentity(chainID, false) && identity != computeIdentity(chainID, true) {
		return nil, errors.New("it is of another chain, or of a release before 0.4.0")
	}
	lastHeight, _, lastHash, _ := types.ReadHeight(reader), reader.ReadUint64(), types.ReadHash(reader), store.ReadRangeSet(reader)
	for firms := range slices.Chunk(scope[min(len(scope), bitmapBytes):], bitmapBytes) {
		group := firmGroup{firms: firms}
		// The second set has the heights that lack the keys of extended spellings.
		if heights := store.ReadRangeSet(reader).Subtract(store.ReadRangeSet(reader)); heights.Contains(1) {
			group.coveredHeight = heights[0].Last
		}
		groups = append(groups, group)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	// An index can outlive its log, and the chain can then decide the lost heights again.
	hash, err := findBlockHash(blockStore, lastHeight)
	if err == nil && hash != lastHash {
		err = errors.New("the log has another block")
	}
	if err != nil {
		return nil, fmt.Errorf("it ends at height %d: %w", lastHeight, err)
	}
	return groups, nil
}

func findBlockHash(blockStore *store.Store, height types.Height) (types.Hash, error) {
	header, err := blockStore.GetFullHistory().ReadHeader(height)
	if err != nil {
		return types.Hash{}, err
	}
	return header.GetHash(), nil
}

func readValue(database *pebble.DB, key ...byte) ([]byte, error) {
	value, closer, err := database.Get(key)
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}
