package query

import (
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// givers is, for each likeness among the first so many pieces, the unrevoked claim of the lowest id that gave it.
// It leaves out the pieces that are like no other.
type givers struct {
	first   map[likeness]int32
	pieces  int
	records [2]uint64 // the edition of the signer table, and the withdrawals that it applies
}

func (g *givers) firstWith(l likeness) int32 {
	if first, ok := g.first[l]; ok {
		return first
	}
	return counting.None
}

// OwnEvidence counts the origins that have, in a claim that counts, a piece which no other origin gave before.
// Which claims count must follow from their statuses.
func (d *Weighing) OwnEvidence(counts func(i int) bool) (int, error) {
	if d.ownAsked != d.statuses {
		own, err := d.countOwnEvidence(counts)
		if err != nil {
			return 0, err
		}
		d.own, d.ownAsked = own, d.statuses
	}
	return d.own, nil
}

func (d *Weighing) countOwnEvidence(counts func(i int) bool) (int, error) {
	pieces, err := d.allPieces()
	if err == nil && d.vast {
		return d.searchOwnEvidence(counts)
	} else if err != nil || len(pieces) == 0 {
		return 0, err
	}
	order := d.v.Order(&err)
	g := d.giversAmong(pieces, order, &err)
	var own lineage.Set
	for _, p := range pieces {
		if origin := d.OriginOf(p.claim); !own.Has(origin) && counts(int(p.claim)) && d.isOwn(&p, g.firstWith, order) {
			own.Add(origin)
		}
	}
	return own.Len(), err
}

// giversAmong returns the givers of the claims' pieces. The order leaves any error in *err.
func (d *Weighing) giversAmong(pieces []piece, order counting.Order, err *error) givers {
	earlier := func(i, j int32) bool { return order(&d.claims[i], &d.claims[j]) < 0 }
	g := d.givers
	if records := [2]uint64(d.statuses[1:]); g.first == nil || g.pieces > len(pieces) || g.records != records {
		g = givers{first: map[likeness]int32{}, records: records}
	}
	enter := func(p piece) {
		p.eachLikeness(d.claims[p.claim].Run, func(l likeness) {
			if held, ok := g.first[l]; d.gives(p.claim) && (!ok || earlier(p.claim, held)) {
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
	g.pieces = len(pieces)
	if *err != nil {
		d.givers = givers{} // it may have been told a wrong order
	} else if g.pieces >= d.givers.pieces || g.records != d.givers.records {
		d.givers = g
	}
	return g
}

// isOwn reports whether a piece's origin was the first to give it, given the first claim with each likeness that is repeated.
func (d *Weighing) isOwn(p *piece, firstWith func(likeness) int32, order counting.Order) bool {
	return d.gives(p.claim) && d.OriginOf(d.giverOf(p, firstWith, order)) == d.OriginOf(p.claim)
}

// giverOf returns the first claim that gave a piece.
func (d *Weighing) giverOf(p *piece, firstWith func(likeness) int32, order counting.Order) int32 {
	giver := p.claim
	p.eachSame(d.claims[p.claim].Run, func(l likeness) {
		if other := firstWith(l); other != counting.None && order(&d.claims[other], &d.claims[giver]) < 0 {
			giver = other
		}
	})
	return giver
}

// OwnEvidenceAt is ownEvidence for a finding at a stage.
func (v *View) OwnEvidenceAt(s *Stage, signerTable *counting.SignerTable) (own int, err error) {
	var f Finding
	if summed, err := v.Summed(&f, s, signerTable); err != nil || summed && f.Count == 0 {
		return 0, err
	} else if summed && s.Steps == 1 { // most findings
		h, err := v.load(s.Seq)
		return min(len(h.Evidence), 1), err
	}
	var w *Weighing
	var statuses []counting.Status
	err = v.WithEvaluation(s, signerTable, func(d *StepCache, r *Evaluation) (err error) {
		if d.Folded() {
			own, err = d.OwnEvidence(v, s, r, signerTable)
		} else {
			w, statuses = d.Weighing(v, r.Len(), r.Settled(), signerTable), r.AllStatuses()
		}
		return err
	})
	if err != nil || w == nil {
		return own, err
	}
	err = w.Do(s.Number, func() (err error) {
		own, err = w.OwnEvidence(func(i int) bool { return statuses[i] == counting.Stands })
		return err
	})
	return own, err
}
