package modelscheme

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestAggregateVerifiesOnlyForItsSignersAndMessage(t *testing.T) {
	validators := make([]types.Validator, 3)
	for index := range validators {
		validators[index] = types.Validator{
			Name: fmt.Sprint("v", index), Firm: "firm", Power: 1, NodeKey: crypto.Ed25519PublicKey{byte(index)},
			PublicKey: Key(index).GetPublicKey(), ProofOfPossession: Key(index).ProvePossession(),
		}
	}
	set, err := types.NewValidatorSet(validators)
	if err != nil {
		t.Fatal(err)
	}
	sum, err := Scheme{}.Aggregate([]crypto.BLSSignature{Key(0).Sign([]byte("a")), Key(2).Sign([]byte("a"))})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		message string
		signers []int
		isValid bool
	}{{"a", []int{0, 2}, true}, {"b", []int{0, 2}, false}, {"a", []int{0, 1}, false}, {"a", []int{0, 1, 2}, false}} {
		aggregate := types.Aggregate{Signers: types.NewBitmap(3, test.signers...), Signature: sum}
		if (Scheme{}).Verify(types.SignatureCheck{Validators: set, Message: []byte(test.message), Aggregate: aggregate}) != test.isValid {
			t.Errorf("message %q, signers %v: expected validity %t", test.message, test.signers, test.isValid)
		}
	}
	if err := (Scheme{}).VerifyPossession(validators); err != nil {
		t.Error(err)
	}
	validators[1].ProofOfPossession = Key(0).ProvePossession()
	if (Scheme{}).VerifyPossession(validators) == nil {
		t.Error("accepted another key's proof of possession")
	}
}
