package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// blockFileVersion starts a block file. The rest is whether the block is confirmed, its proof, the epoch proofs
	// of its branch, and the SHA-256 of all that precedes it.
	blockFileVersion = 1
	blockFileSuffix  = ".block"
	// maxSavedBlocks bounds the block files that a run compares. It keeps the highest and the lowest ones,
	// so that the blocks of another branch cannot evict that of a payment.
	maxSavedBlocks = 8
	// maxBlocksPerSave keeps one save from evicting all earlier files.
	maxBlocksPerSave = maxSavedBlocks / 2
	// blockSaveDelay is the longest time for which the highest verified block is unsaved.
	blockSaveDelay = 2 * time.Second
	// lowerBlockWait bounds the wait for the commit of a saved block after the node has served a higher one. The node
	// reads a pruned height from its archive, which can be silent.
	lowerBlockWait = 250 * time.Millisecond
	// hashRequestDelay without the commit of a saved block makes the client ask for its hashes, which need no archive.
	hashRequestDelay = 100 * time.Millisecond
)

// savedBlock is the block of a file. If an earlier run wrote that, its lightClient is nil: it is verified only if it shows a conflict.
type savedBlock struct {
	provenBlock
	path        string
	epochProofs []*types.EpochProof
}

// savedBlocks keeps the highest verified block between runs. Each block has its own file, so that processes which share
// the directory lose none, and a file is deleted only once a higher block of the same branch is saved.
type savedBlocks struct {
	// lifetime is that of the client.
	lifetime context.Context
	// pathPrefix is empty without a state directory.
	pathPrefix string
	// maxWait bounds the wait for the commit of a saved block, so that it leaves a call time for its own requests.
	maxWait time.Duration
	// linkTimeout bounds linkFirstBlock.
	linkTimeout time.Duration
	// loaded is in descending order of height, and constant.
	loaded []*savedBlock
	// commitRequests maps each commitRequestKey to a *commitRequest.
	commitRequests sync.Map
	// hashMatches maps each hashMatchKey to the channel of watchHashes.
	hashMatches sync.Map
	logger      *slog.Logger
	// readErr is constant. isWritable says that the latest write succeeded.
	readErr    error
	isWritable atomic.Bool
	warning    sync.Once

	// fileMutex orders the writes, and guards written.
	fileMutex sync.Mutex
	// written has the files of this run that remain, oldest first.
	written []*savedBlock

	mutex sync.Mutex
	// unsaved ascends by height. It has the first block since the last save, and the highest one of each node.
	unsaved  []*provenBlock
	timer    *time.Timer
	isClosed bool
}

type hashMatchKey struct {
	node  *node
	block *savedBlock
}

type commitRequestKey struct {
	node   *node
	height types.Height
}

// commitRequest is the only request of a run for a commit of one node. commit is unverified, and nil after a failure.
type commitRequest struct {
	startTime time.Time
	// done is closed once the fields below are set.
	done    chan struct{}
	endTime time.Time
	commit  *verify.CommitProof
	// stopErr is set if the client stopped during the request.
	stopErr error
}

// loadSavedBlocks reads the block files in directory, and deletes those that are damaged.
func loadSavedBlocks(lifetime context.Context, directory string, chainID types.Hash, options Options) *savedBlocks {
	saved := &savedBlocks{lifetime: lifetime, maxWait: options.Timeout / 2, logger: options.Logger}
	saved.linkTimeout = min(max(firstLinkTimeout, options.HedgeDelay), saved.maxWait/2)
	defer saved.addReceiptBlocks(options.EarlierReceipts)
	if directory == "" {
		return saved
	}
	namePrefix := chainID.String() + "-"
	saved.pathPrefix = filepath.Join(directory, namePrefix)
	// A concurrent run can replace a listed file. Its successor is in the next listing.
	for attemptCount, isComplete := 0, false; !isComplete && attemptCount < maxSavedBlocks; attemptCount++ {
		entries, err := os.ReadDir(directory)
		if !errors.Is(err, fs.ErrNotExist) {
			saved.readErr = cmp.Or(saved.readErr, saved.reportError(err))
		}
		saved.loaded, isComplete = nil, true
		for _, entry := range slices.Backward(entries) {
			if !strings.HasPrefix(entry.Name(), namePrefix) || !strings.HasSuffix(entry.Name(), blockFileSuffix) {
				continue
			}
			path := filepath.Join(directory, entry.Name())
			data, err := os.ReadFile(path)
			if errors.Is(err, fs.ErrNotExist) {
				isComplete = false
			} else if err != nil {
				saved.readErr = cmp.Or(saved.readErr, saved.reportError(err))
			} else if block, err := decodeBlockFile(data); err == nil {
				block.path, saved.loaded = path, append(saved.loaded, block)
			} else {
				options.Logger.Warn("deleting a damaged block file; the client cannot compare nodes with its block to detect a fork", "path", path, "error", err)
				_ = os.Remove(path)
			}
		}
	}
	for ; len(saved.loaded) > maxSavedBlocks; saved.loaded = slices.Delete(saved.loaded, 1, 2) {
		_ = os.Remove(saved.loaded[1].path)
	}
	return saved
}

// addReceiptBlocks adds to loaded the blocks of receipts, which have no file.
func (s *savedBlocks) addReceiptBlocks(receipts []*verify.ProofFile) {
	for _, file := range receipts {
		s.loaded = append(s.loaded, &savedBlock{provenBlock: provenBlock{CommitProof: file.CommitProof, confirmation: file.GetConfirmation()}, epochProofs: file.EpochProofs})
	}
	slices.SortStableFunc(s.loaded, func(left, right *savedBlock) int { return cmp.Compare(right.GetHeight(), left.GetHeight()) })
}

// reportError returns err, which may be nil, with its remedy. It logs the first one.
func (s *savedBlocks) reportError(err error) error {
	if err != nil {
		err = fmt.Errorf("state_directory in the client config must be readable and writable, or a rerun could pay again after a fork: %w", err)
		s.warning.Do(func() { s.logger.Warn("the client accepts no payment while it cannot keep its state", "error", err) })
	}
	return err
}

func (s *savedBlocks) writeFile(path string, data []byte) error {
	err := writeStateFile(path, data)
	s.isWritable.Store(err == nil)
	return s.reportError(err)
}

// checkDirectory fails if this run lacks a block of an earlier one, or cannot save its own.
func (s *savedBlocks) checkDirectory() error {
	if s.pathPrefix == "" || s.readErr != nil || s.isWritable.Load() {
		return s.readErr
	}
	path := s.pathPrefix + "write-check"
	err := s.writeFile(path, nil)
	_ = os.Remove(path)
	return err
}

func decodeBlockFile(data []byte) (*savedBlock, error) {
	var isConfirmed bool
	var proof []byte
	block, err := decodeStateFile(data, func(reader *codec.Reader) *savedBlock {
		reader.ExpectVersion("block file", blockFileVersion)
		isConfirmed, proof = reader.ReadBool(), reader.ReadBytes(len(data))
		return &savedBlock{epochProofs: readEpochProofs(reader)}
	})
	if err != nil {
		return nil, err
	}
	commit := new(verify.CommitProof)
	if !isConfirmed {
		commit, err = verify.DecodeCommitProof(proof)
	} else if block.confirmation, err = verify.DecodeConfirmation(proof); err == nil {
		commit = &block.confirmation.CommitProof
	}
	if err != nil {
		return nil, err
	}
	block.CommitProof = *commit
	return block, nil
}

// scheduleSave calls save for block within blockSaveDelay, unless an earlier run saved a higher one.
func (s *savedBlocks) scheduleSave(block *provenBlock, save func()) {
	if s.pathPrefix == "" || (len(s.loaded) > 0 && block.GetHeight() < s.loaded[0].GetHeight()) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	if s.unsaved == nil {
		s.timer = time.AfterFunc(blockSaveDelay, save)
	}
	// The tracker has compared adjacent blocks. Others can be of two branches, even from one endpoint with a load balancer.
	var retained []*provenBlock
	for index, earlier := range s.unsaved {
		if block.GetHeight() > earlier.GetHeight()+1 && (index == 0 || earlier.source != block.source) {
			retained = append(retained, earlier)
		}
	}
	retained = append(retained, block)
	s.unsaved = retained
}

// getHeight returns the highest height that an earlier run saved, or 0.
func (s *savedBlocks) getHeight() types.Height {
	if len(s.loaded) == 0 {
		return 0
	}
	return s.loaded[0].GetHeight()
}

// replaceLoadedFiles deletes the files below descendant, which descends from them all, after saving it.
func (s *savedBlocks) replaceLoadedFiles(descendant *provenBlock) {
	block := *descendant
	block.supersededPaths = nil
	for _, saved := range s.loaded {
		if saved.GetHeight() < block.GetHeight() {
			block.supersededPaths = append(block.supersededPaths, saved.path)
		}
	}
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.mutex.Lock()
	isClosed := s.isClosed
	s.mutex.Unlock()
	if len(block.supersededPaths) > 0 && !isClosed {
		s.saveBlockFile(&block)
	}
}

// closeFiles saves the scheduled blocks. No file is written afterwards.
func (s *savedBlocks) closeFiles() {
	s.mutex.Lock()
	if s.isClosed = true; s.timer != nil {
		s.timer.Stop()
	}
	s.mutex.Unlock()
	s.saveScheduledBlocks()
}

// saveScheduledBlocks returns the lower blocks whose files remain, because only a node can show that highest extends them.
func (s *savedBlocks) saveScheduledBlocks() (lowerBlocks []*savedBlock, highest *provenBlock) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.mutex.Lock()
	blocks := s.unsaved
	s.unsaved = nil
	s.mutex.Unlock()
	if len(blocks) > maxBlocksPerSave {
		blocks = slices.Delete(blocks, maxBlocksPerSave-1, len(blocks)-1)
	}
	for _, block := range blocks {
		if previous := s.saveBlockFile(block); previous != nil {
			lowerBlocks = append(lowerBlocks, previous)
		}
		highest = block
	}
	if !s.isWritable.Load() {
		return nil, nil
	}
	return lowerBlocks, highest
}

// saveBlockFile requires fileMutex. It returns the previous block of this run if its file remains.
func (s *savedBlocks) saveBlockFile(block *provenBlock) (previous *savedBlock) {
	proof, kind, lastHeight := block.AppendTo(nil), "commit", block.GetHeight()
	if block.confirmation != nil {
		proof, kind, lastHeight = block.confirmation.AppendTo(nil), "confirmed", block.confirmation.GetLastCommit().GetHeight()
	}
	data := codec.AppendBytes(codec.AppendBool([]byte{blockFileVersion}, block.confirmation != nil), proof)
	for _, epochProof := range block.lightClient.GetEpochProofsTo(lastHeight) {
		data = epochProof.AppendTo(data)
	}
	// The names sort by height.
	path := fmt.Sprintf("%s%016d-%.16s-%s%s", s.pathPrefix, block.GetHeight(), block.Header.GetHash(), kind, blockFileSuffix)
	if s.writeFile(path, data) != nil {
		return nil
	}
	for _, superseded := range block.supersededPaths {
		if superseded != path {
			_ = os.Remove(superseded)
		}
	}
	if slices.ContainsFunc(s.written, func(written *savedBlock) bool { return written.path == path }) {
		return nil
	}
	if count := len(s.written); count > 0 {
		if previous = s.written[count-1]; block.GetHeight() < previous.GetHeight() {
			lower := &savedBlock{provenBlock: *block, path: path}
			s.written = slices.Insert(s.written, count-1, lower)
			return lower
		}
		if block.GetHeight() <= previous.GetHeight()+1 && !previous.isContradictedBy(block) {
			s.deleteWrittenFile(previous)
			previous = nil
		}
	}
	if s.written = append(s.written, &savedBlock{provenBlock: *block, path: path}); len(s.written) > maxSavedBlocks {
		s.deleteWrittenFile(s.written[maxSavedBlocks-1])
	}
	return previous
}

// deleteWrittenFile requires fileMutex.
func (s *savedBlocks) deleteWrittenFile(block *savedBlock) {
	s.written = slices.DeleteFunc(s.written, func(other *savedBlock) bool { return other == block })
	_ = os.Remove(block.path)
}

// saveAndCompareBlock saves the scheduled blocks, and compares the lower ones with the source of the highest.
func (t *chainTracker) saveAndCompareBlock() {
	lowerBlocks, highest := t.saved.saveScheduledBlocks()
	for _, previous := range lowerBlocks {
		if t.isExtendedBy(previous, highest) {
			t.saved.fileMutex.Lock()
			t.saved.deleteWrittenFile(previous)
			t.saved.fileMutex.Unlock()
		}
	}
}

// isExtendedBy reports whether the source of highest shows that it extends previous. Otherwise the next run compares the file.
func (t *chainTracker) isExtendedBy(previous *savedBlock, highest *provenBlock) bool {
	ctx, cancel := context.WithTimeout(t.saved.lifetime, witnessTimeout)
	defer cancel()
	if t.hasSeenProtocol4() {
		return t.verifyBranch(ctx, highest.source, []*provenBlock{&previous.provenBlock, highest}) == nil
	}
	for height := previous.GetHeight(); height <= previous.getLastHeight(); height++ {
		commit, err := highest.source.getCommit(ctx, height)
		if err != nil {
			return false
		}
		if previous.isContradictedBy(&provenBlock{CommitProof: *commit}) {
			if other, err := t.verifyCommitOfOtherBranch(ctx, highest.source, commit); err == nil {
				_ = t.stopAtFork(&previous.provenBlock, other) // Every call returns the error.
			}
			return false
		}
	}
	return true
}

// requestCommit starts the request for the commit of height, or the latest for 0, unless n has been asked. It
// ends with the client and not with a call, whose timeout could otherwise end every attempt.
func (s *savedBlocks) requestCommit(n *node, height types.Height) *commitRequest {
	stored, isKnown := s.commitRequests.LoadOrStore(commitRequestKey{n, height}, &commitRequest{startTime: time.Now(), done: make(chan struct{})})
	request := stored.(*commitRequest)
	if !isKnown {
		go func() {
			defer close(request.done)
			ctx, cancel := context.WithTimeout(s.lifetime, witnessTimeout)
			defer cancel()
			if commit, err := n.getCommit(ctx, height); err == nil {
				request.commit = commit
			}
			request.endTime, request.stopErr = time.Now(), context.Cause(s.lifetime)
		}()
	}
	return request
}

// watchHashes returns a channel that is closed if one of requests is slow, and n has the hashes of block. Its commits then cannot
// contradict block. Like those commits, the hashes are not verified.
func (s *savedBlocks) watchHashes(n *node, block *savedBlock, requests []*commitRequest) <-chan struct{} {
	if len(requests) == 0 {
		return nil
	}
	stored, isKnown := s.hashMatches.LoadOrStore(hashMatchKey{n, block}, make(chan struct{}))
	matches := stored.(chan struct{})
	if isKnown {
		return matches
	}
	go func() {
		ctx, cancel := context.WithTimeout(s.lifetime, witnessTimeout)
		defer cancel()
		for _, request := range requests {
			if commit, err := request.waitForCommitUntil(ctx, request.startTime.Add(hashRequestDelay), nil); err == nil && commit == nil {
				if block.hasHashesOf(ctx, n) {
					close(matches)
				}
				return
			}
		}
	}()
	return matches
}

// hasHashesOf reports whether n names the same block at the height of b and, if b is confirmed, the same context after it.
func (b *savedBlock) hasHashesOf(ctx context.Context, n *node) bool {
	height := uint64(b.GetHeight())
	response, err := n.Chain.GetHistoryProofs(ctx, connect.NewRequest(&zuvarov1.GetHistoryProofsRequest{ContextHeight: height + 1, Heights: []uint64{height}}))
	if err != nil || len(response.Msg.HistoryProofs) != 1 {
		return false
	}
	if proof, err := verify.DecodeHistoryProof(response.Msg.HistoryProofs[0]); err != nil || proof.BlockHash != b.Header.GetHash() {
		return false
	}
	return b.confirmation == nil || bytes.Equal(response.Msg.NextContextHash, new(b.confirmation.NextContext.GetHash())[:])
}

// waitForCommit returns an error only if ctx ends or the client has stopped.
func (r *commitRequest) waitForCommit(ctx context.Context) (*verify.CommitProof, error) {
	select {
	case <-r.done:
		return r.commit, r.stopErr
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// waitForCommitUntil is waitForCommit, but returns nil if the request is pending at deadline, or when
// hashesMatch is closed. A later call can get the commit.
func (r *commitRequest) waitForCommitUntil(ctx context.Context, deadline time.Time, hashesMatch <-chan struct{}) (*verify.CommitProof, error) {
	select {
	case <-r.done:
	case <-hashesMatch:
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	// The first select chooses at random if the deadline has also passed.
	select {
	case <-r.done:
		return r.commit, r.stopErr
	default:
		return nil, nil
	}
}

// getLastHeight returns the highest height whose header can contradict the block directly: only the next one shows its results.
func (b *savedBlock) getLastHeight() types.Height {
	if b.confirmation != nil {
		return b.GetHeight() + 1
	}
	return b.GetHeight()
}

// isContradictedBy is conflictsWith for any height of other. Distant blocks conflict if time does not rise between them.
func (b *provenBlock) isContradictedBy(other *provenBlock) bool {
	lower, higher := b, other
	if lower.GetHeight() > higher.GetHeight() {
		lower, higher = higher, lower
	}
	if higher.GetHeight()-lower.GetHeight() <= 1 {
		return lower.conflictsWith(higher)
	}
	return lower.Header.Context.ParentTime >= higher.Header.Context.ParentTime
}

// findConflict returns a block of an earlier run that verifies from anchor and contradicts block, or nil.
func (s *savedBlocks) findConflict(anchor *verify.Anchor, block *provenBlock) *provenBlock {
	for _, saved := range s.loaded {
		if !saved.isContradictedBy(block) {
			continue
		}
		if known, err := s.verifyBlock(anchor, &saved.provenBlock); err == nil {
			return known
		}
	}
	return nil
}

// verifyBlock returns a verified copy of block if an earlier run saved it, and otherwise block.
func (s *savedBlocks) verifyBlock(anchor *verify.Anchor, block *provenBlock) (_ *provenBlock, err error) {
	index := slices.IndexFunc(s.loaded, func(saved *savedBlock) bool { return &saved.provenBlock == block })
	if index < 0 {
		return block, nil
	}
	verified := *block
	if verified.lightClient, err = anchor.FollowEpochProofs(s.loaded[index].epochProofs); err != nil {
		return nil, err
	}
	return &verified, verified.verifyCertificates()
}

// compareSavedBlocks compares the chain of n, which claims to have height, with the blocks of earlier runs. It returns the
// paths of those that n has at or below height. A commit that n does not serve decides nothing, and its file stays.
func (t *chainTracker) compareSavedBlocks(ctx context.Context, n *node, height types.Height) (matchingPaths []string, err error) {
	saved, nodeHeight := t.saved, height
	var latest *verify.CommitProof
	// A request for a height that n lacks would wait for that block.
	if len(saved.loaded) > 0 && height < saved.loaded[0].getLastHeight() {
		if latest, err = saved.requestCommit(n, 0).waitForCommit(ctx); err != nil {
			return nil, err
		} else if latest != nil {
			nodeHeight = max(height, latest.GetHeight())
		}
	}
	requests := make([][]*commitRequest, len(saved.loaded))
	for index, block := range saved.loaded {
		for requestedHeight := block.GetHeight(); requestedHeight <= min(block.getLastHeight(), nodeHeight); requestedHeight++ {
			requests[index] = append(requests[index], saved.requestCommit(n, requestedHeight))
		}
	}
	// servedTime is when n served the highest saved block that it has, or zero.
	var servedTime time.Time
	for index, block := range saved.loaded {
		isMatching := block.getLastHeight() <= height
		isHigherServed := !servedTime.IsZero()
		hashesMatch := saved.watchHashes(n, block, requests[index])
		for _, request := range requests[index] {
			deadline := request.startTime.Add(saved.maxWait)
			if lowerDeadline := servedTime.Add(lowerBlockWait); isHigherServed && lowerDeadline.Before(deadline) {
				deadline = lowerDeadline
			}
			commit, err := request.waitForCommitUntil(ctx, deadline, hashesMatch)
			if err == nil {
				err = t.compareSavedCommit(ctx, n, commit)
			}
			if err != nil {
				return nil, err
			}
			if commit != nil && commit.GetHeight() == block.GetHeight() && servedTime.IsZero() {
				servedTime = request.endTime
			}
			isMatching = isMatching && commit != nil
		}
		if isMatching {
			matchingPaths = append(matchingPaths, block.path)
		}
	}
	return matchingPaths, t.compareSavedCommit(ctx, n, latest)
}

// compareSavedCommit verifies commit, which n sent and can be nil, only if it contradicts a block of an earlier run.
func (t *chainTracker) compareSavedCommit(ctx context.Context, n *node, commit *verify.CommitProof) error {
	if commit == nil {
		return nil
	}
	known := t.saved.findConflict(t.lightClient.GetAnchor(), &provenBlock{CommitProof: *commit})
	if known == nil {
		return nil
	}
	other, err := t.verifyCommitOfOtherBranch(ctx, n, commit)
	if err != nil {
		return err
	}
	return t.stopAtFork(known, other)
}
