package client_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

func TestStaleOwnIndexCausesNoRefusalOfAPaidRow(t *testing.T) {
	t.Parallel()
	f, first, second, damaged := newFixture(t, longWindow), newRow(0, "INV-A", 1), newRow(0, "INV-B", 2), newRow(0, "15-Mar", 3)
	payer, original := f.newClient(0), damaged
	frozenHeight := f.settle(payer, first)[0].Height
	original.IsReferenceOriginal = true
	f.requireStatus(client.StatusSettled, f.settle(payer, second)[0], f.settle(payer, original)[0])
	f.setFaults(nodeFaults{frozenHeight: frozenHeight, failsReadBarrier: true}, 0)
	for name, rows := range map[string][]client.Transfer{"group": {first, second}, "damaged reference": {damaged}} {
		for index, result := range f.settle(f.newClient(0), rows...) {
			if result.Status != client.StatusSettled || !result.IsRepeat {
				t.Errorf("%s: row %d is %s (error: %v), expected a settled repeat", name, index, result.Status, result.Err)
			}
		}
	}
}
