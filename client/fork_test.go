package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestCrossCheckFindsAForkWhoseOtherBranchHasStalled(t *testing.T) {
	f := newFixture(t, longWindow)
	f.waitForBlocks(2)
	f.setFaults(nodeFaults{branch: f.newBranch(f.getHeight())}, 2)
	f.waitForBlocks(10)
	c := f.newClient(0)
	if _, err := c.GetCommitProof(t.Context(), f.getHeight()); err != nil {
		t.Fatal(err)
	}
	if _, err := c.CrossCheck(t.Context()); !errors.As(err, new(*client.ForkError)) {
		t.Errorf("got error %v, expected a ForkError", err)
	}
}

func TestSavedEpochProofsOfAnotherBranchShowAFork(t *testing.T) {
	slowtest.SkipIfShort(t)
	// The other branch ends within the saved epochs, or above them. An uncertified one is only a faulty node.
	for _, test := range []struct {
		height      types.Height
		isCertified bool
	}{{25, true}, {agedHeight, true}, {agedHeight + 30, true}, {agedHeight, false}} {
		f := newAgedFixture(t)
		config := f.newConfig()
		config.StateDirectory = t.TempDir()
		f.readConcurrently(f.openClient(config, client.Options{}))
		branch := f.newBranch(test.height)
		if !test.isCertified {
			branch = proofchain.NewWithProtocol(types.Protocol4, f.chain.Genesis.Parameters, 1)
			branch.AppendEmptyBlocks(test.height)
		}
		f.setFaults(nodeFaults{branch: branch})
		var options client.Options
		if !test.isCertified {
			options.Timeout = time.Second
		}
		_, err := f.openClient(config, options).GetCommitProof(t.Context(), 0)
		fork, isFork := errors.AsType[*client.ForkError](err)
		if err == nil || isFork != test.isCertified || (isFork && len(f.checkOffline(fork.Evidence).Culprits) == 0) {
			t.Errorf("%+v: got error %v", test, err)
		}
	}
}
