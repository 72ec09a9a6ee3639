package processtest

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func editJSONFile(t *testing.T, path string, edit func(members map[string]json.RawMessage)) {
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	var members map[string]json.RawMessage
	requireNoError(t, json.Unmarshal(data, &members))
	edit(members)
	data, err = json.Marshal(members)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, data, 0o600))
}

func TestCommandsRegisterKeysOnBothSidesOfTheUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster through an upgrade")
	}
	options, directory := devnettest.NewInitOptions(t, 4), t.TempDir()
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength, options.Parameters.BondPerPower = 100, 100_000, 0
	requireNoError(t, devnet.Init(directory, options))
	requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(path) == "genesis.json" {
			editJSONFile(t, path, func(members map[string]json.RawMessage) { members["version"] = []byte("2") })
		}
		return err
	}))
	c, voters := &consortium{Devnet: devnettest.Open(t, directory), t: t}, []string{"firm00", "firm01", "firm02", "firm03"}
	devnettest.Restart(t, c.Devnet, c.ListNames("")...)
	rotateKey := func(name, firm string) {
		runCommand(t, 0, "validator new-key --home %s", c.GetHomeDirectory(name))
		c.runOnline(0, "validator rotate %s --firm %s --reference %s", filepath.Join(c.GetHomeDirectory(name), "validator.json"), firm, name)
	}
	createValidator := func(name string) (path string) {
		path = filepath.Join(t.TempDir(), name, "validator.json")
		runCommand(t, 0, "validator init --home %s --name %s --firm firm00 --power 1 --address 127.0.0.1:1", filepath.Dir(path), name)
		runCommand(t, 0, "validator sign %s --key %s", path, c.getKeyPath("firm00"))
		return path
	}
	rotateKey("v001", "firm01")
	addition := c.signProposal("--add-validator "+createValidator("early"), voters...)
	c.runOnline(0, "governance submit %s --firm firm00 --reference early", addition)
	expectRepeats := func() {
		expectText(t, c.runOnline(0, "governance submit %s --firm firm00 --reference early", addition), "by an earlier run")
		expectText(t, c.runOnline(0, "validator rotate %s --firm firm01 --reference v001", filepath.Join(c.GetHomeDirectory("v001"), "validator.json")), "by an earlier run")
	}
	expectRepeats()

	oldFile, signed, unsigned := createValidator("late"), filepath.Join(directory, "signed.json"), filepath.Join(directory, "unsigned.json")
	editJSONFile(t, oldFile, func(members map[string]json.RawMessage) { delete(members, "ownership_proof") })
	const propose = "governance propose --genesis %s --title late --deadline 2100-01-01T00:00:00Z --add-validator %s --out %s"
	runCommand(t, 0, propose, c.getGenesisPath(), oldFile, signed)
	for _, firm := range voters {
		runCommand(t, 0, "governance sign %s --firm %s --key %s", signed, firm, c.getKeyPath(firm))
	}
	stopHeight := int(c.getNodeHeight(c.Nodes[0])) + 200
	c.submitProposal(0, fmt.Sprint("--stop-for-upgrade protocol-3=", stopHeight), voters...)
	for index := range c.Nodes {
		c.waitForNodeAboveHeight(index, stopHeight)
	}

	expectRepeats()
	rotateKey("v002", "firm02")
	expectText(t, c.runOnline(1, "governance submit %s --firm firm00", signed), "0 ownership proofs")
	requireNoError(t, os.Link(c.getGenesisPath(), filepath.Join(filepath.Dir(oldFile), "genesis.json")))
	runCommand(t, 0, "validator set-address --home %s --address 127.0.0.1:1", filepath.Dir(oldFile))
	runCommand(t, 0, propose, c.getGenesisPath(), oldFile, unsigned)
	c.runOnline(0, "governance submit %s %s --firm firm00", signed, unsigned)
}
