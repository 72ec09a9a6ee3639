package ledger

import "github.com/zuvaro-exchange-union/zuvaro/types"

// maxScannedAccounts bounds the work of one ListAccounts call, during which no block commits, to about 2 ms.
const maxScannedAccounts = 1 << 20

// ListAccounts returns at most maxCount open accounts of firm, from the leaf at firstIndex on, and the index at which
// to continue, which is 0 after the last leaf. Leaves keep their index for good.
func (l *Ledger) ListAccounts(firm types.FirmID, firstIndex, maxCount int) (accounts []types.Account, nextIndex int) {
	records := l.accounts.records
	for index := firstIndex; index < len(records); index++ {
		if len(accounts) == maxCount || index-firstIndex == maxScannedAccounts {
			return accounts, index
		}
		if record := &records[index]; record.firm == firm && !record.isClosed {
			accounts = append(accounts, record.toAccount(l.directory.Assets))
		}
	}
	return accounts, 0
}
