package query

import (
	"bytes"
	"cmp"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// runNames numbers runs, reports and keys by their digests, from 1.
type runNames struct {
	numbers map[claim.Digest]uint32
	names   []runName
	// last is the run that was last asked for, which spares most of the reading and hashing.
	last       tally.RunRef
	lastNumber uint32
}

type runName struct {
	digest claim.Digest
	text   tally.RunRef // once it has been seen as a run
}

// noteText keeps the earliest reference, which the readers of earlier snapshots can follow too.
func (n *runName) noteText(ref tally.RunRef) {
	if n.text == 0 || ref != 0 && ref < n.text {
		n.text = ref
	}
}

// claimOf is number for a row.
func (n *runNames) claimOf(v *View, r *tally.Row) (counting.Claim, error) {
	s, err := v.Index.StepOf(r)
	if err != nil {
		return s.Claim, err
	}
	return n.number(v, &s)
}

// number returns a step's claim with the numbers of its run, its report and its key.
func (n *runNames) number(v *View, s *tally.Step) (c counting.Claim, err error) {
	if c = s.Claim; !c.States() { // a retraction or a resolve only notes its parent's run
		return c, nil
	}
	repeated := s.Text != 0 && s.Text == n.last
	if repeated && s.ReportRef == 0 && s.KeyRef == 0 {
		c.Run = n.lastNumber
		return c, nil
	}
	names, err := v.Index.NamesOf(s)
	c.Run, c.Report, c.Key = n.of(names[0]), n.of(names[1]), n.of(names[2])
	if c.Run != 0 {
		n.last, n.lastNumber = s.Text, c.Run
		n.names[c.Run-1].noteText(s.Text)
	}
	return c, err
}

func (n *runNames) of(d claim.Digest) uint32 {
	if d.IsZero() {
		return 0
	}
	number, known := n.numbers[d]
	if !known {
		if n.numbers == nil {
			n.numbers = map[claim.Digest]uint32{}
		}
		n.names = append(n.names, runName{digest: d})
		number = uint32(len(n.names))
		n.numbers[d] = number
	}
	return number
}

// name returns the text of a run.
func (n *runNames) name(v *View, number uint32) (string, error) {
	text, err := v.Index.Run(n.names[number-1].text, new(tally.RunText))
	return string(text), err
}

// compare orders numbers by their digests, with 0 first.
func (n *runNames) compare(a, b uint32) int {
	if a == 0 || b == 0 {
		return cmp.Compare(a, b)
	}
	return bytes.Compare(n.names[a-1].digest[:], n.names[b-1].digest[:])
}
