package evidencenet_test

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// forgeFutureCommit returns a commit proof of height that conflicts with nothing until the chain reaches it.
func (c *testCluster) forgeFutureCommit(height types.Height) *verify.ProofFile {
	return c.forgeCommit(5, 0, func(header *types.Header) {
		header.Context.Height, header.Context.ParentTime = height, header.Context.ParentTime+types.Time(height)<<20
	})
}

// submitFutureCommits fills the faulty validators' room with commits from firstHeight on, and returns the first height that node 0 refuses.
func (c *testCluster) submitFutureCommits(firstHeight types.Height) types.Height {
	c.t.Helper()
	for height := firstHeight; height < firstHeight+1000; height++ {
		result, err := c.submit(0, evidencenet.Submission{ProofFiles: [][]byte{c.forgeFutureCommit(height).Encode()}})
		if errors.Is(err, evidencenet.ErrNotCompared) {
			return height
		}
		if err != nil || result.DeferredCount != 1 {
			c.t.Fatalf("commit of height %d: got %+v and error %v, expected one deferred proof", height, result, err)
		}
	}
	c.t.Fatal("the node claims to keep 1,000 commits of the same signers above its tip")
	return 0
}

func TestDistantStatementsLeaveRoomForACommitNearTheTip(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	refusedHeight := cluster.submitFutureCommits(10_000)
	if result, err := cluster.submit(0, evidencenet.Submission{ProofFiles: [][]byte{cluster.forgeFutureCommit(15).Encode()}}); err != nil || result.DeferredCount != 1 {
		t.Fatalf("got %+v and error %v, expected one deferred proof", result, err)
	}
	// The second start reads the near commit before the distant ones.
	cluster.restartAfterPowerLoss(0)
	cluster.nodes[0].Evidence.CompactPendingLog()
	cluster.restartAfterPowerLoss(0)
	if count := cluster.nodes[0].Evidence.CountFutureStatements(10_000); count != int(refusedHeight-10_000) {
		t.Errorf("the node has %d distant commits after the restart, and said that it keeps %d", count, refusedHeight-10_000)
	}
	cluster.expectCommit(types.Offense{Height: 15, Class: types.Lunatic})
}

// forgeCommitsBehindEpochProofs returns two conflicting commit proofs that share epochCount epoch proofs.
func forgeCommitsBehindEpochProofs(cluster *testCluster, epochCount types.Epoch) (first, second verify.ProofFile) {
	length, padded := defaults.EpochLength, cluster.forgeFutureCommit(10)
	for epoch := range epochCount {
		header := cluster.forgeFutureCommit(length.GetCutoffHeight(epoch)).Header
		header.Context.ValidatorsEpoch, header.Context.NextValidatorsHash = epoch, header.Context.ValidatorsHash
		commit := cluster.sign(header.GetStatement(types.Precommit, 0), cluster.faulty...).GetCertificate()
		padded.EpochProofs = append(padded.EpochProofs, &types.EpochProof{Header: header, Commit: commit})
	}
	height := length.GetFirstHeight(epochCount) + 1
	first, second = *padded, *padded
	first.CommitProof, second.CommitProof = cluster.forgeFutureCommit(height).CommitProof, cluster.forgeFutureCommit(height).CommitProof
	second.Header.Payload.Time++
	second.Commit = cluster.sign(second.Header.GetStatement(types.Precommit, 0), cluster.faulty...).GetCertificate()
	return first, second
}

func TestCommitsBehindManyEpochProofsRaiseTheForkAlarm(t *testing.T) {
	for _, name := range []string{"both proofs", "evidence file", "trimmed evidence and each proof"} {
		cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
		first, second := forgeCommitsBehindEpochProofs(cluster, 100)
		evidence, _ := verify.CompareProofFiles(cluster.nodes[0].LightClient.GetAnchor(), first.Encode(), second.Encode())
		for _, files := range map[string][][][]byte{
			"both proofs": {{first.Encode(), second.Encode()}}, "evidence file": {{evidence.Encode()}},
			"trimmed evidence and each proof": {{evidence.TrimEpochProofs().Encode()}, {first.Encode()}, {second.Encode()}},
		}[name] {
			if _, err := cluster.submit(0, evidencenet.Submission{ProofFiles: files}); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		if !cluster.scheduler.RunUntil(5*time.Second, func() bool { return cluster.nodes[0].Evidence.GetStatus().ForkCount > 0 }) {
			t.Errorf("%s: the node has no fork alarm after 5 s", name)
		}
	}
}

// That is all that the SDK can send of two files above the limit of a request.
func TestTrimmedEvidenceOfAForkRaisesTheForkAlarm(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	first, second := forgeCommitsBehindEpochProofs(cluster, 100)
	evidence, _ := verify.CompareProofFiles(cluster.nodes[0].LightClient.GetAnchor(), first.Encode(), second.Encode())
	if result, err := cluster.submit(0, evidencenet.Submission{ProofFiles: [][]byte{evidence.TrimEpochProofs().Encode()}}); err != nil || len(result.Cases) == 0 {
		t.Fatalf("got %d cases and error %v, expected the offense", len(result.Cases), err)
	}
	if cluster.nodes[0].Evidence.GetStatus().ForkCount == 0 {
		t.Fatal("the node has no fork alarm")
	}
	cluster.restartAfterPowerLoss(0)
	cluster.expectForkAlarm(0)
}

func TestConflictOfLessThanAQuorumAboveTheFixedSetsRaisesNoForkAlarm(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	first, second := forgeCommitsBehindEpochProofs(cluster, 3)
	result, err := cluster.submit(0, evidencenet.Submission{Votes: []types.SignedStatement{
		first.Header.GetCommit(first.Commit), cluster.sign(second.Header.GetStatement(types.Precommit, 0), 2, 3),
	}})
	if forkCount := cluster.nodes[0].Evidence.GetStatus().ForkCount; err != nil || len(result.Cases) == 0 || forkCount > 0 {
		t.Fatalf("got %d cases, %d fork proofs and error %v, expected an offense without a fork", len(result.Cases), forkCount, err)
	}
}

func TestCommitsBehindManyEpochProofsAreComparedWithoutFollowingThem(t *testing.T) {
	const epochCount = 400
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	first, second := forgeCommitsBehindEpochProofs(cluster, epochCount)
	height, anchor := first.GetHeight(), cluster.nodes[0].LightClient.GetAnchor()
	evidence, verdict := verify.CompareProofFiles(anchor, first.Encode(), second.Encode())
	if trimmed := evidence.TrimEpochProofs(); len(verdict.Culprits) != 3 || len(verify.CheckProofs(anchor, trimmed.Encode()).Culprits) != 3 || len(trimmed.First.EpochProofs) > 0 {
		t.Errorf("the pair names %d validators, and its trimmed evidence has %d epoch proofs; expected 3 in both forms and 0", len(verdict.Culprits), len(trimmed.First.EpochProofs))
	}
	if _, err := cluster.submit(1, evidencenet.Submission{ProofFiles: [][]byte{first.Encode()}}); !errors.Is(err, evidencenet.ErrNotCompared) {
		t.Errorf("one file: got error %v, expected ErrNotCompared", err)
	}
	// A node that followed the whole files would find them invalid.
	first.EpochProofs[epochCount/2].Commit.Signature[0] ^= 1
	expectCase(t, cluster.submitProofs(0, &first, &second), types.Equivocation, height, evidencenet.Pending)
}

func TestOnlyAnInconclusiveSubmissionWaitsForTheArchive(t *testing.T) {
	parameters := defaults
	parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 30, 1
	cluster := newTestCluster(t, 4, parameters, 1, 2, 3)
	cluster.runToHeight(100)
	cluster.pruneHeights(1, 50)
	cluster.nodes[1].Store.SetArchive(cluster.nodes[0].Store)
	forge := func(delay types.Time) []byte {
		return cluster.forgeCommit(20, 0, func(header *types.Header) { header.Payload.Time += delay }).Encode()
	}
	readCount := 0
	submission := evidencenet.Submission{ProofFiles: [][]byte{forge(1), forge(2)}, RunArchiveRead: func(func()) error {
		readCount++
		return errors.New("timeout")
	}}
	if result, err := cluster.submit(1, submission); err != nil || len(result.Cases) != 1 || readCount > 0 {
		t.Errorf("two commits: got %d cases and error %v after %d reads of the archive, expected one case and no read", len(result.Cases), err, readCount)
	}
	submission.ProofFiles = [][]byte{forge(3)}
	if _, err := cluster.submit(1, submission); !errors.Is(err, evidencenet.ErrNotCompared) || readCount != 1 {
		t.Errorf("one commit: got error %v after %d reads of the archive, expected ErrNotCompared after 1", err, readCount)
	}
}

// The backdated commit has more signers than the denial of the handover, but is under a forged set.
func TestRetiredSetIsConvictedAlthoughAPairUnderAForgedSetIsStronger(t *testing.T) {
	parameters := defaults
	parameters.EpochLength = 8
	cluster := newTestCluster(t, 7, parameters, 0, 1, 2, 3, 4, 5, 6)
	cluster.sendEvidence(1, 0, cluster.newDoubleVote(2, 6))
	cluster.runToHeight(43)
	lightClient, retired := cluster.nodes[0].LightClient, cluster.chain.Genesis.Validators
	proof := lightClient.GetEpochProofsTo(43)[0]
	handover, firstSigner := proof.Header.Context, slices.Collect(proof.Commit.Signers.GetIndexes())[0]
	deniers := slices.Delete(slices.Clone(cluster.faulty), firstSigner, firstSigner+1)
	members := slices.Clone(retired.GetValidators())
	members[0].Power++
	forgedSet := modelchain.Must(types.NewValidatorSet(members))
	denial := cluster.readCommit(42).Header
	denial.Context.Height, denial.Context.ParentTime = 798, denial.Context.ParentTime+1<<30
	denial.Context.ValidatorsEpoch, denial.Context.ValidatorsHash, denial.Context.NextValidatorsHash = 0, retired.GetHash(), forgedSet.GetHash()
	backdated := cluster.readCommit(42).Header
	backdated.Context.Height, backdated.Context.ParentTime, backdated.Context.ValidatorsHash = 801, handover.ParentTime, forgedSet.GetHash()
	everyKey := []modelscheme.Key{0, 1, 2, 3, 4, 5, 6}
	forged := lightClient.NewCommitFile(&verify.CommitProof{
		Header: backdated, Commit: cluster.chain.SignStatement(backdated.GetStatement(types.Precommit, 0), forgedSet, everyKey...).GetCertificate(),
	})
	forged.EpochProofs = []*types.EpochProof{{
		Header: denial, Commit: cluster.sign(denial.GetStatement(types.Precommit, 0), deniers...).GetCertificate(), NextValidators: forgedSet,
	}}
	if found := cluster.submitProofs(0, forged); found.State != evidencenet.Reported {
		t.Fatalf("the strongest case is %s %s at height %d, expected one that no block can commit", found.State, found.Verdict.Class, found.Verdict.Height)
	}
	cluster.expectCommit()
	convictedCount := 0
	for offense := range cluster.commitHeights {
		if offense.Class == types.Lunatic && offense.Height == handover.Height {
			convictedCount++
		}
	}
	if 3*convictedCount <= retired.GetCount() {
		t.Errorf("%d of %d validators are convicted of denying the handover, expected over a third", convictedCount, retired.GetCount())
	}
}

// The node has neither height. An honest validator could have signed both commits, if the second's parent had committed in a later round.
func TestCommitsOfAdjacentHeightsWithABrokenLinkNameTheirSigners(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	cluster.isolate(0)
	found := cluster.submitProofs(0, cluster.forgeFutureCommit(20), cluster.forgeFutureCommit(21))
	if !found.Verdict.IsFork {
		t.Fatalf("got %+v, expected a fork", found.Verdict)
	}
	var violation error
	if len(found.Verdict.Culprits) == 0 {
		violation = errors.New("the fork has class " + found.Verdict.Class + ", and names nobody")
	}
	knownissue.ExpectFailure(t, "broken-parent-link-names-nobody", violation)
}

func TestDeferredProofConvictsItsSignersAtTheHandoverThatItDenies(t *testing.T) {
	parameters := defaults
	parameters.EpochLength = 16
	cluster := newTestCluster(t, 7, parameters, 2, 3, 4, 5, 6)
	cutoff, forged := cluster.forgeFutureCommit(798), cluster.forgeFutureCommit(801)
	cutoff.Header.Context.NextValidatorsHash = cutoff.Header.Context.ValidatorsHash
	cutoff.Commit = cluster.sign(cutoff.Header.GetStatement(types.Precommit, 0), cluster.faulty...).GetCertificate()
	forged.EpochProofs = []*types.EpochProof{{Header: cutoff.Header, Commit: cutoff.Commit}}
	if result, err := cluster.submit(0, evidencenet.Submission{ProofFiles: [][]byte{forged.Encode()}}); err != nil || len(result.Cases) > 0 || result.DeferredCount != 1 {
		t.Fatalf("got %+v and error %v, expected one deferred proof", result, err)
	}
	cluster.restartAfterPowerLoss(0)
	// The first cutoff keeps the set. Then a conviction removes validator 6.
	cluster.runToHeight(17)
	cluster.sendEvidence(1, 0, cluster.newDoubleVote(2, 6))
	handoverHeight := parameters.EpochLength.GetCutoffHeight(1)
	cluster.runToHeight(handoverHeight)
	cluster.expectCommit()
	convictedCount := 0
	for offense := range cluster.commitHeights {
		if offense.Class == types.Lunatic && offense.Height == handoverHeight {
			convictedCount++
		}
	}
	if cluster.expectForkAlarm(0); convictedCount < 3 {
		t.Errorf("%d of 7 validators are convicted of denying the handover, expected over a third", convictedCount)
	}
	if names := modelchain.Must(cluster.nodes[0].disk.ListDirectory("data/evidence/deferred")); len(names) > 0 {
		t.Errorf("the deferred files %v remain", names)
	}
}

func TestForkBehindManyEpochProofsIsProvenIfItsVotesShowNone(t *testing.T) {
	for name, expected := range map[string]types.EvidenceClass{"amnesia": types.Amnesia, "handovers": types.Equivocation} {
		for _, isEvidenceFile := range []bool{false, true} {
			cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
			first, second := forgeCommitsBehindEpochProofs(cluster, 100)
			if name == "amnesia" {
				second.Commit = cluster.sign(second.Header.GetStatement(types.Precommit, 1), cluster.faulty...).GetCertificate()
			} else {
				cluster.addForgedHandovers(20, &first, &second)
			}
			files := [][]byte{first.Encode(), second.Encode()}
			if evidence, _ := verify.CompareProofFiles(cluster.nodes[0].LightClient.GetAnchor(), files[0], files[1]); isEvidenceFile {
				files = [][]byte{evidence.Encode()}
			}
			result, err := cluster.submit(0, evidencenet.Submission{ProofFiles: files})
			if err != nil || len(result.Cases) == 0 || result.UnexaminedCount > 0 || result.Cases[0].Verdict.Class != expected.String() ||
				cluster.nodes[0].Evidence.GetStatus().ForkCount == 0 {
				t.Errorf("%s in %d files: got %d cases and error %v, expected %s and the fork alarm", name, len(files), len(result.Cases), err, expected)
			}
		}
	}
}

// addForgedHandovers makes the last count epoch proofs, which files share, change the set. Each new set lacks validator 0.
func (c *testCluster) addForgedHandovers(count int, files ...*verify.ProofFile) {
	current, proofs := c.chain.Genesis.Validators, files[0].EpochProofs
	certify := func(header *types.Header) types.Certificate {
		header.Context.ValidatorsHash = current.GetHash()
		return c.chain.SignStatement(header.GetStatement(types.Precommit, 0), current, 1, 2, 3).GetCertificate()
	}
	for index, proof := range proofs[len(proofs)-count:] {
		members := slices.Clone(c.chain.Genesis.Validators.GetValidators()[1:])
		members[0].Power += types.Power(index)
		proof.NextValidators = modelchain.Must(types.NewValidatorSet(members))
		proof.Header.Context.NextValidatorsHash = proof.NextValidators.GetHash()
		proof.Commit = certify(&proof.Header)
		current = proof.NextValidators
	}
	for _, file := range files {
		file.Commit = certify(&file.Header)
	}
}

func TestForgedCommitOfAnExpiredHeightIsFoundBeforeManyLaterEpochProofs(t *testing.T) {
	parameters := defaults
	parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 10, 1
	for _, isEvidenceFile := range []bool{false, true} {
		cluster := newTestCluster(t, 4, parameters, 1, 2, 3)
		padded, _ := forgeCommitsBehindEpochProofs(cluster, 100)
		cluster.runToHeight(30)
		forged, lightClient := cluster.forgeCommit(4, 0, func(header *types.Header) { header.Payload.Time++ }), cluster.nodes[0].LightClient
		evidence, _ := verify.CompareProofFiles(lightClient.GetAnchor(), forged.Encode(), cluster.forgeCommit(4, 0, func(*types.Header) {}).Encode())
		forged.EpochProofs, evidence.First.EpochProofs = padded.EpochProofs, padded.EpochProofs
		file := forged.Encode()
		if isEvidenceFile {
			evidence.Version = evidence.GetRequiredVersion()
			file = evidence.Encode()
		}
		result, err := cluster.submit(0, evidencenet.Submission{ProofFiles: [][]byte{file}})
		if err != nil || len(result.Cases) == 0 || result.UnexaminedCount > 0 || cluster.nodes[0].Evidence.GetStatus().ForkCount == 0 {
			t.Errorf("evidence file %t: got %d cases, %d unexamined items and error %v, expected a fork", isEvidenceFile, len(result.Cases), result.UnexaminedCount, err)
		}
	}
}

func TestLargeForkProofIsVerifiedAfterTheStart(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	first, second := forgeCommitsBehindEpochProofs(cluster, 600)
	cluster.addForgedHandovers(1, &first, &second)
	found, log := cluster.submitProofs(0, &first, &second), new(strings.Builder)
	cluster.nodes[0].logger = slog.New(slog.NewTextHandler(log, nil))
	cluster.restartAfterPowerLoss(0)
	service := cluster.nodes[0].Evidence
	if verifiedCount, forkCount := len(service.ListForkProofs()), service.GetStatus().ForkCount; verifiedCount > 0 || forkCount != 1 {
		t.Errorf("the start has verified %d proofs and counts %d, expected 0 and 1", verifiedCount, forkCount)
	}
	_, exportErr := service.ExportCaseNow(found)
	if list, err := service.ListCasesNow(0); !errors.Is(err, evidencenet.ErrUnverifiedProofs) || !errors.Is(exportErr, evidencenet.ErrUnverifiedProofs) {
		t.Errorf("before the verification, the list has DamagedCount %d and error %v, and the export has error %v", list.DamagedCount, err, exportErr)
	}
	if !strings.Contains(log.String(), "FORK ALARM") {
		t.Error("the start has logged no alarm")
	}
	if cluster.expectForkAlarm(0); service.GetStatus().ForkCount != 1 {
		t.Errorf("the node counts %d proofs, expected 1", service.GetStatus().ForkCount)
	}
	if list, err := service.ListCasesNow(0); err != nil || list.DamagedCount > 0 || !slices.ContainsFunc(list.Cases, func(listed evidencenet.Case) bool { return listed.ID == found.ID }) {
		t.Errorf("after the verification, the list has %d cases, DamagedCount %d and error %v", len(list.Cases), list.DamagedCount, err)
	}
}

func TestLongListOfEpochProofsIsFollowedOnceAndAChangedOneAgain(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	file, _ := forgeCommitsBehindEpochProofs(cluster, 100)
	anchor := cluster.nodes[0].LightClient.GetAnchor().WithCachedBranches()
	first := modelchain.Must(anchor.FollowEpochProofs(file.EpochProofs))
	copied := modelchain.Must(verify.DecodeProofFile(file.Encode())).EpochProofs
	if second := modelchain.Must(anchor.FollowEpochProofs(copied)); second != first {
		t.Error("an equal list was followed again")
	}
	copied[50].Commit.Signature[0] ^= 1
	if _, err := anchor.FollowEpochProofs(copied); err == nil {
		t.Error("a list with an invalid signature was accepted")
	}
}
