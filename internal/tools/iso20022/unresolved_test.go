package iso20022

import (
	"strconv"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newTrackedMessage(reference, amount string) *Message {
	return &Message{Transactions: []Transaction{{Reference: reference, originalID: "MSG-1", amount: amount, currency: "USD", creditAgent: "BBBBUS33XXX"}}}
}

func TestRefusedMessageLeavesOnlyEarlierTransactionsUnresolved(t *testing.T) {
	r := &Recorder{unresolved: unresolvedSet{byID: map[transactionID]unresolvedTransaction{}}}
	if r.TrackMessage(newTrackedMessage("A", "1"))(nil, true) || len(r.unresolved.byID) != 0 {
		t.Fatalf("a refused message leaves %v, expected nothing", r.unresolved.byID)
	}
	finishMessage := r.TrackMessage(newTrackedMessage("A", "1"))
	if ids, _, _ := r.unresolved.listDueTransactions(); len(ids) != 0 {
		t.Errorf("%v is looked up while its request is open", ids)
	}
	if !finishMessage([]client.Result{{Status: client.StatusUnknown}}, false) {
		t.Error("an unknown result resolves its transaction")
	}
	for _, amount := range []string{"1", "2"} {
		r.TrackMessage(newTrackedMessage("A", amount))(nil, true)
		if unresolved, isFound := r.unresolved.byID[transactionID{"A", "MSG-1"}]; !isFound || strconv.Itoa(unresolved.latest.count) != amount {
			t.Errorf("a refused message with the amount %s leaves %+v", amount, unresolved)
		}
	}
}

func TestUnresolvedTransactionsAreBounded(t *testing.T) {
	r := &Recorder{unresolved: unresolvedSet{byID: map[transactionID]unresolvedTransaction{}}}
	for index := range maxUnresolvedCount + 100 {
		r.TrackMessage(newTrackedMessage(strconv.Itoa(index), "1"))(nil, false)
	}
	last := &newTrackedMessage(strconv.Itoa(maxUnresolvedCount+99), "1").Transactions[0]
	ids, _, _ := r.unresolved.listDueTransactions()
	if len(r.unresolved.byID) != maxUnresolvedCount || len(ids) != maxTransactionCount ||
		!r.unresolved.mayHaveOtherTerms(last, &types.Outcome{Transfer: types.Transfer{Amount: 2, Asset: recordAsset}}, &Directory{}) {
		t.Errorf("%d transactions are kept and %d are due, expected %d with the last one, and %d", len(r.unresolved.byID), len(ids), maxUnresolvedCount, maxTransactionCount)
	}
}

func TestResendWithAnotherSpellingOfItsAmountIsNoOtherPayment(t *testing.T) {
	r := &Recorder{unresolved: unresolvedSet{byID: map[transactionID]unresolvedTransaction{}}}
	asset, _ := types.NewAsset("USD", 2)
	paid, directory := &types.Outcome{Transfer: types.Transfer{Credit: 201, Amount: 500, Asset: asset}}, &Directory{Agents: Agents{"BBBBUS33XXX": {"USD": 201}}}
	for _, amount := range []string{"5.00", "5.0", "5", "5.01"} {
		message := newTrackedMessage("A", amount)
		message.hash[0] = 1
		r.TrackMessage(message)(nil, false)
		if hasOtherTerms := r.unresolved.mayHaveOtherTerms(&message.Transactions[0], paid, directory); hasOtherTerms != (amount == "5.01") {
			t.Errorf("after a message with the amount %s, the id has other terms than 5.00: %t", amount, hasOtherTerms)
		}
	}
}
