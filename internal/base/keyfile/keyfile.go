// Package keyfile stores the seed of a private key in a file that only its owner can read.
package keyfile

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/privatefile"
)

// Kind is the algorithm of a key. It is stored so that one kind is never loaded as another.
type Kind string

// The kinds of key.
const (
	// Ed25519 is the kind of node, firm and auditor keys.
	Ed25519 Kind = "ed25519"
	// BLS is the kind of validator keys.
	BLS Kind = "bls12-381"
)

const (
	formatVersion = 1
	maxFileSize   = 4096
	// mountedPermissions are those of a Kubernetes secret, which belongs to root and which a pod reads through its fsGroup.
	mountedPermissions = 0o440
)

type content struct {
	Version int    `json:"version"`
	Kind    Kind   `json:"kind"`
	Seed    string `json:"seed"`
}

// Write creates a key file at path and syncs it. It never replaces an existing file.
func Write(path string, kind Kind, seed crypto.Seed) error {
	data, err := json.Marshal(content{formatVersion, kind, fmt.Sprintf("%x", seed[:])})
	if err == nil {
		err = privatefile.Create(path, append(data, '\n'))
	}
	if err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	return nil
}

// Read returns the seed in the key file at path. It refuses a file that other users can access, except with mode 0440.
// No error quotes the content of the file.
func Read(path string, kind Kind) (crypto.Seed, error) {
	var seed crypto.Seed
	file, err := os.Open(path)
	if err != nil {
		return seed, fmt.Errorf("open key file: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return seed, err
	}
	if info.IsDir() {
		return seed, fmt.Errorf("%s is a directory, expected a key file", path)
	}
	if permissions := info.Mode().Perm(); permissions&0o077 != 0 && permissions != mountedPermissions {
		return seed, fmt.Errorf("key file %s has permissions %04o, which admit other users; run: chmod 600 %s", path, permissions, path)
	}
	var stored content
	if json.NewDecoder(io.LimitReader(file, maxFileSize)).Decode(&stored) != nil || stored.Version != formatVersion ||
		crypto.DecodeHex(seed[:], []byte(stored.Seed)) != nil {
		return crypto.Seed{}, fmt.Errorf("%s is not a key file of version %d", path, formatVersion)
	}
	if stored.Kind != kind {
		return crypto.Seed{}, fmt.Errorf("key file %s does not hold a key of kind %s", path, kind)
	}
	return seed, nil
}

// ReadEd25519 returns the Ed25519 key in the key file at path.
func ReadEd25519(path string) (*crypto.Ed25519PrivateKey, error) {
	seed, err := Read(path, Ed25519)
	if err != nil {
		return nil, err
	}
	return crypto.NewEd25519PrivateKey(seed), nil
}
