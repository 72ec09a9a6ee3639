package crypto

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
)

// NewExternalEd25519Key returns a key whose secret stays with signer, such as an HSM or a key management service.
// signer receives the whole message, and must be safe for concurrent use. The key can be a firm's or an auditor's.
// Because signer can fail, use TrySign: Sign, SignRandomized and GetSeed panic for such a key.
func NewExternalEd25519Key(signer crypto.Signer) (*Ed25519PrivateKey, error) {
	publicKey, isEd25519 := signer.Public().(ed25519.PublicKey)
	if !isEd25519 || len(publicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the signer's public key has the type %T, expected an ed25519.PublicKey of %d bytes", signer.Public(), ed25519.PublicKeySize)
	}
	return &Ed25519PrivateKey{publicKey: Ed25519PublicKey(publicKey), external: signer}, nil
}

// IsExternal reports whether the key is from NewExternalEd25519Key. Its signatures cannot be randomized.
func (k *Ed25519PrivateKey) IsExternal() bool { return k.external != nil }

// TrySign is Sign for any key. It fails only for an external key, whose signature it verifies.
func (k *Ed25519PrivateKey) TrySign(message []byte) (Ed25519Signature, error) {
	if !k.IsExternal() {
		return k.Sign(message), nil
	}
	signature, err := k.external.Sign(rand.Reader, message, crypto.Hash(0))
	if err == nil && (len(signature) != ed25519.SignatureSize || !k.publicKey.Verify(message, Ed25519Signature(signature))) {
		err = errors.New("the signer returned an invalid signature")
	}
	if err != nil {
		return Ed25519Signature{}, fmt.Errorf("sign with key %s: %w", k.publicKey, err)
	}
	return Ed25519Signature(signature), nil
}

func (k *Ed25519PrivateKey) requireSeed() {
	if k.IsExternal() {
		panic("an external key has no seed; use TrySign")
	}
}
