package query

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// Concern gathers the claims that are about some findings: those that name one in About, or any of its claims.
type Concern struct {
	// Partial says that some claims were left out.
	Partial bool

	v *View
	// named has the ids that some claim may name, and seqs the claims that may.
	named map[claim.ID]bool
	seqs  []uint64
}

// Concern returns an empty one.
func (v *View) Concern() *Concern { return &Concern{v: v, named: map[claim.ID]bool{}} }

// Add looks up the claims that name an id, up to so many.
func (c *Concern) Add(id claim.ID, most int) error {
	if c.named[id] {
		return nil
	}
	return c.v.Index.EachAbout(&id, 0, func(seq uint64) bool {
		if most--; most < 0 {
			c.Partial = true
			return false
		}
		c.named[id], c.seqs = true, append(c.seqs, seq)
		return true
	})
}

// AddFinding is Add for a finding, and for each of its claims.
func (c *Concern) AddFinding(id claim.FindingID, mostEach int) error {
	finding, found, err := c.v.Index.Find(&id)
	if err = cmp.Or(err, c.Add(id.AsAbout(), mostEach)); !found || err != nil {
		return err
	}
	claims := 0
	listErr := c.v.Index.EachInFinding(finding, 0, func(r *tally.Row) bool {
		claims++
		var own claim.ID
		if own, err = c.v.IDOf(r.Seq); err == nil {
			err = cmp.Or(c.Add(own, mostEach), c.v.Pace(claims))
		}
		return err == nil
	})
	return cmp.Or(err, listErr)
}

// Seqs returns, in order, the claims that may be about the findings. Holds tells which are.
func (c *Concern) Seqs() []uint64 {
	slices.Sort(c.seqs)
	c.seqs = slices.Compact(c.seqs)
	return c.seqs
}

// Holds reports whether a claim's About names one of the findings, or one of their claims.
func (c *Concern) Holds(about []claim.ID) bool {
	return slices.ContainsFunc(about, func(id claim.ID) bool { return c.named[id] })
}

// concernOf gathers all that is about a finding, held or not, or about one that is joined with it.
func (v *View) concernOf(id claim.FindingID) (*Concern, error) {
	var f Finding
	s, err := v.Find(&id)
	if errors.Is(err, ErrNotFound) {
		err = nil
	} else if err == nil {
		f, _, err = v.Joining().Finding(s.Number)
	}
	members := f.Members()
	if members == nil {
		members = []claim.FindingID{id}
	}
	c := v.Concern()
	for i := 0; i < len(members) && err == nil; i++ {
		err = c.AddFinding(members[i], math.MaxInt)
	}
	return c, err
}

func (c *Concern) list() list {
	seqs := c.Seqs()
	return keyedBySeq(0, func(from uint64, fn func(uint64) bool) error {
		i, _ := slices.BinarySearch(seqs, from)
		for i < len(seqs) && fn(seqs[i]) {
			i++
		}
		return nil
	})
}
