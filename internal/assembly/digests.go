package assembly

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// batchPullDelay is how long a batch may trail its digest before it is pulled from the proposer.
const batchPullDelay = 30 * time.Millisecond

// digestList is a streamed slice whose batches are not all in the mempool yet. If it never resolves to
// sliceHash, Load pulls the whole slice.
type digestList struct {
	sliceHash types.Hash
	batchIDs  []types.Hash
}

// encodeDigestList returns the hash of slice followed by the ID of each batch.
func encodeDigestList(slice *types.Slice) []byte {
	data := append(make([]byte, 0, (1+len(slice.Batches))*crypto.HashSize), slice.Hash[:]...)
	for _, batch := range slice.Batches {
		data = append(data, batch.ID[:]...)
	}
	return data
}

func (a *Assembler) addDigestList(work *heightWork, received broadcast.Part) {
	if work.isStreamIgnored || received.Round != work.round || len(received.Data) < 2*crypto.HashSize || len(received.Data)%crypto.HashSize != 0 {
		return
	}
	list := &digestList{sliceHash: types.Hash(received.Data)}
	for id := range slices.Chunk(received.Data[crypto.HashSize:], crypto.HashSize) {
		list.batchIDs = append(list.batchIDs, types.Hash(id))
	}
	work.stream.addSlice(received.Index, list.sliceHash)
	if len(a.resolveDigestList(work, list)) == 0 {
		return
	}
	work.digestLists = append(work.digestLists, list)
	proposer := work.view.Validators.GetValidator(work.view.GetProposer(received.Round)).NodeKey
	a.config.Loop.PostAfter(batchPullDelay, func() {
		if a.work != work || !slices.Contains(work.digestLists, list) {
			return
		}
		if _, missingIDs := a.config.Mempool.FindBatches(list.batchIDs, nil); len(missingIDs) > 0 {
			a.config.Mempool.PullBatches(proposer, received.Height, missingIDs)
		}
	})
}

// resolveDigestList builds the slice of list from the mempool, or returns the IDs of the missing batches.
func (a *Assembler) resolveDigestList(work *heightWork, list *digestList) (missingIDs []types.Hash) {
	if work.parts[list.sliceHash] == nil {
		batches, missingIDs := a.config.Mempool.FindBatches(list.batchIDs, a.retryDigestLists)
		if len(missingIDs) > 0 {
			return missingIDs
		}
		byteCount := 0
		for _, batch := range batches {
			byteCount += len(batch.Bytes)
		}
		if byteCount > types.MaxSliceBytes {
			return nil
		}
		slice := types.NewSlice(batches)
		if slice.Hash != list.sliceHash || len(slice.Bytes) > types.MaxSliceBytes {
			return nil
		}
		work.parts[slice.Hash] = &part{hash: slice.Hash, data: slice.Bytes, slice: slice, isVerified: true}
		a.config.Broadcast.Retain(work.view.GetHeight(), slice.Hash, slice.Bytes)
	}
	work.queuePart(work.parts[list.sliceHash])
	return nil
}

func (a *Assembler) retryDigestLists() {
	a.config.Loop.Post(func() {
		work := a.work
		work.digestLists = slices.DeleteFunc(work.digestLists, func(list *digestList) bool { return len(a.resolveDigestList(work, list)) == 0 })
		a.advanceWork()
	})
}
