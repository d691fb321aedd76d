// Package riblt is a keyed rateless invertible Bloom lookup table over ids,
// after Yang, Gilad and Alizadeh (arXiv 2402.02668).
//
// A set's sketch is a sequence of cells. An id goes into cell i with
// probability 1/(1+i/2), so every prefix is a sketch too, and a prefix of about
// 1.35 cells for each difference gives up the difference of two sets.
package riblt

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"

	"tallowreach.example/echomem/claim"
)

// CellSize is a cell's size on the wire: the sum, the check and one byte of the count.
const CellSize = claim.IDSize + 8 + 1

// A Key places ids in cells. Whoever knows it can make ids that never decode.
type Key [8]byte

// A Cell sums up some ids.
type Cell struct {
	sum   claim.ID
	check uint64
	count int8
}

func (c *Cell) toggle(id *claim.ID, check uint64, count int8) {
	for i := 0; i < claim.IDSize; i += 8 {
		binary.LittleEndian.PutUint64(c.sum[i:], binary.LittleEndian.Uint64(c.sum[i:])^binary.LittleEndian.Uint64(id[i:]))
	}
	c.check ^= check
	c.count += count
}

// A walk visits the cells of one id, in order.
type walk struct {
	id    claim.ID
	check uint64
	rng   rand.PCG
	cell  int
}

func (k Key) walk(id claim.ID) walk {
	var input [len(k) + claim.IDSize]byte
	copy(input[copy(input[:], k[:]):], id[:])
	hash := sha256.Sum256(input[:])
	w := walk{id: id, check: binary.BigEndian.Uint64(hash[:])}
	w.rng.Seed(binary.BigEndian.Uint64(hash[8:]), binary.BigEndian.Uint64(hash[16:]))
	return w
}

func (w *walk) step() {
	uniform := float64(w.rng.Uint64()>>11+1) / (1 << 53)
	gap := math.Ceil((float64(w.cell) + 1.5) * (1/math.Sqrt(uniform) - 1))
	w.cell += max(int(gap), 1)
}

// A Sketch is the first cells of a set's sequence.
type Sketch struct {
	key   Key
	Cells []Cell
}

// NewSketch returns the empty set's sketch. It can tell up to about cells/1.4 differences.
func NewSketch(key Key, cells int) *Sketch { return &Sketch{key: key, Cells: make([]Cell, cells)} }

// Add puts in an id that the set did not hold.
func (s *Sketch) Add(id claim.ID) { s.toggle(id, 1) }

// Remove takes out an id that the set holds.
func (s *Sketch) Remove(id claim.ID) { s.toggle(id, -1) }

func (s *Sketch) toggle(id claim.ID, count int8) {
	for w := s.key.walk(id); w.cell < len(s.Cells); w.step() {
		s.Cells[w.cell].toggle(&w.id, w.check, count)
	}
}

// ErrUndecodable means that the difference is too large for the sketch, or that the cells were false.
var ErrUndecodable = errors.New("riblt: the difference does not decode")

// A Decoder finds how a peer's set differs from ours, from the peer's cells.
type Decoder struct {
	Theirs, Ours []claim.ID // held by that side alone, in no order

	sketch *Sketch
	cells  []Cell // theirs less ours, less what is peeled
	peeled []peeled
}

type peeled struct {
	walk
	count int8
}

// NewDecoder starts to compare against our sketch, which must not change meanwhile.
func NewDecoder(ours *Sketch) *Decoder { return &Decoder{sketch: ours} }

// Done reports whether the whole difference is known. Every id is in cell 0.
func (d *Decoder) Done() bool { return len(d.cells) > 0 && d.cells[0] == Cell{} }

// Receive takes the peer's next cells.
func (d *Decoder) Receive(cells []Cell) error {
	start := len(d.cells)
	if len(cells) == 0 || start+len(cells) > len(d.sketch.Cells) {
		return ErrUndecodable
	}
	var work []int
	for i, cell := range cells {
		ours := &d.sketch.Cells[start+i]
		cell.toggle(&ours.sum, ours.check, -ours.count)
		d.cells, work = append(d.cells, cell), append(work, start+i)
	}
	for i := range d.peeled {
		work = d.remove(&d.peeled[i], work)
	}
	return d.peel(work)
}

// peel takes out the id of each cell that holds just one, until none does.
func (d *Decoder) peel(work []int) error {
	for len(work) > 0 {
		cell := d.cells[work[len(work)-1]]
		work = work[:len(work)-1]
		if cell.count != 1 && cell.count != -1 {
			continue
		}
		p := peeled{d.sketch.key.walk(cell.sum), cell.count}
		if p.check != cell.check {
			continue
		}
		if len(d.peeled) == len(d.cells) {
			return ErrUndecodable // false cells can peel for ever
		}
		if p.count == 1 {
			d.Theirs = append(d.Theirs, p.id)
		} else {
			d.Ours = append(d.Ours, p.id)
		}
		work = d.remove(&p, work)
		d.peeled = append(d.peeled, p)
	}
	return nil
}

// remove takes p out of the cells so far, and adds to work those left with one id.
func (d *Decoder) remove(p *peeled, work []int) []int {
	for ; p.cell < len(d.cells); p.step() {
		cell := &d.cells[p.cell]
		if cell.toggle(&p.id, p.check, -p.count); cell.count == 1 || cell.count == -1 {
			work = append(work, p.cell)
		}
	}
	return work
}
