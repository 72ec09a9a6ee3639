package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// savedBlockFixture has a stalled chain, and a config whose clients share a state directory.
type savedBlockFixture struct {
	*fixture
	config client.Config
}

func newSavedBlockFixture(t *testing.T) *savedBlockFixture {
	f := &savedBlockFixture{fixture: newFixture(t, longWindow)}
	f.update(func() {
		f.chain.AppendEmptyBlocks(60)
		f.isStalled = true
	})
	f.config = f.newConfig(0)
	f.config.StateDirectory, f.config.ForkDirectory = t.TempDir(), t.TempDir()
	return f
}

// newEqualSetBranch returns a branch that shares the first commonHeight blocks and every validator set with the chain.
func (f *savedBlockFixture) newEqualSetBranch(commonHeight, height types.Height) *proofchain.Chain {
	branch := proofchain.NewWithProtocol(types.Protocol4, f.chain.Genesis.Parameters, defaultGenesisPowers...)
	branch.NextValidators, branch.KeepsSalts = f.chain.NextValidators, true
	branch.AppendEmptyBlocks(commonHeight)
	branch.AppendBlock(proofchain.NewOutcome("other branch", 1))
	branch.AppendEmptyBlocks(height)
	return branch
}

// readCommit is one run of a client whose nodes serve branch, or the chain if that is nil.
func (f *savedBlockFixture) readCommit(branch *proofchain.Chain, height types.Height) error {
	f.setFaults(nodeFaults{branch: branch})
	c := f.openClient(f.config, client.Options{HedgeDelay: 10 * time.Second})
	_, err := c.GetCommitProof(f.t.Context(), height)
	return errors.Join(err, c.Close())
}

func (f *savedBlockFixture) requireCommit(branch *proofchain.Chain, height types.Height) {
	f.t.Helper()
	if err := f.readCommit(branch, height); err != nil {
		f.t.Fatal(err)
	}
}

func (f *savedBlockFixture) requireFork(err error) {
	f.t.Helper()
	fork, isFork := errors.AsType[*client.ForkError](err)
	if !isFork {
		f.t.Fatalf("got error %v, expected a ForkError", err)
	}
	if verdict := f.checkOffline(fork.Evidence); !verdict.IsFork || len(verdict.Culprits) == 0 || fork.Path == "" {
		f.t.Errorf("got verdict %s and path %q, expected saved evidence of a fork with culprits", verdict.EncodeJSON(), fork.Path)
	}
}

func (f *savedBlockFixture) listBlockFiles() []string {
	paths, _ := filepath.Glob(filepath.Join(f.config.StateDirectory, "*.block"))
	return paths
}

func TestBlockOfAnEarlierRunShowsAForkWithEqualValidatorSets(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const savedHeight = 25
	for name, test := range map[string]struct{ branchHeight, readHeight types.Height }{
		"same height":                {savedHeight, 0},
		"next height":                {savedHeight + 1, 0},
		"later epoch":                {savedHeight + 30, 0},
		"read below the saved block": {savedHeight + 30, savedHeight - 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSavedBlockFixture(t)
			f.requireCommit(nil, savedHeight)
			branch := f.newEqualSetBranch(savedHeight-3, test.branchHeight)
			for range 2 {
				f.requireFork(f.readCommit(branch, test.readHeight))
			}
			f.requireCommit(nil, 0)
		})
	}
}

func TestSavedBlockIsKeptUntilTheOtherBranchReachesIt(t *testing.T) {
	t.Parallel()
	f := newSavedBlockFixture(t)
	f.requireCommit(nil, 25)
	f.requireCommit(f.newEqualSetBranch(12, 15), 0)
	f.requireFork(f.readCommit(f.newEqualSetBranch(12, 30), 0))
}

func TestLowerBlockWithALaterTimeShowsAFork(t *testing.T) {
	t.Parallel()
	f := newSavedBlockFixture(t)
	f.requireCommit(nil, 25)
	branch := f.newEqualSetBranch(12, 15)
	last := branch.Blocks[len(branch.Blocks)-1]
	last.Header.Context.ParentTime += 60_000
	last.Commit = branch.SignCommit(&last.Header, last.Validators)
	f.requireFork(f.readCommit(branch, 0))
}

func TestLowerBlockWithALaterTimeShowsAForkWithinOneRun(t *testing.T) {
	t.Parallel()
	for _, heights := range [][2]types.Height{{25, 15}, {15, 25}} {
		f := newSavedBlockFixture(t)
		branch := f.newEqualSetBranch(12, 15)
		last := branch.Blocks[len(branch.Blocks)-1]
		last.Header.Context.ParentTime += 60_000
		last.Commit = branch.SignCommit(&last.Header, last.Validators)
		branches := map[types.Height]*proofchain.Chain{15: branch}

		c := f.openClient(f.config, client.Options{})
		f.setFaults(nodeFaults{branch: branches[heights[0]]})
		if _, err := c.GetCommitProof(t.Context(), heights[0]); err != nil {
			t.Fatal(err)
		}
		f.setFaults(nodeFaults{branch: branches[heights[1]]})
		_, err := c.GetCommitProof(t.Context(), heights[1])
		f.requireFork(err)
	}
}

func TestRowOfAnEarlierRunIsNotSignedAgainOnAnotherBranch(t *testing.T) {
	t.Parallel()
	f := newSavedBlockFixture(t)
	f.update(func() { f.isStalled = false })
	first := f.openClient(f.config, client.Options{})
	f.requireStatus("settled", f.settle(first, newRow(0, "INV-1", 1))...)
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	// The other branch has the same parameters and validator keys, and lacks the row.
	other := newFixture(t, longWindow)
	other.update(func() { other.chain.AppendEmptyBlocks(first.GetVerifiedHeight() + 5) })
	f.config.Endpoints = other.newConfig().Endpoints
	second := f.openClient(f.config, client.Options{})
	_, _ = second.Settle(t.Context(), newRow(0, "INV-1", 1))
	f.requireFork(second.Close())
	if count := other.getSubmissionCount(); count != 0 {
		t.Errorf("the other branch got %d submissions, expected none", count)
	}
}

func TestAnswerWithoutAProofIsComparedWithTheSavedBlock(t *testing.T) {
	t.Parallel()
	f := newSavedBlockFixture(t)
	f.requireCommit(nil, 25)
	f.setFaults(nodeFaults{branch: f.newEqualSetBranch(12, 30)})
	_, err := f.openClient(f.config, client.Options{}).ListAssets(t.Context())
	f.requireFork(err)
}

func TestRunsOnOneBranchKeepOneBlockFile(t *testing.T) {
	t.Parallel()
	f := newSavedBlockFixture(t)
	for _, height := range []types.Height{5, 5, 6, 40, 7, 60} {
		f.requireCommit(nil, height)
		if paths := f.listBlockFiles(); len(paths) != 1 {
			t.Fatalf("after height %d, got files %v, expected one", height, paths)
		}
	}
	if err := os.Truncate(f.listBlockFiles()[0], 100); err != nil {
		t.Fatal(err)
	}
	f.requireCommit(nil, 9)
	f.requireFork(f.readCommit(f.newEqualSetBranch(5, 20), 0))
}

func TestUncertifiedConflictWithASavedBlockIsNoFork(t *testing.T) {
	t.Parallel()
	f := newSavedBlockFixture(t)
	f.requireCommit(nil, 25)
	branch := f.newEqualSetBranch(40, 41)
	branch.Blocks[24].Header.Payload.Time++
	f.setFaults(nodeFaults{branch: branch}, 0, 1, 2)
	if _, err := f.openClient(f.config, client.Options{}).GetCommitProof(t.Context(), 30); err != nil {
		t.Error(err)
	}
}

func TestClientPaysOnlyWhileItCanKeepItsState(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	config := f.newConfig(0)
	config.StateDirectory = filepath.Join(t.TempDir(), "state")
	first := f.openClient(config, client.Options{})
	// Permissions would not stop root.
	if err := os.WriteFile(config.StateDirectory, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]*client.Client{"unwritable": first, "unreadable": f.openClient(config, client.Options{})} {
		if _, err := c.Settle(t.Context(), newRow(0, "a", 1)); err == nil || !strings.Contains(err.Error(), "state_directory") || f.getSubmissionCount() > 0 {
			t.Errorf("%s: got error %v and %d submissions, expected a refusal", name, err, f.getSubmissionCount())
		}
	}
	if err := os.Remove(config.StateDirectory); err != nil {
		t.Fatal(err)
	}
	f.requireStatus(client.StatusSettled, f.settle(first, newRow(0, "a", 1))...)
}
