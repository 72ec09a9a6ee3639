// Package founding builds a genesis from files that the firms make independently, so that no firm
// holds another's secret and anyone can repeat the assembly. docs/founding.md describes the steps.
package founding

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FormatVersion is the version of the charter, registration and confirmation files.
const FormatVersion = 1

// Charter is what the founders agree on before they register. It is public.
type Charter struct {
	Version    int                       `json:"version"`
	Name       string                    `json:"name"`
	Time       types.Time                `json:"time"`
	Parameters types.Parameters          `json:"parameters"`
	Assets     []types.GenesisAsset      `json:"assets"`
	BondAsset  types.Asset               `json:"bond_asset"`
	Auditors   []crypto.Ed25519PublicKey `json:"auditors"`
	// Founders are the firms that register and confirm the genesis.
	Founders []string `json:"founders"`
	// BICs has the BIC of each founder that has one, by name. It is here because a firm must not choose its own unseen.
	BICs map[string]string `json:"bics,omitempty"`
	// Predecessor is set if the chain continues the balances of another one.
	Predecessor *Predecessor `json:"predecessor,omitempty"`
}

// Predecessor is the state that a chain takes over. Its firms keep their ids, keys and bonds, whether
// or not they are founders.
type Predecessor struct {
	ChainID      types.Hash          `json:"chain_id"`
	Height       types.Height        `json:"height"`
	StateRoot    types.Hash          `json:"state_root"`
	Firms        []types.GenesisFirm `json:"firms"`
	AccountsHash types.Hash          `json:"accounts_hash"`
}

// hashDocument hashes the compact JSON of a value that holds only ASCII names, integers and keys.
func hashDocument(tag string, value any) types.Hash {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return crypto.HashTagged(tag, data)
}

// GetHash returns the hash by which registrations name the charter.
func (c *Charter) GetHash() types.Hash { return hashDocument("zuvaro/charter/v1", c) }

// ListAssets returns the charter's assets.
func (c *Charter) ListAssets() []types.Asset {
	assets := make([]types.Asset, len(c.Assets))
	for index, entry := range c.Assets {
		assets[index] = entry.Asset
	}
	return assets
}

// listFirms returns the firms of the genesis in order, without what registrations add.
func (c *Charter) listFirms() []types.GenesisFirm {
	if c.Predecessor != nil {
		return slices.Clone(c.Predecessor.Firms)
	}
	firms := make([]types.GenesisFirm, len(c.Founders))
	for index, name := range c.Founders {
		firms[index].Name = name
	}
	return firms
}

// newGenesis returns the part of the genesis that the charter fixes.
func (c *Charter) newGenesis() *types.Genesis {
	return &types.Genesis{
		Version: types.GenesisVersion, Name: c.Name, Time: c.Time, Parameters: c.Parameters, Firms: c.listFirms(),
		Assets: c.Assets, BondAsset: c.BondAsset, Auditors: c.Auditors,
	}
}

// Validate checks everything that needs no registration.
func (c *Charter) Validate() error {
	if c.Version != FormatVersion {
		return fmt.Errorf("charter has version %d, expected %d", c.Version, FormatVersion)
	}
	if len(c.Founders) == 0 {
		return errors.New("charter names no founder")
	}
	genesis := c.newGenesis()
	for index, name := range c.Founders {
		if _, isKnown := genesis.FindFirm(name); !isKnown || slices.Contains(c.Founders[:index], name) {
			return fmt.Errorf("founder %q is listed twice or is not a firm of the predecessor", name)
		}
	}
	if c.Predecessor != nil && len(c.BICs) > 0 {
		return errors.New("a successor's charter has no bics, because its firms keep theirs")
	}
	_, err := BuildPayees(genesis, c.BICs, nil, nil)
	if err != nil {
		return err
	}
	// Genesis.Validate has the remaining rules, and needs some validator.
	if genesis.Validators, err = types.NewValidatorSet([]types.Validator{{Name: "any", Firm: c.Founders[0], Power: 1}}); err != nil {
		return err
	}
	return genesis.Validate()
}

// CheckTime refuses a first chain's charter whose time is ahead of now, because no block can be earlier than that time.
// A successor's time is that of its predecessor's block.
func (c *Charter) CheckTime(now time.Time) error {
	if offset := c.Time.ToTime().Sub(now); c.Predecessor == nil && offset > time.Duration(c.Parameters.MaxClockDriftMs)*time.Millisecond {
		return fmt.Errorf("charter has the time %s, which is %v ahead of this machine's clock; correct this clock, or write the charter again on a machine whose clock is right",
			c.Time.ToTime().UTC().Format(time.RFC3339), offset.Round(time.Millisecond))
	}
	return nil
}
