package evidencenet

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// foldJob verifies shares of one statement that have disjoint signers. It checks their sum and bisects
// only on failure. The result holds only sums that were verified as such: two invalid shares can
// cancel, so a share of a valid sum is never taken for a valid vote.
type foldJob struct {
	scheme types.Scheme
	// check supplies the message and the validator set.
	check  types.SignatureCheck
	shares []types.Aggregate

	verified       []types.Aggregate
	invalidIndexes []int
	checkCount     int
}

func (j *foldJob) foldShares() {
	j.bisectShares(0, len(j.shares))
	if len(j.verified) > 1 {
		// Colluding keys can make a sum of valid parts the point at infinity, so it is checked too.
		if sum, isValid := j.verifySum(j.verified); isValid {
			j.verified = []types.Aggregate{sum}
		}
	}
}

func (j *foldJob) bisectShares(start, end int) {
	if sum, isValid := j.verifySum(j.shares[start:end]); isValid {
		j.verified = append(j.verified, sum)
	} else if end-start == 1 {
		j.invalidIndexes = append(j.invalidIndexes, start)
	} else {
		j.bisectShares(start, (start+end)/2)
		j.bisectShares((start+end)/2, end)
	}
}

func (j *foldJob) verifySum(shares []types.Aggregate) (types.Aggregate, bool) {
	sum := types.Aggregate{Signers: types.NewBitmap(j.check.Validators.GetCount())}
	signatures := make([]crypto.BLSSignature, len(shares))
	for index, share := range shares {
		addIfDisjoint(sum.Signers, share.Signers)
		signatures[index] = share.Signature
	}
	var err error
	if sum.Signature, err = j.scheme.Aggregate(signatures); err != nil {
		return sum, false
	}
	j.checkCount++
	return sum, j.scheme.Verify(types.SignatureCheck{Validators: j.check.Validators, Message: j.check.Message, Aggregate: sum})
}

// addIfDisjoint adds other to signers, which has the same length, unless they share a signer.
func addIfDisjoint(signers, other types.Bitmap) bool {
	for index := range signers {
		if signers[index]&other[index] != 0 {
			return false
		}
	}
	for index := range signers {
		signers[index] |= other[index]
	}
	return true
}
