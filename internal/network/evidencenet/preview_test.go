package evidencenet_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newDoubleVotes returns one double vote of signer for each height up to lastHeight.
func (c *testCluster) newDoubleVotes(lastHeight types.Height, signer int) (list []types.Evidence) {
	for height := range lastHeight {
		list = append(list, c.newDoubleVote(height+1, signer))
	}
	return list
}

func TestValidatorsVerifyThePreviewedEvidenceBeforeTheProposal(t *testing.T) {
	const entryCount = 16
	cluster := newTestCluster(t, 10, defaults, 9)
	cluster.runToHeight(entryCount + 4)
	view := cluster.nodes[0].State.GetView()
	proposer, list := view.GetProposer(0), cluster.newDoubleVotes(entryCount+4, 9)
	// Gossip alone would make the validator verify these only after several intervals.
	validator := (proposer + 1) % 9
	if validator == view.PredictNextProposer(0) {
		validator = (validator + 1) % 9
	}
	cluster.sendEvidence(proposer, validator, list...)
	cluster.scheduler.RunFor(defaults.GetBlockInterval() / 2)
	if count := cluster.getMetric(validator, "signature_checks_total"); count != 2*entryCount || cluster.getTip() >= view.GetHeight() {
		t.Fatalf("%v statements are verified at tip %d, expected %d before block %d", count, cluster.getTip(), 2*entryCount, view.GetHeight())
	}
	cluster.runToHeight(view.GetHeight())
	block := modelchain.Must(cluster.nodes[0].Store.ReadCommitted(view.GetHeight())).Block
	if count := cluster.getMetric(validator, "signature_checks_total"); count != 2*entryCount || len(block.Evidence) != entryCount {
		t.Errorf("the block has %d entries and %v statements are verified, expected the preview and no further check", len(block.Evidence), count)
	}
	cluster.expectCommit(newOffense(9, entryCount+4, types.Equivocation))
	cluster.expectNoLostRound(5)
}

func TestOnlyTheProposersFirstPreviewIsVerified(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	proposer, list := cluster.nodes[0].State.GetView().GetProposer(0), cluster.newDoubleVotes(3, 3)
	node := (proposer + 1) % 4
	cluster.scheduler.RunFor(100 * time.Millisecond)
	for index, step := range []struct {
		source        int
		expectedCount float64
	}{{(proposer + 2) % 4, 0}, {proposer, 2}, {proposer, 2}} {
		cluster.sendMessage(node, step.source, &evidencenet.Message{Preview: list[index : index+1]})
		cluster.scheduler.RunFor(50 * time.Millisecond)
		if count := cluster.getMetric(node, "signature_checks_total"); count != step.expectedCount {
			t.Errorf("after preview %d: %v statements are verified, expected %v", index, count, step.expectedCount)
		}
	}
	// The proposer's block did not hold what it previewed.
	cluster.expectCommit(newOffense(3, 2, types.Equivocation))
}

func TestRedundantPermutationsMaskNoFurtherOffender(t *testing.T) {
	cluster := newTestCluster(t, 13, defaults, 9, 10, 11, 12)
	cluster.sendEvidence(0, 1, cluster.newDoubleVote(2, 9, 10), cluster.newDoubleVote(3, 11))
	cluster.expectCommit(newOffense(9, 2, types.Equivocation), newOffense(11, 3, types.Equivocation))
	// Validator 12 signs only one statement of this proof, which therefore says nothing about it.
	oneSided := cluster.newDoubleVote(2, 9, 12)
	oneSided.Second = cluster.newDoubleVote(2, 9).Second
	cluster.sendEvidence(0, 1, oneSided, cluster.newDoubleVote(2, 9, 10), cluster.newDoubleVote(2, 10), cluster.newDoubleVote(3, 11),
		cluster.newDoubleVote(2, 10, 11), cluster.newDoubleVote(2, 12), cluster.newDoubleVote(3, 9))
	cluster.expectCommit(newOffense(11, 2, types.Equivocation), newOffense(12, 2, types.Equivocation), newOffense(9, 3, types.Equivocation))
}
