package proofvectors

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// AuditCase is a list of files under GenesisName, with the part of their report that every verifier must reproduce.
type AuditCase struct {
	Description string   `json:"description"`
	Files       []string `json:"files"`
	AuditExpectation
}

// AuditExpectation summarizes a verify.AuditReport.
type AuditExpectation struct {
	SettledCount  int `json:"settled_count"`
	DisputedCount int `json:"disputed_count,omitempty"`
	// Copies has the file of each copy, and DoublePayments the files of the payments of each double payment.
	Copies         []string       `json:"copies,omitempty"`
	Forks          []ExpectedFork `json:"forks,omitempty"`
	DoublePayments [][]string     `json:"double_payments,omitempty"`
}

// ExpectedFork summarizes a verify.Fork.
type ExpectedFork struct {
	Height           types.Height `json:"height"`
	Class            string       `json:"class"`
	ConflictingFiles []string     `json:"conflicting_files"`
}

func withFurtherProof(expected Expectation, height, branchHeight types.Height) Expectation {
	if expected.Verdict == verify.NoConflict {
		expected.Verdict = verify.Undetermined
	}
	expected.FurtherProof = &verify.FurtherProof{Height: height, BranchHeight: branchHeight}
	return expected
}

func expectDoublePayment(height types.Height) Expectation {
	return Expectation{Verdict: verify.DoublePaid, Class: verify.DoublePaymentClass, Height: height, Culprits: []string{}}
}

func newLeg(reference string, groupIndex uint16) types.Outcome {
	leg := proofchain.NewOutcome(reference, 10)
	leg.GroupSize, leg.GroupIndex = 2, groupIndex
	return leg
}

func newMint(reference string) types.Outcome {
	mint := proofchain.NewOutcome(reference, 500)
	mint.Kind, mint.Transfer.Debit = types.CreditOutcome, 0
	return mint
}

// addPaymentFiles adds the proofs of a branch that repeats references, and returns their paths by name. It shares
// heights 1 and 2 with the generator's chain, on which INV-1 settles at height 2.
func (g *evidenceGenerator) addPaymentFiles() map[string]string {
	paths := map[string]string{}
	addFile := func(name string, file *verify.ProofFile) {
		paths[name] = "payments/" + name + ".json"
		g.files[paths[name]] = file.Encode()
	}
	payment := proofchain.NewOutcome("INV-1", 100)
	refused, ofOtherFirm, waiting := payment, payment, payment
	refused.Status, ofOtherFirm.Firm, waiting.Status = types.StatusDuplicateReference, 1, types.StatusWaiting
	posting := types.Outcome{Kind: types.ActionOutcome, Status: types.StatusSettled, Action: &types.ActionSummary{Reference: "trade-1"}}

	branch := newEvidenceChain(2)
	addFile("paid-at-2", branch.NewReceiptFile(2, 0))
	g.files["payments/paid-at-2-copy.json"] = append([]byte("\uFEFF"), g.files[paths["paid-at-2"]]...)
	paths["paid-at-2-copy"] = "payments/paid-at-2-copy.json"
	type namedOutcome struct {
		name    string
		outcome types.Outcome
	}
	for _, block := range [][]namedOutcome{
		{{"paid-at-3", payment}, {"posted-at-3", posting}, {"minted-at-3", newMint("mint-1")}, {"minted-at-3-by-same-action", newMint("mint-1")}},
		{{"refused-at-4", refused}, {"other-firm-paid-at-4", ofOtherFirm}, {"first-leg-at-4", newLeg("trade-1", 0)}, {"second-leg-at-4", newLeg("trade-1", 1)}},
		{{"paid-at-5", payment}, {"other-leg-at-5", newLeg("INV-2", 0)}, {"paid-as-leg-at-5", newLeg("INV-1", 1)}, {"minted-at-5", newMint("mint-1")}},
		{
			{"cycle-debit-at-6", newCycleLeg(2, 0)}, {"cycle-credit-at-6", newCycleLeg(2, 1)}, {"other-cycle-debit-at-6", newCycleLeg(2, 0)},
			{"waiting-at-6", waiting}, {"paid-at-6", payment}, {"trade-at-6", newTradeEnd()}, {"other-trade-at-6", newTradeEnd()},
		},
	} {
		var outcomes []types.Outcome
		for _, entry := range block {
			outcomes = append(outcomes, entry.outcome)
		}
		branch.AppendBlock(outcomes...)
		for index, entry := range block {
			addFile(entry.name, branch.NewReceiptFile(branch.GetHeight(), index))
		}
	}
	precommit, otherPrecommit := branch.Blocks[2].Header.GetStatement(types.Precommit, 0), g.getStatement(types.Precommit, 3, 0)
	for name, signers := range map[string][]int{"fork-at-3": nil, "vote-against-commit-at-3": {0}} {
		paths[name] = "payments/" + name + ".json"
		g.files[paths[name]] = g.newFile(g.sign(precommit, signers...), g.sign(otherPrecommit)).Encode()
	}
	addFile("other-branch-commit-at-4", g.chain.NewCommitFile(4))
	addFile("other-branch-commit-at-7", g.chain.NewCommitFile(epochLength+1))
	return paths
}

// addPaymentCases adds pairs and longer lists of proofs that repeat a reference.
func (g *evidenceGenerator) addPaymentCases() {
	pathByName := g.addPaymentFiles()
	getPaths := func(names ...string) (paths []string) {
		for _, name := range names {
			paths = append(paths, pathByName[name])
		}
		return paths
	}
	addPair := func(expected Expectation, description string, names ...string) {
		g.manifest.Cases = append(g.manifest.Cases, EvidenceCase{Files: getPaths(names...), Anchor: GenesisName, Description: description, Expectation: expected})
	}
	noConflict := expectFailure(verify.NoConflict)
	addPair(withFurtherProof(expectDoublePayment(2), 2, 5), "One reference settles at two heights.", "paid-at-2", "paid-at-5")
	addPair(expectDoublePayment(2), "Adjacent heights need no further proof.", "paid-at-3", "paid-at-2")
	addPair(expectDoublePayment(5), "One reference settles alone and as a leg in one block.", "paid-at-5", "paid-as-leg-at-5")
	addPair(withFurtherProof(expectDoublePayment(3), 3, 5), "One reference mints at two heights.", "minted-at-3", "minted-at-5")
	addPair(noConflict, "Two files of one outcome.", "paid-at-2-copy", "paid-at-2")
	addPair(withFurtherProof(noConflict, 2, 4), "A refused attempt moves no money.", "refused-at-4", "paid-at-2")
	addPair(withFurtherProof(noConflict, 2, 4), "Each firm has its own references.", "other-firm-paid-at-4", "paid-at-2")
	addPair(noConflict, "The legs of a pending group share the poster's reference.", "first-leg-at-4", "second-leg-at-4")
	addPair(noConflict, "The posting of a group moves no money.", "posted-at-3", "first-leg-at-4")
	addPair(noConflict, "One action can have several credits.", "minted-at-3-by-same-action", "minted-at-3")
	addPair(noConflict, "The positions of a cycle share the house's reference.", "cycle-debit-at-6", "cycle-credit-at-6")
	addPair(expectDoublePayment(6), "Two cycles of one block have one reference.", "cycle-credit-at-6", "other-cycle-debit-at-6")
	addPair(noConflict, "A row waits, and then settles.", "waiting-at-6", "paid-at-6")
	addPair(expectDoublePayment(6), "One trade reference settles twice.", "trade-at-6", "other-trade-at-6")

	addAudit := func(expected AuditExpectation, description string, paths ...string) {
		g.manifest.Audits = append(g.manifest.Audits, AuditCase{Description: description, Files: paths, AuditExpectation: expected})
	}
	expectForks := func(settledCount, disputedCount int, forks ...ExpectedFork) AuditExpectation {
		return AuditExpectation{SettledCount: settledCount, DisputedCount: disputedCount, Forks: forks}
	}
	lunatic := types.Lunatic.String()
	addAudit(AuditExpectation{SettledCount: 4, Copies: getPaths("paid-at-2-copy")}, "One branch, with a copy that has other bytes.",
		getPaths("paid-at-2", "first-leg-at-4", "paid-at-2-copy", "posted-at-3", "refused-at-4", "second-leg-at-4", "other-firm-paid-at-4")...)
	addAudit(AuditExpectation{SettledCount: 5, DoublePayments: [][]string{getPaths("paid-at-2", "paid-at-3", "paid-at-5"), getPaths("minted-at-3", "minted-at-5")}},
		"Two double payments.", getPaths("paid-at-5", "minted-at-3", "paid-at-2", "minted-at-5", "paid-at-3")...)
	nextHeight := getPaths("posted-at-3", "minted-at-3", "other-branch-commit-at-4")
	addAudit(expectForks(1, 2, ExpectedFork{3, lunatic, nextHeight}), "Two receipts of one block, and the next height of another branch.",
		append(getPaths("paid-at-2"), nextHeight...)...)
	atCutoff := getPaths("first-leg-at-4", "other-branch-commit-at-7")
	addAudit(expectForks(0, 1, ExpectedFork{4, lunatic, atCutoff}), "A receipt contradicts an epoch proof of the other file.", atCutoff...)
	oldTime := []string{"culprits_named/commit-ahead-with-old-time.first.json", "culprits_named/commit-ahead-with-old-time.second.json"}
	addAudit(expectForks(0, 0, ExpectedFork{2, types.ForwardLunatic.String(), oldTime}), "Time does not rise from height 2 to height 5.", oldTime...)
	brokenLink := []string{"fork_unattributed/commit-with-other-parent.first.json", "fork_unattributed/commit-with-other-parent.second.json"}
	addAudit(expectForks(0, 0, ExpectedFork{2, types.BrokenParentLink.String(), brokenLink}), "Height 3 has another parent.", brokenLink...)
	forkEvidence := "fork_unattributed/amnesia.json"
	addAudit(expectForks(0, 0, ExpectedFork{2, types.Amnesia.String(), []string{forkEvidence}}), "An evidence file proves a fork; one of an offense does not.",
		"culprits_named/unaltered.json", forkEvidence)
	threeBlocks := []string{
		"fork_unattributed/commits-of-two-rounds.second.json", "culprits_named/commits-of-one-round.first.json", "culprits_named/commit-with-false-state.second.json",
	}
	atNextHeight := getPaths("other-branch-commit-at-4", "other-leg-at-5")
	addAudit(expectForks(0, 1, ExpectedFork{2, lunatic, threeBlocks}, ExpectedFork{4, types.BrokenParentLink.String(), atNextHeight}),
		"Two forks. Of three blocks at height 2, the first two are only amnesia.", append(threeBlocks, atNextHeight...)...)
	addAudit(expectForks(0, 1, ExpectedFork{2, types.Amnesia.String(), []string{forkEvidence, pathByName["paid-at-2"]}}),
		"An evidence file proves a fork at the block of a receipt.", forkEvidence, pathByName["paid-at-2"])
	equivocation := types.Equivocation.String()
	withForkEvidence := getPaths("minted-at-3", "fork-at-3", "first-leg-at-4")
	addAudit(expectForks(1, 2, ExpectedFork{3, equivocation, withForkEvidence}),
		"Fork evidence contradicts the receipts of its height and of the next, and none below.", append(getPaths("paid-at-2"), withForkEvidence...)...)
	withOffense := getPaths("paid-at-3", "vote-against-commit-at-3")
	addAudit(expectForks(0, 1, ExpectedFork{3, equivocation, withOffense}), "The commit certificate in the evidence of an offense contradicts a receipt.", withOffense...)
	addAudit(expectForks(1, 2, ExpectedFork{3, equivocation, getPaths("fork-at-3")}), "A fork disputes later receipts, although it contradicts none of their certificates.",
		getPaths("paid-at-2", "fork-at-3", "other-leg-at-5", "minted-at-5")...)
	addAudit(expectForks(0, 1, ExpectedFork{2, types.Amnesia.String(), []string{forkEvidence}}), "A failure above a fork is not final either.", forkEvidence, pathByName["refused-at-4"])
	addAudit(expectForks(1, 0), "A vote without a quorum disputes no receipt.", "culprits_named/vote-against-certificate.json", pathByName["paid-at-2"])
}
