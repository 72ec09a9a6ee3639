package evidencenet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func (c *testCluster) forgeAmnesia(height types.Height) *verify.ProofFile {
	return c.forgeCommit(height, 9, func(header *types.Header) { header.Payload.Time++ })
}

func TestDamagedForkProofKeepsTheAlarmAndIsRebuiltFromCommittedEvidence(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	cluster.submitProofs(0, cluster.forgeAmnesia(4))
	cluster.expectCommit(types.Offense{Height: 4, Class: types.Amnesia})
	if err := cluster.nodes[0].disk.CorruptByte(cluster.findEvidenceFile(0, "forks/"), 100); err != nil {
		t.Fatal(err)
	}
	if cluster.restartAfterKill(0); cluster.nodes[0].Evidence.GetStatus().ForkCount != 1 {
		t.Error("the damaged file raises no alarm")
	}
	cluster.scheduler.RunFor(time.Second)
	if cluster.restartAfterKill(0); len(cluster.nodes[0].Evidence.ListForkProofs()) != 1 || cluster.getMetric(0, "damage_total") > 0 {
		t.Error("the file is not rebuilt")
	}
	if err := cluster.nodes[0].disk.Remove(cluster.findEvidenceFile(0, "forks/")); err != nil {
		t.Fatal(err)
	}
	cluster.restartAfterKill(0)
	if cluster.scheduler.RunFor(3 * time.Second); cluster.nodes[0].Evidence.GetStatus().ForkCount > 0 {
		t.Error("the alarm returns after the file was moved away")
	}
}

func TestFullStoreOfForkProofsTakesOneThatNamesAFurtherKey(t *testing.T) {
	skipIfShort(t)
	const proofLimit = 256
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	cluster.runToHeight(proofLimit + 10)
	for height := range types.Height(proofLimit) {
		cluster.submitProofs(1, cluster.forgeAmnesia(height+3))
	}
	cluster.submitProofs(1, cluster.forgeCommit(2, 0, func(header *types.Header) { header.Context.StateRoot[0]++ }))
	cluster.restartAfterPowerLoss(1)
	if cluster.expectForkAlarm(1); cluster.nodes[1].Evidence.GetStatus().ForkCount != proofLimit {
		t.Errorf("the node stores %d proofs, expected %d", cluster.nodes[1].Evidence.GetStatus().ForkCount, proofLimit)
	}
}

// forgeHandovers returns count epoch proofs, each of which hands over to another set of one key, with the last set.
func (c *testCluster) forgeHandovers(count int) (proofs []*types.EpochProof, last *types.ValidatorSet) {
	last, keys := c.chain.Genesis.Validators, []modelscheme.Key{1, 2, 3}
	for epoch := range types.Epoch(count) {
		next := modelchain.Must(types.NewValidatorSet([]types.Validator{modelchain.NewValidator(10, 1, 1+types.Power(epoch))}))
		header := types.Header{Context: types.Context{
			Height: c.chain.Genesis.Parameters.EpochLength.GetCutoffHeight(epoch), ValidatorsHash: last.GetHash(), NextValidatorsHash: next.GetHash(),
		}}
		commit := c.chain.SignStatement(header.GetStatement(types.Precommit, 0), last, keys...).GetCertificate()
		proofs, last, keys = append(proofs, &types.EpochProof{Header: header, Commit: commit, NextValidators: next}), next, []modelscheme.Key{10}
	}
	return proofs, last
}

func TestNodeFollowsOnlyTheFirstForgedHandoversOfAFile(t *testing.T) {
	parameters := defaults
	parameters.EpochLength = 10
	cluster := newTestCluster(t, 4, parameters, 1, 2, 3)
	cluster.runToHeight(12)
	proofs, _ := cluster.forgeHandovers(50)
	// A node that followed the whole file would find it invalid.
	proofs[20].Commit.Signature[0] ^= 1
	file := verify.NewCutoffFile(verify.NewEnvelope(verify.CommitKind, cluster.chain.ID), proofs)
	startTime := cluster.scheduler.GetTime()
	if found := cluster.submitProofs(0, file); !found.Verdict.IsFork || found.Verdict.Height != proofs[0].Header.Context.Height {
		t.Errorf("got %+v, expected a fork at the first cutoff", found.Verdict)
	}
	if cluster.scheduler.GetTime() != startTime {
		t.Error("the answer waited for signature checks, so the node took the certificates of an invalid file as votes")
	}
}

func TestEvidenceFileUnderAForgedSetConvictsTheSignersOfItsCutoff(t *testing.T) {
	parameters := defaults
	parameters.EpochLength = 10
	cluster := newTestCluster(t, 4, parameters, 1, 2, 3)
	cluster.runToHeight(12)
	proofs, forgedSet := cluster.forgeHandovers(1)
	newSide := func(value byte) verify.EvidenceSide {
		vote := cluster.chain.SignStatement(withValue(cluster.getStatement(types.Prevote, 11, 0), value), forgedSet, 10)
		return verify.EvidenceSide{EpochProofs: slices.Clone(proofs), Statement: types.EvidenceStatement{SignedStatement: vote, ValidatorsHash: forgedSet.GetHash()}}
	}
	cluster.submitProofs(0, &verify.EvidenceFile{Envelope: verify.NewEnvelope(verify.EvidenceKind, cluster.chain.ID), First: newSide(1), Second: newSide(2)})
	cluster.expectForkAlarm(0)
}

// Across a handover, a confirm and the next height's commit can share few signers.
func TestForgedSuccessorAtAHandoverIsAttributedAndReplacesAWeakerProof(t *testing.T) {
	parameters := defaults
	parameters.EpochLength = 10
	cluster := newTestCluster(t, 7, parameters, 1, 2, 3, 4, 5, 6)
	cluster.sendEvidence(0, 1, cluster.newDoubleVote(2, 3, 4, 5, 6))
	cluster.runToHeight(14)
	node, last := cluster.nodes[0], cluster.readCommit(10)
	validators := node.State.GetView().Validators
	outcome := types.Outcome{Kind: types.TransferOutcome, Status: types.StatusSettled,
		Transfer: types.Transfer{Credit: 1, Amount: 1, Asset: cluster.chain.Genesis.BondAsset, Reference: "forged"}}
	successor := cluster.readCommit(11).Header
	successor.Context.ResultsRoot = crypto.NewMerkleTree([]types.Hash{outcome.GetHash()}).GetRoot()
	commit := cluster.chain.SignStatement(successor.GetStatement(types.Precommit, 0), validators, 0, 1, 2)
	receipt := node.LightClient.NewReceiptFile(&verify.Confirmation{
		CommitProof: verify.CommitProof{Header: last.Header, Commit: last.Certificate}, NextContext: successor.Context,
		Successor: &verify.Successor{Payload: successor.Payload, Commit: commit.GetCertificate()},
	}, &outcome, verify.RangeProof{OutcomeCount: 1})
	confirm := cluster.sign(cluster.getStatement(types.Confirm, 10, 0), 2, 3, 4, 5, 6)
	weak := modelchain.Must(node.LightClient.NewEvidenceFile(&types.Evidence{
		First:  types.EvidenceStatement{SignedStatement: confirm, ValidatorsHash: cluster.chain.Genesis.Validators.GetHash()},
		Second: types.EvidenceStatement{SignedStatement: commit, ValidatorsHash: validators.GetHash()},
	}))
	if found := cluster.submitProofs(0, weak); found.Verdict.NamesOverAThird() {
		t.Fatalf("the weak proof names %d of %d", found.Verdict.CulpritPower, found.Verdict.TotalPower)
	}
	cluster.submitProofs(0, receipt)
	cluster.restartAfterPowerLoss(0)
	cluster.expectForkAlarm(0)
}

// A client continues its list after a case that it has, so uncommitted cases must keep their relative order.
func TestOrderOfUncommittedForksIsIndependentOfTheirState(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	cluster.isolate(0)
	next := cluster.nodes[0].State.GetView().Context
	next.ParentHash[0] ^= 1
	forkIDs := []string{cluster.submitProofs(0, cluster.forgeCommit(cluster.getTip(), 0, func(header *types.Header) { header.Context = next })).ID}
	for height := types.Height(1); height <= 3; height++ {
		forkIDs = append(forkIDs, cluster.submitProofs(0, cluster.forgeCommit(height, 5, func(header *types.Header) { header.Payload.Time++ })).ID)
	}
	doubleVote := cluster.submitProofs(0, modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(new(cluster.newDoubleVote(2, 3)))))
	slices.Sort(forkIDs)
	var listedIDs []string
	for _, listed := range modelchain.Must(cluster.nodes[0].Evidence.ListCasesNow(0)).Cases {
		listedIDs = append(listedIDs, listed.ID)
	}
	if expected := append([]string{doubleVote.ID}, forkIDs...); !slices.Equal(listedIDs, expected) {
		t.Errorf("the node lists %v, expected %v", listedIDs, expected)
	}
}
