package ed25519table

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519/field"
)

// maxLooseLimb is the bound that generate.go states.
const maxLooseLimb = 267<<52 - 1

func drawExtreme(random *rand.Rand, maximum uint64) uint64 {
	return [...]uint64{0, random.Uint64N(40), maximum, maximum, maximum - random.Uint64N(40), maximum >> 1, maximum>>1 + 1, random.Uint64N(maximum)}[random.IntN(8)]
}

// drawWords returns values in which whole runs of words are at their limits, since only those reach the rare carries.
func drawWords(random *rand.Rand, count int, maximum uint64) []uint64 {
	words := slices.Repeat([]uint64{drawExtreme(random, maximum)}, count)
	for range random.IntN(3) {
		words[random.IntN(count)] = drawExtreme(random, maximum)
	}
	return words
}

func sumWords(words []uint64, radixBits uint) *field.Element {
	sum := new(big.Int)
	for _, word := range slices.Backward(words) {
		sum.Add(sum.Lsh(sum, radixBits), new(big.Int).SetUint64(word))
	}
	return must(new(field.Element).SetBytes(new(encodeInteger(sum.Mod(sum, fieldModulus)))[:]))
}

// drawSteps returns entries that are no points. The formulas are polynomials, so they are defined for any values.
func drawSteps(random *rand.Rand) []step {
	steps := make([]step, 1+random.IntN(maxStepsPerPlane), maxStepsPerPlane+prefetchDistance)
	for index := range steps {
		steps[index].negatedLanes = random.Uint64N(1 << laneCount)
		for lane := range laneCount {
			drawn := new(entry)
			for offset := range drawn {
				for wordIndex, word := range drawWords(random, 4, 1<<64-1) {
					for byteIndex := range 8 {
						drawn[offset][8*wordIndex+byteIndex] = byte(word >> (8 * byteIndex))
					}
				}
				drawn[offset][31] &= 0x7f
			}
			steps[index].entries[lane] = drawn
		}
	}
	return steps
}

// requirePortableResults runs one operation on sum, whose lanes from firstLane have the values of expected.
func requirePortableResults(t *testing.T, random *rand.Rand, sum accumulator, firstLane int, expected []portableAccumulator) {
	t.Helper()
	steps, operation := drawSteps(random), random.IntN(3)
	runOperation := func(sum accumulator, lane int) {
		switch operation {
		case 0:
			sum.addEntries(steps, lane)
		case 1:
			sum.doublePoint()
		}
	}
	points := make([]projectivePoint, len(expected))
	runOperation(sum, firstLane)
	sum.getPoints(points)
	for offset, actual := range points {
		lane := &expected[offset]
		if runOperation(lane, firstLane+offset); actual.x.Equal(&lane.x)&actual.y.Equal(&lane.y)&actual.z.Equal(&lane.z) != 1 {
			t.Fatalf("operation %d, lane %d: the result is %x, expected %x", operation, firstLane+offset, actual, *lane)
		}
	}
}

func TestADXEqualsPortableArithmeticAtTheLimitsOfItsWords(t *testing.T) {
	if !hasADX {
		t.Skip("the processor has no ADX")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var sum adxAccumulator
		var values [4]field.Element
		for index := range values {
			sum[index] = [4]uint64(drawWords(random, 4, 1<<64-1))
			values[index] = *sumWords(sum[index][:], 64)
		}
		requirePortableResults(t, random, &sum, random.IntN(laneCount), []portableAccumulator{{values[0], values[1], values[2], values[3]}})
	}
}

func TestAVX2EqualsPortableArithmeticAtTheLimitsOfItsLimbs(t *testing.T) {
	if !slices.Contains(ListPaths(), avx2Path) {
		t.Skip("the processor has no AVX2")
	}
	const maxEvenLimb = 1 << 26 * 101 / 100
	random := rand.New(rand.NewPCG(1, 2))
	for range 2500 {
		var sum avx2Accumulator
		expected := make([]portableAccumulator, sum.getLaneCount())
		for lane := range expected {
			for index, value := range []*field.Element{&expected[lane].x, &expected[lane].y, &expected[lane].z, &expected[lane].t} {
				var limbs [5]uint64
				for limb, word := range drawWords(random, 10, [...]uint64{1<<26 - 1, maxEvenLimb}[random.IntN(2)]) {
					sum[index][limb][lane] = word >> (limb % 2)
					limbs[limb/2] += sum[index][limb][lane] << (26 * (limb % 2))
				}
				*value = *sumWords(limbs[:], limbBits)
			}
		}
		requirePortableResults(t, random, &sum, 4*random.IntN(2), expected)
		for _, value := range sum[:4] {
			for limb, lanes := range value {
				if maximum := uint64(maxEvenLimb >> (limb % 2)); slices.Max(lanes[:]) > maximum {
					t.Fatalf("limb %d is %#x, expected at most %#x", limb, slices.Max(lanes[:]), maximum)
				}
			}
		}
	}
}

func TestIFMAEqualsPortableArithmeticAtTheLimitsOfItsLimbs(t *testing.T) {
	if !slices.Contains(ListPaths(), ifmaPath) {
		t.Skip("the processor has no AVX-512 IFMA")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1500 {
		var sum ifmaAccumulator
		expected := make([]portableAccumulator, laneCount)
		for lane := range expected {
			for index, value := range []*field.Element{&expected[lane].x, &expected[lane].y, &expected[lane].z, &expected[lane].t} {
				limbs := drawWords(random, 5, [...]uint64{limbMask, 1<<52 - 1, maxLooseLimb}[random.IntN(3)])
				for limb := range limbs {
					sum[index][limb][lane] = limbs[limb]
				}
				*value = *sumWords(limbs, limbBits)
			}
		}
		requirePortableResults(t, random, &sum, 0, expected)
		for _, value := range sum[:4] {
			for _, limbs := range value {
				if slices.Max(limbs[:]) > maxLooseLimb {
					t.Fatalf("a limb is %#x, expected at most %#x", slices.Max(limbs[:]), uint64(maxLooseLimb))
				}
			}
		}
	}
}
