package ed25519table

import (
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var fieldModulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func decodeInteger(encoded []byte) *big.Int {
	reversed := slices.Clone(encoded)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

func encodeInteger(value *big.Int) (encoded [32]byte) {
	slices.Reverse(value.FillBytes(encoded[:]))
	return encoded
}

func deriveScalar(parts ...[]byte) *edwards25519.Scalar {
	return must(new(edwards25519.Scalar).SetUniformBytes(new(sha512.Sum512(slices.Concat(parts...)))[:]))
}

// getTorsionPoint returns multiple times a point of order 8.
func getTorsionPoint(multiple int) *edwards25519.Point {
	eighth := must(new(edwards25519.Point).SetExtendedCoordinates(eighthX, eighthY, one, new(field.Element).Multiply(eighthX, eighthY)))
	sum := edwards25519.NewIdentityPoint()
	for range multiple {
		sum.Add(sum, eighth)
	}
	return sum
}

// listEncodings returns the encodings of point and of its negation, with y unreduced too where that fits 255 bits.
func listEncodings(point *edwards25519.Point) (encodings [][32]byte) {
	y := decodeInteger(point.Bytes())
	for y.SetBit(y, 255, 0); y.BitLen() <= 255; y.Add(y, fieldModulus) {
		encodings = append(encodings, encodeInteger(y), encodeInteger(new(big.Int).SetBit(y, 255, 1)))
	}
	return encodings
}

type signer struct {
	secret *edwards25519.Scalar
	table  *Table
}

// newSigner returns a key that has a component of small order, unless torsionMultiple is 0. An even seed gives a large table.
func newSigner(seed, torsionMultiple int) signer {
	secret, combCount := deriveScalar(fmt.Append(nil, seed)), [...]int{largeCombCount, smallCombCount}[seed%2]
	point := new(edwards25519.Point).ScalarBaseMult(secret)
	return signer{secret, newTable([32]byte(point.Add(point, getTorsionPoint(torsionMultiple)).Bytes()), combCount)}
}

// signWithCommitment returns a check that is valid if commitment decodes to nonce times the base point, plus one of small order.
func (s signer) signWithCommitment(message []byte, nonce *edwards25519.Scalar, commitment [32]byte) Check {
	response := new(edwards25519.Scalar).MultiplyAdd(deriveScalar(commitment[:], s.table.key[:], message), s.secret, nonce)
	return Check{Table: s.table, Message: message, Signature: (*[64]byte)(slices.Concat(commitment[:], response.Bytes()))}
}

func (s signer) signMessage(message []byte, torsionMultiple int) Check {
	nonce := deriveScalar(message)
	point := new(edwards25519.Point).ScalarBaseMult(nonce)
	return s.signWithCommitment(message, nonce, [32]byte(point.Add(point, getTorsionPoint(torsionMultiple)).Bytes()))
}

func verifyWithLibrary(check Check) bool {
	return ed25519.VerifyWithOptions(check.Table.key[:], check.Message, check.Signature[:], &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215})
}

// requireLibraryVerdicts runs checks on every path, in calls of each of callSizes, and returns how many are valid.
func requireLibraryVerdicts(t *testing.T, checks []Check, callSizes ...int) (validCount int) {
	t.Helper()
	expected := make([]bool, len(checks))
	for index, check := range checks {
		if expected[index] = verifyWithLibrary(check); expected[index] {
			validCount++
		}
	}
	for _, path := range ListPaths() {
		for _, callSize := range callSizes {
			for index := range checks {
				checks[index].IsValid = !expected[index]
			}
			for call := range slices.Chunk(checks, callSize) {
				path.Verify(call)
			}
			for index, check := range checks {
				if check.IsValid != expected[index] {
					t.Fatalf("path %s, calls of %d: the verdict on key %x, message %x and signature %x is %v",
						path.Name, callSize, check.Table.key, check.Message, *check.Signature, check.IsValid)
				}
			}
		}
	}
	return validCount
}

func TestEveryPathAgreesWithTheLibraryOnPointsOfSmallOrder(t *testing.T) {
	var checks []Check
	for keyMultiple := range 8 {
		key := newSigner(keyMultiple, keyMultiple)
		for multiple := range 8 {
			for _, nonce := range []*edwards25519.Scalar{edwards25519.NewScalar(), deriveScalar([]byte{byte(multiple)})} {
				point := new(edwards25519.Point).ScalarBaseMult(nonce)
				for _, commitment := range listEncodings(point.Add(point, getTorsionPoint(multiple))) {
					checks = append(checks, key.signWithCommitment([]byte("message"), nonce, commitment))
				}
			}
		}
	}
	// With the nonce 0, all 22 encodings are valid. With another, the 8 negated commitments are not.
	if validCount := requireLibraryVerdicts(t, checks, 1, 3, len(checks)); validCount != 8*(22+8) || len(checks) != 8*(22+16) {
		t.Errorf("%d of %d signatures are valid, expected %d of %d", validCount, len(checks), 8*(22+8), 8*(22+16))
	}
}

func TestEveryPathAgreesWithTheLibraryOnDamagedSignatures(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 2)), []signer{newSigner(1, 0), newSigner(2, 0), newSigner(3, 5)}
	var checks []Check
	for bit := range 512 {
		key, message := keys[bit%len(keys)], binary.AppendUvarint(make([]byte, random.IntN(200)), uint64(bit))
		valid, damaged := key.signMessage(message, 0), key.signMessage(message, 0)
		damaged.Signature[bit/8] ^= 1 << (bit % 8)
		checks = append(checks, valid, damaged)
	}
	order := decodeInteger([]byte("\xed\xd3\xf5\x5c\x1a\x63\x12\x58\xd6\x9c\xf7\xa2\xde\xf9\xde\x14\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x10"))
	for multiple := range int64(15) {
		unreduced, otherKey, otherMessage := keys[0].signMessage(nil, 0), keys[0].signMessage(nil, 0), keys[0].signMessage(nil, 0)
		response := decodeInteger(unreduced.Signature[32:])
		*(*[32]byte)(unreduced.Signature[32:]) = encodeInteger(response.Add(response, new(big.Int).Mul(order, big.NewInt(multiple%14+1))))
		otherKey.Table, otherMessage.Message = keys[1].table, make([]byte, 1+multiple*5000)
		checks = append(checks, unreduced, otherKey, otherMessage)
	}
	random.Shuffle(len(checks), func(left, right int) { checks[left], checks[right] = checks[right], checks[left] })
	if validCount := requireLibraryVerdicts(t, checks, 9, 13, 14, chunkSize+1); validCount != 512 {
		t.Errorf("%d signatures are valid, expected 512", validCount)
	}
}

// A signer cannot choose its response, so this tests the sums directly.
func TestEveryPathSumsExtremeScalars(t *testing.T) {
	order := new(big.Int).Add(decodeInteger(new(edwards25519.Scalar).Negate(must(new(edwards25519.Scalar).SetCanonicalBytes(one.Bytes()))).Bytes()), big.NewInt(1))
	var scalars [][32]byte
	for _, center := range []*big.Int{order, new(big.Int).Lsh(big.NewInt(1), 64), new(big.Int).Lsh(big.NewInt(1), 252)} {
		for offset := range int64(4) {
			scalar := new(big.Int).Add(center, big.NewInt(offset-2))
			scalars = append(scalars, encodeInteger(scalar.Mod(scalar, order)))
		}
	}
	if !new(decodeScalar(&scalars[1])).isBelowGroupOrder() || new(decodeScalar(new(encodeInteger(order)))).isBelowGroupOrder() {
		t.Error("the limit of a response is not L")
	}
	table := newSigner(1, 0).table
	tables := slices.Repeat([]*Table{table, NewLargeTable(table.key)}, laneCount/2)
	negatedKey := new(edwards25519.Point).Negate(must(new(edwards25519.Point).SetBytes(table.key[:])))
	for _, response := range scalars {
		for _, challenge := range scalars {
			x, y, z, _ := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(must(new(edwards25519.Scalar).SetCanonicalBytes(challenge[:])),
				negatedKey, must(new(edwards25519.Scalar).SetCanonicalBytes(response[:]))).ExtendedCoordinates()
			var steps schedule
			var responses, challenges [laneCount]scalar
			for lane := range laneCount {
				responses[lane], challenges[lane] = decodeScalar(&response), decodeScalar(&challenge)
			}
			slices.Reverse(tables)
			steps.setLanes(tables, &responses, &challenges)
			for _, sum := range listAccumulators() {
				points := []projectivePoint{{}, {*x, *y, *z}}
				steps.sumEntries(sum, 0, points[:1])
				if normalizePoints(points, make([]field.Element, 2)); points[0].x.Equal(&points[1].x)&points[0].y.Equal(&points[1].y) != 1 {
					t.Errorf("%T: the sum for response %x and challenge %x differs from the library's", sum, response, challenge)
				}
			}
		}
	}
}

func listAccumulators() (accumulators []accumulator) {
	for _, path := range ListPaths() {
		w := path.workspaces.Get().(*workspace)
		accumulators = append(accumulators, w.single, w.parallel)
	}
	return accumulators
}

func TestNewTableRefusesTheKeysThatHaveNoValidSignature(t *testing.T) {
	keys := [][32]byte{{2}} // No point has y = 2.
	for multiple := range 8 {
		keys = append(keys, listEncodings(getTorsionPoint(multiple))...)
	}
	for _, key := range keys {
		if NewTable(key) != nil {
			t.Errorf("key %x has a table", key)
		}
	}
	if NewTable(encodeInteger(new(big.Int).Add(fieldModulus, big.NewInt(3)))) == nil {
		t.Error("the unreduced encoding of y = 3 has no table")
	}
}

// FuzzVerify damages the commitment before signing, so that the response fits it, and the signature afterwards.
func FuzzVerify(f *testing.F) {
	keys := []signer{newSigner(1, 0), newSigner(2, 1), newSigner(3, 2), newSigner(4, 4)}
	f.Add([]byte("message"), []byte{}, []byte{}, uint8(0), false)
	f.Add([]byte{}, []byte{31: 0x80}, []byte{}, uint8(4), true)
	f.Add([]byte{}, []byte{}, []byte{63: 0x10}, uint8(29), false)
	f.Fuzz(func(t *testing.T, message, commitmentDamage, signatureDamage []byte, selector uint8, isNonceZero bool) {
		key, nonce := keys[int(selector/8)%len(keys)], deriveScalar(message)
		if isNonceZero {
			nonce = edwards25519.NewScalar()
		}
		point := new(edwards25519.Point).ScalarBaseMult(nonce)
		encodings := listEncodings(point.Add(point, getTorsionPoint(int(selector%8))))
		commitment := encodings[int(selector/32)%len(encodings)]
		for index, mask := range commitmentDamage {
			commitment[index%32] ^= mask
		}
		check := key.signWithCommitment(message, nonce, commitment)
		for index, mask := range signatureDamage {
			check.Signature[index%64] ^= mask
		}
		checks := slices.Repeat([]Check{key.signMessage(message, int(selector%3))}, len(message)%laneCount)
		requireLibraryVerdicts(t, append(checks, check), 1, laneCount)
	})
}

func BenchmarkVerify(b *testing.B) {
	b.Run("small", func(b *testing.B) { benchmarkVerify(b, 240, 1) })
	b.Run("large", func(b *testing.B) { benchmarkVerify(b, 40, 0) })
}

// benchmarkVerify uses the keys whose seeds have seedParity.
func benchmarkVerify(b *testing.B, keyCount, seedParity int) {
	const checkCount = 4096
	keys, valid, invalid := make([]signer, keyCount), make([]Check, checkCount), make([]Check, checkCount)
	for index := range keys {
		keys[index] = newSigner(2*index+seedParity, 0)
	}
	for index := range valid {
		valid[index] = keys[index%keyCount].signMessage(fmt.Appendf(nil, "%080d", index), 0)
		invalid[index] = Check{Table: valid[index].Table, Message: make([]byte, 80), Signature: valid[index].Signature}
	}
	for _, path := range ListPaths() {
		for _, size := range []int{1, 2, 4, 8, 32, 256, -256} {
			checks, name := valid, fmt.Sprintf("%s/valid=%d", path.Name, size)
			if size < 0 {
				checks, name, size = invalid, fmt.Sprintf("%s/invalid=%d", path.Name, -size), -size
			}
			b.Run(name, func(b *testing.B) {
				for first := 0; b.Loop(); first = (first + size) % checkCount {
					path.Verify(checks[first : first+size])
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/signature")
			})
		}
	}
}

func BenchmarkNewTable(b *testing.B) {
	key := newSigner(1, 0).table.key
	for b.Loop() {
		NewTable(key)
	}
}
