package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const disguisedHeight = 25

// disguiseBranch saves the block of disguisedHeight, and returns the faults of a node of another branch that serves that block and its child.
func (f *savedBlockFixture) disguiseBranch() nodeFaults {
	f.requireCommit(nil, disguisedHeight)
	disguise := f.nodes[0].getView()
	disguise.Blocks = disguise.Blocks[:disguisedHeight+1]
	return nodeFaults{branch: f.newEqualSetBranch(disguisedHeight-3, disguisedHeight+40), disguise: disguise}
}

// requireDisguisedFork runs a client that reads, and one that pays.
func (f *savedBlockFixture) requireDisguisedFork() {
	f.t.Helper()
	_, readErr := f.openClient(f.config, client.Options{HedgeDelay: 10 * time.Second}).GetCommitProof(f.t.Context(), 0)
	for _, err := range []error{readErr, f.settle(f.openClient(f.config, client.Options{}), newRow(0, "INV-1", 1))[0].Err} {
		if fork, isFork := errors.AsType[*client.ForkError](err); !isFork || fork.Verdict.Height != disguisedHeight || f.getSubmissionCount() > 0 {
			f.t.Errorf("got error %v and %d submissions, expected a fork at height %d and none", err, f.getSubmissionCount(), disguisedHeight)
		}
	}
}

func TestNodeThatServesTheSavedBlockCannotHideAnotherBranch(t *testing.T) {
	t.Parallel()
	f := newSavedBlockFixture(t)
	f.setFaults(f.disguiseBranch())
	f.requireDisguisedFork()
}

func TestRowIsNotSignedWithoutAProofThatTheChainExtendsTheSavedBlock(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newSavedBlockFixture(t)
	disguised := f.disguiseBranch()
	disguised.hidesHistory = true
	f.setFaults(disguised)
	// More runs read the branch than the directory keeps blocks.
	for height := types.Height(disguisedHeight + 3); height <= disguised.branch.GetHeight(); height += 3 {
		reader := f.openClient(f.config, client.Options{})
		if _, err := reader.GetCommitProof(t.Context(), height); errors.Join(err, reader.Close()) != nil {
			t.Fatal(err)
		}
	}
	for name, faults := range map[string]nodeFaults{"no proof": disguised, "below the fork": {frozenHeight: disguisedHeight - 5}} {
		f.setFaults(faults)
		c := f.openClient(f.config, client.Options{Timeout: time.Second})
		if result := f.settle(c, newRow(0, "INV-1", 1))[0]; !errors.Is(result.Err, client.ErrNotSent) || c.GetStatistics().SignatureCount > 0 {
			t.Errorf("%s: the row has the error %v, expected that it was not sent", name, result.Err)
		}
		_ = c.Close()
	}
	disguised.hidesHistory = false
	f.setFaults(disguised)
	f.requireDisguisedFork()
}

func TestRunningClientDoesNotWaitForHistoryProofs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{hidesHistory: true})
	c := f.newClient(0)
	for _, row := range newRows(0, "row-", 4) {
		f.requireStatus(client.StatusSettled, f.settle(c, row)...)
		f.waitForBlocks(3)
	}
}

func TestDraftOfAnotherBranchIsNotSigned(t *testing.T) {
	t.Parallel()
	f := newSavedBlockFixture(t)
	f.setFaults(nodeFaults{branch: f.newEqualSetBranch(12, 30)})
	creator := f.newClient(0)
	row := client.DraftRow{Signer: chaintest.Must(creator.GetSigner(proofchain.GetFirmName(0))), Transfer: newRow(0, "INV-1", 1).Transfer}
	draft := chaintest.Must(creator.CreateGroupDraft(t.Context(), []client.DraftRow{row}))
	if err := creator.SignDraft(t.Context(), draft); err != nil {
		t.Fatal(err)
	}
	f.setFaults(nodeFaults{})
	if err := f.newClient(0).SignDraft(t.Context(), draft); err == nil || !strings.Contains(err.Error(), "checked hash") {
		t.Errorf("got error %v, expected one about the checked hash", err)
	}
}

// The fake chain executes only batches of the version that their checked block calls for.
func TestClientPaysBeforeAndAfterTheUpgradeToProtocol4(t *testing.T) {
	t.Parallel()
	f := newLegacyFixture(t, types.Protocol3)
	f.setFaults(nodeFaults{hidesHistory: true})
	config, rows := f.newConfig(0), newRows(0, "row-", 5)
	config.StateDirectory = t.TempDir()
	earlier := f.openClient(config, client.Options{})
	results := f.settle(earlier, rows[0])
	_ = earlier.Close()
	f.waitForBlocks(3)
	c := f.openClient(config, client.Options{})
	results = append(results, f.settle(c, rows[1])...)
	f.update(func() { f.chain.Protocol4Height = f.chain.GetHeight() + 2 })
	f.setFaults(nodeFaults{})
	for _, row := range rows[2:] {
		results = append(results, f.settle(c, row)...)
	}
	f.requireStatus(client.StatusSettled, results...)
	f.requireSamePositions(results, f.settleEach(f.openClient(config, client.Options{}), rows))
}
