package blackbox

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkReads checks that no read is older than an acknowledgement or a read that ended before its start,
// and that lookups agree with the acknowledgements.
func (c *checker) checkReads() {
	for _, read := range c.record.Reads {
		known := c.progress.getHeightBefore(read.Start)
		if read.ReferenceNumber == 0 {
			c.checkBalanceRead(read, known)
			continue
		}
		c.Counts["lookups"]++
		var expected Answer
		history := c.references[read.ReferenceNumber]
		if history != nil && history.execution == nil && history.isPastDeadline && read.Answer.Status == ledgermodel.Expired {
			continue
		}
		if history != nil && history.execution != nil && history.execution.Rows[history.rowIndex].Spelling == read.Spelling {
			expected = history.getAnswer()
			if final := c.getResolution(history.execution.Rows[history.rowIndex]); final.Height != 0 && (final.Height <= known || read.Answer == final) {
				if read.Answer == expected {
					c.addViolation(CurrentReads, "%s found reference %d waiting at %v, after its end %+v was final", read.Validator, read.ReferenceNumber, read.Start, final)
					continue
				}
				expected = final
			}
		}
		switch {
		case read.Answer == expected:
		case read.Answer.Height != 0:
			c.addViolation(ExactlyOnce, "%s found reference %d as %+v, its submitter got %+v", read.Validator, read.ReferenceNumber, read.Answer, expected)
		case expected.Height <= known:
			c.addViolation(CurrentReads, "%s did not find reference %d of height %d at %v, after height %d was final",
				read.Validator, read.ReferenceNumber, expected.Height, read.Start, known)
		}
	}
}

// checkBalanceRead leaves the balances to checkModel.
func (c *checker) checkBalanceRead(read Read, knownHeight types.Height) {
	c.Counts["balance_reads"]++
	if read.RequestedHeight == 0 && read.Height < knownHeight {
		c.addViolation(CurrentReads, "%s answered with height %d at %v, after height %d was final", read.Validator, read.Height, read.Start, knownHeight)
	} else if read.RequestedHeight != 0 && read.Height != read.RequestedHeight {
		c.addViolation(ModelAgreement, "%s answered with height %d, expected the requested height %d", read.Validator, read.Height, read.RequestedHeight)
	}
	if read.Owner != nil && len(read.AccountIDs) == 1 {
		account := c.accounts[read.AccountIDs[0]]
		if expected := (Owner{account.ID, c.getFirmName(account.Firm), c.record.AssetCodes[account.AssetIndex]}); *read.Owner != expected {
			c.addViolation(ModelAgreement, "%s described an account as %+v, expected %+v", read.Validator, *read.Owner, expected)
		}
	}
}

// checkUnansweredReads checks that the faulty firm and slow own nodes block no read, unless another fault adds to them.
// A watch has no timeout, so no fault excuses its failure.
func (c *checker) checkUnansweredReads() {
	if count := c.record.FaultCounts[failedWatchesCount]; count > 0 {
		c.addViolation(CompleteRecord, "%d watches of open clients ended without a final outcome", count)
	}
	faults := slices.Concat(c.record.Outages, c.record.Disruptions)
	for _, read := range c.record.Reads {
		if read.Owner != nil && !slices.ContainsFunc(faults, read.overlaps) {
			c.Counts["target_balance_reads_outside_faults"]++
		}
	}
	for _, read := range c.record.UnansweredReads {
		if c.Counts["target_reads_unanswered"]++; !slices.ContainsFunc(faults, read.overlaps) {
			c.addViolation(AvailableReads, "the read from %v to %v, outside every declared fault, failed: %s", read.Start, read.End, read.Error)
		}
	}
}
