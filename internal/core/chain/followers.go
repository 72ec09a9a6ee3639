package chain

import (
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetFollowerGroup returns the firms that give key the follow role, or "" if none does. Only an active firm
// that runs a validator can, because it sees every transfer already.
func (s *State) GetFollowerGroup(key crypto.Ed25519PublicKey) string {
	directory, view := s.GetDirectory()
	var firms []string
	for _, validator := range view.Validators.GetValidators() {
		if firm, isFound := directory.FindFirm(validator.Firm); isFound && firm.Status == ledger.FirmActive && directory.GetKeyRoles(firm.ID, key)&types.RoleFollow != 0 {
			firms = append(firms, validator.Firm)
		}
	}
	slices.Sort(firms)
	return strings.Join(slices.Compact(firms), ",")
}
