package chain

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// setHead installs next. If its keys may have changed, it registers them, so that their signatures are verified with tables.
func (s *State) setHead(next *head) {
	previous := s.head.Swap(next)
	if previous == nil || previous.directory != next.directory || previous.view.Validators != next.view.Validators {
		crypto.RegisterEd25519Keys(next.listEd25519Keys())
	}
}

// listEd25519Keys returns the keys of the firms and auditors, and the node keys of the validators.
func (h *head) listEd25519Keys() []crypto.Ed25519PublicKey {
	keys := slices.Clone(h.directory.Auditors)
	for index := range h.directory.Firms {
		for _, key := range h.directory.Firms[index].Keys {
			keys = append(keys, key.PublicKey)
		}
	}
	for _, validator := range h.view.Validators.GetValidators() {
		keys = append(keys, validator.NodeKey)
	}
	return keys
}
