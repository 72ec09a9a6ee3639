package proofvectors

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// EvidenceCase is one entry of the manifest under vectors/evidence: one evidence file, or two proofs.
type EvidenceCase struct {
	Files       []string `json:"files"`
	Anchor      string   `json:"anchor"`
	Description string   `json:"description"`
	Expectation
}

// Expectation is the part of a verdict that every verifier must reproduce.
type Expectation struct {
	Verdict verify.Result `json:"verdict"`
	// The other fields are zero unless the verdict is culprits_named, fork_unattributed or double_payment.
	Class        string       `json:"class"`
	Height       types.Height `json:"height"`
	Culprits     []string     `json:"culprits"`
	CulpritPower types.Power  `json:"culprit_power"`
	// FurtherProof is set for two proofs that decide nothing, or that have different heights and name at most a third.
	FurtherProof *verify.FurtherProof `json:"further_proof,omitempty"`
}

// EvidenceManifest lists the evidence cases.
type EvidenceManifest struct {
	Version int            `json:"version"`
	Cases   []EvidenceCase `json:"cases"`
	// Audits are cases of many files.
	Audits []AuditCase `json:"audits"`
}

// Of the genesis power 60, a quorum needs 41. The two quorums share v001 to v003, with power 30.
var (
	evidencePowers = []types.Power{10, 10, 10, 10, 10, 9, 1}
	leftQuorum     = []int{0, 1, 2, 3, 6}
	rightQuorum    = []int{1, 2, 3, 4, 5}
	allNames       = []string{"v000", "v001", "v002", "v003", "v004", "v005", "v006"}
)

type evidenceGenerator struct {
	chain    *proofchain.Chain
	files    map[string][]byte
	manifest EvidenceManifest
}

// newEvidenceChain returns a chain up to height whose epochs from 1 on have validators v002 to v005,
// with powers 5 to 8. So a bit means another key there than in epoch 0.
func newEvidenceChain(height types.Height) *proofchain.Chain {
	chain := proofchain.New(newParameters(), evidencePowers...)
	chain.NextValidators = proofchain.NewValidatorSet(2, 5, 6, 7, 8)
	chain.AppendBlock()
	chain.AppendBlock(proofchain.NewOutcome("INV-1", 100))
	chain.AppendEmptyBlocks(height)
	return chain
}

// GenerateEvidence returns the content of every file under vectors/evidence by its slash-separated name.
func GenerateEvidence() map[string][]byte {
	g := &evidenceGenerator{chain: newEvidenceChain(3 * epochLength), files: map[string][]byte{}, manifest: EvidenceManifest{Version: 1}}
	g.files[GenesisName] = verify.EncodeFile(g.chain.Genesis)
	g.files[CheckpointName] = encodeCheckpoint(g.chain, 1)
	g.addNamingCases()
	g.addHonestPairs()
	g.addForkCases()
	g.addAlteredCases()
	g.addForgedSetCases()
	g.addProofPairs()
	g.addSuccessorPairs()
	g.addPaymentCases()
	g.addProtocol2Cases()
	g.addProtocol4Cases()
	g.addDeniedHandoverCases()
	g.files[ManifestName] = verify.EncodeFile(g.manifest)
	return g.files
}

func expectCulprits(class types.EvidenceClass, height types.Height, power types.Power, names ...string) Expectation {
	return Expectation{Verdict: verify.CulpritsNamed, Class: class.String(), Height: height, Culprits: names, CulpritPower: power}
}

func expectFork(class types.EvidenceClass, height types.Height) Expectation {
	return Expectation{Verdict: verify.ForkUnattributed, Class: class.String(), Height: height, Culprits: []string{}}
}

func expectFailure(result verify.Result) Expectation {
	return Expectation{Verdict: result, Culprits: []string{}}
}

func (g *evidenceGenerator) addData(expected Expectation, anchor, name, description string, contents ...[]byte) {
	entry := EvidenceCase{Anchor: anchor, Description: description, Expectation: expected}
	for index, content := range contents {
		path := string(expected.Verdict) + "/" + name + ".json"
		if len(contents) > 1 {
			path = string(expected.Verdict) + "/" + name + []string{".first", ".second"}[index] + ".json"
		}
		g.files[path], entry.Files = content, append(entry.Files, path)
	}
	g.manifest.Cases = append(g.manifest.Cases, entry)
}

func (g *evidenceGenerator) newFile(first, second verify.EvidenceSide) *verify.EvidenceFile {
	return &verify.EvidenceFile{Envelope: verify.NewEnvelope(verify.EvidenceKind, g.chain.ID), First: first, Second: second}
}

func (g *evidenceGenerator) addPair(expected Expectation, name, description string, first, second verify.EvidenceSide) {
	g.addData(expected, GenesisName, name, description, g.newFile(first, second).Encode())
}

// signOn returns statement as the validators at indexes sign it, under the set that chain has at setHeight.
func signOn(chain *proofchain.Chain, setHeight types.Height, statement types.Statement, indexes ...int) verify.EvidenceSide {
	validators := chain.Blocks[setHeight-1].Validators
	return verify.EvidenceSide{EpochProofs: chain.NewCommitFile(setHeight).EpochProofs, Statement: types.EvidenceStatement{
		SignedStatement: types.SignedStatement{Statement: statement, Aggregate: chain.Sign(statement, validators, indexes...)},
		ValidatorsHash:  validators.GetHash(),
	}}
}

func (g *evidenceGenerator) sign(statement types.Statement, indexes ...int) verify.EvidenceSide {
	return signOn(g.chain, statement.Height, statement, indexes...)
}

// getStatement returns the statement of the real block of height.
func (g *evidenceGenerator) getStatement(statementType types.StatementType, height types.Height, round types.Round) types.Statement {
	block := g.chain.Blocks[height-1]
	if statementType == types.Confirm {
		return block.Header.Context.GetConfirmStatement(&block.NextContext)
	}
	return block.Header.GetStatement(statementType, round)
}

func withOtherValue(statement types.Statement) types.Statement {
	statement.ValueHash[0] ^= 1
	return statement
}

func withOtherContext(statement types.Statement) types.Statement {
	statement.ContextHash[0] ^= 1
	return statement
}

func withParentTime(statement types.Statement, parentTime types.Time) types.Statement {
	statement.ParentTime = parentTime
	return statement
}

func (g *evidenceGenerator) addNamingCases() {
	get := g.getStatement
	prevote, precommit, confirm := get(types.Prevote, 2, 0), get(types.Precommit, 2, 0), get(types.Confirm, 2, 0)
	for _, statement := range []types.Statement{get(types.Proposal, 2, 1), prevote, precommit} {
		g.addPair(expectCulprits(types.Equivocation, 2, 10, "v001"), "double-"+statement.Type.String(), "Two values in one step.",
			g.sign(statement, 1), g.sign(withOtherValue(statement), 1))
	}
	g.addPair(expectCulprits(types.Equivocation, 2, 9, "v005"), "vote-against-certificate", "Only the signer of both is named.",
		g.sign(precommit), g.sign(withOtherValue(precommit), 5))
	g.addPair(expectCulprits(types.Lunatic, 2, 10, "v000"), "lunatic-across-steps", "Two contexts, in different types and rounds.",
		g.sign(prevote, 0), g.sign(withOtherContext(get(types.Precommit, 2, 5)), 0))
	g.addPair(expectCulprits(types.Lunatic, 2, 10, "v000"), "lunatic-before-equivocation", "One step with two contexts is lunatic: the first class that fits.",
		g.sign(prevote, 0), g.sign(withOtherContext(withOtherValue(prevote)), 0))
	g.addPair(expectCulprits(types.Lunatic, 2, 10, "v000"), "lunatic-parent-time", "One context hash with two parent times.",
		g.sign(prevote, 0), g.sign(withParentTime(precommit, precommit.ParentTime+1), 0))
	g.addPair(expectCulprits(types.Lunatic, 3, 10, "v004"), "double-confirm", "Two confirms of height 2 give two contexts for height 3.",
		g.sign(confirm, 4), g.sign(withOtherValue(confirm), 4))
	g.addPair(expectCulprits(types.Lunatic, 3, 10, "v004"), "confirm-against-next-vote", "The higher statement comes first.",
		g.sign(get(types.Prevote, 3, 0), 4), g.sign(withOtherValue(confirm), 4))
	g.addPair(expectCulprits(types.ForwardLunatic, 2, 10, "v003"), "equal-parent-times", "Equal parent times at two heights suffice.",
		g.sign(prevote, 3), g.sign(withParentTime(get(types.Prevote, 5, 0), prevote.ParentTime), 3))
	farFuture := withParentTime(prevote, prevote.ParentTime-1)
	farFuture.Height = types.MaxExactInteger
	g.addPair(expectCulprits(types.ForwardLunatic, 2, 10, "v003"), "far-future-height", "A statement may be signed under the set of another epoch than its own.",
		g.sign(prevote, 3), signOn(g.chain, 1, farFuture, 3))
	lastConfirm, nextPrevote := withOtherValue(get(types.Confirm, epochLength, 0)), get(types.Prevote, epochLength+1, 0)
	g.addPair(expectCulprits(types.Lunatic, epochLength+1, 10, "v002"), "one-key-at-two-positions",
		"v002 is bit 2 in epoch 0 and bit 0 in epoch 1. Its power is that in the lower statement's set.", g.sign(nextPrevote, 0), g.sign(lastConfirm, 0, 2))
	g.addPair(expectFailure(verify.NoConflict), "one-position-for-two-keys", "Bit 0 is v000 in epoch 0 and v002 in epoch 1.", g.sign(lastConfirm, 0), g.sign(nextPrevote, 0))

	late := get(types.Prevote, 2*epochLength+1, 0)
	lateFile := g.newFile(g.sign(late, 1), g.sign(withOtherValue(late), 1)).Encode()
	g.addData(expectCulprits(types.Equivocation, late.Height, 6, "v003"), GenesisName, "two-epochs-later", "Two epoch proofs on each side.", lateFile)
	g.addData(expectCulprits(types.Equivocation, late.Height, 6, "v003"), CheckpointName, "from-checkpoint", "The same file from a checkpoint.", lateFile)
	g.addData(expectFailure(verify.Untrusted), CheckpointName, "before-checkpoint", "The set of epoch 0 is not reachable from epoch 1.", g.newEquivocation().Encode())
}

// addHonestPairs adds pairs that an honest validator can sign, or that different validators signed.
func (g *evidenceGenerator) addHonestPairs() {
	get, expected := g.getStatement, expectFailure(verify.NoConflict)
	prevote, precommit := get(types.Prevote, 2, 0), get(types.Precommit, 2, 0)
	otherPrecommit := withOtherValue(get(types.Precommit, 2, 1))
	for _, pair := range []struct {
		name, description string
		first, second     verify.EvidenceSide
	}{
		{"same-statement", "One statement with two signer sets.", g.sign(precommit, leftQuorum...), g.sign(precommit)},
		{"different-signers", "Two values, but no key signed both.", g.sign(prevote, 0, 1), g.sign(withOtherValue(prevote), 2, 3)},
		{"prevotes-of-two-rounds", "A validator may prevote another block in a later round.", g.sign(prevote), g.sign(withOtherValue(get(types.Prevote, 2, 1)))},
		{"prevote-and-precommit", "A validator may precommit a block that it did not prevote.", g.sign(prevote), g.sign(withOtherValue(precommit))},
		{"precommits-of-two-rounds", "Single precommits for two blocks in two rounds: the validator may have unlocked.", g.sign(precommit, 0), g.sign(otherPrecommit, 0)},
		{"amnesia-with-exactly-two-thirds", "Power 40 of 60 is no commit certificate.", g.sign(precommit), g.sign(otherPrecommit, 0, 1, 2, 3)},
		{"one-block-in-two-rounds", "Two commit certificates for one block.", g.sign(precommit), g.sign(get(types.Precommit, 2, 3))},
		{"precommit-and-confirm", "A validator may confirm a block other than the one that it precommitted.", g.sign(withOtherValue(precommit)), g.sign(get(types.Confirm, 2, 0))},
		{"confirm-and-next-vote", "The confirmed context is the next one.", g.sign(get(types.Confirm, 2, 0)), g.sign(get(types.Prevote, 3, 0))},
		{"context-of-another-branch", "Disagreeing with the real chain names nobody.", g.sign(prevote, 0), g.sign(withOtherContext(get(types.Prevote, 3, 0)), 0)},
		{"time-rises-by-one", "One millisecond is enough.", g.sign(prevote), g.sign(withParentTime(get(types.Prevote, 5, 0), prevote.ParentTime+1))},
		{"amnesia-under-another-epoch", "Quorums of the set of epoch 1 are no certificates for height 2.",
			signOn(g.chain, epochLength+1, precommit), signOn(g.chain, epochLength+1, otherPrecommit)},
	} {
		g.addPair(expected, pair.name, pair.description, pair.first, pair.second)
	}
}

func (g *evidenceGenerator) addForkCases() {
	precommit := g.getStatement(types.Precommit, 2, 0)
	g.addPair(expectCulprits(types.Equivocation, 2, 30, "v001", "v002", "v003"), "fork-in-one-round", "Two commit certificates share more than a third.",
		g.sign(precommit, leftQuorum...), g.sign(withOtherValue(precommit), rightQuorum...))
	g.addPair(expectFork(types.Amnesia, 2), "amnesia", "Two commit certificates of different rounds name nobody.",
		g.sign(precommit), g.sign(withOtherValue(g.getStatement(types.Precommit, 2, 1))))

	newLink := func(child types.Header, parentSigners ...int) *verify.EvidenceFile {
		file := g.newFile(g.sign(precommit, parentSigners...), g.sign(child.GetStatement(types.Precommit, 0)))
		file.SecondContext = &child.Context
		return file
	}
	child := g.chain.Blocks[2].Header
	g.addData(expectFailure(verify.NoConflict), GenesisName, "intact-parent-link", "The child names the committed parent.", newLink(child).Encode())
	child.Context.ParentHash[0] ^= 1
	g.addData(expectFork(types.BrokenParentLink, 2), GenesisName, "broken-parent-link", "The child names another parent.", newLink(child).Encode())
	g.addData(expectFailure(verify.NoConflict), GenesisName, "broken-link-without-quorum", "The parent is not committed.", newLink(child, 0, 1).Encode())
	file := newLink(g.chain.Blocks[2].Header)
	file.SecondContext = &child.Context
	g.addData(expectFailure(verify.Invalid), GenesisName, "context-is-not-the-signed-one", "second_context does not hash to the statement's context hash.", file.Encode())
}

// addProofPairs adds cases of two commit proofs or receipts.
func (g *evidenceGenerator) addProofPairs() {
	addProofs := func(expected Expectation, name, description string, first, second *verify.ProofFile) {
		g.addData(expected, GenesisName, name, description, first.Encode(), second.Encode())
	}
	forge := func(height types.Height, round types.Round, alter func(*types.Header)) *verify.ProofFile {
		file := g.chain.NewCommitFile(height)
		alter(&file.Header)
		file.Commit = types.Certificate{Round: round, Aggregate: g.chain.Sign(file.Header.GetStatement(types.Precommit, round), g.chain.Genesis.Validators, leftQuorum...)}
		return file
	}
	realCommit, left := g.chain.NewCommitFile(2), []string{"v000", "v001", "v002", "v003", "v006"}
	alterPayload := func(header *types.Header) { header.Payload.Time++ }
	addProofs(expectCulprits(types.Equivocation, 2, 41, left...), "commits-of-one-round", "Two blocks in round 0.", realCommit, forge(2, 0, alterPayload))
	addProofs(expectFork(types.Amnesia, 2), "commits-of-two-rounds", "Two blocks in rounds 0 and 1.", realCommit, forge(2, 1, alterPayload))
	addProofs(expectCulprits(types.Lunatic, 2, 41, left...), "commit-with-false-state", "A lie about state cannot hide as amnesia.",
		realCommit, forge(2, 1, func(header *types.Header) { header.Context.StateRoot[0] ^= 1 }))
	addProofs(expectCulprits(types.ForwardLunatic, 2, 41, left...), "commit-ahead-with-old-time", "Height 5 does not have a later parent time than height 2.",
		forge(5, 0, func(header *types.Header) { header.Context.ParentTime = realCommit.Header.Context.ParentTime }), realCommit)
	addProofs(withFurtherProof(expectFork(types.BrokenParentLink, 2), 2, 3), "commit-with-other-parent", "Commits alone do not attribute a broken link.",
		forge(3, 0, func(header *types.Header) { header.Context.ParentHash[0] ^= 1 }), realCommit)
	addProofs(withFurtherProof(expectFailure(verify.NoConflict), 2, 2*epochLength+1), "commits-of-one-chain", "Two heights of one chain.", realCommit, g.chain.NewCommitFile(2*epochLength+1))
	tampered := g.chain.NewCommitFile(2)
	alterPayload(&tampered.Header)
	addProofs(expectFailure(verify.Invalid), "commit-without-signatures", "The second header is not the signed one.", realCommit, tampered)

	branch := proofchain.New(newParameters(), evidencePowers...)
	branch.NextValidators = proofchain.NewValidatorSet(20, 1, 1, 1)
	branch.AppendBlock()
	branch.AppendBlock(proofchain.NewOutcome("INV-1", 999))
	branch.AppendEmptyBlocks(2*epochLength + 1)
	otherReceipt := branch.NewReceiptFile(2, 0)
	otherReceipt.Commit = types.Certificate{Round: 1, Aggregate: branch.Sign(otherReceipt.Header.GetStatement(types.Precommit, 1), branch.Genesis.Validators)}
	addProofs(expectCulprits(types.Lunatic, 3, 60, allNames...), "receipts-after-amnesia", "The commits are amnesia, but the confirms name their signers.",
		g.chain.NewReceiptFile(2, 0), otherReceipt)
	addProofs(expectCulprits(types.Lunatic, 3, 60, allNames...), "forged-receipt-and-next-commit", "A receipt with other results beside the real commit of the next height.",
		otherReceipt, g.chain.NewCommitFile(3))
	lastReceipt := newEvidenceChain(epochLength - 1)
	lastReceipt.AppendBlock(proofchain.NewOutcome("INV-2", 5))
	acrossHandover := lastReceipt.NewReceiptFile(epochLength, 0)
	acrossHandover.Receipt.Confirm = g.chain.Sign(acrossHandover.GetStatements()[1].Statement, g.chain.Genesis.Validators, leftQuorum...)
	addProofs(withFurtherProof(expectCulprits(types.Lunatic, epochLength+1, 20, "v002", "v003"), epochLength, epochLength+1), "receipt-before-a-handover",
		"Only the keys of both sets signed the two heights.", acrossHandover, g.chain.NewCommitFile(epochLength+1))
	lastReceipt.AppendBlock()
	withSuccessor := lastReceipt.NewReceiptFile(epochLength, 0)
	next := lastReceipt.NewCommitFile(epochLength + 1)
	withSuccessor.EpochProofs, withSuccessor.Receipt.Confirm = next.EpochProofs, types.Aggregate{}
	withSuccessor.Receipt.Successor = &verify.Successor{Payload: next.Header.Payload, Commit: next.Commit}
	withSuccessor.Version = withSuccessor.GetRequiredVersion()
	otherResults := lastReceipt.NewReceiptFile(epochLength, 0)
	otherResults.Receipt.NextContext.StateRoot[0] ^= 1
	otherResults.Receipt.Confirm = g.chain.Sign(otherResults.GetStatements()[1].Statement, g.chain.Genesis.Validators, leftQuorum...)
	addProofs(withFurtherProof(expectCulprits(types.Lunatic, epochLength+1, 20, "v002", "v003"), epochLength, epochLength+1), "successor-before-a-handover",
		"Two receipts of one block, of which one has the next set's commit.", otherResults, withSuccessor)
	addProofs(expectCulprits(types.Lunatic, epochLength-2, 60, allNames...), "forged-validator-set", "The branches share no later key, but a real set signed both cutoff headers.",
		branch.NewCommitFile(2*epochLength+1), g.chain.NewCommitFile(2*epochLength+1))
}

// newEquivocation returns valid evidence against v001 and v002.
func (g *evidenceGenerator) newEquivocation() *verify.EvidenceFile {
	prevote := g.getStatement(types.Prevote, 2, 0)
	return g.newFile(g.sign(prevote, 0, 1, 2), g.sign(withOtherValue(prevote), 1, 2))
}

func cloneValidators(set *types.ValidatorSet) []types.Validator {
	return slices.Clone(set.GetValidators())
}
