package founding

import (
	"context"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// CollectReferences returns the reference file of each firm that used a reference in heights, from the data
// directory of a stopped node. If heights starts at 1 and this chain is itself a successor, the files in
// earlierDirectory are included.
func CollectReferences(ctx context.Context, settings *config.Config, heights store.Range, earlierDirectory string,
) (files map[types.FirmID][]byte, err error) {
	builders := referenceBuilders{}
	if heights.First == 1 {
		if err := builders.addEarlierFiles(settings.GenesisFile, earlierDirectory); err != nil {
			return nil, err
		}
	}
	log, err := store.Open(vfs.OS{}, settings.DataDirectory, store.Options{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	for height := heights.First; height <= heights.Last; height++ {
		if err := errors.Join(ctx.Err(), builders.addHeight(log, height)); err != nil {
			return nil, fmt.Errorf("read the references of height %d: %w", height, err)
		}
	}
	files = map[types.FirmID][]byte{}
	for firm, builder := range builders {
		if file := builder.Encode(); file != nil {
			files[firm] = file
		}
		delete(builders, firm)
	}
	return files, nil
}

type referenceBuilders map[types.FirmID]*referencefile.Builder

func (b referenceBuilders) getBuilder(firm types.FirmID) *referencefile.Builder {
	if b[firm] == nil {
		b[firm] = new(referencefile.Builder)
	}
	return b[firm]
}

func (b referenceBuilders) addEarlierFiles(genesisPath, directory string) error {
	genesis, err := config.ReadGenesis(genesisPath)
	if err != nil {
		return err
	}
	for index := range genesis.Firms {
		data, err := referencefile.Read(directory, &genesis.Firms[index])
		if err != nil {
			return err
		}
		file, err := referencefile.Decode(data, &genesis.Firms[index])
		if err != nil {
			return err
		}
		b.getBuilder(types.FirmID(index)).AddFile(file)
	}
	return nil
}

func (b referenceBuilders) addHeight(log *store.Store, height types.Height) error {
	committed, err := log.ReadCommitted(height)
	if err != nil {
		return err
	}
	results, err := ledger.DecodeResults(committed.Block, committed.Results)
	if err != nil {
		return err
	}
	for index, outcome := range results.GetOutcomes() {
		if reference := outcome.GetReference(); outcome.Status.UsesReference() && reference != "" {
			b.getBuilder(outcome.Firm).Add(outcome.GetReferenceQuery(), referencefile.Use{Position: types.Position{Height: height, Index: uint32(index)}, Status: outcome.GetReportedStatus()})
		}
	}
	for index, outcome := range results.GetResolutions() {
		b.getBuilder(outcome.Firm).AddResolution(outcome.GetReference(), referencefile.Use{Position: types.Position{Height: height, Index: uint32(index)}, Status: outcome.Status})
	}
	return nil
}
