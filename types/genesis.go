package types

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// GenesisVersion is the version of a new genesis. A chain starts with the protocol of its genesis's version.
const GenesisVersion = uint8(Protocol5)

// GenesisFirm is a founding firm. Its FirmID is its index in Genesis.Firms.
type GenesisFirm struct {
	Name string    `json:"name"`
	Keys []FirmKey `json:"keys"`
	// Bond is in minor units of Genesis.BondAsset, and is part of that asset's supply.
	Bond Amount `json:"bond,string"`
	// UsedReferencesHash is the SHA-256 of the file of the references that the firm used on the chain's
	// predecessors. It is zero if there are none.
	UsedReferencesHash Hash `json:"used_references_hash,omitzero"`
	// Inherited is set for a firm that the chain takes over from its predecessor.
	Inherited *InheritedState `json:"inherited,omitempty"`
}

// GenesisAsset is an asset with the firm that mints and burns it.
type GenesisAsset struct {
	Asset  Asset  `json:"asset"`
	Issuer string `json:"issuer"`
}

// Genesis is the public trust anchor of a chain. It holds no account: AccountsHash is the SHA-256 of
// the accounts file, which only nodes hold.
type Genesis struct {
	Version      uint8                     `json:"version"`
	Name         string                    `json:"name"`
	Time         Time                      `json:"time"`
	Parameters   Parameters                `json:"parameters"`
	Firms        []GenesisFirm             `json:"firms"`
	Assets       []GenesisAsset            `json:"assets"`
	BondAsset    Asset                     `json:"bond_asset"`
	Auditors     []crypto.Ed25519PublicKey `json:"auditors"`
	Validators   *ValidatorSet             `json:"validators"`
	AccountsHash Hash                      `json:"accounts_hash"`
}

// DecodeGenesis decodes and validates a genesis file. It does not check proofs of possession.
func DecodeGenesis(data []byte) (*Genesis, error) {
	genesis := new(Genesis)
	if err := DecodeJSONFile(data, genesis); err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	return genesis, nil
}

// GetContextVersion returns the version of the context of height 1.
func (g *Genesis) GetContextVersion() ContextVersion {
	switch ProtocolVersion(g.Version) {
	case Protocol1:
		return ContextVersion1
	case Protocol4, Protocol5:
		return ContextVersion4
	}
	return ContextVersion2
}

// FindFirm returns the id of the founding firm with name.
func (g *Genesis) FindFirm(name string) (FirmID, bool) {
	index := slices.IndexFunc(g.Firms, func(firm GenesisFirm) bool { return firm.Name == name })
	return FirmID(max(index, 0)), index >= 0
}

// Validate checks the structure: ranges, distinct names and keys, and that every name resolves.
func (g *Genesis) Validate() error {
	if g.Version < uint8(Protocol1) || g.Version > GenesisVersion {
		return fmt.Errorf("version is %d, expected 1 to %d", g.Version, GenesisVersion)
	}
	if g.Version < uint8(Protocol4) && g.Parameters.MaxBlockWork != 0 {
		return fmt.Errorf("version %d has no parameter %s", g.Version, MaxBlockWorkName)
	}
	if g.Time > MaxExactInteger || g.Validators == nil || len(g.Firms) > math.MaxUint16 {
		return errors.New("time exceeds 2^53-1, validators are missing, or there are more than 65535 firms")
	}
	return errors.Join(ValidateName(g.Name), g.Parameters.Validate(), g.validateFirms(), g.validateAssets())
}

func (g *Genesis) validateFirms() error {
	names, keys := map[string]bool{}, map[crypto.Ed25519PublicKey]bool{}
	for _, firm := range g.Firms {
		if err := ValidateName(firm.Name); err != nil {
			return err
		}
		if firm.Inherited != nil {
			if firm.Inherited.GetStatusCode() < 0 {
				return fmt.Errorf("firm %q has status %q, expected one of %q", firm.Name, firm.Inherited.Status, FirmStatusNames)
			}
			clear(keys) // A running chain lets several firms list one key.
		}
		if names[firm.Name] || firm.Bond > MaxAmount {
			return fmt.Errorf("firm %q is listed twice or has a bond above 2^63-1", firm.Name)
		}
		names[firm.Name] = true
		for _, key := range firm.Keys {
			if keys[key.PublicKey] || key.Roles == 0 || key.Roles > AllRoles {
				return fmt.Errorf("key %s of firm %q is listed twice or has invalid roles %d", key.PublicKey, firm.Name, key.Roles)
			}
			keys[key.PublicKey] = true
		}
	}
	for _, validator := range g.Validators.GetValidators() {
		if !names[validator.Firm] {
			return fmt.Errorf("validator %q belongs to unknown firm %q", validator.Name, validator.Firm)
		}
	}
	return nil
}

func (g *Genesis) validateAssets() error {
	assets := map[string]Asset{}
	for _, entry := range g.Assets {
		if err := entry.Asset.Validate(); err != nil {
			return err
		}
		_, isRepeated := assets[entry.Asset.GetCode()]
		if _, isKnown := g.FindFirm(entry.Issuer); isRepeated || !isKnown {
			return fmt.Errorf("asset %s is listed twice or has unknown issuer %q", entry.Asset, entry.Issuer)
		}
		assets[entry.Asset.GetCode()] = entry.Asset
	}
	if asset, isKnown := assets[g.BondAsset.GetCode()]; !isKnown || asset != g.BondAsset {
		return fmt.Errorf("bond asset %s is not among the assets", g.BondAsset)
	}
	return nil
}

// GetChainID hashes the canonical encoding of a valid genesis. Callers keep the result.
func (g *Genesis) GetChainID() Hash {
	buffer := binary.BigEndian.AppendUint64(codec.AppendBytes([]byte{g.Version}, g.Name), uint64(g.Time))
	buffer = binary.AppendUvarint(g.Parameters.AppendTo(buffer), uint64(len(g.Firms)))
	for _, firm := range g.Firms {
		buffer = codec.AppendList(codec.AppendBytes(buffer, firm.Name), firm.Keys, (*FirmKey).AppendTo)
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(firm.Bond))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(g.Assets)))
	for _, entry := range g.Assets {
		buffer = codec.AppendBytes(entry.Asset.AppendTo(buffer), entry.Issuer)
	}
	buffer = codec.AppendList(g.BondAsset.AppendTo(buffer), g.Auditors, AppendPublicKey)
	buffer = appendHashes(buffer, g.Validators.GetHash(), g.AccountsHash)
	for index, firm := range g.Firms {
		if !firm.UsedReferencesHash.IsZero() {
			buffer = appendHashes(binary.BigEndian.AppendUint16(buffer, uint16(index)), firm.UsedReferencesHash)
		}
	}
	for index, firm := range g.Firms {
		if firm.Inherited != nil { // No firm has the index math.MaxUint16, so this is no entry of the list above.
			buffer = firm.Inherited.appendTo(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, math.MaxUint16), uint16(index)))
		}
	}
	return crypto.HashTagged("zuvaro/genesis/v1", buffer)
}
