package cli

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

// defaultReadTimeout is the default of --timeout for a command that only reads.
const defaultReadTimeout = 30 * time.Second

// clientFlags select the endpoints, the genesis and the keys of a command that calls the API.
type clientFlags struct {
	devnetDirectory string
	configPath      string
	timeout         time.Duration
	// completeOptions, if set, sets the options that have no flag.
	completeOptions func(*client.Config, *client.Options)
}

// addClientFlags defines --config, --devnet and --timeout. A defaultTimeout of 0 selects the SDK's.
func addClientFlags(command *cobra.Command, defaultTimeout time.Duration) *clientFlags {
	f := new(clientFlags)
	addFileFlag(command, &f.configPath, "config", "toml", "client config `FILE` with endpoints, genesis and keys")
	addDirectoryFlag(command, &f.devnetDirectory, "devnet", "use the client config of the devnet in `DIR`")
	command.Flags().DurationVar(&f.timeout, "timeout", defaultTimeout, "longest wait for one answer")
	command.MarkFlagsOneRequired("config", "devnet")
	command.MarkFlagsMutuallyExclusive("config", "devnet")
	return f
}

// loadConfig returns a usage error for an unreadable or invalid config.
func (f *clientFlags) loadConfig() (client.Config, error) {
	path := f.configPath
	if f.devnetDirectory != "" {
		path = filepath.Join(f.devnetDirectory, devnet.ClientConfigFileName)
	}
	clientConfig, err := client.LoadConfig(path)
	return clientConfig, newUsageError(err)
}

// openClient returns a client, which the caller must close, and its config.
func (f *clientFlags) openClient() (*client.Client, client.Config, error) {
	clientConfig, err := f.loadConfig()
	if err != nil {
		return nil, clientConfig, err
	}
	return f.newClient(clientConfig)
}

// openFirmClient is openClient with only the key of firm or, if that is empty, the config's only firm key.
func (f *clientFlags) openFirmClient(firm string) (*client.Client, client.Config, error) {
	clientConfig, err := f.loadConfig()
	if err != nil {
		return nil, clientConfig, err
	}
	key, err := selectFirmKey(clientConfig.Keys, firm)
	if err != nil {
		return nil, clientConfig, newUsageError(err)
	}
	clientConfig.Keys = []client.FirmKey{key}
	return f.newClient(clientConfig)
}

// openReader returns a client that reads as firm if the config has its key, and otherwise with the config's keys, such as
// an auditor's. An empty firm stands for the only one with a key. It also returns the firm's name.
func (f *clientFlags) openReader(firm string) (*client.Client, string, error) {
	clientConfig, err := f.loadConfig()
	if err != nil {
		return nil, "", err
	}
	if key, err := selectFirmKey(slices.Clone(clientConfig.Keys), firm); err == nil {
		firm, clientConfig.Keys = key.Firm, []client.FirmKey{key}
	} else if firm == "" {
		return nil, "", newUsageError(err)
	}
	c, _, err := f.newClient(clientConfig)
	return c, firm, err
}

func (f *clientFlags) newClient(clientConfig client.Config) (*client.Client, client.Config, error) {
	options := client.Options{Timeout: f.timeout}
	if f.completeOptions != nil {
		f.completeOptions(&clientConfig, &options)
	}
	c, err := client.New(clientConfig, options)
	return c, clientConfig, newUsageError(err)
}
