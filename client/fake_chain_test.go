package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const fakeBlockInterval = 20 * time.Millisecond

var defaultGenesisPowers = []types.Power{3, 3, 2, 2}

type referenceKey struct {
	firm      types.FirmID
	reference string
}

// fakeChain orders batches as the real chain does. Like it, it remembers references only for the
// window, so a client that skips its check pays twice.
type fakeChain struct {
	mutex     sync.Mutex
	chain     *proofchain.Chain
	pool      []*types.Batch
	positions map[types.Hash]types.Position
	// uses holds every outcome that used a reference; a second one is a double payment.
	uses map[referenceKey][]types.Position
	// resolutions holds the end of each instruction that has one.
	resolutions map[referenceKey][]types.Position
	// watchedReferences has the first reference of each batch that a node was asked to watch.
	watchedReferences sync.Map
	// isStalled stops blocks, and isCensoring empties them.
	isStalled, isCensoring bool
	// isQueueFull is the answer to each row that would wait.
	isQueueFull bool
	// hasTooManyLookalikes, if set, makes each row of a block a duplicate without a first use if it returns true.
	hasTooManyLookalikes func(types.Height) bool
}

// newFakeChain returns a chain on which any two firms hold more than a third of the power, and no single one does.
func newFakeChain(t testing.TB, referenceWindow uint64) *fakeChain {
	return newWeightedChain(t, referenceWindow, defaultGenesisPowers, []types.Power{1, 1, 1, 1})
}

// newWeightedChain returns a chain whose firms have genesisPowers in the first epoch, and laterPowers afterwards.
func newWeightedChain(t testing.TB, referenceWindow uint64, genesisPowers, laterPowers []types.Power, overrides ...func(*types.Parameters)) *fakeChain {
	parameters := types.NewDefaultParameters()
	parameters.BlockIntervalMs, parameters.EpochLength, parameters.ReferenceWindow = uint64(fakeBlockInterval.Milliseconds()), 10, referenceWindow
	for _, override := range overrides {
		override(&parameters)
	}
	return startFakeChain(t, types.Protocol4, parameters, genesisPowers, laterPowers)
}

func startFakeChain(t testing.TB, protocol types.ProtocolVersion, parameters types.Parameters, genesisPowers, laterPowers []types.Power) *fakeChain {
	f := &fakeChain{chain: proofchain.NewWithProtocol(protocol, parameters, genesisPowers...), positions: map[types.Hash]types.Position{}, uses: map[referenceKey][]types.Position{}}
	f.chain.NextValidators = proofchain.NewValidatorSet(proofchain.FirmCount, laterPowers...)
	f.chain.KeepsSalts = true
	f.chain.AppendBlock()
	var producer sync.WaitGroup
	producer.Go(func() {
		for t.Context().Err() == nil {
			time.Sleep(parameters.GetBlockInterval())
			f.update(f.commitBlock)
		}
	})
	t.Cleanup(func() {
		producer.Wait()
		for key, positions := range f.uses {
			if len(positions) > 1 {
				t.Errorf("reference %v executed at %v", key, positions)
			}
		}
	})
	return f
}

func (f *fakeChain) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fakeChain) getHeight() (height types.Height) {
	f.update(func() { height = f.chain.GetHeight() })
	return height
}

func (f *fakeChain) getUseCount() (count int) {
	f.update(func() { count = len(f.uses) })
	return count
}

func (f *fakeChain) waitForBlocks(count types.Height) {
	for target := f.getHeight() + count; f.getHeight() < target; {
		time.Sleep(fakeBlockInterval)
	}
}

func (f *fakeChain) commitBlock() {
	if f.isStalled {
		return
	}
	var outcomes []types.Outcome
	height := f.chain.GetHeight() + 1
	for _, batch := range f.pool {
		if _, isIncluded := f.positions[batch.ID]; !isIncluded && !f.isCensoring && f.hasCheckedBlock(batch) && batch.IsInWindow(height, f.chain.Genesis.Parameters.ReferenceWindow) {
			f.positions[batch.ID] = types.Position{Height: height, Index: uint32(len(outcomes))}
			outcomes = append(outcomes, f.executeBatch(batch)...)
		}
	}
	f.pool = nil
	f.chain.AppendBlock(outcomes...)
}

// hasCheckedBlock requires version 2 exactly if the checked block is of protocol 4, which is stricter than the chain.
func (f *fakeChain) hasCheckedBlock(batch *types.Batch) bool {
	version, hash := f.chain.Genesis.GetContextVersion(), f.chain.ID
	if batch.CheckedHeight > f.chain.GetHeight() {
		return false
	} else if batch.CheckedHeight > 0 {
		header := &f.chain.Blocks[batch.CheckedHeight-1].Header
		version, hash = header.Context.Version, header.GetHash()
	}
	if version < types.ContextVersion4 {
		return !batch.HasCheckedHash()
	}
	return batch.CheckedHash == hash
}

func getLeaves(batch *types.Batch) (leaves []types.Outcome) {
	if batch.Kind == types.ActionBatch {
		summary := &types.ActionSummary{Reference: batch.ActionReference, Hash: crypto.HashBytes(batch.Action)}
		return []types.Outcome{{Kind: types.ActionOutcome, Firm: batch.Signers[0].Firm, Action: summary}}
	}
	for index, transfer := range batch.Transfers {
		leaves = append(leaves, types.Outcome{Kind: types.TransferOutcome, Firm: batch.GetRowFirm(index), Transfer: transfer})
		if batch.Kind == types.GroupBatch {
			leaves[index].GroupSize, leaves[index].GroupIndex = uint16(len(batch.Transfers)), uint16(index)
		}
	}
	return leaves
}

func getReferenceKey(leaf types.Outcome) referenceKey {
	return referenceKey{firm: leaf.Firm, reference: leaf.GetReference()}
}

// executeBatch settles every amount up to 1000.
func (f *fakeChain) executeBatch(batch *types.Batch) []types.Outcome {
	leaves, start := getLeaves(batch), f.positions[batch.ID]
	isInWindow := func(leaf types.Outcome) bool {
		uses := f.uses[getReferenceKey(leaf)]
		return len(uses) > 0 && uint64(start.Height-uses[len(uses)-1].Height) < f.chain.Genesis.Parameters.ReferenceWindow
	}
	isGroupRefused := batch.Kind == types.GroupBatch && slices.ContainsFunc(leaves, isInWindow)
	saltSeed := batch.GetRowSaltSeed()
	for index := range leaves {
		leaves[index].Salt = saltSeed.GetSalt(index)
		switch leaf := &leaves[index]; {
		case isInWindow(*leaf), f.hasTooManyLookalikes != nil && f.hasTooManyLookalikes(start.Height):
			leaf.Status = types.StatusDuplicateReference
		case isGroupRefused:
			leaf.Status = types.StatusGroupRefused
		case f.isQueueFull && leaf.Transfer.Options.GetFields().CanWait:
			leaf.Status = types.StatusQueueFull
		default:
			if leaf.Status = types.StatusSettled; leaf.Transfer.Amount > 1000 && leaf.Transfer.Options.GetFields().CanWait {
				leaf.Status = types.StatusWaiting
			} else if leaf.Transfer.Amount > 1000 {
				leaf.Status = types.StatusInsufficientFunds
			} else if action.ListPostedTransfers(&batch.BatchBody) != nil {
				leaf.Status = types.StatusPending
			}
			key := getReferenceKey(*leaf)
			f.uses[key] = append(f.uses[key], types.Position{Height: start.Height, Index: start.Index + uint32(index)})
		}
	}
	return leaves
}
