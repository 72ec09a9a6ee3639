package types

import (
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// Account holds one asset for one firm. The id of a closed account is never reused.
type Account struct {
	ID       AccountID `json:"id,string"`
	Firm     FirmID    `json:"firm"`
	Asset    Asset     `json:"asset"`
	Balance  Amount    `json:"balance,string"`
	IsClosed bool      `json:"is_closed"`
	// Reserved is the part of Balance that open instructions hold.
	Reserved Amount `json:"reserved,string,omitzero"`
}

// GetAvailable returns the part of the booked balance that a new debit can use.
func (a *Account) GetAvailable() Amount { return a.Balance - a.Reserved }

// PutLeaf writes the 64 bytes whose SHA-256 is the account's leaf in the accounts tree: salt, id and
// balance in first; firm, closed flag, asset, zero padding and the reserved amount in second.
func (a *Account) PutLeaf(first, second *Hash, salt *Salt) {
	*(*Salt)(first[:]) = *salt
	binary.BigEndian.PutUint64(first[16:], uint64(a.ID))
	binary.BigEndian.PutUint64(first[24:], uint64(a.Balance))
	*second = Hash{}
	binary.BigEndian.PutUint16(second[:], uint16(a.Firm))
	if a.IsClosed {
		second[2] = 1
	}
	second[3], second[4] = a.Asset.decimals, a.Asset.codeLength
	*(*[MaxAssetCodeLength]byte)(second[5:]) = a.Asset.code
	binary.BigEndian.PutUint64(second[24:], uint64(a.Reserved))
}

// AccountProof links one account to a state root.
type AccountProof struct {
	Account Account `json:"account"`
	Salt    Salt    `json:"salt"`
	// Index is the account's leaf among the AccountCount leaves of the accounts tree.
	Index        uint32 `json:"index"`
	AccountCount uint32 `json:"account_count"`
	Path         []Hash `json:"path"`
	// RemainderHash covers all replicated state other than the accounts.
	RemainderHash Hash `json:"remainder_hash"`
}

// AccountsProof links many accounts to a state root.
type AccountsProof struct {
	AccountCount  uint32
	RemainderHash Hash
	Ranges        []AccountRange
}

// AccountRange holds consecutive leaves of the accounts tree, from FirstIndex, with their range proof.
type AccountRange struct {
	FirstIndex uint32
	Accounts   []Account
	// Salts has one element for each account.
	Salts []Salt
	Path  []Hash
}

// HashState returns the state root for the root of the accounts tree and the hash of all other state.
func HashState(accountsRoot, remainderHash Hash) Hash {
	return crypto.HashTagged("zuvaro/state/v1", appendHashes(make([]byte, 0, 64), accountsRoot, remainderHash))
}
