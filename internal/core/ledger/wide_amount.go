package ledger

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// wideAmount is a signed 128-bit sum of amounts. Waiting amounts are unfunded, so the supply does not bound their sum.
type wideAmount struct {
	high int64
	low  uint64
}

func toWideAmount(amount types.Amount) wideAmount { return wideAmount{low: uint64(amount)} }

func (a wideAmount) add(other wideAmount) wideAmount {
	low, carry := bits.Add64(a.low, other.low, 0)
	return wideAmount{a.high + other.high + int64(carry), low}
}

func (a wideAmount) negate() wideAmount { return wideAmount{^a.high, ^a.low}.add(wideAmount{low: 1}) }

func (a wideAmount) isNegative() bool { return a.high < 0 }

func (a wideAmount) compare(other wideAmount) int {
	return cmp.Or(cmp.Compare(a.high, other.high), cmp.Compare(a.low, other.low))
}

// clamp returns the nearest value from 0 to 2^64-1. No balance reaches the latter.
func (a wideAmount) clamp() uint64 {
	switch {
	case a.high < 0:
		return 0
	case a.high > 0:
		return math.MaxUint64
	}
	return a.low
}
