package outputfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io/fs"
	"reflect"

	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// WriteProof writes a proof file, which replaces only a proof of the same claim, or the interim receipt of its group.
// In place of an interim receipt, it keeps a later one of the group.
func WriteProof(path string, proof []byte, permissions fs.FileMode) error {
	isSuperseded := false
	err := Write(path, proof, permissions, func(existing []byte) bool {
		isSuperseded = isEarlierStage(proof, existing)
		claim := decodeClaim(existing)
		return claim != nil && (reflect.DeepEqual(claim, decodeClaim(proof)) || isEarlierStage(existing, proof))
	})
	if isSuperseded {
		return nil
	}
	return err
}

// isEarlierStage reports whether existing is an interim receipt, and proof a later one of the same reference.
func isEarlierStage(existing, proof []byte) bool {
	earlier, earlierErr := verify.DecodeProofFile(existing)
	later, laterErr := verify.DecodeProofFile(proof)
	if earlierErr != nil || laterErr != nil || earlier.Receipt == nil || later.Receipt == nil {
		return false
	}
	first, second := &earlier.Receipt.Outcome, &later.Receipt.Outcome
	return first.Status.IsInterim() && second.Status.UsesReference() && earlier.ChainID == later.ChainID &&
		first.Firm == second.Firm && first.GetReference() == second.GetReference() &&
		cmp.Or(cmp.Compare(earlier.GetHeight(), later.GetHeight()), cmp.Compare(earlier.Receipt.Index, later.Receipt.Index)) < 0
}

// decodeClaim returns the members of a proof file without its certificates, whose signers can differ, or nil if it is no JSON object.
func decodeClaim(proof []byte) map[string]any {
	var members map[string]any
	decoder := json.NewDecoder(bytes.NewReader(proof))
	decoder.UseNumber()
	if decoder.Decode(&members) != nil || decoder.More() {
		return nil
	}
	receipt, _ := members["receipt"].(map[string]any)
	for _, name := range []string{"epoch_proofs", "commit", "confirm", "successor"} {
		delete(members, name)
		delete(receipt, name)
	}
	return members
}
