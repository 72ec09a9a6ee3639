package client

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ConfigVersion is the version of the config file format.
const ConfigVersion = 1

// AnyFirm in Endpoint.TrustedBy stands for every firm whose key the client holds.
const AnyFirm = "*"

// Endpoint is the API of one node. Any endpoint may receive batches and serve receipts, which the
// client verifies. Only trusted ones give answers that have no proof, such as "this reference is unused":
// one of the own firm, or those of Config.MinOtherFirms or more other firms that hold over a third of the power.
type Endpoint struct {
	URL string `toml:"url"`
	// Firm operates the node, and trusts it. Without it, the node's answers count only with a proof.
	Firm string `toml:"firm,omitempty"`
	// TrustedBy lists further firms that trust the node.
	TrustedBy []string `toml:"trusted_by,omitempty"`
	// IsOwn says that the holder of the config operates the node, as an auditor does its follower. It is then an
	// own node for every key of the config.
	IsOwn bool `toml:"own,omitempty"`
}

// FirmKey is a private key of a firm.
type FirmKey struct {
	// Firm is the firm's name, or empty for an auditor's key.
	Firm string
	// FirmID is required for a firm that joined after genesis.
	FirmID     *types.FirmID
	PrivateKey *crypto.Ed25519PrivateKey
	// UsedReferences is the firm's reference file. It is required if the genesis names one, as that of a
	// successor chain does. LoadConfig reads it from FIRM.references beside the genesis file.
	UsedReferences []byte
	// UsedLookalikes is FIRM.lookalikes. The firm cannot pay without it if release 0.2.0 or 0.3.0 exported the chain.
	UsedLookalikes []byte
}

// Config says which chain a client trusts, where it reaches it, and for whom it signs.
type Config struct {
	Genesis   *types.Genesis
	Endpoints []Endpoint
	// Keys holds at most one key for each firm, with the submit and read roles, and at most one auditor key.
	Keys []FirmKey
	// MinOtherFirms is the least number of other firms that must agree on an answer that has no proof and is not
	// the own firm's. 0 selects DefaultMinOtherFirms.
	MinOtherFirms int
	// RootCAs verifies https endpoints; nil selects the system's roots.
	RootCAs *x509.CertPool
	// ForkDirectory receives the proof of a fork. If it is empty, only ForkError holds the proof.
	ForkDirectory string
	// StateDirectory keeps the verified validator sets and the highest verified block between runs. Only the client's user may be
	// able to write to it, and Submit fails if it cannot. If it is empty, each client starts from the genesis, and cannot compare its branch with that of an earlier run.
	StateDirectory string
	// Layouts are the declared layouts of payment files, by name.
	Layouts map[string]FileLayout
}

// KeyFile names the file of a FirmKey, or its PKCS #11 URI if the program imports package pkcs11key.
type KeyFile struct {
	Firm   string        `toml:"firm,omitempty"`
	FirmID *types.FirmID `toml:"firm_id,omitempty"`
	Path   string        `toml:"file"`
}

// ConfigFile is the TOML form of a Config. A relative path starts at the file's directory.
type ConfigFile struct {
	Version     int    `toml:"version"`
	GenesisPath string `toml:"genesis"`
	// CAPath names a PEM file that replaces the system's root certificates.
	CAPath string `toml:"ca_file,omitempty"`
	// ForkDirectory defaults to "forks", and StateDirectory to "state".
	ForkDirectory  string     `toml:"fork_directory,omitempty"`
	StateDirectory string     `toml:"state_directory,omitempty"`
	MinOtherFirms  int        `toml:"min_other_firms,omitempty"`
	Endpoints      []Endpoint `toml:"endpoints"`
	Keys           []KeyFile  `toml:"keys,omitempty"`
	// Layouts is Config.Layouts.
	Layouts map[string]FileLayout `toml:"layouts,omitempty"`
}

// Save writes the file in the current version.
func (f ConfigFile) Save(path string) error {
	f.Version = ConfigVersion
	data, err := toml.Marshal(f)
	if err != nil {
		return fmt.Errorf("encode client config: %w", err)
	}
	return os.WriteFile(path, data, 0o600)
}

// LoadConfig reads a config file and the files that it names.
func LoadConfig(path string) (Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read client config: %w", err)
	}
	file, err := decodeConfigFile(data)
	if err != nil {
		return Config{}, fmt.Errorf("client config %s: %w", path, err)
	}
	config, err := file.loadFiles(filepath.Dir(path))
	if err != nil {
		return Config{}, fmt.Errorf("client config %s: %w", path, err)
	}
	return config, nil
}

func decodeConfigFile(data []byte) (*ConfigFile, error) {
	file := &ConfigFile{ForkDirectory: "forks", StateDirectory: "state"}
	err := toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\uFEFF")))).DisallowUnknownFields().Decode(file)
	if unknownKeys, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknownKeys.Errors[0].Position()
		return nil, fmt.Errorf("line %d: unknown key %q", line, unknownKeys.Errors[0].Key())
	}
	if syntaxError, isSyntax := errors.AsType[*toml.DecodeError](err); isSyntax {
		line, _ := syntaxError.Position()
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	if err != nil {
		return nil, err
	}
	if file.Version != ConfigVersion || file.GenesisPath == "" {
		return nil, fmt.Errorf("version is %d and genesis is %q, expected version %d and a path", file.Version, file.GenesisPath, ConfigVersion)
	}
	if index := slices.IndexFunc(file.Keys, func(key KeyFile) bool { return key.Path == "" }); index >= 0 {
		return nil, fmt.Errorf(`table %d of keys has no file; add file = "PATH" with the path of its key file`, index+1)
	}
	return file, nil
}

func (f *ConfigFile) loadFiles(directory string) (Config, error) {
	resolvePath := func(path string) string {
		if filepath.IsAbs(path) || keyfile.IsURI(path) {
			return path
		}
		return filepath.Join(directory, path)
	}
	config := Config{Endpoints: f.Endpoints, MinOtherFirms: f.MinOtherFirms, ForkDirectory: resolvePath(f.ForkDirectory)}
	config.StateDirectory, config.Layouts = resolvePath(f.StateDirectory), f.Layouts
	data, err := os.ReadFile(resolvePath(f.GenesisPath))
	if err != nil {
		return Config{}, err
	}
	if config.Genesis, err = types.DecodeGenesis(data); err != nil {
		return Config{}, err
	}
	if f.CAPath != "" {
		if data, err = os.ReadFile(resolvePath(f.CAPath)); err != nil {
			return Config{}, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(data) {
			return Config{}, fmt.Errorf("ca_file %s holds no PEM certificate", f.CAPath)
		}
	}
	for _, key := range f.Keys {
		privateKey, err := keyfile.OpenFirmKey(resolvePath(key.Path))
		if err != nil {
			return Config{}, err
		}
		directory, genesisFirm := filepath.Dir(resolvePath(f.GenesisPath)), getGenesisFirm(config.Genesis, key.Firm)
		usedReferences, referencesErr := referencefile.Read(directory, genesisFirm)
		usedLookalikes, lookalikesErr := referencefile.ReadLookalikes(directory, genesisFirm)
		if err := errors.Join(referencesErr, lookalikesErr); err != nil {
			return Config{}, err
		}
		config.Keys = append(config.Keys, FirmKey{
			Firm: key.Firm, FirmID: key.FirmID, PrivateKey: privateKey, UsedReferences: usedReferences, UsedLookalikes: usedLookalikes,
		})
	}
	return config, nil
}

// hasSingleOperator reports whether one firm operates every validator of the genesis and every endpoint, as on a
// devnet with one validator. That firm can sign any proof, and no second firm exists to ask.
func (c Config) hasSingleOperator() bool {
	operator := c.Endpoints[0].Firm
	return !slices.ContainsFunc(c.Endpoints, func(endpoint Endpoint) bool { return endpoint.Firm != operator }) &&
		!slices.ContainsFunc(c.Genesis.Validators.GetValidators(), func(validator types.Validator) bool { return validator.Firm != operator })
}

// getGenesisFirm returns the zero value for a firm that joined after genesis.
func getGenesisFirm(genesis *types.Genesis, name string) *types.GenesisFirm {
	if id, isFounder := genesis.FindFirm(name); isFounder {
		return &genesis.Firms[id]
	}
	return new(types.GenesisFirm)
}

// getSigner returns the identity under which key signs batches.
func (k FirmKey) getSigner(genesis *types.Genesis) (types.Signer, error) {
	firmID, isFounder := genesis.FindFirm(k.Firm)
	switch {
	case k.PrivateKey == nil:
		return types.Signer{}, fmt.Errorf("key of firm %q has no private key", k.Firm)
	case !isFounder && k.FirmID == nil:
		return types.Signer{}, fmt.Errorf("firm %q is not in the genesis, so its key needs a firm_id", k.Firm)
	case !isFounder:
		firmID = *k.FirmID
	case k.FirmID != nil && *k.FirmID != firmID:
		return types.Signer{}, fmt.Errorf("key of firm %q has firm_id %d, the genesis says %d", k.Firm, *k.FirmID, firmID)
	}
	return types.Signer{Firm: firmID, Key: k.PrivateKey.GetPublicKey()}, nil
}
