package evidencenet_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func expectCase(t *testing.T, actual evidencenet.Case, class types.EvidenceClass, height types.Height, state evidencenet.CaseState) {
	t.Helper()
	if verdict := actual.Verdict; verdict.Class != class.String() || verdict.Height != height || actual.State != state {
		t.Errorf("got %s %s at height %d, expected %s %s at height %d", actual.State, verdict.Class, verdict.Height, state, class, height)
	}
}

func TestForkAlarmSurvivesARestartAndTheNodeStaysOnItsBranch(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	heal := cluster.isolate(0)
	found := cluster.submitProofs(0, cluster.forgeCommit(4, 5, func(header *types.Header) { header.Payload.Time++ }))
	if expectCase(t, found, types.Amnesia, 4, evidencenet.Pending); len(found.Verdict.Culprits) > 0 {
		t.Errorf("amnesia names %v", found.Verdict.Culprits)
	}
	cluster.restartAfterPowerLoss(0)
	if status := cluster.nodes[0].Evidence.GetStatus(); status != (evidencenet.Status{PendingCount: 1, ForkCount: 1}) {
		t.Fatalf("status after the restart is %+v", status)
	}
	heal()
	cluster.expectCommit(types.Offense{Height: 4, Class: types.Amnesia})
	directory, _ := cluster.nodes[0].State.GetDirectory()
	if cluster.sumMetric("fork_proofs") != 4 || len(cluster.commitHeights) != 1 || directory.GetConvicted(cluster.chain.Genesis.Validators) != nil {
		t.Error("expected an alarm on every node, one report and no conviction")
	}
	list := modelchain.Must(cluster.nodes[2].Evidence.ListCasesNow(0))
	if list.TotalCount != 1 || list.Cases[0].ID != found.ID || list.Cases[0].CommittedHeight == 0 {
		t.Errorf("another node lists %+v", list)
	}
}

func TestForkIsTheFirstCaseOfAnAnswer(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	doubleVote := modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(new(cluster.newDoubleVote(2, 3))))
	found := cluster.submitProofs(0, doubleVote, cluster.forgeCommit(4, 5, func(header *types.Header) { header.Payload.Time++ }))
	expectCase(t, found, types.Amnesia, 4, evidencenet.Pending)
}

func TestBrokenParentLinkIsReportedAtOnceAndAttributedLater(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	// The node has just committed its tip, and has no confirm certificate for it yet.
	tip := cluster.getTip()
	next := cluster.nodes[0].State.GetView().Context
	next.ParentHash[0] ^= 1
	forged := cluster.forgeCommit(tip, 0, func(header *types.Header) { header.Context = next })
	expectCase(t, cluster.submitProofs(0, forged), types.BrokenParentLink, tip, evidencenet.Reported)
	cluster.expectCommit(newOffense(1, tip+1, types.Lunatic), newOffense(2, tip+1, types.Lunatic), newOffense(3, tip+1, types.Lunatic))
}

func TestCommitAboveTheTipIsKeptAcrossARestart(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	forged := cluster.forgeCommit(5, 0, func(header *types.Header) {
		header.Context.Height, header.Context.ParentTime = 15, header.Context.ParentTime+1<<20
	})
	if result, err := cluster.submit(0, evidencenet.Submission{ProofFiles: [][]byte{forged.Encode()}}); err != nil || len(result.Cases) > 0 || result.DeferredCount != 1 {
		t.Fatalf("got %+v and error %v, expected one deferred proof", result, err)
	}
	cluster.restartAfterPowerLoss(0)
	cluster.expectCommit(types.Offense{Height: 15, Class: types.Lunatic})
}

func TestQuorumThatStopsTimeIsNamedByItsNextCommit(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	parent := cluster.forgeCommit(5, 0, func(header *types.Header) {
		header.Context.Height, header.Context.ParentTime, header.Payload.Time = 100, 1<<50, 1<<50
	})
	child := cluster.forgeCommit(5, 0, func(header *types.Header) {
		header.Context.Height, header.Context.ParentHash, header.Context.ParentTime = 101, parent.Header.GetHash(), parent.Header.Payload.Time
	})
	found := cluster.submitProofs(0, parent, child)
	if expectCase(t, found, types.ForwardLunatic, 100, evidencenet.Pending); len(found.Verdict.Culprits) != 3 {
		t.Errorf("got culprits %v", found.Verdict.Culprits)
	}
}

func TestCutoffThatNamesARogueKeyIsEvidenceAlthoughItsProofIsInvalid(t *testing.T) {
	parameters := defaults
	parameters.EpochLength = 6
	cluster := newTestCluster(t, 4, parameters, 1, 2, 3)
	cluster.runToHeight(8)
	rogue := modelchain.NewValidator(9, 0, 1)
	rogue.ProofOfPossession[0] ^= 1
	set := modelchain.Must(types.NewValidatorSet([]types.Validator{rogue}))
	cutoff := cluster.forgeCommit(4, 0, func(header *types.Header) { header.Context.NextValidatorsHash = set.GetHash() })
	commit := cluster.readCommit(7)
	forged := cluster.nodes[0].LightClient.NewCommitFile(&verify.CommitProof{Header: commit.Header, Commit: commit.Certificate})
	forged.EpochProofs = []*types.EpochProof{{Header: cutoff.Header, Commit: cutoff.Commit, NextValidators: set}}
	if verdict := verify.CheckProofs(cluster.nodes[0].LightClient.GetAnchor(), forged.Encode()); verdict.Result != verify.Invalid {
		t.Errorf("the proof has verdict %s", verdict.Result)
	}
	expectCase(t, cluster.submitProofs(0, forged), types.Lunatic, 4, evidencenet.Pending)
}

func TestExpiredEvidenceIsNeverCommittedAndStillVerifies(t *testing.T) {
	parameters := defaults
	parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 10, 10_000
	cluster := newTestCluster(t, 4, parameters, 3)
	doubleVote := cluster.newDoubleVote(2, 3)
	cluster.runToHeight(300)
	expectCase(t, cluster.submitProofs(0, modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(&doubleVote))), types.Equivocation, 2, evidencenet.Expired)
	cluster.sendEvidence(1, 2, doubleVote)
	cluster.observe(2, 3, doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement)
	if err := cluster.nodes[0].Evidence.VerifyEvidence(cluster.nodes[0].State.GetView(), []types.Evidence{doubleVote}); !errors.Is(err, evidence.ErrExpired) {
		t.Errorf("a block with it: got %v, expected ErrExpired", err)
	}
	if cluster.expectCommit(); len(cluster.commitHeights) > 0 || cluster.sumMetric("muted_peers_total") > 0 {
		t.Error("expired evidence was committed or penalized")
	}
	if names := modelchain.Must(cluster.nodes[0].disk.ListDirectory("data/evidence/statements")); len(names) != 1 {
		t.Errorf("statement files %v remain, expected only the newest", names)
	}
}

func TestSubmitterIsToldOfThrottling(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.runToHeight(evidence.QuotaCapacity + 1)
	for height := types.Height(1); height <= evidence.QuotaCapacity+1; height++ {
		state := evidencenet.Pending
		if height > evidence.QuotaCapacity {
			state = evidencenet.Throttled
		}
		file := modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(new(cluster.newDoubleVote(height, 3))))
		expectCase(t, cluster.submitProofs(0, file), types.Equivocation, height, state)
	}
	if cluster.expectCommit(); len(cluster.commitHeights) != evidence.QuotaCapacity {
		t.Errorf("%d offenses were committed", len(cluster.commitHeights))
	}
}

func TestInvalidSubmissionsAreRefused(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	vote := cluster.sign(cluster.getStatement(types.Prevote, 2, 0), 3)
	longBitmap, noQuorum := vote, cluster.forgeCommit(2, 0, func(*types.Header) {})
	longBitmap.Signers = types.Bitmap{1, 0}
	for name, submission := range map[string]evidencenet.Submission{
		"empty":          {},
		"not JSON":       {ProofFiles: [][]byte{[]byte("proof")}},
		"no quorum":      {ProofFiles: [][]byte{noQuorum.Encode()}},
		"long bitmap":    {Votes: []types.SignedStatement{vote, longBitmap}},
		"timeout":        {Votes: []types.SignedStatement{cluster.sign(types.Statement{Type: types.Timeout, Height: 2}, 3)}},
		"too many files": {ProofFiles: make([][]byte, evidencenet.MaxSubmittedFiles+1)},
	} {
		if _, err := cluster.submit(0, submission); !errors.Is(err, evidencenet.ErrInvalidSubmission) {
			t.Errorf("%s: got %v, expected ErrInvalidSubmission", name, err)
		}
	}
}

func TestCrashAtEveryWriteCommitsAndListsTheOffenseOnce(t *testing.T) {
	skipIfShort(t)
	for writeCount, hasCrashed := 0, true; hasCrashed; writeCount++ {
		cluster := newTestCluster(t, 4, defaults, 3)
		doubleVote, offense, victim := cluster.newDoubleVote(2, 3), newOffense(3, 2, types.Equivocation), cluster.nodes[1]
		victim.disk.CrashAtWrite(writeCount + 1)
		cluster.sendEvidence(1, 3, doubleVote)
		cluster.sendEvidence(2, 3, doubleVote)
		hasCrashed = cluster.scheduler.RunUntil(2500*time.Millisecond, victim.disk.IsCrashed)
		victim.process.Stop()
		victim.disk = victim.disk.Crash(uint64(writeCount))
		cluster.start(1)
		cluster.runToHeight(12)
		cluster.sendEvidence(1, 3, doubleVote)
		cluster.runToHeight(16)
		list := modelchain.Must(victim.Evidence.ListCasesNow(0))
		if list.TotalCount != 1 || list.Cases[0].CommittedHeight != cluster.commitHeights[offense] || list.Cases[0].CommittedHeight == 0 {
			t.Fatalf("crash at write %d: the node lists %+v", writeCount+1, list)
		}
		if err := victim.Evidence.VerifyEvidence(victim.State.GetView(), []types.Evidence{doubleVote}); !errors.Is(err, evidence.ErrCommitted) {
			t.Fatalf("crash at write %d: a repeat gets %v, expected ErrCommitted", writeCount+1, err)
		}
	}
}

func TestStateSyncedNodeJudgesOldEvidenceAsOthersDo(t *testing.T) {
	skipIfShort(t)
	parameters := defaults
	parameters.EpochLength, parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 100, 2000, 1
	cluster := newTestCluster(t, 7, parameters, 6)
	oldValidators := cluster.chain.Genesis.Validators.GetHash()
	cluster.nodes[1].process.Stop()
	cluster.runToHeight(90)
	cluster.sendEvidence(0, 6, cluster.newDoubleVote(2, 6))
	cluster.runToHeight(stateSyncHeight)
	cluster.restartAfterPowerLoss(1)
	cluster.runToHeight(stateSyncHeight + 10)
	synced := cluster.nodes[1]
	if validators := synced.State.GetView().Validators; synced.snapshotHeight <= 100 || validators.GetHash() == oldValidators {
		t.Fatalf("the node has a snapshot of height %d and %d validators, expected one without the offender", synced.snapshotHeight, validators.GetCount())
	}
	if synced.hasExecutedEvidence {
		t.Fatal("the node executed the block with the evidence")
	}
	if err := synced.Evidence.VerifyEvidence(synced.State.GetView(), []types.Evidence{cluster.newDoubleVote(2, 6)}); !errors.Is(err, evidence.ErrCommitted) {
		t.Errorf("a repeat: got %v, expected ErrCommitted", err)
	}
	cluster.sendEvidence(1, 0, cluster.newDoubleVote(1, 6))
	cluster.expectCommit(newOffense(6, 1, types.Equivocation))
}

// stateSyncHeight is far enough ahead of a returning node that it loads a snapshot.
const stateSyncHeight = 420

func TestProofOfAForkIsAnsweredDuringAFloodOfVotes(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	votes := make([]types.SignedStatement, evidencenet.MaxSubmittedVotes)
	for number := range votes {
		votes[number] = cluster.sign(cluster.getStatement(types.Prevote, 1+types.Height(number%5), 0), 0)
		votes[number].ValueHash = types.Hash{byte(number), byte(number >> 8)}
	}
	for isAccepted := true; isAccepted; {
		_, err := cluster.nodes[0].Evidence.StartSubmission(evidencenet.Submission{Votes: votes[:2000]})
		if isAccepted = err == nil; !isAccepted && !errors.Is(err, evidencenet.ErrOverloaded) {
			t.Fatal(err)
		}
		votes = append(votes[2000:], votes[:2000]...)
	}
	startTime := cluster.scheduler.GetTime()
	found := cluster.submitProofs(0, cluster.forgeCommit(4, 0, func(header *types.Header) { header.Payload.Time++ }))
	if expectCase(t, found, types.Equivocation, 4, evidencenet.Pending); cluster.scheduler.GetTime() != startTime {
		t.Errorf("the answer took %v", cluster.scheduler.GetTime()-startTime)
	}
}

func TestRetiredSetThatDeniesItsHandoverIsConvicted(t *testing.T) {
	parameters := defaults
	parameters.EpochLength = 8
	cluster := newTestCluster(t, 7, parameters, 2, 3, 4, 5, 6)
	// A conviction removes validator 6, which changes the set.
	cluster.sendEvidence(1, 0, cluster.newDoubleVote(2, 6))
	cluster.runToHeight(43)
	lightClient := cluster.nodes[0].LightClient
	handover := lightClient.GetEpochProofsTo(43)[0].Header.Context
	if !handover.IsHandover() {
		t.Fatalf("the first proof, of height %d, is no handover", handover.Height)
	}
	denyHandover := func(header *types.Header) {
		header.Context.ValidatorsEpoch, header.Context.ValidatorsHash, header.Context.NextValidatorsHash = 0, handover.ValidatorsHash, handover.ValidatorsHash
	}
	// The heights are ahead of the chain, so no certificate of the node has them.
	forge := func(height types.Height) verify.CommitProof {
		header := cluster.readCommit(42).Header
		header.Context.Height, header.Context.ParentTime = height, header.Context.ParentTime+types.Time(height)<<20
		denyHandover(&header)
		keys := []modelscheme.Key{2, 3, 4, 5, 6}
		return verify.CommitProof{Header: header, Commit: cluster.chain.SignStatement(header.GetStatement(types.Precommit, 0), cluster.chain.Genesis.Validators, keys...).GetCertificate()}
	}
	cutoff := forge(798)
	forged := lightClient.NewCommitFile(new(forge(801)))
	forged.EpochProofs = []*types.EpochProof{{Header: cutoff.Header, Commit: cutoff.Commit}}
	found := cluster.submitProofs(0, forged)
	expectCase(t, found, types.Lunatic, handover.Height, evidencenet.Pending)
	if verdict := found.Verdict; !verdict.IsFork || 3*verdict.CulpritPower <= verdict.TotalPower {
		t.Fatalf("got %+v, expected a fork that names more than a third", verdict)
	}
	cluster.restartAfterPowerLoss(0)
	var offenses []types.Offense
	for _, culprit := range found.Verdict.Culprits {
		offenses = append(offenses, types.Offense{Validator: culprit.PublicKey, Height: handover.Height, Class: types.Lunatic})
	}
	cluster.expectCommit(offenses...)
}

// Submissions that the node cannot tell apart share one budget of signature checks.
func TestLongSubmissionIsExaminedDuringAFloodOfSubmittedVotes(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 3)
	newSubmission := func(round types.Round) evidencenet.Submission {
		prevote := cluster.getStatement(types.Prevote, 2, round)
		return evidencenet.Submission{Votes: cluster.forgeVotes(400, 3, func(number int) types.Statement { return withNumberedValue(prevote, number) })}
	}
	if _, err := cluster.submit(1, newSubmission(1)); err != nil {
		t.Fatalf("without a flood: %v", err)
	}
	for round := range types.Round(32) {
		modelchain.Must(cluster.nodes[0].Evidence.StartSubmission(newSubmission(2 + round)))
	}
	_, err := cluster.submit(0, newSubmission(1))
	if err != nil && !errors.Is(err, evidencenet.ErrOverloaded) {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "flood-fails-long-evidence-call", err)
}

// startInvalidSubmissions opens callCount submissions of caller at node 0, each with voteCount invalid votes for height 2.
func (c *testCluster) startInvalidSubmissions(caller evidencenet.Caller, callCount, voteCount int) {
	prevote := withValue(c.getStatement(types.Prevote, 2, 0), 1)
	votes := c.forgeVotes(voteCount, 2, func(number int) types.Statement {
		prevote.Round = types.Round(10 + number)
		return prevote
	})
	for range callCount {
		modelchain.Must(c.nodes[0].Evidence.StartSubmission(evidencenet.Submission{Votes: votes, Caller: caller}))
	}
}

func TestLongSubmissionIsExaminedDuringTheFloodOfAnotherCaller(t *testing.T) {
	skipIfShort(t)
	for name, test := range map[string]struct {
		caller               evidencenet.Caller
		noisyCallers         []evidencenet.Caller
		callCount, voteCount int
	}{
		"many calls of another address": {evidencenet.Caller{Name: "a"}, []evidencenet.Caller{{Name: "b"}}, 32, 400},
		"full table of another address": {evidencenet.Caller{Name: "a"}, []evidencenet.Caller{{Name: "b"}}, 64, 20},
		"another firm and any addresses": {
			evidencenet.Caller{Name: "a", HasCredential: true}, []evidencenet.Caller{{Name: "b", HasCredential: true}, {Name: "a"}, {Name: "b"}, {Name: "c"}}, 8, 400,
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 4, defaults, 3)
			for _, caller := range test.noisyCallers {
				cluster.startInvalidSubmissions(caller, test.callCount, test.voteCount)
			}
			prevote, doubleVote := cluster.getStatement(types.Prevote, 3, 1), cluster.newDoubleVote(3, 3)
			votes := cluster.forgeVotes(400, 3, func(number int) types.Statement { return withNumberedValue(prevote, number) })
			result, err := cluster.submit(0, evidencenet.Submission{Votes: append(votes, doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement), Caller: test.caller})
			if err != nil || len(result.Cases) != 1 || result.UnexaminedCount > 0 {
				t.Errorf("got %d cases, %d unexamined votes and error %v, expected one case", len(result.Cases), result.UnexaminedCount, err)
			}
		})
	}
}

func TestSubmissionsLeaveTurnsForTheLazyChecksOfPeers(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.startInvalidSubmissions(evidencenet.Caller{}, 8, 400)
	doubleVote := cluster.newDoubleVote(3, 3)
	cluster.observe(0, 3, doubleVote.First.SignedStatement)
	if cluster.scheduler.RunFor(3 * time.Second); cluster.getMetric(0, "forwarded_statements_total") == 0 {
		t.Error("the peer's vote is not verified and forwarded after 3 s")
	}
}

// One run of the scheduler starts one signature check, so its comparisons bound the rate of checks for all callers.
func TestOneRunComparesFewVotesOfACrowdedHeight(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.startInvalidSubmissions(evidencenet.Caller{}, 1, 2000)
	service := cluster.nodes[0].Evidence
	cluster.scheduler.RunUntil(time.Second, func() bool { return service.CountUncomparedVotes() < 900 })
	previousCount := service.CountUncomparedVotes()
	cluster.scheduler.RunUntil(time.Second, func() bool { return service.CountUncomparedVotes() < previousCount })
	if comparedCount := previousCount - service.CountUncomparedVotes(); comparedCount != 1 {
		t.Errorf("one run compared %d votes with 1,024 others each, expected 1", comparedCount)
	}
}
