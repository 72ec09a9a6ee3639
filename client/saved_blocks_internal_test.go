package client

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	prunedHeight   types.Height = 5
	outageDuration              = time.Hour
)

var errForkFound = errors.New("the client found a fork")

// archivingNode serves the commits of chain, and those up to prunedHeight only after archiveLatency.
type archivingNode struct {
	zuvarov1connect.ChainServiceClient
	chain          *proofchain.Chain
	archiveLatency time.Duration
	// servesHashes is false for a node that is still fetching its block hashes. nextContextHash replaces the true one.
	servesHashes    bool
	nextContextHash []byte
}

func (a *archivingNode) GetHistoryProofs(_ context.Context, request *connect.Request[zuvarov1.GetHistoryProofsRequest],
) (*connect.Response[zuvarov1.GetHistoryProofsResponse], error) {
	if !a.servesHashes {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the node lacks the hashes"))
	}
	block := a.chain.Blocks[request.Msg.Heights[0]-1]
	response := &zuvarov1.GetHistoryProofsResponse{
		HistoryProofs:   [][]byte{(&verify.HistoryProof{Height: block.GetHeight(), BlockHash: block.Header.GetHash()}).Encode()},
		NextContextHash: new(block.NextContext.GetHash())[:],
	}
	if a.nextContextHash != nil {
		response.NextContextHash = a.nextContextHash
	}
	return connect.NewResponse(response), nil
}

func (a *archivingNode) GetCommit(ctx context.Context, request *connect.Request[zuvarov1.GetCommitRequest]) (*connect.Response[zuvarov1.GetCommitResponse], error) {
	height := types.Height(request.Msg.GetHeight())
	if height == 0 {
		height = types.Height(len(a.chain.Blocks))
	} else if height <= prunedHeight {
		select {
		case <-time.After(a.archiveLatency):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return connect.NewResponse(&zuvarov1.GetCommitResponse{Commit: a.chain.Blocks[height-1].CommitProof.AppendTo(nil)}), nil
}

// archiveFixture runs clients of one node in virtual time. Its state directory starts with the block of prunedHeight.
type archiveFixture struct {
	archivingNode
	t         *testing.T
	directory string
}

func runWithArchiveFixture(t *testing.T, test func(*testing.T, *archiveFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &archiveFixture{t: t, directory: t.TempDir()}
		f.chain = proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1)
		f.chain.AppendEmptyBlocks(20)
		f.measureRun(prunedHeight, Options{})
		test(t, f)
	})
}

func (f *archiveFixture) openClient(options Options) *Client {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	c, err := New(Config{Genesis: f.chain.Genesis, StateDirectory: f.directory, Endpoints: []Endpoint{{URL: "http://127.0.0.1:1"}}}, options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = c.Close() })
	c.pool.nodes[0].Chain = new(f.archivingNode)
	c.chain.stopAtFork = func(_, _ *provenBlock) error { return errForkFound }
	return c
}

func (f *archiveFixture) verifyCommit(c *Client, height types.Height) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), c.options.Timeout)
	defer cancel()
	_, err := c.chain.fetchCommit(ctx, c.pool.nodes[0], height)
	return err
}

// measureRun returns how long a new client takes to verify the commits of height and of the height before it.
func (f *archiveFixture) measureRun(height types.Height, options Options) time.Duration {
	f.t.Helper()
	c, start := f.openClient(options), time.Now()
	if err := errors.Join(f.verifyCommit(c, height-1), f.verifyCommit(c, height), c.Close()); err != nil {
		f.t.Fatal(err)
	}
	return time.Since(start)
}

func (f *archiveFixture) switchBranch() {
	f.chain = proofchain.New(f.chain.Genesis.Parameters, 1, 1, 1, 1)
	f.chain.AppendBlock(proofchain.NewOutcome("other branch", 1))
	f.chain.AppendEmptyBlocks(20)
}

func (f *archiveFixture) listBlockFiles() []string {
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*"+blockFileSuffix))
	return paths
}

func TestSilentArchiveDoesNotHoldUpRunsWithAHigherSavedBlock(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		f.archiveLatency = outageDuration
		f.measureRun(10, Options{})
		if duration := f.measureRun(15, Options{}); duration > 250*time.Millisecond {
			t.Errorf("the second run of the outage took %s, expected at most 250ms", duration)
		}
		f.archiveLatency = 100 * time.Millisecond
		if f.measureRun(20, Options{}); len(f.listBlockFiles()) != 1 {
			t.Errorf("got files %v after the outage, expected one", f.listBlockFiles())
		}
	})
}

func TestSilentArchiveDoesNotHoldUpARunBeforeTheSuccessorOfAConfirmedBlock(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		f.archiveLatency = outageDuration
		c := f.openClient(Options{})
		_, err := c.chain.verifyConfirmation(t.Context(), c.pool.nodes[0], f.chain.Blocks[19].AppendTo(nil))
		if err = errors.Join(err, c.Close()); err != nil {
			t.Fatal(err)
		}
		if duration := f.measureRun(20, Options{}); duration > 250*time.Millisecond {
			t.Errorf("the second run of the outage took %s, expected at most 250ms", duration)
		}
	})
}

func TestSilentArchiveDoesNotUseUpAShortTimeout(t *testing.T) {
	runWithArchiveFixture(t, func(_ *testing.T, f *archiveFixture) {
		f.archiveLatency = outageDuration
		f.measureRun(10, Options{Timeout: 4 * time.Second})
	})
}

func TestSlowArchiveShowsAForkBeforeTheFirstBlock(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		f.switchBranch()
		f.archiveLatency, f.servesHashes = 4*time.Second, true
		if err := f.verifyCommit(f.openClient(Options{}), 10); !errors.Is(err, errForkFound) {
			t.Errorf("got error %v, expected a fork", err)
		}
	})
}

func TestLateAnswerForALowerSavedBlockShowsAFork(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		f.switchBranch()
		f.archiveLatency = outageDuration
		f.measureRun(10, Options{})
		f.archiveLatency = 2 * time.Second
		c := f.openClient(Options{})
		_ = f.verifyCommit(c, 15) // It can precede the archive's answer.
		time.Sleep(3 * time.Second)
		if err := f.verifyCommit(c, 16); !errors.Is(err, errForkFound) {
			t.Errorf("got error %v, expected a fork", err)
		}
	})
}

func TestDamagedBlockFileIsLogged(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		path := f.listBlockFiles()[0]
		if err := os.Truncate(path, 100); err != nil {
			t.Fatal(err)
		}
		var output bytes.Buffer
		f.measureRun(10, Options{Logger: slog.New(slog.NewTextHandler(&output, nil))})
		if strings.Count(output.String(), filepath.Base(path)) != 1 {
			t.Errorf("got log %q, expected one warning with %s", &output, path)
		}
	})
}

func TestSilentArchiveDoesNotDelayTheFirstRun(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		f.archiveLatency, f.servesHashes = outageDuration, true
		if duration := f.measureRun(10, Options{}); duration > 250*time.Millisecond {
			t.Errorf("the first run of an archive outage took %s, expected at most 250ms", duration)
		}
	})
}

func TestConfirmedSavedBlockWaitsForTheArchiveOnlyIfTheNextContextDiffers(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		c := f.openClient(Options{})
		_, err := c.chain.verifyConfirmation(t.Context(), c.pool.nodes[0], f.chain.Blocks[prunedHeight-1].AppendTo(nil))
		if err = errors.Join(err, c.Close()); err != nil {
			t.Fatal(err)
		}
		f.archiveLatency, f.servesHashes = outageDuration, true
		for _, nextContextHash := range [][]byte{make([]byte, len(types.Hash{})), nil} {
			f.nextContextHash = nextContextHash
			c, start := f.openClient(Options{}), time.Now()
			if _, err := c.chain.compareSavedBlocks(t.Context(), c.pool.nodes[0], 10); err != nil || (time.Since(start) > time.Second) != (nextContextHash != nil) {
				t.Errorf("with the next context hash %x, the comparison returned %v after %s", nextContextHash, err, time.Since(start))
			}
		}
	})
}

// verifyAndSave verifies the commit of height, and waits until c has saved it.
func (f *archiveFixture) verifyAndSave(c *Client, height types.Height) {
	f.t.Helper()
	if err := f.verifyCommit(c, height); err != nil {
		f.t.Fatal(err)
	}
	time.Sleep(blockSaveDelay + time.Second)
}

func TestRunThatChangesBranchKeepsItsEarlierBlockFile(t *testing.T) {
	for name, delay := range map[string]time.Duration{"closes at once": 0, "keeps running": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
				c := f.openClient(Options{})
				var isForkFound atomic.Bool
				c.chain.stopAtFork = func(_, _ *provenBlock) error {
					isForkFound.Store(true)
					return errForkFound
				}
				f.verifyAndSave(c, 10)
				f.switchBranch()
				c.pool.nodes[0].Chain = new(f.archivingNode)
				if err := f.verifyCommit(c, 15); err != nil {
					t.Fatal(err)
				}
				time.Sleep(delay)
				if _ = c.Close(); delay > 0 && !isForkFound.Load() {
					t.Error("the running client found no fork")
				}
				if err := f.verifyCommit(f.openClient(Options{}), 20); !errors.Is(err, errForkFound) {
					t.Errorf("the next run got error %v, expected a fork", err)
				}
			})
		})
	}
}

func TestRunOnOneBranchDeletesItsEarlierBlockFiles(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		c := f.openClient(Options{})
		for _, height := range []types.Height{8, 9, 12, 20} {
			if f.verifyAndSave(c, height); len(f.listBlockFiles()) != 1 {
				t.Fatalf("after height %d, got files %v, expected one", height, f.listBlockFiles())
			}
		}
	})
}

func TestBranchChangeBeforeASaveKeepsTheUnsavedBlock(t *testing.T) {
	// Each read is two heights above the previous one. The next run is on the branch of the last read.
	type commitRead struct{ nodeIndex, branchIndex int }
	for name, test := range map[string]struct {
		reads []commitRead
		delay time.Duration
	}{
		"one endpoint, closes at once":  {[]commitRead{{0, 0}, {0, 1}, {0, 1}}, 0},
		"one endpoint, keeps running":   {[]commitRead{{0, 0}, {0, 1}, {0, 1}}, time.Minute},
		"two endpoints, closes at once": {[]commitRead{{0, 1}, {1, 0}, {0, 1}}, 0},
		"two endpoints, keeps running":  {[]commitRead{{0, 1}, {1, 0}, {0, 1}}, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
				f.directory = t.TempDir() // The fixture's saved block is above the fork.
				c, firstBranch := f.openClient(Options{}), f.archivingNode
				f.switchBranch()
				nodes, branches := []*node{c.pool.nodes[0], f.openClient(Options{}).pool.nodes[0]}, []archivingNode{firstBranch, f.archivingNode}
				var forkCount atomic.Int32
				c.chain.stopAtFork = func(_, _ *provenBlock) error { forkCount.Add(1); return errForkFound }
				for index, read := range test.reads {
					nodes[read.nodeIndex].Chain = &branches[read.branchIndex]
					if _, err := c.chain.fetchCommit(t.Context(), nodes[read.nodeIndex], types.Height(10+2*index)); err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(test.delay)
				if _ = c.Close(); test.delay > 0 && forkCount.Load() == 0 {
					t.Error("the running client found no fork")
				}
				if err := f.verifyCommit(f.openClient(Options{}), 20); !errors.Is(err, errForkFound) {
					t.Errorf("the next run got error %v, expected a fork", err)
				}
			})
		})
	}
}

func TestOneSaveOnOneBranchLeavesOneBlockFile(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		c := f.openClient(Options{})
		if err := errors.Join(f.verifyCommit(c, 8), f.verifyCommit(c, 12)); err != nil {
			t.Fatal(err)
		}
		if f.verifyAndSave(c, 16); len(f.listBlockFiles()) != 1 {
			t.Errorf("got files %v, expected one", f.listBlockFiles())
		}
	})
}
