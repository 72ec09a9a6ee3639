package types

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/codec"
)

// AppendPublicKey appends the 32 bytes of key.
func AppendPublicKey(key *crypto.Ed25519PublicKey, buffer []byte) []byte {
	return append(buffer, key[:]...)
}

// ReadPublicKey reads the 32 bytes of an Ed25519 public key.
func ReadPublicKey(reader *codec.Reader) (key crypto.Ed25519PublicKey) {
	reader.ReadInto(key[:])
	return key
}

// AppendTo appends the canonical encoding.
func (k *FirmKey) AppendTo(buffer []byte) []byte {
	return append(AppendPublicKey(&k.PublicKey, buffer), byte(k.Roles))
}

// ReadFirmKey reads a key with its roles, which may be none.
func ReadFirmKey(reader *codec.Reader) FirmKey {
	key := FirmKey{PublicKey: ReadPublicKey(reader), Roles: Roles(reader.ReadUint8())}
	if key.Roles > KnownRoles {
		reader.Fail("key %s has unknown roles %d", key.PublicKey, key.Roles)
	}
	return key
}
