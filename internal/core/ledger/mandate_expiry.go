package ledger

import "github.com/zuvaro-exchange-union/zuvaro/types"

// FindMandateExpiryAfter returns the earliest expiry of the mandates that are valid at blockTime, or 0. A block with that time
// charges none with an earlier one.
func (d *Directory) FindMandateExpiryAfter(blockTime types.Time) (earliest types.Time) {
	for firm := range d.Firms {
		for index := range d.Firms[firm].Mandates {
			if mandate := &d.Firms[firm].Mandates[index]; mandate.IsValidAt(blockTime) {
				earliest = GetEarlierDeadline(earliest, mandate.Expiry)
			}
		}
	}
	return earliest
}

// FindMandateExpiryAfter is that of the directory after the batches so far.
func (e *Execution) FindMandateExpiryAfter(blockTime types.Time) types.Time {
	return e.directory.FindMandateExpiryAfter(blockTime)
}
