package replica

import (
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
)

// skippedStopFileName marks a data directory that state sync has taken above the stop of an undeclared upgrade.
const skippedStopFileName = "SKIPPED_STOP"

// enforceStops sets the stop policy of the recovered state. A node that has already run above a stop keeps running without an
// entry in CompletedUpgrades. A validator without a signer record has not: its directory may be restored from an archive.
func (r *Replica) enforceStops(hasSignerRecord bool) error {
	hasSkippedStop, err := r.hasMarkerFile(skippedStopFileName)
	if err != nil {
		return err
	}
	upgrades := r.State.ListSkippedUpgrades(r.config.CompletedUpgrades)
	switch isUndeclared := len(upgrades) > 0; {
	case hasSkippedStop && !isUndeclared:
		err = vfs.RemoveIfExists(r.config.FS, filepath.Join(r.config.DataDirectory, skippedStopFileName))
	case isUndeclared && !hasSkippedStop && (hasSignerRecord || r.config.ValidatorKey == nil):
		r.config.Logger.Warn("this node has passed the stop of an upgrade that completed_upgrades lacks: add it, or the node stops after a loss of its disk", "upgrades", upgrades)
		r.config.CompletedUpgrades = slices.Concat(r.config.CompletedUpgrades, upgrades)
	}
	r.State.EnforceStops(r.config.CompletedUpgrades)
	return err
}

// markSkippedStop must precede the installation of snapshotState, so that no restart passes its stop.
func (r *Replica) markSkippedStop(snapshotState *chain.State) error {
	if len(snapshotState.ListSkippedUpgrades(r.config.CompletedUpgrades)) == 0 {
		return nil
	}
	return vfs.WriteFileAtomically(r.config.FS, filepath.Join(r.config.DataDirectory, skippedStopFileName), nil)
}
