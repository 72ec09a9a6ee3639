package crypto

import (
	"bytes"
	"crypto/subtle"
	"math/big"
	"math/bits"
	"sync"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// This file multiplies a point of G1 by a secret scalar, which gnark-crypto does only in variable time. Here no branch and
// no address depends on the scalar. The library's field multiplication has no branch either, except for its last
// subtraction on a processor without ADX; a random Z, and a table without infinity, make every secret operand unpredictable.
// See journal/bls-library.md.

const halfScalarBytes = 16

// secretScalar is low + high*eigenvalue. Both halves are big-endian, and each 4 bits hold a digit from 1 to 16, less 1.
type secretScalar struct{ low, high [halfScalarBytes]byte }

// projectivePoint is (x/z, y/z) on y^2 = x^3 + 4. Infinity has z = 0.
type projectivePoint struct{ x, y, z fp.Element }

var (
	// eigenvalue is the square of the curve's seed minus 1. The group order is eigenvalue^2 + eigenvalue + 1.
	eigenvalue, _ = new(big.Int).SetString("ac45a4010001a40200000000ffffffff", 16)
	// getCubeRoot returns the root of unity for which (root*x, y) is eigenvalue times (x, y).
	getCubeRoot = sync.OnceValue(func() *fp.Element {
		_, _, generator, _ := gnark.Generators()
		return new(fp.Element).Div(&new(gnark.G1Affine).ScalarMultiplicationBase(eigenvalue).X, &generator.X)
	})
	// fieldModulus has the limbs of the modulus, from the lowest.
	fieldModulus = fp.Element{0xb9feffffffffaaab, 0x1eabfffeb153ffff, 0x6730d2a0f6b0f624, 0x64774b84f38512bf, 0x4b1ba7b6434bacd7, 0x1a0111ea397fe69a}
	threeB       = fp.NewElement(12)
)

// newSecretScalar splits scalar, which is below the group order. It runs once for a key, in variable time.
func newSecretScalar(scalar *big.Int) (split secretScalar) {
	ones := new(big.Int).SetBytes(bytes.Repeat([]byte{0x11}, halfScalarBytes))
	rest := new(big.Int).Sub(scalar, ones)
	rest.Sub(rest, ones.Mul(ones, eigenvalue)).Mod(rest, fr.Modulus())
	high, low := rest.DivMod(rest, eigenvalue, new(big.Int))
	low.FillBytes(split.low[:])
	high.FillBytes(split.high[:])
	return split
}

// multiplyPoint returns the scalar times point, which is in the subgroup and finite.
func (s *secretScalar) multiplyPoint(point *gnark.G1Affine) gnark.G1Affine {
	var multiples [16]projectivePoint
	base := &multiples[0]
	base.z.MustSetRandom()
	base.x.Mul(&point.X, &base.z)
	base.y.Mul(&point.Y, &base.z)
	for index := 1; index < len(multiples); index++ {
		multiples[index] = multiples[index-1]
		multiples[index].addPoint(base)
	}
	sum, cubeRoot := projectivePoint{y: fp.One()}, getCubeRoot()
	for index := range 2 * halfScalarBytes {
		for range 4 {
			sum.doublePoint()
		}
		shift := 4 - 4*(index%2)
		low, high := selectMultiple(&multiples, s.low[index/2]>>shift&15), selectMultiple(&multiples, s.high[index/2]>>shift&15)
		high.x.Mul(&high.x, cubeRoot)
		sum.addPoint(&low)
		sum.addPoint(&high)
	}
	var mask, inverse fp.Element // Inverse takes variable time, so its operand is masked.
	inverse.Inverse(inverse.Mul(&sum.z, mask.MustSetRandom())).Mul(&inverse, &mask)
	return gnark.G1Affine{X: *sum.x.Mul(&sum.x, &inverse), Y: *sum.y.Mul(&sum.y, &inverse)}
}

// selectMultiple returns multiples[digit], and reads every entry.
//
//go:norace
func selectMultiple(multiples *[16]projectivePoint, digit byte) (selected projectivePoint) {
	for index := range multiples {
		mask, entry := -uint64(subtle.ConstantTimeByteEq(byte(index), digit)), &multiples[index]
		for limb := range fp.Limbs {
			selected.x[limb] |= entry.x[limb] & mask
			selected.y[limb] |= entry.y[limb] & mask
			selected.z[limb] |= entry.z[limb] & mask
		}
	}
	return selected
}

// addPoint adds q to p with the complete formulas of Renes, Costello and Batina, which have no special case.
func (p *projectivePoint) addPoint(q *projectivePoint) {
	var xx, yy, zz, xy, yz, xz, sum, difference, product fp.Element
	xx.Mul(&p.x, &q.x)
	yy.Mul(&p.y, &q.y)
	zz.Mul(&p.z, &q.z)
	subtractField(&xy, xy.Mul(addField(&xy, &p.x, &p.y), addField(&sum, &q.x, &q.y)), addField(&difference, &xx, &yy))
	subtractField(&yz, yz.Mul(addField(&yz, &p.y, &p.z), addField(&sum, &q.y, &q.z)), addField(&difference, &yy, &zz))
	subtractField(&xz, xz.Mul(addField(&xz, &p.x, &p.z), addField(&sum, &q.x, &q.z)), addField(&difference, &xx, &zz))
	addField(&xx, &xx, addField(&sum, &xx, &xx))
	addField(&sum, &yy, zz.Mul(&zz, &threeB))
	subtractField(&difference, &yy, &zz)
	xz.Mul(&xz, &threeB)
	subtractField(&p.x, p.x.Mul(&xy, &difference), product.Mul(&yz, &xz))
	addField(&p.y, p.y.Mul(&sum, &difference), product.Mul(&xx, &xz))
	addField(&p.z, p.z.Mul(&yz, &sum), product.Mul(&xx, &xy))
}

// doublePoint is addPoint for q = p, in 9 multiplications instead of 14.
func (p *projectivePoint) doublePoint() {
	var yy, zz, eightYY, sum, difference fp.Element
	yy.Square(&p.y)
	zz.Square(&p.z).Mul(&zz, &threeB)
	addField(&eightYY, addField(&eightYY, addField(&eightYY, &yy, &yy), &eightYY), &eightYY)
	subtractField(&difference, &yy, addField(&sum, &zz, addField(&sum, &zz, &zz)))
	addField(&p.x, p.x.Mul(&p.x, &p.y).Mul(&p.x, &difference), &p.x)
	p.z.Mul(&p.z, &p.y).Mul(&p.z, &eightYY)
	addField(&p.y, p.y.Mul(&difference, addField(&sum, &yy, &zz)), zz.Mul(&zz, &eightYY))
}

// addField sets sum to left + right and returns it. Unlike the library's addition, it has no branch.
//
//go:norace
func addField(sum, left, right *fp.Element) *fp.Element {
	var carry uint64
	sum[0], carry = bits.Add64(left[0], right[0], 0)
	sum[1], carry = bits.Add64(left[1], right[1], carry)
	sum[2], carry = bits.Add64(left[2], right[2], carry)
	sum[3], carry = bits.Add64(left[3], right[3], carry)
	sum[4], carry = bits.Add64(left[4], right[4], carry)
	sum[5], _ = bits.Add64(left[5], right[5], carry)
	return subtractField(sum, sum, &fieldModulus)
}

// subtractField sets difference to left - right, plus the modulus if that is negative, and returns it.
//
//go:norace
func subtractField(difference, left, right *fp.Element) *fp.Element {
	limb0, borrow := bits.Sub64(left[0], right[0], 0)
	limb1, borrow := bits.Sub64(left[1], right[1], borrow)
	limb2, borrow := bits.Sub64(left[2], right[2], borrow)
	limb3, borrow := bits.Sub64(left[3], right[3], borrow)
	limb4, borrow := bits.Sub64(left[4], right[4], borrow)
	limb5, borrow := bits.Sub64(left[5], right[5], borrow)
	mask, carry := -borrow, uint64(0)
	term0, term1, term2 := fieldModulus[0]&mask, fieldModulus[1]&mask, fieldModulus[2]&mask
	term3, term4, term5 := fieldModulus[3]&mask, fieldModulus[4]&mask, fieldModulus[5]&mask
	difference[0], carry = bits.Add64(limb0, term0, carry)
	difference[1], carry = bits.Add64(limb1, term1, carry)
	difference[2], carry = bits.Add64(limb2, term2, carry)
	difference[3], carry = bits.Add64(limb3, term3, carry)
	difference[4], carry = bits.Add64(limb4, term4, carry)
	difference[5], _ = bits.Add64(limb5, term5, carry)
	return difference
}
