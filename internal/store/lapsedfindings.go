package store

import (
	"cmp"
	"context"
	"encoding/binary"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// FarHorizon is that of the lab which a salvage is for. The zero value is none.
type FarHorizon struct {
	Clock uint64
	// MayHold reports whether the lab may still have a finding. It then has its resolves too, and may keep its far witnesses.
	MayHold func(claim.FindingID) bool
}

// lapsedFindings works out which findings a lab's far horizon has passed whole. A lab may have dropped a later resolve of any of them,
// so to give it their sightings would reopen a fixed bug. A finding is not one of them if it has a later claim or a retraction,
// if it is a link, if the lab may hold it, or if a claim of another that is not, or a pending one, rests on it.
type lapsedFindings struct {
	index tally.Index
	// claims has those before the horizon that nothing has needed so far.
	claims seqset.Set
	// needed has the findings that are not lapsed, and due those of them whose claims have yet to be gone over.
	needed seqset.Set
	due    []uint64
}

// lapsedBefore returns the seqs of the claims of such findings.
func (s *Store) lapsedBefore(ctx context.Context, far FarHorizon) (*seqset.Set, error) {
	l := new(lapsedFindings)
	return &l.claims, s.Read(func(p tally.Pinned) error {
		l.index = tally.Read(p)
		err := p.Ledger.Scan(nil, binary.BigEndian.AppendUint64(nil, far.Clock), func(_ []byte, seq uint64) bool {
			l.claims.Add(seq)
			return true
		})
		if err != nil || l.claims.Len() == 0 {
			return err
		}
		err = l.index.EachRow(0, l.index.Claims(), func(r *tally.Row) bool {
			if r.Kind == claim.Retract || !l.claims.Contains(r.Seq) {
				l.need(r.Finding)
			}
			return true
		})
		err = cmp.Or(err, s.eachOrphan(func(w *pool.Waiting) error { return l.needParentsOf(p, &w.Claim) }))
		if err = cmp.Or(err, l.finish(ctx)); err == nil {
			err = l.askLab(ctx, p, far)
		}
		return cmp.Or(err, l.finish(ctx))
	})
}

// askLab goes over the findings that nothing here needs.
func (l *lapsedFindings) askLab(ctx context.Context, p tally.Pinned, far FarHorizon) (err error) {
	var asked seqset.Set
	reader := p.Ledger.Reader()
	listErr := l.index.EachRowIn(&l.claims, func(r *tally.Row) bool {
		if !r.Kind.States() || !asked.Add(r.Finding) {
			return true
		}
		h, loadErr := reader.Load(r.Seq)
		if err = cmp.Or(loadErr, ctx.Err()); err == nil && (h.SameAs != "" || far.MayHold(h.Finding())) {
			l.need(r.Finding)
		}
		return err == nil
	})
	return cmp.Or(err, listErr)
}

func (l *lapsedFindings) finish(ctx context.Context) (err error) {
	for len(l.due) > 0 && err == nil {
		err = cmp.Or(l.work(), ctx.Err())
	}
	return err
}

func (l *lapsedFindings) need(finding uint64) {
	if l.needed.Add(finding) {
		l.due = append(l.due, finding)
	}
}

func (l *lapsedFindings) needClaim(seq uint64) error {
	if !l.claims.Contains(seq) {
		return nil
	}
	r, err := l.index.Row(seq)
	if err == nil {
		l.need(r.Finding)
	}
	return err
}

func (l *lapsedFindings) needParentsOf(p tally.Pinned, pending *claim.Claim) error {
	for i := range pending.Parents {
		seq, held, err := p.Ledger.SeqOf(&pending.Parents[i])
		if held && err == nil {
			err = l.needClaim(seq)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// work goes over one finding that is due. Only a derivation has parents in others.
func (l *lapsedFindings) work() (err error) {
	finding := l.due[len(l.due)-1]
	l.due = l.due[:len(l.due)-1]
	var parents []uint64
	listErr := l.index.EachInFinding(finding, 0, func(r *tally.Row) bool {
		if l.claims.Remove(r.Seq); r.Kind != claim.Derive {
			return true
		}
		parents, err = l.index.Parents(parents[:0], r.Seq)
		for i := 0; i < len(parents) && err == nil; i++ {
			err = l.needClaim(parents[i])
		}
		return err == nil
	})
	return cmp.Or(err, listErr)
}

// isAmong reports whether an accepted claim is in a set.
func (s *Store) isAmong(seqs *seqset.Set, id *claim.ID) (among bool, err error) {
	err = s.Read(func(p tally.Pinned) error {
		seq, held, err := p.Ledger.SeqOf(id)
		among = held && seqs.Contains(seq)
		return err
	})
	return among, err
}
