package client_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (f *fixture) requireSamePositions(expected, actual []client.Result) {
	f.t.Helper()
	for index := range expected {
		if a, e := actual[index], expected[index]; a.Status != e.Status || a.Height != e.Height || a.Index != e.Index {
			f.t.Fatalf("row %d is %+v, expected %+v", index, a, e)
		}
	}
}

func TestRerunAfterTheWindowReturnsFirstOutcomes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortWindow)
	rows, group := append(newRows(0, "row-", 20), newRow(1, "too-large", 5000)), []client.Transfer{newRow(0, "leg", 1), newRow(1, "leg", 1)}
	c := f.newClient(0, 1)
	first := append(f.settleEach(c, rows), f.settle(c, group...)...)
	f.requireStatus("insufficient_funds", first[20])
	f.waitForBlocks(2 * shortWindow)
	c = f.newClient(0, 1)
	second := append(f.settleEach(c, rows), f.settle(c, group...)...)
	f.requireSamePositions(first, second)
	if first[0].IsRepeat || !second[0].IsRepeat || !second[22].IsRepeat || c.GetStatistics().SignatureCount > 0 {
		t.Errorf("results are %+v and %+v, statistics %+v", first[0], second[0], c.GetStatistics())
	}
}

func TestSameRowsFromEightClientsAtOnceExecuteOnce(t *testing.T) {
	f := newFixture(t, longWindow)
	var clients sync.WaitGroup
	results := make([][]client.Result, 8)
	for index := range results {
		c := f.openClient(f.newConfig(0, 1), client.Options{MaxBatch: 5 + index})
		clients.Go(func() {
			group, err := c.Settle(t.Context(), newRow(0, "leg", 1), newRow(1, "leg", 1))
			if err != nil {
				t.Error(err)
			}
			results[index] = append(f.settleEach(c, newRows(0, "row-", 60)), group...)
		})
	}
	clients.Wait()
	for _, other := range results {
		f.requireStatus(client.StatusSettled, other...)
		f.requireSamePositions(results[0], other)
	}
}

func TestUsedReferenceWithOtherContentNamesTheField(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	first := f.settle(c, newRow(0, "a", 1))[0]
	for field, alter := range map[string]func(*types.Transfer){
		"debit_account": func(t *types.Transfer) { t.Debit++ }, "credit_account": func(t *types.Transfer) { t.Credit++ },
		"amount": func(t *types.Transfer) { t.Amount++ }, "asset": func(t *types.Transfer) { t.Asset, _ = types.NewAsset("EUR", 2) },
	} {
		row := newRow(0, "a", 1)
		alter(&row.Transfer)
		result := f.settle(c, row)[0]
		f.requireStatus(client.StatusRefused, result)
		if conflict, _ := errors.AsType[*client.ConflictError](result.Err); conflict == nil || conflict.Field != field || conflict.First.Height != first.Height {
			t.Errorf("error is %v, expected a different %s", result.Err, field)
		}
	}
}

func TestGroupThatIsNotTheFirstGroupIsRefusedWhole(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	f.settle(c, newRow(0, "single", 1))
	f.settle(c, newRow(0, "a1", 1), newRow(0, "a2", 1))
	f.settle(c, newRow(0, "b1", 1), newRow(0, "b2", 5000))
	for _, second := range []client.Transfer{newRow(0, "unused", 1), newRow(0, "b2", 5000)} {
		for _, reference := range []string{"single", "a1", "a2"} {
			results := f.settle(c, newRow(0, reference, 1), second)
			f.requireStatus(client.StatusRefused, results...)
			if conflict, _ := errors.AsType[*client.ConflictError](results[1].Err); conflict == nil || conflict.Field != "group" || f.getUseCount() != 5 {
				t.Errorf("error of group %s, %s is %v", reference, second.Transfer.Reference, results[1].Err)
			}
		}
	}
}

func TestTimeoutIsUnknownAndTheRetryFindsTheOutcome(t *testing.T) {
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{hidesReceipts: true})
	result := f.settle(f.openClient(f.newConfig(0), client.Options{Timeout: 300 * time.Millisecond}), newRow(0, "a", 1))[0]
	f.requireStatus(client.StatusUnknown, result)
	f.setFaults(nodeFaults{})
	f.requireStatus(client.StatusSettled, f.settle(f.newClient(0), newRow(0, "a", 1))...)
	if !errors.Is(result.Err, client.ErrTimeout) {
		t.Errorf("error is %v", result.Err)
	}
}

func TestExpiredBatchIsSignedAgainOnlyAfterItsWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortWindow)
	f.update(func() { f.isCensoring = true })
	c := f.newClient(0)
	results := f.submitEach(c, newRows(0, "row-", 1))
	f.waitUntil(func() bool { return c.GetStatistics().SignatureCount > 1 })
	if height := f.getHeight(); height < shortWindow {
		t.Errorf("signed again at height %d", height)
	}
	f.update(func() { f.isCensoring = false })
	f.flush(c)
	f.requireStatus(client.StatusSettled, results...)
}

func TestRefusalByEntryNodesIsNotBelievedBeforeTheWindowEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, code := range []zuvarov1.ErrorCode{zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER, zuvarov1.ErrorCode_ERROR_CODE_BATCH_EXPIRED} {
		f := newFixture(t, shortWindow)
		f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: code}, forwardsRefused: true})
		// The window lasts 320 ms, so the chain waits for the forwarded batch. One that arrives later is rightly refused.
		f.update(func() { f.isStalled = true })
		results := make(chan []client.Result, 1)
		go func(c *client.Client) { results <- f.settle(c, newRow(0, "a", 1)) }(f.newClient(0))
		f.waitUntil(func() (isForwarded bool) {
			f.update(func() { isForwarded = len(f.pool) > 0; f.isStalled = !isForwarded })
			return isForwarded
		})
		f.requireStatus(client.StatusSettled, <-results...)
	}
	f := newFixture(t, shortWindow)
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER}})
	f.requireStatus(client.StatusRefused, f.settle(f.newClient(0), newRow(0, "a", 1))...)
	if height := f.getHeight(); height < shortWindow {
		t.Errorf("refused at height %d", height)
	}
}

// Another run may have signed the row at any height that this one has checked, so its batch can outlast the refused one.
func TestRefusalWaitsUntilAnotherSubmissionOfTheRowCannotExecute(t *testing.T) {
	t.Parallel()
	const window = 100
	f := newFixture(t, window)
	c := f.newSubmitFirstClient(client.Options{})
	f.setFaults(nodeFaults{dropsBatches: true})
	commitBlocks := func(count int) {
		f.update(func() {
			for f.isStalled = false; count > 0; count-- {
				f.commitBlock()
			}
			f.isStalled = true
		})
	}
	countChecks := func() (count int64) {
		for _, node := range f.nodes {
			count += node.checkCount.Load()
		}
		return count
	}
	commitBlocks(0)
	results, checkedCount := make(chan []client.Result, 1), f.nodes[0].uncheckedBatchCount.Load()
	go func() { results <- f.settle(c, newRow(0, "a", 1)) }()
	// The own node checks the batch, at a height that the client does not learn. Then every node refuses it.
	f.waitUntil(func() bool { return f.nodes[0].uncheckedBatchCount.Load() > checkedCount })
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER}, submitTimeout: time.Nanosecond})
	submissionCount := f.getSubmissionCount()
	f.waitUntil(func() bool { return f.getSubmissionCount() > submissionCount+4 })
	checkCount := countChecks()
	commitBlocks(window + 1)
	f.waitUntil(func() bool { return len(results) > 0 || countChecks() > checkCount+4 })

	f.setFaults(nodeFaults{})
	other := make(chan []client.Result, 1)
	go func(c *client.Client) { other <- f.settle(c, newRow(0, "a", 1)) }(f.newClient(0))
	f.waitUntil(func() (isPooled bool) {
		f.update(func() { isPooled = len(f.pool) > 0; f.isStalled = !isPooled })
		return isPooled
	})
	own := <-results
	f.requireStatus(client.StatusSettled, own...)
	f.requireSamePositions(<-other, own)
}

func TestIndexThatIsStaleOrHasAGapCausesNoSecondPayment(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]nodeFaults{"stale": {frozenHeight: 1}, "gap": {firstIndexedHeight: 2 * shortWindow}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, shortWindow)
			first := f.settle(f.newClient(0), newRow(0, "a", 1))
			f.waitForBlocks(2 * shortWindow)
			f.setFaults(faults, 0)
			f.requireSamePositions(first, f.settle(f.newClient(0), newRow(0, "a", 1)))
		})
	}
}

func TestUntrustedNodeIsNeverAskedAboutReferences(t *testing.T) {
	f := newFixture(t, longWindow)
	config := f.newConfig(0)
	for index := range config.Endpoints {
		config.Endpoints[index].TrustedBy = nil
	}
	f.nodes[0].kill()
	c := f.openClient(config, client.Options{Timeout: 300 * time.Millisecond})
	f.requireStatus(client.StatusUnknown, f.settle(c, newRow(0, "a", 1))...)
	for _, node := range f.nodes {
		if node.checkCount.Load() > 0 || f.getUseCount() != 0 {
			t.Errorf("an untrusted node got %d checks, and %d rows executed", node.checkCount.Load(), f.getUseCount())
		}
	}
}

func TestRowSignedAgainWithIdenticalBytesIsARepeat(t *testing.T) {
	f := newLegacyFixture(t, types.Protocol3) // A batch of version 2 has a nonce.
	f.waitForBlocks(2)
	// The only trusted index lags, so both submissions get one checked height.
	f.setFaults(nodeFaults{frozenHeight: 1}, 0)
	config := f.newConfig(0)
	for index := range config.Endpoints {
		config.Endpoints[index].TrustedBy = nil
	}
	c := f.openClient(config, client.Options{})
	if _, err := c.GetCommitProof(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	first, second := f.settle(c, newRow(0, "row", 1)), f.settle(c, newRow(0, "row", 1))
	if f.requireSamePositions(first, second); first[0].IsRepeat || !second[0].IsRepeat {
		t.Errorf("results are %+v and %+v, expected only the second to be a repeat", first[0], second[0])
	}
}

func TestRowOfAGroupThatIsSentAgainAloneIsARepeat(t *testing.T) {
	f := newFixture(t, longWindow)
	c, group := f.newClient(0, 1), []client.Transfer{newRow(0, "cash", 1), newRow(1, "bond", 2)}
	first, repeats := f.settle(c, group...), f.settleEach(c, group)
	if f.requireSamePositions(first, repeats); !repeats[0].IsRepeat || !repeats[1].IsRepeat {
		t.Errorf("results are %+v, expected two repeats", repeats)
	}
	f.requireStatus(client.StatusRefused, f.settle(c, newRow(0, "cash", 3))...)
}

func TestGroupWhoseRowsAreAllPaidIsARepeatInAnyGrouping(t *testing.T) {
	f := newFixture(t, longWindow)
	c, single, cash, bond := f.newClient(0, 1), newRow(0, "single", 1), newRow(0, "cash", 1), newRow(1, "bond", 2)
	first := append(f.settle(c, single), f.settle(c, cash, bond)...)
	f.requireSamePositions([]client.Result{first[2], first[0], first[1]}, f.settle(c, bond, single, cash))
}

// submitOverlapping returns the results of two clients that have both signed one row before it executes.
func (f *fixture) submitOverlapping() (first, second client.Result) {
	f.update(func() { f.isStalled = true })
	clients := []*client.Client{f.newClient(0), f.newClient(0)}
	var results [][]client.Result
	for _, c := range clients {
		results = append(results, f.submitEach(c, newRows(0, "row-", 1)))
		f.waitUntil(func() bool { return c.GetStatistics().SubmissionCount > 0 })
	}
	f.update(func() { f.isStalled = false })
	f.flush(clients[0])
	f.flush(clients[1])
	f.requireSamePositions(results[0], results[1])
	return results[0][0], results[1][0]
}

func (f *fixture) checkOverlappingSubmissions() {
	if first, second := f.submitOverlapping(); first.IsRepeat == second.IsRepeat {
		f.t.Errorf("both clients have IsRepeat = %t", first.IsRepeat)
	}
}

func TestOneOfTwoOverlappingSubmissionsIsARepeat(t *testing.T) {
	newFixture(t, longWindow).checkOverlappingSubmissions()
}

// misreportProtocol leaves firm 0 without its own index, and makes the fastest other firm report falseProtocol.
func (f *fixture) misreportProtocol(protocol, falseProtocol types.ProtocolVersion) {
	reportProtocol := func(reported types.ProtocolVersion) func(*zuvarov1.CheckReferencesResponse) {
		return func(response *zuvarov1.CheckReferencesResponse) { response.Protocol = uint32(reported) }
	}
	f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND}, 0)
	f.setFaults(nodeFaults{rewriteCheck: reportProtocol(falseProtocol)}, 1)
	f.setFaults(nodeFaults{rewriteCheck: reportProtocol(protocol), checkDelay: 20 * time.Millisecond}, 2, 3)
}

func TestOneFirmCannotHideProtocol3FromOverlappingSubmissions(t *testing.T) {
	f := newFixture(t, longWindow)
	f.misreportProtocol(types.Protocol3, types.Protocol2)
	f.checkOverlappingSubmissions()
}

// A receipt of protocol 2 does not show its batch, so every payment would read as a repeat.
func TestOneFirmCannotMakeTheClientPayInProtocol2(t *testing.T) {
	t.Parallel()
	f := newLegacyFixture(t, types.Protocol2)
	f.misreportProtocol(types.Protocol2, types.Protocol3)
	if result := f.settle(f.openClient(f.newConfig(0), client.Options{Timeout: time.Second}), newRow(0, "row", 1))[0]; !errors.Is(result.Err, client.ErrNotSent) {
		t.Errorf("the row is %s with the error %v, expected that it was not sent", result.Status, result.Err)
	}
}

func TestDuplicateOutcomeOfAnotherBatchDoesNotMakeTheFirstSubmissionARepeat(t *testing.T) {
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{forgedStatus: types.StatusDuplicateReference, forwardsRefused: true}, 0, 1, 2, 3)
	if result := f.settle(f.newClient(0), newRows(0, "row-", 1)...)[0]; !result.HasReceipt() || result.IsRepeat {
		t.Errorf("status %v with IsRepeat = %t, expected a receipt of the first submission", result.Status, result.IsRepeat)
	}
}
