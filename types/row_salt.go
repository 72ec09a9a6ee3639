package types

import (
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// RowSaltSeed derives the salts of a batch's rows from Protocol3 on. Only a holder of the batch knows it. A signer with a random
// nonce or randomized signatures can therefore tell from a receipt whether its own batch executed, or another with the same rows.
type RowSaltSeed Hash

const rowSaltTag = "zuvaro/row-salts/v1"

// GetRowSaltSeed returns the hash of the signatures, which depend on the nonce.
func (b *Batch) GetRowSaltSeed() RowSaltSeed {
	return RowSaltSeed(crypto.HashTagged(rowSaltTag, b.GetSignatureBytes()))
}

// GetSalt returns the salt of the row at index.
func (s *RowSaltSeed) GetSalt(index int) Salt {
	var preimage [len(s) + 4]byte
	binary.BigEndian.PutUint32(preimage[copy(preimage[:], s[:]):], uint32(index))
	hash := crypto.HashBytes(preimage[:])
	return Salt(hash[:])
}
