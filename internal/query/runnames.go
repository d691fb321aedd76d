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
	text   string // once it has been seen as a run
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
	c.Run, err = n.ofRun(v, s.Text)
	report, reportErr := v.Index.Digest(s.ReportRef)
	key, keyErr := v.Index.Digest(s.KeyRef)
	c.Report, c.Key = n.of(report), n.of(key)
	return c, cmp.Or(err, reportErr, keyErr)
}

func (n *runNames) ofRun(v *View, ref tally.RunRef) (uint32, error) {
	switch ref {
	case 0:
		return 0, nil
	case n.last:
		return n.lastNumber, nil
	}
	var room tally.RunText
	text, err := v.Index.Run(ref, &room)
	if err != nil {
		return 0, err
	}
	run := string(text)
	n.last, n.lastNumber = ref, n.of(claim.DigestOf(run))
	n.names[n.lastNumber-1].text = run
	return n.lastNumber, nil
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

func (n *runNames) name(number uint32) string { return n.names[number-1].text }

// compare orders numbers by their digests, with 0 first.
func (n *runNames) compare(a, b uint32) int {
	if a == 0 || b == 0 {
		return cmp.Compare(a, b)
	}
	return bytes.Compare(n.names[a-1].digest[:], n.names[b-1].digest[:])
}
