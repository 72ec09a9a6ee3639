package p2p

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestHandshakeRefusesAListedKeyOfSmallOrder(t *testing.T) {
	h, err := newHandshaker(types.Hash{}, crypto.Seed{})
	if err != nil {
		t.Fatal(err)
	}
	config := h.newTLSConfig(func(transport.PeerID) error { return nil })
	for key, expectedIsAccepted := range map[crypto.Ed25519PublicKey]bool{{}: false, {1}: false, getKey(1).GetPublicKey(): true} {
		state := tls.ConnectionState{NegotiatedProtocol: h.protocol, PeerCertificates: []*x509.Certificate{{PublicKey: ed25519.PublicKey(key[:])}}}
		if err := config.VerifyConnection(state); (err == nil) != expectedIsAccepted {
			t.Errorf("key %s has the error %v", key, err)
		}
	}
}
