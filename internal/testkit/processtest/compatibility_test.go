package processtest

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/signermark"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Each directory in fixturesDirectory holds the files of one release. They are never regenerated: a later
// version must open all of them. Their keys are test keys.
const fixturesDirectory = "testdata/formats"

var newFixtureName = flag.String("write-format-fixture", "", "add a directory of this name to "+fixturesDirectory)

const (
	fixturePayments = paymentHeader + "101,201,12.50,USD,single,\n101,201,1.00,USD,leg-1,pair\n201,101,2.00,USD,leg-2,pair\n" +
		"101,201,9999999.00,USD,too-large,\n"
	fixtureExport = "founding export --home %s --name second --founders firm00 --out %s"
)

func TestWriteFormatFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("adds a fixture only with -write-format-fixture NAME")
	}
	directory := filepath.Join(fixturesDirectory, *newFixtureName)
	requireNoError(t, os.MkdirAll(fixturesDirectory, 0o750))
	requireNoError(t, os.Mkdir(directory, 0o750))
	getPath := func(name string) string { return filepath.Join(directory, name) }

	// The first validator is a quorum by itself, so that its data directory can serve reads alone.
	options := devnettest.NewInitOptions(t, 2)
	options.Validators[0].Power, options.Validators[1].Power = 10, 1
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 300, 10
	options.Overrides = append(options.Overrides, "consensus.snapshot_interval=10", "storage.log_segment_bytes=16384", "index.statements=true",
		"archive.location=archive", "archive.segment_heights=10", "archive.snapshot_interval_heights=10")
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.runOnline(0, "evidence submit --votes %s --out %s", c.writeConflictingVotes(1), getPath("evidence"))
	requireNoError(t, os.WriteFile(getPath("payments.csv"), []byte(fixturePayments), 0o600))
	c.runOnline(1, "transfer submit %s --out %s", getPath("payments.csv"), getPath("results.csv"))
	c.runOnline(3, "group post 201:101:3.00:USD --deadline 2100-01-01T00:00:00Z --reference pending --firm firm00")
	c.submitProposal(0, "--register-asset GILT/0=firm00", "firm00")
	c.runOnline(0, "transfer get --firm firm00 --reference single --receipt %s", getPath("receipt.json"))
	c.runOnline(0, "account get 101 --proof %s", getPath("balance.json"))
	c.waitForConsortium(`^firm01 .* frozen`)
	waitForHeights(t, c.Devnet, 20) // checkOfflineFiles counts the transfers of heights 1 to 20.
	formatFixture{t, directory}.writeSettlement(writeFixtureConfig(t, c.Directory, devnet.GenesisFileName, c.Nodes[0].APIAddress))
	waitForHeights(t, c.Devnet, 22)
	c.stopNodes(c.ListNames("")...)

	requireNoError(t, os.CopyFS(getPath("home"), os.DirFS(c.GetHomeDirectory("v000"))))
	requireNoError(t, os.CopyFS(getPath("keys"), os.DirFS(filepath.Join(c.Directory, "keys"))))
	for _, name := range []string{"node.log", "node.pid"} {
		requireNoError(t, os.RemoveAll(filepath.Join(getPath("home"), name)))
	}
	locationPath := getPath("home/data/archive-location")
	location := bytes.ReplaceAll(chaintest.Must(os.ReadFile(locationPath)), []byte(c.Directory), []byte("/srv/zuvaro-fixture"))
	requireNoError(t, os.WriteFile(locationPath, location, 0o600))
	runCommand(t, 0, fixtureExport, c.GetHomeDirectory("v000"), getPath("export"))
}

func TestFilesOfEveryReleaseStillOpen(t *testing.T) {
	slowtest.SkipIfShort(t)
	releases, err := os.ReadDir(fixturesDirectory)
	if requireNoError(t, err); len(releases) == 0 {
		t.Fatalf("%s is empty", fixturesDirectory)
	}
	for _, release := range releases {
		t.Run(release.Name(), func(t *testing.T) {
			f := copyFormatFixture(t, release.Name())
			deleteRefusedConfigLines(t, f.getPath("home"))
			f.checkOfflineFiles()
			f.checkExport()
			f.checkLookalikeFiles()
			oldIndex := f.readOldIndex()
			f.checkRunningNode()
			if f.readOldIndex() != oldIndex {
				t.Error("the node changed the index of the earlier release, whose chain has not upgraded")
			}
		})
	}
}

// formatFixture is a temporary copy of the files of one release.
type formatFixture struct {
	t         *testing.T
	directory string
}

func copyFormatFixture(t *testing.T, release string) formatFixture {
	f := formatFixture{t: t, directory: t.TempDir()}
	requireNoError(t, os.CopyFS(f.directory, os.DirFS(filepath.Join(fixturesDirectory, release))))
	for _, path := range f.listFiles("*/*.key") {
		requireNoError(t, os.Chmod(path, 0o600))
	}
	f.expectCopiedMark()
	adoptCopiedMark(t, f.getPath("home"))
	return f
}

// expectCopiedMark requires that the release's signer mark, if it has one, is readable and counts as a copy.
func (f formatFixture) expectCopiedMark() {
	path := filepath.Join(f.getPath("home"), config.NewDefault().SignerMarkFile)
	if _, err := os.Stat(path); err != nil {
		return
	}
	requireNoError(f.t, os.Chtimes(path, time.Time{}, time.Unix(0, 0))) // A restore keeps the older time of modification.
	file, mark, err := signermark.Open(vfs.OS{}, path, chaintest.Must(config.ReadGenesis(f.getPath("home/genesis.json"))).GetChainID())
	requireNoError(f.t, err)
	defer file.Close()
	hasBirthTime := !chaintest.Must(signermark.ReadOrigin(vfs.OS{}, path)).BirthTime.IsZero()
	if mark == nil || mark.Position.Height < 20 || (hasBirthTime && !file.IsCopy()) {
		f.t.Errorf("the mark is %+v, and a copy: %t; expected a copy from height 20 on", mark, file.IsCopy())
	}
}

func (f formatFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f formatFixture) listFiles(pattern string) []string {
	paths, err := filepath.Glob(f.getPath(pattern))
	if requireNoError(f.t, err); len(paths) == 0 {
		f.t.Fatalf("the fixture has no %s", pattern)
	}
	return paths
}

func (f formatFixture) readFile(path string) string {
	data, err := os.ReadFile(path)
	requireNoError(f.t, err)
	return string(data)
}

func (f formatFixture) checkOfflineFiles() {
	genesisPath := f.getPath("home/genesis.json")
	for path, expectedParts := range map[string][]string{
		f.getPath("receipt.json"):         {`"valid"`, `"single"`, `"1250"`},
		f.getPath("balance.json"):         {`"valid"`, `"99998850"`},
		f.listFiles("evidence/*.json")[0]: {"culprits_named", `"v001"`, `"firm01"`},
	} {
		expectText(f.t, runCommand(f.t, 0, "verify --genesis %s %s --json", genesisPath, path), expectedParts...)
	}
	report := runCommand(f.t, 0, "archive verify --genesis %s %s --to-height 20", genesisPath, f.getPath("home/archive"))
	findText(f.t, `valid: heights 1 to 20, 4 transfers, ([1-9]) snapshot`, report)
}

// checkExport reads every height of the log and the newest snapshot.
func (f formatFixture) checkExport() {
	if genesisPath := f.getPath("home/genesis.json"); referencefile.IsOriginAmbiguous(chaintest.Must(config.ReadGenesis(genesisPath))) {
		expectText(f.t, runCommand(f.t, 2, fixtureExport, f.getPath("home"), f.getPath("refused-export")), "founding first-chain")
		runCommand(f.t, 0, "founding first-chain --genesis %s", genesisPath)
		defer os.Remove(f.getPath("home/" + referencefile.FirstChainName)) // Reads need no declaration.
	}
	runCommand(f.t, 0, fixtureExport, f.getPath("home"), f.getPath("new-export"))
	// A reference file has gained entries for lookalikes, which changes its hash too.
	var replacements []string
	for _, path := range f.listFiles("export/*.references") {
		exported := f.readFile(f.getPath("new-export/" + filepath.Base(path)))
		replacements = append(replacements, crypto.HashBytes([]byte(f.readFile(path))).String(), crypto.HashBytes([]byte(exported)).String())
	}
	for _, path := range f.listFiles("export/*") {
		name := filepath.Base(path)
		stored, exported := f.readFile(path), f.readFile(f.getPath("new-export/"+name))
		if name == "charter.json" {
			exported = f.removeInheritedState(stored, exported)
		}
		if filepath.Ext(name) == ".references" {
			f.checkReferenceFile(name, stored, exported)
		} else if strings.NewReplacer(replacements...).Replace(stored) != exported {
			f.t.Errorf("the export of the same state has another %s", name)
		}
	}
}

// checkLookalikeFiles expects the log to explain every entry of the stored reference files that need a lookalike file.
func (f formatFixture) checkLookalikeFiles() {
	genesis := new(types.Genesis)
	for _, path := range f.listFiles("export/*.references") {
		if f.decodeReferenceFile(f.readFile(path)).CheckCoverage() == nil {
			return
		}
		name := strings.TrimSuffix(filepath.Base(path), ".references")
		genesis.Firms = append(genesis.Firms, types.GenesisFirm{Name: name, UsedReferencesHash: crypto.HashBytes([]byte(f.readFile(path)))})
	}
	var charter founding.Charter
	requireNoError(f.t, json.Unmarshal([]byte(f.readFile(f.getPath("export/charter.json"))), &charter))
	genesis.Time, genesis.AccountsHash = charter.Time, charter.Predecessor.AccountsHash
	settings := chaintest.Must(config.LoadConfig(f.getPath("home")))
	node := chaintest.Must(founding.OpenStoppedNode(f.t.Context(), vfs.ReadOnlyOS{}, &settings, types.BLSScheme{}, slog.New(slog.DiscardHandler)))
	collector := chaintest.Must(founding.NewLookalikeCollector(genesis, f.getPath("export")))
	requireNoError(f.t, errors.Join(collector.AddPredecessors(f.t.Context(), []*founding.StoppedNode{node}, f.getPath("export/accounts.bin")),
		collector.WriteFiles(io.Discard, false), collector.Close(), node.Close()))
	for index := range genesis.Firms {
		requireNoError(f.t, chaintest.Must(referencefile.Load(f.getPath("export"), genesis, &genesis.Firms[index])).CheckCoverage())
	}
}

// removeInheritedState checks the inherited state of the exported charter, and returns the charter as the release of the
// stored one writes it. A release without inherited state drops the keys of a firm with a frozen bond instead.
func (f formatFixture) removeInheritedState(stored, exported string) string {
	if strings.Contains(stored, `"inherited"`) {
		return exported
	}
	var charter founding.Charter
	requireNoError(f.t, types.DecodeJSONFile([]byte(exported), &charter))
	for index := range charter.Predecessor.Firms {
		firm := &charter.Predecessor.Firms[index]
		// firm01 has equivocated, and neither firm has opened an account since the genesis.
		expected := types.InheritedState{Status: "active", IsBondFrozen: firm.Name == "firm01", AccountAllowance: 100_000}
		if firm.Inherited == nil || *firm.Inherited != expected {
			f.t.Fatalf("%s inherits %+v, expected %+v", firm.Name, firm.Inherited, expected)
		}
		if expected.IsBondFrozen {
			var genesis types.Genesis
			requireNoError(f.t, types.DecodeJSONFile([]byte(f.readFile(f.getPath("home/genesis.json"))), &genesis))
			if expectedKeys := genesis.Firms[index].Keys; !slices.Equal(firm.Keys, expectedKeys) {
				f.t.Errorf("%s inherits the keys %v, expected %v", firm.Name, firm.Keys, expectedKeys)
			}
			firm.Keys = nil
		}
		firm.Inherited = nil
	}
	data, err := json.MarshalIndent(charter, "", "  ")
	requireNoError(f.t, err)
	return string(data) + "\n"
}

// checkReferenceFile expects each stored entry in exported, where an action that was settled is applied. Only the
// reference of the pending group is free again.
func (f formatFixture) checkReferenceFile(name, stored, exported string) {
	const entrySize = 29
	oldFile, newFile := f.decodeReferenceFile(stored), f.decodeReferenceFile(exported)
	pendingUse, hasPendingUse := oldFile.Find("pending")
	if _, isUsed := newFile.Find("pending"); isUsed {
		f.t.Errorf("the export of %s has the reference of the pending group", name)
	}
	pendingPosition, keptEntryCount := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(pendingUse.Height)), pendingUse.Index), 0
	settledTransferCount := 0
	for entry := range slices.Chunk([]byte(stored[1:]), entrySize) {
		if hasPendingUse && bytes.HasSuffix(entry[:entrySize-1], pendingPosition) {
			continue
		}
		keptEntryCount++
		applied := append(slices.Clone(entry[:entrySize-1]), byte(types.StatusApplied))
		isSettled := types.Status(entry[entrySize-1]) == types.StatusSettled
		if isSettled && strings.Contains(exported, string(entry)) {
			settledTransferCount++
		}
		if !strings.Contains(exported, string(entry)) && (!isSettled || !strings.Contains(exported, string(applied))) {
			f.t.Errorf("the export of %s lacks the entry %x", name, entry)
		}
	}
	for _, reference := range []string{"single", "leg-1", "leg-2", "too-large"} {
		expected, _ := oldFile.Find(reference)
		if actual, _ := newFile.Find(reference); actual != expected {
			f.t.Errorf("the export of %s has the use %+v for the transfer %q, expected %+v", name, actual, reference, expected)
		}
	}
	if stored[0] == 1 && len(exported)-1 != (2*keptEntryCount+settledTransferCount)*entrySize {
		f.t.Errorf("the export of %s has %d bytes, expected two entries for each in the %d stored bytes, and one for the payee of a settled transfer", name, len(exported), len(stored))
	}
}

func (f formatFixture) decodeReferenceFile(content string) referencefile.File {
	file, err := referencefile.Decode([]byte(content), &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes([]byte(content))})
	requireNoError(f.t, err)
	return file
}

// readOldIndex returns the names and contents of the index files of a release of protocol 1.
func (f formatFixture) readOldIndex() (text string) {
	paths, _ := filepath.Glob(f.getPath("home/data/index/pebble/*")) // The pattern is valid.
	for _, path := range paths {
		text += path + f.readFile(path)
	}
	return text
}

// getNodeArguments returns the command line of the fixture's node, with free ports.
func (f formatFixture) getNodeArguments() (arguments []string, apiAddress string) {
	t := f.t
	// The other validator's registered address may belong to anyone now.
	absentPeer, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = absentPeer.Close() })
	port, err := devnet.ReservePorts(2)
	requireNoError(t, err)
	apiAddress = "127.0.0.1:" + strconv.Itoa(port)
	return []string{
		"node", "--home", f.getPath("home"), "--set", "api.listen_address=" + apiAddress, "--set", "peer.listen_address=127.0.0.1:0",
		"--set", "metrics.listen_address=127.0.0.1:" + strconv.Itoa(port+1), "--set", "peer.address_overrides.v001=" + absentPeer.Addr().String(),
	}, apiAddress
}

// writeFixtureConfig lets both firms trust the first validator, because the second is convicted.
func writeFixtureConfig(t *testing.T, directory, genesisPath, apiAddress string) (configPath string) {
	configPath = filepath.Join(directory, "fixture-client.toml")
	requireNoError(t, client.ConfigFile{
		GenesisPath: genesisPath, Endpoints: []client.Endpoint{{URL: "http://" + apiAddress, IsOwn: true, TrustedBy: []string{client.AnyFirm}}},
		Keys: []client.KeyFile{{Firm: "firm00", Path: "keys/firm00.key"}, {Firm: "firm01", Path: "keys/firm01.key"}},
	}.Save(configPath))
	return configPath
}

// checkRunningNode needs no new block, so it passes also with a clock that is before the fixture's last one.
func (f formatFixture) checkRunningNode() {
	t := f.t
	arguments, apiAddress := f.getNodeArguments()
	log, err := os.Create(f.getPath("node.log"))
	requireNoError(t, err)
	defer log.Close()
	command := devnettest.NewCommand(t, arguments...)
	command.Stderr = log
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.

	configPath := writeFixtureConfig(t, f.directory, "home/genesis.json", apiAddress)
	expectText(t, runCommand(t, 0, "account statement 101 --config %s", configPath), "single", "leg-2", "999988.50")
	expectText(t, runCommand(t, 0, "group list --config %s", configPath), "pending")
	expectText(t, runCommand(t, 0, "governance status --config %s", configPath), "GILT", "frozen")
	caseID := findText(t, `"id": "(\w+)"`, runCommand(t, 0, "evidence list --json --config %s", configPath))
	runCommand(t, 0, "evidence export %s --out %s --config %s", caseID, f.getPath("new-evidence.json"), configPath)
	expectText(t, runCommand(t, 0, "verify --genesis %s %s", f.getPath("home/genesis.json"), f.getPath("new-evidence.json")), "v001")

	runCommand(t, 1, "transfer submit %s --out %s --config %s", f.getPath("payments.csv"), f.getPath("new-results.csv"), configPath)
	repeats := readRows(t, f.getPath("new-results.csv"))
	for index, first := range readRows(t, f.getPath("results.csv")) {
		if repeat := repeats[index]; repeat["repeat"] != "true" || repeat["height"] != first["height"] || repeat["index"] != first["index"] {
			t.Errorf("row %d has the result %v, expected a repeat of %v", index+1, repeat, first)
		}
	}
	f.checkSettlement(configPath)
	// A node replaces what it cannot read, so only its log tells that it did read everything.
	logText := f.readFile(log.Name())
	if f.readOldIndex() != "" {
		const advice = "--stop-for-upgrade protocol-3=HEIGHT"
		expectText(t, logText, advice)
		payments := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,201,1.00,USD,new,\n")
		expectText(t, runCommand(t, 1, "transfer submit %s --timeout 1s --config %s", payments, configPath), advice)
	}
	for _, warning := range []string{"no signer record", "unusable snapshot", "rebuilding the index", "missing block", "have a gap", "level=ERROR"} {
		if strings.Contains(logText, warning) {
			t.Errorf("the log has %q:\n%s", warning, logText)
		}
	}
}

// deleteRefusedConfigLines follows the error for the four keys of releases 0.1.0 and 0.2.0 that no longer exist.
func deleteRefusedConfigLines(t *testing.T, home string) {
	t.Helper()
	path := filepath.Join(home, config.FileName)
	lines := strings.Split(string(chaintest.Must(os.ReadFile(path))), "\n")
	_, err := config.LoadConfig(home)
	pattern := regexp.MustCompile(`line (\d+): key peer\.(broadcast_mode|uplink_megabits|erasure_relay_count|erasure_expansion): unknown key; remove it`)
	for _, match := range pattern.FindAllStringSubmatch(fmt.Sprint(err), -1) {
		lines[chaintest.Must(strconv.Atoi(match[1]))-1] = ""
	}
	requireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
}

const accentedReference = "M\u00fcller-7"

// downgradeReferenceFile leaves firm00 the file that release 0.2.0 exported: version 1, with the exact spelling only.
func downgradeReferenceFile(t *testing.T, exportDirectory string) {
	const keySize, entrySize = 16, 29
	path, charterPath := filepath.Join(exportDirectory, "firm00.references"), filepath.Join(exportDirectory, "charter.json")
	exported, key := chaintest.Must(os.ReadFile(path)), crypto.HashTagged("zuvaro/used-reference/v1", []byte(accentedReference))
	downgraded := slices.Concat([]byte{1}, exported[bytes.Index(exported, key[:keySize]):][:entrySize])
	requireNoError(t, os.WriteFile(path, downgraded, 0o600))
	oldHash, newHash := crypto.HashBytes(exported).String(), crypto.HashBytes(downgraded).String()
	requireNoError(t, os.WriteFile(charterPath, bytes.ReplaceAll(chaintest.Must(os.ReadFile(charterPath)), []byte(oldHash), []byte(newHash)), 0o600))
}

func hashLogSegments(homeDirectory string) (hashes []crypto.Hash) {
	for _, path := range chaintest.Must(filepath.Glob(filepath.Join(homeDirectory, "data", "log", "*"))) {
		hashes = append(hashes, crypto.HashBytes(chaintest.Must(os.ReadFile(path))))
	}
	return hashes
}

func TestSuccessorOnReferenceFilesOfVersion1PaysNoLookalike(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v003") // Every acknowledgement now needs both founders.
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "old.csv", paymentHeader+"101,301,7.00,USD,"+accentedReference+",\n"))
	height := c.getHeight()
	c.stopNodes("v000", "v001", "v002")
	const writeLookalikes = "founding lookalikes --genesis %s --home %s"
	genesisPath, _ := c.foundEditedSuccessor("--height "+height, func(directory string) { downgradeReferenceFile(t, directory) }, func(genesisPath string) {
		expectText(t, runCommand(t, 2, writeLookalikes, genesisPath, c.GetHomeDirectory("v003")), "1 entries of firm00.references")
		logHashes := hashLogSegments(c.GetHomeDirectory("v000"))
		runCommand(t, 0, writeLookalikes, genesisPath, c.GetHomeDirectory("v000"))
		if len(logHashes) == 0 || !slices.Equal(logHashes, hashLogSegments(c.GetHomeDirectory("v000"))) {
			t.Errorf("the %d log segments of the predecessor have changed", len(logHashes))
		}
	})
	configPath := c.writeFirmConfig("firm00", genesisPath, c.Nodes[:2])
	payments := writeTemporaryFile(t, "new.csv", paymentHeader+"101,301,7.00,USD,Muller-7,\n101,301,1.00,USD,unpaid,\n")
	expectText(t, runCommand(t, 1, "transfer submit %s --config %s", payments, configPath), `"Muller-7" is a lookalike`)

	requireNoError(t, os.Remove(filepath.Join(filepath.Dir(genesisPath), "firm00.lookalikes")))
	expectText(t, runCommand(t, 1, "transfer submit %s --config %s", payments, configPath), "founding lookalikes")
	expectText(t, runCommand(t, 0, "account get 101 --config %s", configPath), "999992.00")
}

func TestExportChangesTheLogOfNeitherBranch(t *testing.T) {
	c := startConsortium(t)
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "old.csv", paymentHeader+"101,301,7.00,USD,old,\n"))
	c.stopNodes("v000", "v001", "v002", "v003")
	home, otherHome := c.GetHomeDirectory("v000"), c.GetHomeDirectory("v001")
	hashLogs := func() []crypto.Hash { return slices.Concat(hashLogSegments(home), hashLogSegments(otherHome)) }
	expected := hashLogs()
	const export = "founding export --home %s --name second --founders firm00,firm01 --out %s"
	runCommand(t, 0, export, home, filepath.Join(t.TempDir(), "export"))
	expectText(t, runCommand(t, 2, export+" --other-branch %s", home, filepath.Join(t.TempDir(), "export"), otherHome), "check the fork")
	if len(expected) == 0 || !slices.Equal(expected, hashLogs()) {
		t.Errorf("the %d log segments of the exported nodes have changed", len(expected))
	}
}

func TestStatusReportsAMissingReferenceFile(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v003") // Every acknowledgement now needs both founders.
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "old.csv", paymentHeader+"101,301,7.00,USD,old,\n"))
	height := c.getHeight()
	c.stopNodes("v000", "v001", "v002")
	var firstHome string
	_, configPath := c.foundEditedSuccessor("--height "+height, func(string) {}, func(genesisPath string) {
		if firstHome == "" {
			firstHome = filepath.Dir(genesisPath)
			requireNoError(t, os.Remove(filepath.Join(firstHome, "firm00.references")))
			path := filepath.Join(firstHome, config.FileName)
			settings := regexp.MustCompile(`listen_address = ['"]{2}`).ReplaceAll(chaintest.Must(os.ReadFile(path)), fmt.Appendf(nil, "listen_address = %q", c.Nodes[0].MetricsAddress))
			requireNoError(t, os.WriteFile(path, settings, 0o600))
		}
	})
	runCommand(t, 0, "transfer submit %s --config %s", writeTemporaryFile(t, "new.csv", paymentHeader+"201,101,1.00,USD,new,\n"), configPath)
	expectText(t, runCommand(t, 1, "status --home %s", firstHome), "ALARM: This node lacks usable .references or .lookalikes files of firm00,")
	c.waitForOperatorPage(0, "/readyz/references", http.StatusServiceUnavailable, "references that firm00 used on an earlier chain")
	c.waitForOperatorPage(0, "/readyz", http.StatusServiceUnavailable, "references that firm00 used on an earlier chain")
}
