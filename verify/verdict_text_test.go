package verify_test

import (
	"os"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestTextShowsTheStageAndTheFieldsOfAnInstruction(t *testing.T) {
	readVector := func(name string) []byte {
		data, err := os.ReadFile("../vectors/proofs/" + name + ".json")
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	anchor, err := verify.DecodeAnchor(readVector("genesis-4"), types.BLSScheme{})
	if err != nil {
		t.Fatal(err)
	}
	for name, expectedLines := range map[string][]string{
		"receipt-waiting": {
			"Status: waiting (NOT settled", "Required payee: firm01 (number 1)", "Deadline: 2030-03-17T17:46:40Z", "Options: wait",
			`End-to-end id: "E2E-1"`, "Message hash: abcd",
		},
		"receipt-with-options":       {"Options: net, reserve, wait", `Trade id: "T-1"`},
		"receipt-of-trade-reference": {`Reference: "trade/1/T-1"`, "its 2 legs, from index 1"},
		"receipt-of-cycle-leg":       {"Debit: 7.00 USD from account 1000", "Cycle: position 1001 of 4096"},
		"account-with-reservation":   {"Balance: 10.00 USD", "Reserved: 3.00 USD", "Available: 7.00 USD"},
	} {
		var text strings.Builder
		if err := verify.CheckProofs(anchor, readVector("valid/"+name)).WriteText(&text); err != nil {
			t.Fatal(err)
		}
		for _, expected := range expectedLines {
			if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), expected) {
				t.Errorf("the text of %s lacks %q:\n%s", name, expected, &text)
			}
		}
	}
}
