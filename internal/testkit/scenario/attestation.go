package scenario

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signAndAttest returns the bundle of a batch of one signer that a mempool takes without the API. The validator of home attests it.
func signAndAttest(body *types.BatchBody, key *crypto.Ed25519PrivateKey, home *config.Home) (*types.Bundle, error) {
	chainID := home.Genesis.GetChainID()
	batch, err := body.Sign(chainID, key)
	if err != nil {
		return nil, err
	}
	return types.NewBundle(chainID, home.NodeKey, []*types.Batch{batch})
}

// loadFirmHome returns the home of the first validator of firm.
func (r *run) loadFirmHome(genesis *types.Genesis, firm string) (*config.Home, error) {
	for _, validator := range genesis.Validators.GetValidators() {
		if validator.Firm == firm {
			return config.LoadHome(r.cluster.GetHomeDirectory(validator.Name))
		}
	}
	return nil, fmt.Errorf("firm %q has no validator", firm)
}
