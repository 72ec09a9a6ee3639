package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The test chain has epochs of 8 heights and snapshots at heights 15 and 27. With testSettings, heights
// up to 40 are archived and heights up to 20 are pruned, as the oldest local snapshot allows.
const (
	testTip            types.Height = 43
	testArchivedHeight types.Height = 40
	testPrunedHeight   types.Height = 20
	// unconfirmedHeight ends an epoch and has no confirm certificate.
	unconfirmedHeight types.Height = 16
)

var (
	testSettings   = Settings{SegmentHeights: 10, SnapshotIntervalHeights: 10, RetainHeights: 5}
	testOptions    = store.Options{SegmentBytes: 8000, SnapshotCount: 1, LogID: 1}
	discardLogger  = slog.New(slog.DiscardHandler)
	errUnavailable = errors.New("the storage is unavailable")
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireInvalidHeight(t testing.TB, err error, expected types.Height) {
	t.Helper()
	if failure, hasHeight := errors.AsType[*HeightError](err); !hasHeight || failure.Height != expected || !errors.Is(err, ErrInvalid) {
		t.Fatalf("error is %v, expected an invalid archive at height %d", err, expected)
	}
}

// testChain is immutable.
type testChain struct {
	*historygen.Generator
	heights   []*historygen.Height // Indexed by height.
	snapshots map[types.Height]io.WriterTo
	// omittedConfirm is the certificate of unconfirmedHeight.
	omittedConfirm *types.Aggregate
}

var getTestChain = sync.OnceValue(func() *testChain { return generateChain(1) })

func generateChain(evidenceAgeHeights uint64) *testChain {
	return generateChainWithPowers(evidenceAgeHeights, nil)
}

// generateChainWithPowers enacts a power of the first validator at each height of powersByHeight.
func generateChainWithPowers(evidenceAgeHeights uint64, powersByHeight map[types.Height]types.Power) *testChain {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength, parameters.ReferenceWindow = 8, 4
	parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = evidenceAgeHeights, 1
	generated := &testChain{
		Generator: historygen.New(historygen.Options{Parameters: parameters}),
		heights:   []*historygen.Height{nil}, snapshots: map[types.Height]io.WriterTo{},
	}
	for height := types.Height(1); height <= testTip; height++ {
		batches := generated.GenerateBatches(int(height%3), 3)
		if power, isChanged := powersByHeight[height]; isChanged {
			title := fmt.Sprint("power-", height)
			proposal := generated.NewProposal(title, []types.FirmID{0, 1, 2, 3}, &action.SetPower{Validator: "v000", Power: power})
			batches = append(batches, generated.SignAction(chaintest.GetSigners(0)[0], height-1, title, proposal))
		}
		generated.heights = append(generated.heights, generated.CommitBatches(batches...))
		if height == 15 || height == 27 {
			generated.snapshots[height] = generated.State.CaptureSnapshot()
		}
	}
	generated.omittedConfirm, generated.heights[unconfirmedHeight].Confirm = generated.heights[unconfirmedHeight].Confirm, nil
	return generated
}

// testNode is a store and an archive, by default on the same crashfs.
type testNode struct {
	*testChain
	t          testing.TB
	fileSystem *crashfs.FS
	bucket     Bucket
	store      *store.Store
	archiver   *Archiver
}

func (c *testChain) openNode(t testing.TB, fileSystem *crashfs.FS, bucket Bucket, settings Settings) *testNode {
	if bucket == nil {
		bucket = DirectoryBucket{FileSystem: fileSystem, Path: "archive"}
	}
	n := &testNode{testChain: c, t: t, fileSystem: fileSystem, bucket: bucket, store: chaintest.Must(store.Open(fileSystem, "data", testOptions))}
	n.archiver = NewArchiver(ArchiverConfig{
		Source: n.getSource(), Settings: settings, Store: n.store, State: c.State, LightClient: c.LightClient, Logger: discardLogger,
		FileSystem: fileSystem, DataDirectory: "data",
		OpenAccountsFile: func() (*vfs.Reader, error) {
			content := io.NewSectionReader(bytes.NewReader(c.AccountsFile), 0, int64(len(c.AccountsFile)))
			return &vfs.Reader{SectionReader: content, Closer: io.NopCloser(nil)}, nil
		},
	})
	n.store.SetArchive(n.archiver.NewReader(t.Context()))
	return n
}

func (n *testNode) getSource() Source {
	return Source{Bucket: n.bucket, Genesis: n.Genesis, Scheme: n.Scheme}
}

func (n *testNode) appendHeights(lastHeight types.Height) *testNode {
	for height := n.store.GetTip() + 1; height <= lastHeight; height++ {
		requireNoError(n.t, errors.Join(n.heights[height].AppendTo(n.store), n.store.Sync()))
		if snapshot := n.snapshots[height]; snapshot != nil {
			requireNoError(n.t, n.store.SaveSnapshot(height, snapshot))
		}
	}
	return n
}

// createArchivedNode returns a node that has archived both snapshots and pruned.
func createArchivedNode(t testing.TB, bucket Bucket) *testNode {
	n := getTestChain().openNode(t, crashfs.New(), bucket, testSettings)
	for _, lastHeight := range []types.Height{16, testTip} {
		requireNoError(t, n.appendHeights(lastHeight).archiver.ArchiveAndPrune(t.Context()))
	}
	return n
}

func (n *testNode) cloneNode() *testNode {
	return n.openNode(n.t, n.fileSystem.Clone(), nil, testSettings)
}

// requireFullHistory compares every height up to lastHeight with the chain.
func (n *testNode) requireFullHistory(lastHeight types.Height) {
	n.t.Helper()
	history := n.store.GetFullHistory()
	for height := types.Height(1); height <= lastHeight; height++ {
		committed, err := history.ReadCommitted(height)
		requireNoError(n.t, err)
		commit, err := history.ReadCommit(height)
		requireNoError(n.t, err)
		confirm, err := history.ReadConfirm(height)
		requireNoError(n.t, err)
		expected := n.heights[height]
		if !bytes.Equal(committed.Block.AppendTo(committed.Results[:len(committed.Results):len(committed.Results)]),
			expected.Block.AppendTo(bytes.Clone(expected.Results))) || commit.NextContext != expected.NextContext ||
			(confirm == nil) != (expected.Confirm == nil) {
			n.t.Fatalf("height %d has the wrong content", height)
		}
	}
	if ranges := history.GetRanges(); len(ranges) != 1 || ranges[0] != (store.Range{First: 1, Last: lastHeight}) {
		n.t.Fatalf("ranges are %v, expected 1 to %d", ranges, lastHeight)
	}
}

// requireArchived checks the final state of the test chain.
func (n *testNode) requireArchived() {
	n.t.Helper()
	report, err := Verify(n.t.Context(), n.getSource(), VerifyOptions{})
	requireNoError(n.t, err)
	if report.LastHeight != testArchivedHeight || n.store.GetPrunedHeight() != testPrunedHeight {
		n.t.Fatalf("report is %+v and the pruned height is %d", report, n.store.GetPrunedHeight())
	}
	n.requireFullHistory(testTip)
}

// faultyBucket fails from request number failureIndex on, counting from 1; 0 disables that. A failing
// write with an even number takes effect, as after a lost response.
type faultyBucket struct {
	Bucket
	requestCount, failureIndex atomic.Int64
	// corruptsWrites inverts the first byte of every segment that is written.
	corruptsWrites bool
}

func (b *faultyBucket) countRequest() error {
	if count, failureIndex := b.requestCount.Add(1), b.failureIndex.Load(); failureIndex > 0 && count >= failureIndex {
		return errUnavailable
	}
	return nil
}

func (b *faultyBucket) WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error {
	failure := b.countRequest()
	var content bytes.Buffer
	if err := writeContent(&content); err != nil || (failure != nil && b.requestCount.Load()%2 == 1) {
		return errors.Join(err, failure)
	}
	if b.corruptsWrites && bytes.HasPrefix([]byte(name), []byte("segments/")) {
		content.Bytes()[0] ^= 0xff
	}
	return errors.Join(writeSmallObject(ctx, b.Bucket, name, mode, content.Bytes()), failure)
}

func (b *faultyBucket) OpenObject(ctx context.Context, name string) (*vfs.Reader, error) {
	if err := b.countRequest(); err != nil {
		return nil, err
	}
	object, err := b.Bucket.OpenObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return &vfs.Reader{SectionReader: io.NewSectionReader(faultyObject{b, object}, 0, object.Size()), Closer: object}, nil
}

type faultyObject struct {
	bucket *faultyBucket
	object io.ReaderAt
}

func (o faultyObject) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := o.bucket.countRequest(); err != nil {
		return 0, err
	}
	return o.object.ReadAt(buffer, offset)
}

func newFaultyBucket() *faultyBucket {
	return &faultyBucket{Bucket: DirectoryBucket{FileSystem: crashfs.New(), Path: "archive"}}
}

// getFaultStride returns the distance between the operations at which a test injects a fault.
func getFaultStride() int {
	if testing.Short() {
		return 5
	}
	return 1
}
