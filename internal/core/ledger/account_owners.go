package ledger

import "github.com/zuvaro-exchange-union/zuvaro/types"

// FindOwners sets owners[i] to the types.FirmID of the account with ids[i], or to -1 if there is none.
func (l *Ledger) FindOwners(owners []int32, ids []types.AccountID) {
	l.accounts.findIndexes(owners, ids)
	for offset, index := range owners[:len(ids)] {
		if index >= 0 {
			owners[offset] = int32(l.accounts.records[index].firm)
		}
	}
}
