//go:build cgo

package pkcs11key

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/pkcs11"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

// .ci/hsm.sh creates the token, whose PIN is 123456, and sets the variable.
func TestKeySignsAfterItsSessionEnds(t *testing.T) {
	modulePath, pinPath := os.Getenv("ZUVARO_TEST_PKCS11_MODULE"), filepath.Join(t.TempDir(), "pin")
	if modulePath == "" {
		t.Skip("needs the token of .ci/hsm.sh")
	}
	writePIN := func(pin string) {
		if err := os.WriteFile(pinPath, []byte(pin+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writePIN("123456")
	uri := "pkcs11:object=" + rand.Text() + "?module-path=" + modulePath + "&pin-source=" + pinPath
	if _, err := OpenKey(uri); err == nil {
		t.Fatal("a missing key was opened")
	}
	key, err := GenerateKey(uri)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := GenerateKey(uri); err == nil || !strings.Contains(err.Error(), "already has") {
		t.Errorf("generating the key again returned %v", err)
	}
	module := pkcs11.New(modulePath)
	defer module.Finalize() //nolint:errcheck // A failure shows in the next test.
	slot, _ := (&tokenKey{module: module}).findSlot()
	secondKey, err := OpenKey(uri)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		key                *crypto.Ed25519PrivateKey
		pin, expectedError string
	}{
		{key, "123456", ""}, {key, "111111", "CKR_PIN_INCORRECT"}, {key, "111111", "refused it before"}, {secondKey, "111111", "refused it before"},
		{secondKey, "222222", "CKR_PIN_INCORRECT"}, {key, "111111", "restart the program"}, {key, "", "is empty"}, {key, "123456", ""},
	} {
		if err := module.CloseAllSessions(slot); err != nil {
			t.Fatal(err)
		}
		writePIN(step.pin)
		signature, err := step.key.TrySign([]byte("message"))
		if isValid := key.GetPublicKey().Verify([]byte("message"), signature); isValid != (step.expectedError == "") || !isValid && !strings.Contains(err.Error(), step.expectedError) {
			t.Errorf("PIN %s: the error is %v, expected %q", step.pin, err, step.expectedError)
		}
	}
}

func TestKeyOpensIfTheLibraryWasInitializedWithoutTheTokensPIN(t *testing.T) {
	modulePath, directory := os.Getenv("ZUVARO_TEST_PKCS11_MODULE"), t.TempDir()
	if modulePath == "" {
		t.Skip("needs the library of .ci/hsm.sh")
	}
	requireNoErrors := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	configPath, pinPath, module := filepath.Join(directory, "softhsm2.conf"), filepath.Join(directory, "pin"), pkcs11.New(modulePath)
	t.Setenv("SOFTHSM2_CONF", configPath)
	requireNoErrors(os.WriteFile(configPath, []byte("directories.tokendir = "+directory+"\n"), 0o600), module.Initialize(), module.InitToken(0, "654321", "test"))
	tokenPath := chaintest.Must(filepath.Glob(filepath.Join(directory, "*", "token.object")))[0]
	withoutPIN := chaintest.Must(os.ReadFile(tokenPath))
	session := chaintest.Must(module.OpenSession(0, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION))
	requireNoErrors(module.Login(session, pkcs11.CKU_SO, "654321"), module.InitPIN(session, "123456"), module.Finalize())
	withPIN := chaintest.Must(os.ReadFile(tokenPath))

	// The key opens pin-source after C_Initialize. As a FIFO, that holds it until the token's file is whole again.
	requireNoErrors(os.WriteFile(tokenPath, withoutPIN, 0o600), syscall.Mkfifo(pinPath, 0o600))
	restored := make(chan error, 1)
	go func() {
		fifo := chaintest.Must(os.OpenFile(pinPath, os.O_WRONLY, 0))
		_, err := fifo.WriteString("123456")
		restored <- errors.Join(err, os.WriteFile(tokenPath, withPIN, 0o600), os.Remove(pinPath), os.WriteFile(pinPath, []byte("123456"), 0o600), fifo.Close())
	}()
	_, err := GenerateKey("pkcs11:object=key?module-path=" + modulePath + "&pin-source=" + pinPath)
	requireNoErrors(err, <-restored, module.Finalize())
}

func TestKeysSignAfterTheTokenWasAbsent(t *testing.T) {
	modulePath, directory := os.Getenv("ZUVARO_TEST_PKCS11_MODULE"), t.TempDir()
	if modulePath == "" {
		t.Skip("needs the library of .ci/hsm.sh")
	}
	configPath, tokenDirectory := filepath.Join(directory, "softhsm2.conf"), filepath.Join(directory, "tokens")
	t.Setenv("SOFTHSM2_CONF", configPath)
	chaintest.Must(0, errors.Join(os.Mkdir(tokenDirectory, 0o700), os.WriteFile(configPath, []byte("directories.tokendir = "+tokenDirectory+"\n"), 0o600)))
	chaintest.Must(exec.CommandContext(t.Context(), "softhsm2-util", "--init-token", "--free", "--label", "test", "--pin", "123456", "--so-pin", "654321").Output())
	defer pkcs11.New(modulePath).Finalize() //nolint:errcheck // A failure shows in the next test.
	first := chaintest.Must(GenerateKey("pkcs11:object=first?pin-value=123456&module-path=" + modulePath))
	second := chaintest.Must(GenerateKey("pkcs11:object=second?pin-value=123456&module-path=" + modulePath))

	chaintest.Must(0, os.Rename(tokenDirectory, tokenDirectory+".absent"))
	if _, err := first.TrySign([]byte("message")); err == nil {
		t.Fatal("the key signed without its token")
	}
	chaintest.Must(0, os.Rename(tokenDirectory+".absent", tokenDirectory))
	time.Sleep(minRestartInterval)
	for range 2 {
		_, firstErr := first.TrySign([]byte("message"))
		if _, secondErr := second.TrySign([]byte("message")); firstErr != nil || secondErr != nil {
			t.Fatalf("after the token's return the errors are %v and %v, expected none", firstErr, secondErr)
		}
	}
}
