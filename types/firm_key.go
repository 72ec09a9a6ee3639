package types

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// AppendPublicKey appends the 32 bytes of key.
func AppendPublicKey(key *crypto.Ed25519PublicKey, buffer []byte) []byte {
	return append(buffer, key[:]...)
}

// ReadPublicKey reads the 32 bytes of an Ed25519 public key.
func ReadPublicKey(reader *Reader) (key crypto.Ed25519PublicKey) {
	reader.ReadInto(key[:])
	return key
}

// AppendTo appends the canonical encoding.
func (k *FirmKey) AppendTo(buffer []byte) []byte {
	return append(AppendPublicKey(&k.PublicKey, buffer), byte(k.Roles))
}

// ReadFirmKey reads a key with its roles, which may be none.
func ReadFirmKey(reader *Reader) FirmKey {
	key := FirmKey{PublicKey: ReadPublicKey(reader), Roles: Roles(reader.ReadUint8())}
	if key.Roles > KnownRoles {
		reader.Fail("key %s has unknown roles %d", key.PublicKey, key.Roles)
	}
	return key
}

// Roles is a set of permissions of a firm key. In JSON it is the number.
type Roles uint8

// The roles of firm keys.
const (
	RoleAdmin Roles = 1 << iota
	RoleSubmit
	RoleApprove
	RoleRead
	// RoleFollow admits a node key as a follower, which sees the transfers of all firms. Only an action grants it.
	RoleFollow
	// AllRoles holds every role that a genesis key can have.
	AllRoles = RoleAdmin | RoleSubmit | RoleApprove | RoleRead
	// KnownRoles holds every role.
	KnownRoles = AllRoles | RoleFollow
)

// FirmKey is a key with its roles.
type FirmKey struct {
	PublicKey crypto.Ed25519PublicKey `json:"public_key"`
	Roles     Roles                   `json:"roles"`
}
