package archive

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestVerifySelectsHeights(t *testing.T) {
	n := createArchivedNode(t, nil)
	for _, test := range []struct {
		from, to, expectedFirst, expectedLast types.Height
		expectedSnapshotCount                 int
	}{{0, 0, 1, 40, 2}, {15, 15, 1, 15, 1}, {16, 0, 16, 40, 1}, {40, 40, 28, 40, 0}} {
		expected := Report{
			FirstHeight: test.expectedFirst, LastHeight: test.expectedLast, TargetHeight: test.expectedLast,
			SnapshotCount: test.expectedSnapshotCount, LastBlockHash: n.heights[test.expectedLast].Header.GetHash(),
			LastBlockTime: n.heights[test.expectedLast].Header.Payload.Time, ArchivedHeight: 40, MaxExpectedAge: time.Hour + 20*time.Second,
		}
		for height := test.expectedFirst; height <= test.expectedLast; height++ {
			expected.TransferCount += uint64(height % 3 * 3)
		}
		for parallelism := 1; parallelism <= 3; parallelism++ {
			report, err := Verify(t.Context(), n.getSource(), VerifyOptions{FromHeight: test.from, ToHeight: test.to, Parallelism: parallelism})
			if err != nil || !reflect.DeepEqual(report, expected) {
				t.Errorf("with parallelism %d the report is %+v and the error %v, expected %+v", parallelism, report, err, expected)
			}
		}
	}
	_, err := Verify(t.Context(), n.getSource(), VerifyOptions{ToHeight: 41})
	requireInvalidHeight(t, err, 41)
}

func TestVerifyNamesEveryMissingOrChangedObject(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := createArchivedNode(t, nil)
	stride := 13
	if testing.Short() {
		stride = 211
	}
	for _, path := range n.fileSystem.ListFiles() {
		name, isObject := strings.CutPrefix(path, "archive/")
		if !isObject || strings.HasPrefix(name, lockFileName) {
			continue
		}
		requireNamed := func(description string) {
			t.Helper()
			if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{}); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), name) {
				t.Fatalf("%s of %s gave %v", description, name, err)
			}
		}
		data := chaintest.Must(vfs.ReadFile(n.fileSystem, path))
		for offset := int64(len(data) - 1); offset >= 0; offset -= int64(stride) {
			requireNoError(t, n.fileSystem.CorruptByte(path, offset))
			requireNamed("a flipped byte")
			requireNoError(t, n.fileSystem.CorruptByte(path, offset))
		}
		for _, content := range [][]byte{nil, data[:len(data)/2], append([]byte{0}, data...), append(bytes.Clone(data), 0)} {
			requireNoError(t, vfs.WriteFileAtomically(n.fileSystem, path, content))
			requireNamed("a change of length")
		}
		requireNoError(t, n.fileSystem.Remove(path))
		requireNamed("the removal")
		requireNoError(t, vfs.WriteFileAtomically(n.fileSystem, path, data))
	}
	requireNoError(t, n.fileSystem.Remove("archive/"+getSegmentName(store.Range{First: 31, Last: 40})))
	_, err := Verify(t.Context(), n.getSource(), VerifyOptions{})
	requireInvalidHeight(t, err, 31)
}

func TestForgedEntryWithValidChecksumsIsNeitherVerifiedNorServed(t *testing.T) {
	source := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip)
	heights := store.Range{First: 11, Last: 20}
	for name, forge := range map[string]func(*entry){
		"header":       func(e *entry) { e.Header.Payload.Time++ },
		"round":        func(e *entry) { e.Certificate.Round++ },
		"next context": func(e *entry) { e.NextContext.StateRoot[0]++ },
		"body":         func(e *entry) { e.encodedBlock[len(e.encodedBlock)-70]++ },
		"other block":  func(e *entry) { e.encodedBlock = source.heights[1].Block.AppendTo(nil) },
		"status":       func(e *entry) { e.Results = append(e.Results, 0, byte(types.StatusInsufficientFunds)) },
		"certificate": func(e *entry) {
			if e.confirm != nil {
				e.confirm.Signers.Add(3)
			} else {
				e.successor.Commit.Round++
			}
		},
	} {
		for _, forgedHeight := range []types.Height{14, unconfirmedHeight} {
			t.Run(name, func(t *testing.T) {
				n := createArchivedNode(t, nil)
				requireNoError(t, n.bucket.WriteObject(t.Context(), getSegmentName(heights), ReplaceObject, func(writer io.Writer) error {
					return writeSegment(writer, heights, func(height types.Height) (*entry, error) {
						archived, err := readStoredEntry(source.store, height)
						if height == forgedHeight {
							forge(archived)
						}
						return archived, err
					})
				}))
				for _, parallelism := range []int{1, 3} {
					report, err := Verify(t.Context(), n.getSource(), VerifyOptions{Parallelism: parallelism})
					if requireInvalidHeight(t, err, forgedHeight); report.LastHeight != forgedHeight-1 {
						t.Fatalf("with parallelism %d the report is %+v", parallelism, report)
					}
				}
				blocks := history.New(history.Config{Store: n.store.GetFullHistory(), Height: testTip})
				if block, err := blocks.GetBlock(t.Context(), forgedHeight); err == nil {
					t.Fatalf("the history serves block %+v", block)
				}
				_, err := n.store.GetFullHistory().ReadCommitted(forgedHeight)
				requireInvalidHeight(t, err, forgedHeight)
			})
		}
	}
}

// archiveHeights archives generated, which starts at height 1, as one segment without its last height.
func archiveHeights(t *testing.T, generator *historygen.Generator, generated ...*historygen.Height) *testNode {
	settings := testSettings
	settings.SegmentHeights = uint64(len(generated) - 1)
	chain := &testChain{Generator: generator, heights: append([]*historygen.Height{nil}, generated...)}
	n := chain.openNode(t, crashfs.New(), nil, settings).appendHeights(types.Height(len(generated)))
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	return n
}

func TestVerifyRefusesWhatAFaultyQuorumCertified(t *testing.T) {
	t.Run("batch signature", func(t *testing.T) {
		generator := historygen.New(historygen.Options{})
		data := generator.GenerateBatches(1, 1)[0].Bytes
		data[len(data)-40]++
		n := archiveHeights(t, generator, generator.CommitBatches(), generator.CommitBatches(chaintest.Must(types.DecodeBatch(data))), generator.CommitBatches())
		_, err := Verify(t.Context(), n.getSource(), VerifyOptions{})
		requireInvalidHeight(t, err, 2)
	})
	t.Run("bundle signature", func(t *testing.T) {
		generator := historygen.New(historygen.Options{})
		valid := generator.CommitBundles(generator.SignBundle(0, generator.GenerateBatches(1, 1)))
		data := generator.SignBundle(0, generator.GenerateBatches(1, 1)).Bytes
		data[len(data)-40]++
		n := archiveHeights(t, generator, valid, generator.CommitBundles(chaintest.Must(types.DecodeBundle(data))), generator.CommitBatches())
		_, err := Verify(t.Context(), n.getSource(), VerifyOptions{})
		requireInvalidHeight(t, err, 2)
	})
	t.Run("state root", func(t *testing.T) {
		generator := historygen.New(historygen.Options{})
		first := generator.CommitBatches()
		first.NextContext.StateRoot[0]++
		statement := first.Header.Context.GetConfirmStatement(&first.NextContext)
		first.Confirm = new(chaintest.SignStatement(first.Result.View, statement, 0, 1, 2).Aggregate)
		_, err := Verify(t.Context(), archiveHeights(t, generator, first, generator.CommitBatches()).getSource(), VerifyOptions{})
		requireInvalidHeight(t, err, 1)
	})
}

func TestSegmentOfSeveralFramesWithRealSignatures(t *testing.T) {
	generator := historygen.New(historygen.Options{UsesBLS: true})
	var generated []*historygen.Height
	for range 9 {
		generated = append(generated, generator.CommitBatches(generator.GenerateBatches(3, 500)...))
	}
	n := archiveHeights(t, generator, generated...)
	report, err := Verify(t.Context(), n.getSource(), VerifyOptions{})
	if requireNoError(t, err); report.TransferCount != 8*1500 {
		t.Fatalf("report is %+v", report)
	}
	heights := store.Range{First: 1, Last: 8}
	frame := chaintest.Must(openSegment(t.Context(), n.bucket, heights)).frames[2]
	requireNoError(t, n.fileSystem.CorruptByte("archive/"+getSegmentName(heights), frame.offset+10))
	_, err = Verify(t.Context(), n.getSource(), VerifyOptions{})
	requireInvalidHeight(t, err, 5)
	reader := NewReader(t.Context(), n.bucket, n.ChainID, n.LightClient)
	for height := heights.First; height <= heights.Last; height++ {
		if _, err := reader.ReadCommitted(height); (err != nil) != frame.heights.Contains(height) {
			t.Fatalf("reading height %d returned %v", height, err)
		}
	}
}

func FuzzDecodeObjects(f *testing.F) {
	n := createArchivedNode(f, nil)
	heights := store.Range{First: 21, Last: 30}
	f.Add(chaintest.Must(readSmallObject(f.Context(), n.bucket, manifestName)))
	f.Add(chaintest.Must(readSmallObject(f.Context(), n.bucket, getSegmentName(heights))))
	f.Add(chaintest.Must(readStoredEntry(n.store, 23)).appendTo(nil))
	f.Add(append([]byte{formatVersion, 0, 0, 0, 0, 0, 0, 0, 21, 0, 0, 0, 10}, make([]byte, 36)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		_, _ = decodeManifest(data, n.ChainID)
		if decoded, err := codec.Decode(data, readEntry); err == nil {
			if !bytes.Equal(decoded.appendTo(nil), data) {
				t.Fatal("an entry has two encodings")
			}
			_, _ = decoded.verifyContent(n.LightClient)
		}
		for _, content := range [][]byte{data, appendTrailer(bytes.Clone(data))} {
			segment := &segmentReader{Reader: &vfs.Reader{SectionReader: io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))}, segmentTable: &segmentTable{heights: heights}}
			_, _ = segment.readFrame(frameInfo{heights: heights, length: int64(len(data)), hash: crypto.HashBytes(data)})
			if segment.readTable() == nil {
				_, _ = segment.readFrame(segment.frames[segment.findFrame(25)])
				_, _ = segment.readOutline(n.LightClient)
			}
		}
	})
}

func TestVerifyFindsAChangedLetterCase(t *testing.T) {
	n := createArchivedNode(t, nil)
	for _, name := range []string{manifestName, genesisName} {
		intact := chaintest.Must(readSmallObject(t.Context(), n.bucket, name))
		for offset := 0; offset < len(intact); offset += getFaultStride() {
			changed := bytes.Clone(intact)
			if changed[offset] ^= 'a' - 'A'; !bytes.EqualFold(changed, intact) {
				continue
			}
			requireNoError(t, writeSmallObject(t.Context(), n.bucket, name, ReplaceObject, changed))
			if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{}); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), name) {
				t.Fatalf("another letter case at offset %d of %s gave %v", offset, name, err)
			}
		}
		n = n.cloneNode()
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		n.requireArchived()
	}
}

func TestVerifyFindsThatAnArchiveWasRolledBack(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(11)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	olderCopy := n.getSource()
	olderCopy.Bucket = DirectoryBucket{FileSystem: n.fileSystem.Clone(), Path: "archive"}
	requireNoError(t, n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	latest := chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{}))

	_, err := Verify(t.Context(), olderCopy, VerifyOptions{ToHeight: latest.LastHeight})
	requireInvalidHeight(t, err, 11)
	older := chaintest.Must(Verify(t.Context(), olderCopy, VerifyOptions{}))
	segmentDuration := time.Duration(testSettings.SegmentHeights*olderCopy.Genesis.Parameters.BlockIntervalMs) * time.Millisecond
	if older.LastBlockTime != n.heights[older.LastHeight].Header.Payload.Time || older.MaxExpectedAge != time.Hour+2*segmentDuration {
		t.Errorf("the older copy has the report %+v, expected the time of its last block and an age of an hour and two segments", older)
	}
}

// verifyHeights archives the first heights of a new chain, which commitHeight commits, and verifies the archive.
func verifyHeights(t *testing.T, commitHeight func(*historygen.Generator, types.Height) *historygen.Height) Report {
	generated := &testChain{Generator: historygen.New(historygen.Options{}), heights: []*historygen.Height{nil}}
	for height := range types.Height(11) {
		generated.heights = append(generated.heights, commitHeight(generated.Generator, height+1))
	}
	n := generated.openNode(t, crashfs.New(), nil, testSettings).appendHeights(11)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	report, err := Verify(t.Context(), n.getSource(), VerifyOptions{ToHeight: 10})
	requireNoError(t, err)
	return report
}

func TestVerifyAcceptsAnotherSaltKeyInABlockWithoutOutcomes(t *testing.T) {
	verifyHeights(t, func(generator *historygen.Generator, _ types.Height) *historygen.Height {
		committed := generator.CommitBatches()
		committed.Results[1] ^= 1
		return committed
	})
}

func TestVerifyReportsCertifiedEvidenceWithAnInvalidSignature(t *testing.T) {
	report := verifyHeights(t, func(generator *historygen.Generator, height types.Height) *historygen.Height {
		if height != 3 && height != 5 {
			return generator.CommitBatches()
		}
		entry := chaintest.NewEquivocation(generator.State.GetView(), 1)
		if height == 5 {
			entry.Second.Signature = entry.First.Signature
		}
		return generator.CommitEvidence(entry)
	})
	if !slices.Equal(report.InvalidEvidenceHeights, []types.Height{5}) {
		t.Errorf("heights with invalid evidence are %v, expected 5", report.InvalidEvidenceHeights)
	}
}
