package ed25519table

//go:generate sh -c "go run generate.go >accumulator_amd64.s"

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// The assembly keeps x, y, z and t in the first four values of an accumulator, and temporary results in the others.
// Their size classes are multiples of 64 bytes, which aligns them to cache lines.
type (
	// adxAccumulator has one lane. A value is any 4 words, from the lowest.
	adxAccumulator [10][4]uint64
	// avx2Accumulator has 4 lanes. A value has 10 limbs of 26 and 25 bits in turn, which it may exceed by 1%.
	avx2Accumulator [11][10][4]uint64
	// ifmaAccumulator has 8 lanes. A value has 5 limbs of radix 2^51, each below 267 * 2^52.
	ifmaAccumulator [10][5][laneCount]uint64
)

var (
	hasADX = cpu.X86.HasADX && cpu.X86.HasBMI2

	avx2Path = newPath("avx2", func() (single, parallel accumulator) { return newSingleAccumulator(), new(avx2Accumulator) })
	ifmaPath = newPath("ifma", func() (single, parallel accumulator) { return newSingleAccumulator(), new(ifmaAccumulator) })
)

// ListPaths returns the paths that this processor can run, from the slowest. GODEBUG=cpu.avx512f=off and cpu.avx2=off shorten it.
func ListPaths() []*Path {
	switch {
	case !cpu.X86.HasAVX2:
		return []*Path{portablePath}
	case !cpu.X86.HasAVX512F || !cpu.X86.HasAVX512IFMA:
		return []*Path{portablePath, avx2Path}
	}
	return []*Path{portablePath, avx2Path, ifmaPath}
}

func newSingleAccumulator() accumulator {
	if hasADX {
		return new(adxAccumulator)
	}
	return new(portableAccumulator)
}

//go:noescape
func addEntriesADX(sum *adxAccumulator, steps []step, lane int)

//go:noescape
func doublePointADX(sum *adxAccumulator)

//go:noescape
func addEntriesAVX2(sum *avx2Accumulator, steps []step, firstLane int)

//go:noescape
func doublePointAVX2(sum *avx2Accumulator)

//go:noescape
func addEntriesIFMA(sum *ifmaAccumulator, steps []step)

//go:noescape
func doublePointIFMA(sum *ifmaAccumulator)

func (*adxAccumulator) getLaneCount() int { return 1 }

func (a *adxAccumulator) setIdentity() {
	a[0], a[1], a[2], a[3] = [4]uint64{}, [4]uint64{1}, [4]uint64{1}, [4]uint64{}
}

func (a *adxAccumulator) addEntries(steps []step, lane int) {
	addEntriesADX(a, steps, lane)
}

func (a *adxAccumulator) doublePoint() { doublePointADX(a) }

func (a *adxAccumulator) getPoints(points []projectivePoint) {
	for index, element := range [...]*field.Element{&points[0].x, &points[0].y, &points[0].z} {
		setElement(element, a[index], a[index][3]>>63)
	}
}

func (*avx2Accumulator) getLaneCount() int { return 4 }

func (a *avx2Accumulator) setIdentity() {
	clear(a[:4])
	a[1][0], a[2][0] = [4]uint64{1, 1, 1, 1}, [4]uint64{1, 1, 1, 1}
}

func (a *avx2Accumulator) addEntries(steps []step, firstLane int) {
	addEntriesAVX2(a, steps, firstLane)
}

func (a *avx2Accumulator) doublePoint() { doublePointAVX2(a) }

func (a *avx2Accumulator) getPoints(points []projectivePoint) {
	for lane := range points {
		for index, element := range [...]*field.Element{&points[lane].x, &points[lane].y, &points[lane].z} {
			var limbs [5]uint64
			for limb := range limbs {
				limbs[limb] = a[index][2*limb][lane] + a[index][2*limb+1][lane]<<26
			}
			setElementFromLimbs(element, &limbs)
		}
	}
}

func (*ifmaAccumulator) getLaneCount() int { return laneCount }

func (a *ifmaAccumulator) setIdentity() {
	clear(a[:4])
	for lane := range laneCount {
		a[1][0][lane], a[2][0][lane] = 1, 1
	}
}

func (a *ifmaAccumulator) addEntries(steps []step, _ int) {
	addEntriesIFMA(a, steps)
}

func (a *ifmaAccumulator) doublePoint() { doublePointIFMA(a) }

func (a *ifmaAccumulator) getPoints(points []projectivePoint) {
	for lane := range points {
		for index, element := range [...]*field.Element{&points[lane].x, &points[lane].y, &points[lane].z} {
			limbs := &a[index]
			setElementFromLimbs(element, &[5]uint64{limbs[0][lane], limbs[1][lane], limbs[2][lane], limbs[3][lane], limbs[4][lane]})
		}
	}
}

// setElementFromLimbs takes limbs of radix 2^51 below 2^63, and overwrites them.
func setElementFromLimbs(element *field.Element, limbs *[5]uint64) {
	carry := 19 * (limbs[4] >> limbBits) // This leaves an overflow only for a few values.
	limbs[4] &= limbMask
	for index := range limbs {
		carry += limbs[index]
		limbs[index], carry = carry&limbMask, carry>>limbBits
	}
	setElement(element, [4]uint64{limbs[0] | limbs[1]<<51, limbs[1]>>13 | limbs[2]<<38, limbs[2]>>26 | limbs[3]<<25, limbs[3]>>39 | limbs[4]<<12}, carry)
}

// setElement sets element to the low 255 bits of words, plus overflow * 2^255. overflow is below 2^27.
func setElement(element *field.Element, words [4]uint64, overflow uint64) {
	var encoded [32]byte
	for index, word := range words {
		binary.LittleEndian.PutUint64(encoded[8*index:], word)
	}
	_, _ = element.SetBytes(encoded[:]) // It ignores the top bit, and fails only for another length.
	if overflow != 0 {
		element.Add(element, new(field.Element).Mult32(one, uint32(19*overflow)))
	}
}
