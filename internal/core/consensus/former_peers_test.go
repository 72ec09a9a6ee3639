package consensus_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFormerPeerLeavesNoEntry(t *testing.T) {
	h, peer := newFencedHarness(t), transport.PeerID{1}
	forged := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1}, h.getOthers()...)
	forged.Signature[0]++
	for _, message := range []consensus.Message{&consensus.ConfirmRequest{}, &consensus.ConfirmRequest{Height: 1}, &consensus.CertificateMessage{Certificate: forged}} {
		h.machine.HandleMessage(peer, message)
	}
	expectEntryCount := func(expected int) {
		for name, component := range map[string]string{"budgets": "confirms", "deferredCounts": "lag", "distrustedUntil": "filter", "distrustCounts": "filter"} {
			if count := reflect.ValueOf(h.machine).Elem().FieldByName(component).Elem().FieldByName(name).Len(); count != expected {
				t.Errorf("%s has %d entries after %v, expected %d", name, count, h.now, expected)
			}
		}
	}
	expectEntryCount(1)
	h.commitBlocks(0, func() bool { return h.now > 20*time.Minute })
	expectEntryCount(0)
}
