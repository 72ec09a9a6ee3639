package integration_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// follower is a follower process with a client of firm 0 that knows no other endpoint.
type follower struct {
	*cluster
	home    *config.Home
	url     string
	client  *client.Client
	process *exec.Cmd
}

func (c *cluster) startFollower(initArguments ...string) *follower {
	apiPort, err := devnet.ReservePorts(2)
	c.requireSuccess(err)
	apiAddress := fmt.Sprint("127.0.0.1:", apiPort)
	directory := filepath.Join(c.t.TempDir(), "follower")
	c.runCommand(0, append([]string{
		"follower", "init", "--home", directory, "--genesis", filepath.Join(c.Directory, devnet.GenesisFileName),
		"--accounts-file", filepath.Join(c.Directory, "accounts.bin"), "--set", "api.listen_address=" + apiAddress,
		"--set", "peer.listen_address=127.0.0.1:0", "--set", fmt.Sprint("metrics.listen_address=127.0.0.1:", apiPort+1),
	}, initArguments...)...)
	f := &follower{cluster: c, url: "http://" + apiAddress}
	f.home, err = config.LoadHome(directory)
	c.requireSuccess(err)
	clientConfig := c.loadFirmConfig()
	clientConfig.Endpoints = []client.Endpoint{{URL: f.url, Firm: getFirmName(0)}}
	f.client, err = client.New(clientConfig, client.Options{Timeout: time.Minute})
	c.requireSuccess(err)
	c.t.Cleanup(func() {
		_ = f.client.Close()
		f.killProcess()
	})
	f.startProcess()
	return f
}

// loadFirmConfig returns the client config with only the key of firm 0.
func (c *cluster) loadFirmConfig() client.Config {
	clientConfig, err := client.LoadConfig(filepath.Join(c.Directory, devnet.ClientConfigFileName))
	c.requireSuccess(err)
	clientConfig.Keys = clientConfig.Keys[:1]
	return clientConfig
}

func (f *follower) startProcess() {
	f.process = exec.Command(os.Args[0], "node", "--home", f.home.Directory)
	f.process.Stderr, f.process.SysProcAttr = f.t.Output(), &syscall.SysProcAttr{Setsid: true} // See devnettest.NewCommand.
	devnet.KillOnParentExit(f.process.SysProcAttr)
	f.requireSuccess(f.process.Start())
}

func (f *follower) killProcess() {
	_ = f.process.Process.Kill()
	_ = f.process.Wait() // It reports the signal.
}

// getHeight waits until the follower serves its API.
func (f *follower) getHeight() types.Height {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		status, err := f.client.GetStatus(f.t.Context(), f.url)
		if err == nil || time.Now().After(deadline) {
			f.requireSuccess(err)
			return types.Height(status.GetHeight())
		}
	}
}

// waitUntilReady waits for /readyz, after which no read may fail. A follower that starts 100 heights late installs a snapshot, and
// serves its API while it backfills.
func (f *follower) waitUntilReady() {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		response, err := http.Get("http://" + f.home.Config.Metrics.ListenAddress + "/readyz")
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return
		}
		if time.Now().After(deadline) {
			f.t.Fatalf("the follower is not ready after a minute: response %+v, error %v", response, err)
		}
	}
}

func TestFollowerServesHistoryThroughRestartsAndValidatorFailures(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	payer := c.newClient(0)
	results, err := settleRows(ctx, payer, "before-", 5, 0)
	c.requireSuccess(err)
	c.waitForHeight(results[0].Height + referenceWindow) // The follower starts some epochs late.
	f := c.startFollower("--node-key", filepath.Join(c.Directory, "auditor.key"))
	checkHistory := func(rowCount int) {
		t.Helper()
		f.waitUntilReady()
		if account, err := f.client.GetAccount(ctx, 0); err != nil || int(account.Balance) != openingBalance-rowCount {
			t.Fatalf("account = %+v (error: %v) after %d rows", account, err, rowCount)
		}
		if first, err := f.client.GetTransfer(ctx, getFirmName(0), "before-0"); err != nil || first.Height != results[0].Height {
			t.Fatalf("first transfer = %+v (error: %v)", first, err)
		}
		stop := make(chan struct{})
		close(stop)
		if entries, err := followFeed(ctx, f.client, stop); err != nil || len(entries) != rowCount {
			t.Fatalf("feed = %q (error: %v), expected %d entries", entries, err, rowCount)
		}
		if statement, err := f.client.GetStatement(ctx, 0, client.StatementRange{}, 0); err != nil || statement.Opening.Balance != openingBalance {
			t.Fatalf("statement = %+v (error: %v)", statement, err)
		}
	}
	checkHistory(5)

	f.killProcess()
	c.requireSuccess(c.Kill(ctx, "v3"))
	_, err = settleRows(ctx, payer, "while-down-", 5, 0)
	c.requireSuccess(err)
	f.startProcess()
	checkHistory(10)

	// The follower is also an entry node.
	_, err = settleRows(ctx, f.client, "through-follower-", 5, 0)
	c.requireSuccess(err)
	checkHistory(15)
	if account, _, err := f.client.ProveBalance(ctx, 0, results[4].Height); err != nil || account.Balance != openingBalance-5 {
		t.Errorf("proven balance = %+v (error: %v)", account, err)
	}
}

func TestFollowerIsAdmittedOnlyWhileItsKeyHasTheFollowRole(t *testing.T) {
	c := startCluster(t)
	f, admin := c.startFollower(), c.newClient(0)
	setRoles := func(roles types.Roles) types.Height {
		t.Helper()
		payload, err := action.Encode(&action.SetKeys{Keys: []types.FirmKey{{PublicKey: f.home.NodeKey.GetPublicKey(), Roles: roles}}})
		c.requireSuccess(err)
		result, err := admin.SubmitAction(t.Context(), client.Action{Reference: fmt.Sprint("roles-", roles), Payload: payload, Signers: c.loadFirmConfig().Keys})
		if err != nil || result.Status != client.StatusSettled {
			t.Fatalf("set_keys = %+v (error: %v)", result, err)
		}
		return result.Height
	}
	c.waitForHeight(setRoles(types.RoleRead) + 20)
	if height := f.getHeight(); height != 0 {
		t.Fatalf("a follower with only the read role reached height %d", height)
	}

	setRoles(types.RoleFollow)
	_, err := f.client.GetAccount(t.Context(), 0)
	c.requireSuccess(err)

	revocationHeight := setRoles(0)
	c.waitForHeight(revocationHeight + 20)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	// A validator that lags may serve it for a block or two more.
	if _, err := f.client.GetAccount(ctx, 0); !errors.Is(err, context.DeadlineExceeded) || f.getHeight() > revocationHeight+10 {
		t.Errorf("a follower revoked at height %d is at height %d, and its read gave the error %v", revocationHeight, f.getHeight(), err)
	}
}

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

func TestVoteThatOnlyAFollowerHoldsConvictsItsSigner(t *testing.T) {
	c := startCluster(t)
	f, own := c.startFollower("--node-key", filepath.Join(c.Directory, "auditor.key")), c.newClient(0)
	f.waitUntilReady()
	offender, err := config.LoadHome(c.GetHomeDirectory("v3"))
	c.requireSuccess(err)
	time.Sleep(2 * time.Second) // A node that has just started asks for the earlier forwards.
	file, err := f.client.GetCommitProof(t.Context(), f.getHeight())
	c.requireSuccess(err)
	statement := file.Header.GetStatement(types.Prevote, 9)
	for _, recipient := range []*client.Client{f.client, own} {
		signature := offender.ValidatorKey.Sign(statement.GetSigningBytes(c.Genesis.GetChainID()))
		vote := types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: types.NewBitmap(firmCount, 3), Signature: signature}}
		_, err := recipient.SubmitEvidence(t.Context(), client.NewVoteRequests([]types.SignedStatement{vote}))
		c.requireSuccess(err)
		statement.ValueHash[0] ^= 1
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		cases, err := own.ListEvidence(t.Context())
		if len(cases) > 0 && cases[0].GetCommittedHeight() > 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("no offense is committed after a minute: cases %v, error %v", cases, err)
		}
	}
}
