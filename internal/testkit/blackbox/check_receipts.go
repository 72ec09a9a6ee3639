package blackbox

import (
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// checkReceipts verifies the kept receipts with the genesis alone, and checks that they form one chain.
func (c *checker) checkReceipts() {
	contextHashes := map[types.Height]types.Hash{}
	for _, receipt := range c.record.Receipts {
		submission := c.record.Submissions[receipt.SubmissionIndex]
		number := submission.Rows[receipt.RowIndex].ReferenceNumber
		file, err := c.record.decodeReceipt(receipt.File, submission, receipt.RowIndex)
		if err != nil {
			c.addViolation(ValidReceipts, "the receipt of reference %d is invalid: %v", number, err)
			continue
		}
		verdict := verify.CheckProofs(c.anchor, receipt.File)
		if verdict.Result != verify.Valid || !c.isQuorum(min(verdict.Block.CommitPower, verdict.Block.ConfirmPower)) {
			c.addViolation(ValidReceipts, "the receipt of reference %d has no valid quorum certificates: %+v", number, verdict)
			continue
		}
		for _, context := range []*types.Context{&file.Header.Context, &file.Receipt.NextContext} {
			if known, isKnown := contextHashes[context.Height]; isKnown && known != context.GetHash() {
				c.addViolation(OneOrder, "two receipts give different contexts for height %d", context.Height)
			}
			contextHashes[context.Height] = context.GetHash()
		}
		c.heights[file.GetHeight()].nextContextHash = file.Receipt.NextContext.GetHash()
	}
	for height, acknowledged := range c.heights {
		if acknowledged.nextContextHash == (types.Hash{}) {
			c.addViolation(ValidReceipts, "height %d was acknowledged without a valid receipt", height)
		}
	}
	if expected := c.Counts["acknowledged_rows"]; c.record.CheckedReceiptCount != expected {
		c.addViolation(ValidReceipts, "%d receipts for %d acknowledged rows", c.record.CheckedReceiptCount, expected)
	}
}
