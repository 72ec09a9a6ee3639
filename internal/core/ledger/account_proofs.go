package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ProveAccounts returns the proof, without its RemainderHash, of those accounts of ids that exist and
// whose owner isSelected accepts. Accounts that are adjacent in the tree share one range.
func (l *Ledger) ProveAccounts(ids []types.AccountID, isSelected func(types.FirmID) bool) *types.AccountsProof {
	indexes := make([]int32, len(ids))
	l.accounts.findIndexes(indexes, ids)
	indexes = slices.DeleteFunc(indexes, func(index int32) bool { return index < 0 || !isSelected(l.accounts.records[index].firm) })
	slices.Sort(indexes)
	proof := &types.AccountsProof{AccountCount: uint32(len(l.accounts.records))}
	for indexes = slices.Compact(indexes); len(indexes) > 0; {
		count := 1
		for count < len(indexes) && indexes[count] == indexes[count-1]+1 {
			count++
		}
		proof.Ranges, indexes = append(proof.Ranges, l.tree.proveRange(int(indexes[0]), count, l.directory.Assets)), indexes[count:]
	}
	return proof
}
