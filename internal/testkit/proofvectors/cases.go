package proofvectors

import (
	"bytes"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func (g *generator) newFirstCommit() *verify.ProofFile { return g.chain.NewCommitFile(firstHeight) }

func (g *generator) newFirstReceipt() *verify.ProofFile {
	return g.chain.NewReceiptFile(firstHeight, failedIndex)
}

func (g *generator) addValidCases() {
	chain := g.chain
	g.addFile(verify.Valid, "commit", "A commit proof in the genesis epoch.", g.newFirstCommit())
	g.addFile(verify.Valid, "commit-last-height-of-epoch", "The last height of epoch 0 still belongs to the genesis set.", chain.NewCommitFile(epochLength))
	g.addFile(verify.Valid, "commit-first-height-of-epoch", "The first height of epoch 1 belongs to the new set.", chain.NewCommitFile(epochLength+1))
	g.addAlterations(verify.Valid, g.newFirstCommit, alteration{"commit-smallest-quorum", "Power 21 of 30, in round 7.", func(file *verify.ProofFile) {
		file.Commit = types.Certificate{Round: 7, Aggregate: chain.Sign(file.Header.GetStatement(types.Precommit, 7), chain.Genesis.Validators, 0, 1, 3)}
	}})
	for _, receipt := range []struct {
		name, description string
		height            types.Height
		index             int
	}{
		{"receipt-settled", "A settled transfer at the first leaf.", firstHeight, settledIndex},
		{"receipt-insufficient-funds", "A valid receipt of a transfer that failed.", firstHeight, failedIndex},
		{"receipt-group-row", "The second row of an atomic group.", firstHeight, groupIndex + 1},
		{"receipt-extreme-values", "The largest account and amount, and a reference beyond ASCII.", firstHeight, extremeIndex},
		{"receipt-action", "An action.", firstHeight, actionIndex},
		{"receipt-credit", "A mint at the last of 7 leaves, which moves up a level without a sibling.", firstHeight, creditIndex},
		{"receipt-only-outcome", "A tree of one leaf has an empty proof.", singleHeight, 0},
		{"receipt-after-three-epochs", "Three epoch proofs: a new set, an unchanged set, a new set.", lastHeight, settledIndex},
	} {
		g.addFile(verify.Valid, receipt.name, receipt.description, chain.NewReceiptFile(receipt.height, receipt.index))
	}
	file := chain.NewReceiptFile(lastHeight, settledIndex)
	g.addData(verify.Valid, CheckpointName, "checkpoint-skips-earlier-proofs", "Epoch proofs before the checkpoint are skipped.", file.Encode())
	file.EpochProofs = file.EpochProofs[checkpointEpoch:]
	g.addData(verify.Valid, CheckpointName, "checkpoint-short-chain", "The epoch proofs start at the checkpoint.", file.Encode())
	g.addFile(verify.Untrusted, "short-chain-from-genesis", "The same file does not reach back to the genesis.", file)
	g.addData(verify.Untrusted, CheckpointName, "height-before-checkpoint", "The height lies before the checkpoint's epoch.", g.newFirstCommit().Encode())
}

func (g *generator) addCertificateCases() {
	chain, validators := g.chain, g.chain.Genesis.Validators
	otherChain := proofchain.New(newPinnedParameters(), genesisPowers...)
	g.addAlterations(verify.Invalid, g.newFirstCommit,
		alteration{"commit-exactly-two-thirds", "Power 20 of 30 is not a quorum.", func(f *verify.ProofFile) { f.Commit = chain.SignCommit(&f.Header, validators, 0, 1) }},
		alteration{"commit-most-validators-little-power", "Three of four validators hold power 18 of 30.", func(f *verify.ProofFile) {
			f.Commit = chain.SignCommit(&f.Header, validators, 1, 2, 3)
		}},
		alteration{"commit-bitmap-adds-signer", "The bitmap lists a validator that did not sign.", func(f *verify.ProofFile) {
			f.Commit.Signature = chain.SignCommit(&f.Header, validators, 0, 1, 2).Signature
		}},
		alteration{"commit-bitmap-omits-signer", "The bitmap omits a validator that signed.", func(f *verify.ProofFile) { f.Commit.Signers = types.NewBitmap(4, 0, 1, 2) }},
		alteration{"commit-bit-beyond-set", "Bit 4 is set in a set of 4.", func(f *verify.ProofFile) { f.Commit.Signers = types.Bitmap{0x1f} }},
		alteration{"commit-bitmap-too-long", "The bitmap has a trailing zero byte.", func(f *verify.ProofFile) { f.Commit.Signers = types.Bitmap{0x0f, 0} }},
		alteration{"commit-no-signers", "No signer, and the point at infinity.", func(f *verify.ProofFile) {
			f.Commit.Aggregate = types.Aggregate{Signers: types.Bitmap{0}, Signature: crypto.BLSSignature{0x40}}
		}},
		alteration{"commit-signature-at-infinity", "The signature is the point at infinity.", func(f *verify.ProofFile) { f.Commit.Signature = crypto.BLSSignature{0x40} }},
		alteration{"commit-signature-off-curve", "The signature is not on the curve.", func(f *verify.ProofFile) { f.Commit.Signature[95] ^= 1 }},
		alteration{"commit-signature-outside-subgroup", "The signature is the point (0, 2), of order 3.", func(f *verify.ProofFile) { f.Commit.Signature = crypto.BLSSignature{95: 2} }},
		alteration{"commit-repeated-signer", "Validator 0's signature is added twice.", func(f *verify.ProofFile) {
			f.Commit.Signature, _ = crypto.AggregateBLS([]crypto.BLSSignature{f.Commit.Signature, chain.SignCommit(&f.Header, validators, 0).Signature})
		}},
		alteration{"commit-is-polka", "The quorum signed a prevote.", func(f *verify.ProofFile) {
			f.Commit.Aggregate = chain.Sign(f.Header.GetStatement(types.Prevote, 0), validators)
		}},
		alteration{"commit-signed-for-other-chain", "The same keys signed under another chain id.", func(f *verify.ProofFile) { f.Commit = otherChain.SignCommit(&f.Header, validators) }},
		alteration{"commit-altered-round", "The round differs from the signed one.", func(f *verify.ProofFile) { f.Commit.Round++ }},
		alteration{"commit-altered-height", "The height differs from the signed one.", func(f *verify.ProofFile) { f.Header.Context.Height++ }},
		alteration{"commit-altered-state-root", "The context differs from the signed one.", func(f *verify.ProofFile) { f.Header.Context.StateRoot[0] ^= 1 }},
		alteration{"commit-altered-time", "The payload differs from the signed one.", func(f *verify.ProofFile) { f.Header.Payload.Time++ }},
		alteration{"commit-height-zero", "A quorum signed height 0.", func(f *verify.ProofFile) {
			f.Header.Context.Height = 0
			f.Commit = chain.SignCommit(&f.Header, validators)
		}},
	)
	otherChain.AppendBlock()
	g.addFile(verify.Untrusted, "other-chain", "A valid proof of another chain.", otherChain.NewCommitFile(1))
	g.addAlterations(verify.Untrusted, g.newFirstCommit, alteration{"self-certified-set", "The header names a foreign set, which signed it.", func(f *verify.ProofFile) {
		foreignSet := proofchain.NewValidatorSet(10, 1, 1, 1, 1)
		f.Header.Context.ValidatorsHash = foreignSet.GetHash()
		f.Commit = chain.SignCommit(&f.Header, foreignSet)
	}})
}

func (g *generator) addReceiptCases() {
	chain, validators := g.chain, g.chain.Genesis.Validators
	signConfirm := func(f *verify.ProofFile, indexes ...int) {
		f.Receipt.Confirm = chain.Sign(f.Header.Context.GetConfirmStatement(&f.Receipt.NextContext), validators, indexes...)
	}
	g.addAlterations(verify.Invalid, g.newFirstReceipt,
		alteration{"receipt-altered-status", "A failed transfer is shown as settled.", func(f *verify.ProofFile) { f.Receipt.Outcome.Status = types.StatusSettled }},
		alteration{"receipt-altered-amount", "The amount differs from the leaf's.", func(f *verify.ProofFile) { f.Receipt.Outcome.Transfer.Amount++ }},
		alteration{"receipt-altered-credit", "The credit account differs from the leaf's.", func(f *verify.ProofFile) { f.Receipt.Outcome.Transfer.Credit++ }},
		alteration{"receipt-altered-decimals", "The asset's decimals differ from the leaf's.", func(f *verify.ProofFile) { f.Receipt.Outcome.Transfer.Asset, _ = types.NewAsset("USD", 0) }},
		alteration{"receipt-altered-reference", "The reference differs from the leaf's.", func(f *verify.ProofFile) { f.Receipt.Outcome.Transfer.Reference += " " }},
		alteration{"receipt-altered-firm", "The firm differs from the leaf's.", func(f *verify.ProofFile) { f.Receipt.Outcome.Firm++ }},
		alteration{"receipt-altered-index", "The index is the sibling's.", func(f *verify.ProofFile) { f.Receipt.Index ^= 1 }},
		alteration{"receipt-index-beyond-tree", "The index has an extra high bit.", func(f *verify.ProofFile) { f.Receipt.Index += 8 }},
		alteration{"receipt-altered-outcome-count", "The path fits 8 leaves too, but the root commits to 7.", func(f *verify.ProofFile) { f.Receipt.OutcomeCount++ }},
		alteration{"receipt-proof-too-long", "The Merkle proof has an unused hash.", func(f *verify.ProofFile) { f.Receipt.Proof = append(f.Receipt.Proof, types.Hash{}) }},
		alteration{"receipt-proof-too-short", "The Merkle proof lacks its last hash.", func(f *verify.ProofFile) { f.Receipt.Proof = f.Receipt.Proof[:2] }},
		alteration{"receipt-proof-reversed", "The Merkle proof runs from the root down.", func(f *verify.ProofFile) { slices.Reverse(f.Receipt.Proof) }},
		alteration{"receipt-confirm-exactly-two-thirds", "The confirm certificate has power 20 of 30.", func(f *verify.ProofFile) { signConfirm(f, 0, 1) }},
		alteration{"receipt-commit-without-quorum", "Only the confirm certificate has a quorum.", func(f *verify.ProofFile) { f.Commit = chain.SignCommit(&f.Header, validators, 0, 1) }},
		alteration{"receipt-confirm-is-commit", "The commit certificate stands in for the confirm.", func(f *verify.ProofFile) { f.Receipt.Confirm = f.Commit.Aggregate }},
		alteration{"receipt-swapped-signatures", "The two signatures are swapped, so their sum is unchanged.", func(f *verify.ProofFile) {
			f.Commit.Signature, f.Receipt.Confirm.Signature = f.Receipt.Confirm.Signature, f.Commit.Signature
		}},
		alteration{"receipt-unconfirmed-results", "The outcome is under a results root that nobody confirmed.", func(f *verify.ProofFile) {
			f.Receipt.Outcome.Status, f.Receipt.Index, f.Receipt.OutcomeCount, f.Receipt.Proof = types.StatusSettled, 0, 1, []types.Hash{}
			f.Receipt.NextContext.ResultsRoot = crypto.NewMerkleTree([]types.Hash{f.Receipt.Outcome.GetHash()}).GetRoot()
		}},
		alteration{"receipt-next-context-of-other-block", "A quorum confirmed a context with another parent.", func(f *verify.ProofFile) {
			f.Receipt.NextContext.ParentHash[0] ^= 1
			signConfirm(f)
		}},
		alteration{"receipt-next-context-skips-height", "A quorum confirmed a context two heights on.", func(f *verify.ProofFile) {
			f.Receipt.NextContext.Height++
			signConfirm(f)
		}},
		alteration{"receipt-next-context-other-time", "A quorum confirmed a parent time that is not the block's.", func(f *verify.ProofFile) {
			f.Receipt.NextContext.ParentTime++
			signConfirm(f)
		}},
		alteration{"receipt-kind-without-receipt", "The kind is receipt, but the member is missing.", func(f *verify.ProofFile) { f.Receipt = nil }},
		alteration{"commit-kind-with-receipt", "The kind is commit, but a receipt is present.", func(f *verify.ProofFile) { f.Kind = verify.CommitKind }},
	)
	file := chain.NewReceiptFile(firstHeight, actionIndex)
	file.Receipt.Outcome.Transfer = newOutcomes()[settledIndex].Transfer
	g.addFile(verify.Invalid, "receipt-action-with-transfer", "An action's leaf does not cover the added transfer.", file)
}

// newCommitUnderSet returns the commit proof of an epoch 1 height on a branch whose quorum certified
// the genesis set with one more validator, changed by alter. The genesis validators alone sign it.
func newCommitUnderSet(alter func(*types.Validator)) *verify.ProofFile {
	branch, added := proofchain.New(newParameters(), genesisPowers...), proofchain.NewValidator(9, 1)
	alter(&added)
	branch.NextValidators, _ = types.NewValidatorSet(append(slices.Clone(branch.Genesis.Validators.GetValidators()), added))
	branch.AppendEmptyBlocks(middleHeight)
	file := branch.NewCommitFile(middleHeight)
	file.Commit = branch.SignCommit(&file.Header, branch.NextValidators, 0, 1, 2, 3)
	return file
}

func (g *generator) addEpochCases() {
	chain := g.chain
	newMiddleCommit := func() *verify.ProofFile { return chain.NewCommitFile(middleHeight) }
	newLastCommit := func() *verify.ProofFile { return chain.NewCommitFile(lastHeight) }
	g.addAlterations(verify.Untrusted, newLastCommit,
		alteration{"epoch-last-proof-missing", "The epoch proofs end one epoch early.", func(f *verify.ProofFile) { f.EpochProofs = f.EpochProofs[:2] }},
		alteration{"epoch-skipped", "The proof of an epoch with an unchanged set is left out.", func(f *verify.ProofFile) { f.EpochProofs = slices.Delete(f.EpochProofs, 1, 2) }},
	)
	g.addAlterations(verify.Invalid, newMiddleCommit,
		alteration{"epoch-proof-repeated", "One epoch proof appears twice.", func(f *verify.ProofFile) { f.EpochProofs = append(f.EpochProofs, f.EpochProofs[0]) }},
		alteration{"epoch-proof-not-at-cutoff", "The header after the cutoff names the same set, but is not the cutoff.", func(f *verify.ProofFile) {
			later := chain.Blocks[f.EpochProofs[0].Header.Context.Height]
			f.EpochProofs[0].Header, f.EpochProofs[0].Commit = later.Header, later.Commit
		}},
		alteration{"epoch-proof-without-quorum", "The cutoff header has power 20 of 30.", func(f *verify.ProofFile) {
			f.EpochProofs[0].Commit = chain.SignCommit(&f.EpochProofs[0].Header, chain.Genesis.Validators, 0, 1)
		}},
		alteration{"epoch-proof-signed-by-next-set", "The new set certified itself.", func(f *verify.ProofFile) {
			f.EpochProofs[0].Commit = chain.SignCommit(&f.EpochProofs[0].Header, f.EpochProofs[0].NextValidators)
		}},
		alteration{"epoch-altered-power", "A power differs from the set that the cutoff names.", func(f *verify.ProofFile) {
			f.EpochProofs[0].NextValidators = proofchain.NewValidatorSet(2, 5, 6, 8)
		}},
		alteration{"epoch-changed-set-omitted", "The set changes, but the proof omits it.", func(f *verify.ProofFile) { f.EpochProofs[0].NextValidators = nil }},
		alteration{"epoch-commit-by-previous-set", "The genesis set signed a height of epoch 1.", func(f *verify.ProofFile) {
			f.Commit = chain.SignCommit(&f.Header, chain.Genesis.Validators)
		}},
	)
	g.addFile(verify.Valid, "epoch-added-validator", "The control for the cases of invalid keys.", newCommitUnderSet(func(*types.Validator) {}))
	g.addFile(verify.Invalid, "epoch-key-without-possession", "A quorum certified a key with another key's proof of possession.",
		newCommitUnderSet(func(v *types.Validator) { v.PublicKey = proofchain.NewValidator(10, 1).PublicKey }))
	g.addFile(verify.Invalid, "epoch-key-at-infinity", "A quorum certified a key and a proof of possession at infinity.",
		newCommitUnderSet(func(v *types.Validator) {
			v.PublicKey, v.ProofOfPossession = crypto.BLSPublicKey{0xc0}, crypto.BLSSignature{0x40}
		}))
	g.addFile(verify.Invalid, "epoch-key-outside-subgroup", "A quorum certified the curve point with x = 2, which is outside the subgroup.",
		newCommitUnderSet(func(v *types.Validator) { v.PublicKey = crypto.BLSPublicKey{0: 0x80, 95: 2} }))
}

func (g *generator) addSyntaxCases() {
	data := g.newFirstReceipt().Encode()
	for _, edit := range []struct{ name, description, original, replacement string }{
		{"json-future-version", "Only a file with a version 2 context has version 2.", `"version": 1`, `"version": 2`},
		{"json-unknown-member", "No signature covers an extra member.", `"version": 1,`, `"version": 1, "note": "paid",`},
		{"json-repeated-member", "Parsers disagree on which status counts.", `"status":`, `"status": "settled", "status":`},
		{"json-member-in-other-case", "Member names are case-sensitive.", `"status":`, `"Status":`},
		{"json-missing-member", "A member with the value 0 is still required.", `"round": 0,`, ``},
		{"json-null-member", "No value is null.", `"epoch_proofs": []`, `"epoch_proofs": null`},
		{"json-amount-as-number", "Amounts are strings.", `"999999999"`, `999999999`},
		{"json-amount-with-leading-zero", "Decimal strings have no leading zero.", `"999999999"`, `"0999999999"`},
		{"json-integer-with-fraction", "Integers have no fraction or exponent.", `"round": 0`, `"round": 0.0`},
		{"json-upper-case-hexadecimal", "Hexadecimal is lower-case.", `"0f"`, `"0F"`},
	} {
		g.addData(verify.Invalid, GenesisName, edit.name, edit.description, bytes.Replace(data, []byte(edit.original), []byte(edit.replacement), 1))
	}
	g.addData(verify.Invalid, GenesisName, "json-trailing-data", "A second value follows the file.", slices.Concat(data, []byte("{}\n")))
	g.addData(verify.Invalid, GenesisName, "json-truncated", "The file ends early.", data[:len(data)/2])
}
