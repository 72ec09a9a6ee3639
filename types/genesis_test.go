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

// web/test/vectors.test.ts expects the same chain id.
func TestChainIDCoversAFirmsInheritedState(t *testing.T) {
	text, err := os.ReadFile("../vectors/proofs/genesis.json")
	if err != nil {
		t.Fatal(err)
	}
	const name = `"name": "firm01",`
	successor := strings.Replace(string(text), name, name+`"inherited": {"status": "removed", "is_bond_frozen": true, "account_allowance": "7"},`, 1)
	genesis, err := types.DecodeGenesis([]byte(successor))
	if err != nil {
		t.Fatal(err)
	}
	if actual := genesis.GetChainID().String(); actual != "dd88f8b6da76f28010f97b05cb2aae6639ace1332aeda5822d0573e985d37286" {
		t.Errorf("chain id is %s", actual)
	}
	if _, err := types.DecodeGenesis([]byte(strings.Replace(successor, `"removed"`, `"gone"`, 1))); err == nil {
		t.Error("a genesis with an unknown status is valid")
	}
}
