// Package ed25519table verifies Ed25519 signatures under the ZIP-215 rules with a precomputed table for each key. It
// decides each signature by itself, without random weights, and handles only public values. The notation is that of
// RFC 8032. See journal/key-tables.md and journal/shared-cores.md.
package ed25519table

import (
	"math/bits"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A table is a set of signed combs. A scalar is written with 256 digits of +1 or -1. Plane j holds the digits j, j+4, j+8 and so on.
// The combs divide the digits of a plane into runs, their teeth, and each has an entry for every combination of its teeth, up to the
// sign. So a product takes one addition for each comb and plane, and a doubling between planes.
const (
	planeCount     = 4
	digitsPerPlane = 256 / planeCount
	// A small table takes 60 KiB, a large one 480 KiB, and the base point's 12 MiB.
	smallCombCount, largeCombCount, baseCombCount = 9, 6, 4
)

// comb has the entries for the toothCount digits of a plane from firstDigit.
type comb struct {
	firstDigit, toothCount uint8
	entries                []entry
}

// entry holds (y+x)/2, (y-x)/2 and d*x*y of a point, each little-endian and below 2^255.
type entry [3][32]byte

// Table is the immutable table of one public key.
type Table struct {
	key [32]byte
	// The entries are multiples of the negated key.
	keyCombs, baseCombs []comb
}

var (
	one  = new(field.Element).One()
	half = new(field.Element).Invert(new(field.Element).Add(one, one))
	// curveD is -121665/121666.
	curveD = new(field.Element).Negate(new(field.Element).Mult32(new(field.Element).Invert(new(field.Element).Mult32(one, 121666)), 121665))

	// identityEntry fills the steps of a lane whose table has fewer combs than another lane's.
	identityEntry = newEntry(new(field.Element), one)

	getBaseCombs = sync.OnceValue(func() []comb {
		return buildCombs(edwards25519.NewGeneratorPoint(), baseCombCount, allocatePermanentEntries)
	})
)

// NewTable returns a small table, or nil if key is no point or has small order. It takes about 0.4 ms, and 70 ms more the first time.
func NewTable(key [32]byte) *Table { return newTable(key, smallCombCount) }

// NewLargeTable is NewTable for 8 times the memory and time. A signature then takes a fifth less work.
func NewLargeTable(key [32]byte) *Table { return newTable(key, largeCombCount) }

func newTable(key [32]byte, combCount int) *Table {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil || new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil
	}
	keyCombs := buildCombs(point.Negate(point), combCount, func(count int) []entry { return make([]entry, count) })
	return &Table{key: key, keyCombs: keyCombs, baseCombs: getBaseCombs()}
}

// buildCombs returns combCount combs of point, which it overwrites. Their tooth counts differ by at most 1.
func buildCombs(point *edwards25519.Point, combCount int, allocateEntries func(count int) []entry) []comb {
	combs, entryCount := make([]comb, combCount), 0
	for index := range combs {
		first, end := index*digitsPerPlane/combCount, (index+1)*digitsPerPlane/combCount
		combs[index] = comb{firstDigit: uint8(first), toothCount: uint8(end - first)}
		entryCount += 1 << (end - first - 1)
	}
	entries := allocateEntries(entryCount)
	for index := range combs {
		next := &combs[index]
		next.entries, entries = entries[:1<<(next.toothCount-1)], entries[1<<(next.toothCount-1):]
		next.buildEntries(point)
	}
	return combs
}

// buildEntries takes the point of the first tooth, and replaces it with that of the next comb's. An entry adds the last tooth,
// and adds or subtracts each other tooth as the bit of its index is 1 or 0.
func (c *comb) buildEntries(point *edwards25519.Point) {
	sum, doubledTeeth := edwards25519.NewIdentityPoint(), make([]edwards25519.Point, c.toothCount)
	for tooth := range doubledTeeth {
		if tooth < len(doubledTeeth)-1 {
			sum.Subtract(sum, point)
		} else {
			sum.Add(sum, point)
		}
		doubledTeeth[tooth].Set(point.Double(point))
		for range planeCount - 1 {
			point.Double(point)
		}
	}
	// In the order of the Gray code, one tooth changes from each entry to the next.
	getIndex := func(rank int) int { return rank ^ rank>>1 }
	var pointBuffer [chunkSize]projectivePoint
	var products [chunkSize]field.Element
	points := pointBuffer[:min(chunkSize, len(c.entries))]
	for first := 0; first < len(c.entries); first += len(points) {
		for offset := range points {
			x, y, z, _ := sum.ExtendedCoordinates()
			points[offset] = projectivePoint{*x, *y, *z}
			next := first + offset + 1
			if tooth := bits.TrailingZeros(uint(next)); getIndex(next)>>tooth&1 == 1 {
				sum.Add(sum, &doubledTeeth[tooth])
			} else {
				sum.Subtract(sum, &doubledTeeth[tooth])
			}
		}
		normalizePoints(points, products[:])
		for offset := range points {
			c.entries[getIndex(first+offset)] = newEntry(&points[offset].x, &points[offset].y)
		}
	}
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
