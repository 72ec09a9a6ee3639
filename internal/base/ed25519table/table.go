// Package ed25519table verifies Ed25519 signatures under the ZIP-215 rules with a precomputed table for each key. It
// decides each signature by itself, without random weights, and handles only public values. The notation is that of
// RFC 8032. See journal/key-tables.md.
package ed25519table

import (
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A table is a signed comb. A scalar is written with 256 digits of +1 or -1. Plane j holds the digits j, j+8, j+16 and so on,
// and a comb has an entry for each combination of toothCount consecutive digits of a plane, up to the sign.
// So a product takes 32/toothCount additions for each plane, and a doubling between planes.
const (
	planeCount     = 8
	digitsPerPlane = 256 / planeCount
	// A key's table takes 48 KiB, and the base point's 6 MiB.
	keyToothCount, baseToothCount = 8, 16
	keyCombCount, baseCombCount   = digitsPerPlane / keyToothCount, digitsPerPlane / baseToothCount
	keyEntryCount, baseEntryCount = keyCombCount << (keyToothCount - 1), baseCombCount << (baseToothCount - 1)
)

// entry holds (y+x)/2, (y-x)/2 and d*x*y of a point, each little-endian and below 2^255.
type entry [3][32]byte

// Table is the immutable table of one public key.
type Table struct {
	key [32]byte
	// The entries are multiples of the negated key.
	keyEntries, baseEntries []entry
}

var (
	one  = new(field.Element).One()
	half = new(field.Element).Invert(new(field.Element).Add(one, one))
	// curveD is -121665/121666.
	curveD = new(field.Element).Negate(new(field.Element).Mult32(new(field.Element).Invert(new(field.Element).Mult32(one, 121666)), 121665))

	getBaseEntries = sync.OnceValue(func() []entry {
		return buildEntries(edwards25519.NewGeneratorPoint(), baseToothCount, allocatePermanentEntries(baseEntryCount))
	})
)

// NewTable returns nil if key is no point or has small order. It takes about 0.4 ms, and 60 ms more the first time.
func NewTable(key [32]byte) *Table {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil || new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil
	}
	keyEntries := buildEntries(point.Negate(point), keyToothCount, make([]entry, keyEntryCount))
	return &Table{key: key, keyEntries: keyEntries, baseEntries: getBaseEntries()}
}

// buildEntries fills and returns entries with the combs of point, which it overwrites. An entry adds the last tooth of its comb,
// and adds or subtracts each other tooth as the bit of its index is 1 or 0.
func buildEntries(point *edwards25519.Point, toothCount int, entries []entry) []entry {
	const chunkSize = 128
	multiples, doubledTeeth := make([]edwards25519.Point, 1<<(toothCount-1)), make([]edwards25519.Point, toothCount)
	points, products := make([]projectivePoint, chunkSize), make([]field.Element, chunkSize)
	for first := 0; first < len(entries); first += len(multiples) {
		multiples[0].Set(edwards25519.NewIdentityPoint())
		for tooth := range toothCount {
			if tooth < toothCount-1 {
				multiples[0].Subtract(&multiples[0], point)
			} else {
				multiples[0].Add(&multiples[0], point)
			}
			doubledTeeth[tooth].Set(point.Double(point))
			for range planeCount - 1 {
				point.Double(point)
			}
		}
		for tooth := range toothCount - 1 {
			for index := range 1 << tooth {
				multiples[1<<tooth+index].Add(&multiples[index], &doubledTeeth[tooth])
			}
		}
		for start := 0; start < len(multiples); start += chunkSize {
			for index := range points {
				x, y, z, _ := multiples[start+index].ExtendedCoordinates()
				points[index] = projectivePoint{*x, *y, *z}
			}
			normalizePoints(points, products)
			for index := range points {
				entries[first+start+index] = newEntry(&points[index].x, &points[index].y)
			}
		}
	}
	return entries
}

func newEntry(x, y *field.Element) entry {
	var plus, minus, product field.Element
	minus.Subtract(plus.Multiply(plus.Add(y, x), half), x)
	product.Multiply(product.Multiply(x, y), curveD)
	return entry{[32]byte(plus.Bytes()), [32]byte(minus.Bytes()), [32]byte(product.Bytes())}
}

// projectivePoint is (x/z, y/z). The curve's addition is complete, so z is never 0.
type projectivePoint struct{ x, y, z field.Element }

// normalizePoints divides x and y of each point by its z, with one inversion. It overwrites as many products.
func normalizePoints(points []projectivePoint, products []field.Element) {
	product := *one
	for index := range points {
		products[index] = product
		product.Multiply(&product, &points[index].z)
	}
	product.Invert(&product)
	for index := len(points) - 1; index >= 0; index-- {
		point, inverse := &points[index], &products[index]
		inverse.Multiply(inverse, &product)
		product.Multiply(&product, &point.z)
		point.x.Multiply(&point.x, inverse)
		point.y.Multiply(&point.y, inverse)
	}
}
