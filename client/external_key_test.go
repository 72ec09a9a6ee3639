package client_test

import (
	"bytes"
	stdcrypto "crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

var errSignerOffline = errors.New("the signer is offline")

// failingSigner can fail for batches. It always signs read credentials.
type failingSigner struct {
	ed25519.PrivateKey
	isOffline, isCorrupt atomic.Bool
}

func (s *failingSigner) Sign(random io.Reader, message []byte, options stdcrypto.SignerOpts) ([]byte, error) {
	if isBatch := bytes.Contains(message, []byte("zuvaro/batch/")); isBatch && s.isOffline.Load() {
		return nil, errSignerOffline
	} else if isBatch && s.isCorrupt.Load() {
		message = nil
	}
	return s.PrivateKey.Sign(random, message, options)
}

func TestRowIsUnknownWhileItsExternalKeyFailsAndThenSettlesOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	config := f.newConfig(0)
	seed := config.Keys[0].PrivateKey.GetSeed()
	signer := &failingSigner{PrivateKey: ed25519.NewKeyFromSeed(seed[:])}
	key, err := crypto.NewExternalEd25519Key(signer)
	if err != nil {
		t.Fatal(err)
	}
	config.Keys[0].PrivateKey = key
	c, rows := f.openClient(config, client.Options{MaxBatch: 2}), newRows(0, "row-", 5)
	for _, fault := range []*atomic.Bool{&signer.isOffline, &signer.isCorrupt} {
		fault.Store(true)
		for _, result := range f.settleEach(c, rows) {
			if result.Status != client.StatusUnknown || !errors.Is(result.Err, client.ErrNotSent) || errors.Is(result.Err, errSignerOffline) != signer.isOffline.Load() {
				t.Errorf("the result is %+v, expected an unsent row with the signer's error", result)
			}
		}
		fault.Store(false)
	}
	for _, expectsRepeat := range []bool{false, true} {
		for _, result := range f.settleEach(c, rows) {
			if result.Status != client.StatusSettled || result.IsRepeat != expectsRepeat {
				t.Errorf("the result is %+v, expected a settled row with IsRepeat %t", result, expectsRepeat)
			}
		}
	}
}
