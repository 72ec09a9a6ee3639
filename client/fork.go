package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/privatefile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// witnessTimeout bounds a cross-check of one node, and the report of a fork to one node.
const witnessTimeout = 5 * time.Second

// ForkError says that the client verified two certificates which cannot be on one chain. From then on
// it trusts no node: pending rows get StatusUnknown and every call fails with this error.
type ForkError struct {
	Verdict verify.Verdict
	// Evidence is the file that "zuvaro verify" checks.
	Evidence []byte
	// Path is where Evidence was saved. It is empty without Config.ForkDirectory, or if SaveErr is set.
	Path    string
	SaveErr error
}

func (e *ForkError) Error() string {
	text := fmt.Sprintf("the chain has forked at height %d (%s, %d validators named)", e.Verdict.Height, cmp.Or(e.Verdict.Class, string(e.Verdict.Result)), len(e.Verdict.Culprits))
	switch {
	case e.SaveErr != nil:
		return fmt.Sprintf("%s; saving the proof failed: %v", text, e.SaveErr)
	case e.Path != "":
		return text + "; the proof is in " + e.Path
	}
	return text
}

// CrossCheck compares the latest verified block with the chain of every endpoint, and returns how many
// have that block. It returns a ForkError if one proves a conflicting block.
func (c *Client) CrossCheck(ctx context.Context) (agreeingCount int, err error) {
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	if err := c.verifyHeight(ctx, 1); err != nil {
		return 0, err
	}
	var count atomic.Int64
	var comparisons sync.WaitGroup
	for _, witness := range c.pool.nodes {
		comparisons.Go(func() {
			if c.compareLatestBlock(ctx, witness) == nil {
				count.Add(1)
			}
		})
	}
	comparisons.Wait()
	if fork := c.fork.Load(); fork != nil {
		return 0, fork
	}
	return int(count.Load()), nil
}

// compareLatestBlock returns nil if witness has the latest verified block.
func (c *Client) compareLatestBlock(ctx context.Context, witness *node) error {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	latest := c.chain.getBlock(c.chain.getHeight())
	if latest == nil {
		return errors.New("no block is verified yet")
	}
	commit, err := witness.getCommit(ctx, latest.GetHeight())
	if err != nil {
		// The witness may have stalled on another branch.
		if commit, latestErr := witness.getCommit(ctx, 0); latestErr == nil {
			c.fetchAncestor(ctx, witness, latest, commit.GetHeight())
			err = errors.Join(err, c.compareCommit(ctx, witness, commit))
		}
		return err
	}
	if err := c.compareCommit(ctx, witness, commit); err != nil || latest.confirmation == nil {
		return err
	}
	// Only the next header shows whether the witness agrees with the confirmed results.
	if child, err := witness.getCommit(ctx, latest.GetHeight()+1); err == nil {
		return c.compareCommit(ctx, witness, child)
	}
	return nil
}

// fetchAncestor caches the commit of height, to compare it with that of witness, from nodes that have the block latest. A faulty
// one can serve the other branch there, so each cross-check asks others, also if the height is cached. A node that is just behind
// costs nothing, because its neighbors in the cache decide.
func (c *Client) fetchAncestor(ctx context.Context, witness *node, latest *provenBlock, height types.Height) {
	const sourceCount = 2
	if height == 0 || height+1 >= latest.GetHeight() {
		return
	}
	var fetches sync.WaitGroup
	indexes := slices.DeleteFunc(rand.Perm(len(c.pool.nodes)), func(index int) bool { return c.pool.nodes[index] == witness }) //nolint:gosec // It only spreads the requests.
	// A source that does not answer must leave time for the comparison.
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout/4)
	defer cancel()
	for _, index := range indexes[:min(len(indexes), sourceCount)] {
		fetches.Go(func() {
			source := c.pool.nodes[index]
			if commit, err := source.getCommit(ctx, latest.GetHeight()); err == nil && commit.Header == latest.Header {
				_, _ = c.chain.fetchCommit(ctx, source, height) // Without it, the next cross-check tries again.
			}
		})
	}
	fetches.Wait()
}

// compareCommit verifies commit only if it claims a conflict.
func (c *Client) compareCommit(ctx context.Context, witness *node, commit *verify.CommitProof) error {
	known := c.chain.findConflict(&provenBlock{CommitProof: *commit})
	if known == nil {
		return nil
	}
	block, err := c.chain.verifyCommitOfOtherBranch(ctx, witness, commit)
	if err != nil {
		witness.recordFailure(witness.convertError(err))
		return err
	}
	return c.stopAtFork(known, block)
}

func (b *provenBlock) getBranch() (*verify.Branch, error) {
	if b.confirmation != nil {
		return b.lightClient.NewConfirmedBranch(b.confirmation)
	}
	return b.lightClient.NewBranch(&b.Header.Context, b.Header.GetCommit(b.Commit))
}

// stopAtFork saves the evidence between two conflicting blocks, stops the client, and reports the
// evidence to every node. It returns the first ForkError.
func (c *Client) stopAtFork(first, second *provenBlock) error {
	c.handleFork.Do(func() {
		fork := newForkError(first, second)
		if c.forkDirectory != "" && fork.SaveErr == nil {
			fork.Path, fork.SaveErr = saveEvidence(c.forkDirectory, fork)
		}
		c.fork.Store(fork)
		c.stop(fork)
		c.reportFork(first, second)
	})
	return context.Cause(c.lifetime)
}

func newForkError(first, second *provenBlock) *ForkError {
	firstBranch, firstErr := first.getBranch()
	secondBranch, secondErr := second.getBranch()
	if err := errors.Join(firstErr, secondErr); err != nil {
		return &ForkError{Verdict: verify.NewErrorVerdict(err), SaveErr: err}
	}
	file, verdict := verify.CompareBranches(firstBranch, secondBranch)
	if file == nil {
		// Only a history proof has shown the fork.
		verdict.Result, verdict.IsFork, verdict.Height = verify.ForkUnattributed, true, min(first.GetHeight(), second.GetHeight())
		return &ForkError{Verdict: verdict, SaveErr: errors.New("no node has sent the conflicting commit of that height")}
	}
	return &ForkError{Verdict: verdict, Evidence: file.Encode()}
}

// saveEvidence writes and syncs the evidence under a name that depends on its content.
func saveEvidence(directory string, fork *ForkError) (string, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return "", err
	}
	path := filepath.Join(directory, fmt.Sprintf("fork-%d-%.16s.json", fork.Verdict.Height, crypto.HashBytes(fork.Evidence)))
	_ = os.Remove(path) // An earlier copy may be torn; Create reports one that remains.
	if err := privatefile.Create(path, fork.Evidence); err != nil {
		return "", err
	}
	return path, nil
}

// reportFork sends every node the evidence and then both commit proofs, each in a request of its own, because a forged
// proof can exceed the limit of a request. A node that does not answer gets the evidence by gossip from the others.
func (c *Client) reportFork(first, second *provenBlock) {
	ctx, cancel := context.WithTimeout(context.Background(), witnessTimeout)
	defer cancel()
	var files []string
	firstBranch, firstErr := first.getBranch()
	if secondBranch, secondErr := second.getBranch(); firstErr == nil && secondErr == nil {
		files, _ = encodeEvidenceForNodes(first.lightClient.GetAnchor(), firstBranch, secondBranch, maxEvidenceRequestBytes) // The ForkError has evidence of any size.
	}
	for _, block := range []*provenBlock{first, second} {
		files = append(files, string(block.lightClient.NewCommitFile(&block.CommitProof).Encode()))
	}
	var reports sync.WaitGroup
	for _, n := range c.pool.nodes {
		reports.Go(func() {
			for _, file := range files {
				_, _ = n.Evidence.SubmitEvidence(ctx, connect.NewRequest(&zuvarov1.SubmitEvidenceRequest{ProofFiles: []string{file}}))
			}
		})
	}
	reports.Wait()
}
