package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FirstSettlementSeed is the seed from which the clients also use deadlines, waiting, net groups and matching posts.
const FirstSettlementSeed = 1_000_000_000_000

func (w *workload) drawDeadline() types.Time {
	c := w.cluster
	lifetime := c.DrawDuration(0, drawElement(c.Scheduler, time.Second, 4*time.Second, 20*time.Second))
	return simnet.StartTime + types.Time((c.GetTime() + lifetime).Milliseconds())
}

// addConditions returns batch with a deadline, and mostly with the request to wait for funds.
func (w *workload) addConditions(batch *types.Batch) *types.Batch {
	body := batch.BatchBody
	body.Conditions = types.Conditions{Deadline: w.drawDeadline(), WaitsForFunds: w.cluster.drawChance(0.7)}
	return w.signBody(body, body.Signers[0].Firm)
}

func (w *workload) signBody(body types.BatchBody, firms ...types.FirmID) *types.Batch {
	var keys []*crypto.Ed25519PrivateKey
	body.Signers = nil
	for _, firm := range firms {
		key := modelchain.GetFirmKey(firm)
		keys, body.Signers = append(keys, key), append(body.Signers, types.Signer{Firm: firm, Key: key.GetPublicKey()})
	}
	return modelchain.Must(body.Sign(w.cluster.chain.ID, keys...))
}

func (w *workload) newReference() string {
	w.referenceCount++
	return fmt.Sprint(w.referenceCount)
}

func (w *workload) signAction(firm types.FirmID, checkedHeight types.Height, reference string, value action.Action) *types.Batch {
	return w.signBody(types.BatchBody{
		Kind: types.ActionBatch, CheckedHeight: checkedHeight, ActionReference: reference, Action: modelchain.Must(action.Encode(value)),
	}, firm)
}

// newSettlementBatches returns the cancellation of a recent row, or an exchange between two firms as a co-signed group or
// as two matching posts.
func (w *workload) newSettlementBatches(checkedHeight types.Height) (batches []*types.Batch) {
	c := w.cluster
	if recent := drawElement(c.Scheduler, w.batches[max(0, len(w.batches)-6):]...); recent.Kind != types.ActionBatch && c.drawChance(0.3) {
		return []*types.Batch{w.signAction(recent.GetRowFirm(0), checkedHeight, w.newReference(), &action.CancelWaiting{Reference: recent.GetRowReference(0)})}
	}
	first := c.Random.IntN(len(c.chain.Accounts) - 1)
	accounts := c.chain.Accounts[first : first+2]
	conditions := types.Conditions{Deadline: w.drawDeadline(), WaitsForFunds: c.drawChance(0.7), IsNet: c.drawChance(0.5)}
	group := types.BatchBody{Kind: types.GroupBatch, CheckedHeight: checkedHeight, Conditions: conditions, RowSigners: []uint8{0, 1}}
	var rows []action.GroupRow
	for index, account := range accounts {
		row := action.GroupRow{Debit: account.ID, Credit: accounts[1-index].ID, Amount: 1 + types.Amount(c.Random.Uint64N(2*uint64(modelchain.OpeningBalance))), Asset: account.Asset}
		rows = append(rows, row)
		group.Transfers = append(group.Transfers, types.Transfer{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: row.Asset, Reference: w.newReference()})
	}
	if c.drawChance(0.4) {
		return []*types.Batch{w.signBody(group, accounts[0].Firm, accounts[1].Firm)}
	}
	for _, account := range accounts {
		post := &action.PostGroup{Rows: rows, Deadline: conditions.Deadline + types.Time(c.Random.IntN(1000)), WaitsForFunds: conditions.WaitsForFunds, IsNet: conditions.IsNet}
		batches = append(batches, w.signAction(account.Firm, checkedHeight, group.Transfers[0].Reference, post))
		slices.Reverse(rows)
	}
	return batches
}
