package founding

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Confirmation is a firm's signature of one chain id.
type Confirmation struct {
	Version   int                     `json:"version"`
	ChainID   types.Hash              `json:"chain_id"`
	Firm      string                  `json:"firm"`
	Key       crypto.Ed25519PublicKey `json:"key"`
	Signature crypto.Ed25519Signature `json:"signature"`
}

func (c *Confirmation) getSigningBytes() []byte {
	return append(types.NewSigningBytes("zuvaro/genesis-confirmation/v1", c.ChainID), c.Firm...)
}

// Confirm returns the confirmation of genesis by the firm that has adminKey. firmName selects that firm, and
// may be empty unless several firms have the key.
func Confirm(genesis *types.Genesis, firmName string, adminKey *crypto.Ed25519PrivateKey) (*Confirmation, error) {
	key := adminKey.GetPublicKey()
	var names []string
	for _, firm := range genesis.Firms {
		if hasAdminKey(firm.Keys, key) && (firmName == "" || firm.Name == firmName) {
			names = append(names, firm.Name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("key %s is not an admin key of the confirming firm in the genesis", key)
	} else if len(names) > 1 {
		return nil, fmt.Errorf("key %s is an admin key of the firms %q; select one with --firm", key, names)
	}
	confirmation := &Confirmation{Version: FormatVersion, ChainID: genesis.GetChainID(), Firm: names[0], Key: key}
	var err error
	confirmation.Signature, err = adminKey.TrySign(confirmation.getSigningBytes())
	return confirmation, err
}

// TrustedKeys holds, by the name of each founder, keys that the checker knows from another source than the genesis.
type TrustedKeys map[string][]types.FirmKey

// ListTrustedKeys returns adminKeys by founder and, for each founder without one, its keys on the predecessor.
func (c *Charter) ListTrustedKeys(adminKeys map[string]crypto.Ed25519PublicKey) (TrustedKeys, error) {
	trusted := TrustedKeys{}
	for name, key := range adminKeys {
		if !slices.Contains(c.Founders, name) {
			return nil, fmt.Errorf("the charter does not name %q as a founder", name)
		}
		trusted[name] = []types.FirmKey{{PublicKey: key, Roles: types.RoleAdmin}}
	}
	for _, name := range c.Founders {
		if trusted[name] != nil {
			continue
		}
		inherited, isInherited := c.FindInheritedFirm(name)
		if !isInherited {
			return nil, fmt.Errorf("the charter has no key of founder %q; get its admin key from that firm, and give --admin-key %s=PUBLIC_KEY", name, name)
		}
		trusted[name] = inherited.Keys
	}
	return trusted, nil
}

// CheckConfirmations checks that genesis follows charter, that each founder has confirmed it with one of its
// trustedKeys, and that no confirmation is for another one.
func CheckConfirmations(genesis *types.Genesis, charter *Charter, trustedKeys TrustedKeys, confirmations []*Confirmation) error {
	chainID, missing := genesis.GetChainID(), slices.Clone(charter.Founders)
	for _, confirmation := range confirmations {
		if confirmation.Version != FormatVersion || confirmation.ChainID != chainID {
			return fmt.Errorf("firm %q confirmed chain %s in format %d, expected chain %s in format %d",
				confirmation.Firm, confirmation.ChainID, confirmation.Version, chainID, FormatVersion)
		}
		id, isKnown := genesis.FindFirm(confirmation.Firm)
		if !isKnown || !hasAdminKey(genesis.Firms[id].Keys, confirmation.Key) || !confirmation.Key.Verify(confirmation.getSigningBytes(), confirmation.Signature) {
			return fmt.Errorf("confirmation of firm %q is not signed by one of its admin keys", confirmation.Firm)
		}
		if keys, isFounder := trustedKeys[confirmation.Firm]; isFounder && !hasAdminKey(keys, confirmation.Key) {
			return fmt.Errorf("confirmation of firm %q is signed by key %s, which is not that founder's admin key in the charter or in --admin-key",
				confirmation.Firm, confirmation.Key)
		}
		missing = slices.DeleteFunc(missing, func(name string) bool { return name == confirmation.Firm })
	}
	if len(missing) > 0 {
		return fmt.Errorf("the founders %q have not confirmed chain %s", missing, chainID)
	}
	return charter.checkGenesis(genesis)
}

// checkGenesis checks that genesis differs from the charter only in what registrations supply.
func (c *Charter) checkGenesis(genesis *types.Genesis) error {
	expected := c.newGenesis()
	expected.Version, expected.Validators, expected.AccountsHash = genesis.Version, genesis.Validators, genesis.AccountsHash
	if c.Predecessor != nil {
		expected.AccountsHash = c.Predecessor.AccountsHash
	}
	for index := range min(len(expected.Firms), len(genesis.Firms)) {
		if firm := &expected.Firms[index]; slices.Contains(c.Founders, firm.Name) {
			if firm.Keys = genesis.Firms[index].Keys; c.Predecessor == nil {
				firm.Bond = genesis.Firms[index].Bond
			}
		}
	}
	hasOtherValidator := slices.ContainsFunc(genesis.Validators.GetValidators(), func(validator types.Validator) bool { return !slices.Contains(c.Founders, validator.Firm) })
	if hasOtherValidator || expected.GetChainID() != genesis.GetChainID() {
		return fmt.Errorf("the genesis does not follow charter %s: its name, time, parameters, assets, auditors, firms or accounts differ, or a validator belongs to no founder", c.GetHash())
	}
	return nil
}
