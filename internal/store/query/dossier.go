package query

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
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

	evidence

	// A thinned finding has no head or sum to tell these: its claims below next,
	// and each cited enrolment with the index of the first claim that cites it.
	members, relays int
	next            uint64
	cited           lineage.Set
	citations       []citation

	// dropped is 0, or for a thinned finding one more than the claims that the store had dropped.
	dropped uint64
	weight  int // as dossiers last counted it
}

type citation struct{ enrolment, claim uint32 }

func (d *dossier) citedBy(n int) (cited lineage.Set) {
	for _, c := range d.citations {
		if int(c.claim) < n {
			cited.Add(c.enrolment)
		}
	}
	return cited
}

// dossiers keeps the dossiers of findings with many steps.
type dossiers struct {
	mu     sync.Mutex
	kept   map[uint64]*dossier
	weight int
	// dropped is how many claims the store had dropped when forgetStale last ran.
	dropped uint64
}

const (
	leastKeptSteps   = 12
	mostDossierBytes = 64 << 20
)

func (d *dossier) bytes() int {
	return 1024 + 96*len(d.claims) + 128*len(d.runs) + d.evidence.bytes() + 8*len(d.citations)
}

// get returns a finding's dossier, or a private one for a reader from before the last drop.
func (c *dossiers) get(finding, dropped uint64) *dossier {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.kept[finding]
	switch {
	case d != nil && d.dropped == dropped:
		return d
	case d != nil && d.dropped > dropped:
		return new(dossier)
	case d != nil:
		c.weight -= d.weight
	case c.kept == nil:
		c.kept = map[uint64]*dossier{}
	}
	c.kept[finding] = &dossier{dropped: dropped}
	return c.kept[finding]
}

// forgetStale frees the dossiers that a drop has made useless: those of the findings that have ended or are thinned.
func (c *dossiers) forgetStale(tip *ledger.Tip) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if tip.Dropped <= c.dropped {
		return
	}
	c.dropped = tip.Dropped
	for finding, d := range c.kept {
		if d.dropped != 0 || tip.WasDropped(finding) {
			c.weight -= d.weight
			delete(c.kept, finding)
		}
	}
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

// withDossier calls fn with a finding's dossier, whose first n claims are its steps at a stage.
func (v *view) withDossier(s *stage, fn func(d *dossier, n int) error) (err error) {
	thinned, d := s.head.Thinned(), new(dossier)
	keep := s.Steps >= leastKeptSteps || thinned && s.head.Claims >= leastKeptSteps
	if keep {
		v.dossiers.forgetStale(v.Tip)
	}
	if keep && thinned {
		d = v.dossiers.get(s.finding, v.Dropped+1)
	} else if keep {
		d = v.dossiers.get(s.finding, 0)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	n := int(s.Steps)
	if thinned {
		err = d.gather(v, s.finding)
		n = sort.Search(len(d.claims), func(i int) bool { return d.claims[i].Seq >= s.end })
	} else {
		err = d.load(v, s.Step)
	}
	if err == nil {
		err = fn(d, n)
	}
	if keep {
		v.dossiers.weigh(s.finding, d, d.bytes())
	}
	return err
}

// gather is load for a thinned finding. It goes forwards, over the relays too.
func (d *dossier) gather(v *view, finding uint64) (err error) {
	if d.next >= v.Head.Claims {
		return nil
	}
	listErr := v.ix.EachInFinding(finding, d.next, func(r *tally.Row) bool {
		if r.Role != standing.Bystander {
			err = d.add(v, r)
		}
		if err == nil {
			if d.members, d.next = d.members+1, r.Seq+1; r.Kind == claim.Relay {
				d.relays++
			}
		}
		return err == nil
	})
	return cmp.Or(err, listErr)
}

func (d *dossier) add(v *view, r *tally.Row) error {
	s, stepErr := v.ix.StepOf(r)
	run, runErr := d.runNumber(v, s.Text)
	origins, err := v.ix.Graph.Members(r.Origins)
	if err = cmp.Or(stepErr, runErr, err); err != nil {
		return err
	}
	for enrolment := range origins.All() {
		if !d.cited.Has(enrolment) {
			d.cited.Add(enrolment)
			d.citations = append(d.citations, citation{enrolment, uint32(len(d.claims))})
		}
	}
	s.Run = run
	d.claims = append(d.claims, s.Claim)
	return nil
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
