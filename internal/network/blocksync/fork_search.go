package blocksync

import (
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// maxForkSearches bounds the running searches that are younger than forkSearchSlotTime. An older one goes on without
	// a slot, because its peer can stretch it over minutes. Each has one download at a time.
	maxForkSearches    = 4
	forkSearchSlotTime = time.Second
	// A search that a timeout ends is repeated after forkSearchRetryDelay, up to maxForkSearchAttempts in all.
	forkSearchRetryDelay  = time.Second
	maxForkSearchAttempts = 4
	// forkSearchInterval separates two searches of one peer.
	forkSearchInterval = 10 * time.Second
)

// forkDetector searches suspected peers for commits that conflict with this node's chain.
type forkDetector struct {
	*services
	// findBlockHash also knows the heights that the log lacks. It returns the zero hash for an unknown one.
	findBlockHash func(types.Height) types.Hash
}

// forkSuspicion is a peer's pending search for the first cutoff at which its chain differs from this node's.
type forkSuspicion struct {
	// tip is the height that the peer had claimed. It is 0 if no search is pending.
	tip          types.Height
	attemptCount int
	// startTime is that of the running search, or else the earliest of the next.
	startTime time.Duration
	isRunning bool
}

// forkSearch is a running search. The cutoffs below epoch low are equal, and those from high on differ or are missing.
type forkSearch struct {
	source    *peer
	own       []*types.EpochProof
	low, high int
	// stride is the distance of the next probe from high. It doubles, because most forks are recent.
	stride int
	// foreign is the peer's cutoff of epoch high, if it has one.
	foreign *types.EpochProof
}

// suspectFork schedules a search after source has sent data that does not follow this node's chain. Data of another
// branch fails under this node's validator sets exactly as forged data does, so only the search tells them apart.
func (f *forkDetector) suspectFork(source *peer, claimedTip types.Height) {
	source.suspicion.tip = max(source.suspicion.tip, claimedTip)
	f.advanceForkSearches()
}

func (f *forkDetector) advanceForkSearches() {
	now := f.config.Loop.GetMonotonicTime()
	var due []*peer
	runningCount := 0
	for _, entry := range f.peers.list {
		if suspicion := &entry.suspicion; suspicion.isRunning && now < suspicion.startTime+forkSearchSlotTime {
			runningCount++
		} else if !suspicion.isRunning && suspicion.tip > 0 && suspicion.startTime <= now {
			due = append(due, entry)
		}
	}
	for ; len(due) > 0 && runningCount < maxForkSearches; runningCount++ {
		index := f.random.IntN(len(due))
		own := f.config.LightClient.GetEpochProofs()
		due[index].suspicion.isRunning, due[index].suspicion.startTime = true, now
		f.probeCutoff(&forkSearch{source: due[index], own: own, high: len(own), stride: 1})
		due = slices.Delete(due, index, index+1)
	}
}

// probeCutoff narrows search by one of the peer's cutoff headers. It verifies none: only the first that differs is signed
// by a set that this node knows.
func (f *forkDetector) probeCutoff(search *forkSearch) {
	if search.low == search.high {
		f.fetchComparableCommit(search)
		return
	}
	epoch := max((search.low+search.high)/2, search.high-search.stride)
	search.stride = min(2*search.stride, len(search.own))
	f.downloads.startDownload(search.source, objectKey{kind: epochProofsObject, index: uint64(epoch)}, maxEpochProofsBytes, func(chunks [][]byte, err error) {
		var proof *types.EpochProof
		if err == nil {
			reader := codec.NewReader(slices.Concat(chunks...))
			proof, err = types.ReadEpochProof(reader), reader.GetError()
		}
		switch {
		case errors.Is(err, errUnavailable):
			search.high, search.foreign = epoch, nil
		case err != nil:
			f.finishForkSearch(search.source, err)
			return
		case proof.Header == search.own[epoch].Header:
			search.low = epoch + 1
		default:
			search.high, search.foreign = epoch, proof
		}
		f.probeCutoff(search)
	})
}

// fetchComparableCommit reports the first cutoff that differs, if any, and then the peer's commit of the highest height
// that both chains have under one validator set. Commits above the first difference differ in their context, which names
// their signers.
func (f *forkDetector) fetchComparableCommit(search *forkSearch) {
	source := search.source
	height := min(f.local.getTip(), source.suspicion.tip-1) // A peer serves a commit only with its successor.
	if proof := search.foreign; proof != nil {
		f.reportPeerCommit(&proof.Header, proof.Commit)
		height = min(height, search.own[search.high].Header.Context.Height+1)
	}
	if height == 0 {
		f.finishForkSearch(source, nil)
		return
	}
	f.downloads.startDownload(source, objectKey{kind: commitObject, index: uint64(height)}, maxCommitObjectBytes, func(chunks [][]byte, err error) {
		var proof *commitProof
		if err == nil {
			proof, err = codec.Decode(slices.Concat(chunks...), readCommitProof)
		}
		if err == nil && proof.getHeight() == height {
			if f.reportPeerCommit(&proof.commit.Header, proof.commit.Certificate); proof.successor != nil {
				f.reportPeerStatement(source, *proof.successor)
			}
		}
		f.finishForkSearch(source, err)
	})
}

func (f *forkDetector) finishForkSearch(source *peer, err error) {
	suspicion, now := source.suspicion, f.config.Loop.GetMonotonicTime()
	source.suspicion = forkSuspicion{startTime: now + forkSearchInterval}
	if errors.Is(err, errTimeout) && suspicion.attemptCount+1 < maxForkSearchAttempts {
		source.suspicion = forkSuspicion{tip: suspicion.tip, attemptCount: suspicion.attemptCount + 1, startTime: now + forkSearchRetryDelay}
	}
	f.advanceForkSearches()
}

// compareLowerTip suspects a fork if claim, a peer's tip that is not above this node's, is for another block than the node's own.
func (f *forkDetector) compareLowerTip(source *peer, claim *types.SignedStatement) {
	if source.suspicion.tip > 0 || source.suspicion.startTime > f.config.Loop.GetMonotonicTime() {
		return
	}
	ownContext, isKnown := f.local.findContext(claim.Height + 1)
	ownHash := ownContext.ParentHash
	if !isKnown {
		ownHash = f.findBlockHash(claim.Height)
	}
	if !ownHash.IsZero() && ownHash != types.HashBlock(claim.ContextHash, claim.ValueHash) {
		f.reportPeerStatement(source, *claim)
		f.suspectFork(source, claim.Height)
	}
}

func (f *forkDetector) reportPeerCommit(header *types.Header, certificate types.Certificate) {
	if f.config.OnPeerCommit != nil {
		f.config.OnPeerCommit(&verify.CommitProof{Header: *header, Commit: certificate})
	}
}

func (f *forkDetector) reportPeerStatement(source *peer, statement types.SignedStatement) {
	if f.config.OnPeerStatement != nil {
		f.config.OnPeerStatement(source.id, statement)
	}
}
