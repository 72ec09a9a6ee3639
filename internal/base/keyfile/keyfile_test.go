package keyfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
)

func TestKeyFileIsReadOnlyAsWritten(t *testing.T) {
	path, seed := filepath.Join(t.TempDir(), "validator.key"), crypto.GenerateSeed()
	if err := Write(path, BLS, seed); err != nil {
		t.Fatal(err)
	}
	if Write(path, BLS, crypto.GenerateSeed()) == nil {
		t.Error("Write replaced an existing key")
	}
	if actual, err := Read(path, BLS); err != nil || actual != seed {
		t.Errorf("Read returned another seed or the error %v", err)
	}
	if _, err := ReadEd25519(path); err == nil {
		t.Error("a BLS key was read as an Ed25519 key")
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(path, BLS); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("Read of a group-readable file returned %v", err)
	}
}

func TestKeyFileOfAKubernetesSecretIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "firm.key")
	if err := Write(path, Ed25519, crypto.GenerateSeed()); err != nil {
		t.Fatal(err)
	}
	for permissions, isAccepted := range map[os.FileMode]bool{0o400: true, 0o440: true, 0o444: false, 0o460: false, 0o644: false} {
		if err := os.Chmod(path, permissions); err != nil {
			t.Fatal(err)
		}
		if _, err := OpenFirmKey(path); (err == nil) != isAccepted {
			t.Errorf("permissions %04o: the error is %v, expected acceptance %t", permissions, err, isAccepted)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(`{"version":1,"kind":"ed25519","seed":"` + strings.Repeat("ab", 32) + `"}`))
	f.Add([]byte(`{"version":1,"kind":"ed25519","seed":"abab"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		fuzzbounds.Enforce(t, len(text))
		path := filepath.Join(t.TempDir(), "node.key")
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if seed, err := Read(path, Ed25519); err != nil && (seed != crypto.Seed{} || strings.Contains(err.Error(), "abab")) {
			t.Errorf("a failed Read leaked the file's content: %v", err)
		}
	})
}
