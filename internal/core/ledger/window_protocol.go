package ledger

import (
	"encoding/binary"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// getProtocolMarker returns the first key of the entries of a height, from Protocol2 on. It tells them from those of
// an earlier protocol, which stay in the window for its length after an upgrade.
func getProtocolMarker(protocol types.ProtocolVersion, height types.Height) (key windowKey) {
	binary.BigEndian.PutUint64(key[:], uint64(height))
	copy(key[8:], "window/")
	key[len(key)-1] = '0' + byte(min(protocol, types.Protocol3)) // Protocol4 has the keys of Protocol3.
	return key
}

func (h *heightEntries) getProtocol() types.ProtocolVersion {
	protocol := types.Protocol3
	for protocol > types.Protocol1 && !h.entries.hasKeyAt(0, new(getProtocolMarker(protocol, h.height))) {
		protocol--
	}
	return protocol
}

func (w *referenceWindow) hasProtocol1Keys() bool {
	return len(w.heights) > 0 && w.heights[0].getProtocol() == types.Protocol1
}

// GetLastOutdatedHeight returns the highest height with entries in the window whose protocol is Protocol1, or
// earlier than that of the next block, or 0. Up to that height, FindReferences and execution miss lookalikes.
func (l *Ledger) GetLastOutdatedHeight() types.Height {
	heights, protocol := l.window.heights, min(max(l.directory.Protocol, types.Protocol2), types.Protocol3)
	if len(heights) == 0 || heights[0].getProtocol() >= protocol {
		return 0
	}
	count := sort.Search(len(heights), func(index int) bool { return heights[index].getProtocol() >= protocol })
	return heights[count-1].height
}
