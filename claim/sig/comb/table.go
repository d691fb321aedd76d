package comb

import (
	"bytes"
	"iter"
	"slices"
	"sync"
	"unsafe"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// shape describes a comb. An odd scalar is written with the digits 1 and -1, in as many rows as there are teeth. A
// column of those then names one sum ±P ± 2^columns P ± 2^(2 columns) P and so on. A part of a table holds the half of
// those sums in which the last sign is plus, and the others are their negatives. Each part serves so many columns, one
// at each step, and is the part before it times 2^steps. So more parts take fewer doublings.
type shape struct{ teeth, columns, steps int }

func (s shape) entries() int { return 1 << (s.teeth - 1) }
func (s shape) parts() int   { return (s.columns + s.steps - 1) / s.steps }

// scratch is how many points fill needs.
func (s shape) scratch() int { return s.parts()*s.teeth + s.entries() }

// entry is an affine point as y + x, y - x and 2dxy, each below p.
type entry [3]number

// Size is one size of table: a key's comb and the base point's, which share their doublings.
type Size struct {
	key, base shape
	baseTable func() []entry
}

// Sizes has them all, the smallest first. Each also takes 32 additions for the base point.
var Sizes = []*Size{
	newSize(shape{5, 51, 51}), // 1.5 KiB: 50 doublings and 51 additions
	newSize(shape{5, 51, 26}), // 3 KiB: 25 and 51
	newSize(shape{6, 43, 22}), // 6 KiB: 21 and 43
	newSize(shape{6, 43, 11}), // 12 KiB: 10 and 43
	newSize(shape{7, 37, 10}), // 24 KiB: 9 and 37
	newSize(shape{8, 32, 8}),  // 48 KiB: 7 and 32
}

func newSize(key shape) *Size {
	base := shape{8, 32, key.steps}
	return &Size{key, base, sync.OnceValue(base.baseTable)}
}

func (s shape) baseTable() []entry {
	p, table := identity, make([]entry, s.parts()*s.entries())
	p.decode(0, edwards25519.NewGeneratorPoint().Bytes())
	s.fill([lanes][]entry{table}, p, make([]point, s.scratch()))
	return table
}

// Bytes returns the length of a key's Table.
func (s *Size) Bytes() int { return s.key.parts() * s.key.entries() * entryBytes }

// Table is the multiples of a key's negative from which its signatures are checked.
type Table []byte

func (t Table) entries() []entry {
	return unsafe.Slice((*entry)(unsafe.Pointer(unsafe.SliceData(t))), len(t)/entryBytes)
}

// Tables yields each key's index and Table, which lasts until the next. It skips a key that is not the canonical
// encoding of a point of large order. Eight cost little more than one.
func (s *Size) Tables(keys [][32]byte) iter.Seq2[int, Table] {
	return func(yield func(int, Table) bool) {
		scratch := make([]point, s.key.scratch())
		room := slices.Collect(slices.Chunk(make(Table, min(lanes, len(keys))*s.Bytes()), s.Bytes()))
		for first := 0; first < len(keys); first += lanes {
			p, into := identity, [lanes][]entry{}
			for lane := range min(lanes, len(keys)-first) {
				if p.decode(lane, keys[first+lane][:]) {
					into[lane] = room[lane].entries()
				}
			}
			p.negate()
			s.key.fill(into, p, scratch)
			for lane, filled := range into {
				if filled != nil && !yield(first+lane, room[lane]) {
					return
				}
			}
		}
	}
}

// decode sets one lane to a key, unless that is unfit. The two points whose x has two spellings are of small order.
func (p *point) decode(lane int, key []byte) bool {
	decoded, err := new(edwards25519.Point).SetBytes(key)
	if err != nil || new(edwards25519.Point).MultByCofactor(decoded).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return false
	}
	y, _ := new(field.Element).SetBytes(key) // fails only on a wrong length
	if spelt := y.Bytes(); !bytes.Equal(spelt[:31], key[:31]) || spelt[31] != key[31]&0x7f {
		return false
	}
	X, Y, Z, T := decoded.ExtendedCoordinates()
	for i, into := range []*element{&p.x, &p.y, &p.z, &p.t} {
		into.set(lane, numberOf([]*field.Element{X, Y, Z, T}[i].Bytes()))
	}
	return true
}

// fill writes the table of each lane of p that has one.
func (s shape) fill(tables [lanes][]entry, p point, scratch []point) {
	teeth, doubled := scratch[:s.parts()*s.teeth], 0
	for tooth := range s.teeth {
		for part := range s.parts() {
			at := tooth*s.columns + part*s.steps
			p.shift(at - doubled)
			teeth[part*s.teeth+tooth], doubled = p, at
		}
	}
	for part := range s.parts() {
		fillPart(tables, part*s.entries(), teeth[part*s.teeth:][:s.teeth], scratch[len(teeth):][:s.entries()])
	}
}

// fillPart writes the entries from the first on. It spoils the teeth.
func fillPart(tables [lanes][]entry, first int, teeth, sums []point) {
	lower := teeth[:len(teeth)-1]
	sums[0] = teeth[len(lower)]
	for _, negative := range lower {
		negative.negate()
		sums[0].add(&negative)
	}
	for tooth := range lower {
		lower[tooth].shift(1) // which turns its minus into plus
		for i := range 1 << tooth {
			sums[i|1<<tooth] = sums[i]
			sums[i|1<<tooth].add(&lower[tooth])
		}
	}
	makeAffine(sums)
	for i := range sums {
		var parts [3]element
		x, y := &sums[i].x, &sums[i].y
		add(&parts[0], y, x)
		subtract(&parts[1], y, x)
		multiply(&parts[2], x, y)
		multiply(&parts[2], &parts[2], &twiceD)
		for part := range parts {
			reduce(&parts[part])
			for lane, table := range tables {
				if table != nil {
					table[first+i][part] = parts[part].get(lane)
				}
			}
		}
	}
}
