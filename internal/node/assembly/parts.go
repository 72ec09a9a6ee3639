package assembly

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// part is content-addressed bytes of a block.
type part struct {
	hash types.Hash
	data []byte
	// bundles is broadcast.Part.Bundles, until the slice is decoded.
	bundles []types.EncodedBundle
	// slice, prepared and err are the result of reading data as a slice. They are final once isPrepared is set.
	slice                *types.Slice
	prepared             *chain.PreparedSlice
	err                  error
	isQueued, isPrepared bool
	// work is that of slice, once isPrepared is set.
	work types.Work
	// isVerified marks this node's own slice, whose signatures its mempool has verified.
	isVerified bool
}

func getPartHashes(manifest *types.Manifest) []types.Hash {
	hashes := slices.Clone(manifest.SliceHashes)
	if root := manifest.Header.Payload.EvidenceRoot; !root.IsZero() {
		hashes = append(hashes, root)
	}
	return hashes
}

func (w *heightWork) dropUnusedParts() {
	isUsed := map[types.Hash]bool{}
	for _, entry := range w.loads {
		for _, hash := range getPartHashes(entry.manifest) {
			isUsed[hash] = isUsed[hash] || entry.check == nil || entry.check.Err == nil
		}
	}
	w.dropParts(func(hash types.Hash) bool { return !isUsed[hash] })
}

func (w *heightWork) dropParts(isDropped func(types.Hash) bool) {
	maps.DeleteFunc(w.parts, func(hash types.Hash, _ *part) bool { return isDropped(hash) })
	w.queue = slices.DeleteFunc(w.queue, func(entry *part) bool { return isDropped(entry.hash) })
}

// checkPreparedWork refuses the slices with hashes once the prepared ones exceed the work of a block. Execution cannot, because
// it waits for a withheld slice, and a prepared slice can take 15 times its bytes.
func (w *heightWork) checkPreparedWork(hashes iter.Seq[types.Hash]) error {
	var work types.Work
	for hash := range hashes {
		if held := w.parts[hash]; held != nil {
			work += held.work
		}
	}
	if limit := w.view.Parameters.MaxBlockWork; w.view.Protocol >= types.Protocol4 && work > limit {
		return fmt.Errorf("%w: its slices have at least the work %d, and %s is %d", chain.ErrInvalidBlock, work, types.MaxBlockWorkName, limit)
	}
	return nil
}

// dropOversizedStream ignores the rest of the round's stream if no valid block can have it.
func (w *heightWork) dropOversizedStream() {
	if w.checkPreparedWork(maps.Values(w.stream.hashes)) != nil {
		w.stream, w.isStreamIgnored = newStream(), true
		w.dropUnusedParts()
	}
}

// run is an execution with the slices that it has consumed.
type run struct {
	execution *chain.Execution
	slices    []*types.Slice
	err       error
}

// extendRun executes the slice with hash if it is ready, and reports whether it did. An invalid slice sets err.
func (a *Assembler) extendRun(work *heightWork, target *run, hash types.Hash) bool {
	entry := work.parts[hash]
	if entry == nil || !entry.isPrepared || target.err != nil {
		return false
	}
	if target.err = entry.err; target.err == nil {
		startTime := a.config.Loop.GetMonotonicTime()
		target.err = target.execution.AddPreparedSlice(entry.prepared)
		a.config.Mempool.HandleCheckTimes(0, a.config.Loop.GetMonotonicTime()-startTime)
	}
	if target.err == nil {
		target.slices = append(target.slices, entry.slice)
		for _, batch := range entry.slice.Batches {
			a.executedRowCount.Add(uint64(batch.GetRowCount()))
		}
	}
	return target.err == nil
}

// stream is the slices that the current round's proposer has sent ahead of its proposal.
type stream struct {
	hashes map[uint32]types.Hash
	run    *run
	// isClaimed says that a load has taken over the run.
	isClaimed bool
}

func newStream() *stream { return &stream{hashes: map[uint32]types.Hash{}} }

func (s *stream) addSlice(index uint32, hash types.Hash) {
	if _, isKnown := s.hashes[index]; !isKnown {
		s.hashes[index] = hash
	}
}

func (a *Assembler) advanceStream(work *heightWork) {
	current := work.stream
	if current.isClaimed || len(current.hashes) == 0 {
		return
	}
	if current.run == nil {
		current.run = &run{execution: a.config.State.BeginBlock()}
	}
	for {
		hash, isKnown := current.hashes[uint32(len(current.run.slices))]
		if !isKnown || !a.extendRun(work, current.run, hash) {
			return
		}
	}
}

// claimRun returns the stream's run if it has executed a prefix of hashes, and otherwise a new run.
func (a *Assembler) claimRun(work *heightWork, hashes []types.Hash) *run {
	current := work.stream
	if streamed := current.run; !current.isClaimed && streamed != nil && streamed.err == nil && len(streamed.slices) <= len(hashes) &&
		slices.EqualFunc(streamed.slices, hashes[:len(streamed.slices)], func(slice *types.Slice, hash types.Hash) bool { return slice.Hash == hash }) {
		current.isClaimed = true
		return streamed
	}
	current.isClaimed = current.isClaimed || current.run == nil
	return &run{execution: a.config.State.BeginBlock()}
}
