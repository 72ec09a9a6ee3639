package evidence

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// A stored statement beyond the next height is never evicted, because its submitter was told that it is kept. Distant statements
// can stay for years, so they leave the room of near ones free, and votes leave that of commit and confirm certificates free.
const (
	// futureAllowance bounds each kind of a signer's statements beyond the next height: the near ones, and for a distant one all.
	// A validator that is cut off for 30 heights meets about 120 from each signer.
	futureAllowance = 256
	// nearHeightCount is the number of heights after the next one that are near.
	nearHeightCount = 1024
)

// futureStatements holds a signer's verified observations beyond the next height: the finality certificates, and the others.
type futureStatements [2][]*Observation

func getFutureKind(observation *Observation) int {
	if verify.IsFinalityCertificate(observation.SignedStatement, observation.Validators) {
		return 0
	}
	return 1
}

func (f *futureStatements) hasRoom(kind int, height, nextHeight types.Height) bool {
	lastNearHeight, count := nextHeight+nearHeightCount, len(f[kind])
	if count >= futureAllowance && height <= lastNearHeight {
		for _, held := range f[kind] {
			if held.Height > lastNearHeight {
				count--
			}
		}
	}
	return count < futureAllowance
}

func (f *futureStatements) removeMatching(isMatch func(*Observation) bool) {
	for kind := range f {
		f[kind] = slices.DeleteFunc(f[kind], isMatch)
	}
}
