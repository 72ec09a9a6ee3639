package types

import "testing"

func TestFindDifferingFieldNamesEachSignedField(t *testing.T) {
	usd, _ := NewAsset("USD", 2)
	body := BatchBody{Kind: TransferBatch, Signers: []Signer{{}}, Transfers: []Transfer{{Debit: 1, Credit: 2, Amount: 3, Asset: usd, Reference: "a"}}}
	for expected, change := range map[string]func(*Outcome){
		"":               func(o *Outcome) { o.Status, o.Salt = StatusInsufficientFunds, Salt{1} },
		"kind":           func(o *Outcome) { o.Kind = CreditOutcome },
		"debit_account":  func(o *Outcome) { o.Transfer.Debit++ },
		"credit_account": func(o *Outcome) { o.Transfer.Credit++ },
		"asset":          func(o *Outcome) { o.Transfer.Asset, _ = NewAsset("USD", 3) },
		"amount":         func(o *Outcome) { o.Transfer.Amount++ },
		"group":          func(o *Outcome) { o.GroupSize = 1 },
	} {
		first := body.GetRowOutcome(0)
		change(&first)
		if field := body.GetRowOutcome(0).FindDifferingField(&first); field != expected {
			t.Errorf("differing field = %q, expected %q", field, expected)
		}
	}
}
