package proofvectors

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// newSuccessorReceipt returns the receipt of the first outcome of height, with the next height's commit for its confirm certificate.
func newSuccessorReceipt(chain *proofchain.Chain, height types.Height) *verify.ProofFile {
	file, next := chain.NewReceiptFile(height, 0), chain.NewCommitFile(height+1)
	file.Receipt.Confirm, file.Receipt.Successor = types.Aggregate{}, &verify.Successor{Payload: next.Header.Payload, Commit: next.Commit}
	file.EpochProofs, file.Version = next.EpochProofs, file.GetRequiredVersion()
	return file
}

func (g *generator) addSuccessorCases() {
	g.addFile(verify.Valid, "successor-receipt", "The next height's commit stands in for the confirm certificate.", newSuccessorReceipt(g.chain, firstHeight))

	chain := proofchain.New(newParameters(), genesisPowers...)
	chain.NextValidators = proofchain.NewValidatorSet(20, 5, 5, 5)
	chain.AppendEmptyBlocks(epochLength - 1)
	block := chain.AppendBlock(newOutcomes()...)
	next := chain.AppendBlock()
	newFile := func() *verify.ProofFile { return newSuccessorReceipt(chain, epochLength) }
	g.addFile(verify.Valid, "successor-of-next-set", "An epoch's last block, whose successor the next set signed.", newFile())
	g.addAlterations(verify.Invalid, newFile,
		alteration{"successor-exactly-two-thirds", "The successor's commit has power 10 of 15.", func(f *verify.ProofFile) {
			f.Receipt.Successor.Commit = chain.SignCommit(&next.Header, next.Validators, 0, 1)
		}},
		alteration{"successor-is-polka", "The quorum prevoted the successor.", func(f *verify.ProofFile) {
			f.Receipt.Successor.Commit.Aggregate = chain.Sign(next.Header.GetStatement(types.Prevote, 0), next.Validators)
		}},
		alteration{"successor-of-former-set", "The block's own set signed the next epoch's first height.", func(f *verify.ProofFile) {
			f.Receipt.Successor.Commit = chain.SignCommit(&next.Header, block.Validators)
		}},
		alteration{"successor-with-other-context", "The next context differs from the signed one.", func(f *verify.ProofFile) { f.Receipt.NextContext.StateRoot[0] ^= 1 }},
		alteration{"successor-of-uncommitted-block", "Only the successor's commit has a quorum.", func(f *verify.ProofFile) {
			f.Commit = chain.SignCommit(&f.Header, block.Validators, 0, 1)
		}},
		alteration{"successor-and-confirm", "A receipt has only one of the two.", func(f *verify.ProofFile) { f.Receipt.Confirm = block.Confirm }},
		alteration{"neither-successor-nor-confirm", "Nothing certifies the next context.", func(f *verify.ProofFile) { f.Receipt.Successor, f.Version = nil, 1 }},
		alteration{"successor-in-version-2-file", "A successor needs a file of version 3.", func(f *verify.ProofFile) { f.Version = 2 }},
	)
	g.addAlterations(verify.Untrusted, newFile,
		alteration{"successor-without-epoch-proof", "The set of the successor's epoch is unknown.", func(f *verify.ProofFile) { f.EpochProofs = f.EpochProofs[:0] }})
}

func (g *evidenceGenerator) addSuccessorPairs() {
	genuine, forged := g.chain.NewReceiptFile(2, 0), newSuccessorReceipt(g.chain, 2)
	g.addData(expectFailure(verify.NoConflict), GenesisName, "receipts-of-both-forms", "One outcome, with a confirm certificate and with a successor.",
		genuine.Encode(), forged.Encode())

	forged.Receipt.NextContext.StateRoot[0] ^= 1
	forged.Receipt.Successor.Commit = g.chain.SignCommit(&forged.GetConfirmation().GetLastCommit().Header, g.chain.Genesis.Validators, leftQuorum...)
	culprits := expectCulprits(types.Lunatic, 3, 41, "v000", "v001", "v002", "v003", "v006")
	g.addData(culprits, GenesisName, "successor-against-confirm", "The successor has another context than the confirmed one.", genuine.Encode(), forged.Encode())
	g.addData(culprits, GenesisName, "successor-against-successor", "Two successors of one block have different contexts.",
		newSuccessorReceipt(g.chain, 2).Encode(), forged.Encode())
	pair := g.manifest.Cases[len(g.manifest.Cases)-1].Files
	g.manifest.Audits = append(g.manifest.Audits, AuditCase{
		Description: "Two contexts of height 3 dispute the results of height 2.", Files: pair,
		AuditExpectation: AuditExpectation{DisputedCount: 2, Forks: []ExpectedFork{{3, types.Lunatic.String(), pair}}, DoublePayments: [][]string{pair}},
	})
}
