package replica

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
)

// missingUpgradeError replaces the text of cause, which would accuse a quorum that has merely upgraded.
type missingUpgradeError struct {
	cause    error
	upgrades []string
}

func (e missingUpgradeError) Error() string {
	return fmt.Sprintf("governance stopped the chain, and a quorum has resumed it; install the upgrades %q and list them in completed_upgrades", e.upgrades)
}

func (e missingUpgradeError) Unwrap() error { return e.cause }

// listSkippedUpgrades returns the undeclared upgrades whose stops the committed blocks of state have passed.
func (r *Replica) listSkippedUpgrades(state *chain.State) []string {
	return state.ListMissingUpgrades(state.GetView().GetHeight()-1, r.config.CompletedUpgrades)
}

// enforceStops sets the stop policy of the recovered state. A node that has already run above a stop keeps running without an
// entry in CompletedUpgrades. Earlier releases marked no restore, so a voter shows that by record, which may be nil. They kept
// no current record for any other node, which shows it by its evidence directory and by a tip that it has executed itself.
func (r *Replica) enforceStops(record *consensus.VotingState) error {
	hasSkippedStop, err := r.hasMarkerFile(store.SkippedStopFileName)
	if err != nil {
		return err
	}
	hasRunAbove, err := r.hasMarkerFile(evidenceDirectoryName)
	if err != nil {
		return err
	}
	upgrades := r.listSkippedUpgrades(r.State)
	if _, isInSet := r.State.GetView().Validators.FindNodeKey(r.config.NodeKey.GetPublicKey()); isInSet && r.config.ValidatorKey != nil {
		hasRunAbove = record != nil && slices.Equal(upgrades, r.State.ListMissingUpgrades(max(record.Position.Height, 1)-1, r.config.CompletedUpgrades))
	} else if len(upgrades) > 0 && r.Store.IsTipImported() {
		hasRunAbove = false
	}
	switch isUndeclared := len(upgrades) > 0; {
	case hasSkippedStop && !isUndeclared:
		err = vfs.RemoveIfExists(r.config.FS, filepath.Join(r.config.DataDirectory, store.SkippedStopFileName))
	case isUndeclared && !hasSkippedStop && !hasRunAbove:
		err = r.markSkippedStop(r.State) // The start advances the record.
	case isUndeclared && !hasSkippedStop:
		r.config.Logger.Warn("this node has passed the stop of an upgrade that completed_upgrades lacks: add it, or the node stops after a loss of its disk", "upgrades", upgrades)
		r.config.CompletedUpgrades = slices.Concat(r.config.CompletedUpgrades, upgrades)
	}
	r.State.EnforceStops(r.config.CompletedUpgrades)
	return err
}

// markSkippedStop must precede the use of a state that this node has not run to, so that no restart passes its stop.
func (r *Replica) markSkippedStop(state *chain.State) error {
	if len(r.listSkippedUpgrades(state)) == 0 {
		return nil
	}
	return r.Store.MarkSkippedStop()
}
