//go:build cgo

package pkcs11key

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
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
	token := new(tokenKey)
	if err := token.loadModule(modulePath); err != nil {
		t.Fatal(err)
	}
	module := token.module
	slot, _ := token.findSlot()
	for _, step := range []struct{ pin, expectedError string }{{"123456", ""}, {"111111", "CKR_PIN_INCORRECT"}, {"111111", "refused it before"}, {"123456", ""}} {
		if err := module.CloseAllSessions(slot); err != nil {
			t.Fatal(err)
		}
		writePIN(step.pin)
		signature, err := key.TrySign([]byte("message"))
		if isValid := key.GetPublicKey().Verify([]byte("message"), signature); isValid != (step.expectedError == "") || !isValid && !strings.Contains(err.Error(), step.expectedError) {
			t.Errorf("PIN %s: the error is %v, expected %q", step.pin, err, step.expectedError)
		}
	}
}
