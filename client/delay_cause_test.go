package client_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

func TestTimeoutErrorNamesTheStallAndTheLastFailure(t *testing.T) {
	t.Parallel()
	c, firm := newFixture(t, shortWindow).newClient(0), newRow(0, "unsent", 1).Firm
	_ = c.Close() // Stops the monitor, which would clear the stall.
	c.RecordStallAndFailure(firm, errors.New("connection refused"))
	err := c.NewTimeoutError(firm)
	if !errors.Is(err, client.ErrTimeout) || !strings.Contains(err.Error(), "no node shows a block above height") || !strings.Contains(err.Error(), "last error: connection refused") {
		t.Errorf("the error is %v, expected a timeout with the stall and the last failure", err)
	}
}
