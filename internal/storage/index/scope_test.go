package index

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestScopeThatSkipsTheOwnFirmKeepsTheAssignedOthers(t *testing.T) {
	const firmCount = 4
	scope := Scope{Node: &types.IndexNode{Firm: 1}, KeepsStoredFirms: true}
	stored := scope.getFirmSet(new(firmSet))
	scope.SkipsOwnFirm = true
	firms := scope.getFirmSet(stored)
	for firm := range types.FirmID(firmCount) {
		if !stored.contains(firm) || firms.contains(firm) != (firm != 1) {
			t.Errorf("firm %d is indexed before: %v, and after: %v", firm, stored.contains(firm), firms.contains(firm))
		}
	}
}
