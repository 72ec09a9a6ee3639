package transport

import (
	"math/bits"
	"time"
)

// initialWindowBytes is what TCP sends on an idle link in the first round trip.
const initialWindowBytes = 14_000

// GetSlowStartTime returns how much longer than a small message byteCount bytes take on an idle link.
func GetSlowStartTime(byteCount int, roundTrip time.Duration) time.Duration {
	return roundTrip * time.Duration(bits.Len(uint(byteCount/initialWindowBytes)))
}
