package client_test

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOptionalFieldRefusesOnlyItsOwnRowInProtocol3(t *testing.T) {
	t.Parallel()
	f, rows := newLegacyFixture(t, types.Protocol3), newRows(0, "row-", 3)
	rows[1].Transfer.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{EndToEndID: "E2E"}))
	c := f.newClient(0)
	results := f.settleEach(c, rows)
	f.requireStatus(client.StatusSettled, results[0], results[2])
	f.requireStatus(client.StatusRefused, results[1])
	if isAccepted, err := c.AcceptsOptionalFields(t.Context()); isAccepted || err != nil || !strings.Contains(results[1].Err.Error(), "needs protocol 4") {
		t.Errorf("AcceptsOptionalFields = %t, %v, and the row has the error %v; expected that both name protocol 3", isAccepted, err, results[1].Err)
	}
}

func TestExternalKeyPaysOnceInProtocol3(t *testing.T) {
	t.Parallel()
	f := newLegacyFixture(t, types.Protocol3)
	config := f.newConfig(0)
	seed := config.Keys[0].PrivateKey.GetSeed()
	config.Keys[0].PrivateKey = chaintest.Must(crypto.NewExternalEd25519Key(ed25519.NewKeyFromSeed(seed[:])))
	first := f.settle(f.openClient(config, client.Options{}), newRow(0, "row", 1))
	repeat := f.settle(f.openClient(config, client.Options{}), newRow(0, "row", 1))
	f.requireStatus(client.StatusSettled, first[0], repeat[0])
	if f.requireSamePositions(first, repeat); first[0].IsRepeat || !repeat[0].IsRepeat {
		t.Errorf("IsRepeat is %t and then %t, expected only the second", first[0].IsRepeat, repeat[0].IsRepeat)
	}
}

func TestEndsAreFoundThroughNodesWithoutFindEnds(t *testing.T) {
	t.Parallel()
	f, row := newLegacyFixture(t, types.Protocol3), newRow(0, "posted", 1)
	f.setFaults(nodeFaults{lacksFindEnds: true})
	f.update(func() {
		f.chain.AppendBlock(types.Outcome{Kind: types.TransferOutcome, Status: types.StatusPending, Transfer: row.Transfer})
		f.uses[referenceKey{reference: "posted"}] = []types.Position{{Height: f.chain.GetHeight()}}
	})
	c := f.newClient(0)
	f.requireStatus(types.StatusPending.String(), f.settle(c, row)...)
	f.endRows(types.StatusSettled, row)
	f.requireStatus(client.StatusSettled, f.settle(c, row)...)
	if _, err := c.ListMandates(t.Context(), row.Firm); err == nil || errors.Is(err, client.ErrTimeout) || !strings.Contains(err.Error(), "protocol 4") {
		t.Errorf("a call that the nodes lack has the error %v, expected one that names the protocol", err)
	}
}
