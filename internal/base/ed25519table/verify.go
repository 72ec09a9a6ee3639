package ed25519table

import (
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/multihash"
)

const (
	// chunkSize signatures share one field inversion.
	chunkSize = 128
	// With fewer than minBusyLanes signatures, one lane at a time is faster than all at once.
	minBusyLanes = 2
	// maxPooledBytes bounds the buffer for messages that a workspace keeps between calls.
	maxPooledBytes = 64 << 10
)

// Check is one signature of the key of Table.
type Check struct {
	Table     *Table
	Message   []byte
	Signature *[64]byte
	// IsValid is the result.
	IsValid bool
}

// Path is one implementation of the point arithmetic. All paths give the same results.
type Path struct {
	Name       string
	workspaces sync.Pool
}

type workspace struct {
	// single has one lane, and parallel as many as the path allows.
	single, parallel accumulator
	preimageBytes    []byte
	preimages        [chunkSize][]byte
	digests          [chunkSize][64]byte
	points           [chunkSize]projectivePoint
	products         [chunkSize]field.Element
	schedule         schedule
}

var (
	portablePath = newPath("portable", func() (single, parallel accumulator) { return new(portableAccumulator), new(portableAccumulator) })

	// eighthX and eighthY are a point of order 8, and (rootOfMinusOne, 0) is one of order 4.
	eighthX, eighthY, eighthDXY, rootOfMinusOne = computeTorsion()
)

// GetFastestPath returns the last of ListPaths.
func GetFastestPath() *Path {
	paths := ListPaths()
	return paths[len(paths)-1]
}

func newPath(name string, newAccumulators func() (single, parallel accumulator)) *Path {
	return &Path{Name: name, workspaces: sync.Pool{New: func() any {
		w := new(workspace)
		w.single, w.parallel = newAccumulators()
		return w
	}}}
}

func computeTorsion() (x, y, dxy, root *field.Element) {
	point, err := new(edwards25519.Point).SetBytes([]byte("\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05"))
	if err != nil {
		panic(err)
	}
	x, y, _, t := point.ExtendedCoordinates() // A decoded point has z = 1.
	root, _ = new(field.Element).SqrtRatio(new(field.Element).Negate(one), one)
	return x, y, t.Multiply(t, curveD), root
}

// Verify sets IsValid of each check. It is safe for concurrent use.
func (p *Path) Verify(checks []Check) {
	if len(checks) == 0 {
		return
	}
	w := p.workspaces.Get().(*workspace)
	for first := 0; first < len(checks); first += chunkSize {
		chunk := checks[first:min(first+chunkSize, len(checks))]
		w.computePoints(chunk)
		w.compareCommitments(chunk)
	}
	if cap(w.preimageBytes) <= maxPooledBytes {
		p.workspaces.Put(w)
	}
}

// computePoints sets each of w.points to [S]B - [k]A, apart from a point of small order, and IsValid to whether S is below L.
func (w *workspace) computePoints(checks []Check) {
	buffer := w.preimageBytes[:0]
	for index := range checks {
		check, start := &checks[index], len(buffer)
		buffer = append(append(append(buffer, check.Signature[:32]...), check.Table.key[:]...), check.Message...)
		w.preimages[index] = buffer[start:]
	}
	w.preimageBytes = buffer
	multihash.HashMessages512(w.digests[:], w.preimages[:len(checks)])
	for first := 0; first < len(checks); first += laneCount {
		points := w.points[first:min(first+laneCount, len(checks))]
		w.setSchedule(checks[first:][:len(points)], w.digests[first:])
		for lane := 0; lane < len(points); {
			sum := w.parallel
			if len(points)-lane < minBusyLanes {
				sum = w.single
			}
			end := lane + sum.getLaneCount()
			w.schedule.fillIdleLanes(len(points), end)
			w.schedule.sumEntries(sum, lane, points[lane:min(end, len(points))])
			lane = end
		}
	}
}

func (w *workspace) setSchedule(checks []Check, digests [][64]byte) {
	var tables [laneCount]*Table
	var responses, challenges [laneCount]scalar
	for lane := range checks {
		check := &checks[lane]
		tables[lane], responses[lane], challenges[lane] = check.Table, decodeScalar((*[32]byte)(check.Signature[32:])), reduceDigest(&digests[lane])
		// Whatever an unreduced response selects is an entry, so its sum is a point too.
		check.IsValid = responses[lane].isBelowGroupOrder()
	}
	w.schedule.setLanes(tables[:len(checks)], &responses, &challenges)
}

// compareCommitments clears IsValid unless R decodes to the computed point plus one of the 8 points of small order. That is
// the cofactored equation, without the square root that decoding R takes.
func (w *workspace) compareCommitments(checks []Check) {
	normalizePoints(w.points[:len(checks)], w.products[:])
	var pendingIndexes [chunkSize]uint8
	pendingCount := 0
	for index := range checks {
		if check := &checks[index]; check.IsValid && !w.points[index].matchesCoset(check.Signature) {
			w.points[pendingCount], pendingIndexes[pendingCount] = w.points[index].addEighthPoint(), uint8(index)
			pendingCount++
		}
	}
	if pendingCount == 0 {
		return
	}
	normalizePoints(w.points[:pendingCount], w.products[:])
	for offset, index := range pendingIndexes[:pendingCount] {
		checks[index].IsValid = w.points[offset].matchesCoset(checks[index].Signature)
	}
}

// matchesCoset reports whether R of signature decodes to p, which is normalized, plus a point whose order divides 4.
// As in ZIP-215, y need not be reduced, and x = 0 may have either sign.
func (p *projectivePoint) matchesCoset(signature *[64]byte) bool {
	var encodedY, zero field.Element
	_, _ = encodedY.SetBytes(signature[:32]) // It ignores the sign bit, and fails only for another length.
	x, y := p.x, p.y
	for range 4 {
		if y.Equal(&encodedY) == 1 && (x.IsNegative() == int(signature[31]>>7) || x.Equal(&zero) == 1) {
			return true
		}
		x, y = y, x // Adding (i, 0) to (x, y) gives (i*y, i*x).
		x.Multiply(&x, rootOfMinusOne)
		y.Multiply(&y, rootOfMinusOne)
	}
	return false
}

// addEighthPoint returns the sum of p, which is normalized, and a point of order 8.
func (p *projectivePoint) addEighthPoint() (sum projectivePoint) {
	var xDenominator, yDenominator, product field.Element
	product.Multiply(product.Multiply(&p.x, &p.y), eighthDXY)
	xDenominator.Add(one, &product)
	yDenominator.Subtract(one, &product)
	sum.x.Add(sum.x.Multiply(&p.x, eighthY), product.Multiply(&p.y, eighthX))
	sum.y.Add(sum.y.Multiply(&p.y, eighthY), product.Multiply(&p.x, eighthX))
	sum.x.Multiply(&sum.x, &yDenominator)
	sum.y.Multiply(&sum.y, &xDenominator)
	sum.z.Multiply(&xDenominator, &yDenominator)
	return sum
}
