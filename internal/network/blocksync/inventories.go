package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// While a log is incomplete, each peer is asked once in minInventoryInterval, or in inventorySpacing for each peer if that is longer.
	minInventoryInterval = time.Second
	inventorySpacing     = 50 * time.Millisecond
	// maxInventoryRequests are sent in one poll.
	maxInventoryRequests = 16
	// maxInventoryEntries holds both logs of every possible firm.
	maxInventoryEntries = 2 << 16
	maxInventoryBytes   = 48 * maxInventoryEntries
)

// inventoryEntry is a peer's unproven claim to hold a reference log from its start up to digest.Length.
type inventoryEntry struct {
	log referencelog.ID
	// digest has a hash only with isFinal, which says that the log is a complete legacy log.
	digest  referencelog.Digest
	isFinal bool
}

// inventory is what one peer has claimed of the logs that this node lacks.
type inventory struct {
	entries     map[referencelog.ID]inventoryEntry
	refreshTime time.Duration
	isRequested bool
}

func (p *peer) claimsShard(key objectKey) bool {
	return p.inventory.entries[key.log].digest.Length >= key.end
}

// inventorySync learns which peers hold which reference logs, and the digests of the legacy logs, to which no state commits.
type inventorySync struct {
	*services
	barrier *readBarrier
	logs    ReferenceLogs
	// isAnchoring is set while anchorLegacyLogs waits for the read barrier.
	isAnchoring bool
}

// listIncompleteLogs returns the logs that have a gap or lack a digest.
func (i *inventorySync) listIncompleteLogs() map[referencelog.ID]bool {
	logs := map[referencelog.ID]bool{}
	for _, gap := range i.logs.ListGaps() {
		logs[gap.Log] = true
	}
	for _, firm := range i.logs.ListUnanchoredFirms() {
		logs[referencelog.ID{Firm: firm, IsLegacy: true}] = true
	}
	return logs
}

func (i *inventorySync) refreshInventories() {
	if len(i.listIncompleteLogs()) == 0 {
		return
	}
	i.peers.refreshPeers()
	now, requestCount := i.config.Loop.GetMonotonicTime(), 0
	for _, source := range i.peers.list {
		if state := &source.inventory; requestCount < maxInventoryRequests && !state.isRequested && now >= max(state.refreshTime, source.backoffEnd) && i.config.Network.IsConnected(source.id) {
			state.isRequested, state.refreshTime = true, now+max(minInventoryInterval, inventorySpacing*time.Duration(len(i.peers.list)))
			i.fetchInventory(source)
			requestCount++
		}
	}
}

// fetchInventory records no failure for a timeout, because a peer of an earlier release never answers.
func (i *inventorySync) fetchInventory(source *peer) {
	key := objectKey{kind: inventoryObject}
	i.downloads.startBackgroundDownload(source, key, maxInventoryBytes, func(chunks [][]byte, err error) {
		if err != nil {
			source.inventory.isRequested = false
			return
		}
		entries := map[referencelog.ID]inventoryEntry{}
		i.config.Loop.RunInBackground(func() {
			var listed []inventoryEntry
			listed, err = codec.Decode(slices.Concat(chunks...), readInventory)
			isIncomplete := i.listIncompleteLogs()
			for _, entry := range listed {
				if isIncomplete[entry.log] {
					entries[entry.log] = entry
				}
			}
		}, func() {
			if source.inventory.entries, source.inventory.isRequested = entries, false; err != nil {
				i.downloads.reportFailure(source, key, err)
			}
			i.anchorLegacyLogs()
		})
	})
}

// anchorLegacyLogs passes on the trusted digests. A node that is behind would ask a validator set whose keys may be retired
// and sold, so it passes the read barrier first.
func (i *inventorySync) anchorLegacyLogs() {
	if i.isAnchoring || !slices.ContainsFunc(i.logs.ListUnanchoredFirms(), func(firm types.FirmID) bool {
		_, isTrusted := i.findTrustedDigest(i.config.GetView(), firm)
		return isTrusted
	}) {
		return
	}
	i.isAnchoring = true
	i.barrier.addWaiter(&barrierWaiter{done: func(types.Height) {
		i.isAnchoring = false
		for _, firm := range i.logs.ListUnanchoredFirms() {
			if digest, isTrusted := i.findTrustedDigest(i.config.GetView(), firm); isTrusted {
				i.logs.SetLegacyDigest(firm, digest)
			}
		}
	}})
}

// findTrustedDigest returns the digest of the firm's legacy log that a validator of this node's own firm claims, or that firms
// with over a third of the power claim. If two digests qualify, neither is trusted, and the log is built from the blocks.
func (i *inventorySync) findTrustedDigest(view *schedule.View, firm types.FirmID) (trusted referencelog.Digest, isTrusted bool) {
	validators := view.Validators
	ownFirm, firmPowers := "", map[string]types.Power{}
	claimants := map[referencelog.Digest]map[string]bool{}
	for index := range validators.GetCount() {
		validator := validators.GetValidator(index)
		if view.Excluded.Contains(index) {
			continue
		}
		if firmPowers[validator.Firm] += validator.Power; validator.NodeKey == i.config.Self {
			ownFirm = validator.Firm
		} else if source := i.peers.byID[validator.NodeKey]; source != nil {
			if entry := source.inventory.entries[referencelog.ID{Firm: firm, IsLegacy: true}]; entry.isFinal {
				if claimants[entry.digest] == nil {
					claimants[entry.digest] = map[string]bool{}
				}
				claimants[entry.digest][validator.Firm] = true
			}
		}
	}
	trustedCount := 0
	for digest, firms := range claimants {
		var power types.Power
		for name := range firms {
			power += firmPowers[name]
		}
		if firms[ownFirm] || 3*power > validators.GetTotalPower() {
			trusted, trustedCount = digest, trustedCount+1
		}
	}
	return trusted, trustedCount == 1
}

// encodeInventory returns the inventoryObject. It is safe for concurrent use.
func encodeInventory(logs ReferenceLogs) []byte {
	var entries []inventoryEntry
	for _, status := range logs.ListLogs() {
		entry := inventoryEntry{log: status.Log, digest: referencelog.Digest{Length: status.Length}}
		if digest, isComplete := logs.GetLegacyDigest(status.Log.Firm); isComplete && status.Log.IsLegacy {
			entry.digest, entry.isFinal = digest, true
		}
		entries = append(entries, entry)
	}
	return codec.AppendList(nil, entries, func(entry *inventoryEntry, buffer []byte) []byte {
		return codec.AppendBool(entry.digest.AppendTo(entry.log.AppendTo(buffer)), entry.isFinal)
	})
}

func readInventory(reader *codec.Reader) []inventoryEntry {
	return codec.ReadList(reader, maxInventoryEntries, func(reader *codec.Reader) inventoryEntry {
		return inventoryEntry{log: referencelog.ReadID(reader), digest: referencelog.ReadDigest(reader), isFinal: reader.ReadBool()}
	})
}
