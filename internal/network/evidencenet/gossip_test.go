package evidencenet_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func (c *testCluster) newSummary(height types.Height, culprit int) evidence.Summary {
	validators := c.chain.Genesis.Validators
	return evidence.Summary{
		Conflict: verify.Conflict{Class: types.Equivocation, Height: height}, ValidatorsHash: validators.GetHash(),
		Culprits: types.NewBitmap(validators.GetCount(), culprit),
	}
}

func (c *testCluster) sendEvidence(node, source int, list ...types.Evidence) {
	c.sendMessage(node, source, &evidencenet.Message{Evidence: list})
}

func TestReplayedEvidenceCostsNoCheckNoRoundAndNoPenalty(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 3)
	replay := &evidencenet.Message{Evidence: []types.Evidence{cluster.newDoubleVote(2, 3)}, Announced: []evidence.Summary{cluster.newSummary(2, 3)}}
	cluster.sendMessage(1, 2, replay)
	cluster.expectCommit(newOffense(3, 2, types.Equivocation))
	checkCount := cluster.sumMetric("signature_checks_total")
	for cluster.getTip() < 1000 {
		for node := range cluster.nodes {
			cluster.sendMessage(node, (node+1)%4, replay)
		}
		cluster.runToHeight(cluster.getTip() + 1)
	}
	cluster.expectNoLostRound(5)
	if cluster.sumMetric("signature_checks_total") != checkCount || cluster.sumMetric("muted_peers_total")+cluster.sumMetric("dropped_messages_total") > 0 {
		t.Error("the replay caused a signature check or a penalty")
	}
}

func TestInvalidProofMutesOnlyItsSenderAndSuppressesNoValidOne(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	valid, invalid, framed := cluster.newDoubleVote(2, 6), cluster.newDoubleVote(2, 6), cluster.newDoubleVote(2, 6)
	invalid.Second.Signature = invalid.First.Signature
	framed.First.Signers, framed.Second.Signers = types.NewBitmap(7, 0), types.NewBitmap(7, 0)
	for range 100 {
		cluster.sendEvidence(1, 5, invalid, framed)
		cluster.scheduler.RunFor(10 * time.Millisecond)
	}
	if checkCount := cluster.getMetric(1, "signature_checks_total"); checkCount > 4 || cluster.getMetric(1, "muted_peers_total") != 1 {
		t.Errorf("100 invalid messages cost %v checks", checkCount)
	}
	cluster.sendEvidence(1, 2, valid)
	cluster.expectCommit(newOffense(6, 2, types.Equivocation))
	view := cluster.nodes[1].State.GetView()
	framed.First.Height, framed.Second.Height = 3, 3
	if err := cluster.nodes[1].Evidence.VerifyEvidence(view, []types.Evidence{framed}); !errors.Is(err, types.ErrInvalidSignature) {
		t.Errorf("a block with forged evidence: got %v, expected ErrInvalidSignature", err)
	}
}

func TestPermutationsCostOneVerificationForEachOffense(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	for batch := range 20 {
		var list []types.Evidence
		for number := range 100 {
			permutation := cluster.newDoubleVote(2, 5, 6)
			permutation.Second.SignedStatement = cluster.sign(withValue(permutation.First.Statement, byte(2+number)), 5, 6)
			list = append(list, permutation)
		}
		cluster.sendEvidence(1, 5+batch%2, list...)
	}
	cluster.expectCommit(newOffense(5, 2, types.Equivocation), newOffense(6, 2, types.Equivocation))
	if checkCount, byteCount := cluster.getMetric(1, "signature_checks_total"), cluster.sumMetric("sent_bytes_total"); checkCount > 2 || byteCount > 20_000 {
		t.Errorf("2,000 permutations cost %v checks and %v bytes of gossip", checkCount, byteCount)
	}
}

func TestSilentAnnouncersDoNotKeepEvidenceFromANode(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	cluster.isCensor = func(int, *schedule.View) bool { return true }
	cluster.network.Intercept = func(message *simnet.Message) bool {
		return message.Channel != transport.Evidence || (message.From != cluster.nodes[5].endpoint && message.From != cluster.nodes[6].endpoint)
	}
	cluster.sendEvidence(2, 6, cluster.newDoubleVote(2, 6))
	for number := range 100 {
		cluster.sendMessage(1, 5+number%2, &evidencenet.Message{Announced: []evidence.Summary{cluster.newSummary(2, 6)}})
		cluster.scheduler.RunFor(10 * time.Millisecond)
	}
	if cluster.nodes[1].Evidence.GetStatus().PendingCount != 1 {
		t.Error("the node lacks the evidence after 1 s")
	}
}

func TestCensoredEvidenceIsCommittedThroughTheInclusionRule(t *testing.T) {
	cluster := newTestCluster(t, 10, defaults, 9)
	// Whoever proposes round 0 omits it, for 25 heights.
	cluster.isCensor = func(index int, view *schedule.View) bool {
		return index == view.GetProposer(0) && view.GetHeight() <= 31
	}
	cluster.sendEvidence(1, 9, cluster.newDoubleVote(2, 9))
	offense := newOffense(9, 2, types.Equivocation)
	cluster.expectCommit(offense)
	if height := cluster.commitHeights[offense]; height != 6+evidence.InclusionDelay+1 || cluster.readCommit(height).Certificate.Round == 0 {
		t.Errorf("committed at height %d, expected a later round of the first overdue height", height)
	}
}

// Only proposers verify a burst at once, so here every hop of the gossip waits for its delay.
func TestCensoredBurstSpreadsInTimeAmongTwoHundredValidators(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 200, defaults, 199)
	cluster.isCensor = func(index int, view *schedule.View) bool { return index == view.GetProposer(0) }
	var offenses []types.Offense
	for height := types.Height(1); height <= 5; height++ {
		doubleVote := cluster.newDoubleVote(height, 199)
		cluster.observe(1, 199, doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement)
		offenses = append(offenses, newOffense(199, height, types.Equivocation))
	}
	// Forwarded votes would let every node derive the evidence by itself.
	cluster.network.Intercept = func(message *simnet.Message) bool {
		return message.Channel != transport.Evidence || len(modelchain.Must(evidencenet.DecodeMessage(message.Payload)).Forwarded) == 0
	}
	cluster.expectCommit(offenses...)
	t.Logf("seen at height 6 and committed at height %d", cluster.commitHeights[offenses[4]])
}

func TestInclusionRuleDoesNotStallAChainWithoutGossip(t *testing.T) {
	cluster := newTestCluster(t, 10, defaults, 9)
	cluster.network.Intercept = func(message *simnet.Message) bool { return message.Channel != transport.Evidence }
	cluster.isCensor = func(index int, _ *schedule.View) bool { return index < 5 }
	for node := range 5 {
		cluster.sendEvidence(node, 9, cluster.newDoubleVote(2, 9))
	}
	cluster.runToHeight(25)
	if cluster.sumMetric("refused_blocks_total") == 0 || len(cluster.commitHeights) > 0 {
		t.Error("the test did not keep overdue evidence from the proposers")
	}
	cluster.network.Intercept = nil
	cluster.expectCommit(newOffense(9, 2, types.Equivocation))
}

func FuzzDecodeMessage(f *testing.F) {
	statement := types.EvidenceStatement{SignedStatement: types.SignedStatement{
		Statement: types.Statement{Type: types.Prevote, Height: 1}, Aggregate: types.Aggregate{Signers: types.Bitmap{1}},
	}}
	summaries := []evidence.Summary{{Conflict: verify.Conflict{Class: types.Lunatic, Height: 1}, Culprits: types.Bitmap{1}}}
	f.Add(new(evidencenet.Message).Encode())
	f.Add((&evidencenet.Message{
		Announced: summaries, Requested: summaries, Evidence: []types.Evidence{{First: statement, Second: statement}},
		Preview: []types.Evidence{{First: statement, Second: statement}}, Forwarded: []types.EvidenceStatement{statement}, ResyncAge: time.Second,
	}).Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzzbounds.Enforce(t, len(payload))
		if message, err := evidencenet.DecodeMessage(payload); err == nil && !bytes.Equal(message.Encode(), payload) {
			t.Error("the message has a second encoding")
		}
	})
}

func TestMutatedMessagesNameNoHonestValidatorAndStopNothing(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	doubleVote, summaries := cluster.newDoubleVote(2, 3), []evidence.Summary{cluster.newSummary(2, 3)}
	payload := (&evidencenet.Message{
		Announced: summaries, Requested: summaries, Evidence: []types.Evidence{doubleVote}, Forwarded: []types.EvidenceStatement{doubleVote.First},
	}).Encode()
	for index := range payload {
		for _, mask := range []byte{1, 0x80} {
			mutated := bytes.Clone(payload)
			mutated[index] ^= mask
			// Each comes from a new peer, which is not muted.
			cluster.nodes[1].Evidence.HandleMessage(transport.PeerID{byte(index), byte(index >> 8), mask}, mutated)
		}
		cluster.scheduler.RunFor(time.Millisecond)
	}
	cluster.expectCommit(newOffense(3, 2, types.Equivocation))
}

func TestValidEntriesOfAnInvalidBlockAreCommittedLater(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.runToHeight(20)
	var list []types.Evidence
	for height := types.Height(1); height <= 17; height++ {
		list = append(list, cluster.newDoubleVote(height, 3))
	}
	list[16].Second.Signature = list[16].First.Signature
	if err := cluster.nodes[0].Evidence.VerifyEvidence(cluster.nodes[0].State.GetView(), list); !errors.Is(err, types.ErrInvalidSignature) {
		t.Fatalf("got %v, expected ErrInvalidSignature", err)
	}
	if cluster.expectCommit(newOffense(3, 1, types.Equivocation)); len(cluster.commitHeights) != 16 {
		t.Errorf("%d offenses were committed, expected the 16 valid ones", len(cluster.commitHeights))
	}
}
