package client_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestRowWithATradeIDFailsBeforeItSharesABatch(t *testing.T) {
	c, row := newFixture(t, longWindow).newClient(0), newRow(0, "row", 1)
	row.Transfer.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{TradeID: "id"}))
	if results, err := c.Settle(t.Context(), row); err == nil || c.GetStatistics().SignatureCount > 0 {
		t.Errorf("the results are %v and the error %v, expected an error and no signature", results, err)
	}
}
