package processtest

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/cli"
)

func TestValidatorsThatMovedInOneEpochLink(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster through several restarts")
	}
	options := devnettest.NewInitOptions(t, 2)
	options.Validators[0].Power, options.Validators[1].Power = 10, 10
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 100, 100_000
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	// Each registration needs the votes of both validators.
	for _, node := range c.Nodes {
		c.stopNodes(node.Name)
		home := c.GetHomeDirectory(node.Name)
		startProcess(t, home, "--set", "peer.listen_address="+node.MetricsAddress, "--set", `metrics.listen_address=""`)
		runCommand(t, 0, "validator set-address --home %s --address %s", home, node.MetricsAddress)
		waitForSuccess(t, "account", "get", "101", "--devnet", c.Directory)
		c.runOnline(0, "validator rotate %s --firm %s", filepath.Join(home, "validator.json"), node.Firm)
	}
}

// waitForSuccess repeats a command until it exits with 0.
func waitForSuccess(t *testing.T, arguments ...string) {
	t.Helper()
	for deadline := time.Now().Add(devnettest.StartTimeout); ; time.Sleep(time.Second) {
		var output bytes.Buffer
		if cli.Run(t.Context(), arguments, &output, &output) == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("zuvaro %q still fails: %s", arguments, &output)
		}
	}
}

// corruptLog changes the first byte of each occurrence of text in the log of a running node.
func (c *consortium) corruptLog(name, text string) {
	paths, _ := filepath.Glob(filepath.Join(c.getDataDirectory(name), "log", "*.segment"))
	changeCount := 0
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		requireNoError(c.t, err)
		for _, match := range regexp.MustCompile(regexp.QuoteMeta(text)).FindAllIndex(chaintest.Must(os.ReadFile(path)), -1) {
			chaintest.Must(file.WriteAt([]byte{^text[0]}, int64(match[0])))
			changeCount++
		}
		requireNoError(c.t, file.Close())
	}
	if changeCount == 0 {
		c.t.Fatalf("the log of %s lacks %q", name, text)
	}
}

func TestFormerValidatorSuppliesItsOnlyCopyOfABlockAndReceivesNone(t *testing.T) {
	const reference = "only-copy-of-this-row"
	c := startConsortium(t)
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "payment.csv", paymentHeader+"101,201,1.00,USD,"+reference+",\n"))
	c.waitForNodeAboveHeight(3, getAccount(t, c.Directory, "101").Height)
	c.submitProposal(0, "--set-power v003=0", "firm00", "firm01", "firm02")
	// The validator leaves the set within two epochs, and loses its links 20 heights later.
	exitHeight := getAccount(t, c.Directory, "101").Height + 5*int(c.Genesis.Parameters.EpochLength)
	for index, node := range c.Nodes[:3] {
		c.waitForNodeAboveHeight(index, exitHeight)
		c.startNodes(node.Name) // This empties its cache of blocks.
	}
	for _, node := range c.Nodes[:3] {
		c.corruptLog(node.Name, reference)
	}
	waitForSuccess(t, "transfer", "get", "--firm", "firm00", "--reference", reference, "--config", c.writeFirmConfig("firm00", c.getGenesisPath(), c.Nodes[:1]))
	if height := chaintest.Must(strconv.Atoi(getReportedHeight(t, c.Nodes[3]))); height > exitHeight {
		t.Errorf("the former validator is at height %d, although it had lost its links by %d", height, exitHeight)
	}
}

func TestRemovedValidatorReceivesNoBlockSoonAfterItHasLeftTheSet(t *testing.T) {
	const epochLength = 100
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 50, epochLength
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.submitProposal(0, "--set-power v003=0", "firm00", "firm01", "firm02")
	waitForStatus(t, c.Devnet, "v003", "is not in the current validator set")
	exitHeight := chaintest.Must(strconv.Atoi(getReportedHeight(t, c.Nodes[3]))) / epochLength * epochLength
	c.waitForNodeAboveHeight(0, exitHeight+epochLength*3/4)
	if height := chaintest.Must(strconv.Atoi(getReportedHeight(t, c.Nodes[3]))); height > exitHeight+epochLength/2 {
		t.Errorf("the validator left the set after height %d, and is at height %d", exitHeight, height)
	}
}
