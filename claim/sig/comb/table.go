package comb

import (
	"bytes"
	"sync"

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

// combs is a key's and the base point's, which share their doublings.
type combs struct {
	key, base shape
	baseTable func() []entry
}

func newCombs(key, base shape) *combs {
	return &combs{key, base, sync.OnceValue(func() []entry {
		p, table := identity, make([]entry, base.parts()*base.entries())
		p.decode(0, edwards25519.NewGeneratorPoint().Bytes())
		base.fill([lanes][]entry{table}, p, make([]point, base.scratch()))
		return table
	})}
}

// A key's table must usually be small, since thousands compete for a node's memory and the caches. That
// takes 50 doublings and 83 additions. A wide one takes 10 and 75, and is worth making for a few dozen signatures.
var (
	narrow = newCombs(shape{5, 51, 51}, shape{8, 32, 51})
	wide   = newCombs(shape{6, 43, 11}, shape{8, 32, 11})
)

// entry is an affine point as y + x, y - x and 2dxy, each below p.
type entry [3]number

// Table is the multiples of a key's negative from which its signatures are checked. It takes 1,536 bytes.
type Table [16]entry

// WideTable is a Table that takes 12 KiB, and a third less arithmetic.
type WideTable [4 * 32]entry

// NewTables returns a Table for each key, or nil for one that is not the canonical encoding of a point of large
// order. Eight cost little more than one.
func (w *Workspace) NewTables(keys [][32]byte) []*Table {
	tables := make([]*Table, len(keys))
	narrow.key.fillEach(keys, w.points[:], func(i int) []entry { tables[i] = new(Table); return tables[i][:] })
	return tables
}

// NewWideTables is NewTables for WideTables.
func (w *Workspace) NewWideTables(keys [][32]byte) []*WideTable {
	tables := make([]*WideTable, len(keys))
	wide.key.fillEach(keys, w.points[:], func(i int) []entry { tables[i] = new(WideTable); return tables[i][:] })
	return tables
}

// fillEach asks for the memory of each fit key's table, and fills it.
func (s shape) fillEach(keys [][32]byte, scratch []point, room func(i int) []entry) {
	for first := 0; first < len(keys); first += lanes {
		p, into := identity, [lanes][]entry{}
		for lane := range min(lanes, len(keys)-first) {
			if p.decode(lane, keys[first+lane][:]) {
				into[lane] = room(first + lane)
			}
		}
		p.negate()
		s.fill(into, p, scratch)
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
