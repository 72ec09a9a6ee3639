//go:build !cgo

package pkcs11key

import (
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

func openTokenKey(keyURI, bool) (*crypto.Ed25519PrivateKey, error) {
	return nil, errors.New("this program was built without cgo, so it cannot load the token's library")
}
