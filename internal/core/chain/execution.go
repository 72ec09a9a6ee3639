package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Errors of an Execution.
var (
	// ErrInvalidBlock is the cause of every broken validity rule.
	ErrInvalidBlock = errors.New("invalid block")
	// ErrStaleExecution means that the state has changed since BeginBlock.
	ErrStaleExecution = errors.New("execution is stale")
	// ErrSliceMismatch means that the added slices are not those of the block, or that a slice was
	// added after Finish. It says nothing about the block.
	ErrSliceMismatch = errors.New("executed slices are not those of the block")
)

// Execution speculatively executes one sequence of slices. It never modifies the State, and it is
// safe for concurrent use.
type Execution struct {
	state  *State
	parent *head

	mutex   sync.Mutex
	batches *ledger.Execution
	// instructions are those after the added slices.
	instructions *ledger.InstructionSet
	// update is for a block with updateTime. That matters only if instructions has an open one.
	update         *ledger.Update
	updateTime     types.Time
	sliceHashes    []types.Hash
	byteCount      uint64
	signatureCount uint64
	work           types.Work
	// budget replaces work before types.Protocol4.
	budget *types.BlockBudget
	// checked is the last block that passed the checks.
	checked *checkedBlock
}

type checkedBlock struct {
	header   types.Header
	registry *evidence.Registry
	offenses []types.Offense
	// isEvidenceVerified says that registry and offenses are those of evidence.Registry.ApplyVerified.
	isEvidenceVerified bool
}

// Result is a valid block with its effects, ready for State.Commit.
type Result struct {
	Block *types.Block
	// View is the view under which Block was decided, and NextView the one that follows it.
	View, NextView *schedule.View
	Results        *ledger.Results
	// Offenses are the identities that Block commits, fork reports included.
	Offenses []types.Offense
	// Registry and Directory are those after Block.
	Registry  *evidence.Registry
	Directory *ledger.Directory

	parent, next *head
	update       *ledger.Update
}

// BeginBlock starts an execution for the next height. Several may be open at once.
func (s *State) BeginBlock() *Execution {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	parent := s.head.Load()
	return &Execution{
		state: s, parent: parent, instructions: parent.instructions, budget: types.NewBlockBudget(&parent.view.Parameters),
		batches: s.ledger.Begin(parent.view, parent.registry, s.scheme),
	}
}

// ExecuteBlock runs BeginBlock, AddSlice for each slice of block, and Finish.
func (s *State) ExecuteBlock(block *types.Block) (*Result, error) {
	execution := s.BeginBlock()
	for _, slice := range block.Slices {
		if err := execution.AddSlice(slice); err != nil {
			return nil, err
		}
	}
	return execution.Finish(block)
}

// GetView returns the view of the height that the execution is for.
func (e *Execution) GetView() *schedule.View { return e.parent.view }

// readLedger runs read while the ledger is still the one that the execution began on.
func (e *Execution) readLedger(read func()) error {
	e.state.mutex.RLock()
	defer e.state.mutex.RUnlock()
	if e.state.head.Load() != e.parent {
		return ErrStaleExecution
	}
	read()
	return nil
}

// PreparedSlice is a slice with the part of its execution that depends on no state.
type PreparedSlice struct {
	slice *types.Slice
	// preparation is nil once an execution has consumed it.
	preparation *ledger.Preparation
}

// PrepareSlice prepares slice for the block of view. Unlike AddSlice, its calls run in parallel. prepared is as for
// ledger.JoinPreparations.
func PrepareSlice(view *schedule.View, slice *types.Slice, prepared ...ledger.PreparedBundle) *PreparedSlice {
	return &PreparedSlice{slice: slice, preparation: ledger.JoinPreparations(view.Protocol, slice, prepared)}
}

// AddSlice executes the next slice. It checks no signature. After an error nothing has changed.
func (e *Execution) AddSlice(slice *types.Slice) error {
	return e.AddPreparedSlice(&PreparedSlice{slice: slice})
}

// AddPreparedSlice is AddSlice. Several executions may take prepared, but not concurrently; all but the first prepare it again.
func (e *Execution) AddPreparedSlice(prepared *PreparedSlice) error {
	slice := prepared.slice
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.update != nil {
		return fmt.Errorf("%w: the execution is finished", ErrSliceMismatch)
	}
	if e.state.head.Load() != e.parent {
		return ErrStaleExecution
	}
	parameters := &e.parent.view.Parameters
	byteCount, signatureCount := e.byteCount+uint64(len(slice.Bytes)), e.signatureCount+uint64(slice.GetSignatureCount())
	if len(e.sliceHashes) == types.MaxBlockSlices || byteCount > parameters.MaxBlockBytes || signatureCount > parameters.MaxBlockSignatures {
		return fmt.Errorf("%w: %d slices, %d bytes or %d signatures exceed the limits %d, %d and %d", ErrInvalidBlock,
			len(e.sliceHashes)+1, byteCount, signatureCount, types.MaxBlockSlices, parameters.MaxBlockBytes, parameters.MaxBlockSignatures)
	}
	var batchErr error
	if err := e.readLedger(func() { batchErr = e.checkBatches(slice) }); err != nil || batchErr != nil {
		return cmp.Or(err, batchErr)
	}
	if err := e.chargeWork(slice); err != nil {
		return fmt.Errorf("%w: slice %d %w", ErrInvalidBlock, len(e.sliceHashes), err)
	}
	preparation := prepared.preparation
	if prepared.preparation = nil; preparation == nil {
		preparation = ledger.Prepare(e.parent.view.Protocol, slice.Batches)
	}
	return e.readLedger(func() {
		e.batches.ExecutePrepared(preparation)
		e.instructions = e.batches.GetInstructions()
		e.sliceHashes, e.byteCount, e.signatureCount = append(e.sliceHashes, slice.Hash), byteCount, signatureCount
	})
}

func (e *Execution) checkBatches(slice *types.Slice) error {
	for _, batch := range slice.Batches {
		if err := e.state.checkValidity(batch); err != nil {
			return fmt.Errorf("%w: batch %s: %w", ErrInvalidBlock, batch.ID, err)
		}
	}
	return nil
}

// chargeWork counts slice toward the limits of its protocol, or returns an error and counts nothing.
func (e *Execution) chargeWork(slice *types.Slice) error {
	switch view := e.parent.view; {
	case view.Protocol >= types.Protocol4:
		work := e.work + slice.GetWork()
		if work > view.Parameters.MaxBlockWork {
			return fmt.Errorf("brings the work to %d, and %s is %d", work, types.MaxBlockWorkName, view.Parameters.MaxBlockWork)
		}
		e.work = work
	case slices.ContainsFunc(slice.Bundles, func(bundle *types.Bundle) bool { return !bundle.IsLegacy() }):
		return fmt.Errorf("has a bundle, which protocol %d lacks", view.Protocol)
	case view.Protocol != types.Protocol1 && !e.budget.TryAdd(slice.Batches...):
		return fmt.Errorf("exceeds the limit of %d rows, or of %d rows for one firm", e.budget.MaxRows, e.budget.MaxFirmRows)
	}
	return nil
}

// CheckBlock checks every validity rule of block, all of whose slices were added, except batch and
// evidence signatures. It costs one pairing check, which Finish does not repeat. A block that passes
// cannot fail Finish, so a validator may prevote while Finish runs.
func (e *Execution) CheckBlock(block *types.Block) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.checkBlock(block)
}

func (e *Execution) checkBlock(block *types.Block) error {
	if e.state.head.Load() != e.parent {
		return ErrStaleExecution
	}
	if block.Header.Payload.TransactionRoot != types.HashSliceList(e.sliceHashes) {
		return fmt.Errorf("%w: %d were added, and the block has %d", ErrSliceMismatch, len(e.sliceHashes), len(block.Slices))
	}
	if e.checked != nil && e.checked.header == block.Header {
		return nil
	}
	if err := e.checkHeader(&block.Header); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	if e.parent.view.IsProtocol4Due && block.Report.IsUpgradeMarker() && len(block.Slices) > 0 {
		return fmt.Errorf("%w: it has the marker of protocol 4 and %d slices, expected none", ErrInvalidBlock, len(block.Slices))
	}
	if err := e.checkDeadlines(block); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	if err := e.checkParticipation(block.Participation); err != nil {
		return fmt.Errorf("%w: participation data: %w", ErrInvalidBlock, err)
	}
	if err := checkScheduleReport(e.parent.view, e.state.scheme, block.Report); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	registry, offenses, err := e.parent.registry.Apply(e.parent.view, block.Evidence)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	e.checked = &checkedBlock{header: block.Header, registry: registry, offenses: offenses}
	return nil
}

// MarkEvidenceVerified spares Finish the signature checks of the evidence of block, which has passed CheckBlock. The caller has
// verified every entry under the validator sets of this state.
func (e *Execution) MarkEvidenceVerified(block *types.Block) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.checked != nil && e.checked.header == block.Header {
		e.checked.isEvidenceVerified = true
	}
}

// verifyEvidence removes the effects of the invalid entries of block from e.checked.
func (e *Execution) verifyEvidence(block *types.Block) error {
	if e.checked.isEvidenceVerified || len(block.Evidence) == 0 {
		return nil
	}
	registry, offenses, err := e.parent.registry.ApplyVerified(e.parent.view, block.Evidence, e.state.scheme)
	if err == nil {
		e.checked = &checkedBlock{header: block.Header, registry: registry, offenses: offenses, isEvidenceVerified: true}
	}
	return err
}

func (e *Execution) checkHeader(header *types.Header) error {
	switch view, payload := e.parent.view, &header.Payload; {
	case header.Context != view.Context:
		return fmt.Errorf("context %s of height %d is not this chain's context %s of height %d",
			header.Context.GetHash(), header.Context.Height, view.Context.GetHash(), view.GetHeight())
	case view.IsStopped:
		return fmt.Errorf("governance stopped the chain before height %d; install the upgrades %q and list them in completed_upgrades",
			view.GetHeight(), e.parent.listMissingUpgrades(view.GetHeight(), e.parent.stopPolicy.completedUpgrades))
	case payload.Time <= view.Context.ParentTime || payload.Time > types.MaxExactInteger:
		return fmt.Errorf("time %d is not above the parent's time %d, or exceeds 2^53-1", payload.Time, view.Context.ParentTime)
	case int(payload.Proposer) >= view.Validators.GetCount():
		return fmt.Errorf("proposer %d is not among the %d validators", payload.Proposer, view.Validators.GetCount())
	}
	return nil
}

// checkDeadlines ensures that no action or row takes effect in a block whose time has reached its deadline. Execution compares
// only the parent's time. The post of a group stands for its approvals in the same block.
func (e *Execution) checkDeadlines(block *types.Block) error {
	view, blockTime := e.parent.view, block.Header.Payload.Time
	if view.Protocol < types.Protocol3 {
		return nil
	}
	if deadline := e.parent.getDeadlineFinder().FindSlicesDeadline(block.Slices); deadline != 0 && deadline <= blockTime {
		return fmt.Errorf("time is %d, expected less than the deadline %d of one of its actions or rows", blockTime, deadline)
	}
	return nil
}

func (e *Execution) checkParticipation(participation *types.Aggregate) error {
	if participation == nil {
		return nil
	}
	view := e.parent.view
	if view.Parameters.EpochLength.IsFirstHeight(view.GetHeight()) {
		return fmt.Errorf("height %d is the first of its epoch", view.GetHeight())
	}
	confirm := types.SignedStatement{Statement: e.parent.parentContext.GetConfirmStatement(&view.Context), Aggregate: *participation}
	return confirm.VerifyQuorum(e.state.scheme, view.ChainID, view.Validators)
}

// Finish runs CheckBlock, the signature checks of the evidence and the closing step, and computes the Merkle roots. It may be called again, with any block that
// has the same slices.
func (e *Execution) Finish(block *types.Block) (*Result, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.checkBlock(block); err != nil {
		return nil, err
	}
	if err := e.verifyEvidence(block); err != nil {
		return nil, err
	}
	var next *head
	err := e.readLedger(func() {
		blockTime := block.Header.Payload.Time
		if e.update != nil && blockTime != e.updateTime && e.instructions.HasOpenInstructions() {
			e.batches = e.state.ledger.Begin(e.parent.view, e.parent.registry, e.state.scheme)
			for _, slice := range block.Slices {
				e.batches.ExecutePrepared(ledger.Prepare(e.parent.view.Protocol, slice.Batches))
			}
		}
		if e.batches != nil {
			e.update, e.updateTime, e.batches = e.batches.Finish(blockTime), blockTime, nil
		}
		next = e.parent.getSuccessor(block, e.update, e.checked.registry, e.checked.offenses)
	})
	if err != nil {
		return nil, err
	}
	return &Result{
		Block: block, View: e.parent.view, NextView: next.view, Results: e.update.Results, Offenses: e.checked.offenses,
		Registry: next.registry, Directory: next.directory, parent: e.parent, next: next, update: e.update,
	}, nil
}
