package cli

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// followerSetup is one run of follower init.
type followerSetup struct {
	homeDirectory, genesisPath, accountsPath, nodeKeyPath string
	firms, overrides                                      []string
	basePort                                              uint16
	archiveFlags                                          nodeArchiveFlags
	// genesis is set by checkChainFiles.
	genesis *types.Genesis
}

func newFollowerCommand() *cobra.Command {
	s := new(followerSetup)
	command := &cobra.Command{
		Use:   "init --home DIR --genesis FILE --accounts-file FILE",
		Short: "Create the home directory of a follower",
		Long: `Creates the home directory of a node that verifies and stores every block, serves queries, and
never votes. Start it with zuvaro node --home DIR.

A follower sees every transfer. Validators admit it if its node key is an auditor key, or a key with
the follow role of a firm that runs a validator.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return s.createHome(command) },
	}
	addDirectoryFlag(command, &s.homeDirectory, "home", "`DIR` to create")
	addFileFlag(command, &s.genesisPath, "genesis", "json", "genesis `FILE` of the chain")
	addFileFlag(command, &s.accountsPath, "accounts-file", "bin", "`FILE` of opening balances that the genesis names")
	addFileFlag(command, &s.nodeKeyPath, "node-key", "key", "use the key in this `FILE`, such as an auditor's (default: a new key)")
	command.Flags().StringSliceVar(&s.firms, "firms", nil, "`NAMES` of the firms to index (default: all)")
	command.Flags().Uint16Var(&s.basePort, "base-port", 7400, "first of three loopback `PORT`s: peer, API and metrics")
	command.Flags().StringArrayVar(&s.overrides, "set", nil, "set a key of config.toml, as `KEY=VALUE` (repeatable)")
	s.archiveFlags.registerFlags(command.Flags())
	requireFlags(command, "home", "genesis", "accounts-file")
	return newCommandGroup("follower", "Set up a non-voting node for an auditor or a back office", command)
}

func (s *followerSetup) createHome(command *cobra.Command) error {
	settings, seed, err := s.buildConfig()
	if err != nil {
		return newUsageError(err)
	}
	if err := os.MkdirAll(s.homeDirectory, 0o700); err != nil {
		return err
	}
	for name, source := range map[string]string{settings.GenesisFile: s.genesisPath, settings.AccountsFile: s.accountsPath} {
		if err := copyFile(source, filepath.Join(s.homeDirectory, name)); err != nil {
			return err
		}
	}
	genesisDirectory := filepath.Dir(filepath.Join(s.homeDirectory, settings.GenesisFile))
	if err := copyReferenceFiles(command, s.genesis, filepath.Dir(s.genesisPath), genesisDirectory); err != nil {
		return err
	}
	if err := keyfile.Write(filepath.Join(s.homeDirectory, settings.NodeKeyFile), keyfile.Ed25519, seed); err != nil {
		return err
	}
	if err := settings.WriteFile(filepath.Join(s.homeDirectory, config.FileName)); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Node key: %s\nAPI:      %s\nOnce that key is an auditor key or has the follow role, run: zuvaro node --home %s\n",
		crypto.NewEd25519PrivateKey(seed).GetPublicKey(), settings.API.ListenAddress, s.homeDirectory)
	return printArchiveRole(command, s.homeDirectory)
}

// buildConfig checks every input, and returns the config and the node key.
func (s *followerSetup) buildConfig() (settings config.Config, seed crypto.Seed, err error) {
	if entries, _ := os.ReadDir(s.homeDirectory); len(entries) > 0 {
		return settings, seed, fmt.Errorf("--home %s is not empty", s.homeDirectory)
	}
	if err := s.checkChainFiles(); err != nil {
		return settings, seed, err
	}
	if seed = crypto.GenerateSeed(); s.nodeKeyPath != "" {
		if seed, err = keyfile.Read(s.nodeKeyPath, keyfile.Ed25519); err != nil {
			return settings, seed, err
		}
	}
	settings = config.NewDefault()
	settings.Name, settings.Index.Firms, settings.Index.AllFirms = "follower", s.firms, len(s.firms) == 0
	for offset, address := range []*string{&settings.Peer.ListenAddress, &settings.API.ListenAddress, &settings.Metrics.ListenAddress} {
		*address = net.JoinHostPort("127.0.0.1", strconv.Itoa(int(s.basePort)+offset))
	}
	overrides, err := s.archiveFlags.prependOverrides(s.overrides)
	for _, override := range overrides {
		err = errors.Join(err, settings.ApplyOverride(override))
	}
	return settings, seed, errors.Join(err, settings.Validate())
}

func (s *followerSetup) checkChainFiles() error {
	genesis, err := config.ReadGenesis(s.genesisPath)
	if err != nil {
		return err
	}
	s.genesis = genesis
	accounts, err := os.ReadFile(s.accountsPath)
	if err == nil && crypto.HashBytes(accounts) != genesis.AccountsHash {
		err = fmt.Errorf("--accounts-file %s does not have the SHA-256 %s that the genesis names", s.accountsPath, genesis.AccountsHash)
	}
	return err
}

func copyFile(sourcePath, targetPath string) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS{}, targetPath, content)
}
