package founding

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// LookalikeCollector writes the lookalike files of a successor chain from the blocks of its predecessors. A successor
// keeps the number of every firm.
type LookalikeCollector struct {
	genesis   *types.Genesis
	directory string
	// builders has the firms whose reference file needs a lookalike file.
	builders          map[types.FirmID]*referencefile.LookalikesBuilder
	spillFile         *os.File
	unspilledUseCount int
}

// NewLookalikeCollector reads those reference files of genesis that are in directory. The caller must close the collector.
func NewLookalikeCollector(genesis *types.Genesis, directory string) (c *LookalikeCollector, err error) {
	c = &LookalikeCollector{genesis: genesis, directory: directory, builders: map[types.FirmID]*referencefile.LookalikesBuilder{}}
	for firm := range types.FirmID(len(genesis.Firms)) {
		file, err := referencefile.LoadWithoutLookalikes(directory, &genesis.Firms[firm])
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		if file.CheckCoverage() != nil {
			c.builders[firm] = referencefile.NewLookalikesBuilder(file)
		}
	}
	if len(c.builders) == 0 {
		return nil, fmt.Errorf("%s has no reference file of this genesis that needs a lookalike file", directory)
	}
	c.spillFile, err = os.CreateTemp(directory, "lookalikes-*"+vfs.TemporarySuffix)
	return c, err
}

// Close removes the temporary file.
func (c *LookalikeCollector) Close() error {
	return errors.Join(c.spillFile.Close(), os.Remove(c.spillFile.Name()))
}

// AddPredecessor reads every block of node.
func (c *LookalikeCollector) AddPredecessor(ctx context.Context, node *StoppedNode) error {
	for height := types.Height(1); height <= node.log.GetTip(); height++ {
		if err := errors.Join(ctx.Err(), c.addBlock(node, height), c.spillIfFull()); err != nil {
			return fmt.Errorf("read the references of height %d: %w", height, err)
		}
	}
	return nil
}

func (c *LookalikeCollector) addBlock(node *StoppedNode, height types.Height) error {
	committed, err := node.log.GetFullHistory().ReadCommitted(height)
	if err != nil {
		return err
	}
	results, err := ledger.DecodeResults(committed.Block, committed.Results)
	if err != nil {
		return err
	}
	for _, outcome := range results.GetOutcomes() {
		if outcome.Status.UsesReference() {
			c.addUse(outcome.Firm, outcome.GetReferenceQuery())
		}
	}
	for _, row := range results.GetPendingRows() {
		c.addUse(row.Firm, row.GetReferenceQuery())
	}
	return nil
}

func (c *LookalikeCollector) addUse(firm types.FirmID, query types.ReferenceQuery) {
	if builder := c.builders[firm]; builder != nil {
		builder.Add(query)
		c.unspilledUseCount++
	}
}

func (c *LookalikeCollector) spillIfFull() (err error) {
	if c.unspilledUseCount >= maxUnspilledUseCount {
		c.unspilledUseCount = 0
		for _, builder := range c.builders {
			err = errors.Join(err, builder.Spill(c.spillFile))
		}
	}
	return err
}

// WriteFiles writes the lookalike files beside the reference files, and describes each on output. Unless allowsMissing is
// set, it fails at a reference file with an entry that no predecessor has explained.
func (c *LookalikeCollector) WriteFiles(output io.Writer, allowsMissing bool) error {
	for id := range types.FirmID(len(c.genesis.Firms)) {
		firm, builder := &c.genesis.Firms[id], c.builders[id]
		if builder == nil {
			continue
		}
		missingCount := builder.CountMissingEntries()
		if missingCount > 0 && !allowsMissing {
			return fmt.Errorf("%d entries of %s are in no block that was read; give --home for each earlier chain, "+
				"with a node that has reached the exported height", missingCount, referencefile.GetName(firm.Name))
		}
		path := filepath.Join(c.directory, referencefile.GetLookalikesName(firm.Name))
		if err := vfs.WriteAtomically(vfs.OS{}, path, func(writer io.Writer) error { return builder.Write(writer, firm) }); err != nil {
			return err
		}
		fmt.Fprintf(output, "Wrote %s. Missing entries: %d\n", path, missingCount)
	}
	return nil
}
