package query

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// dossier is a finding's steps in memory, in order of acceptance. It is needed
// where their sum does not tell the count. Steps are only ever added, so it serves
// readers of any moment, and one that is kept costs a reader only the new steps.
type dossier struct {
	mu     sync.Mutex
	claims []standing.Claim
	runs   map[string]uint32

	// reckoning is of the first so many claims, under one edition of the census.
	reckoning   *standing.Reckoning
	edition     uint64
	first, last uint64 // its Span, as of spanned claims
	spanned     int

	// pieces is the evidence of the first pieced claims.
	pieces []piece
	pieced int

	weight int // as dossiers last counted it
}

// dossiers keeps the dossiers of findings with many steps.
type dossiers struct {
	mu     sync.Mutex
	kept   map[uint64]*dossier
	weight int
}

const (
	leastKeptSteps   = 12
	mostDossierBytes = 64 << 20
)

func (d *dossier) bytes() int { return 1024 + 96*len(d.claims) + 128*len(d.runs) + 32*len(d.pieces) }

func (c *dossiers) get(finding uint64) *dossier {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil {
		c.kept = map[uint64]*dossier{}
	}
	if c.kept[finding] == nil {
		c.kept[finding] = new(dossier)
	}
	return c.kept[finding]
}

// weigh notes a dossier's size, and drops others at random while all are too large.
func (c *dossiers) weigh(finding uint64, d *dossier, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept[finding] != d {
		return
	}
	if c.weight, d.weight = c.weight-d.weight+bytes, bytes; c.weight <= mostDossierBytes {
		return
	}
	for other, dropped := range c.kept {
		if c.weight > mostDossierBytes*7/8 && other != finding {
			c.weight -= dropped.weight
			delete(c.kept, other)
		}
	}
}

// withDossier calls fn with a dossier that holds a finding's steps up to last, and perhaps more.
func (v *view) withDossier(finding uint64, last *tally.Step, fn func(*dossier) error) error {
	keep := last.Steps >= leastKeptSteps
	d := new(dossier)
	if keep {
		d = v.dossiers.get(finding)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.load(v, *last)
	if err == nil {
		err = fn(d)
	}
	if keep {
		v.dossiers.weigh(finding, d, d.bytes())
	}
	return err
}

// load follows the links back from a step to those that it has. It does not give
// up with its caller, or a finding that takes longer than a deadline could never be read.
func (d *dossier) load(v *view, s tally.Step) (err error) {
	had, want := len(d.claims), int(s.Steps)
	if want <= had {
		return nil
	}
	claims := slices.Grow(d.claims, want-had)[:want]
	for i := want - 1; err == nil; i-- {
		if int(s.Steps) != i+1 {
			return fmt.Errorf("%w: claim %d is out of step", ledger.ErrInconsistent, s.Seq)
		}
		claims[i] = s.Claim
		if claims[i].Run, err = d.runNumber(v, s.Text); err != nil || i == had {
			break
		}
		s, err = v.ix.Step(s.Previous)
	}
	if err == nil {
		d.claims = claims
	}
	return err
}

func (d *dossier) runNumber(v *view, ref tally.RunRef) (uint32, error) {
	if ref == 0 {
		return 0, nil
	}
	var room tally.RunText
	text, err := v.ix.Run(ref, &room)
	n, known := d.runs[string(text)]
	if !known && err == nil {
		if d.runs == nil {
			d.runs = map[string]uint32{}
		}
		n = uint32(len(d.runs) + 1)
		d.runs[string(text)] = n
	}
	return n, err
}

// reckon returns a reckoning of at least the first n claims or, if exact, of just those.
func (d *dossier) reckon(v *view, n int, census *standing.Census, exact bool) (*standing.Reckoning, error) {
	current := census == v.census
	if current && v.state.Edition > d.edition {
		d.reckoning, d.edition, d.spanned = standing.NewReckoning(), v.state.Edition, 0
	}
	r := d.reckoning
	if !current || v.state.Edition != d.edition || exact && r.Len() > n {
		r = standing.NewReckoning()
	}
	var err error
	if r.Len() < n {
		r.Extend(d.claims[:n], census, v.order(&err))
	}
	if err != nil && r == d.reckoning {
		d.edition = 0 // it may have been told a wrong order
	}
	return r, err
}

// span is Span, which goes over every claim, remembered.
func (d *dossier) span(r *standing.Reckoning) (first, last uint64) {
	if r != d.reckoning {
		return r.Span()
	}
	if d.spanned != r.Len() {
		d.first, d.last = r.Span()
		d.spanned = r.Len()
	}
	return d.first, d.last
}

// order compares claims by id. Only where their clocks are equal must it read them. It leaves any error in *err.
func (v *view) order(err *error) standing.Order {
	return func(a, b *standing.Claim) int {
		if a.Clock != b.Clock || a.Seq == b.Seq {
			return cmp.Compare(a.Clock, b.Clock)
		}
		idA, errA := v.idOf(a.Seq)
		idB, errB := v.idOf(b.Seq)
		*err = cmp.Or(*err, errA, errB)
		return idA.Compare(idB)
	}
}
