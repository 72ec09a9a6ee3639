package outputfile

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"reflect"
)

// WriteProof writes a proof file, which replaces only a proof of the same claim.
func WriteProof(path string, proof []byte, permissions fs.FileMode) error {
	return Write(path, proof, permissions, MatchClaim(proof))
}

// MatchClaim matches a proof file that says the same as proof. Its certificates may have other signers.
func MatchClaim(proof []byte) Matcher {
	return func(existing []byte) bool {
		claim := decodeClaim(existing)
		return claim != nil && reflect.DeepEqual(claim, decodeClaim(proof))
	}
}

// decodeClaim returns the members of a proof file without its certificates, or nil if it is no JSON object.
func decodeClaim(proof []byte) map[string]any {
	var members map[string]any
	decoder := json.NewDecoder(bytes.NewReader(proof))
	decoder.UseNumber()
	if decoder.Decode(&members) != nil || decoder.More() {
		return nil
	}
	receipt, _ := members["receipt"].(map[string]any)
	for _, name := range []string{"epoch_proofs", "commit", "confirm"} {
		delete(members, name)
		delete(receipt, name)
	}
	return members
}
