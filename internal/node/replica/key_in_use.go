package replica

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
)

// KeyInUseFileName marks a data directory whose validator has halted with consensus.ErrKeyInUse. A supervisor
// restarts the node within seconds, and its new fence would let it sign beside the other process again.
const KeyInUseFileName = "KEY_IN_USE"

// storeHaltIfKeyInUse returns cause, with any error of storing it.
func (r *Replica) storeHaltIfKeyInUse(cause error) error {
	if !errors.Is(cause, consensus.ErrKeyInUse) {
		return cause
	}
	return errors.Join(cause, vfs.WriteFileAtomically(r.config.FS, filepath.Join(r.config.DataDirectory, KeyInUseFileName), []byte(cause.Error()+"\n")))
}

// checkStoredHalt refuses the start of a validator until its operator has removed KeyInUseFileName.
func (r *Replica) checkStoredHalt() error {
	isHalted, err := r.hasMarkerFile(KeyInUseFileName)
	if isHalted && r.config.ValidatorKey != nil {
		return fmt.Errorf("this validator has halted because %w: make sure that no other copy of the key can run, then delete %s",
			consensus.ErrKeyInUse, filepath.Join(r.config.DataDirectory, KeyInUseFileName))
	}
	return err
}

func (r *Replica) hasMarkerFile(name string) (bool, error) {
	names, err := r.config.FS.ListDirectory(r.config.DataDirectory)
	return slices.Contains(names, name), err
}
