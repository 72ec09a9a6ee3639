package index

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
)

var errOtherIdentity = errors.New("the index has another format version or chain, or another setting of statements")

// The tag of the identity tells the layouts of the two records apart. Version 1 has exactly two groups, and no last block.
const (
	identityTagVersion1 = "zuvaro/index/v1"
	identityTag         = "zuvaro/index/v3"
)

func (x *Index) computeIdentity(tag string, suffix []byte) []byte {
	chainID := x.config.Genesis.GetChainID()
	identity := crypto.HashTagged(tag, slices.Concat(codec.AppendBool([]byte{formatVersion}, x.IndexesEntries()), chainID[:], suffix))
	return identity[:]
}

// encodeHeights returns the value of coverageTable.
func (x *Index) encodeHeights(current *coverage) []byte {
	value := current.visitedHeights.AppendTo(x.lastBlock.appendTo(slices.Clone(x.identity)))
	for _, group := range current.groups {
		value = group.unextendedHeights.AppendTo(group.heights.AppendTo(value))
	}
	return value
}

// writeCoverage writes both records atomically, which a change of the groups requires.
func (x *Index) writeCoverage(database *pebble.DB, current *coverage) error {
	scope := slices.Clone(current.firms[:])
	for _, group := range current.groups {
		scope = append(scope, group.firms[:]...)
	}
	batch := database.NewBatch()
	defer batch.Close()
	return errors.Join(batch.Set([]byte{scopeTable}, scope, nil), batch.Set([]byte{coverageTable}, x.encodeHeights(current), nil), batch.Commit(pebble.NoSync))
}

// loadCoverage reads the coverage of database, checks it against the store, adapts it to the scope and writes it back.
func (x *Index) loadCoverage(database *pebble.DB) (*coverage, error) {
	stored, err := x.readCoverage(database)
	if err != nil {
		return nil, err
	}
	x.firms.Store(x.appliedScope.getFirmSet(stored.firms.union(x.firms.Load())))
	if err := x.checkLastBlock(); err != nil {
		return nil, err
	}
	current := stored.withFirms(x.firms.Load())
	return current, x.writeCoverage(database, current)
}

// readCoverage also sets x.lastBlock. Only withFirms completes the result.
func (x *Index) readCoverage(database *pebble.DB) (*coverage, error) {
	x.lastBlock = indexedBlock{}
	stored := &coverage{firms: new(firmSet)}
	value, err := readValue(database, coverageTable)
	if err != nil || value == nil {
		return stored, err
	}
	scope, err := readValue(database, scopeTable)
	if err != nil {
		return nil, err
	}
	if len(scope) == 0 || len(scope)%len(firmSet{}) != 0 {
		return nil, fmt.Errorf("%w: the scope record has %d bytes, expected a multiple of %d", errOtherIdentity, len(scope), len(firmSet{}))
	}
	*stored.firms = firmSet(scope)
	for firms := range slices.Chunk(scope[len(firmSet{}):], len(firmSet{})) {
		stored.groups = append(stored.groups, firmGroup{firms: (*firmSet)(firms)})
	}
	if heights, isVersion1 := bytes.CutPrefix(value, x.computeIdentity(identityTagVersion1, stored.firms[:])); isVersion1 && len(stored.groups) == 1 {
		return stored, x.decodeVersion1Heights(stored, heights)
	}
	value, hasIdentity := bytes.CutPrefix(value, x.identity)
	if !hasIdentity {
		return nil, errOtherIdentity
	}
	return codec.Decode(value, func(reader *codec.Reader) *coverage {
		x.lastBlock, stored.visitedHeights = readIndexedBlock(reader), store.ReadRangeSet(reader)
		for index := range stored.groups {
			stored.groups[index].heights, stored.groups[index].unextendedHeights = store.ReadRangeSet(reader), store.ReadRangeSet(reader)
		}
		return stored
	})
}

// decodeVersion1Heights reads the heights of the one stored group, and then, if they differ, those of the other firms.
func (x *Index) decodeVersion1Heights(stored *coverage, value []byte) error {
	otherHeights, err := codec.Decode(value, func(reader *codec.Reader) store.RangeSet {
		if stored.visitedHeights = store.ReadRangeSet(reader); reader.GetRemainingCount() == 0 {
			return stored.visitedHeights
		}
		return store.ReadRangeSet(reader)
	})
	stored.groups[0].heights, stored.groups[0].unextendedHeights = stored.visitedHeights, stored.visitedHeights
	stored.groups = append(stored.groups, firmGroup{firms: stored.firms.subtract(stored.groups[0].firms), heights: otherHeights, unextendedHeights: otherHeights})
	if lastHeight, tip := stored.visitedHeights.GetLastRange().Last, x.config.Store.GetTip(); err == nil && lastHeight > tip {
		return fmt.Errorf("%w: it ends at height %d with an unknown block, and the log at height %d", errOtherBranch, lastHeight, tip)
	}
	return err
}

// readValue returns the value of key, or nil.
func readValue(database *pebble.DB, key ...byte) ([]byte, error) {
	value, closer, err := database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}
