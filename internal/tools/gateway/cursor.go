package gateway

import (
	"net/url"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// chainTag distinguishes the positions of a chain from those of its predecessors, whose heights it repeats.
type chainTag struct {
	// cursorPrefix starts every cursor.
	cursorPrefix string
	// entryPrefix, which may be empty, starts the identifier of every entry.
	entryPrefix string
}

func newChainTag(genesis *types.Genesis) chainTag {
	return chainTag{genesis.GetChainTag(), genesis.GetPositionPrefix()}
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
