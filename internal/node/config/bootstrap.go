package config

import "github.com/zuvaro-exchange-union/zuvaro/crypto"

// GetBootstrapPeers returns the address of each node key of BootstrapPeers.
func (c *PeerConfig) GetBootstrapPeers() (map[crypto.Ed25519PublicKey]string, error) {
	addresses := make(map[crypto.Ed25519PublicKey]string, len(c.BootstrapPeers))
	for text, address := range c.BootstrapPeers {
		var nodeKey crypto.Ed25519PublicKey
		if err := nodeKey.UnmarshalText([]byte(text)); err != nil {
			return nil, &KeyError{"peer.bootstrap_peers." + text, err.Error(), "use a validator's node_key as the key"}
		}
		if err := validateAddress("peer.bootstrap_peers."+text, address); err != nil {
			return nil, err
		}
		addresses[nodeKey] = address
	}
	return addresses, nil
}
