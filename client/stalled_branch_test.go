package client_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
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
