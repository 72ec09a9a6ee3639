package replica

import (
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// skippedStopFileName marks a data directory that state sync has taken above the stop of an undeclared upgrade.
const skippedStopFileName = "SKIPPED_STOP"

// findUndeclaredUpgrade returns the upgrade whose stop is below the next height of state, unless it is completed.
func (r *Replica) findUndeclaredUpgrade(state *chain.State) (upgrade string, isFound bool) {
	directory, _ := state.GetDirectory()
	stop := directory.Stop
	return stop.Upgrade, stop.Height > 0 && state.GetView().GetHeight() > stop.Height && stop.Upgrade != types.Protocol2Upgrade &&
		!slices.Contains(r.config.CompletedUpgrades, stop.Upgrade)
}

// enforceStops sets the stop policy of the recovered state. A node that has already run above a stop keeps running without an
// entry in CompletedUpgrades. A validator without a signer record has not: its directory may be restored from an archive.
func (r *Replica) enforceStops(hasSignerRecord bool) error {
	hasSkippedStop, err := r.hasMarkerFile(skippedStopFileName)
	if err != nil {
		return err
	}
	switch upgrade, isUndeclared := r.findUndeclaredUpgrade(r.State); {
	case hasSkippedStop && !isUndeclared:
		err = vfs.RemoveIfExists(r.config.FS, filepath.Join(r.config.DataDirectory, skippedStopFileName))
	case isUndeclared && !hasSkippedStop && (hasSignerRecord || r.config.ValidatorKey == nil):
		r.config.Logger.Warn("this node has passed the stop of an upgrade that completed_upgrades lacks: add it, or the node stops after a loss of its disk", "upgrade", upgrade)
		r.config.CompletedUpgrades = append(slices.Clone(r.config.CompletedUpgrades), upgrade)
	}
	r.State.EnforceStops(r.config.CompletedUpgrades)
	return err
}

// markSkippedStop must precede the installation of snapshotState, so that no restart passes its stop.
func (r *Replica) markSkippedStop(snapshotState *chain.State) error {
	if _, isUndeclared := r.findUndeclaredUpgrade(snapshotState); !isUndeclared {
		return nil
	}
	return vfs.WriteFileAtomically(r.config.FS, filepath.Join(r.config.DataDirectory, skippedStopFileName), nil)
}
