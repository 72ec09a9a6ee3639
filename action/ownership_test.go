package action

import (
	"reflect"
	"testing"
)

func TestOwnershipProofsHaveOneEncoding(t *testing.T) {
	var proof OwnershipProof
	proof.ConsensusSignature[0], proof.NodeSignature[0] = 1, 2
	withProofs := newEnact(&AddValidator{validator})
	withProofs.OwnershipProofs = []OwnershipProof{proof}
	for value, hasProof := range map[Action]bool{
		withProofs: true, newEnact(&AddValidator{validator}): false, &RotateValidator{validator, &proof}: true, &RotateValidator{validator, nil}: false,
	} {
		payload, err := Encode(value)
		if decoded, decodeErr := Decode(payload); err != nil || decodeErr != nil || !reflect.DeepEqual(decoded, value) || RequiresProtocol3(decoded) != hasProof {
			t.Fatalf("%T decodes to %v, with errors %v and %v", value, decoded, err, decodeErr)
		}
		if _, err := Decode(append(payload, 0)); err == nil {
			t.Errorf("%T decodes with a trailing zero byte", value)
		}
	}
}
