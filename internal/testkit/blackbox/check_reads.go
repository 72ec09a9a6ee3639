package blackbox

import "github.com/zuvaro-exchange-union/zuvaro/types"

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
		if history != nil && history.execution != nil && history.execution.Rows[history.rowIndex].Spelling == read.Spelling {
			expected = history.getAnswer()
		}
		switch {
		case read.Answer == expected:
		case history != nil && history.isUnresolved && c.unseenCounts[read.Answer.Height] > 0:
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
