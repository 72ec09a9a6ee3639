package processtest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestSubmittedVotesBecomeEvidenceThatAnotherNodeExports(t *testing.T) {
	cluster, directory := devnettest.Start(t, devnettest.NewInitOptions(t, 4)), t.TempDir()
	home, err := config.LoadHome(cluster.GetHomeDirectory("v003"))
	requireNoError(t, err)
	var votes []types.SignedStatement
	for value := range byte(2) {
		statement := types.Statement{Type: types.Prevote, Height: 1 << 20, ParentTime: types.MaxExactInteger, ValueHash: types.Hash{value}}
		signature := home.ValidatorKey.Sign(statement.GetSigningBytes(cluster.Genesis.GetChainID()))
		votes = append(votes, types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: types.NewBitmap(4, 3), Signature: signature}})
	}
	text, err := json.Marshal(votes)
	requireNoError(t, err)
	run := func(exitCode, node int, arguments ...string) devnettest.Output {
		return devnettest.Run(t, exitCode, append([]string{"evidence", "--devnet", cluster.Directory, "--endpoint", cluster.Nodes[node].GetAPIURL()}, arguments...)...)
	}
	expectText(t, run(0, 0, "list").Stdout, "No evidence.")
	expectText(t, run(2, 0, "submit").Stderr, "nothing to submit")
	expectText(t, run(2, 0, "submit", writeTemporaryFile(t, "proof.json", "{}")).Stderr, "proof.json")
	expectText(t, run(1, 0, "export", "1234").Stderr, "no evidence has this id")
	expectText(t, run(0, 0, "submit", "--votes", writeTemporaryFile(t, "votes.json", string(text)), "--out", directory).Stdout, "equivocation", "v003")
	waitForHeights(t, cluster, 20)

	var cases []struct{ ID, State string }
	requireNoError(t, json.Unmarshal([]byte(run(0, 1, "list", "--json").Stdout), &cases))
	if saved, _ := os.ReadDir(directory); len(cases) != 1 || cases[0].State != "committed" || len(saved) != 1 {
		t.Fatalf("another node lists %+v and %d files were saved, expected one committed case", cases, len(saved))
	}
	path := filepath.Join(directory, "exported.json")
	expectText(t, run(0, 1, "export", cases[0].ID, "--out", path).Stdout, "culprits_named")
	expectText(t, run(0, 2, "submit", path).Stdout, cases[0].ID, "committed at")
	requireNoError(t, cluster.Close())
	expectText(t, devnettest.Run(t, 0, "verify", "--genesis", filepath.Join(cluster.Directory, devnet.GenesisFileName), path).Stdout, "v003", "signs once in a step")
}

func TestEmptyEvidenceListOfAHaltedNodeIsShownAsPartial(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v002", "v003")
	url := c.Nodes[0].GetAPIURL()
	output := c.runOnline(0, "evidence list --endpoint %s", url)
	if expectText(t, output, "Note: the list of evidence may be incomplete", "partial list"); strings.Contains(output, "No evidence") {
		t.Errorf("the output denies evidence: %s", output)
	}
	expectText(t, c.runOnline(1, "evidence list --json --endpoint %s", url), "may be incomplete")
}
