package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFaultyIndexCannotRefuseARowWithTheReceiptOfAPendingPost(t *testing.T) {
	t.Parallel()
	f, row := newFixture(t, longWindow), newRow(0, "trade-9", 1)
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 7, Asset: row.Transfer.Asset}}}
	posted := chaintest.Must(f.newClient(0).ExecuteAction(t.Context(), chaintest.GetFirmName(0), "TRADE-9", post))
	f.requireStatus(types.StatusPending.String(), posted)
	config := f.newConfig(0)
	f.nodes[0].kill()
	f.addFaultyNodes(&config, newFalseUse(types.Position{Height: posted.Height, Index: posted.Index}))
	// The honest indexes answer after the client has fetched the receipt that the faulty ones name.
	f.setFaults(nodeFaults{checkDelay: 600 * time.Millisecond}, 2, 3)
	f.requireStatus(client.StatusSettled, f.settle(f.openClient(config, client.Options{}), row)...)
}

func TestRowsOfAPostKeepAReferenceCheckWithinItsLimit(t *testing.T) {
	t.Parallel()
	const postCount = zuvarov1.MaxReferences/(1+types.MaxGroupTransfers) + 1
	f, row := newFixture(t, longWindow), action.GroupRow{Debit: 1, Credit: 0, Amount: 7, Asset: newRow(0, "", 1).Transfer.Asset}
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: slices.Repeat([]action.GroupRow{row}, types.MaxGroupTransfers)}
	c, results := f.openClient(f.newConfig(0), client.Options{Linger: time.Hour, Timeout: 5 * time.Minute}), make(chan client.Result, postCount)
	for index := range postCount {
		go func() {
			result, _ := c.ExecuteAction(t.Context(), chaintest.GetFirmName(0), fmt.Sprint("trade-", index), post) // An error leaves no status.
			results <- result
		}()
	}
	f.waitUntil(func() bool { return c.GetPendingRowCount()+len(results) == postCount })
	f.flush(c)
	for range postCount {
		f.requireStatus(types.StatusPending.String(), <-results)
	}
}

func TestRepeatedPostOfProtocol1HasTheStatusOfItsGroup(t *testing.T) {
	t.Parallel()
	f := newLegacyFixture(t, types.Protocol1)
	post := &action.PostGroup{Deadline: 1, Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 7, Asset: newRow(0, "", 1).Transfer.Asset}}}
	c, postHash := f.newClient(0), crypto.HashBytes(chaintest.Must(action.Encode(post)))
	for _, status := range []types.Status{types.StatusApplied, types.StatusExpired, types.StatusSettled} {
		key := referenceKey{reference: "trade-" + status.String()}
		f.update(func() {
			f.chain.AppendBlock(types.Outcome{Kind: types.ActionOutcome, Status: types.StatusSettled, Action: &types.ActionSummary{Reference: key.reference, Hash: postHash}})
			if f.uses[key] = []types.Position{{Height: f.chain.GetHeight()}}; status != types.StatusApplied {
				f.chain.AppendBlock(types.Outcome{Kind: types.TransferOutcome, Status: status, Transfer: newRow(0, key.reference, 7).Transfer})
				f.resolutions = map[referenceKey][]types.Position{key: {{Height: f.chain.GetHeight()}}}
			}
		})
		found, _, err := c.FindActionResult(t.Context(), chaintest.GetFirmName(0), key.reference, post)
		f.requireStatus(status.String(), chaintest.Must(found, err), chaintest.Must(c.ExecuteAction(t.Context(), chaintest.GetFirmName(0), key.reference, post)))
	}
}

// appendSettledGroups posts each of rows as a group, and settles it in the next block.
func (f *fixture) appendSettledGroups(rows []client.Transfer) {
	f.update(func() {
		f.resolutions = map[referenceKey][]types.Position{}
		for _, row := range rows {
			key := referenceKey{reference: row.Transfer.Reference}
			f.chain.AppendBlock(types.Outcome{Kind: types.ActionOutcome, Status: types.StatusPending, Action: &types.ActionSummary{Reference: key.reference}})
			f.uses[key] = []types.Position{{Height: f.chain.GetHeight()}}
			f.chain.AppendBlock(types.Outcome{Kind: types.TransferOutcome, Status: types.StatusSettled, Transfer: row.Transfer})
			f.resolutions[key] = []types.Position{{Height: f.chain.GetHeight()}}
		}
	})
}

func TestRerunFinishesIfItsGroupLookupsTakeLongerThanTheTimeout(t *testing.T) {
	t.Parallel()
	const timeout, groupCount = 5 * time.Second, 10
	f, rows := newFixture(t, longWindow), newRows(0, "trade-", groupCount)
	f.appendSettledGroups(rows)
	f.setFaults(nodeFaults{onFindEnds: func(context.Context) { time.Sleep(timeout / (groupCount - 1)) }})
	c := f.openClient(f.newConfig(0), client.Options{Timeout: timeout, Linger: time.Hour})
	f.requireStatus(client.StatusSettled, f.settleEach(c, rows)...)
}

func TestRepeatedTransferDoesNotWaitForAGroupLookup(t *testing.T) {
	t.Parallel()
	f, rows := newFixture(t, longWindow), newRows(0, "row-", 2)
	f.appendSettledGroups(rows[:1])
	f.appendPaidRows(rows[1:])
	c := f.openClient(f.newConfig(0), client.Options{Linger: time.Hour})
	f.setFaults(nodeFaults{onFindEnds: func(ctx context.Context) {
		for ctx.Err() == nil && c.GetPendingRowCount() > 1 {
			time.Sleep(time.Millisecond)
		}
	}})
	f.requireStatus(client.StatusSettled, f.settleEach(c, rows)...)
}

func TestUnansweredGroupLookupsShareOneTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f, rows := newFixture(t, longWindow), newRows(0, "trade-", 20)
	f.appendSettledGroups(rows)
	var lookupCount atomic.Int64
	f.setFaults(nodeFaults{onFindEnds: func(context.Context) {
		lookupCount.Add(1)
		<-t.Context().Done()
	}})
	results := f.settleEach(f.openClient(f.newConfig(0), client.Options{Timeout: 2 * time.Second, Linger: time.Hour}), rows)
	f.requireStatus(client.StatusUnknown, results...)
	if err := results[len(rows)-1].Err; !errors.Is(err, client.ErrTimeout) || lookupCount.Load() >= int64(len(rows)) {
		t.Errorf("the last row has the error %v after %d lookups, expected ErrTimeout after fewer than %d", err, lookupCount.Load(), len(rows))
	}
}
