package processtest

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Each test here follows one section of docs/runbooks.md.

func (c *consortium) getDataDirectory(name string) string {
	return filepath.Join(c.GetHomeDirectory(name), "data")
}

// prepareRollback is backUpData for a faulty validator, which also resets its signer mark so that it signs again.
func (c *consortium) prepareRollback(name string) (rollBack func()) {
	restore := c.backUpData(name)
	return func() {
		restore()
		c.resetMark(name)
	}
}

// backUpData copies the data directory of a stopped node, and returns the function that restores it.
func (c *consortium) backUpData(name string) (restore func()) {
	backup := filepath.Join(c.t.TempDir(), "data")
	requireNoError(c.t, os.CopyFS(backup, os.DirFS(c.getDataDirectory(name))))
	return func() {
		requireNoError(c.t, os.RemoveAll(c.getDataDirectory(name)))
		requireNoError(c.t, os.Rename(backup, c.getDataDirectory(name)))
	}
}

// expectInnocentVoter shows that v000 votes, and that nobody has evidence against anyone.
func (c *consortium) expectInnocentVoter() {
	c.t.Helper()
	c.stopNodes("v003")
	c.settlePayment("1.00")
	for _, node := range c.Nodes[:3] {
		expectText(c.t, c.runOnline(0, "evidence list --endpoint %s", node.GetAPIURL()), "No evidence")
	}
}

// startProcess runs a node outside the devnet until kill or the end of the test.
func startProcess(t *testing.T, homeDirectory string, arguments ...string) (kill func()) {
	t.Helper()
	command := devnettest.NewCommand(t, append([]string{"node", "--home", homeDirectory}, arguments...)...)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	return func() {
		requireNoError(t, command.Process.Kill())
		_ = command.Wait() // Its error is the signal.
	}
}

func TestRunbookRestoreABackupWhileTheChainIsStalled(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v000")
	restore := c.backUpData("v000")
	c.startNodes("v000")
	c.settlePayment("5.00")
	c.stopNodes("v002", "v003")
	waitForStatus(t, c.Devnet, "v000", "STALLED")
	c.stopNodes("v000")
	restore()
	c.startNodes("v000", "v002", "v003")
	c.expectInnocentVoter()
	expectBalance(t, c.Directory, "201", "1000006.00")
}

func TestRunbookLoseADisk(t *testing.T) {
	c := startConsortium(t)
	c.settlePayment("5.00")
	requireNoError(t, c.Kill(t.Context(), "v000"))
	requireNoError(t, c.Wipe("v000"))
	c.startNodes("v000")
	c.expectInnocentVoter()
	expectBalance(t, c.Directory, "201", "1000006.00")
}

func TestRunbookLoseADiskWithItsKeys(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v000")
	node, newHome := c.Nodes[0], filepath.Join(t.TempDir(), "home")
	newKey := findText(t, `consensus key (\w+)`, runCommand(t, 0,
		`validator init --home %s --name v000 --firm firm00 --power 10 --address %s --set api.listen_address=%s --set metrics.listen_address=""`,
		newHome, node.PeerAddress, node.APIAddress))
	for _, name := range []string{"genesis.json", "accounts.bin"} {
		requireNoError(t, os.Link(filepath.Join(c.Directory, name), filepath.Join(newHome, name)))
	}
	c.runOnline(0, "validator rotate %s --firm firm00", filepath.Join(newHome, "validator.json"))
	c.waitForConsortium(`^v000 .* ` + newKey + ` +current`)
	startProcess(t, newHome)
	c.expectInnocentVoter()
}

func TestRunbookMoveAValidator(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v000")
	newHome, newAddress := filepath.Join(t.TempDir(), "home"), c.Nodes[0].MetricsAddress
	requireNoError(t, os.Rename(c.GetHomeDirectory("v000"), newHome))
	startProcess(t, newHome, "--set", "peer.listen_address="+newAddress, "--set", `metrics.listen_address=""`)
	runCommand(t, 0, "validator set-address --home %s --address %s", newHome, newAddress)
	c.runOnline(0, "validator rotate %s --firm firm00", filepath.Join(newHome, "validator.json"))
	waitForHeights(t, c.Devnet, 2*int(c.Genesis.Parameters.EpochLength))
	c.waitForConsortium(`^v000 .* ` + newAddress + ` `)
	c.startNodes("v001")
	c.expectInnocentVoter()
}

// foundSuccessor starts a new chain of firm00 and firm01 from their stopped nodes, and returns its
// genesis and a client config of firm01. In exportFlags, OTHER_HOME stands for the other founder's node.
func (c *consortium) foundSuccessor(exportFlags string) (genesisPath, configPath string) {
	return c.foundEditedSuccessor(exportFlags, func(string) {}, func(string) {})
}

// foundEditedSuccessor calls editExport with each founder's export, and prepareNode before each node starts.
func (c *consortium) foundEditedSuccessor(exportFlags string, editExport func(directory string), prepareNode func(genesisPath string)) (genesisPath, configPath string) {
	t, public := c.t, c.t.TempDir()
	var homes, exports, outputs [2]string
	for index, node := range c.Nodes[:2] {
		directory := t.TempDir()
		homes[index], exports[index] = filepath.Join(directory, "node"), filepath.Join(directory, "export")
		outputs[index] = runCommand(t, 0, "founding export --home %s --name second --founders firm00,firm01 --out %s "+
			strings.ReplaceAll(exportFlags, "OTHER_HOME", c.GetHomeDirectory(c.Nodes[1-index].Name)), c.GetHomeDirectory(node.Name), exports[index])
		editExport(exports[index])
		runCommand(t, 0, `validator init --home %s --name %s --firm %s --power 10 --address %s --set api.listen_address=%s --set metrics.listen_address=""`,
			homes[index], node.Name, node.Firm, node.PeerAddress, node.APIAddress)
		runCommand(t, 0, "founding register --charter %s --firm %s --key %s --validator %s --out %s", filepath.Join(exports[index], "charter.json"),
			node.Firm, c.getKeyPath(node.Firm), filepath.Join(homes[index], "validator.json"), public)
	}
	if outputs[0] != outputs[1] {
		t.Fatalf("the exports differ:\n%s\n%s", outputs[0], outputs[1])
	}
	for index, node := range c.Nodes[:2] {
		genesisPath = filepath.Join(homes[index], "genesis.json")
		expectText(t, runCommand(t, 0, "founding assemble %s %s --charter %s --out %s", filepath.Join(public, "firm00.registration.json"),
			filepath.Join(public, "firm01.registration.json"), filepath.Join(exports[index], "charter.json"), homes[index]), "alone can halt")
		requireNoError(t, os.Link(filepath.Join(exports[index], "accounts.bin"), filepath.Join(homes[index], "accounts.bin")))
		runCommand(t, 0, "founding confirm %s --key %s --out %s", genesisPath, c.getKeyPath(node.Firm), public)
		prepareNode(genesisPath)
		startProcess(t, homes[index])
	}
	followerHome := filepath.Join(t.TempDir(), "follower")
	runCommand(t, 0, "follower init --home %s --genesis %s --accounts-file %s", followerHome, genesisPath, filepath.Join(homes[1], "accounts.bin"))
	if _, err := os.Stat(filepath.Join(followerHome, "firm00.references")); err != nil {
		t.Errorf("follower init omits a reference file: %v", err)
	}
	runCommand(t, 0, "founding check %s %s %s --charter %s", genesisPath, filepath.Join(public, "firm00.confirmation.json"),
		filepath.Join(public, "firm01.confirmation.json"), filepath.Join(exports[0], "charter.json"))
	return genesisPath, c.writeFirmConfig("firm01", genesisPath, c.Nodes[:2])
}

func (c *consortium) getHeight() string {
	return strconv.Itoa(getAccount(c.t, c.Directory, "101").Height)
}

func TestRunbookLoseMoreThanAThirdForGood(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v003") // Every acknowledgement now needs both survivors.
	oldRows := paymentHeader + "101,301,7.00,USD,paid,\n"
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "old.csv", oldRows))
	const postTrade = "group post 301:401:1.00:USD 101:101:1.00:USD --deadline 1h --firm firm00 --reference %s"
	c.runOnline(3, postTrade, "posted")
	c.runOnline(0, "group approve %s --firm firm02", findText(t, `Group: +(\w+)`, c.runOnline(3, postTrade, "traded")))
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	c.runOnline(0, "feed --firm firm01 --exec cat --cursor-file %s", cursorPath)
	receipt, height := c.settlePayment("5.00"), c.getHeight()
	c.stopNodes("v000", "v001", "v002")
	requireNoError(t, c.Wipe("v002", "v003"))
	genesisPath, configPath := c.foundSuccessor("--height " + height)
	payments := writeTemporaryFile(t, "payment.csv", paymentHeader+"201,401,2.00,USD,first,\n")
	runCommand(t, 0, "transfer submit %s --config %s", payments, configPath)
	expectText(t, runCommand(t, 0, "account get 201 --config %s", configPath), "1000003.00")
	runCommand(t, 0, "verify --genesis %s %s", c.getGenesisPath(), receipt)
	expectText(t, runCommand(t, 1, "verify --genesis %s %s --json", genesisPath, receipt), "untrusted")
	expectText(t, runCommand(t, 2, "feed --firm firm01 --exec cat --cursor-file %s --config %s", cursorPath, configPath), "another chain")

	// A rerun of an interrupted file pays only the row that the old chain did not execute.
	oldFile, payerConfig := writeTemporaryFile(t, "old.csv", oldRows+"101,301,0.50,USD,unpaid,\n"), c.writeFirmConfig("firm00", genesisPath, c.Nodes[:2])
	expectText(t, runCommand(t, 1, "transfer submit %s --config %s", oldFile, payerConfig), `"paid" has the status settled on an earlier chain`)
	if row, err := c.submitUnchecked(genesisPath, c.Nodes[1], "paid"); connect.CodeOf(err) != connect.CodeAlreadyExists {
		t.Errorf("a client without the reference file got the row %v and the error %v, expected REFERENCE_USED", row, err)
	}
	expectText(t, runCommand(t, 0, "account get 101 --config %s", payerConfig), "999987.50")
	groupFile := writeTemporaryFile(t, "group.csv", paymentHeader+
		"101,301,7.00,USD,paid,g\n101,301,1.00,USD,traded,g\n101,301,2.00,USD,unused,g\n101,301,0.50,USD,unpaid,g\n\n")
	groupOutput := runCommand(t, 1, "transfer submit %s --config %s", groupFile, payerConfig)
	expectText(t, groupOutput, `"traded" has the status settled on an earlier chain`)
	expectText(t, groupOutput, "(unused): refused: group is refused")
	expectText(t, groupOutput, "that use has the status settled") // The row "unpaid" has paid on the successor.
	tradeFile := writeTemporaryFile(t, "trade.csv", paymentHeader+"101,301,1.00,USD,traded,\n")
	expectText(t, runCommand(t, 1, "transfer submit %s --config %s", tradeFile, payerConfig), "has the status settled on an earlier chain")
	expectText(t, runCommand(t, 3, postTrade+" --config %s", "posted", payerConfig), "Status:    pending")
	requireNoError(t, os.Remove(filepath.Join(filepath.Dir(genesisPath), "firm00.references")))
	expectText(t, runCommand(t, 2, "transfer submit %s --config %s", oldFile, payerConfig), "firm00.references")
}

// startBranch settles a payment on the named nodes alone, and returns a height that follows it.
func (c *consortium) startBranch(amount string, names ...string) types.Height {
	c.startNodes(names...)
	c.settlePayment(amount)
	return types.Height(getAccount(c.t, c.Directory, "101").Height + 1)
}

// finishBranch returns a commit proof of height, and stops every node.
func (c *consortium) finishBranch(height types.Height) string {
	waitUntil(c.t, "the branch is long enough", func() bool { return getAccount(c.t, c.Directory, "101").Height > int(height) })
	sdk, err := c.NewClient(client.Options{})
	requireNoError(c.t, err)
	defer sdk.Close()
	proof, err := sdk.GetCommitProof(c.t.Context(), height)
	requireNoError(c.t, err)
	c.stopNodes(c.ListNames("")...)
	return writeTemporaryFile(c.t, "commit.json", string(proof.Encode()))
}

func TestRunbookRestartAfterAFork(t *testing.T) {
	c := startConsortium(t)
	c.runOnline(0, "account open 900=BOND --firm firm01")
	c.settlePayment("5.00")
	commonHeight := getAccount(t, c.Directory, "101").Height
	waitForHeights(t, c.Devnet, 2)
	c.stopNodes(c.ListNames("")...)
	// Half of the power rolls its disks back, and so signs a second branch for a validator that missed the first.
	restoreSecond, restoreThird := c.prepareRollback("v002"), c.prepareRollback("v003")
	proofHeight := max(types.Height(commonHeight+25), c.startBranch("100.00", "v000", "v002", "v003"))
	first := c.finishBranch(proofHeight)
	restoreSecond()
	restoreThird()
	requireNoError(t, os.RemoveAll(filepath.Join(c.Directory, "state"))) // A client that knows the first branch would stop at the fork.
	c.startBranch("200.00", "v001", "v002", "v003")
	second := c.finishBranch(proofHeight)
	verdict := runCommand(t, 0, "verify --genesis %s %s %s --json", c.getGenesisPath(), first, second)
	if expectText(t, verdict, "culprits_named", "firm02", "firm03"); strings.Contains(verdict, "firm00") || strings.Contains(verdict, "firm01") {
		t.Errorf("the verdict names a firm that signed only one branch:\n%s", verdict)
	}

	// These proofs are above the payment of each branch, so they do not show that it may be discarded.
	expectText(t, runCommand(t, 2, "founding export --home %s --name second --founders firm00,firm01 --out %s --height %s --fork-proof %s --fork-proof %s",
		c.GetHomeDirectory("v000"), filepath.Join(t.TempDir(), "export"), strconv.Itoa(commonHeight), first, second), "has batches or evidence, which a node may have acknowledged")
	_, configPath := c.foundSuccessor("--other-branch OTHER_HOME --forfeit firm02=900 --forfeit firm03=900 --height " + strconv.Itoa(commonHeight))
	expectText(t, runCommand(t, 0, "account get 201 --config %s", configPath), "1000005.00")
	expectText(t, runCommand(t, 0, "account get 900 --config %s", configPath), "40.00")
}
