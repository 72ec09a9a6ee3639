package node

import (
	"context"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// scopeCheckInterval is the time after which the index follows a change of the validators or the firms.
	scopeCheckInterval = 250 * time.Millisecond
	// maxIndexLagHeights exceeds the heights that an index loses in a crash.
	maxIndexLagHeights = 512
)

// findOwnValidator returns this node's entry and its set, or nils. A node on the roster thus builds its index
// before it enters the current set. A node that has left both, or is still at the genesis, may be in no set.
func (n *node) findOwnValidator() (*types.Validator, *types.ValidatorSet) {
	directory, view := n.replica.State.GetDirectory()
	for _, validators := range []*types.ValidatorSet{view.Validators, directory.Roster, n.home.Genesis.Validators} {
		if index, isFound := validators.FindNodeKey(n.home.NodeKey.GetPublicKey()); isFound {
			return validators.GetValidator(index), validators
		}
	}
	return nil, nil
}

func (n *node) getValidatorName() string {
	if validator, _ := n.findOwnValidator(); validator != nil {
		return validator.Name
	}
	return ""
}

// getIndexScope returns the scope under the current state, and the names in index.firms that this state does not know.
func (n *node) getIndexScope() (scope referencetable.Scope, unknownNames []string) {
	settings := &n.home.Config.Index
	scope = referencetable.Scope{AllFirms: settings.AllFirms, SkipsOwnFirm: settings.SkipOwnFirm, KeepsStoredFirms: n.home.ValidatorKey != nil}
	if validator, validators := n.findOwnValidator(); validator != nil {
		if firm, isFound := n.replica.State.FindFirm(validator.Firm); isFound {
			scope.Node = new(validators.GetIndexNode(validator, firm.ID))
		}
	}
	for _, name := range settings.Firms {
		if firm, isFound := n.replica.State.FindFirm(name); isFound {
			scope.ExtraFirms = append(scope.ExtraFirms, firm.ID)
		} else {
			unknownNames = append(unknownNames, name)
		}
	}
	return scope, unknownNames
}

// followIndexScope keeps the index and the predecessor's files in step with the state until ctx ends.
func (n *node) followIndexScope(ctx context.Context) {
	var appliedScope referencetable.Scope
	for wait.ForDelay(ctx, scopeCheckInterval) == nil {
		if scope, _ := n.getIndexScope(); !reflect.DeepEqual(scope, appliedScope) {
			appliedScope = scope
			n.index.SetScope(scope)
		}
		n.loadPredecessorFiles()
	}
}

// loadPredecessorFiles tries the file of each indexed firm once.
func (n *node) loadPredecessorFiles() {
	n.predecessorFiles.LoadFiles(n.home.Genesis, filepath.Dir(n.home.Config.GenesisFile), func(firm types.FirmID) bool {
		isNew := n.index.IndexesFirm(firm) && !slices.Contains(n.attemptedPredecessorFirms, firm)
		if isNew {
			n.attemptedPredecessorFirms = append(n.attemptedPredecessorFirms, firm)
		}
		return isNew
	}, n.logger)
}

// checkIndex fails while this node cannot check the references of its own firm, or without one, those of any indexed firm.
// Another firm that is newly assigned to a validator thus does not make it unready.
func (n *node) checkIndex() error {
	if firm, isIndexed := n.findOwnIndexedFirm(); isIndexed {
		return n.checkIndexCoverage(n.index.GetCoverage(firm))
	}
	return n.checkAllIndexes()
}

func (n *node) findOwnIndexedFirm() (firm types.FirmID, isIndexed bool) {
	scope, _ := n.getIndexScope()
	if scope.Node == nil {
		return 0, false
	}
	return scope.Node.Firm, n.index.IndexesFirm(scope.Node.Firm)
}

// checkAllIndexes fails while this node cannot check the references of an indexed firm.
func (n *node) checkAllIndexes() error { return n.checkIndexCoverage(n.index.GetLowestCoverage()) }

func (n *node) checkIndexCoverage(coveredHeight types.Height) error {
	if err := n.index.GetFailure(); err != nil {
		return fmt.Errorf("the index is closed: %w", err)
	}
	// The first heights of a new chain are no rebuild.
	height := n.replica.State.GetView().GetHeight() - 1
	isNewChain := n.startHeight == 0 && len(n.index.ListGaps()) == 0 && (height == 0 || n.replica.Store.GetRanges().Contains(1))
	if (coveredHeight == 0 && !isNewChain) || coveredHeight+maxIndexLagHeights < height {
		return fmt.Errorf("indexing: the index covers %d of %d heights", coveredHeight, height)
	}
	return nil
}
