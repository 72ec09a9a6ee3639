package founding

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxUnspilledUseCount bounds the memory of the export's references at about 350 MB.
const maxUnspilledUseCount = 2 << 20

// WriteReferenceFiles writes to outputDirectory the file of each firm that used a reference up to the height of
// snapshot, and returns their hashes. If this chain is itself a successor, its files are included. Each is
// beside the genesis file or in earlierDirectory.
func (n *StoppedNode) WriteReferenceFiles(ctx context.Context, snapshot *chain.Snapshot, earlierDirectory, outputDirectory string,
) (hashes map[types.FirmID]types.Hash, err error) {
	collector := newReferenceCollector(snapshot)
	if err := collector.addEarlierFiles(n.genesis, earlierDirectory, n.getGenesisDirectory()); err != nil {
		return nil, err
	}
	spillFile, err := os.CreateTemp(outputDirectory, "references-*"+vfs.TemporarySuffix)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, spillFile.Close(), os.Remove(spillFile.Name())) }()
	if err := collector.addBlocks(ctx, n, snapshot.GetHeight(), spillFile); err != nil {
		return nil, err
	}
	hashes = map[types.FirmID]types.Hash{}
	for _, firm := range snapshot.GetDirectory().Firms {
		builder, hasher := collector.builders[firm.ID], sha256.New()
		if builder.IsEmpty() {
			continue
		}
		path := filepath.Join(outputDirectory, referencefile.GetName(firm.Name))
		if err := vfs.WriteAtomically(vfs.OS{}, path, func(writer io.Writer) error { return builder.Write(io.MultiWriter(writer, hasher)) }); err != nil {
			return nil, err
		}
		hashes[firm.ID] = types.Hash(hasher.Sum(nil))
	}
	return hashes, nil
}

type firmReference struct {
	firm      types.FirmID
	reference string
}

type referenceCollector struct {
	// builders is indexed by types.FirmID.
	builders []*referencefile.Builder
	// owners has the firm of each account, open or closed.
	owners map[types.AccountID]types.FirmID
	// isSkipped selects the references that are not collected.
	isSkipped func(firm types.FirmID, reference string) bool
	// groupStates holds the state of each group that has neither settled nor been withdrawn.
	groupStates  map[firmReference]ledger.GroupState
	instructions *ledger.InstructionSet
	// waitingRows holds each waiting row until its resolution is found.
	waitingRows map[firmReference]struct{}
	// expiredRows holds the rows of each posted group that is no longer pending, until its resolution is found.
	expiredRows       map[firmReference][]expiredRow
	unspilledUseCount int
}

type expiredRow struct {
	transfer types.Transfer
	use      referencefile.Use
}

func newReferenceCollector(snapshot *chain.Snapshot) *referenceCollector {
	firms := snapshot.GetDirectory().Firms
	c := &referenceCollector{builders: make([]*referencefile.Builder, len(firms)), groupStates: map[firmReference]ledger.GroupState{}}
	c.instructions, c.waitingRows, c.expiredRows = snapshot.GetInstructions(), map[firmReference]struct{}{}, map[firmReference][]expiredRow{}
	c.isSkipped = func(types.FirmID, string) bool { return false }
	c.owners = map[types.AccountID]types.FirmID{}
	for _, account := range snapshot.GetAccounts() {
		c.owners[account.ID] = account.Firm
	}
	for _, firm := range firms {
		c.builders[firm.ID] = new(referencefile.Builder)
		for _, group := range firm.Groups {
			if state := group.GetState(snapshot.GetView().Context.ParentTime); state == ledger.GroupPending || state == ledger.GroupExpired {
				c.groupStates[firmReference{firm.ID, group.Reference}] = state
			}
		}
	}
	return c
}

// addEarlierFiles adds each reference file of genesis from the first of directories that has an intact copy.
func (c *referenceCollector) addEarlierFiles(genesis *types.Genesis, directories ...string) error {
	if referencefile.IsOriginAmbiguous(genesis) {
		return c.markIfSuccessor(genesis, directories)
	}
	for index := range genesis.Firms {
		file, err := findReferenceFile(directories, genesis, &genesis.Firms[index])
		if err != nil {
			return err
		}
		c.builders[index].AddFile(file)
	}
	return nil
}

// findReferenceFile prefers the error of an unusable file to that of a missing one.
func findReferenceFile(directories []string, genesis *types.Genesis, firm *types.GenesisFirm) (_ referencefile.File, err error) {
	for _, directory := range directories {
		file, loadErr := referencefile.LoadWithoutLookalikes(directory, genesis, firm)
		if loadErr == nil {
			return file, nil
		}
		if err == nil || errors.Is(err, os.ErrNotExist) {
			err = loadErr
		}
	}
	return referencefile.File{}, err
}

// markIfSuccessor is for a genesis that names no reference file, so that only a lookalike file shows that its chain is a
// successor. If directories have that of any firm, every firm of genesis needs one on the next chain.
func (c *referenceCollector) markIfSuccessor(genesis *types.Genesis, directories []string) error {
	for _, directory := range directories {
		for _, firm := range genesis.Firms {
			file, err := referencefile.Load(directory, genesis, &firm)
			if err != nil {
				return err
			}
			if file.HasLookalikes() {
				for index := range genesis.Firms {
					c.builders[index].RequireLookalikes()
				}
				return nil
			}
		}
	}
	if !slices.ContainsFunc(directories, func(directory string) bool { return referencefile.IsDeclaredFirstChain(directory, genesis) }) {
		return referencefile.ErrOriginUndeclared
	}
	return nil
}

// addBlocks adds the uses in the blocks of node up to lastHeight.
func (c *referenceCollector) addBlocks(ctx context.Context, node *StoppedNode, lastHeight types.Height, spillFile *os.File) error {
	for height := types.Height(1); height <= lastHeight; height++ {
		committed, err := node.log.GetFullHistory().ReadCommitted(height)
		if err == nil {
			err = errors.Join(ctx.Err(), c.addBlock(committed), c.spillIfFull(spillFile))
		}
		if err != nil {
			return fmt.Errorf("read the references of height %d: %w", height, err)
		}
	}
	c.addExpiredRows()
	return nil
}

func (c *referenceCollector) addBlock(committed *store.Committed) error {
	results, err := ledger.DecodeResults(committed.Block, committed.Results)
	if err != nil {
		return err
	}
	newUse := func(index int, status types.Status) referencefile.Use {
		c.unspilledUseCount++
		return referencefile.Use{Position: types.Position{Height: committed.GetHeight(), Index: uint32(index)}, Status: status}
	}
	for index, outcome := range results.GetOutcomes() {
		if status, isExported := c.getExportedStatus(outcome); isExported {
			if use := newUse(index, status); outcome.Kind == types.TransferOutcome {
				c.addTransfer(outcome.Firm, &outcome.Transfer, use)
			} else {
				c.builders[outcome.Firm].Add(outcome.GetReferenceQuery(), use)
			}
		}
	}
	for index, row := range results.GetPendingRows() {
		if post := (firmReference{row.Firm, row.GetReference()}); !c.isOpen(post) && !c.isSkipped(post.firm, post.reference) {
			c.expiredRows[post] = append(c.expiredRows[post], expiredRow{row.Transfer, newUse(index, types.StatusExpired)})
		}
	}
	for index, outcome := range results.GetResolutions() {
		c.addEnd(outcome, newUse(index, outcome.Status))
	}
	return nil
}

func (c *referenceCollector) addTransfer(firm types.FirmID, transfer *types.Transfer, use referencefile.Use) {
	if c.builders[firm].Add(transfer.GetReferenceQuery(), use); use.Status == types.StatusSettled {
		c.builders[firm].AddPayeeKeys(transfer, c.owners[transfer.Credit], use)
	}
}

// isOpen reports whether an open instruction holds the reference. The successor drops it, so its firm needs the reference again.
func (c *referenceCollector) isOpen(key firmReference) bool {
	state, isUnsettled := c.groupStates[key]
	return (isUnsettled && state == ledger.GroupPending) || c.instructions.IsOpen(key.firm, key.reference)
}

// getExportedStatus returns the status of the use that outcome makes, if the export has one.
func (c *referenceCollector) getExportedStatus(outcome *types.Outcome) (status types.Status, isExported bool) {
	key := firmReference{outcome.Firm, outcome.GetReference()}
	if !outcome.Status.UsesReference() || key.reference == "" || c.isSkipped(key.firm, key.reference) {
		return 0, false
	}
	if outcome.Status == types.StatusWaiting { // Its end repeats the row.
		c.waitingRows[key] = struct{}{}
		return 0, false
	}
	if state, isUnsettled := c.groupStates[key]; isUnsettled && outcome.Kind == types.ActionOutcome && outcome.Status.IsAccepted() {
		return types.StatusExpired, state != ledger.GroupPending
	}
	return outcome.GetReportedStatus(), !outcome.Status.IsInterim() || !c.isOpen(key)
}

// addEnd gives the reference of a post the use of its resolution.
func (c *referenceCollector) addEnd(resolution *types.Outcome, use referencefile.Use) {
	key := firmReference{resolution.Firm, resolution.GetReference()}
	if resolution.Kind == types.ReferenceOutcome { // The legs of a trade's second side have no outcomes under its reference.
		for _, row := range c.expiredRows[key] {
			c.addTransfer(key.firm, &row.transfer, use)
		}
	}
	_, isRow := c.waitingRows[key]
	delete(c.expiredRows, key)
	if delete(c.waitingRows, key); !isRow && !c.isSkipped(key.firm, key.reference) {
		c.builders[key.firm].AddResolution(key.reference, use)
	}
}

// addExpiredRows must follow the last block. These rows have no outcomes, but a lookalike of one has been refused for good.
func (c *referenceCollector) addExpiredRows() {
	groups := slices.Collect(maps.Keys(c.expiredRows))
	// The first use of a key is kept, and every node must write the same file.
	slices.SortFunc(groups, func(left, right firmReference) int {
		return c.expiredRows[left][0].use.Compare(c.expiredRows[right][0].use.Position)
	})
	for _, group := range groups {
		for _, row := range c.expiredRows[group] {
			c.addTransfer(group.firm, &row.transfer, row.use)
		}
	}
}

func (c *referenceCollector) spillIfFull(spillFile *os.File) error {
	if c.unspilledUseCount < maxUnspilledUseCount {
		return nil
	}
	c.unspilledUseCount = 0
	for index := range c.builders {
		if err := c.builders[index].Spill(spillFile); err != nil {
			return err
		}
	}
	return nil
}
