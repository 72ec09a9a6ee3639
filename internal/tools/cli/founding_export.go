package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// successorExport is one run of founding export.
type successorExport struct {
	options                                            founding.SuccessorOptions
	homeDirectory, otherHomeDirectory, outputDirectory string
	height                                             uint64
	givesUpLostBlocks                                  bool
	forfeitures, forkProofPaths                        []string
}

func newFoundingExportCommand() *cobra.Command {
	e := &successorExport{options: founding.SuccessorOptions{Forfeitures: map[string]types.AccountID{}}}
	command := &cobra.Command{
		Use:   "export --home DIR --name NAME --founders NAMES --out DIR",
		Short: "Write the charter and the accounts of a new chain from a stopped node's state",
		Long: `Writes ` + charterFileName + ` and ` + accountsFileName + ` for a chain that continues the balances, bonds and firms of
this one under a new chain id, and FIRM.references with the references that each firm has used. If this
chain is itself a successor, its own .references and .lookalikes files must be beside the node's genesis
file or in the home directory.
FIRM` + lastEntriesSuffix + ` has the entries of the last blocks, which the old feed may never deliver.
Pruned heights are read from the archive. The same height and flags give the same charter on every node.`,
		Args: cobra.NoArgs,
		RunE: runOffline(func(command *cobra.Command, _ []string) error { return e.exportState(command) }),
	}
	addDirectoryFlag(command, &e.homeDirectory, "home", "home `DIR` of a stopped node")
	addDirectoryFlag(command, &e.outputDirectory, "out", "`DIR` to create")
	addDirectoryFlag(command, &e.otherHomeDirectory, "other-branch", "home `DIR` of a stopped node on the other branch of a fork; --height may then discard the blocks from the fork on")
	flags := command.Flags()
	flags.Uint64Var(&e.height, "height", 0, "last `HEIGHT` to take over (default: the node's last)")
	flags.StringArrayVar(&e.forkProofPaths, "fork-proof", nil, "instead of --other-branch: an evidence `FILE` of the fork or, given twice, two conflicting proofs")
	flags.StringVar(&e.options.Name, "name", "", "`NAME` of the new chain")
	flags.StringSliceVar(&e.options.Founders, "founders", nil, "`NAMES` of the firms that will register")
	flags.StringArrayVar(&e.forfeitures, "forfeit", nil, "move a firm's whole bond to an account, as `FIRM=ACCOUNT` (repeatable)")
	flags.BoolVar(&e.givesUpLostBlocks, "give-up-lost-blocks", false, "export although the node's signer mark or archive shows later blocks, which are lost or of a discarded branch")
	command.MarkFlagsMutuallyExclusive("other-branch", "fork-proof")
	requireFlags(command, "home", "out", "name", "founders")
	return command
}

func (e *successorExport) exportState(command *cobra.Command) error {
	for _, text := range e.forfeitures {
		firm, account, err := splitAssignment(text, "FIRM=ACCOUNT")
		if err == nil {
			e.options.Forfeitures[firm], err = parseAccountID(account)
		}
		if err != nil {
			return fmt.Errorf("--forfeit: %w", err)
		}
	}
	node, err := openStoppedNode(command, e.homeDirectory)
	if err != nil {
		return err
	}
	return errors.Join(e.exportNode(command, node), node.Close())
}

// openStoppedNode changes no data of the node, which may be the last copy of its chain.
func openStoppedNode(command *cobra.Command, homeDirectory string) (*founding.StoppedNode, error) {
	settings, err := config.LoadConfig(homeDirectory)
	if err != nil {
		return nil, err
	}
	return founding.OpenStoppedNode(command.Context(), vfs.ReadOnlyOS{}, &settings, types.BLSScheme{}, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
}

// readFork returns nil if no flag shows a fork.
func (e *successorExport) readFork(command *cobra.Command, node *founding.StoppedNode) (*founding.Fork, error) {
	if e.otherHomeDirectory != "" {
		other, err := openStoppedNode(command, e.otherHomeDirectory)
		if err != nil {
			return nil, err
		}
		fork, err := node.FindFork(other)
		return fork, errors.Join(err, other.Close())
	}
	if len(e.forkProofPaths) == 0 {
		return nil, nil
	}
	files := make([][]byte, len(e.forkProofPaths))
	for index, path := range e.forkProofPaths {
		var err error
		if files[index], err = readDocumentBytes(path); err != nil {
			return nil, err
		}
	}
	return node.VerifyFork(files)
}

func (e *successorExport) exportNode(command *cobra.Command, node *founding.StoppedNode) error {
	fork, err := e.readFork(command, node)
	if err != nil {
		return fmt.Errorf("check the fork: %w", err)
	}
	if fork != nil {
		e.options.CulpritFirms = fork.CulpritFirms
	}
	snapshot, err := node.LoadSnapshot(command.Context(), types.Height(e.height), fork)
	if err != nil {
		return err
	}
	notes, err := node.CheckLostBlocks(command.Context(), e.homeDirectory, snapshot.GetHeight(), fork)
	if err != nil && !e.givesUpLostBlocks {
		return fmt.Errorf("%w. Export from a node, backup or archive that has them. Only if no copy survives, or they are of a branch that the firms discard, pass --give-up-lost-blocks", err)
	} else if err != nil {
		notes = append(notes, err.Error())
	}
	// A wrong flag is refused before the read of the whole history.
	if _, _, err := founding.ExportSuccessor(snapshot, e.options, io.Discard); err != nil {
		return err
	}
	if err := os.Mkdir(e.outputDirectory, 0o700); err != nil {
		return err
	}
	if err := e.writeFiles(command, node, snapshot, notes); err != nil {
		return errors.Join(err, os.RemoveAll(e.outputDirectory))
	}
	return nil
}

func (e *successorExport) writeFiles(command *cobra.Command, node *founding.StoppedNode, snapshot *chain.Snapshot, heightNotes []string) (err error) {
	if e.options.ReferenceHashes, err = node.WriteReferenceFiles(command.Context(), snapshot, e.homeDirectory, e.outputDirectory); err != nil {
		return err
	}
	var accountsFile bytes.Buffer
	charter, notes, err := founding.ExportSuccessor(snapshot, e.options, &accountsFile)
	if err != nil {
		return err
	}
	if err := replaceFile(filepath.Join(e.outputDirectory, accountsFileName), accountsFile.Bytes()); err != nil {
		return err
	}
	if list := founding.EncodeOpenInstructions(snapshot); len(list) > 0 {
		if err := replaceFile(filepath.Join(e.outputDirectory, founding.OpenInstructionsFileName), list); err != nil {
			return err
		}
	}
	entryNotes, err := writeLastEntries(node, snapshot, e.outputDirectory)
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "Height:  %d\nCharter: %s\n", snapshot.GetHeight(), charter.GetHash())
	for _, note := range slices.Concat(heightNotes, notes, entryNotes) {
		fmt.Fprintf(output, "Note: %s.\n", note)
	}
	return writeDocument(filepath.Join(e.outputDirectory, charterFileName), charter)
}
