package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FileName is the name of the configuration file in a home directory.
const FileName = "config.toml"

// Home is everything that a node needs to start.
type Home struct {
	Directory string
	// Config has its paths resolved against Directory, so they can be opened as they are.
	Config  Config
	Genesis *types.Genesis
	NodeKey *crypto.Ed25519PrivateKey
	// ValidatorKey is nil for a follower.
	ValidatorKey *crypto.BLSPrivateKey
	// NextValidatorKey is nil unless a rotation is prepared.
	NextValidatorKey *crypto.BLSPrivateKey
}

// LoadHome reads the configuration, the genesis file and the keys of a home directory. Each override is
// an assignment for Config.ApplyOverride.
func LoadHome(directory string, overrides ...string) (*Home, error) {
	config, err := LoadConfig(directory, overrides...)
	if err != nil {
		return nil, err
	}
	home := &Home{Directory: directory, Config: config}
	describe := func(key string, err error) error {
		return fmt.Errorf("%s: key %s: %w", filepath.Join(directory, FileName), key, err)
	}
	if home.Genesis, err = ReadGenesis(config.GenesisFile); err != nil {
		return nil, describe("genesis_file", err)
	}
	if home.NodeKey, err = keyfile.ReadEd25519(config.NodeKeyFile); err != nil {
		return nil, describe("node_key_file", err)
	}
	if config.ValidatorKeyFile != "" {
		seed, err := keyfile.Read(config.ValidatorKeyFile, keyfile.BLS)
		if err != nil {
			return nil, describe("validator_key_file", err)
		}
		home.ValidatorKey = crypto.NewBLSPrivateKey(seed)
		if seed, err = keyfile.Read(config.NextValidatorKeyFile, keyfile.BLS); err == nil {
			home.NextValidatorKey = crypto.NewBLSPrivateKey(seed)
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, describe("next_validator_key_file", err)
		}
	}
	return home, nil
}

// LoadConfig returns the validated configuration of a home directory, with its paths resolved.
func LoadConfig(directory string, overrides ...string) (Config, error) {
	path, config := filepath.Join(directory, FileName), NewDefault()
	if err := decodeFile(path, &config); err != nil {
		return Config{}, err
	}
	for _, override := range overrides {
		if err := config.ApplyOverride(override); err != nil {
			return Config{}, err
		}
	}
	if err := config.Validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	paths := []*string{
		&config.GenesisFile, &config.AccountsFile, &config.DataDirectory, &config.NodeKeyFile, &config.SignerMarkFile,
		&config.ValidatorKeyFile, &config.NextValidatorKeyFile, &config.API.TLSCertificateFile, &config.API.TLSKeyFile,
	}
	if !config.Archive.IsS3() {
		paths = append(paths, &config.Archive.Location)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
	if err := config.validateMarkPath(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// validateMarkPath refuses a signer mark that a wipe or a restore of the data directory would take along.
func (c *Config) validateMarkPath() error {
	dataDirectory, dataErr := filepath.Abs(c.DataDirectory)
	markPath, markErr := filepath.Abs(c.SignerMarkFile)
	if relativePath, err := filepath.Rel(dataDirectory, markPath); err == nil && filepath.IsLocal(relativePath) && c.ValidatorKeyFile != "" {
		return &KeyError{"signer_mark_file", fmt.Sprintf("%s is inside data_directory %s", markPath, dataDirectory), "set a path outside it, which backups omit"}
	}
	return errors.Join(dataErr, markErr)
}

// ListWitnessDirectories returns the directories for the witnesses of the signer mark: the mark's own and, if that is inside the
// home, a hidden one beside the home. HOME-mark, which the systemd unit creates and may write, is added if it exists.
func (h *Home) ListWitnessDirectories() []string {
	directories := []string{filepath.Dir(h.Config.SignerMarkFile)}
	homePath, homeErr := filepath.Abs(h.Directory)
	markPath, markErr := filepath.Abs(h.Config.SignerMarkFile)
	if relativePath, err := filepath.Rel(homePath, markPath); errors.Join(homeErr, markErr, err) != nil || !filepath.IsLocal(relativePath) {
		return directories
	}
	if _, err := os.Stat(homePath + "-mark"); err == nil {
		directories = append(directories, homePath+"-mark")
	}
	return append(directories, filepath.Join(filepath.Dir(homePath), "."+filepath.Base(homePath)+"-mark"))
}

// ReadGenesis reads and validates a genesis file.
func ReadGenesis(path string) (*types.Genesis, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	genesis, err := types.DecodeGenesis(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}
