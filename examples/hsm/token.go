package main

import (
	"crypto"
	"crypto/ed25519"
	"encoding/asn1"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/miekg/pkcs11"
)

// The Ed25519 mechanisms of PKCS #11 3.0.
const (
	mechanismGenerateEdwardsKey = 0x1055
	mechanismEdDSA              = 0x1057
)

var ed25519Identifier = asn1.ObjectIdentifier{1, 3, 101, 112}

// token is a session with a PKCS #11 token. A session runs one operation at a time.
type token struct {
	module  *pkcs11.Ctx
	mutex   sync.Mutex
	session pkcs11.SessionHandle
}

// openToken logs in to the token with label. The session lasts until the process exits.
func openToken(modulePath, label, pin string) (*token, error) {
	module := pkcs11.New(modulePath)
	if module == nil {
		return nil, fmt.Errorf("cannot load the PKCS #11 module %q", modulePath)
	}
	if err := module.Initialize(); err != nil {
		return nil, err
	}
	slots, err := module.GetSlotList(true)
	if err != nil {
		return nil, err
	}
	for _, slot := range slots {
		if info, err := module.GetTokenInfo(slot); err == nil && info.Label == label {
			session, err := module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION)
			if err != nil {
				return nil, err
			}
			return &token{module: module, session: session}, module.Login(session, pkcs11.CKU_USER, pin)
		}
	}
	return nil, fmt.Errorf("no token has the label %q", label)
}

// generateKey creates a key pair whose private key cannot leave the token.
func (t *token) generateKey(label string) error {
	curve, err := asn1.Marshal(ed25519Identifier)
	if err != nil {
		return err
	}
	newAttribute := pkcs11.NewAttribute
	_, _, err = t.module.GenerateKeyPair(t.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismGenerateEdwardsKey, nil)},
		[]*pkcs11.Attribute{newAttribute(pkcs11.CKA_LABEL, label), newAttribute(pkcs11.CKA_TOKEN, true), newAttribute(pkcs11.CKA_EC_PARAMS, curve)},
		[]*pkcs11.Attribute{
			newAttribute(pkcs11.CKA_LABEL, label), newAttribute(pkcs11.CKA_TOKEN, true), newAttribute(pkcs11.CKA_SIGN, true),
			newAttribute(pkcs11.CKA_SENSITIVE, true), newAttribute(pkcs11.CKA_EXTRACTABLE, false),
		})
	return err
}

func (t *token) findObject(class uint, label string) (pkcs11.ObjectHandle, error) {
	template := []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_LABEL, label)}
	if err := t.module.FindObjectsInit(t.session, template); err != nil {
		return 0, err
	}
	objects, _, err := t.module.FindObjects(t.session, 2)
	if err = errors.Join(err, t.module.FindObjectsFinal(t.session)); err != nil {
		return 0, err
	}
	if len(objects) != 1 {
		return 0, fmt.Errorf("the token has %d keys with the label %q, expected 1", len(objects), label)
	}
	return objects[0], nil
}

// tokenKey implements crypto.Signer.
type tokenKey struct {
	*token
	handle    pkcs11.ObjectHandle
	publicKey ed25519.PublicKey
}

func (t *token) findKey(label string) (*tokenKey, error) {
	privateHandle, err := t.findObject(pkcs11.CKO_PRIVATE_KEY, label)
	if err != nil {
		return nil, err
	}
	publicHandle, err := t.findObject(pkcs11.CKO_PUBLIC_KEY, label)
	if err != nil {
		return nil, err
	}
	attributes, err := t.module.GetAttributeValue(t.session, publicHandle, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return nil, err
	}
	// Some tokens, SoftHSM among them, wrap the point in a DER octet string.
	point := attributes[0].Value
	if len(point) != ed25519.PublicKeySize {
		_, err = asn1.Unmarshal(attributes[0].Value, &point)
	}
	return &tokenKey{token: t, handle: privateHandle, publicKey: point}, err
}

func (k *tokenKey) Public() crypto.PublicKey { return k.publicKey }

// Sign receives the whole message, as pure Ed25519 requires. The SDK calls it concurrently.
func (k *tokenKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if err := k.module.SignInit(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}, k.handle); err != nil {
		return nil, err
	}
	return k.module.Sign(k.session, message)
}
