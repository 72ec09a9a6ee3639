package cli

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
)

// lookalikeExport is one run of founding lookalikes.
type lookalikeExport struct {
	genesisPath     string
	accountsPath    string
	homeDirectories []string
	allowsMissing   bool
}

func newFoundingLookalikesCommand() *cobra.Command {
	e := new(lookalikeExport)
	command := &cobra.Command{
		Use:   "lookalikes --genesis FILE --home DIR",
		Short: "Complete the reference files of a successor chain that release 0.2.0 or 0.3.0 exported",
		Long: `Such a FIRM.references does not find all lookalikes, and the export may have omitted older references. For each one beside
the genesis file, and each firm that has none, this reads the blocks of the earlier chains and writes FIRM.lookalikes,
without which that firm cannot pay.`,
		Args: cobra.NoArgs,
		RunE: runOffline(func(command *cobra.Command, _ []string) error { return e.writeFiles(command) }),
	}
	addFileFlag(command, &e.genesisPath, "genesis", "json", "genesis `FILE` of the successor chain")
	addFileFlag(command, &e.accountsPath, "accounts-file", "bin", "accounts `FILE` of the successor chain, which identifies the exported branch; required if the export omitted references (default: accounts.bin beside the genesis)")
	command.Flags().StringArrayVar(&e.homeDirectories, "home", nil, "home `DIR` of a stopped node of an earlier chain (repeatable)")
	command.Flags().BoolVar(&e.allowsMissing, "allow-missing", false, "accept that earlier blocks are lost; a lookalike of their references, or one that the export omitted, can then pay again")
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
	var nodes []*founding.StoppedNode
	defer func() {
		for _, node := range nodes {
			err = errors.Join(err, node.Close())
		}
	}()
	for _, directory := range e.homeDirectories {
		node, err := openStoppedNode(command, directory)
		if err != nil {
			return err
		}
		nodes = append(nodes, node)
	}
	if err := collector.AddPredecessors(command.Context(), nodes, cmp.Or(e.accountsPath, filepath.Join(filepath.Dir(e.genesisPath), "accounts.bin"))); err != nil {
		return err
	}
	return collector.WriteFiles(command.OutOrStdout(), e.allowsMissing)
}
