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
		file, err := c.record.decodeReceipt(receipt, submission)
		if err != nil {
			c.addViolation(ValidReceipts, "the receipt of reference %d is invalid: %v", number, err)
			continue
		}
		verdict := verify.CheckProofs(c.anchor, receipt.File)
		validators := c.findValidators(file)
		if verdict.Result != verify.Valid || validators == nil || !isQuorumOf(validators, min(verdict.Block.CommitPower, verdict.Block.ConfirmPower)) {
			c.addViolation(ValidReceipts, "the receipt of reference %d has no valid quorum certificates: %+v", number, verdict)
			continue
		}
		for _, context := range []*types.Context{&file.Header.Context, &file.Receipt.NextContext} {
			if known, isKnown := contextHashes[context.Height]; isKnown && known != context.GetHash() {
				c.addViolation(OneOrder, "two receipts give different contexts for height %d", context.Height)
			}
			contextHashes[context.Height] = context.GetHash()
		}
		acknowledged := c.heights[file.GetHeight()]
		acknowledged.nextContextHash, acknowledged.validators = file.Receipt.NextContext.GetHash(), validators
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

// findValidators returns the validator set that file derives from the genesis for its height, or nil.
func (c *checker) findValidators(file *verify.ProofFile) *types.ValidatorSet {
	hash := file.Header.Context.ValidatorsHash
	if c.validatorSets[hash] == nil {
		if lightClient, err := file.Verify(c.anchor); err == nil {
			c.validatorSets[hash], _ = lightClient.GetValidators(file.GetHeight()) // The result is nil after an error.
			c.Counts["validator_sets"]++
		}
	}
	return c.validatorSets[hash]
}
