package references

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// PredecessorFiles has an entry for each firm whose genesis entry names a reference file, or may omit one. It holds nil while
// this node lacks the file.
type PredecessorFiles map[types.FirmID]*atomic.Pointer[referencefile.File]

// NewPredecessorFiles returns the entries of genesis, without their files.
func NewPredecessorFiles(genesis *types.Genesis) PredecessorFiles {
	files := PredecessorFiles{}
	for id := range types.FirmID(len(genesis.Firms)) {
		if !genesis.Firms[id].UsedReferencesHash.IsZero() || referencefile.MayOmitFiles(genesis) {
			files[id] = new(atomic.Pointer[referencefile.File])
		}
	}
	return files
}

// LoadFiles reads from directory the missing files of the firms that isIndexed selects. An unusable file
// is logged, and this node then vouches for no reference of that firm. It may run during lookups.
func (f PredecessorFiles) LoadFiles(genesis *types.Genesis, directory string, isIndexed func(types.FirmID) bool, logger *slog.Logger) {
	for id, entry := range f {
		firm := &genesis.Firms[id]
		if entry.Load() != nil || (!isIndexed(id) && referencefile.HasFiles(genesis)) { // Otherwise the chain may need no files, and only a load shows that.
			continue
		}
		file, err := referencefile.LoadForNode(directory, genesis, firm)
		if err == nil {
			entry.Store(&file)
			err = file.CheckCoverage()
		}
		if err != nil {
			logger.Warn("cannot check the references of a firm; put its reference files beside the genesis file and restart", "firm", firm.Name, "error", err)
		}
	}
}

// ScrubFiles reads every loaded file at bytesPerSecond until ctx ends, and returns their damage.
func (f PredecessorFiles) ScrubFiles(ctx context.Context, bytesPerSecond int64) (damage error) {
	const stepBytes = 1 << 20
	for _, entry := range f {
		file := entry.Load()
		if file == nil {
			continue
		}
		for reader := file.NewReader(); ; {
			if _, err := io.CopyN(io.Discard, reader, stepBytes); err != nil || wait.ForDelay(ctx, ratelimit.GetCost(stepBytes, bytesPerSecond)) != nil {
				break
			}
		}
		damage = errors.Join(damage, file.CheckIntegrity())
	}
	return damage
}

// GetFile returns the file of firm or nil, and whether this node lacks that file or its lookalike file, or has found one damaged.
func (f PredecessorFiles) GetFile(firm types.FirmID) (file *referencefile.File, isMissing bool) {
	entry := f[firm]
	if entry == nil {
		return nil, false
	}
	file = entry.Load()
	return file, file == nil || file.CheckCoverage() != nil
}
