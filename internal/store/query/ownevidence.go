package query

import (
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/standing"
)

// givers is, for each likeness among the first so many pieces, the claim of the lowest id that gave it.
// It leaves out the pieces that are like no other.
type givers struct {
	first  map[likeness]int32
	pieces int
}

// ownEvidence counts the origins that have, in a claim that counts, a piece which no other origin gave before.
// Which claims count must follow from n and the census.
func (d *dossier) ownEvidence(v *view, n int, census *standing.Census, counts func(i int) bool) (int, error) {
	if asked := [3]uint64{uint64(n), v.state.Edition, census.Heeded()}; d.ownAsked != asked {
		own, err := d.countOwnEvidence(v, n, counts)
		if err != nil {
			return 0, err
		}
		d.own, d.ownAsked = own, asked
	}
	return d.own, nil
}

func (d *dossier) countOwnEvidence(v *view, n int, counts func(i int) bool) (int, error) {
	pieces, err := d.piecesOf(v, n)
	if err != nil || len(pieces) == 0 {
		return 0, err
	}
	order := v.order(&err)
	earlier := func(i, j int32) bool { return order(&d.claims[i], &d.claims[j]) < 0 }
	g := d.givers
	if g.first == nil || g.pieces > len(pieces) {
		g = givers{first: map[likeness]int32{}}
	}
	enter := func(p piece) {
		p.eachLikeness(d.claims[p.claim].Run, func(l likeness) {
			if held, ok := g.first[l]; !ok || earlier(p.claim, held) {
				g.first[l] = p.claim
			}
		})
	}
	for _, p := range pieces[g.pieces:] {
		if !p.repeated {
			continue
		}
		enter(p)
		for _, digest := range [...]uint64{p.uri, p.hash} {
			// The first piece with it was left out, if p is its first repeat.
			if first := int(d.digests.Get(tagOf(digest), d.has(digest))) - 1; digest != 0 && first >= 0 && first < g.pieces {
				enter(pieces[first])
			}
		}
	}
	if g.pieces = len(pieces); err != nil {
		d.givers = givers{} // it may have been told a wrong order
	} else if g.pieces >= d.givers.pieces {
		d.givers = g
	}
	var own lineage.Set
	for _, p := range pieces {
		origin, giver := v.census.Origin(d.claims[p.claim].Enrolment), p.claim
		if own.Has(origin) || !counts(int(p.claim)) {
			continue
		}
		yield := func(l likeness) {
			if other, ok := g.first[l]; ok && earlier(other, giver) {
				giver = other
			}
		}
		yield(likeness{digest: p.hash})
		if p.eachSameByURI(d.claims[p.claim].Run, yield); v.census.Origin(d.claims[giver].Enrolment) == origin {
			own.Add(origin)
		}
	}
	return own.Len(), err
}

// ownEvidenceAt is ownEvidence for a finding at a stage.
func (v *view) ownEvidenceAt(s *stage, census *standing.Census) (own int, err error) {
	var f Finding
	if summed, err := v.summed(&f, s, census); err != nil || summed && f.Count == 0 {
		return 0, err
	} else if summed && s.Steps == 1 { // most findings
		h, err := v.load(s.Seq)
		return min(len(h.Evidence), 1), err
	}
	err = v.withDossier(s, func(d *dossier, n int) error {
		r, err := d.reckon(v, n, census, true)
		if err == nil {
			own, err = d.ownEvidence(v, n, census, func(i int) bool { return r.Fate(i) == standing.Stands })
		}
		return err
	})
	return own, err
}
