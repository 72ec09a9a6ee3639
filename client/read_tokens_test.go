package client

import (
	stdcrypto "crypto"
	"crypto/ed25519"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// gatedSigner signs once for each value in permits.
type gatedSigner struct {
	ed25519.PrivateKey
	permits chan struct{}
}

func (s gatedSigner) Sign(random io.Reader, message []byte, options stdcrypto.SignerOpts) ([]byte, error) {
	<-s.permits
	return s.PrivateKey.Sign(random, message, options)
}

func TestHungKeyDelaysNoCallThatHasAValidToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := gatedSigner{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make(chan struct{}, 1)}
		privateKey, err := crypto.NewExternalEd25519Key(signer)
		if err != nil {
			t.Fatal(err)
		}
		n, key := &node{audience: "127.0.0.1:1", tokens: map[string]token{}}, FirmKey{Firm: "firm00", PrivateKey: privateKey}
		signer.permits <- struct{}{}
		first, _ := n.getToken(types.Hash{}, key)

		time.Sleep(2 * tokenRenewalInterval)
		startTime := time.Now()
		if text, err := n.getToken(types.Hash{}, key); err != nil || text != first || !n.mayBeHealthy() || time.Since(startTime) > 0 {
			t.Errorf("while the key hangs, the call took %s with the error %v, expected the valid token at once", time.Since(startTime), err)
		}
		time.Sleep(tokenGracePeriod)
		if _, err := n.getToken(types.Hash{}, key); err == nil || !strings.Contains(err.Error(), "HSM token") {
			t.Errorf("without a valid token the error is %v, expected one that names the HSM", err)
		}
		close(signer.permits)
		synctest.Wait()
		_, _ = n.getToken(types.Hash{}, key) // The token of the hung signing is due already.
		synctest.Wait()
		if text, err := n.getToken(types.Hash{}, key); err != nil || text == first {
			t.Errorf("after the key's return the error is %v, expected a new token", err)
		}
	})
}
