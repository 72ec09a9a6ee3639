package types

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// FirmStatusNames holds the name of each status of a firm, at the index of its code.
var FirmStatusNames = [...]string{"active", "suspended", "removed"}

// InheritedState holds the restrictions that a firm keeps on a successor chain. Its approval thresholds are
// private, so they are in the accounts file.
type InheritedState struct {
	// Status is one of FirmStatusNames.
	Status       string `json:"status"`
	IsBondFrozen bool   `json:"is_bond_frozen"`
	// AccountAllowance is the number of accounts that the firm may still open.
	AccountAllowance uint64 `json:"account_allowance,string"`
}

// GetStatusCode returns the index of Status in FirmStatusNames, or -1.
func (s *InheritedState) GetStatusCode() int { return slices.Index(FirmStatusNames[:], s.Status) }

func (s *InheritedState) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(codec.AppendBool(append(buffer, byte(s.GetStatusCode())), s.IsBondFrozen), s.AccountAllowance)
}
