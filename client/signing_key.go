package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

const (
	// signingTimeout bounds one signature of a FirmKey.Signer, whose interface takes no context.
	signingTimeout = 10 * time.Second
	// A FirmKey.Signer that fails is called maxSigningAttempts times, signingRetryDelay apart.
	maxSigningAttempts = 3
	signingRetryDelay  = 200 * time.Millisecond
)

// ErrSigning means that a FirmKey.Signer failed repeatedly, did not answer, or returned an invalid signature.
var ErrSigning = errors.New("signer failed")

// getSigningKey returns the one of PrivateKey and Signer that is set.
func (k FirmKey) getSigningKey() (crypto.Ed25519Signer, error) {
	if (k.PrivateKey == nil) == (k.Signer == nil) {
		return nil, fmt.Errorf("key of firm %q must have exactly one of PrivateKey and Signer", k.Firm)
	}
	if k.Signer == nil {
		return k.PrivateKey, nil
	}
	key, err := crypto.NewEd25519Signer(k.Signer)
	if err != nil {
		return nil, fmt.Errorf("key of firm %q: %w", k.Firm, err)
	}
	return retryingSigner{key}, nil
}

// retryingSigner adds retries and a timeout to a key outside the process.
type retryingSigner struct{ crypto.Ed25519Signer }

func (s retryingSigner) SignMessage(message []byte) (crypto.Ed25519Signature, error) {
	var signature crypto.Ed25519Signature
	finished := make(chan error, 1)
	go func() {
		var err error
		for attemptCount := 1; ; attemptCount++ {
			if signature, err = s.Ed25519Signer.SignMessage(message); err == nil || attemptCount == maxSigningAttempts {
				break
			}
			time.Sleep(signingRetryDelay)
		}
		finished <- err
	}()
	select {
	case err := <-finished:
		if err != nil {
			return signature, fmt.Errorf("%w for key %s: %w", ErrSigning, s.GetPublicKey(), err)
		}
		return signature, nil
	case <-time.After(signingTimeout):
		return crypto.Ed25519Signature{}, fmt.Errorf("%w for key %s: no answer within %s", ErrSigning, s.GetPublicKey(), signingTimeout)
	}
}
