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
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var errOtherIdentity = errors.New("the index has another format version, chain or scope")

// coverage says which heights are indexed for which firms. It is never modified once it is published.
type coverage struct {
	// firms is the scope, and identity the hash of the format version, the chain ID and firms.
	firms    *firmSet
	identity types.Hash
	// heights are indexed for all firms.
	heights store.RangeSet
	// earlierFirms were in the scope before it last grew. They keep earlierHeights, a superset of heights,
	// while the other firms are backfilled.
	earlierFirms   *firmSet
	earlierHeights store.RangeSet
}

func (c *coverage) getFirmHeights(firm types.FirmID) store.RangeSet {
	if c.earlierFirms.contains(firm) {
		return c.earlierHeights
	}
	return c.heights
}

func (c coverage) withHeight(height types.Height) *coverage {
	c.heights, c.earlierHeights = slices.Clone(c.heights), slices.Clone(c.earlierHeights)
	c.heights.AddRange(store.Range{First: height, Last: height})
	c.earlierHeights.AddRange(store.Range{First: height, Last: height})
	return &c
}

// withFirms returns the coverage after a change of the scope to firms.
func (c coverage) withFirms(firms *firmSet, identity types.Hash) *coverage {
	if slices.Equal(c.heights, c.earlierHeights) {
		c.earlierFirms = c.firms
	}
	if selectFirms(func(firm types.FirmID) bool { return firms.contains(firm) && !c.firms.contains(firm) }) != (firmSet{}) {
		c.heights = nil
	}
	c.earlierFirms = new(selectFirms(func(firm types.FirmID) bool { return firms.contains(firm) && c.earlierFirms.contains(firm) }))
	c.firms, c.identity = firms, identity
	return &c
}

// encodeHeights returns the value of coverageTable. It has heights only while they differ from earlierHeights.
func (c *coverage) encodeHeights() []byte {
	value := c.earlierHeights.AppendTo(slices.Clone(c.identity[:]))
	if slices.Equal(c.heights, c.earlierHeights) {
		return value
	}
	return c.heights.AppendTo(value)
}

func (x *Index) computeIdentity(firms *firmSet) types.Hash {
	chainID := x.config.Genesis.GetChainID()
	return crypto.HashTagged("zuvaro/index/v1", slices.Concat(codec.AppendBool([]byte{formatVersion}, x.IndexesEntries()), chainID[:], firms[:]))
}

// loadCoverage reads the coverage of database, adapts it to the scope and writes it back. The first call sets x.firms.
func (x *Index) loadCoverage(database *pebble.DB) (*coverage, error) {
	stored, err := x.readCoverage(database)
	if err != nil {
		return nil, err
	}
	if x.firms == nil {
		x.firms = new(x.config.Scope.getFirmSet(len(x.config.Genesis.Firms), stored.firms))
	}
	// Entries are summed, so no height can be added twice.
	if x.IndexesEntries() && len(stored.earlierHeights) > 0 && *stored.firms != *x.firms {
		return nil, errOtherIdentity
	}
	current, batch := stored.withFirms(x.firms, x.computeIdentity(x.firms)), database.NewBatch()
	defer batch.Close()
	return current, errors.Join(
		batch.Set([]byte{scopeTable}, slices.Concat(current.firms[:], current.earlierFirms[:]), nil),
		batch.Set([]byte{coverageTable}, current.encodeHeights(), nil), batch.Commit(pebble.NoSync),
	)
}

func (x *Index) readCoverage(database *pebble.DB) (*coverage, error) {
	stored := &coverage{firms: new(firmSet), earlierFirms: new(firmSet)}
	encodedHeights, err := readValue(database, coverageTable)
	if err != nil || encodedHeights == nil {
		return stored, err
	}
	switch scope, err := readValue(database, scopeTable); {
	case err != nil:
		return nil, err
	case len(scope) != 2*len(firmSet{}):
		return nil, fmt.Errorf("the scope record has %d bytes, expected %d", len(scope), 2*len(firmSet{}))
	default:
		*stored.firms, *stored.earlierFirms = firmSet(scope), firmSet(scope[len(firmSet{}):])
	}
	stored.identity = x.computeIdentity(stored.firms)
	encodedHeights, hasIdentity := bytes.CutPrefix(encodedHeights, stored.identity[:])
	if !hasIdentity {
		return nil, errOtherIdentity
	}
	return codec.Decode(encodedHeights, func(reader *codec.Reader) *coverage {
		stored.earlierHeights = store.ReadRangeSet(reader)
		if stored.heights = stored.earlierHeights; reader.GetOffset() < len(encodedHeights) {
			stored.heights = store.ReadRangeSet(reader)
		}
		return stored
	})
}

// readValue returns the value of a table that has one key, or nil.
func readValue(database *pebble.DB, table byte) ([]byte, error) {
	value, closer, err := database.Get([]byte{table})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}
