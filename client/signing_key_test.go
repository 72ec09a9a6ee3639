package client_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var errTokenRemoved = errors.New("token removed")

// remoteKey is a crypto.Signer that fails its next failureCount signatures of batches.
type remoteKey struct {
	ed25519.PrivateKey
	failureCount                atomic.Int64
	failsCredentials, isCorrupt bool
}

func (k *remoteKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	isBatch := strings.HasPrefix(string(message), "zuvaro/batch/")
	if (isBatch && k.failureCount.Add(-1) >= 0) || k.failsCredentials {
		return nil, errTokenRemoved
	}
	if isBatch && k.isCorrupt {
		message = nil
	}
	return k.PrivateKey.Sign(random, message, options)
}

func (f *fixture) newRemoteConfig(firms ...types.FirmID) (client.Config, *remoteKey) {
	config, seed := f.newConfig(firms...), proofchain.GetFirmKey(firms[0]).GetSeed()
	key := &remoteKey{PrivateKey: ed25519.NewKeyFromSeed(seed[:])}
	config.Keys[0].PrivateKey, config.Keys[0].Signer = nil, key
	return config, key
}

func TestSignerSignsTransfersGroupsActionsAndDrafts(t *testing.T) {
	f := newFixture(t, longWindow)
	config, key := f.newRemoteConfig(0, 1)
	key.failureCount.Store(2)
	c := f.openClient(config, client.Options{MaxBatch: 4})
	f.requireStatus(client.StatusSettled, f.settleEach(c, newRows(0, "a", 50))...)
	f.requireStatus(client.StatusSettled, f.settle(c, newRow(1, "leg", 1), newRow(0, "leg", 1))...)
	result, err := c.SubmitAction(t.Context(), client.Action{Reference: "action", Payload: []byte{1}, Signers: config.Keys})
	if err != nil {
		t.Fatal(err)
	}
	f.requireStatus(client.StatusSettled, result)
	signer, _ := c.GetSigner(config.Keys[0].Firm)
	draft, err := c.CreateGroupDraft(t.Context(), []client.DraftRow{{Signer: signer, Transfer: newRow(0, "draft", 1).Transfer}})
	if err != nil {
		t.Fatal(err)
	}
	if err := c.SignDraft(t.Context(), draft); err != nil || len(draft.GetMissingSigners()) > 0 {
		t.Errorf("the draft lacks %v, error %v", draft.GetMissingSigners(), err)
	}
}

func TestFailingSignerEndsOnlyItsOwnRows(t *testing.T) {
	for name, breakKey := range map[string]func(*remoteKey){
		"batch":             func(key *remoteKey) { key.failureCount.Store(1000) },
		"credential":        func(key *remoteKey) { key.failsCredentials = true },
		"invalid signature": func(key *remoteKey) { key.isCorrupt = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, longWindow)
			config, key := f.newRemoteConfig(0, 1)
			breakKey(key)
			config.Keys[0], config.Keys[1] = config.Keys[1], config.Keys[0]
			results := f.settleEach(f.openClient(config, client.Options{}), []client.Transfer{newRow(0, "a", 1), newRow(1, "b", 1)})
			f.requireStatus(client.StatusUnknown, results[0])
			f.requireStatus(client.StatusSettled, results[1])
			if !errors.Is(results[0].Err, client.ErrSigning) {
				t.Errorf("error is %v, expected ErrSigning", results[0].Err)
			}
		})
	}
}

func TestInvalidSignerIsRefused(t *testing.T) {
	config, _ := newFixture(t, longWindow).newRemoteConfig(0)
	config.Keys[0].PrivateKey = proofchain.GetFirmKey(0)
	if _, err := client.New(config, client.Options{}); err == nil || !strings.Contains(err.Error(), "exactly one") {
		t.Errorf("error for two keys is %v", err)
	}
	config.Keys[0].PrivateKey = nil
	config.Keys[0].Signer, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if _, err := client.New(config, client.Options{}); err == nil || !strings.Contains(err.Error(), "ed25519.PublicKey") {
		t.Errorf("error for an ECDSA key is %v", err)
	}
}
