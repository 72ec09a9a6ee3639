package types_test

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newSignedSet returns validators and the signature of each over message.
func newSignedSet(validatorCount int, message []byte) (validators []types.Validator, signatures []crypto.BLSSignature) {
	for index := range validatorCount {
		seed := crypto.Seed{byte(index), byte(index >> 8)}
		key := crypto.NewBLSPrivateKey(seed)
		validators = append(validators, types.Validator{
			Name: fmt.Sprint("v", index), Firm: "firm", Power: 1, PublicKey: key.GetPublicKey(), NodeKey: crypto.Ed25519PublicKey(seed),
		})
		signatures = append(signatures, key.Sign(message))
	}
	return validators, signatures
}

func TestBLSSchemeAcceptsAnAggregateOnlyForItsOwnSigners(t *testing.T) {
	const validatorCount = 5
	message := []byte("message")
	validators, signatures := newSignedSet(validatorCount, message)
	for _, hasMalformedKey := range []bool{false, true} {
		if hasMalformedKey {
			validators[validatorCount-1].PublicKey = crypto.BLSPublicKey{1}
		}
		set := chaintest.Must(types.NewValidatorSet(validators))
		for signerCount := 1; signerCount <= validatorCount; signerCount++ {
			signature, signers := chaintest.Must(crypto.AggregateBLS(signatures[:signerCount])), types.NewBitmap(validatorCount)
			for index := range validatorCount {
				signers.Add(index)
				check := types.SignatureCheck{Validators: set, Message: message, Aggregate: types.Aggregate{Signers: signers, Signature: signature}}
				expectedIsValid := index+1 == signerCount && (!hasMalformedKey || signerCount < validatorCount)
				if (types.BLSScheme{}).Verify(check) != expectedIsValid {
					t.Errorf("%d signatures with %d signers, malformed key %v: the verdict is not %v", signerCount, index+1, hasMalformedKey, expectedIsValid)
				}
			}
		}
	}
}

func BenchmarkVerifyCertificate(b *testing.B) {
	message := []byte("message")
	for _, validatorCount := range []int{200, 1000} {
		validators, signatures := newSignedSet(validatorCount, message)
		set := chaintest.Must(types.NewValidatorSet(validators))
		for _, percentage := range []int{70, 100} {
			aggregate := types.Aggregate{Signers: types.NewBitmap(validatorCount)}
			for index := range validatorCount * percentage / 100 {
				aggregate.Signers.Add(index)
			}
			aggregate.Signature = chaintest.Must(crypto.AggregateBLS(signatures[:aggregate.Signers.GetCount()]))
			check := types.SignatureCheck{Validators: set, Message: message, Aggregate: aggregate}
			b.Run(fmt.Sprintf("validators=%d/signers=%d%%", validatorCount, percentage), func(b *testing.B) {
				for isValid := (types.BLSScheme{}).Verify(check); b.Loop(); isValid = (types.BLSScheme{}).Verify(check) {
					if !isValid {
						b.Fatal("the certificate is refused")
					}
				}
			})
		}
	}
}
