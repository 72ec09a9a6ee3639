package evidence

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// heightsPerLeaf is the number of consecutive heights whose identities share one leaf.
const heightsPerLeaf = 64

// leafKey is height/heightsPerLeaf, then the class, then the SHA-256 of the validator's key. Keys
// sort by height, so expiry removes a prefix.
type leafKey [8 + 1 + crypto.HashSize]byte

func newLeafKey(height types.Height, class types.EvidenceClass, validator *crypto.BLSPublicKey) (key leafKey, heightBit uint64) {
	binary.BigEndian.PutUint64(key[:], uint64(height/heightsPerLeaf))
	key[8] = byte(class)
	validatorHash := hashValidatorKey(validator)
	copy(key[9:], validatorHash[:])
	return key, 1 << (height % heightsPerLeaf)
}

func hashValidatorKey(validator *crypto.BLSPublicKey) types.Hash {
	return crypto.HashBytes(validator[:])
}

func (k *leafKey) getValidatorHash() types.Hash { return types.Hash(k[9:]) }

func (k *leafKey) getFirstHeight() types.Height {
	return types.Height(binary.BigEndian.Uint64(k[:])) * heightsPerLeaf
}

func (k *leafKey) getBit(position int) int { return int(k[position/8]>>(7-position%8)) & 1 }

// findFirstDifference returns the position of the first bit in which the keys differ, or the key
// length in bits.
func (k *leafKey) findFirstDifference(other *leafKey) int {
	for index := range k {
		if difference := k[index] ^ other[index]; difference != 0 {
			return 8*index + bits.LeadingZeros8(difference)
		}
	}
	return leafPosition
}

// leafPosition is the branch position of a leaf: beyond every bit of a key.
const leafPosition = 8 * len(leafKey{})

// identityNode is a node of a persistent Merkle crit-bit trie; nil is the empty trie. Its shape and
// hash depend only on its content, an update copies one path, and the key length bounds the depth
// whatever heights an offender chooses.
type identityNode struct {
	// key is the lowest key below the node.
	key leafKey
	// position is the first bit in which the children's keys differ, or leafPosition.
	position   int
	heightBits uint64
	children   [2]*identityNode
	hash       types.Hash
}

func newLeaf(key leafKey, heightBits uint64) *identityNode {
	hash := crypto.HashTagged("zuvaro/evidence-leaf/v1", binary.BigEndian.AppendUint64(key[:len(key):len(key)], heightBits))
	return &identityNode{key: key, position: leafPosition, heightBits: heightBits, hash: hash}
}

func newBranch(position int, children [2]*identityNode) *identityNode {
	hash := crypto.HashTagged("zuvaro/evidence-branch/v1", append(children[0].hash[:], children[1].hash[:]...))
	return &identityNode{key: children[0].key, position: position, children: children, hash: hash}
}

func (n *identityNode) getHash() types.Hash {
	if n == nil {
		return types.Hash{}
	}
	return n.hash
}

func (n *identityNode) getHeightBits(key leafKey) uint64 {
	for n != nil && n.position != leafPosition {
		n = n.children[key.getBit(n.position)]
	}
	if n == nil || n.key != key {
		return 0
	}
	return n.heightBits
}

// addHeightBits returns the trie with heightBits added to the leaf of key.
func (n *identityNode) addHeightBits(key leafKey, heightBits uint64) *identityNode {
	if n == nil {
		return newLeaf(key, heightBits)
	}
	if position := n.key.findFirstDifference(&key); position < n.position {
		children := [2]*identityNode{n, n}
		children[key.getBit(position)] = newLeaf(key, heightBits)
		return newBranch(position, children)
	}
	if n.position == leafPosition {
		return newLeaf(key, n.heightBits|heightBits)
	}
	children, side := n.children, key.getBit(n.position)
	children[side] = children[side].addHeightBits(key, heightBits)
	return newBranch(n.position, children)
}

// removeBelow returns the trie without the leaves all of whose heights are below height.
func (n *identityNode) removeBelow(height types.Height) *identityNode {
	isKept := func(node *identityNode) bool {
		return binary.BigEndian.Uint64(node.key[:]) >= uint64(height/heightsPerLeaf)
	}
	switch {
	case n == nil || isKept(n):
		return n
	case n.position == leafPosition:
		return nil
	case !isKept(n.children[1]):
		return n.children[1].removeBelow(height)
	}
	if lower := n.children[0].removeBelow(height); lower != nil {
		return newBranch(n.position, [2]*identityNode{lower, n.children[1]})
	}
	return n.children[1]
}

// removeLeaves returns the trie without the leaves that match, among those all of whose heights are above height.
func (n *identityNode) removeLeaves(height types.Height, isMatch func(leaf *identityNode) bool) *identityNode {
	if n == nil {
		return nil
	}
	if n.position == leafPosition {
		if n.key.getFirstHeight() > height && isMatch(n) {
			return nil
		}
		return n
	}
	children := [2]*identityNode{n.children[0], n.children[1].removeLeaves(height, isMatch)}
	if n.children[1].key.getFirstHeight() > height {
		children[0] = children[0].removeLeaves(height, isMatch)
	}
	switch {
	case children == n.children:
		return n
	case children[0] == nil || children[1] == nil:
		return cmp.Or(children[0], children[1])
	}
	return newBranch(n.position, children)
}

// getLastHeight returns the greatest height of a leaf.
func getLastHeight(key *leafKey, heightBits uint64) types.Height {
	return key.getFirstHeight() + types.Height(bits.Len64(heightBits)-1)
}

// appendLeaves appends the leaves in key order.
func (n *identityNode) appendLeaves(leaves []*identityNode) []*identityNode {
	switch {
	case n == nil:
		return leaves
	case n.position == leafPosition:
		return append(leaves, n)
	}
	return n.children[1].appendLeaves(n.children[0].appendLeaves(leaves))
}

func (k *leafKey) isBefore(other *leafKey) bool { return bytes.Compare(k[:], other[:]) < 0 }
