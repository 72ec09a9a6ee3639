package cli

import (
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
)

// lookalikeExport is one run of founding lookalikes.
type lookalikeExport struct {
	genesisPath     string
	homeDirectories []string
	allowsMissing   bool
}

func newFoundingLookalikesCommand() *cobra.Command {
	e := new(lookalikeExport)
	command := &cobra.Command{
		Use:   "lookalikes --genesis FILE --home DIR",
		Short: "Complete the reference files of a successor chain that release 0.2.0 or 0.3.0 exported",
		Long: `Such a FIRM.references does not find all lookalikes. For each one beside the genesis file, this reads the blocks of the
earlier chains and writes FIRM.lookalikes, without which that firm cannot pay.`,
		Args: cobra.NoArgs,
		RunE: runOffline(func(command *cobra.Command, _ []string) error { return e.writeFiles(command) }),
	}
	addFileFlag(command, &e.genesisPath, "genesis", "json", "genesis `FILE` of the successor chain")
	command.Flags().StringArrayVar(&e.homeDirectories, "home", nil, "home `DIR` of a stopped node of an earlier chain (repeatable)")
	command.Flags().BoolVar(&e.allowsMissing, "allow-missing", false, "accept that earlier blocks are lost; a lookalike of their references can then pay again")
	requireFlags(command, "genesis")
	return command
}

func (e *lookalikeExport) writeFiles(command *cobra.Command) (err error) {
	genesis, err := config.ReadGenesis(e.genesisPath)
	if err != nil {
		return err
	}
	collector, err := founding.NewLookalikeCollector(genesis, filepath.Dir(e.genesisPath))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, collector.Close()) }()
	for _, directory := range e.homeDirectories {
		node, err := openStoppedNode(command, directory)
		if err != nil {
			return err
		}
		if err := errors.Join(collector.AddPredecessor(command.Context(), node), node.Close()); err != nil {
			return err
		}
	}
	return collector.WriteFiles(command.OutOrStdout(), e.allowsMissing)
}
