package chain

import "github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"

// GetLedgerRoots returns the hashes that cover every byte of the committed ledger.
func (s *State) GetLedgerRoots() ledger.Roots { return s.ledger.GetRoots() }
