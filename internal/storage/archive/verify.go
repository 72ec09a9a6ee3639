package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxPendingFrames bounds the frames that are decoded ahead of execution.
const maxPendingFrames = 8

// maxUploadDelay is the part of Report.MaxExpectedAge for the upload of a segment and a restart of its node.
const maxUploadDelay = time.Hour

// Source is an archive with the trusted genesis of its chain.
type Source struct {
	Bucket  Bucket
	Genesis *types.Genesis
	Scheme  types.Scheme
	// archiver, which may be nil, is told of failed reads.
	archiver *Archiver
}

// openArchive is a Source with its manifest, and a light client that learns from the archive alone.
type openArchive struct {
	Source
	manifest    *Manifest
	lightClient *verify.LightClient
}

func (s Source) openArchive(ctx context.Context) (*openArchive, error) {
	lightClient, err := verify.NewLightClient(s.Genesis, s.Scheme)
	if err != nil {
		return nil, err
	}
	manifest, err := ReadManifest(ctx, s.Bucket, s.Genesis.GetChainID())
	return &openArchive{Source: s, manifest: manifest, lightClient: lightClient}, err
}

func (a *openArchive) addEpochProofsUpTo(ctx context.Context, lastHeight types.Height) error {
	return addEpochProofsUpTo(ctx, a.Bucket, a.lightClient, a.Genesis.Parameters.EpochLength, lastHeight)
}

// loadSnapshot returns the state of an archived snapshot, authenticated by the certificates of its height.
func (a *openArchive) loadSnapshot(ctx context.Context, info SnapshotInfo) (*chain.State, error) {
	if err := a.addEpochProofsUpTo(ctx, info.Height); err != nil {
		return nil, err
	}
	commit, err := a.newReader(ctx).ReadCommit(info.Height)
	if err != nil {
		return nil, err
	}
	state, _, err := readSnapshot(ctx, a.Bucket, a.Genesis, a.Scheme, info, commit.NextContext)
	return state, err
}

// VerifyOptions select the heights to verify. The zero value selects all.
type VerifyOptions struct {
	// FromHeight starts the replay at the newest snapshot below it, or else at the genesis.
	FromHeight types.Height
	// ToHeight ends the replay there. It is an error if the archive ends earlier.
	ToHeight types.Height
	// Parallelism is the number of spans between snapshots that are replayed at once, each with its own state in memory. The
	// default is one for each coresPerSpan cores.
	Parallelism int
	// ReportProgress, if set, is called after each height, by one goroutine at a time. Only TransferCount includes later spans.
	ReportProgress func(Report)
}

// Report describes a verification. After an error it covers the heights before it.
type Report struct {
	// FirstHeight to LastHeight were replayed, of the heights up to TargetHeight.
	FirstHeight   types.Height `json:"first_height"`
	LastHeight    types.Height `json:"last_height"`
	TargetHeight  types.Height `json:"target_height"`
	TransferCount uint64       `json:"transfer_count"`
	SnapshotCount int          `json:"snapshot_count"`
	// InstructionCount is the number of instructions that ended. TransferCount has only the rows of batches, and no posted legs.
	InstructionCount uint64 `json:"instruction_count"`
	// LastBlockHash identifies the verified branch.
	LastBlockHash types.Hash `json:"last_block_hash"`
	// LastBlockTime is the time of block LastHeight, or of the genesis. An archive that was rolled back is intact, but old.
	LastBlockTime types.Time `json:"last_block_time"`
	// MaxExpectedAge bounds the age of the last block of an archive that keeps up with a running chain.
	MaxExpectedAge time.Duration `json:"-"`
	// ArchivedHeight is the last height that the manifest lists.
	ArchivedHeight types.Height `json:"archived_height"`
	// InvalidEvidenceHeights lists the blocks that a quorum certified with evidence whose signatures do not verify.
	InvalidEvidenceHeights []types.Height `json:"invalid_evidence_heights,omitempty"`
}

// Verify checks every certificate and batch signature, executes every block, and compares the results
// and the snapshots. An error that concerns a height is a *HeightError for the first bad one.
func Verify(ctx context.Context, source Source, options VerifyOptions) (Report, error) {
	opened, err := source.openArchive(ctx)
	if err != nil {
		return Report{}, err
	}
	report := Report{TargetHeight: cmp.Or(options.ToHeight, opened.manifest.LastHeight), ArchivedHeight: opened.manifest.LastHeight}
	if required := max(options.FromHeight, options.ToHeight); required > opened.manifest.LastHeight {
		report.TargetHeight = opened.manifest.LastHeight
		return report, &HeightError{
			Height: opened.manifest.LastHeight + 1, Object: manifestName, Cause: fmt.Errorf("%w: it ends before height %d", ErrInvalid, required),
		}
	}
	objects, listErr := listObjects(ctx, source.Bucket, opened.manifest)
	var replayed replayBounds
	for _, object := range objects {
		switch isWhole := report.TargetHeight == report.ArchivedHeight; object.kind {
		case segmentObject:
			if replayed, err = opened.verifySpans(ctx, options, &report); err == nil && report.FirstHeight == 1 {
				replayed.legacy, err = opened.computeLegacyDigests(ctx, objects, replayed, report.LastHeight)
			}
		case snapshotObject:
			if isWhole {
				err = opened.checkPendingSnapshot(ctx, types.Height(object.index))
			}
		case accountsObject:
			_, err = copyAccountsFile(ctx, source.Bucket, source.Genesis, opened.manifest.AccountsObjectHash, io.Discard)
		case genesisObject:
			err = checkGenesisObject(ctx, source.Bucket, opened.manifest.ChainID)
		case shardObject:
			err = opened.checkUnreplayedShards(ctx, object.log, replayed, isWhole)
		}
		if err != nil {
			return report, err
		}
	}
	return report, listErr
}

// verifier replays one span.
type verifier struct {
	*openArchive
	span
	signatures *signatures.Verifier
	state      *chain.State
	// view is that of state, for the goroutines that work ahead of it.
	view           atomic.Pointer[schedule.View]
	firstProtocol  types.ProtocolVersion
	report         Report
	reportProgress func(Report)
	shardChecks    errgroup.Group
	// shardCounters maps a referencelog.ID to a function that lists its shards once.
	shardCounters sync.Map
}

func (v *verifier) verifySpan(ctx context.Context) error {
	v.signatures, v.report = signatures.NewVerifier(v.manifest.ChainID), Report{LastHeight: v.snapshot.Height}
	if err := v.loadFirstState(ctx); err != nil {
		return err
	}
	v.view.Store(v.state.GetView())
	v.firstProtocol = v.state.GetView().Protocol
	v.shardChecks.SetLimit(maxPendingFrames)
	if err := v.replayFrames(ctx); err != nil {
		return err
	}
	view := v.state.GetView()
	segmentDuration := time.Duration(v.manifest.SegmentHeights*view.Parameters.BlockIntervalMs) * time.Millisecond
	v.report.LastBlockTime, v.report.MaxExpectedAge = view.Context.ParentTime, 2*segmentDuration+maxUploadDelay
	return nil
}

func (v *verifier) loadFirstState(ctx context.Context) (err error) {
	if v.snapshot.Height > 0 {
		v.state, err = v.loadSnapshot(ctx, v.snapshot)
		return err
	}
	if err := checkGenesisObject(ctx, v.Bucket, v.manifest.ChainID); err != nil {
		return err
	}
	_, err = readCompressedObject(ctx, v.Bucket, accountsName, v.manifest.AccountsObjectHash, func(content io.Reader) (err error) {
		v.state, err = chain.NewState(v.Genesis, content, v.Scheme)
		return err
	})
	return describeObject(accountsName, err)
}

// checkedFrame holds the heights of a frame that passed every check but execution, then the error, if any.
type checkedFrame struct {
	segment store.Range
	heights []checkedHeight
	err     error
}

// checkedHeight has the slices of its block prepared for protocol.
type checkedHeight struct {
	*store.Committed
	protocol types.ProtocolVersion
	slices   []*chain.PreparedSlice
}

// replayFrames executes frames in order, while other goroutines decode later ones and check their signatures.
func (v *verifier) replayFrames(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	pending := make(chan chan checkedFrame, min(maxPendingFrames, 2+runtime.GOMAXPROCS(0)))
	heights := store.Range{First: v.snapshot.Height + 1, Last: v.lastHeight}
	go func() {
		defer close(pending)
		for height := heights.First; height <= heights.Last; {
			segment := v.manifest.getSegmentRange(height)
			if err := v.queueFrames(ctx, segment, heights, pending); err != nil {
				failure := make(chan checkedFrame, 1)
				failure <- checkedFrame{err: err}
				pending <- failure
				return
			}
			height = segment.Last + 1
		}
	}()
	defer func() {
		cancel()
		for range pending { // The producer ends once it can send.
		}
	}()
	for result := range pending {
		frame := <-result
		for _, committed := range frame.heights {
			if err := v.executeHeight(ctx, frame.segment, committed); err != nil {
				return err
			}
		}
		if frame.err != nil {
			return frame.err
		}
	}
	return v.shardChecks.Wait()
}

func (v *verifier) queueFrames(ctx context.Context, segmentHeights, heights store.Range, pending chan<- chan checkedFrame) error {
	segment, err := openSegment(ctx, v.Bucket, segmentHeights)
	if err != nil {
		return err
	}
	defer segment.Close()
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, frame := range segment.frames[segment.findFrame(heights.First):] {
		if frame.heights.First > heights.Last {
			break
		}
		selected := store.Range{First: max(heights.First, frame.heights.First), Last: min(heights.Last, frame.heights.Last)}
		proofErr := v.addEpochProofsUpTo(ctx, selected.Last)
		if failure, isHeightError := errors.AsType[*HeightError](proofErr); isHeightError {
			selected.Last = failure.Height - 1
		}
		result := make(chan checkedFrame, 1)
		workers.Go(func() { result <- v.checkFrame(segment, frame, selected) })
		pending <- result
		if err := errors.Join(proofErr, ctx.Err()); err != nil {
			return err
		}
	}
	if heights.Last < segmentHeights.Last {
		return nil
	}
	entries, err := segment.readFrame(segment.frames[len(segment.frames)-1])
	if err != nil {
		return err
	}
	return segment.checkOutline(v.lightClient, &entries[len(entries)-1].Header)
}

func (v *verifier) checkFrame(segment *segmentReader, frame frameInfo, selected store.Range) checkedFrame {
	entries, err := segment.readFrame(frame)
	checked := checkedFrame{segment: segment.heights, err: err}
	for _, archived := range entries {
		if !selected.Contains(archived.GetHeight()) {
			continue
		}
		block, err := v.checkSignatures(archived)
		if err != nil {
			checked.err = newSegmentError(segment.heights, archived.GetHeight(), newInvalidError(err))
			break
		}
		view := v.view.Load()
		height := checkedHeight{Committed: &store.Committed{Commit: archived.Commit, Block: block}, protocol: view.Protocol}
		for _, slice := range block.Slices {
			height.slices = append(height.slices, chain.PrepareSlice(view, slice))
		}
		checked.heights = append(checked.heights, height)
	}
	return checked
}

func (v *verifier) checkSignatures(archived *entry) (*types.Block, error) {
	if err := archived.verifyCertificates(v.lightClient); err != nil {
		return nil, err
	}
	block, err := archived.decodeBlock()
	if err != nil {
		return nil, err
	}
	var bundles []*types.Bundle
	for _, slice := range block.Slices {
		bundles = append(bundles, slice.Bundles...)
	}
	if invalidIndexes := v.signatures.VerifyBundles(bundles); len(invalidIndexes) > 0 {
		return nil, fmt.Errorf("the bundle of batch %s has an invalid signature", bundles[invalidIndexes[0]].Batches[0].ID)
	}
	return block, nil
}

func (v *verifier) executeBlock(checked checkedHeight) (*chain.Result, error) {
	if checked.protocol != v.state.GetView().Protocol {
		return v.state.ExecuteBlock(checked.Block)
	}
	execution := v.state.BeginBlock()
	for _, prepared := range checked.slices {
		if err := execution.AddPreparedSlice(prepared); err != nil {
			return nil, err
		}
	}
	return execution.Finish(checked.Block)
}

func (v *verifier) executeHeight(ctx context.Context, segment store.Range, committed checkedHeight) error {
	height := committed.GetHeight()
	v.state.AdoptCommittedProtocol(committed.NextContext)
	digests, _ := v.state.GetReferenceDigests()
	result, err := v.executeBlock(committed)
	if err == nil && (result.NextView.Context != committed.NextContext || !hasCertifiedResults(committed.Committed, result)) {
		err = errors.New("execution gives another state or other results than the archive holds")
	}
	if err != nil {
		return newSegmentError(segment, height, newInvalidError(err))
	}
	v.checkSealedShards(ctx, digests, result)
	v.state.Commit(result)
	v.view.Store(result.NextView)
	if v.hasInvalidEvidence(committed.Block) {
		v.report.InvalidEvidenceHeights = append(v.report.InvalidEvidenceHeights, height)
	}
	if info, isListed := v.manifest.findSnapshot(height); isListed {
		if _, _, err := readSnapshot(ctx, v.Bucket, v.Genesis, v.Scheme, info, committed.NextContext); err != nil {
			return err
		}
		v.report.SnapshotCount++
	}
	for _, batch := range result.Results.GetBatches() {
		v.report.TransferCount += uint64(len(batch.Transfers))
	}
	for _, resolution := range result.Results.GetResolutions() {
		if resolution.GroupIndex == 0 {
			v.report.InstructionCount++
		}
	}
	v.report.LastHeight, v.report.LastBlockHash, v.report.LastBlockTime = height, committed.NextContext.ParentHash, committed.Header.Payload.Time
	v.reportProgress(v.report)
	return nil
}

// hasCertifiedResults also accepts other bytes with the same root: no certificate covers the salt key of a block without outcomes.
func hasCertifiedResults(committed *store.Committed, executed *chain.Result) bool {
	if bytes.Equal(committed.Results, executed.Results.Encode()) {
		return true
	}
	results, err := ledger.DecodeResults(committed.Block, committed.Results)
	if err != nil || results.GetRoot() != committed.NextContext.ResultsRoot {
		return false
	}
	// The root of a block from before protocol 5 does not cover where the closing step starts.
	closingIndex, _ := results.GetClosingRange()
	executedIndex, _ := executed.Results.GetClosingRange()
	return closingIndex == executedIndex
}

// hasInvalidEvidence reports whether a signature in the evidence of an executed block fails.
func (v *verifier) hasInvalidEvidence(block *types.Block) bool {
	return slices.ContainsFunc(block.Evidence, func(entry types.Evidence) bool {
		return slices.ContainsFunc([]types.EvidenceStatement{entry.First, entry.Second}, func(statement types.EvidenceStatement) bool {
			validators, isFound := v.lightClient.FindValidators(statement.ValidatorsHash)
			return isFound && statement.Verify(v.Scheme, v.manifest.ChainID, validators) != nil
		})
	})
}

// checkPendingSnapshot checks the hash of the listed snapshot of height, which is not archived yet.
func (a *openArchive) checkPendingSnapshot(ctx context.Context, height types.Height) error {
	info, _ := a.manifest.findSnapshot(height)
	if _, err := hashSnapshot(ctx, a.Bucket, info); err != nil {
		return &HeightError{Height: height, Object: getSnapshotName(height), Cause: err}
	}
	return nil
}
