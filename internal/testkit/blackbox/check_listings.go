package blackbox

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkListings compares each statement and feed with the acknowledged transfers of its range.
func (c *checker) checkListings() {
	for _, listing := range c.record.Listings {
		c.Counts["listings"]++
		c.Counts["listed_entries"] += len(listing.Entries)
		if expected := c.listEntries(listing); !slices.Equal(listing.Entries, expected) {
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
		if execution.Answers[0].Compare(listing.Until) >= 0 {
			break
		}
		for index, row := range execution.Rows {
			entries = c.appendEntries(entries, listing, positionedOutcome{execution.Answers[index].Position, ledgermodel.Outcome{
				Transfer: c.record.getTransfer(row), Firm: uint16(row.Firm), Reference: c.record.getReference(row), Status: execution.Answers[index].Status,
			}})
		}
	}
	for _, outcome := range c.laterOutcomes {
		entries = c.appendEntries(entries, listing, outcome)
	}
	slices.SortStableFunc(entries, func(a, b ListedEntry) int { return a.Compare(b.Position) })
	return entries
}

// appendEntries appends the debit and the credit of outcome, if they belong in listing.
func (c *checker) appendEntries(entries []ListedEntry, listing Listing, outcome positionedOutcome) []ListedEntry {
	if outcome.Status != client.StatusSettled || outcome.Compare(listing.From) < 0 || outcome.Compare(listing.Until) >= 0 {
		return entries
	}
	debit, credit := types.AccountID(outcome.Debit), types.AccountID(outcome.Credit)
	for side, ids := range [2][2]types.AccountID{{debit, credit}, {credit, debit}} {
		if c.accounts[ids[0]].Firm == listing.Firm && (!listing.IsStatement || listing.AccountID == ids[0]) {
			entries = append(entries, ListedEntry{
				Position: outcome.Position, Account: ids[0], Counterparty: ids[1], IsDebit: side == 0, Amount: types.Amount(outcome.Amount),
				AssetCode: outcome.Asset, Firm: c.getFirmName(types.FirmID(outcome.Firm)), Reference: outcome.Reference,
			})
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
