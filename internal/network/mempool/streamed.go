package mempool

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
)

// supplyStreamedBundles gives the pool those of keys, which a slice has named, that wait in the inbox. With a backlog the proposer's
// choice differs from this root's, whose site would otherwise pull them from the proposer. See journal/saturation-on-the-cluster.md.
func (m *Mempool) supplyStreamedBundles(keys []broadcast.Key) {
	var bundles []broadcast.Bundle
	for _, key := range keys {
		items := m.inbox.items[key]
		if index := slices.IndexFunc(items, func(held *item) bool { return held.lane.source.kind != poolSource }); index >= 0 {
			bundles = append(bundles, items[index].Bundle)
		}
	}
	if len(bundles) > 0 {
		m.config.Broadcast.SupplyBundles(bundles)
	}
}
