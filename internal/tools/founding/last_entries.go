package founding

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// LastEntry is an entry that a successor's balances include, but that the feed of the exported chain may never deliver.
type LastEntry struct {
	types.Entry
	Position types.Position
	Time     types.Time
	// Owner has the entry's account.
	Owner types.FirmID
}

// VisitLastEntries passes to visit, in the order of a feed, the entries from findFirstUnconfirmedHeight up to the height of snapshot.
// A feed waits for the confirm certificate of each block with entries, and a chain without a quorum collects none. The export
// cannot discard such a block, because a lost node may have collected the certificate and acknowledged it.
func (n *StoppedNode) VisitLastEntries(snapshot *chain.Snapshot, visit func(*LastEntry)) error {
	var owners map[types.AccountID]types.FirmID
	for height := n.findFirstUnconfirmedHeight(snapshot); height <= snapshot.GetHeight(); height++ {
		committed, results, err := n.readResults(height)
		if err != nil {
			return fmt.Errorf("list the entries of block %d: %w", height, err)
		}
		for index, outcome := range results.GetOutcomes() {
			for entry := range outcome.GetEntries() {
				if owners == nil {
					owners = mapOwners(snapshot)
				}
				visit(&LastEntry{entry, types.Position{Height: height, Index: uint32(index)}, committed.Block.Header.Payload.Time, owners[entry.Account]})
			}
		}
	}
	return nil
}

// findFirstUnconfirmedHeight returns the lowest height whose confirm certificate the node lacks, but at most the height of snapshot,
// whose certificate is in no exported block. Below the reference window, the next height's commit stands in for it.
func (n *StoppedNode) findFirstUnconfirmedHeight(snapshot *chain.Snapshot) types.Height {
	last, window := snapshot.GetHeight(), types.Height(snapshot.GetDirectory().Parameters.ReferenceWindow)
	for height := max(last-min(last, window), n.log.GetPrunedHeight()+1); height < last; height++ {
		if confirm, _ := n.log.ReadConfirm(height); confirm == nil { // An unreadable certificate is missing too.
			return height
		}
	}
	return last
}

func mapOwners(snapshot *chain.Snapshot) map[types.AccountID]types.FirmID {
	accounts := snapshot.GetAccounts()
	owners := make(map[types.AccountID]types.FirmID, len(accounts))
	for index := range accounts {
		owners[accounts[index].ID] = accounts[index].Firm
	}
	return owners
}
