package blackbox

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Audit describes the disks of the stopped validators of one machine.
type Audit struct {
	ChainID types.Hash
	// Label is equal in the audits that the machines wrote during one cluster-wide stop.
	Label     string
	StartTime time.Time
	Disks     []Disk
}

// Disk is what one validator stores.
type Disk struct {
	Validator string
	Blocks    []StoredBlock
	Starts    []ProcessStart
	// Offenses is empty for an honest validator.
	Offenses []SentOffense
}

// StoredBlock is a committed height whose body, results and commit certificate the audit read and verified.
type StoredBlock struct {
	Height types.Height
	// NextContextHash covers the block hash, the results root and the state root.
	NextContextHash types.Hash
	// ExecutedCount is the number of transfers that use a reference, without those of the settlement workload.
	ExecutedCount int
	// Evidence holds, for each entry of the block, the offenses that it proves.
	Evidence [][]Offense
}

// AuditDisks reads the data directories, archives and logs of the named validators, which must be stopped. It
// changes no file.
func AuditDisks(cluster *devnet.Devnet, label string, names []string) (*Audit, error) {
	audit := &Audit{ChainID: cluster.Genesis.GetChainID(), Label: label, StartTime: time.Now(), Disks: make([]Disk, len(names))}
	anchor, err := verify.NewGenesisAnchor(cluster.Genesis, types.BLSScheme{})
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0)) // A few disks more than cores take no second turn.
	for index, name := range names {
		group.Go(func() (err error) {
			if audit.Disks[index], err = auditValidator(cluster, anchor, name); err != nil {
				return fmt.Errorf("audit %s: %w", name, err)
			}
			return nil
		})
	}
	return audit, group.Wait()
}

func auditValidator(cluster *devnet.Devnet, anchor *verify.Anchor, name string) (Disk, error) {
	disk, errRunning := Disk{Validator: name}, errors.New("it is running, and may have repaired its disk")
	if cluster.GetPID(name) != 0 {
		return disk, errRunning
	}
	home, err := config.LoadHome(cluster.GetHomeDirectory(name))
	if err != nil {
		return disk, err
	}
	if disk.Blocks, err = readStoredBlocks(&home.Config, anchor, cluster.Genesis.Validators); err != nil {
		return disk, err
	}
	if disk.Offenses, err = readOffenses(home.Directory); err != nil {
		return disk, err
	}
	if disk.Starts, err = readProcessStarts(cluster.GetLogPath(name)); err == nil && cluster.GetPID(name) != 0 {
		err = errRunning
	}
	return disk, err
}

// readStoredBlocks reads the pruned heights from the node's archive. It omits missing and damaged heights. An intact record that
// does not verify is an error.
func readStoredBlocks(settings *config.Config, anchor *verify.Anchor, validators *types.ValidatorSet) (blocks []StoredBlock, err error) {
	log, err := store.Open(readOnlyFS{}, settings.DataDirectory, store.Options{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	ranges := log.GetRanges()
	if prunedHeight := log.GetPrunedHeight(); prunedHeight > 0 && settings.Archive.Location != "" {
		if err := attachArchive(log, settings.Archive, anchor); err != nil {
			return nil, err
		}
		ranges.AddRange(store.Range{First: 1, Last: prunedHeight})
	}
	for _, heights := range ranges {
		for height := heights.First; height <= heights.Last; height++ {
			committed, err := log.GetFullHistory().ReadCommitted(height)
			if errors.Is(err, store.ErrNotFound) || (height <= log.GetPrunedHeight() && errors.Is(err, store.ErrDamaged)) {
				continue
			}
			if err != nil {
				return nil, err
			}
			block, err := verifyStoredBlock(committed, anchor, validators)
			if err != nil {
				return nil, fmt.Errorf("height %d: %w", height, err)
			}
			blocks = append(blocks, block)
		}
	}
	return blocks, nil
}

func attachArchive(log *store.Store, settings archive.Settings, anchor *verify.Anchor) error {
	bucket, err := archive.OpenBucket(settings)
	if err != nil {
		return err
	}
	proofs, err := log.GetEpochProofs()
	if err != nil {
		return err
	}
	lightClient := anchor.NewLightClient()
	log.SetArchive(archive.NewReader(context.Background(), bucket, anchor.GetChainID(), lightClient))
	return lightClient.RestoreEpochProofs(proofs)
}

func verifyStoredBlock(committed *store.Committed, anchor *verify.Anchor, validators *types.ValidatorSet) (stored StoredBlock, err error) {
	block, err := types.DecodeBlock(committed.Block.AppendTo(nil)) // Hashes the body again.
	if err != nil {
		return stored, err
	}
	results, err := ledger.DecodeResults(block, committed.Results)
	if err != nil {
		return stored, err
	}
	next, commit := &committed.NextContext, block.Header.GetCommit(committed.Certificate)
	if next.ParentHash != block.Header.GetHash() || next.ResultsRoot != results.GetRoot() {
		return stored, errors.New("the block or its results do not match the next context")
	}
	if err := commit.VerifyQuorum(types.BLSScheme{}, anchor.GetChainID(), validators); err != nil {
		return stored, fmt.Errorf("commit certificate under the genesis validator set: %w", err)
	}
	stored = StoredBlock{Height: block.GetHeight(), NextContextHash: next.GetHash()}
	for index := range block.Evidence {
		offenses, err := listProvedOffenses(anchor, &block.Evidence[index])
		if err != nil {
			return stored, err
		}
		stored.Evidence = append(stored.Evidence, offenses)
	}
	for _, outcome := range results.GetOutcomes() {
		if outcome.Kind == types.TransferOutcome && outcome.Status.UsesReference() && !strings.HasPrefix(outcome.Transfer.Reference, settlementPrefix) {
			stored.ExecutedCount++
		}
	}
	return stored, nil
}
