package crypto

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
)

// Ed25519Signer is an Ed25519 key that may be kept outside the process.
type Ed25519Signer interface {
	GetPublicKey() Ed25519PublicKey
	SignMessage(message []byte) (Ed25519Signature, error)
}

// SignMessage implements Ed25519Signer, and never fails.
func (k *Ed25519PrivateKey) SignMessage(message []byte) (Ed25519Signature, error) {
	return k.Sign(message), nil
}

type externalSigner struct {
	signer    crypto.Signer
	publicKey Ed25519PublicKey
}

// NewEd25519Signer adapts the standard library's interface, which HSMs and key services implement.
// The result verifies each signature that signer returns.
func NewEd25519Signer(signer crypto.Signer) (Ed25519Signer, error) {
	claimedKey := signer.Public()
	publicKey, isEd25519 := claimedKey.(ed25519.PublicKey)
	if !isEd25519 || len(publicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the signer's public key has type %T, expected an ed25519.PublicKey of %d bytes", claimedKey, ed25519.PublicKeySize)
	}
	return &externalSigner{signer: signer, publicKey: Ed25519PublicKey(publicKey)}, nil
}

func (s *externalSigner) GetPublicKey() Ed25519PublicKey { return s.publicKey }

func (s *externalSigner) SignMessage(message []byte) (Ed25519Signature, error) {
	signature, err := s.signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return Ed25519Signature{}, err
	}
	if len(signature) != ed25519.SignatureSize || !s.publicKey.Verify(message, Ed25519Signature(signature)) {
		return Ed25519Signature{}, fmt.Errorf("the signer returned %d bytes that are no pure Ed25519 signature of key %s", len(signature), s.publicKey)
	}
	return Ed25519Signature(signature), nil
}
