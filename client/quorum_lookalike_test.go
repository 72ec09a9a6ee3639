package client_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The own node fails every check. Either a quorum names the lookalike as unconfirmed, or one other firm names it as confirmed.
func TestLookalikeFromOtherFirmsDecidesNoPayeeTerms(t *testing.T) {
	t.Parallel()
	for _, claimingIndexes := range [][]int{{1, 2, 3}, {1}} {
		f := newFixture(t, shortWindow)
		row := newRow(0, "0042", 1)
		first := f.settleBeforeWindow(row)[0]
		query := row.Transfer
		query.Reference, query.Asset, query.Options = "42", types.Asset{}, chaintest.Must(types.NewRowOptions(types.OptionalFields{CreditFirm: new(types.FirmID(3))}))
		f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND}, 0)
		f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
			position := newPosition(types.Position{Height: first.Height, Index: first.Index})
			response.UsedReferences = []*zuvarov1.UsedReference{{Position: position, IsUnconfirmed: len(claimingIndexes) > 1}}
		}}, claimingIndexes...)
		if use := chaintest.Must(f.newClient(0).FindFirstUses(t.Context(), row.Firm, []types.Transfer{query}))[0]; use.HasReceipt() {
			t.Errorf("with the claims of nodes %v, the lookalike is the use: %s", claimingIndexes, use.Status)
		}
	}
}
