package store

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store/expiry"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// Reasons for which Collect drops nothing, and may be tried again.
var (
	ErrRecordsChanged = errors.New("the lab's records changed during the collection")
	ErrRecordsMissing = errors.New("some claims' enrolments are not known, so neither are their counts")
)

// firstPatience is how long the writer first waits for the last of the marking.
const firstPatience = 10 * time.Millisecond

// Sweep says what to collect.
type Sweep struct {
	Policy  identity.Retention
	Horizon uint64
	// The claims that were signed on Node, from seq Unspread on, may have no other copy. They stay for now.
	Node     string
	Unspread uint64
	// Await, if set, is called between marking and dropping. The claims that come meanwhile keep what they need.
	Await func() error
	// Holds reports whether Policy is still the lab's. It is asked last, and must be quick.
	Holds func() bool
}

// Outcome is what a collection did with the claims before its horizon.
type Outcome struct {
	Dropped, Kept, HeldBack uint64
	Orphans                 int // discarded from the pool
}

// knownPins is what the last collection found pinned, under an edition of the records.
type knownPins struct {
	pins    *expiry.Pins
	edition uint64
}

func (k knownPins) under(edition uint64) *expiry.Pins {
	if k.edition != edition {
		return nil
	}
	return k.pins
}

// HorizonOf is expiry.Horizon for the claims that are held now.
func (s *Store) HorizonOf(policy identity.Retention, now, least uint64) (horizon uint64, err error) {
	err = s.withCounter(func(count expiry.Counter) { horizon = expiry.Horizon(policy, now, least, count) })
	return horizon, err
}

// NextHorizon is expiry.Next for the claims that are held now.
func (s *Store) NextHorizon(policy identity.Retention, now, last uint64, peers []expiry.Collection) (horizon uint64, err error) {
	if before := s.DroppedBefore(); before%uint64(policy.Step.Microseconds()) == 0 { // it may be from before a restart
		peers = append(slices.Clip(peers), expiry.Collection{Policy: policy, Horizon: before})
	}
	err = s.withCounter(func(count expiry.Counter) {
		horizon = expiry.Next(policy, last, expiry.Horizon(policy, now, last, count), count(now+1), peers, count)
	})
	return horizon, err
}

func (s *Store) withCounter(fn func(expiry.Counter)) error {
	return s.WithRanges(func(tree *reconcile.Tree) (err error) {
		fn(func(before uint64) uint64 {
			_, count, countErr := tree.Digest(before)
			err = errors.Join(err, countErr)
			return count
		})
		return err
	})
}

// SetFloor sets Expiry's Floor. No unvouched block from before it is accepted once this has returned.
func (s *Store) SetFloor(floor uint64) {
	s.writer.betweenTurns(func(w *writer) { w.floor.Store(floor) })
}

// Collect drops the claims before a horizon that the policy does not keep, and takes back their room.
// Claims go on being accepted meanwhile. One Collect runs at a time. It works on a full disk.
func (s *Store) Collect(ctx context.Context, sweep Sweep) (outcome Outcome, err error) {
	s.SetFloor(sweep.Horizon)
	s.checkpoints.widen()
	var marking *expiry.Marking
	var edition uint64
	if outcome.Orphans, err = s.discardOrphans(sweep); err != nil {
		return outcome, err
	}
	head, unjudged := s.Head(), s.writer.settledUnjudged()
	err = s.survey(func(v survey) error {
		if edition = v.State.Edition; v.State.Unknown > 0 {
			return ErrRecordsMissing
		}
		old, err := v.between(0, sweep.Horizon)
		if err != nil {
			return err
		}
		heldBack, err := v.signedOn(old, sweep.Node, sweep.Unspread)
		if outcome.Kept, outcome.HeldBack = old.Len(), heldBack.Len(); err == nil {
			marking, err = expiry.Start(ctx, v, expiry.Task{Old: old, Spared: heldBack, KeepCount: int(sweep.Policy.KeepCount), Known: s.pins.under(edition)})
		}
		if err == nil {
			s.pins = knownPins{marking.Pins, edition}
		}
		return err
	})
	if err == nil && sweep.Await != nil {
		err = sweep.Await()
	}
	if err == nil {
		err = s.forgetReleased(ctx)
	}
	if err == nil {
		err = s.dropMarked(ctx, marking, sweep.Horizon, func(v survey) bool { return v.State.Edition == edition && sweep.Holds() })
	}
	if err == nil {
		s.noteArrivals(head)
		outcome.Dropped = marking.Doomed.Len()
		if outcome.Kept -= outcome.Dropped; outcome.HeldBack == 0 {
			err = s.noteCollected(sweep, unjudged)
		}
	}
	if err == nil || errors.Is(err, ErrFull) {
		err = errors.Join(err, s.dropper.reclaim(ctx, new(tally.Tracer)))
	}
	return outcome, err
}

// signedOn returns the claims of a set, from a seq on, that were signed on a node.
func (v survey) signedOn(set *seqset.Set, node string, from uint64) (*seqset.Set, error) {
	found := new(seqset.Set)
	if set.Len() == 0 || set.Max() < from {
		return found, nil
	}
	return found, v.EachRow(from, set.Max()+1, func(r *tally.Row) bool {
		if v.Census().Node(r.Signer) == node && set.Contains(r.Seq) {
			found.Add(r.Seq)
		}
		return true
	})
}

// dropMarked drops what is still doomed once the marking has caught up with the writer. It catches up
// as far as it can beforehand, and lets go of the writer again if the rest proves long.
func (s *Store) dropMarked(ctx context.Context, marking *expiry.Marking, horizon uint64, valid func(survey) bool) error {
	doomed := Doomed{Seqs: marking.Doomed, Before: horizon}
	catchUp := func(v survey) error {
		if err := s.keepAwaited(v, marking); err != nil {
			return err
		}
		return marking.Follow(ctx, v)
	}
	plan, err := s.dropper.planDrop(ctx, doomed)
	for patience := firstPatience; err == nil; patience *= 2 {
		if err = s.survey(catchUp); err != nil {
			break
		}
		err = s.dropper.dropAsPlanned(ctx, plan, doomed, func(now tally.Pinned) error {
			v := survey{s.Survey(now), now}
			if !valid(v) {
				return ErrRecordsChanged
			}
			brief, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return marking.Follow(brief, v)
		})
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			break
		}
		err = nil
	}
	return err
}

func (s *Store) noteCollected(sweep Sweep, unjudged uint64) error {
	next := &collection{number: 1, unjudged: unjudged, old: s.writer.old.Load()}
	if last := s.collected.Load(); last != nil {
		next.number += last.number
	}
	return s.WithRanges(func(tree *reconcile.Tree) error {
		digest, _, err := tree.Digest(sweep.Horizon)
		if err == nil {
			next.Collection = expiry.Collection{Policy: sweep.Policy, Horizon: sweep.Horizon, Digest: binary.BigEndian.Uint64(digest[:])}
			s.collected.Store(next)
		}
		return err
	})
}
