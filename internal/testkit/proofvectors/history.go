package proofvectors

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// addHistoryCases adds the cases of a checkpoint that pins a block. The genesis set retired in epoch 0, and signs another branch.
func (g *generator) addHistoryCases() {
	const anchorName, pinnedHeight = "checkpoint-with-history.json", 2*epochLength + 3
	chain := proofchain.New(newParameters(), genesisPowers...)
	chain.UpgradeHeight, chain.Protocol4Height = upgradeHeight, protocol4Height
	retired := chain.Clone()
	chain.NextValidators = proofchain.NewValidatorSet(20, 1, 1, 1)
	for chain.GetHeight() <= pinnedHeight {
		chain.AppendBlock(proofchain.NewOutcome("INV-1", 100))
		retired.AppendBlock(proofchain.NewOutcome("INV-1", 100_000_000))
	}
	g.files[anchorName] = chain.NewCheckpoint(pinnedHeight, 2, 3, 2*epochLength+1).Encode()
	addCase := func(verdict verify.Result, name, description string, file *verify.ProofFile) {
		g.addData(verdict, anchorName, "history-"+name, description, file.Encode())
	}
	addCase(verify.Valid, "receipt", "The checkpoint lists the block after the receipt's.", chain.NewReceiptFile(2, 0))
	addCase(verify.Valid, "commit", "The checkpoint lists the block.", chain.NewCommitFile(3))
	addCase(verify.Valid, "successor", "The last block before the checkpoint's epoch.", newSuccessorReceipt(chain, 2*epochLength))
	addCase(verify.Valid, "parent-of-pinned-block", "The pinned block holds the receipt's next context.", chain.NewReceiptFile(pinnedHeight-1, 0))
	addCase(verify.Valid, "later-receipt", "A later height needs only the pinned set.", chain.NewReceiptFile(pinnedHeight+1, 0))
	addCase(verify.Untrusted, "lacks-next-block", "The hash of a block does not cover its results.", chain.NewReceiptFile(3, 0))
	addCase(verify.Untrusted, "has-another-block", "The retired set signed another block of its own epoch.", retired.NewReceiptFile(2, 0))
	addCase(verify.Untrusted, "later-receipt-of-retired-set", "The retired set denies its handover.", retired.NewReceiptFile(pinnedHeight+1, 0))

	commit := chain.NewCommitFile(3)
	commit.Header.Payload.Time++
	commit.Commit = chain.SignCommit(&commit.Header, chain.Genesis.Validators)
	addCase(verify.Untrusted, "has-another-payload", "The retired set signed another payload for the real context.", commit)

	file := chain.NewReceiptFile(2, 0)
	file.Receipt.Outcome.Transfer.Amount++
	file.Receipt.NextContext.ResultsRoot = crypto.NewMerkleTree([]types.Hash{file.Receipt.Outcome.GetHash()}).GetRoot()
	file.Receipt.Confirm = chain.Sign(file.GetStatements()[1].Statement, chain.Genesis.Validators)
	addCase(verify.Untrusted, "has-other-results", "The retired set confirmed other results of the real block.", file)
	g.addFile(verify.Valid, "results-by-retired-set", "The genesis alone cannot refute them.", file)

	file = chain.NewReceiptFile(2, 0)
	file.Commit = chain.SignCommit(&file.Header, chain.Genesis.Validators, 0)
	addCase(verify.Invalid, "receipt-without-quorum", "The certificates of an ancestor are checked too.", file)
}
