package proofvectors

import (
	"bytes"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// The epochs of a chain whose proofs skip epochs. It moves to protocol 2 in epoch 0.
const (
	handoverEpoch  = 3
	handoverHeight = (handoverEpoch+1)*epochLength - 2
	finalEpoch     = 7
	finalHeight    = finalEpoch*epochLength + 1
)

// newHandoverChains returns a chain whose cutoff of handoverEpoch fixes nextValidators, and a branch that the genesis
// set signs without that handover. protocol4Height is 0, or their first height with a version 4 context.
func newHandoverChains(powers []types.Power, nextValidators *types.ValidatorSet, protocol4Height types.Height) (chain, retired *proofchain.Chain) {
	chain = newUpgradedChain(powers)
	chain.Protocol4Height = protocol4Height
	chain.AppendEmptyBlocks(handoverEpoch * epochLength)
	retired, chain.NextValidators = chain.Clone(), nextValidators
	for index, branch := range []*proofchain.Chain{chain, retired} {
		branch.AppendEmptyBlocks(finalHeight - 1)
		branch.AppendBlock(proofchain.NewOutcome([]string{"INV-2", "INV-3"}[index], 100))
	}
	return chain, retired
}

// selectEpochProofs keeps only the proofs of epochs in file, which has one for each epoch.
func selectEpochProofs(file *verify.ProofFile, epochs ...int) *verify.ProofFile {
	var selected []*types.EpochProof
	for _, epoch := range epochs {
		selected = append(selected, file.EpochProofs[epoch])
	}
	file.EpochProofs = selected
	return file
}

func (g *generator) addSkippedEpochCases() {
	genesisSet := g.chain.Genesis.Validators.GetValidators()
	inserted := []types.InsertedValidator{{Index: 0, Validator: proofchain.NewValidator(8, 3)}, {Index: 3, Validator: proofchain.NewValidator(3, 5)}}
	nextSet, _ := types.NewValidatorSet([]types.Validator{inserted[0].Validator, genesisSet[0], genesisSet[2], inserted[1].Validator})
	chain, retired := newHandoverChains(genesisPowers, nextSet, 0)
	newFile := func() *verify.ProofFile {
		file := selectEpochProofs(chain.NewReceiptFile(finalHeight, 0), 0, handoverEpoch, finalEpoch-1)
		handover := file.EpochProofs[1]
		handover.NextValidators, handover.ValidatorChanges = nil, &types.ValidatorChanges{Removed: []uint16{1, 3}, Inserted: slices.Clone(inserted)}
		return file
	}
	g.addFile(verify.Valid, "skip-epochs", "Three proofs cover seven epochs. The handover adds, removes and reweights a validator.", newFile())
	g.addFile(verify.Valid, "skip-epochs-with-whole-set", "A proof that skips epochs can hold next_validators.",
		selectEpochProofs(chain.NewReceiptFile(finalHeight, 0), 0, handoverEpoch, finalEpoch-1))
	g.addFile(verify.Valid, "skip-epochs-by-retired-set", "A retired quorum can deny its handover. Beside a real proof, that names it.",
		selectEpochProofs(retired.NewReceiptFile(finalHeight, 0), 0, finalEpoch-1))
	g.addFile(verify.Untrusted, "skip-a-handover", "The last cutoff states that its set took effect after the known epoch.",
		selectEpochProofs(chain.NewReceiptFile(finalHeight, 0), 0, finalEpoch-1))
	g.addFile(verify.Untrusted, "skip-a-version-1-epoch", "No context covers a cutoff of version 1.",
		selectEpochProofs(chain.NewReceiptFile(finalHeight, 0), handoverEpoch, finalEpoch-1))
	getChanges := func(file *verify.ProofFile) *types.ValidatorChanges { return file.EpochProofs[1].ValidatorChanges }
	g.addAlterations(verify.Invalid, newFile,
		alteration{"changes-altered-power", "The derived set is not the certified one.", func(f *verify.ProofFile) { getChanges(f).Inserted[0].Validator.Power++ }},
		alteration{"changes-removed-out-of-order", "Indexes ascend.", func(f *verify.ProofFile) { slices.Reverse(getChanges(f).Removed) }},
		alteration{"changes-inserted-out-of-order", "Indexes ascend.", func(f *verify.ProofFile) { slices.Reverse(getChanges(f).Inserted) }},
		alteration{"changes-removed-beyond-set", "The set has no index 4.", func(f *verify.ProofFile) { getChanges(f).Removed = []uint16{1, 3, 4} }},
		alteration{"changes-inserted-beyond-set", "The next set has no index 4.", func(f *verify.ProofFile) { getChanges(f).Inserted[1].Index++ }},
		alteration{"changes-with-whole-set", "A proof has one of the two forms.", func(f *verify.ProofFile) { f.EpochProofs[1].NextValidators = nextSet }},
		alteration{"changes-in-version-1", "Only a version 2 header has validator_changes.", func(f *verify.ProofFile) {
			f.EpochProofs[0].ValidatorChanges = &types.ValidatorChanges{Removed: []uint16{}, Inserted: []types.InsertedValidator{}}
		}},
		alteration{"skip-with-altered-epoch", "The context hash covers validators_epoch.", func(f *verify.ProofFile) { f.EpochProofs[2].Header.Context.ValidatorsEpoch-- }},
		alteration{"handover-names-next-set-as-own", "A quorum signed a handover that its context does not show.", func(f *verify.ProofFile) {
			handover := f.EpochProofs[1]
			handover.Header.Context.ValidatorsHash = nextSet.GetHash()
			handover.Commit = chain.SignCommit(&handover.Header, chain.Genesis.Validators)
		}},
	)
	g.addData(verify.Invalid, GenesisName, "validators-epoch-in-version-1", "No signature covers that member of a version 1 context.",
		bytes.Replace(chain.NewCommitFile(1).Encode(), []byte(`"height":`), []byte(`"validators_epoch": 1, "height":`), 1))
}

// addSecondHandoverAudit audits the retired set's receipt at forgedPath beside a proof from after two handovers.
func (g *evidenceGenerator) addSecondHandoverAudit(forgedPath string) {
	const secondEpoch, realPath = handoverEpoch + 1, "payments/commit-after-two-handovers.json"
	chain := newUpgradedChain(evidencePowers)
	var forks []ExpectedFork
	for epoch := handoverEpoch; epoch <= secondEpoch; epoch++ {
		chain.AppendEmptyBlocks(types.Height(epoch * epochLength))
		chain.NextValidators = proofchain.NewValidatorSet(20+10*(epoch-handoverEpoch), 1, 1, 1)
		forks = append(forks, ExpectedFork{types.Height((epoch+1)*epochLength - 2), types.Lunatic.String(), []string{realPath, forgedPath}})
	}
	chain.AppendEmptyBlocks((secondEpoch+1)*epochLength + 1)
	g.files[realPath] = selectEpochProofs(chain.NewCommitFile(chain.GetHeight()), 0, handoverEpoch, secondEpoch).Encode()
	g.manifest.Audits = append(g.manifest.Audits, AuditCase{
		Description: "A cutoff denies two handovers. Only the first shares its signers.", Files: []string{realPath, forgedPath},
		AuditExpectation: AuditExpectation{DisputedCount: 1, Forks: forks},
	})
}

func (g *evidenceGenerator) addDeniedHandoverCases() {
	const deniedHeight = finalEpoch*epochLength - 2
	chain, retired := newHandoverChains(evidencePowers, proofchain.NewValidatorSet(20, 1, 1, 1), 0)
	realFile := selectEpochProofs(chain.NewReceiptFile(finalHeight, 0), 0, handoverEpoch, finalEpoch-1)
	forgedFile := selectEpochProofs(retired.NewReceiptFile(finalHeight, 0), 0, finalEpoch-1)
	expected := expectCulprits(types.Lunatic, handoverHeight, 60, allNames...)
	g.addData(expected, GenesisName, "receipt-of-a-retired-set", "The receipts share no signer, but the retired set signed the handover and its denial.",
		realFile.Encode(), forgedFile.Encode())
	pair := g.manifest.Cases[len(g.manifest.Cases)-1].Files
	between := "payments/commit-after-the-handover.json"
	g.files[between] = selectEpochProofs(chain.NewCommitFile(handoverHeight+epochLength), 0, handoverEpoch).Encode()
	g.manifest.Audits = append(g.manifest.Audits, AuditCase{
		Description: "A proven height lies between a handover and its denial.", Files: []string{between, pair[1]},
		AuditExpectation: AuditExpectation{DisputedCount: 1, Forks: []ExpectedFork{{handoverHeight, types.Lunatic.String(), []string{between, pair[1]}}}},
	})
	g.addSecondHandoverAudit(pair[1])

	addPair := func(expected Expectation, name, description string, branch *proofchain.Chain, firstType types.StatementType, first, second types.Height) {
		firstHeader, secondHeader := &chain.Blocks[first-1].Header, &branch.Blocks[second-1].Header
		file := g.newFile(signOn(chain, 1, firstHeader.GetStatement(firstType, 0), 1, 2), signOn(chain, 1, secondHeader.GetStatement(types.Precommit, 0), 2, 3))
		file.Version, file.FirstContext, file.SecondContext = 2, &firstHeader.Context, &secondHeader.Context
		if expected.Verdict == verify.Invalid {
			file.FirstContext = &retired.Blocks[first-1].Header.Context
		}
		g.addData(expected, GenesisName, name, description, file.Encode())
	}
	noConflict := expectFailure(verify.NoConflict)
	addPair(expectCulprits(types.Lunatic, handoverHeight, 10, "v002"), "denied-handover", "A later cutoff states that the set did not change.", retired, types.Precommit, handoverHeight, deniedHeight)
	addPair(expectFailure(verify.Invalid), "first-context-is-not-the-signed-one", "first_context has another hash.", retired, types.Precommit, handoverHeight, deniedHeight)
	addPair(noConflict, "acknowledged-handover", "The later cutoff states the epoch after the handover.", chain, types.Precommit, handoverHeight, deniedHeight)
	addPair(noConflict, "skipped-cutoff-without-handover", "The earlier cutoff keeps the set.", retired, types.Precommit, handoverHeight-epochLength, deniedHeight)
	addPair(noConflict, "handover-in-a-prevote", "Only precommits are evidence of a denied handover.", retired, types.Prevote, handoverHeight, deniedHeight)
	addPair(noConflict, "denial-outside-a-cutoff", "Only cutoffs are evidence of a denied handover.", retired, types.Precommit, handoverHeight, deniedHeight+1)
}
