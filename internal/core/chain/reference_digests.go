package chain

import "github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"

// GetReferenceChanges returns the entries that the block adds to the firms' reference logs, and the digests after it.
func (r *Result) GetReferenceChanges() (ledger.ReferenceEntries, ledger.ReferenceDigests) {
	return r.update.GetReferenceChanges()
}
