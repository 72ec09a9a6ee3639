package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestOneGoodNodeSettlesEverything(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]nodeFaults{
		"killed": {}, "paused": {isPaused: true}, "cut off": {frozenHeight: 1}, "dropping": {dropsBatches: true},
		"hiding": {hidesReceipts: true}, "falsifying": {falsifiesStatuses: true},
		"overloaded": {refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 10}},
		"refusing":   {refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_INVALID_SIGNATURE}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, longWindow)
			config := f.newConfig(0)
			config.Endpoints[3].Firm = config.Endpoints[0].Firm // One other firm alone cannot answer a reference check.
			c := f.openClient(config, client.Options{})
			f.settle(c, newRow(0, "before", 1))
			f.setFaults(faults, 0, 1, 2)
			for _, node := range f.nodes[:3] {
				if name == "killed" {
					node.kill()
				}
			}
			for index := range 4 {
				f.requireStatus("insufficient_funds", f.settle(c, newRow(0, fmt.Sprint("after-", index), 5000))...)
			}
		})
	}
}

func TestNodeThatFallsSilentAfterAdmissionIsReplacedWithoutWaitingForBlocks(t *testing.T) {
	f := newFixture(t, longWindow)
	f.update(func() { f.isStalled = true })
	c := f.newClient(0)
	results := f.submitEach(c, newRows(0, "row-", 1))
	f.waitUntil(func() bool { return f.getSubmissionCount() > 0 })
	time.Sleep(fakeBlockInterval)
	for index, node := range f.nodes {
		if node.submissionCount.Load() > 0 {
			f.setFaults(nodeFaults{isPaused: true}, index)
			break
		}
	}
	f.waitUntil(func() bool { return f.getSubmissionCount() > 1 })
	f.update(func() { f.isStalled = false })
	f.flush(c)
	f.requireStatus(client.StatusSettled, results...)
	if signatureCount := c.GetStatistics().SignatureCount; signatureCount != 1 {
		t.Errorf("the row was signed %d times", signatureCount)
	}
}

func TestRetryAfterIsHonoured(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 400}})
	c, startTime := f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Minute}), time.Now()
	results := f.submitEach(c, newRows(0, "row-", 1))
	f.waitUntil(func() bool { return f.getSubmissionCount() > 1 })
	if elapsed := time.Since(startTime); elapsed < 400*time.Millisecond {
		t.Errorf("the retry came after %s", elapsed)
	}
	f.setFaults(nodeFaults{})
	f.flush(c)
	f.requireStatus(client.StatusSettled, results...)
}

// newBranch returns a fork from the first block, with forged validators from the second epoch on.
func (f *fixture) newBranch(height types.Height) *proofchain.Chain {
	branch := proofchain.NewWithProtocol(types.Protocol4, f.chain.Genesis.Parameters, defaultGenesisPowers...)
	branch.NextValidators = proofchain.NewValidatorSet(8, 1)
	branch.AppendBlock(proofchain.NewOutcome("forged", 1))
	branch.AppendEmptyBlocks(height)
	return branch
}

func TestTimeoutNamesTheLastAnswerWhileOtherNodesAreSilent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	callCount := 0
	_, err := client.RunRead(ctx, f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Hour}), func(context.Context, client.Services) (int, error) {
		if callCount++; callCount > 1 {
			cancel(client.ErrTimeout)
		}
		return 0, &client.NodeError{Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: "current height 7"}
	})
	if !errors.Is(err, client.ErrTimeout) || !strings.Contains(err.Error(), "current height 7") {
		t.Errorf("error = %v, expected a timeout with the first node's answer", err)
	}
}

func TestForkStopsTheClientAndIsSavedAndReported(t *testing.T) {
	for _, blockCount := range []types.Height{1, 12} {
		f := newFixture(t, longWindow)
		f.waitForBlocks(blockCount)
		config := f.newConfig(0)
		config.ForkDirectory = t.TempDir()
		c := f.openClient(config, client.Options{})
		f.settle(c, newRow(0, "a", 1))
		if agreeingCount, err := c.CrossCheck(t.Context()); err != nil || agreeingCount != len(f.nodes) {
			t.Fatalf("%d nodes agree before the fork, error %v", agreeingCount, err)
		}
		f.setFaults(nodeFaults{branch: f.newBranch(f.getHeight() + 1)}, 2)
		_, err := c.CrossCheck(t.Context())
		fork, _ := errors.AsType[*client.ForkError](err)
		if _, submitErr := c.Settle(t.Context(), newRow(0, "b", 1)); fork == nil || !errors.Is(submitErr, fork) || !errors.Is(c.Close(), fork) {
			t.Fatalf("errors are %v and %v", err, submitErr)
		}
		saved, err := os.ReadFile(fork.Path)
		if verdict := f.checkOffline(saved); err != nil || verdict.Result != verify.CulpritsNamed || verdict.CulpritPower != f.chain.Genesis.Validators.GetTotalPower() {
			t.Errorf("saved evidence gives %+v, error %v", verdict, err)
		}
		for index, node := range f.nodes {
			if node.proofCount.Load() == 0 {
				t.Errorf("node %d got no report", index)
			}
		}
	}
}

func TestBackgroundCrossCheckFindsAForkWhileRowsArePending(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.openClient(f.newConfig(0), client.Options{CrossCheckInterval: 10 * time.Millisecond})
	f.settle(c, newRow(0, "a", 1))
	f.update(func() { f.isStalled = true })
	f.setFaults(nodeFaults{branch: f.newBranch(c.GetVerifiedHeight())}, 2)
	result := f.settle(c, newRow(0, "b", 1))[0]
	if _, isFork := errors.AsType[*client.ForkError](result.Err); !isFork || result.Status != client.StatusUnknown {
		t.Errorf("result is %+v", result)
	}
}

func TestUncertifiedBranchIsNoFork(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	f.settle(c, newRow(0, "a", 1))
	branch := f.newBranch(f.getHeight() + 1)
	for _, block := range branch.Blocks {
		block.Commit.Round++
	}
	f.setFaults(nodeFaults{branch: branch}, 2)
	if agreeingCount, err := c.CrossCheck(t.Context()); err != nil || agreeingCount != len(f.nodes)-1 {
		t.Errorf("%d nodes agree, error %v", agreeingCount, err)
	}
}

func TestRowsSettleOnceWhileTheOwnNodeIsBlocksBehind(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	f.waitForBlocks(8)
	f.setFaults(nodeFaults{lagHeights: 6}, 0)
	for round := range 10 {
		rows := newRows(0, fmt.Sprint("round-", round, "-"), 20)
		f.requireStatus(client.StatusSettled, f.settleEach(c, rows)...)
		for _, result := range f.settleEach(c, rows) {
			if f.requireStatus(client.StatusSettled, result); !result.IsRepeat {
				t.Fatalf("a rerun of round %d is no repeat", round)
			}
		}
	}
}

func TestRequestsThatOutlastAStallOfTheChainReturnToTheirNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Minute})
	f.update(func() { f.isStalled = true })
	results := f.submitEach(c, newRows(0, "row-", 1))
	f.waitUntil(func() bool { return f.getSubmissionCount() > 0 && c.HasSeenChainStall() })
	f.setFaults(nodeFaults{submitTimeout: 3 * time.Second / 10})
	f.waitUntil(func() bool { return f.getSubmissionCount() >= 3 })
	if count := f.nodes[0].submissionCount.Load(); count < 3 {
		t.Errorf("the own node got %d of the first 3 submissions, expected all", count)
	}
	f.update(func() { f.isStalled = false })
	f.flush(c)
	f.requireStatus(client.StatusSettled, results...)
}

func TestBatchesLeaveAnOwnNodeThatReportsALongQueue(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{processingTimeMs: 2500}, 0)
	c := f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Minute})
	for index := 0; f.getSubmissionCount() == f.nodes[0].submissionCount.Load(); index++ {
		if f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, fmt.Sprint("row-", index), 1))...); index == 100 {
			t.Fatal("all submissions went to the own node")
		}
	}
}
