package crypto

import (
	"crypto/rand"
	"crypto/sha512"
	"math/big"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// weightBytes makes the probability 2^-128 that a sum with an invalid signature passes.
	weightBytes = 16
	// A sum that fails is repeated for chunks of retryChunkSize signatures, and a chunk that fails is verified
	// one by one. So no signature is in more than three checks, however many are invalid.
	retryChunkSize = 32
)

var (
	// keyPoints holds only keys that Verify can accept. New fails only for a size below 1.
	keyPoints, _      = lru.New[Ed25519PublicKey, *curve.ExpandedEdwardsPoint](expandedKeyCacheSize)
	expandedBasepoint = curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)
	// groupOrder is L of RFC 8032.
	groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
)

// Ed25519Check is one signature to verify.
type Ed25519Check struct {
	Key       Ed25519PublicKey
	Message   []byte
	Signature Ed25519Signature
}

// signatureTerm is the equation [8]([z]R + [zk]A - [zS]B) = 0 of one signature, with the notation of RFC 8032
// and a secret random weight z.
type signatureTerm struct {
	checkIndex int
	// key is A, commitment is R, challenge is k and response is S.
	key        *curve.ExpandedEdwardsPoint
	commitment curve.EdwardsPoint
	// These are big-endian, for math/big.
	weight    [weightBytes]byte
	challenge [sha512.Size]byte
	response  [scalar.ScalarSize]byte
}

// VerifyEd25519Batch returns the ascending indexes of the checks that Verify refuses, or nil.
func VerifyEd25519Batch(checks []Ed25519Check) (invalidIndexes []int) {
	return registry.verifyChecks(checks)
}

// verifyWeightedSums is VerifyEd25519Batch for keys without a table. It tests a randomly weighted sum of the equations,
// in which each key occurs once; see journal/signatures.md.
func verifyWeightedSums(checks []Ed25519Check) (invalidIndexes []int) {
	terms, invalidIndexes := decodeTerms(checks)
	if len(terms) > retryChunkSize && isSumValid(terms) {
		return invalidIndexes
	}
	for chunk := range slices.Chunk(terms, retryChunkSize) {
		if isSumValid(chunk) {
			continue
		}
		for index := range chunk {
			if !checks[chunk[index].checkIndex].verifyWithoutTable() {
				invalidIndexes = append(invalidIndexes, chunk[index].checkIndex)
			}
		}
	}
	slices.Sort(invalidIndexes)
	return invalidIndexes
}

// decodeTerms returns the terms of the well-formed checks, and the indexes of the others.
func decodeTerms(checks []Ed25519Check) (terms []signatureTerm, malformedIndexes []int) {
	terms = make([]signatureTerm, 0, len(checks))
	weights := make([]byte, weightBytes*len(checks))
	_, _ = rand.Read(weights) // Documented never to fail.
	// keys keeps one point for each key even if keyPoints evicts it, and nil for a key that is refused.
	keys := map[Ed25519PublicKey]*curve.ExpandedEdwardsPoint{}
	var preimage []byte
	for index := range checks {
		check := &checks[index]
		key, isKnown := keys[check.Key]
		if !isKnown {
			key = decodeKey(check.Key)
			keys[check.Key] = key
		}
		term := signatureTerm{checkIndex: index, key: key}
		commitment, response := check.Signature[:curve.CompressedPointSize], check.Signature[curve.CompressedPointSize:]
		_, commitmentErr := term.commitment.SetCompressedY((*curve.CompressedEdwardsY)(commitment))
		if key == nil || commitmentErr != nil || !scalar.ScMinimalVartime(response) {
			malformedIndexes = append(malformedIndexes, index)
			continue
		}
		preimage = append(append(append(preimage[:0], commitment...), check.Key[:]...), check.Message...)
		term.weight, term.challenge, term.response = [weightBytes]byte(weights[weightBytes*index:]), sha512.Sum512(preimage), [scalar.ScalarSize]byte(response)
		slices.Reverse(term.challenge[:])
		slices.Reverse(term.response[:])
		terms = append(terms, term)
	}
	return terms, malformedIndexes
}

// decodeKey returns nil if key is no point or has small order.
func decodeKey(key Ed25519PublicKey) *curve.ExpandedEdwardsPoint {
	if expanded, isCached := keyPoints.Get(key); isCached {
		return expanded
	}
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&key))
	if err != nil || point.IsSmallOrder() {
		return nil
	}
	expanded := curve.NewExpandedEdwardsPoint(point)
	keyPoints.Add(key, expanded)
	return expanded
}

// isSumValid tests the sum of the equations of terms. It adds the products as integers and reduces each sum once.
// That reduction changes only the small-order part of the result, which the cofactor removes.
func isSumValid(terms []signatureTerm) bool {
	weights, commitments := make([]scalar.Scalar, len(terms)), make([]*curve.EdwardsPoint, len(terms))
	weightPointers := make([]*scalar.Scalar, len(terms))
	var basepointSum, weight, factor, product big.Int
	sums := map[*curve.ExpandedEdwardsPoint]*big.Int{expandedBasepoint: &basepointSum}
	for index := range terms {
		term := &terms[index]
		keySum := sums[term.key]
		if keySum == nil {
			keySum = new(big.Int)
			sums[term.key] = keySum
		}
		weight.SetBytes(term.weight[:])
		keySum.Add(keySum, product.Mul(&weight, factor.SetBytes(term.challenge[:])))
		basepointSum.Sub(&basepointSum, product.Mul(&weight, factor.SetBytes(term.response[:])))
		weightPointers[index], commitments[index] = setScalar(&weights[index], &weight), &term.commitment
	}
	scalars, points := make([]*scalar.Scalar, 0, len(sums)), make([]*curve.ExpandedEdwardsPoint, 0, len(sums))
	for point, sum := range sums {
		scalars, points = append(scalars, setScalar(scalar.New(), sum.Mod(sum, groupOrder))), append(points, point)
	}
	return new(curve.EdwardsPoint).ExpandedMultiscalarMulVartime(scalars, points, weightPointers, commitments).IsSmallOrder()
}

// setScalar sets target to value, which is from 0 to groupOrder-1, and returns target.
func setScalar(target *scalar.Scalar, value *big.Int) *scalar.Scalar {
	var encoded [scalar.ScalarSize]byte
	slices.Reverse(value.FillBytes(encoded[:]))
	_, _ = target.SetBits(encoded[:]) // It fails only for an input of another length.
	return target
}
