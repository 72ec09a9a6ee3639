//go:build cgo

package pkcs11key

import (
	"bytes"
	stdcrypto "crypto"
	"crypto/ed25519"
	"encoding/asn1"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/miekg/pkcs11"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// The Ed25519 mechanisms of PKCS #11 3.0.
const (
	mechanismGenerateEdwardsKey = 0x1055
	mechanismEdDSA              = 0x1057
)

const maxInitializationCount, initializationDelay = 10, 50 * time.Millisecond

var (
	errTokenCount     = errors.New("tokens match the URI's token, serial, manufacturer and model, expected 1")
	errUnusablePIN    = errors.New("the PIN was not sent")
	ed25519Identifier = asn1.ObjectIdentifier{1, 3, 101, 112}
)

// tokenKey is a key with its own session, which runs one operation at a time. It implements crypto.Signer.
type tokenKey struct {
	uri       keyURI
	module    *pkcs11.Ctx
	publicKey ed25519.PublicKey

	// calls guards the remaining fields.
	calls callQueue
	// session is 0, the invalid handle, while none is open.
	session pkcs11.SessionHandle
	handle  pkcs11.ObjectHandle
	// generation is that of the library in which session and handle are valid.
	generation uint64
}

func openTokenKey(uri keyURI, isNew bool) (key *crypto.Ed25519PrivateKey, err error) {
	library.Lock()
	defer library.Unlock()
	k := &tokenKey{uri: uri, calls: newCallQueue(), generation: library.generation}
	if err = k.openFirstSession(); err == nil && isNew {
		err = k.generateKeyPair()
	}
	if err == nil {
		k.handle, err = k.findObject(pkcs11.CKO_PRIVATE_KEY)
	}
	if err == nil {
		k.publicKey, err = k.readPublicKey()
	}
	if err == nil {
		key, err = crypto.NewExternalEd25519Key(k)
	}
	if err == nil {
		err = k.checkKeyPair()
	}
	if err != nil {
		k.closeSession()
		return nil, err
	}
	return key, nil
}

// checkKeyPair fails for a key of another curve, and for a public key of another pair.
func (k *tokenKey) checkKeyPair() error {
	message := []byte("zuvaro/key-check/v1")
	signature, err := k.signInSession(message)
	if err == nil && !ed25519.Verify(k.publicKey, message, signature) {
		err = errors.New("the token returned an invalid signature")
	}
	return err
}

// openFirstSession initializes the library again while it lacks the token, its PIN or its flags. SoftHSM reads its tokens only then, and
// misses those while the login of another process rewrites the token's file. None of these failures counts as a wrong PIN.
func (k *tokenKey) openFirstSession() error {
	path := k.uri["module-path"]
	if k.module = pkcs11.New(path); k.module == nil {
		return fmt.Errorf("module-path %q cannot be loaded as a PKCS #11 library", path)
	}
	for attemptCount := 1; ; attemptCount++ {
		if err := k.module.Initialize(); errors.Is(err, pkcs11.Error(pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED)) {
			return k.openSession() // Other keys may have sessions.
		} else if err != nil {
			return fmt.Errorf("initialize %s: %w", path, err)
		}
		err := k.openSession()
		code, _ := errors.AsType[pkcs11.Error](err)
		isTransient := errors.Is(err, errTokenCount) || code == pkcs11.CKR_USER_PIN_NOT_INITIALIZED || code == pkcs11.CKR_GENERAL_ERROR
		if !isTransient || attemptCount == maxInitializationCount {
			return err
		}
		k.closeSession()
		if err := k.module.Finalize(); err != nil {
			return fmt.Errorf("finalize %s: %w", path, err)
		}
		time.Sleep(initializationDelay)
	}
}

func (k *tokenKey) findSlot() (uint, error) {
	slots, err := k.module.GetSlotList(true)
	if err != nil {
		return 0, fmt.Errorf("list the tokens: %w", err)
	}
	isMatch := func(name, value string) bool { return k.uri[name] == "" || k.uri[name] == value }
	var matches []uint
	for _, slot := range slots {
		if info, err := k.module.GetTokenInfo(slot); err == nil && info.Flags&pkcs11.CKF_TOKEN_INITIALIZED != 0 && isMatch("token", info.Label) &&
			isMatch("serial", info.SerialNumber) && isMatch("manufacturer", info.ManufacturerID) && isMatch("model", info.Model) {
			matches = append(matches, slot)
		}
	}
	if len(matches) != 1 {
		return 0, fmt.Errorf("%d %w", len(matches), errTokenCount)
	}
	return matches[0], nil
}

func (k *tokenKey) openSession() error {
	pin, err := k.uri.readPIN()
	if err != nil {
		return fmt.Errorf("read pin-source: %w", err)
	}
	if pin == "" {
		return fmt.Errorf("%w, because pin-source is empty", errUnusablePIN)
	}
	slot, err := k.findSlot()
	if err != nil {
		return err
	}
	if k.session, err = k.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION); err != nil {
		k.session = 0
		return fmt.Errorf("open a session: %w", err)
	}
	return k.logIn(slot, pin)
}

// logIn sends no PIN that the token in slot has refused since its last login, for whichever key, because a token locks itself after a few failed logins.
func (k *tokenKey) logIn(slot uint, pin string) error {
	info, err := k.module.GetTokenInfo(slot)
	if err != nil {
		return fmt.Errorf("read the token's serial number: %w", err)
	}
	state := getLoginState(info.ManufacturerID, info.SerialNumber, info.Label)
	state.Lock()
	defer state.Unlock()
	if slices.Contains(state.refusedPINs, pin) {
		return fmt.Errorf("%w, because the token has refused it before and could lock; correct pin-source or, if the token has this PIN now, restart the program", errUnusablePIN)
	}
	if err = k.module.Login(k.session, pkcs11.CKU_USER, pin); err == nil || errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)) {
		if err == nil {
			state.refusedPINs = nil // The token has reset its count of failures.
		}
		return nil
	}
	if errors.Is(err, pkcs11.Error(pkcs11.CKR_PIN_INCORRECT)) {
		state.refusedPINs = append(state.refusedPINs, pin)
	}
	return fmt.Errorf("log in: %w", err)
}

func (k *tokenKey) closeSession() {
	if k.session != 0 {
		_ = k.module.CloseSession(k.session) // It fails for a session that the token has dropped.
		k.session = 0
	}
}

// buildTemplate returns attributes, followed by those that identify the key.
func (k *tokenKey) buildTemplate(attributes ...*pkcs11.Attribute) []*pkcs11.Attribute {
	for name, attributeType := range map[string]uint{"object": pkcs11.CKA_LABEL, "id": pkcs11.CKA_ID} {
		if value := k.uri[name]; value != "" {
			attributes = append(attributes, pkcs11.NewAttribute(attributeType, value))
		}
	}
	return attributes
}

// listObjects returns at most two objects.
func (k *tokenKey) listObjects(attributes ...*pkcs11.Attribute) ([]pkcs11.ObjectHandle, error) {
	if err := k.module.FindObjectsInit(k.session, k.buildTemplate(attributes...)); err != nil {
		return nil, err
	}
	// A call may return fewer objects than remain.
	objects, _, err := k.module.FindObjects(k.session, 2)
	if err == nil && len(objects) == 1 {
		var further []pkcs11.ObjectHandle
		further, _, err = k.module.FindObjects(k.session, 1)
		objects = append(objects, further...)
	}
	return objects, errors.Join(err, k.module.FindObjectsFinal(k.session))
}

func (k *tokenKey) findObject(class uint) (pkcs11.ObjectHandle, error) {
	objects, err := k.listObjects(pkcs11.NewAttribute(pkcs11.CKA_CLASS, class))
	if err != nil {
		return 0, err
	}
	if len(objects) != 1 {
		return 0, errors.New("the URI's object and id do not match exactly one private key and one public key")
	}
	return objects[0], nil
}

func (k *tokenKey) generateKeyPair() error {
	if objects, err := k.listObjects(); err != nil {
		return err
	} else if len(objects) > 0 {
		return errors.New("the token already has such an object")
	}
	curve, err := asn1.Marshal(ed25519Identifier)
	if err != nil {
		return err
	}
	newAttribute := pkcs11.NewAttribute
	_, _, err = k.module.GenerateKeyPair(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismGenerateEdwardsKey, nil)},
		k.buildTemplate(newAttribute(pkcs11.CKA_TOKEN, true), newAttribute(pkcs11.CKA_EC_PARAMS, curve)),
		k.buildTemplate(newAttribute(pkcs11.CKA_TOKEN, true), newAttribute(pkcs11.CKA_PRIVATE, true), newAttribute(pkcs11.CKA_SIGN, true),
			newAttribute(pkcs11.CKA_SENSITIVE, true), newAttribute(pkcs11.CKA_EXTRACTABLE, false)))
	return err
}

func (k *tokenKey) readPublicKey() (point []byte, err error) {
	handle, err := k.findObject(pkcs11.CKO_PUBLIC_KEY)
	if err != nil {
		return nil, err
	}
	attributes, err := k.module.GetAttributeValue(k.session, handle, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return nil, fmt.Errorf("read the point of an Ed25519 key: %w", err)
	}
	// Some tokens, SoftHSM among them, wrap the point in a DER octet string.
	if point = attributes[0].Value; len(point) != ed25519.PublicKeySize {
		_, err = asn1.Unmarshal(attributes[0].Value, &point)
	}
	return point, err
}

func (k *tokenKey) Public() stdcrypto.PublicKey { return k.publicKey }

// Sign copies message, because a call that has timed out may still read it.
func (k *tokenKey) Sign(_ io.Reader, message []byte, _ stdcrypto.SignerOpts) ([]byte, error) {
	message = bytes.Clone(message)
	return runCall(k.calls, callTimeout, func() ([]byte, error) { return k.signWithRestart(message) })
}

// signWithRestart restarts the library after a failure, because one may keep a token invalid that was absent for a moment.
func (k *tokenKey) signWithRestart(message []byte) ([]byte, error) {
	signature, err := k.signWithRetry(message)
	if err == nil || errors.Is(err, errUnusablePIN) || errors.Is(err, pkcs11.Error(pkcs11.CKR_PIN_INCORRECT)) {
		return signature, err
	}
	if isRestarted, restartErr := restartLibrary(k.module); !isRestarted {
		return nil, errors.Join(err, restartErr)
	}
	return k.signWithRetry(message)
}

// signWithRetry tries once more in a new session after a failure, because a restart of the token ends its sessions.
func (k *tokenKey) signWithRetry(message []byte) (signature []byte, err error) {
	library.RLock()
	defer library.RUnlock()
	if k.generation != library.generation {
		k.session, k.generation = 0, library.generation
	}
	if k.session != 0 {
		if signature, err = k.signInSession(message); err == nil {
			return signature, nil
		}
		k.closeSession()
	}
	if err = k.openSession(); err == nil {
		k.handle, err = k.findObject(pkcs11.CKO_PRIVATE_KEY)
	}
	if err != nil {
		k.closeSession()
		return nil, err
	}
	return k.signInSession(message)
}

func (k *tokenKey) signInSession(message []byte) ([]byte, error) {
	if err := k.module.SignInit(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}, k.handle); err != nil {
		return nil, err
	}
	return k.module.Sign(k.session, message)
}
