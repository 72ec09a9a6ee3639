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

// Confirm returns the confirmation of genesis by the firm that has adminKey.
func Confirm(genesis *types.Genesis, adminKey *crypto.Ed25519PrivateKey) (*Confirmation, error) {
	key := adminKey.GetPublicKey()
	index := slices.IndexFunc(genesis.Firms, func(firm types.GenesisFirm) bool { return hasAdminKey(firm.Keys, key) })
	if index < 0 {
		return nil, fmt.Errorf("key %s is not an admin key in the genesis", key)
	}
	confirmation := &Confirmation{Version: FormatVersion, ChainID: genesis.GetChainID(), Firm: genesis.Firms[index].Name, Key: key}
	confirmation.Signature = adminKey.Sign(confirmation.getSigningBytes())
	return confirmation, nil
}

// CheckConfirmations checks that each of founders has confirmed genesis, and that no confirmation is
// for another one.
func CheckConfirmations(genesis *types.Genesis, founders []string, confirmations []*Confirmation) error {
	chainID, missing := genesis.GetChainID(), slices.Clone(founders)
	for _, confirmation := range confirmations {
		if confirmation.Version != FormatVersion || confirmation.ChainID != chainID {
			return fmt.Errorf("firm %q confirmed chain %s in format %d, expected chain %s in format %d",
				confirmation.Firm, confirmation.ChainID, confirmation.Version, chainID, FormatVersion)
		}
		id, isKnown := genesis.FindFirm(confirmation.Firm)
		if !isKnown || !hasAdminKey(genesis.Firms[id].Keys, confirmation.Key) || !confirmation.Key.Verify(confirmation.getSigningBytes(), confirmation.Signature) {
			return fmt.Errorf("confirmation of firm %q is not signed by one of its admin keys", confirmation.Firm)
		}
		missing = slices.DeleteFunc(missing, func(name string) bool { return name == confirmation.Firm })
	}
	if len(missing) > 0 {
		return fmt.Errorf("the founders %q have not confirmed chain %s", missing, chainID)
	}
	return nil
}
