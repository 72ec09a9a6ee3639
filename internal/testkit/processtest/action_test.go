package processtest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

func TestDryRunAndRerunReportWhatTheReferenceDecides(t *testing.T) {
	c := startConsortium(t)
	const mint = "asset mint %s USD %s --firm firm00 --reference %s"
	c.runOnline(1, mint, "5", "901", "failed")
	c.runOnline(0, "account open 901=USD --firm firm00")
	expectText(t, c.runOnline(1, mint+" --dry-run", "5", "901", "failed"), "unknown_account", "by an earlier run")
	c.runOnline(0, mint, "5", "101", "minted")
	expectText(t, c.runOnline(0, mint+" --dry-run", "5", "101", "minted"), "by an earlier run")
	expectText(t, c.runOnline(1, mint+" --dry-run", "7", "101", "minted"), "would be refused")
	expectText(t, c.runOnline(1, mint+" --dry-run", "5", "101", "MINTED"), "would be refused")
	expectText(t, c.runOnline(0, mint+" --dry-run", "5", "101", "unused"), "would be settled")

	firmConfig, err := client.LoadConfig(c.writeFirmConfig("firm00", c.getGenesisPath(), c.Nodes))
	requireNoError(t, err)
	sdk, err := client.New(firmConfig, client.Options{})
	requireNoError(t, err)
	defer sdk.Close()
	preview, err := sdk.PreviewAction(t.Context(), "firm00", "minted", &action.SetApprovalThreshold{Asset: c.Genesis.BondAsset, Amount: 1})
	if requireNoError(t, err); preview.GetStatus() != client.StatusRefused {
		t.Errorf("the preview under a used reference has the status %s", preview.GetStatus())
	}

	newKey := strings.TrimSpace(runCommand(t, 0, "key generate %s", filepath.Join(t.TempDir(), "admin.key")))
	oldKey := strings.TrimSpace(runCommand(t, 0, "key show %s", c.getKeyPath("firm00")))
	const handover = "firm set-keys %s=admin %s=submit,read --firm firm00 --reference handover"
	c.runOnline(0, handover, newKey, oldKey)
	expectText(t, c.runOnline(0, handover, newKey, oldKey), "by an earlier run")
	expectText(t, c.runOnline(0, mint, "5", "101", "minted"), "by an earlier run")
	expectText(t, c.runOnline(1, mint, "5", "101", "unused"), "unauthorized")
}

func TestProposalsLoseNoVoteAndNoStop(t *testing.T) {
	c, voters := startConsortium(t), []string{"firm00", "firm01", "firm02"}
	unsigned := c.signProposal("--suspend-firm firm03")
	genuine, forged := unsigned+".genuine", unsigned+".forged"
	runCommand(t, 0, "governance sign %s --firm firm00 --key %s --out %s", unsigned, c.getKeyPath("firm00"), genuine)
	runCommand(t, 0, "governance sign %s --firm firm00 --key %s --out %s", unsigned, c.getKeyPath("firm03"), forged)
	expectText(t, c.runOnline(2, "governance submit %s %s --firm firm00", genuine, forged), genuine, forged)
	expectText(t, runCommand(t, 2, "governance sign %s --firm firm00 --key %s", genuine, c.getKeyPath("firm03")), "with another key")

	expectText(t, c.submitProposal(1, "--stop-for-upgrade protocol-2=1000000", voters...), "so it would not stop for")
	c.submitProposal(0, "--stop-for-upgrade v2=1000000", voters...)
	for _, stop := range []string{"v3=2000000", "v3=0"} {
		expectText(t, c.submitProposal(1, "--stop-for-upgrade "+stop, voters...), `would cancel that of "v2"`)
	}
	c.submitProposal(0, "--stop-for-upgrade v2=1500000", voters...)
	c.submitProposal(0, "--stop-for-upgrade v2=0 --stop-for-upgrade v3=2000000", voters...)
}

func TestOutdatedValidatorFileRevertsNeitherKeyNorAddress(t *testing.T) {
	c := startConsortium(t)
	homeDirectory := c.GetHomeDirectory("v003")
	path := filepath.Join(homeDirectory, "validator.json")
	settings, err := config.LoadConfig(homeDirectory)
	requireNoError(t, err)
	runCommand(t, 0, "validator new-key --home %s", homeDirectory)
	c.runOnline(0, "validator rotate %s --firm firm03", path)
	requireNoError(t, os.Rename(settings.NextValidatorKeyFile, settings.ValidatorKeyFile))
	home, err := config.LoadHome(homeDirectory)
	requireNoError(t, err)

	requireNoError(t, os.Remove(path))
	expectText(t, runCommand(t, 0, "validator set-address --home %s --address 127.0.0.1:1", homeDirectory), home.ValidatorKey.GetPublicKey().String()[:16])
	c.runOnline(0, "validator rotate %s --firm firm03", path)

	requireNoError(t, os.Remove(path))
	runCommand(t, 0, "validator new-key --home %s", homeDirectory)
	expectText(t, c.runOnline(1, "validator rotate %s --firm firm03", path), "its address from 127.0.0.1:1 to")
	c.runOnline(0, "validator rotate %s --firm firm03 --change-key-and-address", path)
}
