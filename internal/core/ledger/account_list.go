package ledger

import "github.com/zuvaro-exchange-union/zuvaro/types"

// FindAccountIndex returns the leaf index of the account with id. Leaves are in the order of opening, and never move.
func (l *Ledger) FindAccountIndex(id types.AccountID) (index int, isFound bool) {
	return l.accounts.findIndex(id)
}

// AppendFirmAccountIDs appends the ids of those of count leaves from index first that firm owns. It reports whether further leaves follow.
func (l *Ledger) AppendFirmAccountIDs(ids []types.AccountID, firm types.FirmID, first, count int) (_ []types.AccountID, hasMore bool) {
	records := l.accounts.records
	for index := first; index < min(first+count, len(records)); index++ {
		if records[index].firm == firm {
			ids = append(ids, records[index].id)
		}
	}
	return ids, first+count < len(records)
}
