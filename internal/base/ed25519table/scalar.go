package ed25519table

import (
	"encoding/binary"
	"math/bits"
)

// scalar is an integer of 256 bits, from the lowest word.
type scalar [4]uint64

var (
	// groupOrder is L. Its two lowest words are L - 2^252.
	groupOrder = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}
	// wordResidues[i] is 2^(256+64i) modulo L.
	wordResidues = [4]scalar{
		{0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0x0fffffffffffffff},
		{0x5812631a5cf5d3ed, 0x93b8c838d39a5e06, 0xb2106215d086329a, 0x0ffffffffffffffe},
		{0x39822129a02a6271, 0xb64a7f435e4fdd95, 0x7ed9ce5a30a2c131, 0x02106215d086329a},
		{0x79daf520a00acb65, 0xe24babbe38d1d7a9, 0xb399411b7c309a3d, 0x0ed9ce5a30a2c131},
	}
)

func decodeScalar(encoded *[32]byte) (value scalar) {
	for index := range value {
		value[index] = binary.LittleEndian.Uint64(encoded[8*index:])
	}
	return value
}

// subtract returns s - other modulo 2^256, and a borrow of 1 if other is larger.
func (s *scalar) subtract(other *scalar) (difference scalar, borrow uint64) {
	difference[0], borrow = bits.Sub64(s[0], other[0], 0)
	difference[1], borrow = bits.Sub64(s[1], other[1], borrow)
	difference[2], borrow = bits.Sub64(s[2], other[2], borrow)
	difference[3], borrow = bits.Sub64(s[3], other[3], borrow)
	return difference, borrow
}

func (s *scalar) isBelowGroupOrder() bool {
	_, borrow := s.subtract(&groupOrder)
	return borrow == 1
}

// multiplyAdd returns left*right + addend + carry.
func multiplyAdd(left, right, addend, carry uint64) (high, low uint64) {
	high, low = bits.Mul64(left, right)
	low, firstCarry := bits.Add64(low, addend, 0)
	high, _ = bits.Add64(high, 0, firstCarry)
	low, secondCarry := bits.Add64(low, carry, 0)
	high, _ = bits.Add64(high, 0, secondCarry)
	return high, low
}

// reduceDigest returns the little-endian digest modulo L. The library's reduction takes constant time, and five times as long.
func reduceDigest(digest *[64]byte) scalar {
	// Each residue is below 2^253, so the sum of low and top * 2^256 is below 2^319.
	low, top := decodeScalar((*[32]byte)(digest[:])), uint64(0)
	for index := range wordResidues {
		word, residue, carry := binary.LittleEndian.Uint64(digest[32+8*index:]), &wordResidues[index], uint64(0)
		carry, low[0] = multiplyAdd(word, residue[0], low[0], carry)
		carry, low[1] = multiplyAdd(word, residue[1], low[1], carry)
		carry, low[2] = multiplyAdd(word, residue[2], low[2], carry)
		carry, low[3] = multiplyAdd(word, residue[3], low[3], carry)
		top += carry
	}
	// The bits from 252 on form a quotient of two words. Its multiple of L is at most 2^192 above the sum.
	quotientLow, quotientHigh := top<<4|low[3]>>60, top>>60
	low[3] &= 1<<60 - 1
	var excess scalar
	var carry uint64
	carry, excess[0] = multiplyAdd(quotientLow, groupOrder[0], 0, 0)
	excess[2], excess[1] = multiplyAdd(quotientLow, groupOrder[1], 0, carry)
	carry, excess[1] = multiplyAdd(quotientHigh, groupOrder[0], excess[1], 0)
	excess[3], excess[2] = multiplyAdd(quotientHigh, groupOrder[1], excess[2], carry)
	remainder, borrow := low.subtract(&excess)
	if borrow == 1 {
		negated, _ := excess.subtract(&low)
		remainder, _ = groupOrder.subtract(&negated)
	}
	return remainder
}
