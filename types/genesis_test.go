package types_test

import (
	"os"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// web/test/vectors.test.ts expects the same chain id.
func TestChainIDCoversAFirmsUsedReferences(t *testing.T) {
	text, err := os.ReadFile("../vectors/proofs/genesis.json")
	if err != nil {
		t.Fatal(err)
	}
	const name = `"name": "firm01",`
	genesis, err := types.DecodeGenesis([]byte(strings.Replace(string(text), name, name+`"used_references_hash": "`+strings.Repeat("01", 32)+`",`, 1)))
	if err != nil {
		t.Fatal(err)
	}
	if actual := genesis.GetChainID().String(); actual != "960177e072bf852287a5c2557ef6f013a55728627bbb8dfe299e4516f9e3b85b" {
		t.Errorf("chain id is %s", actual)
	}
}
