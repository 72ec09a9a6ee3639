package keyfile

import (
	"errors"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// OpenURI opens the key that a PKCS #11 URI names. Package pkcs11key replaces it, so that the SDK links no C code by itself.
var OpenURI = func(string) (*crypto.Ed25519PrivateKey, error) {
	return nil, errors.New("a PKCS #11 URI needs a program that is built with cgo and imports the package crypto/pkcs11key of Zuvaro")
}

// IsURI reports whether location is a PKCS #11 URI instead of a path.
func IsURI(location string) bool { return strings.HasPrefix(strings.ToLower(location), "pkcs11:") }

// OpenFirmKey returns the key of a firm or an auditor. location is the path of a key file, or a PKCS #11 URI.
func OpenFirmKey(location string) (*crypto.Ed25519PrivateKey, error) {
	if IsURI(location) {
		return OpenURI(location)
	}
	return ReadEd25519(location)
}
