package types_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestGenesisFileMayStartWithAByteOrderMark(t *testing.T) {
	chain := proofchain.New(types.NewDefaultParameters(), 1, 1)
	text, _ := json.Marshal(chain.Genesis)
	if genesis, err := types.DecodeGenesis(append([]byte("\uFEFF"), text...)); err != nil || genesis.GetChainID() != chain.ID {
		t.Errorf("got error %v or another chain id", err)
	}
}

func TestErrorOfAGenesisFileNamesItsLine(t *testing.T) {
	encoded, _ := json.MarshalIndent(proofchain.New(types.NewDefaultParameters(), 1, 7).Genesis, "", "  ")
	text := string(encoded)
	for name, change := range map[string][2]string{
		"syntax":                    {`"parameters": {`, `"parameters" {`},
		"wrong type":                {`"block_interval_ms": 1000`, `"block_interval_ms": "1000"`},
		"unknown member":            {`"reference_window"`, `"reference_windows"`},
		"wrong type in a validator": {`"power": 7`, `"power": true`},
		"bad text in a validator":   {`"node_key": "`, `"node_key": "x`},
	} {
		offset := strings.LastIndex(text, change[0])
		if offset < 0 {
			t.Fatalf("%s: the genesis has no %s", name, change[0])
		}
		expected := fmt.Sprintf("line %d: ", 1+strings.Count(text[:offset], "\n"))
		if _, err := types.DecodeGenesis([]byte(text[:offset] + change[1] + text[offset+len(change[0]):])); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected %q", name, err, expected)
		}
	}
	for _, damaged := range []string{text[:len(text)-1], text + "}"} {
		if _, err := types.DecodeGenesis([]byte(damaged)); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("line %d: ", 1+strings.Count(text, "\n"))) {
			t.Errorf("got error %v, expected the last line", err)
		}
	}
}

// With a cost of tokens times trailing spaces, this file takes minutes.
func TestTrailingSpacesDoNotDelayTheErrorOfAFile(t *testing.T) {
	text := `{"x":[` + strings.Repeat("0,", 100_000) + "0]}" + strings.Repeat(" ", 2_000_000)
	result := make(chan error, 1)
	go func() { result <- types.DecodeJSONFile([]byte(text), new(types.Genesis)) }()
	select {
	case err := <-result:
		if expected := `line 1: json: unknown field "x"`; err == nil || err.Error() != expected {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	case <-time.After(30 * time.Second):
		t.Error("the file has no result after 30 s")
	}
}
