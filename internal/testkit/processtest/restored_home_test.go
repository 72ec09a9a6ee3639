package processtest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/signermark"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

// adoptCopiedMark makes a copy of a home stand for the original.
func adoptCopiedMark(t *testing.T, homeDirectory string) {
	path := filepath.Join(homeDirectory, config.NewDefault().SignerMarkFile)
	if _, err := os.Stat(path); err != nil {
		return
	}
	file, mark, err := signermark.Open(vfs.OS{}, path, chaintest.Must(config.ReadGenesis(filepath.Join(homeDirectory, "genesis.json"))).GetChainID())
	requireNoError(t, err)
	requireNoError(t, errors.Join(file.Write(*mark), file.Close()))
}

// loseMark deletes the signer mark and its witnesses, as the loss of the machine does.
func (c *consortium) loseMark(name string) {
	for _, directory := range chaintest.Must(config.LoadHome(c.GetHomeDirectory(name))).ListWitnessDirectories() {
		requireNoError(c.t, os.RemoveAll(directory))
	}
}

// resetMark gives a faulty validator a mark that restricts nothing.
func (c *consortium) resetMark(name string) {
	c.loseMark(name)
	markPath := chaintest.Must(config.LoadConfig(c.GetHomeDirectory(name))).SignerMarkFile
	file, _, err := signermark.Open(vfs.OS{}, markPath, c.Genesis.GetChainID())
	requireNoError(c.t, errors.Join(err, file.Write(*consensus.NewVotingState()), file.Close()))
}

func copyDirectory(t *testing.T, destination, source string) {
	t.Helper()
	requireNoError(t, os.CopyFS(destination, os.DirFS(source)))
	requireNoError(t, filepath.WalkDir(destination, func(path string, _ os.DirEntry, err error) error {
		if filepath.Ext(path) == ".key" {
			return os.Chmod(path, 0o600)
		}
		return err
	}))
}

func TestRestoredHomesSignNothingAndKeepTheAcknowledgedPayment(t *testing.T) {
	c, backups := startConsortium(t), t.TempDir()
	c.waitForNodeAboveHeight(0, 3)
	restoredNames := []string{"v000", "v001", "v002"}
	c.stopNodes(restoredNames...)
	for _, name := range restoredNames {
		copyDirectory(t, filepath.Join(backups, name), c.GetHomeDirectory(name))
	}
	c.startNodes(restoredNames...)
	c.settlePayment("5.00")
	c.waitForNodeAboveHeight(3, getAccount(t, c.Directory, "201").Height)
	c.waitForNodeAboveHeight(0, getAccount(t, c.Directory, "201").Height)
	c.stopNodes(c.ListNames("")...)

	// v000 is restored on its machine, v001 on a new one, and v002 on a new one from a backup that omits the mark.
	c.loseMark("v001")
	c.loseMark("v002")
	requireNoError(t, os.RemoveAll(filepath.Join(backups, "v002", "mark")))
	for _, name := range restoredNames {
		requireNoError(t, os.RemoveAll(c.GetHomeDirectory(name)))
		copyDirectory(t, c.GetHomeDirectory(name), filepath.Join(backups, name))
	}
	requireNoError(t, c.Start(t.Context(), restoredNames...))
	for index, expectedCause := range []string{"the signer mark shows height", "is a copy", "is missing or damaged"} {
		c.waitForOperatorPage(index, "/readyz", http.StatusServiceUnavailable, expectedCause)
	}
	waitForStatus(t, c.Devnet, "v001", "v000 (no signer record)", "v001 (no signer record)", "v002 (no signer record)")

	requireNoError(t, c.Start(t.Context(), "v003"))
	waitForStatus(t, c.Devnet, "v003", "have lost their signer records")
	for index, name := range restoredNames[:2] {
		c.waitForHeightOf(index, 3)
		c.stopNodes(name)
		runCommand(t, 0, "node recreate-signer-record --accept-double-signing-risk --home %s --agreed-height %s", c.GetHomeDirectory(name), getReportedHeight(t, c.Nodes[3]))
		requireNoError(t, c.Start(t.Context(), name))
	}
	c.waitForOperatorPage(2, "/readyz/voting", http.StatusOK, "ok")
	c.expectInnocentVoter()
	expectBalance(t, c.Directory, "201", "1000006.00")
}

func TestCopyOfAWholeDevnetResumes(t *testing.T) {
	c, directory := startConsortium(t), filepath.Join(t.TempDir(), "copy")
	c.settlePayment("5.00")
	c.stopNodes(c.ListNames("")...)
	copyDirectory(t, directory, c.Directory)
	if origin, _ := signermark.ReadOrigin(vfs.OS{}, directory); origin.BirthTime.IsZero() {
		t.Skip("the file system stores no birth time")
	}
	t.Cleanup(func() { _ = chaintest.Must(devnet.Open(directory, devnet.LaunchOptions{})).Close() }) // Its error is that of a process that has ended.
	devnettest.Run(t, 0, "devnet", "up", "--dir", directory)
	runCommand(t, 0, "transfer submit %s --devnet %s", writeTemporaryFile(t, "copy.csv", paymentHeader+"101,201,1,USD,in-the-copy,\n"), directory)
}

const recreateAtGenesis = "node recreate-signer-record --accept-double-signing-risk --agreed-height 0 --home %s"

func TestSignerMarkOfAnotherValidatorRefusesALowAgreedHeight(t *testing.T) {
	c := startConsortium(t)
	c.settlePayment("1.00")
	c.waitForNodeAboveHeight(3, getAccount(t, c.Directory, "201").Height+1)
	c.stopNodes(c.ListNames("")...)
	requireNoError(t, c.Wipe(c.ListNames("")...))
	for _, name := range []string{"v000", "v001", "v002"} {
		c.loseMark(name)
	}
	requireNoError(t, c.Start(t.Context(), "v003"))
	c.waitForOperatorPage(3, "/readyz", http.StatusServiceUnavailable, "the signer mark shows")
	expectText(t, runCommand(t, 1, recreateAtGenesis+" --lost-validators v001,v002", c.GetHomeDirectory("v000")), "v003 knows from its signer mark")
}

func TestArchiveRefusesALowAgreedHeight(t *testing.T) {
	c, archiveDirectory := createPrunedValidator(t)
	requireNoError(t, c.Wipe("v000"))
	c.loseMark("v000")
	home := c.GetHomeDirectory("v000")
	expectText(t, runCommand(t, 1, recreateAtGenesis, home), "has height", "archive restore")
	requireNoError(t, os.Rename(archiveDirectory, archiveDirectory+".unmounted"))
	editConfig(t, home, "archive.writer=v000")
	output := runCommand(t, 1, recreateAtGenesis, home)
	expectText(t, output, "may hold blocks above height 0")
	_, advisedFlags, _ := strings.Cut(output, "was never written, pass ")
	runCommand(t, 0, recreateAtGenesis+" "+strings.TrimSpace(advisedFlags), home)
}

func TestAgreedHeightIsNotBelowAnAcknowledgedPayment(t *testing.T) {
	c := &consortium{Devnet: devnettest.Start(t, devnettest.NewInitOptions(t, 1)), t: t}
	payments, receipts, receiptSets := writeTemporaryFile(t, "payment.csv", paymentHeader+"101,102,1,USD,INV-1,\n"), t.TempDir(), t.TempDir()
	c.runOnline(0, "transfer submit %s --receipts %s", payments, receipts)
	c.runOnline(0, "transfer submit %s --receipt-set %s", payments, filepath.Join(receiptSets, "payments.receipts"))
	c.stopNodes("v000")
	home := c.GetHomeDirectory("v000")
	requireNoError(t, errors.Join(c.Wipe("v000"), os.RemoveAll(filepath.Join(home, "mark"))))
	expectText(t, runCommand(t, 1, recreateAtGenesis, home), ".v000-mark", "was committed")
	c.loseMark("v000")
	for _, directory := range []string{receipts, receiptSets} {
		expectText(t, runCommand(t, 1, recreateAtGenesis+" --receipts %s", home, directory), directory, "was committed, and the agreed height is 0")
	}

	var violation error
	if devnettest.NewCommand(t, strings.Fields(fmt.Sprintf(recreateAtGenesis, home))...).Run() == nil {
		violation = errors.New("without a mark, a witness, a peer, an archive or a receipt, the command accepts a height below the payment")
	}
	knownissue.ExpectFailure(t, "low-agreed-height", violation)
}

func TestExportRefusesToLeaveOutHeightsThatItsHomeShows(t *testing.T) {
	const export = "founding export --home %s --name second --founders firm00 --out %s"
	c, _ := createPrunedValidator(t)
	home, backup, output := c.GetHomeDirectory("v000"), filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "export")
	requireNoError(t, os.CopyFS(backup, os.DirFS(c.getDataDirectory("v000"))))
	settings := chaintest.Must(config.LoadConfig(home))
	markedHeight := chaintest.Must(signermark.ReadMark(vfs.OS{}, settings.SignerMarkFile, c.Genesis.GetChainID())).Position.Height
	requireNoError(t, c.Start(t.Context(), "v000"))
	c.waitForMetricAbove("zuvaro_archived_height", int(markedHeight)+1)
	c.stopNodes("v000")
	requireNoError(t, errors.Join(os.RemoveAll(c.getDataDirectory("v000")), os.Rename(backup, c.getDataDirectory("v000"))))

	expectText(t, runCommand(t, 2, export, home, output), "the signer mark", "was committed", "--give-up-lost-blocks")
	requireNoError(t, os.Remove(settings.SignerMarkFile))
	expectText(t, runCommand(t, 2, export, home, output), "the witness", "was committed")
	c.loseMark("v000")
	expectText(t, runCommand(t, 2, export, home, output), "the archive", "was committed", "a branch that the firms discard")
	expectText(t, runCommand(t, 0, export+" --give-up-lost-blocks", home, output), "Note: the archive")
}
