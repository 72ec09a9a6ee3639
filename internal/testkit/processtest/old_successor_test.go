package processtest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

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
}
