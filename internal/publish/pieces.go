package publish

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/flow"
	"tallowreach.example/echomem/internal/store"
)

// publishBatch stores a request's claims a piece at a time, since whatever is stored is spread at once. Each piece
// gets its flushes while the next ones are stored.
func (s *sealer) publishBatch(ctx context.Context, r *Request) (err error) {
	var flushes errgroup.Group
	defer func() { err = cmp.Or(err, flushes.Wait()) }()
	stages, err := s.stages(r.RefuseMissing)
	if err != nil {
		return err
	}
	var pending, taken []*Outcome
	for _, stage := range stages {
		pending = append(pending, s.flushAccepted(ctx, taken, &flushes)...)
		left := s.sealPostponed(stage, r)
		if r.RefuseMissing { // a parent must not be in a later piece
			slices.SortStableFunc(left, func(a, b *Outcome) int { return cmp.Compare(a.ID.Clock(), b.ID.Clock()) })
		}
		held, err := s.alreadyHeld(left)
		if err != nil {
			return err
		}
		if taken, err = s.ingest(r, left[:held]); err != nil {
			return err
		}
		for left = left[held:]; len(left) > 0; {
			pending = append(pending, s.flushAccepted(ctx, taken, &flushes)...)
			n, err := r.nextPiece(left)
			if err != nil {
				return err
			}
			if taken, err = s.ingest(r, left[:n]); err != nil {
				return err
			}
			left = left[n:]
		}
	}
	for _, o := range pending { // a later piece may have brought its parents
		o.Claim = nil
		o.Err = s.classify(o, &store.Result{Status: store.Pending})
	}
	return s.flush(ctx, slices.DeleteFunc(slices.Concat(pending, taken), func(o *Outcome) bool { return o.Err != nil }), r.Stored)
}

// alreadyHeld returns how many claims at the start of a vast batch an earlier attempt has stored. They need no room, so
// a caller that gave up on the batch gets further with each retry.
func (p *Publisher) alreadyHeld(claims []*Outcome) (int, error) {
	if _, weight := weigh(claims, -1); weight <= flow.VastBatch {
		return 0, nil
	}
	ids := make([]claim.ID, len(claims))
	for i, o := range claims {
		ids[i] = o.ID
	}
	held, err := p.Store.Held(ids)
	if first := slices.Index(held, 0); first >= 0 {
		return first, err
	}
	return len(held), err
}

// nextPiece waits for room, and returns how many of the claims that are left may be stored. That is at least one.
func (r *Request) nextPiece(left []*Outcome) (int, error) {
	if r.Room == nil {
		return len(left), nil
	}
	_, all := weigh(left, -1)
	room, err := r.Room(all)
	n, _ := weigh(left, room)
	return n, err
}

// weigh returns the fewest claims from the start that weigh enough, or all of them if that is negative, and their weight.
func weigh(claims []*Outcome, enough int) (n, weight int) {
	bytes := 0
	for _, o := range claims {
		n, bytes = n+1, bytes+o.block.Size()
		weight = flow.Weight(n, bytes)
		if enough >= 0 && weight >= enough {
			break
		}
	}
	return n, weight
}

// flushAccepted starts the flushes of a piece's accepted claims, and returns its pending ones. Second copies are asked
// for in the order of the pieces, so that a keeper gets parents first.
func (p *Publisher) flushAccepted(ctx context.Context, piece []*Outcome, flushes *errgroup.Group) (pending []*Outcome) {
	var accepted []*Outcome
	for _, o := range piece {
		if o.Pending {
			pending = append(pending, o)
		} else {
			accepted = append(accepted, o)
		}
	}
	if len(accepted) > 0 {
		asked := make(chan struct{})
		flushes.Go(func() error { return p.flush(ctx, accepted, func() { close(asked) }) })
		<-asked
	}
	return pending
}
