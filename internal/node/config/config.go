// Package config reads and writes a node's home directory (config.toml, genesis, keys).
// Every validation error names the key and the fix.
package config

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
)

// FormatVersion is the version of config.toml that this program reads and writes.
const FormatVersion = 1

// Config is the content of a node's config.toml. Relative paths are relative to the home directory.
type Config struct {
	Version       int    `toml:"version"`
	Name          string `toml:"name" comment:"Name of this node in logs and status output."`
	GenesisFile   string `toml:"genesis_file"`
	AccountsFile  string `toml:"accounts_file" comment:"Opening balances; its SHA-256 is in the genesis file."`
	DataDirectory string `toml:"data_directory"`
	NodeKeyFile   string `toml:"node_key_file" comment:"Ed25519 key that authenticates peer links."`
	// ValidatorKeyFile is empty for a follower.
	ValidatorKeyFile string `toml:"validator_key_file" comment:"BLS key that signs votes. Empty for a follower."`
	// SignerMarkFile is unused in a follower.
	SignerMarkFile string `toml:"signer_mark_file" comment:"Last position at which the validator signed. Never back it up, restore it or delete it. Best on another disk than data_directory."`
	// NextValidatorKeyFile is read only if it exists.
	NextValidatorKeyFile string   `toml:"next_validator_key_file" comment:"If this file exists, its BLS key signs once a rotation puts it in the set."`
	CompletedUpgrades    []string `toml:"completed_upgrades,omitempty" comment:"Upgrades that this node has installed. It passes their scheduled stops."`

	Peer      PeerConfig       `toml:"peer"`
	Consensus ConsensusConfig  `toml:"consensus"`
	API       APIConfig        `toml:"api"`
	Metrics   MetricsConfig    `toml:"metrics"`
	Index     IndexConfig      `toml:"index"`
	Storage   StorageConfig    `toml:"storage"`
	Archive   archive.Settings `toml:"archive"`
	Log       LogConfig        `toml:"log"`
}

// PeerConfig configures the mutual TLS links to other nodes.
type PeerConfig struct {
	ListenAddress string `toml:"listen_address"`
	// AddressOverrides maps a validator name to the address dialed instead of its registered one.
	AddressOverrides map[string]string `toml:"address_overrides" comment:"Validator name = address to dial instead of its registered address."`
	// BootstrapPeers maps a node key in hexadecimal to its address.
	BootstrapPeers map[string]string `toml:"bootstrap_peers" comment:"Node key = address of current validators, for a start from a state whose validators are all gone."`
}

// APIConfig configures the public gRPC and JSON listener.
type APIConfig struct {
	ListenAddress      string   `toml:"listen_address" comment:"An address beyond loopback requires the two TLS files."`
	TLSCertificateFile string   `toml:"tls_certificate_file"`
	TLSKeyFile         string   `toml:"tls_key_file"`
	PublicAddresses    []string `toml:"public_addresses" comment:"Further HOST:PORT values at which clients reach this node, such as a proxy. Read credentials must name one, the listener or a host of the certificate."`
}

// MetricsConfig configures the listener for Prometheus metrics and health checks.
type MetricsConfig struct {
	ListenAddress string `toml:"listen_address" comment:"Serves /metrics, /livez, /readyz, /servingz and /statusz, without authentication. Empty disables it."`
	// EnableProfiling serves net/http/pprof on the metrics listener. It is off because any local user can
	// then slow the node; turn it on to find where CPU time or memory goes. See journal/defaults.md.
	EnableProfiling bool `toml:"enable_profiling" comment:"Serves /debug/pprof/ to clients on loopback."`
}

// IndexConfig selects the history that this node indexes.
type IndexConfig struct {
	Firms []string `toml:"firms" comment:"Firms whose references and transfers this node indexes."`
	// AllFirms lets this node answer every firm's reference checks. It is off because the index then takes
	// the disk and CPU for every transfer. Turn it on for an auditor's follower. See journal/reference-index.md.
	AllFirms bool `toml:"all_firms"`
	// SkipOwnFirm saves a machine with many validators of one firm from indexing that firm as many times. It is off
	// because a client may list any own node as its only one. See journal/sdk-distance.md.
	SkipOwnFirm bool `toml:"skip_own_firm" comment:"Leaves the index of this validator's firm to its other validators."`
	// Statements is always on for a follower. It lets a caller load a second copy of the state. A new validator's config
	// sets it; turn it off once a follower serves the firm. journal/statement-lists.md has the costs.
	Statements bool `toml:"statements" comment:"Serves statements and past balances of the indexed firms. Always on for a follower."`
	// PruneStatements bounds a validator's disk, and a new validator's config sets it. It is off without that key, because
	// such a validator may be the only node that serves its firm's old statements. See journal/statement-lists.md.
	PruneStatements bool  `toml:"prune_statements" comment:"A validator drops the statements of the heights that its log prunes. A follower keeps all."`
	CacheBytes      int64 `toml:"cache_bytes" comment:"Memory for lookups. It need not grow with the index; less than the default can slow a busy one."`
}

// LogConfig configures structured logging to standard error.
type LogConfig struct {
	Level  string `toml:"level" comment:"debug, info, warn or error."`
	Format string `toml:"format" comment:"text or json."`
}

// NewDefault returns the configuration of a follower that listens on loopback only.
func NewDefault() Config {
	return Config{
		Version:       FormatVersion,
		GenesisFile:   "genesis.json",
		AccountsFile:  "accounts.bin",
		DataDirectory: "data",
		NodeKeyFile:   "node.key",
		Peer:          PeerConfig{ListenAddress: "127.0.0.1:7400"},
		Consensus:     newDefaultConsensusConfig(),
		API:           APIConfig{ListenAddress: "127.0.0.1:7401"},
		Metrics:       MetricsConfig{ListenAddress: "127.0.0.1:7402"},
		Index:         IndexConfig{CacheBytes: referencetable.DefaultCacheBytes},
		Storage:       newDefaultStorageConfig(),
		Archive:       archive.NewDefaultSettings(),
		Log:           LogConfig{Level: "info", Format: "text"},

		NextValidatorKeyFile: "validator-next.key",
		SignerMarkFile:       "mark/signer.mark",
	}
}

// WriteFile validates the configuration and writes it to path.
func (c *Config) WriteFile(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	return writeFile(path, c)
}

// ApplyOverride sets one key from an assignment such as log.level=debug. A value that is not valid
// TOML for the key is taken as text.
func (c *Config) ApplyOverride(assignment string) error {
	key, value, found := strings.Cut(assignment, "=")
	if !found {
		return fmt.Errorf("override %q has no value; write KEY=VALUE, such as log.level=debug", assignment)
	}
	if decodeText([]byte(assignment), c) == nil {
		return nil
	}
	if err := decodeText([]byte(key+"="+strconv.Quote(value)), c); err != nil {
		return fmt.Errorf("override %q: %w", assignment, err)
	}
	return nil
}

// GetLevel returns the slog level of a validated configuration.
func (c LogConfig) GetLevel() slog.Level {
	return logLevels[c.Level]
}

var logLevels = map[string]slog.Level{
	"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError,
}

// Validate returns a *KeyError for the first invalid key.
func (c *Config) Validate() error {
	if c.Version != FormatVersion {
		return &KeyError{"version", fmt.Sprintf("version %d is not supported", c.Version), fmt.Sprintf("set it to %d", FormatVersion)}
	}
	for _, path := range [][2]string{
		{"genesis_file", c.GenesisFile}, {"accounts_file", c.AccountsFile},
		{"data_directory", c.DataDirectory}, {"node_key_file", c.NodeKeyFile}, {"signer_mark_file", c.SignerMarkFile},
	} {
		if path[1] == "" {
			return &KeyError{path[0], "the path is empty", "set a path, or remove the key to use the default"}
		}
	}
	if _, ok := logLevels[c.Log.Level]; !ok {
		return &KeyError{"log.level", fmt.Sprintf("%q is not a level", c.Log.Level), "use debug, info, warn or error"}
	}
	if c.Log.Format != "text" && c.Log.Format != "json" {
		return &KeyError{"log.format", fmt.Sprintf("%q is not a format", c.Log.Format), "use text or json"}
	}
	if err := c.validateConsensus(); err != nil {
		return err
	}
	if err := c.validateStorage(); err != nil {
		return err
	}
	return c.validateListeners()
}

func (c *Config) validateListeners() error {
	listeners := [][2]string{{"peer.listen_address", c.Peer.ListenAddress}, {"api.listen_address", c.API.ListenAddress}}
	if c.Metrics.ListenAddress != "" {
		listeners = append(listeners, [2]string{"metrics.listen_address", c.Metrics.ListenAddress})
	}
	keysByAddress := map[string]string{}
	for _, listener := range listeners {
		key, address := listener[0], listener[1]
		if err := validateAddress(key, address); err != nil {
			return err
		}
		if otherKey, isUsed := keysByAddress[address]; isUsed && !strings.HasSuffix(address, ":0") {
			return &KeyError{key, fmt.Sprintf("%s is also the value of %s", address, otherKey), "give each listener its own port"}
		}
		keysByAddress[address] = key
	}
	for name, address := range c.Peer.AddressOverrides {
		if err := validateAddress("peer.address_overrides."+name, address); err != nil {
			return err
		}
	}
	if _, err := c.Peer.GetBootstrapPeers(); err != nil {
		return err
	}
	if (c.API.TLSCertificateFile == "") != (c.API.TLSKeyFile == "") {
		return &KeyError{"api.tls_key_file", "only one of api.tls_certificate_file and api.tls_key_file is set", "set both or neither"}
	}
	if c.API.TLSCertificateFile == "" && !IsLoopbackAddress(c.API.ListenAddress) {
		return &KeyError{
			"api.listen_address", c.API.ListenAddress + " is reachable beyond loopback without TLS",
			"set api.tls_certificate_file and api.tls_key_file, or listen on 127.0.0.1",
		}
	}
	return nil
}

func validateAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return &KeyError{key, fmt.Sprintf("%q is not an address", address), `write HOST:PORT, such as "127.0.0.1:7400"`}
	}
	return nil
}

// IsLoopbackAddress reports whether the host of a HOST:PORT address is a loopback address.
func IsLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	parsed, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && parsed.IsLoopback())
}
