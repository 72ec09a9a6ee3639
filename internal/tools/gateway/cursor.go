package gateway

import (
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// chainTagLength hexadecimal digits of the chain id, and a position, fit in the 35 characters of NtryRef.
const chainTagLength = 8

// chainTag distinguishes the positions of a chain from those of its predecessors, whose heights it repeats.
type chainTag struct {
	// cursorPrefix starts every cursor.
	cursorPrefix string
	// entryPrefix starts the identifier of every entry. It is empty on a first chain, and on a successor of protocol 4
	// or earlier, whose entries a back office may have booked without it.
	entryPrefix string
}

func newChainTag(genesis *types.Genesis) chainTag {
	tag := chainTag{cursorPrefix: genesis.GetChainID().String()[:chainTagLength] + ":"}
	if genesis.Version > uint8(types.Protocol4) && slices.ContainsFunc(genesis.Firms, func(firm types.GenesisFirm) bool { return firm.Inherited != nil }) {
		tag.entryPrefix = tag.cursorPrefix
	}
	return tag
}

func (t chainTag) formatCursor(position types.Position) string {
	return t.cursorPrefix + iso20022.FormatPosition(position)
}

// parseCursor also accepts a stored cursor without a prefix, on a chain whose entries have none.
func (t chainTag) parseCursor(query url.Values) (types.Position, error) {
	if !query.Has("cursor") {
		return types.Position{}, nil
	}
	text, hasPrefix := strings.CutPrefix(query.Get("cursor"), t.cursorPrefix)
	heightText, indexText, _ := strings.Cut(text, ":")
	height, heightErr := strconv.ParseUint(heightText, 10, 53)
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	if heightErr != nil || indexErr != nil || height == 0 || (!hasPrefix && t.entryPrefix != "") {
		return types.Position{}, newBadRequestError(
			"cursor is %.40q, expected the header Zuvaro-Next-Cursor of the previous answer of this chain; on a successor chain, start without a cursor", query.Get("cursor"))
	}
	return types.Position{Height: types.Height(height), Index: uint32(index)}, nil
}
