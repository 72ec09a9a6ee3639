package client_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// agedHeight is in epoch 40 of a fakeChain.
const agedHeight = 401

func newAgedFixture(t *testing.T) *fixture {
	f := newFixture(t, longWindow)
	f.update(func() {
		f.chain.AppendEmptyBlocks(agedHeight)
		f.isStalled = true
	})
	return f
}

// readConcurrently makes 50 calls that each need all epoch proofs, and returns how many pages of them the nodes served.
func (f *fixture) readConcurrently(c *client.Client) (pageCount int64) {
	var calls sync.WaitGroup
	for range 50 {
		calls.Go(func() {
			if proof, err := c.GetCommitProof(f.t.Context(), agedHeight); err != nil || f.checkOffline(proof.Encode()).Result != verify.Valid {
				f.t.Errorf("got an invalid proof or error %v", err)
			}
		})
	}
	calls.Wait()
	for _, node := range f.nodes {
		pageCount += node.epochPageCount.Swap(0)
	}
	return pageCount
}

func TestEpochProofsAreFetchedOnceAndKeptBetweenRuns(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newAgedFixture(t)
	config := f.newConfig()
	config.StateDirectory = filepath.Join(t.TempDir(), "state")
	// Each page holds two proofs, and each node can be asked for each page.
	if pageCount := f.readConcurrently(f.openClient(config, client.Options{})); pageCount < 20 || pageCount > 20*int64(len(f.nodes)) {
		t.Errorf("the first run fetched %d pages, expected 20 to 80", pageCount)
	}
	if pageCount := f.readConcurrently(f.openClient(config, client.Options{})); pageCount != 0 {
		t.Errorf("the second run fetched %d pages, expected none", pageCount)
	}
	path := filepath.Join(config.StateDirectory, f.chain.ID.String()+".epochs")
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	data[len(data)/2] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	c := f.openClient(config, client.Options{})
	if pageCount := f.readConcurrently(c); pageCount < 20 {
		t.Errorf("the run with a damaged file fetched %d pages, expected all 20", pageCount)
	}
	if checkpoint, err := c.GetCheckpoint(t.Context()); err != nil || checkpoint.Epoch < 40 || checkpoint.Validators.GetHash() != f.chain.NextValidators.GetHash() {
		t.Errorf("got checkpoint %+v and error %v", checkpoint, err)
	}
}

func TestCallThatWaitsForEpochProofsEndsWithItsContext(t *testing.T) {
	t.Parallel()
	f := newAgedFixture(t)
	config := f.newConfig()
	config.Endpoints = config.Endpoints[:1]
	isRequested := make(chan struct{}, 1)
	f.setFaults(nodeFaults{onEpochPage: func(ctx context.Context) {
		select {
		case isRequested <- struct{}{}:
		default:
		}
		<-ctx.Done()
	}})
	c := f.openClient(config, client.Options{})
	var calls sync.WaitGroup
	for range 10 {
		calls.Go(func() {
			if _, err := c.GetCommitProof(t.Context(), agedHeight); err == nil {
				t.Error("a call succeeded without epoch proofs")
			}
		})
	}
	<-isRequested
	if err := c.Close(); err != nil {
		t.Error(err)
	}
	calls.Wait()
}
