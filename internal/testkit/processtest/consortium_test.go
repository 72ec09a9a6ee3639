package processtest

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// consortium is a devnet of the validators v000 to v003, of equal power, and the firms firm00 to firm03.
// Three validators are a quorum, so a payment with one stopped shows that the other three vote.
type consortium struct {
	*devnet.Devnet
	t *testing.T
}

func startConsortium(t *testing.T) *consortium {
	if testing.Short() {
		t.Skip("runs a cluster through several restarts or epochs")
	}
	options := devnettest.NewInitOptions(t, 4)
	for index := range options.Validators {
		options.Validators[index].Power = 10
	}
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 100, 10
	return &consortium{Devnet: devnettest.Start(t, options), t: t}
}

// runCommand runs zuvaro with the words of format, in which each %s is one argument or part of one.
func runCommand(t *testing.T, expectedExitCode int, format string, values ...string) string {
	t.Helper()
	arguments := strings.Fields(format)
	for index, word := range arguments {
		if strings.Contains(word, "%s") {
			arguments[index], values = strings.Replace(word, "%s", values[0], 1), values[1:]
		}
	}
	output := devnettest.Run(t, expectedExitCode, arguments...)
	if output.ExitCode != expectedExitCode {
		t.FailNow()
	}
	return output.Stdout + output.Stderr
}

// runOnline is runCommand with the devnet's client config.
func (c *consortium) runOnline(expectedExitCode int, format string, values ...string) string {
	c.t.Helper()
	return runCommand(c.t, expectedExitCode, format+" --devnet %s", append(values, c.Directory)...)
}

func (c *consortium) getGenesisPath() string {
	return filepath.Join(c.Directory, devnet.GenesisFileName)
}

func (c *consortium) getKeyPath(firm string) string {
	return filepath.Join(c.Directory, "keys", firm+".key")
}

func (c *consortium) stopNodes(names ...string) { requireNoError(c.t, c.Stop(c.t.Context(), names...)) }

func (c *consortium) startNodes(names ...string) { devnettest.Restart(c.t, c.Devnet, names...) }

// settlePayment pays amount from account 101 to account 201, and returns the path of the receipt.
func (c *consortium) settlePayment(amount string) string {
	c.t.Helper()
	payments, directory := writeTemporaryFile(c.t, "payment.csv", paymentHeader+"101,201,"+amount+",USD,"+rand.Text()+",\n"), c.t.TempDir()
	c.runOnline(0, "transfer submit %s --receipts %s", payments, directory)
	receipts, _ := filepath.Glob(filepath.Join(directory, "*.json"))
	return receipts[0]
}

func (c *consortium) waitForConsortium(pattern string) {
	c.t.Helper()
	expression := regexp.MustCompile("(?m)" + pattern)
	waitUntil(c.t, "the status matches "+pattern, func() bool { return expression.MatchString(c.runOnline(0, "governance status")) })
}

// submitProposal proposes changeFlags, has voters sign, and returns the output of the submission.
func (c *consortium) submitProposal(expectedExitCode int, changeFlags string, voters ...string) string {
	c.t.Helper()
	return c.runOnline(expectedExitCode, "governance submit %s --firm firm00", c.signProposal(changeFlags, voters...))
}

// signProposal returns the path of a proposal of changeFlags that voters have signed.
func (c *consortium) signProposal(changeFlags string, voters ...string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "proposal.json")
	runCommand(c.t, 0, "governance propose --genesis %s --title test --out %s "+changeFlags, c.getGenesisPath(), path)
	for _, firm := range voters {
		runCommand(c.t, 0, "governance sign %s --firm %s --key %s", path, firm, c.getKeyPath(firm))
	}
	return path
}

// writeFirmConfig returns the path of a client config with only the key of firm.
func (c *consortium) writeFirmConfig(firm, genesisPath string, nodes []devnet.Node) string {
	file := client.ConfigFile{GenesisPath: genesisPath, Keys: []client.KeyFile{{Firm: firm, Path: c.getKeyPath(firm)}}}
	for _, node := range nodes {
		file.Endpoints = append(file.Endpoints, client.Endpoint{URL: node.GetAPIURL(), Firm: node.Firm, TrustedBy: []string{client.AnyFirm}})
	}
	path := filepath.Join(c.t.TempDir(), "client.toml")
	requireNoError(c.t, file.Save(path))
	return path
}

func findText(t *testing.T, pattern, text string) string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if match == nil {
		t.Fatalf("%q is missing from:\n%s", pattern, text)
	}
	return match[1]
}

// writeConflictingVotes returns the path of a file with two prevotes of the validator at index for height 1.
func (c *consortium) writeConflictingVotes(index int) string {
	home, err := config.LoadHome(c.GetHomeDirectory(c.Nodes[index].Name))
	requireNoError(c.t, err)
	sdk, err := c.NewClient(client.Options{})
	requireNoError(c.t, err)
	defer sdk.Close()
	commit, err := sdk.GetCommitProof(c.t.Context(), 1)
	requireNoError(c.t, err)
	var votes []types.SignedStatement
	for value := range byte(2) {
		statement := commit.Header.GetStatement(types.Prevote, 0)
		statement.ValueHash = types.Hash{value}
		signature := home.ValidatorKey.Sign(statement.GetSigningBytes(c.Genesis.GetChainID()))
		votes = append(votes, types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: types.NewBitmap(len(c.Nodes), index), Signature: signature}})
	}
	text, err := json.Marshal(votes)
	requireNoError(c.t, err)
	return writeTemporaryFile(c.t, "votes.json", string(text))
}

func TestRotatedKeyIsConvictedAndItsBondForfeited(t *testing.T) {
	c := startConsortium(t)
	homeDirectory, proofs, votesPath := c.GetHomeDirectory("v003"), []string{c.settlePayment("1.00")}, c.writeConflictingVotes(3)

	newKey := findText(t, `consensus key (\w+)`, runCommand(t, 0, "validator new-key --home %s", homeDirectory))
	c.startNodes("v003")
	c.runOnline(0, "validator rotate %s --firm firm03", filepath.Join(homeDirectory, "validator.json"))
	c.waitForConsortium(`^v003 .* ` + newKey + ` +current`)
	proofs = append(proofs, c.settlePayment("1.00"))

	evidenceDirectory := t.TempDir()
	c.runOnline(0, "evidence submit --votes %s --out %s", votesPath, evidenceDirectory)
	c.waitForConsortium(`^firm03 +3 +active +0 +20.00 .* frozen`)
	c.runOnline(0, "account open 900=BOND --firm firm00")
	expectText(t, c.submitProposal(1, "--forfeit-bond firm03=20.00:900", "firm00", "firm01", "firm03"), "no_quorum", "20 of 30")
	c.submitProposal(0, "--forfeit-bond firm03=20.00:900", "firm00", "firm01", "firm02")
	expectBalance(t, c.Directory, "900", "20.00")

	for _, path := range append(proofs, c.settlePayment("1.00")) {
		expectText(t, runCommand(t, 0, "verify --genesis %s %s --json", c.getGenesisPath(), path), `"valid"`)
	}
	evidence, _ := filepath.Glob(filepath.Join(evidenceDirectory, "*.json"))
	expectText(t, runCommand(t, 0, "verify --genesis %s %s --json", c.getGenesisPath(), evidence[0]), "culprits_named", `"v003"`, `"firm03"`)
}

// scheduleStop returns the height of a stop that the firms have enacted. On a busy machine the chain can
// reach that height before the proposal, which then expires and is repeated with a later height.
func (c *consortium) scheduleStop(upgrade string) int {
	for heightCount := 50; ; heightCount *= 2 {
		stopHeight := getAccount(c.t, c.Directory, "101").Height + heightCount
		path := c.signProposal(fmt.Sprintf("--stop-for-upgrade %s=%d", upgrade, stopHeight), "firm00", "firm01", "firm02")
		output, err := devnettest.NewCommand(c.t, "governance", "submit", path, "--firm", "firm00", "--devnet", c.Directory).CombinedOutput()
		if err == nil {
			return stopHeight
		}
		if !strings.Contains(string(output), fmt.Sprintf("height %d has been reached", stopHeight)) {
			c.t.Fatalf("governance submit: %v\n%s", err, output)
		}
	}
}

func TestChainStopsForAnUpgradeAndResumes(t *testing.T) {
	c := startConsortium(t)
	stopHeight := c.scheduleStop("v2")
	waitUntil(t, "the last height is committed", func() bool { return getAccount(t, c.Directory, "101").Height >= stopHeight-1 })
	// The timeout also bounds the reads before the submission, so an attempt can fail before it submits.
	waitUntil(t, "a submitted action has an unknown outcome", func() bool {
		return strings.Contains(c.runOnline(1, "account open 900=USD --firm firm00 --reference a --timeout 2s"), "unknown")
	})
	if height := getAccount(t, c.Directory, "101").Height; height != stopHeight-1 {
		t.Errorf("the chain is at height %d, expected a stop before %d", height, stopHeight)
	}
	for _, name := range c.ListNames("") {
		editConfig(t, c.GetHomeDirectory(name), `completed_upgrades=["v2"]`)
	}
	c.startNodes(c.ListNames("")...)
	c.runOnline(0, "account open 900=USD --firm firm00 --reference a")
}

func editConfig(t *testing.T, homeDirectory string, assignments ...string) {
	t.Helper()
	settings, err := config.LoadConfig(homeDirectory, assignments...)
	requireNoError(t, err)
	requireNoError(t, settings.WriteFile(filepath.Join(homeDirectory, config.FileName)))
}

func TestSecondPersonApprovesAndOnlyPartiesSeeTheGroup(t *testing.T) {
	c := startConsortium(t)
	approverPath := filepath.Join(t.TempDir(), "approver.key")
	approver := strings.TrimSpace(runCommand(t, 0, "key generate %s", approverPath))
	runCommand(t, 2, "key generate %s", approverPath)
	c.runOnline(0, "firm set-keys %s=approve --firm firm00", approver)
	c.runOnline(0, "firm set-threshold 500.00 usd --firm firm00")
	expectText(t, c.runOnline(1, "firm set-threshold none USD --firm firm00 --key %s", approverPath), "needs one of the roles admin")
	payments := writeTemporaryFile(t, "payment.csv", paymentHeader+"101,201,500.01,USD,large,\n")
	expectText(t, c.runOnline(1, "transfer submit %s", payments), "approval_required")
	id := findText(t, `Group: +(\w+)`, c.runOnline(3, "group post 101:201:500.01:USD --deadline 1h --reference large-2 --firm firm00"))

	payee, stranger := c.writeFirmConfig("firm01", c.getGenesisPath(), c.Nodes), c.writeFirmConfig("firm02", c.getGenesisPath(), c.Nodes)
	expectText(t, runCommand(t, 0, "group list --config %s", payee), "waiting for firm00", "500.01 USD from account 101 to account 201")
	runCommand(t, 1, "group list %s --config %s", id, stranger)
	expectText(t, c.runOnline(0, "governance status"), "500.00 USD a day", "8000000.00")
	if status := runCommand(t, 0, "governance status --json --config %s", stranger); strings.Contains(status, "500.00") || strings.Contains(status, "8000000.00") {
		t.Errorf("another firm sees the threshold or the supply:\n%s", status)
	}

	c.runOnline(0, "group approve %s --firm firm00", id)
	expectText(t, c.runOnline(0, "group approve %s --firm firm00 --key %s --dry-run", id, approverPath), "would be settled")
	expectBalance(t, c.Directory, "201", "1000000.00")
	c.runOnline(0, "group approve %s --firm firm00 --key %s", id, approverPath)
	expectBalance(t, c.Directory, "201", "1000500.01")

	parts := writeTemporaryFile(t, "parts.csv", paymentHeader+"101,301,500.00,USD,part-1,\n102,301,500.00,USD,part-2,\n")
	expectText(t, c.runOnline(1, "transfer submit %s", parts), "approval_required")
	expectBalance(t, c.Directory, "301", "1000500.00")
	position := strings.Split(findText(t, `settled at (\d+:\d+)`, runCommand(t, 0, "group list %s --config %s", id, payee)), ":")
	expectText(t, runCommand(t, 0, "transfer get --position %s:1 --config %s", position[0], payee), "500.01", "large-2")
}

func TestTradeReadsAsPaidOnlyOnceItHasSettled(t *testing.T) {
	c := startConsortium(t)
	receipt := filepath.Join(t.TempDir(), "receipt.json")
	postTrade := func(reference string) string {
		output := c.runOnline(3, "group post 101:201:5.00:USD 201:301:7.00:USD 301:101:9.00:USD --deadline 1h --reference %s --firm firm00", reference)
		return findText(t, `Status: +pending .*\nGroup: +(\w+)`, output)
	}
	id := postTrade("trade")
	findText(t, `Status: +(approved)`, c.runOnline(0, "group approve %s --firm firm01", id))
	findText(t, `(?s)Status: +pending.*(waiting for firm02)`, c.runOnline(3, "transfer get --firm firm00 --reference trade --receipt %s", receipt))
	expectText(t, runCommand(t, 3, "verify --genesis %s %s --json", c.getGenesisPath(), receipt), `"status": "pending"`)
	findText(t, `Status: +(settled)`, c.runOnline(0, "group approve %s --firm firm02", id))
	expectText(t, c.runOnline(0, "transfer get --firm firm00 --reference trade --receipt %s", receipt), "5.00 USD", "7.00 USD", "9.00 USD")
	expectText(t, runCommand(t, 0, "verify --genesis %s %s --json", c.getGenesisPath(), receipt), `"status": "settled"`, `"kind": "transfer"`)

	findText(t, `Status: +(withdrawn)`, c.runOnline(0, "group withdraw %s --firm firm01", postTrade("cancelled")))
	findText(t, `Status: +(withdrawn)`, c.runOnline(4, "transfer get --firm firm00 --reference cancelled"))
}
