// Package assembly turns parts into validated, executed blocks, and a proposer's bundles into parts.
// Slices are verified and executed as they stream in, so little work is left when the proposal arrives.
package assembly

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// pullDelay is how long a streamed part may trail its proposal before it is pulled.
const pullDelay = 40 * time.Millisecond

// EvidenceSource is the evidence layer's part in building and judging blocks. It is thread-safe.
type EvidenceSource interface {
	SelectEvidence(view *schedule.View) []types.Evidence
	VerifyEvidence(view *schedule.View, list []types.Evidence) error
	IsEvidenceVerified(list []types.Evidence) bool
	CheckInclusion(view *schedule.View, list []types.Evidence) error
	HasOverdueEvidence(view *schedule.View) bool
}

// Config holds an assembler's dependencies. The callbacks run on Loop.
type Config struct {
	Loop eventloop.Loop
	// LookaheadLoop starts the checks of pooled bundles. The default is Loop.
	LookaheadLoop eventloop.Loop
	State         *chain.State
	Store         *store.Store
	Broadcast     *broadcast.Service
	Mempool       *mempool.Mempool
	Evidence      EvidenceSource
	Machine       limits.Machine
	// VerifyBundles is signatures.Verifier.VerifyBundles.
	VerifyBundles func([]*types.Bundle) (invalidIndexes []int)
	// OnChecking is told when the assembler starts and stops having slices to verify or execute.
	OnChecking func(isChecking bool)
	// OnChecked receives the verdict on a loaded block. block is nil if its parts do not decode.
	OnChecked func(header *types.Header, block *types.Block, check consensus.BlockCheck)
	// OnExecuted receives the result that Execute asked for.
	OnExecuted func(result *chain.Result)
}

// Assembler works on one height at a time. Its methods are thread-safe: they post to the loop.
type Assembler struct {
	config    Config
	work      *heightWork
	lookahead *lookahead
	// jobCount is the number of running background jobs that prepare slices.
	jobCount   int
	isChecking bool
	// receivedPayload is the payload hash of the last loaded block that had all its parts.
	receivedPayload  atomic.Pointer[types.Hash]
	executedRowCount atomic.Uint64
}

// heightWork is discarded at the next height.
type heightWork struct {
	// certifiedPayload is the payload hash of the block of LoadCertified.
	certifiedPayload types.Hash

	view   *schedule.View
	round  types.Round
	parts  map[types.Hash]*part
	stream *stream
	loads  []*load
	// queue holds the parts that wait to be prepared.
	queue []*part
	// isStreamIgnored is set after a lost round with overdue evidence. The next proposer may be a censor
	// too, so its slices wait for its proposal.
	isStreamIgnored bool
}

// New returns an assembler that needs SetView before any other call.
func New(config Config) *Assembler {
	a := &Assembler{config: config}
	a.lookahead = &lookahead{
		config: &a.config, loop: cmp.Or(config.LookaheadLoop, config.Loop),
		entries: map[types.Hash]*lookaheadEntry{}, mutedUntil: map[transport.PeerID]time.Duration{},
	}
	return a
}

// SetView moves to the height of view.
func (a *Assembler) SetView(view *schedule.View) {
	a.config.Loop.Post(func() { a.work = &heightWork{view: view, parts: map[types.Hash]*part{}, stream: newStream()} })
}

// postAtHeight runs task on the loop if height is still the current one.
func (a *Assembler) postAtHeight(height types.Height, task func(*heightWork)) {
	a.config.Loop.Post(func() {
		if a.work.view.GetHeight() == height {
			task(a.work)
			a.advanceWork()
		}
	})
}

// RequiresEvidence judges a proposal for view whose header names no evidence. Unlike HasOverdueEvidence,
// it counts a refusal in the evidence layer's metrics. It does not use the loop.
func (a *Assembler) RequiresEvidence(view *schedule.View) bool {
	return a.config.Evidence.CheckInclusion(view, nil) != nil
}

// HasAllParts reports whether the block with payloadHash is the last loaded one that lacked no part. It does not use the loop.
func (a *Assembler) HasAllParts(payloadHash types.Hash) bool {
	received := a.receivedPayload.Load()
	return received != nil && *received == payloadHash
}

// EnterRound abandons the stream of an earlier round, and forgets droppedBlocks.
func (a *Assembler) EnterRound(position consensus.Position, droppedBlocks []types.Hash) {
	a.postAtHeight(position.Height, func(work *heightWork) {
		if position.Round > work.round {
			// One proposer can withhold its parts, so a wait in vain counts only from the second round.
			if work.round > 0 {
				for _, entry := range work.loads {
					a.reportDataWait(entry)
				}
			}
			work.round, work.stream = position.Round, newStream()
			work.isStreamIgnored = a.config.Evidence.HasOverdueEvidence(work.view)
			work.loads = slices.DeleteFunc(work.loads, func(entry *load) bool { return slices.Contains(droppedBlocks, entry.payloadHash) })
			work.dropUnusedParts()
		}
	})
}

// HandlePart receives a part from the broadcast service.
func (a *Assembler) HandlePart(received broadcast.Part) {
	a.addPart(received, &part{hash: received.Hash, data: received.Data, bundles: received.Bundles})
}

// addPart keeps content, and starts to prepare it if origin places it in the current round's stream.
func (a *Assembler) addPart(origin broadcast.Part, content *part) {
	a.postAtHeight(origin.Height, func(work *heightWork) {
		if work.parts[content.hash] == nil {
			work.parts[content.hash] = content
		}
		if !origin.IsPulled && !work.isStreamIgnored && origin.Round == work.round && origin.Index < types.MaxBlockSlices {
			work.stream.addSlice(origin.Index, content.hash)
			work.queuePart(work.parts[content.hash])
		}
	})
}

// Load collects the parts of manifest, pulling missing ones from sources, and reports to OnChecked.
func (a *Assembler) Load(manifest *types.Manifest, sources []transport.PeerID, isStreamed bool) {
	a.postAtHeight(manifest.Header.Context.Height, func(work *heightWork) {
		missing := slices.DeleteFunc(getPartHashes(manifest), func(hash types.Hash) bool { return work.parts[hash] != nil })
		if known := work.findLoad(manifest.Header.Payload.GetHash()); len(missing) > 0 && (known == nil || known.check == nil) {
			var delay time.Duration
			if isStreamed {
				delay = pullDelay
			}
			a.config.Broadcast.Fetch(work.view.GetHeight(), missing, sources, delay)
		}
		a.startLoad(work, manifest)
	})
}

// LoadWhole is Load for a block that is already in memory, from the disk or from catch-up.
func (a *Assembler) LoadWhole(block *types.Block) {
	a.postAtHeight(block.GetHeight(), func(work *heightWork) {
		for _, slice := range block.Slices {
			if work.parts[slice.Hash] == nil {
				work.parts[slice.Hash] = &part{hash: slice.Hash, data: slice.Bytes, slice: slice}
			}
		}
		if root := block.Header.Payload.EvidenceRoot; !root.IsZero() {
			work.parts[root] = &part{hash: root, data: types.EncodeEvidenceList(block.Evidence)}
		}
		a.startLoad(work, block.GetManifest())
	})
}

// LoadCertified is LoadWhole for a block whose commit certificate catch-up has verified. An invalid signature in its
// evidence does not make it invalid, because the chain cannot be followed without it.
func (a *Assembler) LoadCertified(block *types.Block) {
	a.postAtHeight(block.GetHeight(), func(work *heightWork) { work.certifiedPayload = block.Header.Payload.GetHash() })
	a.LoadWhole(block)
}

// Execute computes the result of a block that was reported valid, for OnExecuted.
func (a *Assembler) Execute(height types.Height, payloadHash types.Hash) {
	a.postAtHeight(height, func(work *heightWork) {
		if entry := work.findLoad(payloadHash); entry != nil && entry.check != nil && entry.check.Err == nil {
			a.lookahead.isPaused.Store(true) // The commit waits for this result.
			defer a.lookahead.isPaused.Store(false)
			// A checked block fails only if its execution is stale, and then the height is over.
			if result, err := entry.run.execution.Finish(entry.block); err == nil {
				a.config.OnExecuted(result)
			}
		}
	})
}

func (a *Assembler) advanceWork() {
	a.advanceStream(a.work)
	for _, entry := range a.work.loads {
		a.advanceLoad(a.work, entry)
	}
	a.startJobs(a.work)
}

// GetExecutedRowCount returns the number of rows executed, in blocks that committed or not. It does not use the loop.
func (a *Assembler) GetExecutedRowCount() uint64 { return a.executedRowCount.Load() }
