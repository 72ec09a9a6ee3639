package founding

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// oldSuccessor is what release 0.3.0 exports with --references-from.
type oldSuccessor struct {
	genesis   *types.Genesis
	directory string
	// allowsMissing is the flag --allow-missing of writeLookalikes.
	allowsMissing bool
}

func newPaymentQuery(reference string) types.ReferenceQuery {
	transfer := chaintest.NewTransfer(0, 4, 1, reference)
	return transfer.GetReferenceQuery()
}

// exportOldSuccessor exports height 20 of node, with one reference in the file of each firm in keptReferences.
func exportOldSuccessor(t *testing.T, node *StoppedNode, keptReferences map[types.FirmID]string) oldSuccessor {
	t.Helper()
	s, snapshot := oldSuccessor{directory: t.TempDir()}, chaintest.Must(node.LoadSnapshot(t.Context(), 20, &Fork{Height: 21}))
	options := SuccessorOptions{Name: "second", Founders: []string{"firm00"}, ReferenceHashes: map[types.FirmID]types.Hash{}}
	for firm, reference := range keptReferences {
		var builder referencefile.Builder
		builder.Add(newPaymentQuery(reference), referencefile.Use{Position: types.Position{Height: 12}, Status: types.StatusSettled})
		data := append([]byte{2}, builder.Encode()[1:]...)
		options.ReferenceHashes[firm] = crypto.HashBytes(data)
		chaintest.Must(0, os.WriteFile(filepath.Join(s.directory, referencefile.GetName(node.genesis.Firms[firm].Name)), data, 0o600))
	}
	accounts := chaintest.Must(os.Create(s.getAccountsPath()))
	charter, _, err := ExportSuccessor(snapshot, options, accounts)
	chaintest.Must(0, errors.Join(err, accounts.Close()))
	s.genesis = charter.newGenesis()
	s.genesis.Version, s.genesis.Validators, s.genesis.AccountsHash = uint8(types.Protocol2), node.genesis.Validators, charter.Predecessor.AccountsHash
	for index := range s.genesis.Firms {
		s.genesis.Firms[index].Inherited = nil
	}
	return s
}

func (s oldSuccessor) getAccountsPath() string { return filepath.Join(s.directory, "accounts.bin") }

func (s oldSuccessor) writeLookalikes(t *testing.T, nodes ...*StoppedNode) error {
	collector := chaintest.Must(NewLookalikeCollector(s.genesis, s.directory))
	err := collector.AddPredecessors(t.Context(), nodes, s.getAccountsPath())
	if err == nil {
		err = collector.WriteFiles(io.Discard, s.allowsMissing)
	}
	return errors.Join(err, collector.Close())
}

// checkPayable returns nil if the SDK of firm00 would sign the payment with reference.
func (s oldSuccessor) checkPayable(reference string) error {
	file, err := referencefile.Load(s.directory, s.genesis, &s.genesis.Firms[0])
	return errors.Join(err, file.CheckUnused(newPaymentQuery(reference)), file.CheckCoverage())
}

func TestLookalikeFileHasTheReferencesThatAnOldExportForgot(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{3: "forgotten", 12: "kept", 24: "above-the-export"}))
	for name, keptReferences := range map[string]map[types.FirmID]string{"with a reference file": {0: "kept"}, "without any reference file": nil} {
		t.Run(name, func(t *testing.T) {
			successor := exportOldSuccessor(t, node, keptReferences)
			chaintest.Must(0, successor.writeLookalikes(t, node))
			for _, reference := range []string{"forgotten", "FORGOTTEN", "kept"} {
				expectError(t, successor.checkPayable(reference), "status settled")
			}
			if err := successor.checkPayable("above-the-export"); err != nil {
				t.Errorf("a reference of a discarded block is refused: %v", err)
			}
			nodeFiles := references.NewPredecessorFiles(successor.genesis)
			nodeFiles.LoadFiles(successor.genesis, successor.directory, func(types.FirmID) bool { return true }, slog.New(slog.DiscardHandler))
			file, isMissing := nodeFiles.GetFile(0)
			if file == nil || isMissing {
				t.Fatal("a node of the successor does not load the lookalike file")
			}
			if use, isFound := file.Find("forgotten"); !isFound || use.Height != 3 {
				t.Errorf("a node finds the use %+v, expected one at height 3", use)
			}
		})
	}
}

func TestForgottenReferencesComeOnlyFromTheExportedBranch(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{3: "forgotten", 12: "kept"}))
	otherBranch := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{3: "discarded", 12: "kept"}))
	successor := exportOldSuccessor(t, node, map[types.FirmID]string{0: "kept"})
	expectError(t, successor.writeLookalikes(t, otherBranch), "no node has the exported block")
	chaintest.Must(0, successor.writeLookalikes(t, otherBranch, node))
	expectError(t, successor.checkPayable("forgotten"), "status settled")
	if err := successor.checkPayable("discarded"); err != nil {
		t.Errorf("a reference of the discarded branch is refused: %v", err)
	}
	chaintest.Must(0, os.Remove(successor.getAccountsPath()))
	expectError(t, successor.writeLookalikes(t, node), "--accounts-file")
}

func TestFirmWithoutAReferenceFileNeedsItsOwnLookalikeFile(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{3: "forgotten"}))
	successor := exportOldSuccessor(t, node, map[types.FirmID]string{1: "kept"})
	if err := successor.checkPayable("forgotten"); !errors.Is(err, referencefile.ErrLookalikesMissing) {
		t.Errorf("without a lookalike file: got %v, expected ErrLookalikesMissing", err)
	}
	// A successor of this successor must require the file too.
	collector := newReferenceCollector(chaintest.Must(node.LoadSnapshot(t.Context(), 0, nil)))
	chaintest.Must(0, collector.addEarlierFiles(successor.genesis, successor.directory))
	if data := collector.builders[0].Encode(); string(data) != "\x02" {
		t.Errorf("the next export has the file %x, expected an empty one of version 2", data)
	}
	chaintest.Must(0, os.Remove(filepath.Join(successor.directory, "firm01.references")))
	chaintest.Must(0, successor.writeLookalikes(t, node))
	expectError(t, successor.checkPayable("forgotten"), "status settled")
	successor.genesis.Name = "other"
	expectError(t, successor.checkPayable("unused"), "another chain")
}

func TestSuccessorWithoutAnyReferenceFilePaysNothingAgain(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{3: "forgotten"}))
	successor := exportOldSuccessor(t, node, nil)
	expectUsable := func(description string, expected bool) {
		files := references.NewPredecessorFiles(successor.genesis)
		files.LoadFiles(successor.genesis, successor.directory, func(types.FirmID) bool { return true }, slog.New(slog.DiscardHandler))
		if _, isMissing := files.GetFile(0); isMissing == expected {
			t.Errorf("%s: a node attests is %v, expected %v", description, !isMissing, expected)
		}
		err := newReferenceCollector(chaintest.Must(node.LoadSnapshot(t.Context(), 0, nil))).addEarlierFiles(successor.genesis, successor.directory)
		if (err == nil) != expected {
			t.Errorf("%s: the error of an export is %v", description, err)
		}
	}
	expectUsable("without a declaration", false)
	declarationPath := filepath.Join(successor.directory, referencefile.FirstChainName)
	chaintest.Must(0, os.WriteFile(declarationPath, []byte(successor.genesis.GetChainID().String()), 0o600))
	expectUsable("declared as a first chain", true)
	chaintest.Must(0, os.WriteFile(declarationPath, []byte(node.genesis.GetChainID().String()), 0o600))
	expectUsable("with the declaration of its predecessor", false)
	chaintest.Must(0, successor.writeLookalikes(t, node))
	expectUsable("with lookalike files", true)
	expectError(t, successor.checkPayable("forgotten"), "status settled")
}

func TestNodeWithoutTheExportedBlockIsRefusedAlthoughItExplainsEveryEntry(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{12: "kept", 20: "last"}))
	successor := exportOldSuccessor(t, node, map[types.FirmID]string{0: "kept"})
	otherBranch := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{12: "kept"}))
	expectError(t, successor.writeLookalikes(t, otherBranch), "no node has the exported block")
	successor.genesis.Time = chaintest.Must(node.log.ReadCommit(node.log.GetTip())).Header.Payload.Time + 1 // The node stopped below the export.
	expectError(t, successor.writeLookalikes(t, node), "no node has the exported block")
}

func TestOmittedSettledUseReplacesAnExportedFailedUse(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{3: "rerun"}))
	successor := exportOldSuccessor(t, node, nil)
	// A chain between the two refused the rerun of the omitted row.
	var builder referencefile.Builder
	builder.Add(newPaymentQuery("rerun"), referencefile.Use{Position: types.Position{Height: 7}, Status: types.StatusInsufficientFunds})
	successor.setReferenceFile(append([]byte{2}, builder.Encode()[1:]...))
	chaintest.Must(0, successor.writeLookalikes(t, node))
	for _, reference := range []string{"rerun", "RERUN"} {
		expectError(t, successor.checkPayable(reference), "status settled")
	}
	file := chaintest.Must(referencefile.Load(successor.directory, successor.genesis, &successor.genesis.Firms[0]))
	if use, _ := file.Find("rerun"); use.Status != types.StatusSettled || use.Height != 3 {
		t.Errorf("Find = %+v, expected the settled use of height 3", use)
	}
	chaintest.Must(0, os.Remove(successor.getAccountsPath()))
	expectError(t, successor.writeLookalikes(t, node), "--accounts-file")
}

func (s oldSuccessor) setReferenceFile(data []byte) {
	s.genesis.Firms[0].UsedReferencesHash = crypto.HashBytes(data)
	chaintest.Must(0, os.WriteFile(filepath.Join(s.directory, referencefile.GetName(s.genesis.Firms[0].Name)), data, 0o600))
}

func TestPredecessorOfAnUnmarkedChainIsRequired(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(nil))
	successor := exportOldSuccessor(t, node, nil)
	successor.setReferenceFile([]byte{2})
	node.genesis.Version = uint8(types.Protocol2)
	chaintest.Must(0, os.Remove(successor.getAccountsPath())) // The node cannot replay under its changed genesis.
	chaintest.Must(0, successor.writeLookalikes(t, node))
	successor.genesis.Version = uint8(types.Protocol3)
	expectError(t, successor.writeLookalikes(t, node), "give --home for each earlier chain")

	// After an export by an earlier release, only the lookalike files of the node show that its chain is a successor.
	successor.genesis.Version = uint8(types.Protocol2)
	writeNodeLookalikeFile(t, node)
	expectError(t, successor.writeLookalikes(t, node), "give --home for each earlier chain")
}

// writeNodeLookalikeFile gives node a new genesis directory with the lookalike file of firm00, and returns that file's path.
func writeNodeLookalikeFile(t *testing.T, node *StoppedNode, settledReferences ...string) string {
	firm, data := &node.genesis.Firms[0], new(bytes.Buffer)
	builder := referencefile.NewLookalikesBuilder(chaintest.Must(referencefile.DecodeForChain(nil, node.genesis, firm)))
	for _, reference := range settledReferences {
		builder.GetBuilder().Add(newPaymentQuery(reference), referencefile.Use{Position: types.Position{Height: 3}, Status: types.StatusSettled})
	}
	chaintest.Must(0, builder.Write(data, firm))
	node.settings.GenesisFile = filepath.Join(t.TempDir(), "genesis.json")
	path := filepath.Join(filepath.Dir(node.settings.GenesisFile), referencefile.GetLookalikesName(firm.Name))
	chaintest.Must(0, os.WriteFile(path, data.Bytes(), 0o600))
	return path
}

func TestAllowMissingKeepsTheLookalikeFileOfAPredecessor(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(nil))
	successor := exportOldSuccessor(t, node, nil)
	successor.setReferenceFile([]byte{2})
	node.genesis.Version, successor.genesis.Version, successor.allowsMissing = uint8(types.Protocol2), uint8(types.Protocol3), true
	chaintest.Must(0, os.Remove(successor.getAccountsPath())) // The node cannot replay under its changed genesis.
	path := writeNodeLookalikeFile(t, node, "omitted")
	chaintest.Must(0, successor.writeLookalikes(t, node))
	for _, reference := range []string{"omitted", "OMITTED"} {
		expectError(t, successor.checkPayable(reference), "status settled")
	}
	chaintest.Must(0, os.Truncate(path, 40))
	expectError(t, successor.writeLookalikes(t, node), "restore or remove")

	writeNodeLookalikeFile(t, node, "unrelated")
	successor.genesis.Time++ // No block of the node has this time, so it is no predecessor.
	chaintest.Must(0, successor.writeLookalikes(t, node))
	if err := successor.checkPayable("unrelated"); err != nil {
		t.Errorf("a reference of an unrelated chain is refused: %v", err)
	}
}

func TestAllowMissingKeepsTheEntriesOfTheFileThatItReplaces(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{3: "omitted", 12: "kept"}))
	for _, keptReferences := range []map[types.FirmID]string{{0: "kept"}, nil} {
		successor := exportOldSuccessor(t, node, keptReferences)
		chaintest.Must(0, successor.writeLookalikes(t, node))
		successor.allowsMissing = true
		chaintest.Must(0, successor.writeLookalikes(t))
		expectError(t, successor.checkPayable("omitted"), "status settled")
	}
}

func TestOneLookalikeFileBesideTheGenesisMarksEveryFirmOfAnExport(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(nil))
	snapshot := chaintest.Must(node.LoadSnapshot(t.Context(), 0, nil))
	node.genesis.Version = uint8(types.Protocol2)
	writeNodeLookalikeFile(t, node, "omitted")
	hashes := chaintest.Must(node.WriteReferenceFiles(t.Context(), snapshot, t.TempDir(), t.TempDir()))
	for firm := range types.FirmID(len(node.genesis.Firms)) {
		if hashes[firm] != crypto.HashBytes([]byte{2}) {
			t.Errorf("firm %d has the file hash %s, expected that of an empty file of version 2", firm, hashes[firm])
		}
	}
}

func TestExportReadsAReferenceFileBesideTheGenesisOrInTheHomeDirectory(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(nil))
	snapshot := chaintest.Must(node.LoadSnapshot(t.Context(), 0, nil))
	earlier := exportOldSuccessor(t, node, map[types.FirmID]string{0: "kept"})
	expectedHash := earlier.genesis.Firms[0].UsedReferencesHash
	node.genesis.Firms[0].UsedReferencesHash = expectedHash
	for genesisDirectory, homeDirectory := range map[string]string{earlier.directory: t.TempDir(), t.TempDir(): earlier.directory} {
		node.settings.GenesisFile = filepath.Join(genesisDirectory, "genesis.json")
		if hashes, err := node.WriteReferenceFiles(t.Context(), snapshot, homeDirectory, t.TempDir()); err != nil || hashes[0] != expectedHash {
			t.Errorf("got hash %s and error %v, expected hash %s", hashes[0], err, expectedHash)
		}
	}
}
