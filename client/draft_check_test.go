package client_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestDraftIsNotSignedWithoutAQuorumForAPostedRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	other := f.settle(c, newRow(0, "other", 1))[0]
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 7, Asset: chaintest.USD}}}
	signers := []types.Signer{chaintest.Must(c.GetSigner(chaintest.GetFirmName(0)))}
	draft := chaintest.Must(c.CreateActionDraft(t.Context(), "trade", chaintest.Must(action.Encode(post)), signers))
	f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND}, 0, 3)
	f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
		response.UsedReferences = []*zuvarov1.UsedReference{{ReferenceIndex: 1, Position: newPosition(types.Position{Height: other.Height, Index: other.Index})}}
	}}, 2)
	if err := c.SignDraft(t.Context(), draft); !errors.Is(err, client.ErrNoQuorum) || len(draft.GetMissingSigners()) != 1 {
		t.Errorf("error = %v with %d missing signers, expected ErrNoQuorum and 1", err, len(draft.GetMissingSigners()))
	}
}
