package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// successorExport is one run of founding export.
type successorExport struct {
	options                        founding.SuccessorOptions
	homeDirectory, outputDirectory string
	height, firstReferenceHeight   uint64
	forfeitures                    []string
}

func newFoundingExportCommand() *cobra.Command {
	e := &successorExport{options: founding.SuccessorOptions{Forfeitures: map[string]types.AccountID{}}}
	command := &cobra.Command{
		Use:   "export --home DIR --name NAME --founders NAMES --out DIR",
		Short: "Write the charter and the accounts of a new chain from a stopped node's state",
		Long: `Writes ` + charterFileName + ` and ` + accountsFileName + ` for a chain that continues the balances, bonds and firms of
this one under a new chain id, and FIRM.references with the references that each firm has used. If this
chain is itself a successor, its own .references files must be in the home directory.
The same height and flags give the same files on every node.`,
		Args: cobra.NoArgs,
		RunE: runOffline(func(command *cobra.Command, _ []string) error { return e.exportState(command) }),
	}
	addDirectoryFlag(command, &e.homeDirectory, "home", "home `DIR` of a stopped node")
	addDirectoryFlag(command, &e.outputDirectory, "out", "`DIR` to create")
	flags := command.Flags()
	flags.Uint64Var(&e.height, "height", 0, "last `HEIGHT` to take over (default: the node's last)")
	flags.Uint64Var(&e.firstReferenceHeight, "references-from", 1, "forget the references below this `HEIGHT`, so that they can pay again")
	flags.StringVar(&e.options.Name, "name", "", "`NAME` of the new chain")
	flags.StringSliceVar(&e.options.Founders, "founders", nil, "`NAMES` of the firms that will register")
	flags.StringArrayVar(&e.forfeitures, "forfeit", nil, "move a firm's whole bond to an account, as `FIRM=ACCOUNT` (repeatable)")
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
	settings, err := config.LoadConfig(e.homeDirectory)
	if err != nil {
		return err
	}
	snapshot, err := founding.LoadSnapshot(command.Context(), &settings, types.Height(e.height))
	if err != nil {
		return err
	}
	heights := store.Range{First: types.Height(max(e.firstReferenceHeight, 1)), Last: snapshot.GetHeight()}
	if e.options.ReferenceFiles, err = founding.CollectReferences(command.Context(), &settings, heights, e.homeDirectory); err != nil {
		return err
	}
	var accountsFile bytes.Buffer
	charter, notes, err := founding.ExportSuccessor(snapshot, e.options, &accountsFile)
	if err != nil {
		return err
	}
	if err := os.Mkdir(e.outputDirectory, 0o700); err != nil {
		return err
	}
	if err := replaceFile(filepath.Join(e.outputDirectory, accountsFileName), accountsFile.Bytes()); err != nil {
		return err
	}
	for firm, file := range e.options.ReferenceFiles {
		if err := replaceFile(filepath.Join(e.outputDirectory, referencefile.GetName(charter.Predecessor.Firms[firm].Name)), file); err != nil {
			return err
		}
	}
	if heights.First > 1 {
		notes = append(notes, fmt.Sprintf("a payment file that was submitted below height %d would pay again", heights.First))
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "Height:  %d\nCharter: %s\n", snapshot.GetHeight(), charter.GetHash())
	for _, note := range notes {
		fmt.Fprintf(output, "Note: %s.\n", note)
	}
	return writeDocument(filepath.Join(e.outputDirectory, charterFileName), charter)
}
