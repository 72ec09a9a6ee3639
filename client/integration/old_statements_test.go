package integration_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func TestFollowerServesTheStatementsThatValidatorsHavePruned(t *testing.T) {
	const rowCount = 5
	archiveDirectory, ctx := t.TempDir(), t.Context()
	c := startConfiguredCluster(t, func(options *devnet.InitOptions) {
		options.Archive = devnet.ArchiveOptions{Location: archiveDirectory, RetainHeights: referenceWindow}
		options.Archive.ShortenEvidenceAge(&options.Parameters)
		options.Overrides = append(options.Overrides, "index.prune_statements=true")
	})
	payer := c.newClient(0)
	waiting := c.settleRow(c.newClient(2), newWaitingRow(2, "waits", openingBalance+1))
	c.requireStatuses("waiting settled", waiting, c.settleRow(c.newClient(1), newRow(1, "funding")))
	results, err := settleRows(ctx, payer, "old-", rowCount, 0)
	c.requireSuccess(err)
	paidHeight := results[rowCount-1].Height
	waitUntil := func(description string, isDone func() bool) {
		t.Helper()
		for deadline := time.Now().Add(2 * time.Minute); !isDone(); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timed out waiting until %s; the last error is %v", description, err)
			}
		}
	}
	waitUntil("every validator has pruned the rows", func() bool {
		_, err = payer.GetStatement(ctx, 0, client.StatementRange{FirstHeight: paidHeight + 2}, 0)
		return err != nil && strings.Contains(err.Error(), "add a follower")
	})
	c.requireContains(err.Error(), "the statements below height")
	rerunner := c.newClient(2)
	c.requireStatuses("settled settled", c.waitForEnds(rerunner, waiting)[0], c.settleRow(rerunner, newWaitingRow(2, "waits", openingBalance+1)))

	f := c.startFollower("--node-key", filepath.Join(c.Directory, "auditor.key"), "--firms", getFirmName(0),
		"--archive", filepath.Join(archiveDirectory, getFirmName(0)), "--archive-writer", "v0",
		"--set", fmt.Sprint("archive.retain_heights=", referenceWindow), "--set", "consensus.snapshot_interval=10")
	config := c.loadFirmConfig()
	config.Endpoints = append(config.Endpoints, client.Endpoint{URL: f.url, Firm: getFirmName(0)})
	reader, err := client.New(config, client.Options{Timeout: time.Minute})
	c.requireSuccess(err)
	defer reader.Close()
	var statement *client.Statement
	waitUntil("the follower has the whole statement", func() bool {
		statement, err = reader.GetStatement(ctx, 0, client.StatementRange{}, 2)
		return err == nil
	})
	var lines []client.StatementLine
	for line, err := range statement.ReadLines(ctx) {
		c.requireSuccess(err)
		lines = append(lines, line)
	}
	if len(lines) != rowCount || lines[0].Reference != "old-0" || statement.Opening.Balance != openingBalance {
		t.Fatalf("the statement opens with %d and has the lines %+v, expected %d and %d", statement.Opening.Balance, lines, openingBalance, rowCount)
	}

	configPath, proofPath := filepath.Join(c.Directory, "with-follower.toml"), filepath.Join(t.TempDir(), "balance.json")
	c.requireSuccess(appendEndpoint(filepath.Join(c.Directory, devnet.ClientConfigFileName), configPath, f.url))
	endTime := lines[rowCount-1].Time.Add(time.Millisecond).Format(time.RFC3339Nano)
	output, _ := c.runCommand(0, "account", "get", "0", "--before", endTime, "--proof", proofPath, "--config", configPath)
	c.requireContains(output, fmt.Sprintf("%s USD at height %d.", usd.FormatAmount(openingBalance-rowCount), paidHeight))
	c.runCommand(0, "verify", "--genesis", filepath.Join(c.Directory, devnet.GenesisFileName), proofPath)
	c.runCommand(1, "account", "get", "0", "--before", "2999-01-01", "--config", configPath)
	c.runCommand(1, "account", "get", "0", "--before", "2000-01-01", "--config", configPath)
}

// appendEndpoint copies a client config, with a further endpoint of firm 0.
func appendEndpoint(sourcePath, targetPath, url string) error {
	text, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	return os.WriteFile(targetPath, fmt.Appendf(text, "\n[[endpoints]]\nurl = %q\nfirm = %q\n", url, getFirmName(0)), 0o600)
}
