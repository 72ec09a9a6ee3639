package chain

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// head is the immutable part of the state between two blocks.
type head struct {
	view         *schedule.View
	directory    *ledger.Directory
	instructions *ledger.InstructionSet
	registry     *evidence.Registry
	history      historyAccumulator
	// parentContext is zero at height 1. Participation data signs its confirm statement.
	parentContext types.Context
	// recentHashes is empty before types.Protocol4.
	recentHashes  recentHashes
	remainderHash types.Hash
	stopPolicy    stopPolicy
}

// stopPolicy is a node's own setting, and no part of the replicated state.
type stopPolicy struct {
	isEnforced        bool
	completedUpgrades []string
}

// completeView derives the remaining fields of the view from the other parts of the state. The
// context then covers all of them.
func (h *head) completeView(roots ledger.Roots) {
	view, context := h.view, &h.view.Context
	view.Parameters, view.Excluded = h.directory.Parameters, h.directory.GetConvicted(view.Validators)
	view.Protocol = h.getProtocol()
	view.IsProtocol3Due = view.Protocol == types.Protocol2 && h.isAtStop(types.Protocol3Upgrade)
	view.IsProtocol4Due = view.Protocol == types.Protocol3 && h.directory.Stop.Height == view.GetHeight() && types.IsProtocol4Upgrade(h.directory.Stop.Upgrade)
	view.IsProtocol5Due = view.Protocol == types.Protocol4 && h.directory.Stop.Height == view.GetHeight() && types.IsProtocol5Upgrade(h.directory.Stop.Upgrade)
	view.IsStopped, view.Demoted = h.isStopped(), view.SelectDemoted()
	registryHash := h.registry.GetHash()
	remainder := codec.AppendBytes(h.parentContext.AppendTo(slices.Concat(roots.Remainder[:], registryHash[:])), view.Absent)
	if context.Version != types.ContextVersion1 {
		remainder = view.Reports.AppendTo(remainder)
		remainder = view.Penalties.AppendTo(remainder)
	}
	if context.Version >= types.ContextVersion4 {
		remainder = h.recentHashes.appendTo(remainder)
	}
	h.remainderHash = crypto.HashTagged("zuvaro/chain/v1", remainder)
	context.StateRoot = types.HashState(roots.Accounts, h.remainderHash)
	context.HistoryRoot = h.history.getRoot()
	context.ValidatorsHash, context.ParametersHash = view.Validators.GetHash(), view.Parameters.GetHash()
	if view.NextValidators != nil {
		context.NextValidatorsHash = view.NextValidators.GetHash()
	}
}

// getProtocol returns the version of the rules of the next block. At the stop that ends types.Protocol1, the context was
// confirmed under version 1 and keeps that version, so the rules change one height before the contexts do.
func (h *head) getProtocol() types.ProtocolVersion {
	if h.view.Context.Version == types.ContextVersion1 && !h.isAtStop(types.Protocol2Upgrade) && !h.isAtStop(types.Protocol3Upgrade) {
		return types.Protocol1
	}
	return max(types.Protocol2, h.directory.Protocol)
}

func (h *head) isAtStop(upgrade string) bool {
	return h.directory.Stop.Upgrade == upgrade && h.directory.Stop.Height == h.view.GetHeight()
}

func (h *head) listMissingUpgrades(height types.Height, completedUpgrades []string) (upgrades []string) {
	for _, stop := range h.directory.ListReachedStops(height) {
		if !types.IsProtocolUpgrade(stop.Upgrade) && !slices.Contains(completedUpgrades, stop.Upgrade) {
			upgrades = append(upgrades, stop.Upgrade)
		}
	}
	return upgrades
}

// isStopped also holds above a stop, because a snapshot can take a node past it.
func (h *head) isStopped() bool {
	return h.stopPolicy.isEnforced && len(h.listMissingUpgrades(h.view.GetHeight(), h.stopPolicy.completedUpgrades)) > 0
}

// withStopPolicy returns a copy of the head with policy.
func (h *head) withStopPolicy(policy stopPolicy) *head {
	copied, view := *h, h.view
	copied.stopPolicy = policy
	copied.view = &schedule.View{
		ChainID: view.ChainID, Protocol: view.Protocol, Context: view.Context, Parameters: view.Parameters, Validators: view.Validators,
		NextValidators: view.NextValidators, Reports: view.Reports, Absent: view.Absent, Excluded: view.Excluded, IsStopped: copied.isStopped(),
		Penalties: view.Penalties, Demoted: view.Demoted, IsProtocol3Due: view.IsProtocol3Due, IsProtocol4Due: view.IsProtocol4Due,
		IsProtocol5Due: view.IsProtocol5Due,
	}
	return &copied
}

// getSuccessor returns the head after block, whose batches gave update and whose evidence gave
// registry and offenses.
func (h *head) getSuccessor(block *types.Block, update *ledger.Update, registry *evidence.Registry, offenses []types.Offense) *head {
	next := h.deriveSuccessor(block, update.Directory, update.Results.GetRoot(), registry, offenses)
	next.instructions = update.Instructions
	next.completeView(update.GetRoots(next.directory))
	return next
}

// deriveSuccessor is getSuccessor before completeView.
func (h *head) deriveSuccessor(block *types.Block, directory *ledger.Directory, resultsRoot types.Hash, registry *evidence.Registry, offenses []types.Offense) *head {
	blockHash, height := block.Header.GetHash(), h.view.GetHeight()+1
	view := &schedule.View{
		ChainID: h.view.ChainID, Validators: h.view.Validators, NextValidators: h.view.NextValidators,
		Context: types.Context{Height: height, ParentHash: blockHash, ParentTime: block.Header.Payload.Time, ResultsRoot: resultsRoot},
	}
	if h.view.Protocol >= types.Protocol2 {
		view.Context.Version, view.Context.ValidatorsEpoch = types.ContextVersion2, h.view.Context.DeriveValidatorsEpoch(h.view.Parameters.EpochLength)
	}
	next := &head{
		view: view, directory: directory.Convict(offenses, h.view.Protocol), registry: registry,
		history: h.history.addBlock(blockHash), parentContext: h.view.Context, stopPolicy: h.stopPolicy,
	}
	length := h.view.Parameters.EpochLength
	switch epoch := length.GetEpoch(height); height {
	case length.GetFirstHeight(epoch):
		view.Validators, view.NextValidators = view.NextValidators, nil
	case length.GetCutoffHeight(epoch):
		next.directory, view.NextValidators = next.directory.FixNextValidators(
			view.Validators, length.GetLastHeight(epoch), registry.GetFirstUnexpiredHeight())
	}
	if h.view.IsProtocol3Due && block.Report.IsUpgradeMarker() {
		next.directory = next.directory.WithProtocol(types.Protocol3)
	}
	if h.view.IsProtocol4Due && block.Report.IsUpgradeMarker() {
		next.directory = next.directory.WithProtocol(types.Protocol4).WithoutOffenders(registry)
	}
	if h.view.IsProtocol5Due && block.Report.IsUpgradeMarker() {
		next.directory = next.directory.WithProtocol(types.Protocol5)
	}
	if next.directory.Protocol >= types.Protocol4 {
		view.Context.Version, next.recentHashes = types.ContextVersion4, h.recentHashes.addBlock(blockHash, h.view.Parameters.ReferenceWindow)
	}
	deriveAbsence(h.view, view, block)
	view.Penalties = h.view.GetPenaltiesAfter(block)
	return next
}
