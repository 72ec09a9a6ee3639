package chain_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A verification allocates nothing only with a table.
func TestNodeKeysAndAddedFirmKeysGetTables(t *testing.T) {
	const keyNumber = 7_654_321
	c := newConsortium(t)
	c.expectAction(types.StatusSettled, 0, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(keyNumber, types.RoleSubmit)}})
	for _, key := range []*crypto.Ed25519PrivateKey{chaintest.GetKey(keyNumber), chaintest.GetNodeKey(0)} {
		checks, deadline := []crypto.Ed25519Check{{Key: key.GetPublicKey(), Signature: key.Sign(nil)}}, time.Now().Add(time.Minute)
		for testing.AllocsPerRun(1, func() { crypto.VerifyEd25519Batch(checks) }) > 0 {
			if time.Sleep(time.Millisecond); time.Now().After(deadline) {
				t.Fatalf("key %s has no table after a minute of use", checks[0].Key)
			}
		}
	}
}
