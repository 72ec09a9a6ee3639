package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const randomFirmCount = 4

// randomDesk draws instructions that often match, conflict, expire and lack funds.
type randomDesk struct {
	*settlementChain
	random *rand.Rand
	// lastTrade is mirrored by a later draw.
	lastTrade       action.PostInstruction
	lastTradePoster types.FirmID
}

func (d *randomDesk) drawFirm() types.FirmID { return types.FirmID(d.random.IntN(randomFirmCount)) }

func (d *randomDesk) drawDeadline() types.Time {
	return d.getTime() + types.Time(d.random.IntN(15_000)) + 1
}

func (d *randomDesk) drawLeg(payer, payee types.FirmID) action.GroupRow {
	asset, amount := types.AccountID(d.random.IntN(2)), types.Amount(1+d.random.IntN(150))
	if d.random.IntN(25) == 0 {
		amount = types.MaxAmount - types.Amount(d.random.IntN(2))
	}
	return newLeg(getUSD(payer)+asset, getUSD(payee)+asset, amount)
}

func (d *randomDesk) drawRows(getPayer func() types.FirmID) (rows []types.Transfer) {
	for range 1 + d.random.IntN(4) {
		leg, fields := d.drawLeg(getPayer(), d.drawFirm()), types.OptionalFields{IsNet: d.random.IntN(4) == 0}
		if fields.CanWait = d.random.IntN(4) > 0; fields.CanWait {
			fields.Deadline, fields.Reserves = d.drawDeadline(), d.random.IntN(4) == 0
		}
		rows = append(rows, newRow(leg.Debit, leg.Credit, leg.Amount, fmt.Sprint("row", d.random.IntN(5000)), fields))
	}
	return rows
}

func (d *randomDesk) drawAction(firm types.FirmID) (types.FirmID, action.Action) {
	other := (firm + 1 + types.FirmID(d.random.IntN(randomFirmCount-1))) % randomFirmCount
	legs, open := []action.GroupRow{d.drawLeg(firm, other), d.drawLeg(other, firm)}[:1+d.random.IntN(2)], d.listReports(ledger.InstructionQuery{Limit: 7})
	switch kind := d.random.IntN(16); {
	case kind < 2:
		d.lastTrade = action.PostInstruction{Rows: legs, Deadline: d.drawDeadline(), Reserves: d.random.IntN(2) == 0, TradeID: d.newReference(), Counterparty: other}
		d.lastTradePoster = firm
		return firm, new(d.lastTrade)
	case kind < 4 && d.lastTrade.TradeID != "":
		mirrored := d.lastTrade
		mirrored.Rows, mirrored.Counterparty, mirrored.Deadline = slices.Clone(mirrored.Rows), d.lastTradePoster, d.drawDeadline()
		mirrored.Rows[0].Amount = max(mirrored.Rows[0].Amount-types.Amount(d.random.IntN(2)), 1)
		return d.lastTrade.Counterparty, &mirrored
	case kind == 4:
		return firm, &action.PostInstruction{Rows: legs, Deadline: d.drawDeadline(), Reserves: d.random.IntN(2) == 0}
	case kind == 5:
		return firm, &action.PostGroup{Rows: legs, Deadline: d.drawDeadline()}
	case kind == 6:
		amount := types.Amount(1 + d.random.IntN(200))
		return 0, &action.PostCycle{Deadline: d.drawDeadline(), Positions: []action.Position{
			{Account: getUSD(firm), Amount: amount, Asset: chaintest.USD, IsDebit: true}, {Account: getUSD(other), Amount: amount, Asset: chaintest.USD},
		}}
	case kind == 7:
		return firm, &action.GrantMandate{Account: getUSD(firm), DailyCap: types.Amount(1 + d.random.IntN(2000)), Expiry: d.drawDeadline() + 20_000}
	case kind == 8:
		return firm, &action.SetDailyThreshold{Asset: chaintest.USD, Amount: []types.Amount{300, 1500, types.MaxAmount}[d.random.IntN(3)]}
	case kind == 9:
		return firm, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(100+uint64(firm), types.AllRoles*types.Roles(d.random.IntN(2)))}}
	case kind == 10 || len(open) == 0:
		return 0, []action.Action{&action.Mint{Movement: moveUSD(getUSD(firm), 20)}, &action.Burn{Movement: moveUSD(0, 60)}}[d.random.IntN(2)]
	}
	target := open[d.random.IntN(len(open))]
	if len(target.MissingFirms) > 0 {
		return target.MissingFirms[0], &action.ApproveGroup{Group: target.GetID()}
	}
	return firm, &action.CancelInstruction{Firm: target.Firm, Reference: target.Reference}
}

func (d *randomDesk) drawBatch() *types.Batch {
	firm := d.drawFirm()
	drawSigner := func() chaintest.Signer {
		return chaintest.Signer{Firm: firm, KeyNumber: uint64(firm) + 100*uint64(d.random.IntN(2))}
	}
	switch d.random.IntN(6) {
	case 0, 1:
		return d.SignBody(d.newBody(types.TransferBatch, d.drawRows(func() types.FirmID { return firm })), drawSigner())
	case 2:
		return d.signGroup(d.drawRows(d.drawFirm)...)
	}
	firm, value := d.drawAction(firm)
	return d.signAction(drawSigner(), value)
}

func TestRandomInstructionsKeepTheInvariants(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		endCounts, returnCount, seedCount := map[string]int{}, 0, 12
		if testing.Short() {
			seedCount = 3
		}
		for seed := range uint64(seedCount) {
			d := &randomDesk{settlementChain: newFundedChain(t, protocol, 100), random: rand.New(rand.NewPCG(seed, 1))}
			for firm := range types.FirmID(randomFirmCount) {
				d.commit(d.signAction(getSigner(firm), &action.SetKeys{Keys: []types.FirmKey{newFirmKey(100+uint64(firm), types.AllRoles)}}))
			}
			stages := map[firmReference]string{}
			for range 100 {
				duration, batches := []types.Time{1000, 1000, 300, 4000}[d.random.IntN(4)], make([]*types.Batch, d.random.IntN(12))
				for index := range batches {
					batches[index] = d.drawBatch()
				}
				batches = slices.DeleteFunc(batches, func(batch *types.Batch) bool { // A proposer omits these too.
					deadline := d.state.GetDeadlineFinder().FindOpenDeadline([]*types.Batch{batch})
					return deadline != 0 && deadline <= d.getTime()+duration
				})
				deadlines := map[firmReference]types.Time{}
				for _, report := range d.listReports(ledger.InstructionQuery{Limit: 100}) {
					key, stage := firmReference{report.Firm, report.Reference}, fmt.Sprint(report.Stage)
					if stages[key] == "queued" && stage == "unapproved" {
						returnCount++
					}
					deadlines[key], stages[key] = report.GetEffectiveDeadline(), stage
				}
				for _, outcome := range d.commitAfter(duration, batches...).Results.GetResolutions() {
					endCounts[fmt.Sprint(outcome.Kind, ":", outcome.Status)]++
					if deadline := deadlines[firmReference{outcome.Firm, outcome.GetReference()}]; deadline != 0 && deadline <= d.getTime() && outcome.Status == types.StatusSettled {
						t.Fatalf("seed %d: %s has settled at %d, and its deadline is %d", seed, outcome.GetReference(), d.getTime(), deadline)
					}
				}
			}
			d.commitAfter(20_000)
			requireEqual(t, "number of references without an end", len(d.openReferences), 0)
		}
		if !testing.Short() {
			requireEqual(t, "return of a queued instruction to the unapproved ones", returnCount > 0, protocol >= types.Protocol5)
		}
		for _, end := range []string{
			"transfer:settled", "transfer:expired", "transfer:withdrawn", "transfer:superseded", "transfer:revoked", "transfer:approval_required",
			"reference:settled", "reference:expired", "debit:settled",
		} {
			if protocol >= types.Protocol5 && end == "transfer:approval_required" {
				continue // Such an instruction awaits a second key.
			}
			if endCounts[end] == 0 && !testing.Short() {
				t.Errorf("no instruction has ended as %s; the counts are %v", end, endCounts)
			}
		}
	})
}
