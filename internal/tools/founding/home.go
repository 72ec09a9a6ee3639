package founding

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ValidateValidator is types.Validator.Validate, and also requires an address that peers can dial.
func ValidateValidator(validator *types.Validator) error {
	host, port, err := net.SplitHostPort(validator.Address)
	if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || host == "" || number == 0 {
		return fmt.Errorf("address %q of validator %q is not HOST:PORT", validator.Address, validator.Name)
	}
	return validator.Validate()
}

// CreateHome creates the home directory of a new validator, with its keys, its signer record and a
// configuration to which overrides are applied. It fills in the public keys of validator, and returns their ownership proof.
func CreateHome(directory string, validator *types.Validator, overrides []string) (*action.OwnershipProof, error) {
	if err := ValidateValidator(validator); err != nil {
		return nil, err
	}
	settings := config.NewValidatorDefault(validator.Name)
	settings.Peer.ListenAddress = validator.Address
	if !config.IsLoopbackAddress(validator.Address) {
		_, port, _ := net.SplitHostPort(validator.Address)
		settings.Peer.ListenAddress = net.JoinHostPort("", port)
	}
	for _, override := range overrides {
		if err := settings.ApplyOverride(override); err != nil {
			return nil, err
		}
	}
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(filepath.Clean(directory)), 0o700); err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	if err := settings.WriteFile(filepath.Join(directory, config.FileName)); err != nil {
		return nil, err
	}
	settings, err := config.LoadConfig(directory)
	if err != nil {
		return nil, err
	}
	nodeSeed := crypto.GenerateSeed()
	if err := keyfile.Write(settings.NodeKeyFile, keyfile.Ed25519, nodeSeed); err != nil {
		return nil, err
	}
	nodeKey := crypto.NewEd25519PrivateKey(nodeSeed)
	validator.NodeKey = nodeKey.GetPublicKey()
	consensusKey, err := CreateConsensusKey(settings.ValidatorKeyFile, validator)
	if err != nil {
		return nil, err
	}
	return new(action.ProveOwnership(validator, consensusKey, nodeKey)), node.CreateSignerRecord(settings.DataDirectory)
}

// CreateConsensusKey writes a new key to path, and makes it that of validator, which is then unregistered.
func CreateConsensusKey(path string, validator *types.Validator) (*crypto.BLSPrivateKey, error) {
	seed := crypto.GenerateSeed()
	key := crypto.NewBLSPrivateKey(seed)
	SetConsensusKey(validator, key)
	return key, keyfile.Write(path, keyfile.BLS, seed)
}

// SetConsensusKey makes key that of validator, which is then unregistered.
func SetConsensusKey(validator *types.Validator, key *crypto.BLSPrivateKey) {
	validator.PublicKey, validator.ProofOfPossession = key.GetPublicKey(), key.ProvePossession()
	validator.RegistrationKey, validator.RegistrationSignature = crypto.Ed25519PublicKey{}, crypto.Ed25519Signature{}
}
