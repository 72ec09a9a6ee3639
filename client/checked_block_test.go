package client_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestActionOfProtocol4IsNotSignedInProtocol3(t *testing.T) {
	t.Parallel()
	c, firmName := newLegacyFixture(t, types.Protocol3).newClient(0), chaintest.GetFirmName(0)
	trade := &action.PostInstruction{
		Rows: []action.GroupRow{{Debit: 0, Credit: 1, Amount: 1, Asset: chaintest.USD}}, Deadline: types.MaxExactInteger, TradeID: "T", Counterparty: 1,
	}
	for _, value := range []action.Action{trade, &action.CancelInstruction{Reference: "row"}} {
		result, err := c.ExecuteAction(t.Context(), firmName, "early", value)
		if err != nil || !errors.Is(result.Err, client.ErrNotSent) || !strings.Contains(result.Err.Error(), "needs protocol 4") {
			t.Errorf("%s has the result %+v and the error %v, expected ErrNotSent for the protocol", value, result, err)
		}
		signers := []types.Signer{chaintest.Must(c.GetSigner(firmName))}
		if _, err := c.CreateActionDraft(t.Context(), "early", chaintest.Must(action.Encode(value)), signers); err == nil || !strings.Contains(err.Error(), "needs protocol 4") {
			t.Errorf("the draft of %s has the error %v, expected one for the protocol", value, err)
		}
	}
	if count := c.GetStatistics().SignatureCount; count > 0 {
		t.Errorf("SignatureCount is %d, expected 0", count)
	}
}
