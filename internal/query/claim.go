package query

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/tally"
)

// Resolved is a claim with what it inherits and its count. A pending one has
// only what it says itself: no count, no finding and, if it is a relay, no source.
// A retraction or a resolve is its own source, and has the subject and verdict of its finding.
type Resolved struct {
	ID      claim.ID
	Block   claim.Block // whole, even if Withheld
	Pending bool
	Missing []claim.ID

	Kind        claim.Kind
	Agent, Node string
	Revoked     bool // it was signed under a revoked enrolment
	At          uint64
	AcceptedAt  uint64 // by this node, or 0 if that is not known
	Parents     []claim.ID
	Drop        claim.Drop // its own, not the chain's

	Source      claim.ID
	Hops        int // relays from Source to this claim, itself included
	AssertedBy  string
	ObservedAt  uint64
	DerivedFrom []claim.ID
	About       []claim.ID
	Retracted   bool       // Source is withdrawn
	WithdrawnBy Withdrawer // if so, by what

	// Stands says that an accepted observation or derivation puts its origin in its finding's count. If it does not,
	// Why says so. All three are empty for a claim of another kind.
	Stands bool
	Why    Reason
	CopyOf Original // if it is Copied

	Subject, Verdict, Body, Run string
	Report, Key, Line           claim.Digest
	Method                      string
	SameAs                      string
	Copy                        bool // Source says that somebody else saw it
	BuiltAt, AfterResolve       uint64
	Evidence                    []claim.Evidence
	Confidence                  *uint16
	Withheld                    bool // Body or Evidence is left out

	Count   int
	Finding claim.FindingID

	// SourceBytes is the size of a relay's source, into which its text points.
	SourceBytes int
}

// Memory is about how many bytes the claim keeps alive. That is all of its source's, however little of that it shows.
func (r *Resolved) Memory() int { return len(r.Block.Payload) + r.SourceBytes }

// Claim returns a claim that is accepted or pending, or ErrNotFound. It reads at
// most three records, however deep the claim is.
//
// A pending claim has a missing parent, unless the store cannot write: one that
// only waits for its turn to be released is waited for.
func (q *Queries) Claim(id claim.ID) (Resolved, error) { return q.claim(id, claim.Block{}, nil) }

// ReaderOf returns Claim for some ids that are about to be read in any order. Their findings may not all fit
// in memory, so it first works out which of them are copies, a finding at a time. A caller that has
// a claim's block passes it, and it is then not read from the log.
func (q *Queries) ReaderOf(ids []claim.ID) func(claim.ID, claim.Block) (Resolved, error) {
	judged, _ := Answer(context.Background(), q, func(v *View) (map[claim.ID]judgement, error) { return v.judgeRuns(ids) })
	return func(id claim.ID, block claim.Block) (Resolved, error) { return q.claim(id, block, judged) } // which meets any error again
}

func (q *Queries) claim(id claim.ID, block claim.Block, judged map[claim.ID]judgement) (r Resolved, err error) {
	for {
		var stale <-chan struct{}
		err = q.Read(context.Background(), func(v *View) (err error) {
			stale, v.judged = v.Stale, judged
			r, err = v.lookUp(&id, block)
			return err
		})
		if err != nil || !r.Pending || len(r.Missing) > 0 || q.Source.Unwritable() != nil {
			return r, err
		}
		<-stale
	}
}

func (v *View) lookUp(id *claim.ID, block claim.Block) (Resolved, error) {
	seq, held, err := v.SeqOf(id)
	if err != nil {
		return Resolved{}, err
	}
	if !held {
		return v.pending(id)
	}
	if block.Payload != nil {
		return v.resolveBlock(seq, *id, block)
	}
	r, err := v.Resolve(seq)
	if err == nil && r.ID != *id {
		err = fmt.Errorf("%w: %v leads to %v", ledger.ErrInconsistent, id, r.ID)
	}
	return r, err
}

// own returns what a claim says of itself.
func (v *View) own(id claim.ID, block claim.Block, c *claim.Claim) Resolved {
	signer, _ := v.Signers.Signer(c.Enrolment)
	return Resolved{
		ID: id, Block: block, Kind: c.Kind, Agent: signer.Origin, Node: signer.Node,
		At: c.At, Parents: c.Parents, Drop: c.Drop, Revoked: signer.RevokedAt != 0 && signer.RevokedAt <= v.SignerTable.Applied(),
	}
}

// inherit fills in the fields that come from the source.
func (r *Resolved) inherit(h tally.Inheritance, source *claim.Claim) {
	r.Hops, r.ObservedAt, r.DerivedFrom, r.About = int(h.Hops), source.At, source.Parents, source.About
	r.Subject, r.Verdict, r.Run, r.Confidence = source.Subject, source.Verdict, source.Run, h.Confidence(source.Confidence)
	r.Report, r.Key, r.BuiltAt, r.Copy = source.Report, source.Key, source.BuiltAt, source.Copy
	r.SameAs, r.Method, r.Line, r.AfterResolve = source.SameAs, source.Method, source.Line, source.AfterResolve
	if !h.BodyDropped {
		r.Body = source.Body
	}
	for i, evidence := range source.Evidence {
		if h.EvidenceDropped&(1<<i) == 0 {
			r.Evidence = append(r.Evidence, evidence)
		}
	}
}

func (v *View) Resolve(seq uint64) (Resolved, error) {
	h, err := v.Load(seq)
	if err != nil {
		return Resolved{}, err
	}
	return v.resolveHeld(seq, h)
}

func (v *View) resolveHeld(seq uint64, h ledger.Held) (Resolved, error) {
	r := v.own(h.ID, h.Record.Block, &h.Claim)
	r.AcceptedAt = v.Arrivals.Of(h.Record.Position).At()
	row, inherited, err := v.sourceOf(seq)
	if err == nil && row.Seq != seq {
		h, err = v.load(row.Seq)
	}
	if err != nil {
		return Resolved{}, err
	}
	r.Source, r.AssertedBy = h.ID, v.SignerTable.Name(row.Signer)
	r.inherit(inherited, &h.Claim)
	if h.ID != r.ID {
		r.SourceBytes = len(h.Record.Payload)
	}
	if err := v.judge(&r, &row); err != nil {
		return Resolved{}, err
	}
	if !row.States() {
		h, err = v.representativeOf(row.Finding)
		subject, sameAs := h.Pair()
		r.Subject, r.SameAs, r.Verdict = strings.Clone(subject), strings.Clone(sameAs), strings.Clone(h.Verdict) // or they would keep that block alive
	}
	r.Finding = h.Finding()
	if err != nil {
		return Resolved{}, err
	}
	if r.Count, err = v.Count(row.Origins, v.SignerTable); err != nil {
		return Resolved{}, err
	}
	return r, v.hide(&r, row.States())
}

// StatementOf returns what an observation or a derivation says itself, which needs only its record.
func (v *View) StatementOf(seq uint64) (Resolved, error) {
	h, err := v.load(seq)
	if err != nil {
		return Resolved{}, err
	}
	r := v.own(h.ID, h.Record.Block, &h.Claim)
	r.Source, r.AssertedBy, r.Finding = r.ID, r.Agent, h.Finding()
	r.inherit(tally.Inheritance{}, &h.Claim)
	return r, v.hide(&r, true)
}

// sourceOf returns the row of a claim's source, and what the relays since have done to it.
func (v *View) sourceOf(seq uint64) (source tally.Row, h tally.Inheritance, err error) {
	if source, err = v.Index.Row(seq); err != nil || source.Kind != claim.Relay {
		return source, h, err
	}
	if h, err = v.Index.Inheritance(&source); err == nil {
		source, err = v.Index.Row(h.Source)
	}
	return source, h, err
}

// pending finds a claim that this snapshot lacks: in the pool or, since it may just have left that, in a later snapshot.
func (v *View) pending(id *claim.ID) (r Resolved, err error) {
	waiting, err := v.pool.Find(id)
	if err != nil {
		return r, err
	}
	if waiting != nil {
		return v.resolveWaiting(waiting)
	}
	return Answer(v.Ctx, v.Queries, func(later *View) (Resolved, error) {
		seq, held, err := later.SeqOf(id)
		if err != nil || !held {
			return Resolved{}, cmp.Or(err, ErrNotFound)
		}
		return later.Resolve(seq)
	})
}

// AsPending returns a held claim as it was while it waited for some parents, whether or not they have come since.
func (q *Queries) AsPending(held *Resolved, missing []claim.ID) (Resolved, error) {
	c, id, err := claim.DecodeInPlace(held.Block.Payload)
	if err != nil {
		return Resolved{}, err
	}
	return Answer(context.Background(), q, func(v *View) (Resolved, error) {
		r, err := v.resolveWaiting(&pool.Waiting{ID: id, Block: held.Block, Claim: c})
		r.Missing = missing
		return r, err
	})
}

func (v *View) resolveWaiting(w *pool.Waiting) (r Resolved, err error) {
	r = v.own(w.ID, w.Block, &w.Claim)
	r.Pending, r.Confidence = true, w.Claim.Confidence
	if r.Kind != claim.Relay {
		r.Source, r.AssertedBy, r.Finding = r.ID, r.Agent, w.Claim.Finding()
		r.inherit(tally.Inheritance{}, &w.Claim)
	}
	if r.Missing, err = v.Missing(w.Claim.Parents); err == nil {
		err = v.hide(&r, r.Kind == claim.Derive)
	}
	r.Finding = claim.FindingID{}
	return r, err
}
