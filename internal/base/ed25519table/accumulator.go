package ed25519table

import "filippo.io/edwards25519/field"

// portableAccumulator has one lane. It defines the formulas, those of Hisil, Wong, Carter and Dawson, that generate.go
// repeats in assembly.
type portableAccumulator struct{ x, y, z, t field.Element }

func (*portableAccumulator) getLaneCount() int { return 1 }

func (a *portableAccumulator) setIdentity() { *a = portableAccumulator{y: *one, z: *one} }

func (a *portableAccumulator) addEntries(steps []step, lane int) {
	var entries [maxStepsPerPlane][3]field.Element // Loading them first overlaps their cache misses.
	for index := range steps {
		for offset := range entries[index] {
			_, _ = entries[index][offset].SetBytes(steps[index].entries[lane][offset][:]) // It fails only for another length.
		}
	}
	for index := range steps {
		// The negated entry has its first two values exchanged and the third negated, which exchanges f and g.
		var e, h field.Element
		var gf [2]field.Element
		entry, sign := &entries[index], steps[index].negatedLanes>>lane&1
		h.Multiply(h.Add(&a.y, &a.x), &entry[sign])
		a.x.Multiply(e.Subtract(&a.y, &a.x), &entry[1-sign])
		a.t.Multiply(&a.t, &entry[2])
		e.Subtract(&h, &a.x)
		h.Add(&h, &a.x)
		gf[sign].Add(&a.z, &a.t)
		gf[1-sign].Subtract(&a.z, &a.t)
		a.setProducts(&e, &gf[1], &gf[0], &h)
	}
}

func (a *portableAccumulator) doublePoint() {
	var e, f, g, h field.Element
	e.Multiply(e.Add(&a.y, &a.y), &a.x)
	f.Multiply(f.Add(&a.z, &a.z), &a.z)
	h.Add(a.y.Square(&a.y), a.x.Square(&a.x))
	f.Subtract(&f, g.Subtract(&a.y, &a.x))
	a.setProducts(&e, &f, &g, &h)
}

func (a *portableAccumulator) setProducts(e, f, g, h *field.Element) {
	a.x.Multiply(e, f)
	a.y.Multiply(g, h)
	a.z.Multiply(f, g)
	a.t.Multiply(e, h)
}

func (a *portableAccumulator) getPoints(points []projectivePoint) {
	points[0] = projectivePoint{a.x, a.y, a.z}
}
