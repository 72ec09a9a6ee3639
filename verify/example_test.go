package verify_test

import (
	"fmt"
	"log"
	"os"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func mustReadFile(path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	return data
}

// A receipt proves a payment to anyone who has the chain's genesis file, with no node.
func ExampleCheckProofs() {
	anchor, err := verify.DecodeAnchor(mustReadFile("../vectors/proofs/genesis.json"), types.BLSScheme{})
	if err != nil {
		log.Fatal(err)
	}
	for _, name := range []string{"receipt-settled.json", "receipt-insufficient-funds.json"} {
		verdict := verify.CheckProofs(anchor, mustReadFile("../vectors/proofs/valid/"+name))
		// A failed transfer has a valid receipt too.
		isPaid := verdict.Result == verify.Valid && verdict.Outcome != nil && verdict.Outcome.Status == types.StatusSettled
		fmt.Println(name, verdict.Result, isPaid)
	}
	// Output:
	// receipt-settled.json valid true
	// receipt-insufficient-funds.json valid false
}

// An evidence file names the validators that signed two conflicting statements.
func ExampleCheckProofs_evidence() {
	anchor, err := verify.DecodeAnchor(mustReadFile("../vectors/evidence/genesis.json"), types.BLSScheme{})
	if err != nil {
		log.Fatal(err)
	}
	verdict := verify.CheckProofs(anchor, mustReadFile("../vectors/evidence/culprits_named/double-precommit.json"))
	fmt.Println(verdict.Result, verdict.Class)
	for _, culprit := range verdict.Culprits {
		fmt.Println(culprit.Validator, culprit.Firm)
	}
	// Output:
	// culprits_named equivocation
	// v001 firm01
}
