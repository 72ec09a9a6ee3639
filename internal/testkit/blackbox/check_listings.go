package blackbox

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkListings compares each statement and feed with the acknowledged transfers of its range.
func (c *checker) checkListings() {
	for _, listing := range c.record.Listings {
		c.Counts["listings"]++
		c.Counts["listed_entries"] += len(listing.Entries)
		expected := c.listEntries(listing)
		if len(c.unseenCounts) > 0 {
			isBeyondModel := func(entry ListedEntry) bool { return entry.Height >= c.modelEndHeight }
			expected, listing.Entries = slices.DeleteFunc(expected, isBeyondModel), slices.DeleteFunc(slices.Clone(listing.Entries), isBeyondModel)
		}
		if !slices.Equal(listing.Entries, expected) {
			index := 0
			for index < min(len(expected), len(listing.Entries)) && expected[index] == listing.Entries[index] {
				index++
			}
			c.addViolation(CompleteListings, "the listing of firm %d at %v has %+v from entry %d on, expected %+v", listing.Firm, listing.Start,
				listing.Entries[index:min(index+1, len(listing.Entries))], index, expected[index:min(index+1, len(expected))])
		}
		omitted := listing
		omitted.From, omitted.Until = listing.Until, types.Position{Height: c.progress.getHeightBefore(listing.Start) + 1}
		if listing.IsCurrent && len(c.listEntries(omitted)) > 0 {
			c.addViolation(CurrentReads, "the listing of firm %d at %v ends at %+v, before an acknowledged entry", listing.Firm, listing.Start, listing.Until)
		}
	}
}

// listEntries returns the entries that listing must have.
func (c *checker) listEntries(listing Listing) (entries []ListedEntry) {
	firstIndex, _ := slices.BinarySearchFunc(c.executions, listing.From, func(execution *Submission, from types.Position) int {
		return execution.Answers[len(execution.Answers)-1].Compare(from)
	})
	for _, execution := range c.executions[firstIndex:] {
		for index, row := range execution.Rows {
			answer := execution.Answers[index]
			if answer.Compare(listing.Until) >= 0 {
				return entries
			}
			if answer.Status != client.StatusSettled || answer.Compare(listing.From) < 0 {
				continue
			}
			for side, ids := range [2][2]types.AccountID{{row.Debit, row.Credit}, {row.Credit, row.Debit}} {
				if c.accounts[ids[0]].Firm == listing.Firm && (!listing.IsStatement || listing.AccountID == ids[0]) {
					entries = append(entries, ListedEntry{
						Position: answer.Position, Account: ids[0], Counterparty: ids[1], IsDebit: side == 0, Amount: row.Amount,
						AssetCode: c.record.AssetCodes[row.AssetIndex], Firm: c.getFirmName(row.Firm), Reference: c.record.getReference(row),
					})
				}
			}
		}
	}
	return entries
}

func (c *checker) getFirmName(id types.FirmID) string {
	if int(id) >= len(c.genesis.Firms) {
		return ""
	}
	return c.genesis.Firms[id].Name
}
