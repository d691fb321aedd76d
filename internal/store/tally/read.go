package tally

import (
	"cmp"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
)

// Resolved is a claim with what it inherits and its count. A pending one has
// only what it says itself: no count, no finding and, if it is a relay, no source.
type Resolved struct {
	ID      claim.ID
	Block   claim.Block
	Pending bool
	Missing []claim.ID

	Kind    claim.Kind
	Agent   string
	Revoked bool // it was signed under a revoked enrolment
	At      uint64
	Parents []claim.ID
	Drop    claim.Drop // its own, not the chain's

	Source      claim.ID
	Hops        int // relays from Source to this claim, itself included
	AssertedBy  string
	ObservedAt  uint64
	DerivedFrom []claim.ID

	Subject, Verdict, Body string
	Evidence               []claim.Evidence
	Confidence             *uint16

	Count   int
	Finding claim.FindingID
}

// Claim returns a claim that is accepted or pending, or ErrNotFound. It reads at
// most two records, however deep the claim is.
//
// A pending claim has a missing parent, unless the store cannot write: one that
// only waits for its turn to be released is waited for.
func (s *Queries) Claim(id claim.ID) (r Resolved, err error) {
	for {
		var stale <-chan struct{}
		err = s.read(func(v view) (err error) {
			stale = v.stale
			r, err = v.lookUp(&id)
			return err
		})
		if err != nil || !r.Pending || len(r.Missing) > 0 || s.source.Unwritable() != nil {
			return r, err
		}
		<-stale
	}
}

func (v view) lookUp(id *claim.ID) (Resolved, error) {
	seq, held, err := v.SeqOf(id)
	if err != nil {
		return Resolved{}, err
	}
	if !held {
		return v.pending(id)
	}
	r, err := v.resolve(seq)
	if err == nil && r.ID != *id {
		err = fmt.Errorf("%w: %v leads to %v", ledger.ErrInconsistent, id, r.ID)
	}
	return r, err
}

// own returns what a claim says of itself.
func (v view) own(id claim.ID, block claim.Block, c *claim.Claim) Resolved {
	signer, _ := v.signers.Signer(c.Enrolment)
	return Resolved{
		ID: id, Block: block, Kind: c.Kind, Agent: signer.Origin, At: c.At, Parents: c.Parents, Drop: c.Drop,
		Revoked: signer.RevokedAt != 0 && signer.RevokedAt <= v.asOf,
	}
}

func (v view) resolve(seq uint64) (Resolved, error) {
	h, err := v.load(seq)
	if err != nil {
		return Resolved{}, err
	}
	return v.resolveHeld(seq, &h)
}

func (v view) resolveHeld(seq uint64, h *held) (Resolved, error) {
	r, source := v.own(h.ID, h.Record.Block, &h.Claim), *h
	inherited, err := v.ix.inheritance(seq, &h.row)
	if err == nil && h.row.relay {
		source, err = v.load(inherited.source)
	}
	if err != nil {
		return Resolved{}, err
	}
	asserter, _ := v.signers.Signer(source.Enrolment)
	r.Source, r.AssertedBy = source.ID, asserter.Origin
	inherited.apply(&r, &source.Claim)
	r.Count, err = v.count(h.row.Origins)
	return r, err
}

// pending finds a claim that this moment lacks: in the pool or, since it may just have left that, in a later moment.
func (v view) pending(id *claim.ID) (r Resolved, err error) {
	waiting, err := v.pool.Find(id)
	if err != nil {
		return r, err
	}
	if waiting != nil {
		return v.resolveWaiting(waiting)
	}
	err = v.read(func(later view) error {
		seq, held, err := later.SeqOf(id)
		if err != nil || !held {
			return cmp.Or(err, ErrNotFound)
		}
		r, err = later.resolve(seq)
		return err
	})
	return r, err
}

func (v view) resolveWaiting(w *pool.Waiting) (r Resolved, err error) {
	r = v.own(w.ID, w.Block, &w.Claim)
	r.Confidence = w.Claim.Confidence
	if w.Claim.Kind == claim.Observe || w.Claim.Kind == claim.Derive {
		r.Source, r.AssertedBy = r.ID, r.Agent
		inheritance{}.apply(&r, &w.Claim)
	}
	r.Pending, r.Finding = true, claim.FindingID{}
	r.Missing, err = v.Missing(w.Claim.Parents)
	return r, err
}

// readStep is how many claims a long read takes between looks at its context.
const readStep = 256
