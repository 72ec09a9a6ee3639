package crypto

import (
	"crypto/rand"
	"crypto/sha512"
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
	key                         *curve.ExpandedEdwardsPoint
	commitment                  curve.EdwardsPoint
	weight, challenge, response scalar.Scalar
}

// VerifyEd25519Batch returns the ascending indexes of the checks that Verify refuses, or nil. It tests a randomly
// weighted sum of their equations, in which each key occurs once; see journal/signatures.md.
func VerifyEd25519Batch(checks []Ed25519Check) (invalidIndexes []int) {
	terms, invalidIndexes := decodeTerms(checks)
	if len(terms) > retryChunkSize && isSumValid(terms) {
		return invalidIndexes
	}
	for chunk := range slices.Chunk(terms, retryChunkSize) {
		if isSumValid(chunk) {
			continue
		}
		for index := range chunk {
			if check := &checks[chunk[index].checkIndex]; !check.Key.Verify(check.Message, check.Signature) {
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
		digest := sha512.Sum512(preimage)
		var weight [scalar.ScalarSize]byte
		copy(weight[:], weights[weightBytes*index:][:weightBytes])
		// These three fail only for an input of another length.
		_, _ = term.challenge.SetBytesModOrderWide(digest[:])
		_, _ = term.response.SetBits(response)
		_, _ = term.weight.SetBits(weight[:])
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

// isSumValid tests the sum of the equations of terms. Reducing a key's scalar modulo the group order changes
// only the small-order part of the sum, which the cofactor removes.
func isSumValid(terms []signatureTerm) bool {
	weights, commitments := make([]*scalar.Scalar, len(terms)), make([]*curve.EdwardsPoint, len(terms))
	basepointScalar := scalar.New()
	scalars, points := []*scalar.Scalar{basepointScalar}, []*curve.ExpandedEdwardsPoint{expandedBasepoint}
	keyScalars := map[*curve.ExpandedEdwardsPoint]*scalar.Scalar{}
	for index := range terms {
		term := &terms[index]
		keyScalar := keyScalars[term.key]
		if keyScalar == nil {
			keyScalar = scalar.New()
			keyScalars[term.key], scalars, points = keyScalar, append(scalars, keyScalar), append(points, term.key)
		}
		var product scalar.Scalar
		keyScalar.Add(keyScalar, product.Mul(&term.weight, &term.challenge))
		basepointScalar.Sub(basepointScalar, product.Mul(&term.weight, &term.response))
		weights[index], commitments[index] = &term.weight, &term.commitment
	}
	return new(curve.EdwardsPoint).ExpandedMultiscalarMulVartime(scalars, points, weights, commitments).IsSmallOrder()
}
