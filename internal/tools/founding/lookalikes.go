package founding

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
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
	// hasFirstChain is set if the exported block of every earlier chain was found.
	hasFirstChain bool
	// predecessorNodes has the nodes of each earlier chain whose exported block was found.
	predecessorNodes []*StoppedNode
}

// NewLookalikeCollector reads those reference files of genesis that are in directory. The caller must close the collector.
func NewLookalikeCollector(genesis *types.Genesis, directory string) (c *LookalikeCollector, err error) {
	c = &LookalikeCollector{genesis: genesis, directory: directory, builders: map[types.FirmID]*referencefile.LookalikesBuilder{}}
	for firm := range types.FirmID(len(genesis.Firms)) {
		file, err := referencefile.LoadWithoutLookalikes(directory, genesis, &genesis.Firms[firm])
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		if file.AcceptsLookalikes() {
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

// AddPredecessors reads every block of nodes. accountsPath is the successor's accounts file, which tells the exported
// branch. It may be absent unless the export omitted references.
func (c *LookalikeCollector) AddPredecessors(ctx context.Context, nodes []*StoppedNode, accountsPath string) error {
	successor, isPredecessorChain := c.genesis, map[types.Hash]bool{}
	newestFirst := slices.SortedStableFunc(slices.Values(nodes), func(left, right *StoppedNode) int { return cmp.Compare(right.genesis.Time, left.genesis.Time) })
	for _, node := range newestFirst {
		exportHeight, hasOmittedUse, err := c.addExportedUses(ctx, node, successor.Time)
		isPredecessor := exportHeight > 0
		if _, statErr := os.Stat(accountsPath); err == nil && isPredecessor && (hasOmittedUse || statErr == nil) {
			isPredecessor, err = c.addOmittedUses(ctx, node, exportHeight, successor, accountsPath)
		}
		if err != nil {
			return err
		}
		if isPredecessor {
			successor, accountsPath, c.hasFirstChain = node.genesis, node.settings.AccountsFile, isFirstChain(node, successor)
			isPredecessorChain[node.genesis.GetChainID()] = true
		}
	}
	c.predecessorNodes = slices.DeleteFunc(newestFirst, func(node *StoppedNode) bool { return !isPredecessorChain[node.genesis.GetChainID()] })
	return nil
}

// isFirstChain reports whether nothing shows that the chain of node, the predecessor of successor, has a predecessor too.
// Only an earlier release's successor can lack every reference file, and this release's export of a first chain needs no lookalike files.
func isFirstChain(node *StoppedNode, successor *types.Genesis) bool {
	if referencefile.HasFiles(node.genesis) || (referencefile.MayOmitFiles(node.genesis) && !referencefile.MayOmitFiles(successor)) {
		return false
	}
	return !slices.ContainsFunc(node.genesis.Firms, func(firm types.GenesisFirm) bool {
		file, err := referencefile.Load(node.getGenesisDirectory(), node.genesis, &firm)
		return err == nil && file.HasLookalikes()
	})
}

// addExportedUses adds the uses whose references the files have. An export gives the successor the time of the exported
// block, so exportHeight is that of the block with exportTime, or 0. hasOmittedUse is about the blocks up to it.
func (c *LookalikeCollector) addExportedUses(ctx context.Context, node *StoppedNode, exportTime types.Time,
) (exportHeight types.Height, hasOmittedUse bool, err error) {
	for height := types.Height(1); height <= node.log.GetTip(); height++ {
		blockTime, isOmitted, err := c.addBlock(node, height)
		if err := errors.Join(ctx.Err(), err, c.spillIfFull()); err != nil {
			return 0, false, fmt.Errorf("read the references of height %d: %w", height, err)
		}
		if hasOmittedUse = hasOmittedUse || (isOmitted && blockTime <= exportTime); blockTime == exportTime {
			exportHeight = height
		}
	}
	return exportHeight, hasOmittedUse, nil
}

// addOmittedUses adds the other uses up to exportHeight, if successor continues the state of node at that height. Two
// branches can have one block time, but the salt seed of the successor's accounts depends on the block's hash.
func (c *LookalikeCollector) addOmittedUses(ctx context.Context, node *StoppedNode, exportHeight types.Height, successor *types.Genesis, accountsPath string,
) (isPredecessor bool, err error) {
	saltSeed, err := readSaltSeed(accountsPath, successor)
	if err != nil {
		return false, fmt.Errorf("read the accounts file of chain %q, which identifies the exported branch; see --accounts-file: %w", successor.Name, err)
	}
	snapshot, err := node.replaySnapshot(ctx, exportHeight)
	if err != nil || snapshot.DeriveSaltSeed() != saltSeed {
		return false, err
	}
	collector := newReferenceCollector(snapshot)
	collector.isSkipped = func(firm types.FirmID, reference string) bool { return !c.isOmitted(firm, reference, true) }
	for firm, builder := range c.builders {
		if int(firm) < len(collector.builders) {
			collector.builders[firm] = builder.GetBuilder()
		}
	}
	return true, collector.addBlocks(ctx, node, exportHeight, c.spillFile)
}

func readSaltSeed(accountsPath string, genesis *types.Genesis) (crypto.Seed, error) {
	data, err := os.ReadFile(accountsPath)
	if err != nil {
		return crypto.Seed{}, err
	}
	if hash := crypto.HashBytes(data); hash != genesis.AccountsHash {
		return crypto.Seed{}, fmt.Errorf("%s has SHA-256 %s, but the genesis names %s", accountsPath, hash, genesis.AccountsHash)
	}
	_, saltSeed, err := ledger.ReadAccountsFile(bytes.NewReader(data))
	return saltSeed, err
}

func (c *LookalikeCollector) addBlock(node *StoppedNode, height types.Height) (blockTime types.Time, hasOmittedUse bool, err error) {
	committed, results, err := node.readResults(height)
	if err != nil {
		return 0, false, err
	}
	for _, outcome := range results.GetOutcomes() {
		if outcome.Status.UsesReference() {
			c.addUse(outcome.Firm, outcome.GetReferenceQuery())
			hasOmittedUse = hasOmittedUse || c.isOmitted(outcome.Firm, outcome.GetReference(), outcome.GetReportedStatus() == types.StatusSettled)
		}
	}
	for _, row := range results.GetPendingRows() {
		c.addUse(row.Firm, row.GetReferenceQuery())
	}
	return committed.Block.Header.Payload.Time, hasOmittedUse, nil
}

// isOmitted reports whether the lookalike file of firm is being written, and its reference file lacks reference.
// If maySettle is set, a failed use does not count: it can be a later chain's rerun of an omitted row that settled.
func (c *LookalikeCollector) isOmitted(firm types.FirmID, reference string, maySettle bool) bool {
	builder := c.builders[firm]
	return builder != nil && reference != "" && builder.IsOmitted(reference, maySettle)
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

// checkComplete fails at a reference file with an entry that no predecessor has explained, or if an earlier chain is missing.
func (c *LookalikeCollector) checkComplete() error {
	const advice = "give --home for each earlier chain, with a node that has reached the exported height on the exported branch"
	for _, id := range slices.Sorted(maps.Keys(c.builders)) {
		if missingCount := c.builders[id].CountMissingEntries(); missingCount > 0 {
			return fmt.Errorf("%d entries of %s are in no block that was read; %s", missingCount, referencefile.GetName(c.genesis.Firms[id].Name), advice)
		}
	}
	if !c.hasFirstChain {
		return errors.New("no node has the exported block of an earlier chain; " + advice)
	}
	return nil
}

// mergeExistingFiles adds the lookalike files of this chain and its predecessors, which can be the only record of lost blocks.
func (c *LookalikeCollector) mergeExistingFiles() error {
	err := c.mergeDirectory(c.directory, c.genesis)
	for _, node := range c.predecessorNodes {
		err = errors.Join(err, c.mergeDirectory(node.getGenesisDirectory(), node.genesis))
	}
	return err
}

func (c *LookalikeCollector) mergeDirectory(directory string, genesis *types.Genesis) error {
	for id := range types.FirmID(len(genesis.Firms)) {
		if builder := c.builders[id]; builder != nil {
			if err := builder.MergeFile(directory, genesis, &genesis.Firms[id]); err != nil {
				return fmt.Errorf("--allow-missing cannot keep the entries of a lookalike file in %s, so first restore or remove it: %w", directory, err)
			}
		}
	}
	return nil
}

// WriteFiles writes the lookalike files beside the reference files, and describes each on output. Unless allowsMissing is
// set, it writes none if blocks of an earlier chain are missing.
func (c *LookalikeCollector) WriteFiles(output io.Writer, allowsMissing bool) error {
	if err := c.checkComplete(); err != nil {
		if !allowsMissing {
			return err
		}
		if err := c.mergeExistingFiles(); err != nil {
			return err
		}
		fmt.Fprintf(output, "The files are incomplete: %v\n", err)
	}
	for _, id := range slices.Sorted(maps.Keys(c.builders)) {
		firm, builder := &c.genesis.Firms[id], c.builders[id]
		path := filepath.Join(c.directory, referencefile.GetLookalikesName(firm.Name))
		if err := vfs.WriteAtomically(vfs.OS{}, path, func(writer io.Writer) error { return builder.Write(writer, firm) }); err != nil {
			return err
		}
		fmt.Fprintf(output, "Wrote %s. Missing entries: %d\n", path, builder.CountMissingEntries())
	}
	return nil
}
