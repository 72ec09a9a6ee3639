package chain_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestTwoRowsOffsetEachOther(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 50)
		c.expectOutcomes("a:waiting", c.signRows(newWaitingRow(0, 1, 100, "a")))
		c.expectOutcomes("too large:waiting", c.signRows(newWaitingRow(1, 0, 151, "too large")))
		c.expectOutcomes("b:waiting | a:settled b:settled", c.signRows(newWaitingRow(1, 0, 100, "b")))
	})
}

func TestGroupIsCheckedOnItsNetEffectOnlyIfItAsks(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 50)
		signExchange := func(name string, amount types.Amount, isNet bool) *types.Batch {
			return c.signGroup(newPlainRow(0, 1, 100, name+"1"), newRow(getUSD(1), getUSD(0), amount, name+"2", types.OptionalFields{IsNet: isNet}))
		}
		c.expectOutcomes("a1:insufficient_funds a2:group_failed b1:group_failed b2:insufficient_funds c1:settled c2:settled",
			signExchange("a", 100, false), signExchange("b", 151, true), signExchange("c", 150, true))
		c.expectBalance(getUSD(1), 0)
	})
}

func TestRingSettlesInOneBlockDespiteUnfundableRows(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		const firmCount, ringAmount = 40, 100
		for _, blocking := range [][]types.Amount{nil, {1}, {ringAmount - 1}, {ringAmount}, {ringAmount + 1}, {types.MaxAmount}, {30, 30}, {70, 70, 5000}} {
			for _, payee := range []types.FirmID{6, 8, 20, firmCount} {
				c := newSettlementChain(t, protocol, firmCount+1, func(types.AccountID) types.Amount { return 0 })
				c.isUnchecked = true
				var batches []*types.Batch
				for _, amount := range blocking {
					batches = append(batches, c.signRows(newWaitingRow(7, payee, amount, c.newReference())))
				}
				for firm := range types.FirmID(firmCount) {
					batches = append(batches, c.signRows(newWaitingRow(firm, (firm+1)%firmCount, ringAmount, "ring")))
				}
				// A row of the ring's amount to another member closes a smaller ring, or takes the place of firm 7's.
				if count := countStatuses(map[types.Status]int{}, c.commit(batches...), types.TransferOutcome)[types.StatusSettled]; count != firmCount {
					t.Errorf("with older rows of %v from firm 7 to firm %d, %d rows have settled, expected %d", blocking, payee, count, firmCount)
				}
			}
		}
	})
}

// Each unfundable row would almost be funded by the one before it, which is unfundable too.
func TestRingSettlesInOneBlockIfEveryMemberHasAnUnfundableRow(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		const firmCount = 40
		for seed := range uint64(10) {
			c, order := newSettlementChain(t, protocol, firmCount+1, func(types.AccountID) types.Amount { return 0 }), rand.New(rand.NewPCG(seed, 0)).Perm(firmCount)
			c.isUnchecked = true
			var batches []*types.Batch
			for rank, payee := range append(slices.Clone(order[1:]), firmCount) {
				firm := types.FirmID(order[rank])
				batches = append(batches, c.signRows(newWaitingRow(firm, types.FirmID(payee), types.Amount(1000+rank), "unfundable"), newWaitingRow(firm, (firm+1)%firmCount, 100, "ring")))
			}
			requireEqual(t, fmt.Sprint("settled rows of seed ", seed), countStatuses(map[types.Status]int{}, c.commit(batches...), types.TransferOutcome)[types.StatusSettled], firmCount)
		}
	})
}

// With cursors in lockstep, the two rows would never be candidates in the same block. Protocol 5 follows their credits instead.
func TestCursorsBringTogetherTwoRowsInLongQueuesAlsoAfterARestart(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		const shareLength, maxBlockCount = 2048, 100
		c := newFundedChain(t, protocol, 0)
		c.isUnchecked = true
		signUnfundable := func(firm types.FirmID, count int) []*types.Batch {
			return c.signManyRows(count, func(reference string) types.Transfer { return newWaitingRow(firm, 2, 1000, reference) })
		}
		first := c.commit(slices.Concat([]*types.Batch{c.signRows(newWaitingRow(0, 1, 5, "a"))}, signUnfundable(0, 3*shareLength-1),
			signUnfundable(1, 3*shareLength/2), []*types.Batch{c.signRows(newWaitingRow(1, 0, 5, "b"))}, signUnfundable(1, 3*shareLength/2-1))...)
		if isSettled := strings.HasSuffix(describeOutcomes(first), "| a:settled b:settled"); isSettled || protocol >= types.Protocol5 {
			requireEqual(t, "settled in the first block", isSettled, protocol >= types.Protocol5)
			return
		}
		restored := restoreSnapshot(t, c.Fixture, c.state)
		for range maxBlockCount {
			result := c.commit()
			requireEqual(t, "context after a snapshot", chaintest.CommitBlock(restored, result.Block).NextView.Context, result.NextView.Context)
			if result.Results.GetOutcomeCount() > 0 {
				requireEqual(t, "outcomes", describeOutcomes(result), "| a:settled b:settled")
				return
			}
		}
		t.Errorf("the rows have not settled in %d blocks", maxBlockCount)
	})
}

// Each member of the ring has one row of 5 to the next, among 16,384. The others never settle: firm 4 has a queue, and firm 5 has none.
func TestRingInsideLongQueuesSettlesWithinTenBlocks(t *testing.T) {
	slowtest.SkipIfShort(t)
	const queueLength, blockCount = 16_384, 10
	for _, test := range []struct {
		memberCount, otherPayee types.FirmID
		otherAmount             types.Amount
	}{{2, 5, 1000}, {2, 5, 1}, {2, 4, 1000}, {4, 4, 1}} {
		c := newSettlementChain(t, types.Protocol5, 6, func(types.AccountID) types.Amount { return 0 })
		c.isUnchecked = true
		batches := []*types.Batch{c.signRows(newWaitingRow(4, 5, types.MaxAmount, "unfundable"))}
		for firm := range test.memberCount {
			index := -1
			batches = append(batches, c.signManyRows(queueLength, func(reference string) types.Transfer {
				if index++; index == queueLength*(2*int(firm)+1)/(2*int(test.memberCount)) {
					return newWaitingRow(firm, (firm+1)%test.memberCount, 5, reference)
				}
				return newWaitingRow(firm, test.otherPayee, test.otherAmount, reference)
			})...)
		}
		restored := restoreSnapshot(t, c.Fixture, c.state)
		counts := map[types.Status]int{}
		for block := 0; block <= blockCount && counts[types.StatusSettled] == 0; block, batches = block+1, nil {
			result := c.commit(batches...)
			requireEqual(t, "context of another node", chaintest.CommitBlock(restored, result.Block).NextView.Context, result.NextView.Context)
			countStatuses(counts, result, types.TransferOutcome)
		}
		requireEqual(t, fmt.Sprintf("settled rows of %+v", test), counts[types.StatusSettled], int(test.memberCount))
	}
}

// One direction has many rows, so only the cursor reaches the row that fits. The other direction needs no chance.
func TestRowOffsetsOneOfManyBetweenTheSameAccounts(t *testing.T) {
	slowtest.SkipIfShort(t)
	const queueLength, blockCount = 16_384, 2 * 16_384 / 2048
	c := newFundedChain(t, types.Protocol5, 0)
	c.isUnchecked = true
	signQueue := func(firm, otherPayee types.FirmID, rowIndex int) []*types.Batch {
		index := -1
		return c.signManyRows(queueLength, func(reference string) types.Transfer {
			if index++; index == rowIndex {
				return newWaitingRow(firm, 1-firm, 5, reference)
			}
			return newWaitingRow(firm, otherPayee, 1000, reference)
		})
	}
	counts := countStatuses(map[types.Status]int{}, c.commit(slices.Concat(signQueue(0, 1, queueLength/4), signQueue(1, 2, queueLength*3/4))...), types.TransferOutcome)
	restored := restoreSnapshot(t, c.Fixture, c.state)
	for range blockCount {
		result := c.commit()
		requireEqual(t, "context after a snapshot", chaintest.CommitBlock(restored, result.Block).NextView.Context, result.NextView.Context)
		countStatuses(counts, result, types.TransferOutcome)
	}
	requireEqual(t, "settled rows", counts[types.StatusSettled], 2)
}

// BenchmarkOffsettingCascade times the worst known case of offsetting. Each of 8 hubs keeps its many small debits, and drops one large
// debit at a time, because the payee that loses it drops its row back to the hub. The first payee returns only half.
func BenchmarkOffsettingCascade(b *testing.B) {
	const hubCount, payeeCount, rowCount, largeAmount = 8, emptyAccountCount, 2048, 1 << 20
	l := newQueueLoad(b)
	debits := l.drawBatches(hubCount, rowCount, waitFields, func(hub, index int) (_, _ types.AccountID, _ types.Amount) {
		if index < payeeCount {
			return l.getEmptyAccount(hub, 0), l.getEmptyAccount(hubCount+hub, index), largeAmount
		}
		return l.getEmptyAccount(hub, 0), l.drawFundedAccount(hub), 1
	})
	returns := l.drawBatches(2*hubCount, payeeCount, waitFields, func(firm, index int) (_, _ types.AccountID, _ types.Amount) {
		return l.getEmptyAccount(firm, index), l.getEmptyAccount(firm%hubCount, 0), min(types.Amount(index+1)*largeAmount/2, largeAmount)
	})
	chaintest.CommitBlock(l.state, l.newUnsignedBlock(append(debits, returns[len(returns)/2:]...)))
	for b.Loop() {
		if count := chaintest.CommitBlock(l.state, l.newUnsignedBlock(nil)).Results.GetOutcomeCount(); count > 0 {
			b.Fatalf("%d rows have ended, expected none", count)
		}
	}
	requireEqual(b, "open instructions", len(l.listReports(ledger.InstructionQuery{})), hubCount*(rowCount+payeeCount))
}

// The three debits sum to 2^64, which is 0 in 64 bits.
func TestUnfundedAmountsThatWrapCreateNoMoney(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 0)
		newRows := func(name string, fields types.OptionalFields) []types.Transfer {
			return []types.Transfer{
				newRow(getUSD(0), getUSD(1), types.MaxAmount, name+"1", fields), newRow(getUSD(0), getUSD(2), types.MaxAmount, name+"2", fields), newRow(getUSD(0), getUSD(3), 2, name+"3", fields),
			}
		}
		c.expectOutcomes("a1:waiting a2:waiting a3:waiting b1:waiting b2:waiting b3:waiting c1:insufficient_funds c2:group_failed c3:group_failed",
			c.signRows(newRows("a", waitFields)...), c.signGroup(newRows("b", waitFields)...), c.signGroup(newRows("c", types.OptionalFields{IsNet: true})...))
		requireEqual(t, "shortfall", c.getReport(0, "b1").Shortfalls[0].Amount, types.MaxAmount)
		c.expectOutcomes("back:waiting | a1:settled back:settled", c.signRows(newWaitingRow(1, 0, types.MaxAmount, "back")))
	})
}

func TestDailyThresholdBoundsTheSumOfAnOffsetSet(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 0)
		c.commit(c.signAs(0, "limit", newDailyThreshold(100)))
		c.expectOutcomes("a:waiting b:waiting c:waiting d:waiting | a:settled c:settled",
			c.signRows(newWaitingRow(0, 1, 60, "a"), newWaitingRow(0, 1, 60, "b")), c.signRows(newWaitingRow(1, 0, 60, "c"), newWaitingRow(1, 0, 60, "d")))
		if protocol == types.Protocol4 {
			c.expectOutcomes("| b:approval_required")
			return
		}
		c.expectOutcomes("")
		report := c.getReport(0, "b")
		requireEqual(t, "stage and missing firms", fmt.Sprint(report.Stage, report.MissingFirms), "unapproved [0]")
		c.commit(c.signAs(0, "key", &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleApprove)}}))
		c.expectOutcomes("approval:approved | b:settled d:settled", c.SignAction(chaintest.Signer{KeyNumber: 50}, 1, "approval", &action.ApproveGroup{Group: report.GetID()}))
	})
}

func TestRowAboveTheDailyThresholdDoesNotBlockTheOffsettingOfOthers(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newSettlementChain(t, protocol, 4, func(id types.AccountID) types.Amount { return map[types.AccountID]types.Amount{getUSD(0): 20}[id] })
		c.commit(c.signAs(0, "limit", newDailyThreshold(100)), c.signAs(0, "key", &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleApprove)}}))
		c.expectOutcomes("large:waiting plain:settled small:waiting back-1:waiting back-2:waiting | "+map[bool]string{true: "large:approval_required", false: "small:settled back-1:settled"}[protocol == types.Protocol4],
			c.signRows(newWaitingRow(0, 1, 90, "large"), newPlainRow(0, 2, 20, "plain"), newWaitingRow(0, 1, 50, "small")),
			c.signRows(newWaitingRow(1, 0, 50, "back-1"), newWaitingRow(1, 0, 40, "back-2")))
		if protocol == types.Protocol4 {
			c.expectOutcomes("| small:settled back-1:settled")
			return
		}
		report := c.getReport(0, "large")
		requireEqual(t, "stage and missing firms", fmt.Sprint(report.Stage, report.MissingFirms), "unapproved [0]")
		c.expectOutcomes("back-3:waiting", c.signRows(newWaitingRow(1, 0, 50, "back-3")))
		c.expectOutcomes("approval:approved | large:settled back-2:settled back-3:settled",
			c.SignAction(chaintest.Signer{KeyNumber: 50}, 1, "approval", &action.ApproveGroup{Group: report.GetID()}))
	})
}

const dayFirmCount, dayBlockCount = 40, 600

type dayPayment struct {
	block        int
	payer, payee types.FirmID
	amount       types.Amount
}

// drawPaymentDay returns payments in order of time, between firms of Zipf sizes, with log-normal amounts.
func drawPaymentDay(seed uint64, count int) (payments []dayPayment) {
	random, cumulativeWeights := rand.New(rand.NewPCG(seed, 0)), []float64{1}
	for rank := 2; rank <= dayFirmCount; rank++ {
		cumulativeWeights = append(cumulativeWeights, cumulativeWeights[rank-2]+1/float64(rank))
	}
	drawFirm := func() types.FirmID {
		index, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*cumulativeWeights[dayFirmCount-1])
		return types.FirmID(index)
	}
	for len(payments) < count {
		if payer, payee := drawFirm(), drawFirm(); payer != payee {
			payments = append(payments, dayPayment{random.IntN(dayBlockCount), payer, payee, 1 + types.Amount(math.Exp(16+1.6*random.NormFloat64()))})
		}
	}
	slices.SortStableFunc(payments, func(left, right dayPayment) int { return cmp.Compare(left.block, right.block) })
	return payments
}

// settlePaymentDay returns the share of the value that settles. A firm opens with its net debit of the day if grossShare is 0, and
// otherwise with that share of its gross debits.
func settlePaymentDay(t testing.TB, protocol types.ProtocolVersion, payments []dayPayment, grossShare float64) float64 {
	var debits, credits [dayFirmCount]types.Amount
	var totalValue, settledValue types.Amount
	for _, payment := range payments {
		debits[payment.payer], credits[payment.payee], totalValue = debits[payment.payer]+payment.amount, credits[payment.payee]+payment.amount, totalValue+payment.amount
	}
	c := newSettlementChain(t, protocol, dayFirmCount, func(id types.AccountID) types.Amount {
		if firm := getOwner(id); grossShare == 0 {
			return debits[firm] - min(debits[firm], credits[firm])
		}
		return types.Amount(grossShare * float64(debits[getOwner(id)]))
	})
	c.isUnchecked = true
	for block, outcomeCount := 0, 0; block < dayBlockCount || outcomeCount > 0; block++ {
		var rowsByPayer [dayFirmCount][]types.Transfer
		for ; len(payments) > 0 && payments[0].block == block; payments = payments[1:] {
			payment := payments[0]
			rowsByPayer[payment.payer] = append(rowsByPayer[payment.payer], newWaitingRow(payment.payer, payment.payee, payment.amount, c.newReference()))
		}
		var batches []*types.Batch
		for _, rows := range rowsByPayer {
			if len(rows) > 0 {
				batches = append(batches, c.newUnsignedBatch(getOwner(rows[0].Debit), rows))
			}
		}
		results := chaintest.CommitBlock(c.state, c.newUnsignedBlock(batches)).Results
		for _, outcome := range results.GetOutcomes() {
			if outcome.Status == types.StatusSettled {
				settledValue += outcome.Transfer.Amount
			}
		}
		outcomeCount = results.GetOutcomeCount()
	}
	if settledValue == totalValue {
		requireEqual(t, "open instructions", len(c.listReports(ledger.InstructionQuery{})), 0)
	}
	return float64(settledValue) / float64(totalValue)
}

func TestPaymentDaySettlesWithScarceFunds(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		for seed := uint64(1); seed <= 3 && (seed == 1 || !testing.Short()); seed++ {
			payments := drawPaymentDay(seed, 20_000)
			for grossShare, expected := range map[float64]float64{0: 1, 0.005: 0.6} {
				if share := settlePaymentDay(t, protocol, payments, grossShare); share < expected {
					t.Errorf("seed %d with a gross share of %v settles %.4f of the value, expected at least %v", seed, grossShare, share, expected)
				}
			}
		}
	})
}

// BenchmarkPaymentDay reports the share of the value that settles.
func BenchmarkPaymentDay(b *testing.B) {
	for _, paymentCount := range []int{5000, 20_000, 100_000} {
		for _, grossShare := range []float64{0, 0.002, 0.005, 0.02} {
			b.Run(fmt.Sprintf("payments=%d/share=%v", paymentCount, grossShare), func(b *testing.B) {
				for b.Loop() {
					for seed := uint64(1); seed <= 3; seed++ {
						b.ReportMetric(100*settlePaymentDay(b, types.Protocol5, drawPaymentDay(seed, paymentCount), grossShare), fmt.Sprint("percent-of-seed", seed))
					}
				}
			})
		}
	}
}
