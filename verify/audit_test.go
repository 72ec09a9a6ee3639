package verify_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofvectors"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func summarizeReport(report *verify.AuditReport) proofvectors.AuditExpectation {
	summary := proofvectors.AuditExpectation{SettledCount: report.StatusCounts["settled"], DisputedCount: report.StatusCounts["disputed"]}
	for _, copied := range report.Copies {
		summary.Copies = append(summary.Copies, copied.File)
	}
	for _, fork := range report.Forks {
		summary.Forks = append(summary.Forks, proofvectors.ExpectedFork{Height: fork.Height, Class: fork.Evidence.Class, ConflictingFiles: fork.ConflictingFiles})
	}
	for _, doublePayment := range report.DoublePayments {
		var files []string
		for _, payment := range doublePayment.Payments {
			files = append(files, payment.File)
		}
		summary.DoublePayments = append(summary.DoublePayments, files)
	}
	return summary
}

func TestAuditVectorsGetTheirReportsInAnyOrderOfCalls(t *testing.T) {
	var manifest proofvectors.EvidenceManifest
	if err := json.Unmarshal(readEvidenceVector(t, proofvectors.ManifestName), &manifest); err != nil || len(manifest.Audits) == 0 {
		t.Fatalf("decode the manifest: %v", err)
	}
	anchor := readEvidenceAnchor(t, proofvectors.GenesisName)
	for _, entry := range manifest.Audits {
		forward, backward := verify.NewAudit(anchor, entry.Files), verify.NewAudit(anchor, entry.Files)
		for index, name := range entry.Files {
			forward.CheckFile(index, readEvidenceVector(t, name))
		}
		for index, name := range slices.Backward(entry.Files) {
			backward.CheckFile(index, readEvidenceVector(t, name))
		}
		report := forward.BuildReport()
		if summary := summarizeReport(report); !reflect.DeepEqual(summary, entry.AuditExpectation) {
			t.Errorf("%s: got %+v, expected %+v", entry.Description, summary, entry.AuditExpectation)
		}
		if !reflect.DeepEqual(report, backward.BuildReport()) {
			t.Errorf("%s: the report depends on the order of the calls", entry.Description)
		}
	}
}

// newBranchProofs returns a commit proof and a receipt of each height of three branches, and commit proofs with false parent times.
func newBranchProofs() (genesis *types.Genesis, branches [][]*verify.ProofFile) {
	const lastHeight = 11
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 6
	for branchIndex, forkHeight := range []types.Height{lastHeight + 1, 3, 8} {
		chain := proofchain.New(parameters, 1, 1, 1, 1)
		var proofs []*verify.ProofFile
		for height := types.Height(1); height <= lastHeight; height++ {
			reference := fmt.Sprintf("row-%d", height)
			if height >= forkHeight {
				reference += fmt.Sprintf("-%d", branchIndex)
			}
			chain.AppendBlock(proofchain.NewOutcome(reference, 1))
			backdated := chain.NewCommitFile(height)
			backdated.Header.Context.ParentTime -= types.Time(3 * parameters.BlockIntervalMs)
			backdated.Commit = chain.SignCommit(&backdated.Header, chain.Genesis.Validators)
			proofs = append(proofs, chain.NewCommitFile(height), chain.NewReceiptFile(height, 0))
			if branchIndex == 2 {
				proofs = append(proofs, backdated)
			}
		}
		genesis, branches = chain.Genesis, append(branches, proofs)
	}
	return genesis, branches
}

func TestAuditFindsAForkExactlyIfAPairOfItsFilesConflicts(t *testing.T) {
	genesis, branches := newBranchProofs()
	anchor, err := verify.NewGenesisAnchor(genesis, verify.NewCachingScheme(types.BLSScheme{}))
	if err != nil {
		t.Fatal(err)
	}
	random, forkCount := rand.New(rand.NewPCG(1, 2)), 0
	const trialCount = 300
	for trial := range trialCount {
		names := make([]string, 2+random.IntN(4))
		audit, hasConflict := verify.NewAudit(anchor, names), false
		var files []*verify.ProofFile
		for index := range names {
			branch := branches[random.IntN(len(branches))]
			file := branch[random.IntN(len(branch))]
			audit.CheckFile(index, file.Encode())
			files = append(files, file) // A backdated file can contradict its own epoch proof.
			for _, earlier := range files {
				evidence, _ := verify.CompareProofs(anchor, earlier, file)
				hasConflict = hasConflict || evidence != nil
			}
		}
		if forks := audit.BuildReport().Forks; hasConflict != (len(forks) > 0) {
			t.Fatalf("trial %d: the audit reports %d forks, and a pair conflicts: %v", trial, len(forks), hasConflict)
		} else if hasConflict {
			forkCount++
		}
	}
	if forkCount < trialCount/10 || forkCount > trialCount*9/10 {
		t.Errorf("%d of %d trials have a fork, expected 10%% to 90%%", forkCount, trialCount)
	}
}

func TestReceiptOfAnActionIsNotReportedAsSettled(t *testing.T) {
	verdict := verify.CheckProofs(readEvidenceAnchor(t, proofvectors.GenesisName), readEvidenceVector(t, "payments/posted-at-3.json"))
	if verdict.Result != verify.Valid || verdict.Outcome.Status != types.StatusApplied {
		t.Errorf("got %s, expected a valid receipt with status applied", verdict.EncodeJSON())
	}
}
