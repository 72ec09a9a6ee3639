package processtest

import (
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

// The caller knows one node and does not retry, so only that node's handover can give it the receipt.
func TestNodeThatIsToldToStopFinishesItsCalls(t *testing.T) {
	options := devnettest.NewInitOptions(t, 7)
	options.Parameters.BlockIntervalMs = 1000
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	entry, isAnswered, stopErrors := c.Nodes[0], make(chan struct{}), make(chan error, 1)
	waitForHeights(t, c.Devnet, 1)
	go func() {
		for {
			select {
			case <-isAnswered:
			case <-time.After(10 * time.Millisecond):
				if !hasPendingBundle(entry) {
					continue
				}
			}
			stopErrors <- c.Stop(t.Context(), entry.Name)
			return
		}
	}()
	row, err := c.submitUnchecked(c.getGenesisPath(), entry, "before-the-stop")
	close(isAnswered)
	requireNoError(t, <-stopErrors)
	if requireNoError(t, err); row.Status != "settled" {
		t.Errorf("status is %q, expected settled", row.Status)
	}
}

func hasPendingBundle(node devnet.Node) bool {
	_, metrics := fetchOperatorPage(node, "/metrics")
	return strings.Contains(metrics, "\nzuvaro_mempool_pending_batches 1\n")
}
