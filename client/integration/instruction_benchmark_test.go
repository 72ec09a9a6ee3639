package integration_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// Account i of the benchmark belongs to firm i%firmCount. Those from emptyAccount on start empty.
	emptyAccount    = 2 * types.MaxLegs
	benchmarkAmount = 1 << 30
)

// timeStep prints the wall time of run, and the CPU time of the client.
func timeStep(name string, size int, run func()) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startTime, startCPUTime := time.Now(), getCPUTime()
	run()
	fmt.Printf("%-32s %7d %8.3f s %8.3f s of client CPU\n", name, size, time.Since(startTime).Seconds(), (getCPUTime() - startCPUTime).Seconds())
}

// BenchmarkInstructionCalls times each call once, on four validator processes with the default parameters. Run it with -benchtime 1x.
func BenchmarkInstructionCalls(b *testing.B) {
	c := startConfiguredCluster(b, func(options *devnet.InitOptions) {
		options.Parameters, options.Accounts = types.NewDefaultParameters(), nil
		for id := range emptyAccount + 100 {
			account := tablefile.Account{ID: types.AccountID(id), Firm: getFirmName(id % firmCount), Asset: usd}
			if id < emptyAccount {
				account.Balance = benchmarkAmount
			}
			options.Accounts = append(options.Accounts, account)
		}
	})
	first, second := c.newClient(0), c.newClient(1)
	for index, count := range []int{10, 100_000} {
		c.timeWaitingRows(first, types.AccountID(emptyAccount+index*firmCount), count)
	}
	for _, count := range []int{100, 10_000} {
		c.timeTrades(first, second, count)
	}
	for _, count := range []int{4, types.MaxLegs} {
		c.timeCycle(first, second, count)
	}
}

func (c *cluster) requireEveryStatus(expected string, results []client.Result) {
	c.t.Helper()
	for _, result := range results {
		c.requireStatuses(expected, result)
	}
}

func (c *cluster) timeWaitingRows(payer *client.Client, account types.AccountID, count int) {
	ctx, results := c.t.Context(), make([]client.Result, count)
	submitRows := func(expected string) func() {
		return func() {
			for index := range results {
				row := newWaitingRow(0, fmt.Sprint("row-", count, "-", index), 1)
				row.Transfer.Debit = account
				c.requireSuccess(payer.Submit(ctx, []client.Transfer{row}, func(own []client.Result) { results[index] = own[0] }))
			}
			c.requireSuccess(payer.Flush(ctx))
			c.requireEveryStatus(expected, results)
		}
	}
	timeStep("submit waiting rows", count, submitRows(client.StatusWaiting))
	timeStep("rerun while they wait", count, submitRows(client.StatusWaiting))
	timeStep("list them", count, func() { chaintest.Must(collectItems(payer.ListInstructions(ctx, client.InstructionQuery{}))) })
	done := make(chan error, 1)
	timeStep("start the wait, and idle 2 s", count, func() {
		go func() { done <- payer.WaitForEnds(ctx, results) }()
		time.Sleep(2 * time.Second)
	})
	timeStep("wait for 5 s without an end", count, func() { time.Sleep(5 * time.Second) })
	timeStep("fund them, and get the ends", count, func() {
		funding := newRow(0, fmt.Sprint("funding-", count))
		funding.Transfer.Credit, funding.Transfer.Amount = account, types.Amount(count)
		c.requireStatuses(client.StatusSettled, c.settleRow(payer, funding))
		c.requireSuccess(<-done)
		c.requireEveryStatus(client.StatusSettled, results)
	})
	timeStep("rerun after their ends", count, submitRows(client.StatusSettled))
}

func (c *cluster) timeTrades(buyer, seller *client.Client, count int) {
	ctx := c.t.Context()
	// One in 100 sides of the seller has another amount.
	postSides := func(poster *client.Client, firm int, prefix string) []client.Result {
		requests := make([]client.ActionRequest, count)
		for index := range requests {
			rows := []action.GroupRow{{Debit: 0, Credit: 1, Amount: 5, Asset: usd}, {Debit: 5, Credit: 4, Amount: 7, Asset: usd}}
			if firm == 1 && index%100 == 0 {
				rows[0].Amount++
			}
			requests[index] = client.ActionRequest{Reference: fmt.Sprint(prefix, count, "-", index), Action: &action.PostInstruction{
				Rows: rows, TradeID: fmt.Sprint("T", count, "-", index), Counterparty: types.FirmID(1 - firm), Deadline: getDeadline(time.Hour),
			}}
		}
		return chaintest.Must(poster.ExecuteActions(ctx, getFirmName(firm), requests))
	}
	listAlleged := func() []client.Instruction {
		return chaintest.Must(collectItems(seller.ListInstructions(ctx, client.InstructionQuery{IsAlleged: true})))
	}
	var purchases []client.Result
	timeStep("post trades", count, func() { purchases = postSides(buyer, 0, "buy-") })
	timeStep("list alleged trades", count, func() { listAlleged() })
	timeStep("post the other sides", count, func() { c.requireEveryStatus(client.StatusPending, postSides(seller, 1, "sell-")) })
	timeStep("affirm 1%, and get all ends", count, func() {
		var requests []client.ActionRequest
		for _, trade := range listAlleged() {
			requests = append(requests, client.ActionRequest{Reference: "affirm-" + trade.TradeID, Action: trade.NewAffirmation()})
		}
		chaintest.Must(seller.ExecuteActions(ctx, getFirmName(1), requests))
		c.requireEveryStatus(client.StatusSettled, c.waitForEnds(buyer, purchases...))
	})
	timeStep("rerun with a new deadline", count, func() { c.requireEveryStatus(client.StatusSettled, postSides(buyer, 0, "buy-")) })
	timeStep("rerun with new references", count, func() {
		for _, result := range postSides(buyer, 0, "again-") {
			requireConflict(c.t, result, client.StatusSettled)
		}
	})
}

// timeCycle debits accounts of the house, which need no mandate, and credits those of member.
func (c *cluster) timeCycle(house, member *client.Client, count int) {
	ctx, cycle, reference := c.t.Context(), &action.PostCycle{Deadline: getDeadline(time.Hour)}, fmt.Sprint("cycle-", count)
	var ids []types.AccountID
	for index := range count {
		ids = append(ids, types.AccountID(index/2*firmCount+index%2))
		cycle.Positions = append(cycle.Positions, action.Position{Account: ids[index], Amount: 1, Asset: usd, IsDebit: index%2 == 0})
	}
	timeStep("look up accounts", count, func() { chaintest.Must(house.LookUpAccounts(ctx, ids)) })
	timeStep("post a cycle, and get its end", count, func() {
		c.requireEveryStatus(client.StatusSettled, c.waitForEnds(house, c.executeAction(house, 0, reference, cycle)))
	})
	timeStep("list it", count, func() {
		chaintest.Must(collectItems(house.ListInstructions(ctx, client.InstructionQuery{Submitter: getFirmName(0), Reference: reference})))
	})
	timeStep("a member gets its half", count, func() {
		c.requireEveryStatus(client.StatusSettled, chaintest.Must(member.GetLegs(ctx, getFirmName(0), reference)))
	})
	cycle.Deadline++
	timeStep("rerun the cycle", count, func() { c.requireStatuses(client.StatusSettled, c.executeAction(house, 0, reference, cycle)) })
}
