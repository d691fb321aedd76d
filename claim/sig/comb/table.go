package comb

import (
	"bytes"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// shape describes a comb. An odd scalar is written with the digits 1 and -1, in as many rows of steps digits as
// there are teeth. A column of those then names one sum ±P ± 2^steps P ± 2^(2 steps) P and so on. A table holds the
// half of those sums in which the last sign is plus, and the others are their negatives.
type shape struct{ teeth, steps int }

// A key's table must be small, since thousands compete for the caches. The base point has the only one of its kind.
var keyShape, baseShape = shape{5, 51}, shape{8, 32}

func (s shape) entries() int { return 1 << (s.teeth - 1) }

// entry is an affine point as y + x, y - x and 2dxy, each below p.
type entry [3]number

// Table is the multiples of a key's negative from which its signatures are checked. It takes 1,536 bytes.
type Table [16]entry

// NewTables returns a Table for each key, or nil for one that is not the canonical encoding of a point of large
// order. Eight cost little more than one.
func (w *Workspace) NewTables(keys [][32]byte) (tables []*Table) {
	for group := range slices.Chunk(keys, lanes) {
		p, into := identity, [lanes][]entry{}
		for lane := range group {
			var table *Table
			if p.decode(lane, group[lane][:]) {
				table = new(Table)
				into[lane] = table[:]
			}
			tables = append(tables, table)
		}
		p.negate()
		keyShape.fill(into, p, w.points[:])
	}
	return tables
}

var baseTable = sync.OnceValue(func() []entry {
	p, table := identity, make([]entry, baseShape.entries())
	p.decode(0, edwards25519.NewGeneratorPoint().Bytes())
	baseShape.fill([lanes][]entry{table}, p, make([]point, baseShape.entries()+baseShape.teeth))
	return table
})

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

// fill writes the table of each lane of p that has one. It needs a point of scratch for each entry and tooth.
func (s shape) fill(tables [lanes][]entry, p point, scratch []point) {
	sums := scratch[:s.entries()]
	twice := scratch[len(sums):][:s.teeth-1] // turns a tooth's minus into plus
	sums[0] = identity
	for tooth := range twice {
		negative := p
		negative.negate()
		sums[0].add(&negative)
		p.shift(1)
		twice[tooth] = p
		p.shift(s.steps - 1)
	}
	sums[0].add(&p)
	for tooth := range twice {
		for i := range 1 << tooth {
			sums[i|1<<tooth] = sums[i]
			sums[i|1<<tooth].add(&twice[tooth])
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
					table[i][part] = parts[part].get(lane)
				}
			}
		}
	}
}
