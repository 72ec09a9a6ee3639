package types

import "slices"

// chainTagLength hexadecimal digits of the chain id, and a position, fit in the 35 characters of an ISO 20022 identifier.
const chainTagLength = 8

// GetChainTag returns the start of the chain id, and a colon.
func (g *Genesis) GetChainTag() string { return g.GetChainID().String()[:chainTagLength] + ":" }

// HasPredecessor reports whether the chain has taken over the state of another.
func (g *Genesis) HasPredecessor() bool {
	return slices.ContainsFunc(g.Firms, func(firm GenesisFirm) bool { return firm.Inherited != nil || !firm.UsedReferencesHash.IsZero() })
}

// GetPositionPrefix returns what distinguishes a stored position from the same one on a predecessor, whose heights the chain repeats.
// It is empty on a first chain, and on a successor of protocol 4 or earlier, whose positions a back office may have stored without it.
func (g *Genesis) GetPositionPrefix() string {
	if g.Version > uint8(Protocol4) && g.HasPredecessor() {
		return g.GetChainTag()
	}
	return ""
}
