package comb

import (
	"slices"
	"sync"
)

// secretShape has 16 entries in a part, which are few enough to read them all.
var secretShape = shape{5, 51, 4}

// secretPart is a part of a table with each word of all its entries side by side.
type secretPart [3][4][2 * lanes]uint64

var secretTable = sync.OnceValue(func() []secretPart {
	parts := make([]secretPart, secretShape.parts())
	for i, e := range secretShape.baseTable() {
		for n := range e {
			for word := range e[n] {
				parts[i/secretShape.entries()][n][word][i%secretShape.entries()] = e[n][word]
			}
		}
	}
	return parts
})

// MultiplyBase replaces each scalar, which must be below the order, with the encoding of that multiple of the base point.
// It reports false, and leaves nothing of use, if a result is off the curve, which takes a fault of the machine.
//
// The scalars may be secret: no branch and no address depends on them. AVX2's floats are whole numbers, so none is
// subnormal, which is the one kind that takes longer.
func (w *Workspace) MultiplyBase(scalars [][32]byte) bool {
	defer clear(w.baseDigits[:])
	for some := range slices.Chunk(scalars, sharing*lanes) {
		points := w.points[:(len(some)+lanes-1)/lanes]
		for first := 0; first < len(points); first += abreast {
			w.walkSecrets(points[first:min(first+abreast, len(points))], some[first*lanes:])
		}
		makeAffine(points)
		for g := range points {
			if sound := points[g].onCurve(); slices.Contains(sound[:], false) {
				return false
			}
		}
		for i := range some {
			some[i] = points[i/lanes].encoding(i % lanes).bytes()
		}
	}
	return true
}

func (w *Workspace) walkSecrets(points []point, scalars [][32]byte) {
	for i := range min(len(scalars), len(points)*lanes) {
		w.baseDigits[i/lanes].set(i%lanes, secretShape, numberOf(scalars[i][:]))
	}
	for g := range points {
		points[g] = identity
	}
	table := secretTable()
	used := func(group int) int { return len(scalars) - group*lanes }
	for step := secretShape.steps - 1; step >= 0; step-- {
		for column := step; column < secretShape.columns; column += secretShape.steps {
			for g := range points {
				beginAddSecret(&points[g], &table[column/secretShape.steps], w.baseDigits[g].at(column), used(g))
			}
			for g := range points {
				finish(&points[g], true, used(g))
			}
		}
		for g := 0; g < len(points) && step > 0; g++ {
			points[g].shift(1)
		}
	}
}
