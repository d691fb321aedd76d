package store

import (
	"container/heap"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/expiry"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/standing"
)

// ErrExpired refuses a block from before the floor. See IngestOptions.Vouched.
var ErrExpired = errors.New("the block is from before the horizon")

// Expiry is how far a store has got with letting claims go. It is all zeros in a lab that never had a policy.
type Expiry struct {
	// Horizon is the clock before which claims may be gone. It never falls.
	Horizon uint64
	// Floor is the horizon of the present policy, from when a collection sets out for it.
	Floor uint64
	// Collected is the last collection since Open that judged every old claim. It is none again once
	// an old one has come that nobody vouched for. Collections counts all such since Open.
	Collected   expiry.Collection
	Collections uint64
}

// collection is one that is complete, with the writer's counts of old blocks that it has allowed for.
type collection struct {
	expiry.Collection
	number, unjudged, old uint64
}

// Expiry takes no lock. Call it after a read, to know whether what that did not find may have expired.
func (s *Store) Expiry() Expiry {
	e := Expiry{Horizon: s.DroppedBefore(), Floor: s.writer.floor.Load()}
	if c := s.collected.Load(); c != nil && c.unjudged == s.writer.unjudged.Load() {
		e.Collected, e.Collections = c.Collection, c.number
		e.Collected.Since = s.writer.old.Load() - c.old
	}
	return e
}

// NoteRestore says that a restore has just brought claims.
func (s *Store) NoteRestore() { s.writer.restoredAt.Store(new(time.Now())) }

// SinceRestore returns the time since the last NoteRestore, or a very long one.
func (s *Store) SinceRestore() time.Duration {
	if at := s.writer.restoredAt.Load(); at != nil {
		return time.Since(*at)
	}
	return math.MaxInt64
}

// Publishing is called before a publish ingests its claims, and Done once it has replied.
func (s *Store) Publishing() Running { return s.publishes.enter() }

// AwaitPublishes returns once every publish that began before the call is done.
func (s *Store) AwaitPublishes(ctx context.Context) error { return s.publishes.awaitEarlier(ctx) }

// Ancestors goes down through some claims and their ancestors, highest id first. It returns up to limit
// of them, and the ids from which another call would go on. It passes over ids that are not accepted.
//
// With them it returns the deciders of their findings, so that a finding which a peer takes back has its count.
func (s *Store) Ancestors(from []claim.ID, limit int) (found, rest []claim.ID, err error) {
	queue := highestFirst(slices.Clone(from))
	heap.Init(&queue)
	err = s.survey(func(v survey) error {
		r, seqs := v.Ledger.Reader(), map[uint64]bool{}
		for len(queue) > 0 && len(found) < limit && len(queue) <= len(from)+limit {
			id := queue.take()
			seq, held, err := r.SeqOf(&id)
			if held && err == nil {
				var h ledger.Held
				h, err = r.Load(seq)
				found, seqs[seq] = append(found, id), true
				for _, parent := range h.Parents {
					heap.Push(&queue, parent)
				}
			}
			if err != nil {
				return err
			}
		}
		deciders, err := v.decidersBeside(seqs)
		found = append(found, deciders[:min(len(deciders), 4*limit)]...)
		return err
	})
	for len(queue) > 0 {
		rest = append(rest, queue.take())
	}
	return found, rest, err
}

// mostSteps is the size of a finding from which a peer is taken to hold its deciders already.
const mostSteps = 16 << 10

// decidersBeside returns the other claims that decide the counts of some claims' findings.
func (v survey) decidersBeside(seqs map[uint64]bool) (ids []claim.ID, err error) {
	seen, reader := map[uint64]bool{}, v.Ledger.Reader()
	for seq := range seqs {
		r, err := v.Row(seq)
		if err != nil {
			return nil, err
		} else if seen[r.Finding] {
			continue
		}
		seen[r.Finding] = true
		h, err := v.Head(r.Finding)
		var steps []standing.Claim
		if n := h.Claims - h.Relays; n > 1 && n < mostSteps && err == nil {
			steps, err = v.Steps(r.Finding)
		}
		for _, c := range expiry.Deciders(steps, v.Census(), v.Order(&err)) {
			if !seqs[c.Seq] && err == nil {
				var brief ledger.Brief
				brief, err = reader.Brief(c.Seq)
				ids = append(ids, brief.ID)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(ids, claim.ID.Compare)
	return slices.Compact(ids), nil
}

type highestFirst []claim.ID

func (q *highestFirst) Len() int           { return len(*q) }
func (q *highestFirst) Less(i, j int) bool { return (*q)[i].Compare((*q)[j]) > 0 }
func (q *highestFirst) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *highestFirst) Push(id any)        { *q = append(*q, id.(claim.ID)) }
func (q *highestFirst) Pop() any           { *q = (*q)[:len(*q)-1]; return nil }

// take removes the highest id, however often it is there.
func (q *highestFirst) take() claim.ID {
	id := (*q)[0]
	for len(*q) > 0 && (*q)[0] == id {
		heap.Pop(q)
	}
	return id
}

// refuseExpired refuses a block from before the floor that is not held, unless the options give a reason to take it.
func (w *writer) refuseExpired(c *candidate, o *IngestOptions) (refused bool, err error) {
	if max(c.ID.Clock(), o.Vouched) >= w.floor.Load() {
		return false, nil
	}
	if _, held, err := w.find(&c.ID, &c.hints[0]); held || err != nil {
		return false, err
	}
	taken := o.AnyAge || o.SecondCopy && c.Claim.Kind == claim.Retract
	if o.AnyAge {
		w.restoredAt.Store(new(time.Now()))
	} else if o.SecondCopy && !taken {
		taken, err = w.tally.Joins(&c.Entry)
	}
	if taken {
		w.unjudged.Add(1)
	} else {
		c.refuse(ErrExpired)
	}
	return !taken, err
}
