package founding

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// openGeneratedNode returns a node with 30 blocks, which have the batches that getBatches returns. With
// retainHeights it has archived and pruned.
func openGeneratedNode(t *testing.T, retainHeights uint64, getBatches func(*historygen.Generator) []*types.Batch) *StoppedNode {
	t.Helper()
	return openNodeWithoutConfirm(t, retainHeights, 0, getBatches)
}

// openNodeWithoutConfirm is openGeneratedNode for a node that has not stored the confirm certificate of unconfirmedHeight.
func openNodeWithoutConfirm(t *testing.T, retainHeights uint64, unconfirmedHeight types.Height, getBatches func(*historygen.Generator) []*types.Batch) *StoppedNode {
	t.Helper()
	parameters := types.NewDefaultParameters()
	parameters.EpochLength, parameters.ReferenceWindow, parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 8, 4, 1, 1
	generator, home, logger := historygen.New(historygen.Options{Parameters: parameters}), t.TempDir(), slog.New(slog.DiscardHandler)
	settings := &config.Config{
		GenesisFile: filepath.Join(home, "genesis.json"), AccountsFile: filepath.Join(home, "accounts.bin"), DataDirectory: filepath.Join(home, "data"),
		Archive: archive.Settings{Location: filepath.Join(home, "archive"), SegmentHeights: 10, SnapshotIntervalHeights: 10, RetainHeights: int64(retainHeights)},
	}
	chaintest.Must(0, errors.Join(os.WriteFile(settings.GenesisFile, verify.EncodeFile(generator.Genesis), 0o600), os.WriteFile(settings.AccountsFile, generator.AccountsFile, 0o600)))
	log := chaintest.Must(store.Open(vfs.OS{}, settings.DataDirectory, store.Options{}))
	for generator.GetHeight() < 30 {
		generated := generator.CommitBatches(getBatches(generator)...)
		if generated.GetHeight() == unconfirmedHeight {
			generated.Confirm = nil
		}
		if chaintest.Must(0, generated.AppendTo(log)); generator.GetHeight() == 25 {
			chaintest.Must(0, log.SaveSnapshot(25, generator.State.CaptureSnapshot()))
		}
	}
	if retainHeights > 0 {
		chaintest.Must(0, archive.NewArchiver(archive.ArchiverConfig{
			Source:   archive.Source{Bucket: chaintest.Must(archive.OpenBucket(settings.Archive)), Genesis: generator.Genesis, Scheme: generator.Scheme},
			Settings: settings.Archive, Store: log, State: generator.State, LightClient: generator.LightClient, Logger: logger,
			FileSystem: vfs.OS{}, DataDirectory: settings.DataDirectory,
			OpenAccountsFile: func() (*vfs.Reader, error) { return vfs.OpenReader(vfs.OS{}, settings.AccountsFile) },
		}).ArchiveAndPrune(t.Context()))
	}
	chaintest.Must(0, log.Close())
	node := chaintest.Must(OpenStoppedNode(t.Context(), vfs.OS{}, settings, generator.Scheme, logger))
	t.Cleanup(func() { chaintest.Must(0, node.Close()) })
	return node
}

// payAtHeights returns the getBatches of a chain that has one transfer, with the given reference, at each height.
func payAtHeights(references map[types.Height]string) func(*historygen.Generator) []*types.Batch {
	return func(generator *historygen.Generator) []*types.Batch {
		if reference := references[generator.GetHeight()+1]; reference != "" {
			return []*types.Batch{generator.SignTransfers(0, generator.GetHeight(), chaintest.NewTransfer(0, 4, 1, reference))}
		}
		return nil
	}
}

func exportReferences(t *testing.T, node *StoppedNode) referencefile.File {
	t.Helper()
	snapshot, directory := chaintest.Must(node.LoadSnapshot(t.Context(), 0, nil)), t.TempDir()
	hashes, err := node.WriteReferenceFiles(t.Context(), snapshot, "", directory)
	if err != nil {
		t.Fatal(err)
	}
	firm := &types.GenesisFirm{Name: "firm00", UsedReferencesHash: hashes[0]}
	return chaintest.Must(referencefile.Decode(chaintest.Must(referencefile.Read(directory, firm)), firm))
}

func TestExportDiscardsOnlyEmptyOrDisputedBlocks(t *testing.T) {
	node := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{3: "common", 12: "first", 20: "later"}))
	other := openGeneratedNode(t, 0, payAtHeights(map[types.Height]string{3: "common", 12: "second"}))
	_, err := node.FindFork(node)
	expectError(t, err, "on one branch")
	fork := chaintest.Must(node.FindFork(other))
	for _, test := range []struct {
		height        types.Height
		fork          *Fork
		expectedError string
	}{{20, nil, ""}, {19, nil, "block 20 has"}, {11, nil, "block 20 has"}, {11, fork, ""}, {3, fork, ""}, {2, fork, "block 3 has"}, {12, fork, "block 20 has"}} {
		if snapshot, err := node.LoadSnapshot(t.Context(), test.height, test.fork); test.expectedError != "" {
			expectError(t, err, test.expectedError)
		} else if err != nil || snapshot.GetHeight() != test.height {
			t.Errorf("height %d with the fork %v: %v", test.height, test.fork, err)
		}
	}
	commit := chaintest.Must(node.readCommitFile(12)).Encode()
	_, err = node.VerifyFork([][]byte{commit, commit})
	expectError(t, err, "show no fork")
}

func TestExportOfAPrunedNodeReadsItsArchive(t *testing.T) {
	node := openGeneratedNode(t, 5, payAtHeights(map[types.Height]string{2: "pruned", 30: "last"}))
	if height := node.log.GetPrunedHeight(); height < 2 {
		t.Fatalf("the pruned height is %d, expected at least 2", height)
	}
	file := exportReferences(t, node)
	for reference, expectedHeight := range map[string]types.Height{"pruned": 2, "last": 30} {
		if use, _ := file.Find(reference); use.Height != expectedHeight {
			t.Errorf("%q has the use %+v, expected height %d", reference, use, expectedHeight)
		}
	}
}

func TestExportFreesTheReferenceOfAPendingGroupOnly(t *testing.T) {
	file := exportReferences(t, openGeneratedNode(t, 0, func(generator *historygen.Generator) (batches []*types.Batch) {
		if generator.GetHeight() > 0 {
			return nil
		}
		for reference, lifetimeMs := range map[string]types.Time{"pending": 3_600_000, "expired": 5000} {
			post := &action.PostGroup{Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 1, Asset: chaintest.USD}}, Deadline: generator.Genesis.Time + lifetimeMs}
			batches = append(batches, generator.SignAction(chaintest.GetSigners(0)[0], 0, reference, post))
		}
		return batches
	}))
	if use, isUsed := file.Find("pending"); isUsed {
		t.Errorf("the pending group's reference has the use %+v", use)
	}
	if use, _ := file.Find("expired"); use.Status != types.StatusExpired {
		t.Errorf("the expired group's reference has the use %+v", use)
	}
	for reference, isUsed := range map[string]bool{"PENDING": false, "EXPIRED": true} {
		row := chaintest.NewTransfer(1, 0, 1, reference)
		if err := file.CheckUnused(row.GetReferenceQuery()); (err != nil) != isUsed {
			t.Errorf("the check of the group's row as %q returns %v, expected a use: %t", reference, err, isUsed)
		}
	}
}

func TestExportRebuildsDamagedAndMissingEpochProofs(t *testing.T) {
	node := openGeneratedNode(t, 5, payAtHeights(map[types.Height]string{18: "pruned"}))
	if height := node.log.GetPrunedHeight(); height < 18 {
		t.Fatalf("the pruned height is %d, expected at least 18", height)
	}
	for name, damageProofs := range map[string]func(paths []string) error{
		"first is damaged":  func(paths []string) error { return os.Truncate(paths[0], 10) },
		"second is missing": func(paths []string) error { return os.Remove(paths[1]) },
		"all are missing":   func(paths []string) error { return os.RemoveAll(filepath.Dir(paths[0])) },
	} {
		t.Run(name, func(t *testing.T) {
			settings := *node.settings
			settings.DataDirectory = filepath.Join(t.TempDir(), "data")
			chaintest.Must(0, os.CopyFS(settings.DataDirectory, os.DirFS(node.settings.DataDirectory)))
			chaintest.Must(0, damageProofs(chaintest.Must(filepath.Glob(filepath.Join(settings.DataDirectory, "epochs", "*.proof")))))
			damaged := chaintest.Must(OpenStoppedNode(t.Context(), vfs.OS{}, &settings, node.scheme, slog.New(slog.DiscardHandler)))
			t.Cleanup(func() { chaintest.Must(0, damaged.Close()) })
			if use, _ := exportReferences(t, damaged).Find("pruned"); use.Height != 18 {
				t.Errorf("the reference has the use %+v, expected height 18", use)
			}
			if !bytes.Equal(chaintest.Must(damaged.readCommitFile(30)).Encode(), chaintest.Must(node.readCommitFile(30)).Encode()) {
				t.Error("the commit proof of height 30 differs from that of the intact node")
			}
		})
	}
}
