package cli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

func newFoundingFirstChainCommand() *cobra.Command {
	var genesisPath string
	command := &cobra.Command{
		Use:   "first-chain --genesis FILE",
		Short: "Declare that a chain which release 0.3.0 or earlier founded has no predecessor",
		Long: `The genesis of such a chain can equal that of a successor whose export omitted every reference, so nodes attest no
payment without this declaration. It writes the file first-chain beside the genesis file. If the chain came from
"founding export", run "founding lookalikes" instead: with this declaration, the rows of its predecessor would pay again.`,
		Args: cobra.NoArgs,
		RunE: runOffline(func(command *cobra.Command, _ []string) error {
			genesis, err := config.ReadGenesis(genesisPath)
			if err != nil {
				return err
			}
			if referencefile.HasFiles(genesis) {
				return errors.New("the genesis names reference files, so the chain has a predecessor")
			}
			path := filepath.Join(filepath.Dir(genesisPath), referencefile.FirstChainName)
			if err := vfs.WriteFileAtomically(vfs.OS{}, path, []byte(genesis.GetChainID().String()+"\n")); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s. A node reads it at its start.\n", path)
			return nil
		}),
	}
	addFileFlag(command, &genesisPath, "genesis", "json", "genesis `FILE` of the node")
	requireFlags(command, "genesis")
	return command
}
