package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// mostFoldBytes is the budget of the folded step caches. They have their own, since one that is lost takes long to make again.
const mostFoldBytes = 128 << 20

// Folded reports whether the step cache omits some of its finding's observations.
func (d *StepCache) Folded() bool { return d.fold != nil }

// holds reports whether the step cache has a step.
func (d *StepCache) holds(seq uint64) bool {
	i := d.below(seq)
	return i < len(d.Claims) && d.Claims[i].Seq == seq
}

// foldsOf returns the step cache that has some findings' folds.
func (v *View) foldsOf(key uint64, parts []*Stage) *StepCache {
	v.foldCaches.forgetStale(v.Tip)
	return v.foldCaches.get(key, v.droppedOf(parts))
}

// droppedOf returns that of the step cache of some findings' folds. A drop matters only to one that it has thinned.
func (v *View) droppedOf(parts []*Stage) uint64 {
	if slices.ContainsFunc(parts, func(s *Stage) bool { return s.Head.Thinned() }) {
		return v.Dropped + 1
	}
	return 0
}

// mostFoldWait is how long a reader with a deadline waits for another's fold. That may take a minute, and
// each who waits has one of the node's few turns at reading, which readers of other findings need too.
const mostFoldWait = time.Second

// lockFolds returns context.DeadlineExceeded for a reader who gives up.
func (d *StepCache) lockFolds(ctx context.Context) error {
	var timeout <-chan time.Time
	if _, has := ctx.Deadline(); has {
		timeout = time.After(mostFoldWait)
	}
	select {
	case d.folding <- struct{}{}:
		return nil
	case <-timeout:
		return context.DeadlineExceeded
	}
}

func (d *StepCache) unlockFolds() { <-d.folding }

// foldedSince reports whether a reader of a later moment has folded a finding. More readers than there are folds would push out each other's.
func (v *View) foldedSince(s *Stage) bool {
	if !v.Index.Large(&s.Head) {
		return false
	}
	all := v.foldsOf(s.Number, []*Stage{s})
	if all.lockFolds(v.Ctx) != nil {
		return true
	}
	defer all.unlockFolds()
	return slices.ContainsFunc(all.folds, func(d *StepCache) bool { return d.fold.from > s.End })
}

// withFolded calls fn with a folded step cache of some findings' steps below a seq. It is kept under a key.
func (v *View) withFolded(key uint64, parts []*Stage, end uint64, signerTable *counting.SignerTable, fn func(*StepCache) error) error {
	all := v.foldsOf(key, parts)
	if err := all.lockFolds(v.Ctx); err != nil {
		return err
	}
	defer all.unlockFolds()
	if all.slots == nil {
		if err := all.restoreFolds(v, parts); err != nil {
			return err
		}
	}
	d, err := all.folds.at(v, parts, end, signerTable)
	if err == nil && len(parts) == 1 && parts[0].Head.Thinned() {
		err = all.countMessages(v, parts[0].Number)
		d.members, d.relays = all.members, all.relays
	}
	if err == nil && signerTable == v.SignerTable {
		err = all.saveIfDue(v, d)
	}
	if err == nil {
		err = fn(d)
	}
	size := 0
	for _, d := range all.folds {
		size += d.bytes() + d.fold.bytes()
	}
	all.size.Store(int64(size))
	v.foldCaches.weigh(key, mostFoldBytes)
	return err
}

func (f *fold) bytes() int {
	return 448*len(f.extremes) + 8*len(f.guards) + 48*(len(f.omitted)+len(f.ownPieces.byOrigin)+len(f.ownPieces.unsearched)) + 96*f.walks.remembered
}

// countMessages is gather without the steps.
func (d *StepCache) countMessages(v *View, finding uint64) error {
	return v.Index.EachInFinding(finding, d.next, func(r *tally.Row) bool {
		d.members, d.relays, d.next = d.members+1, d.relays+Bit(r.Kind == claim.Relay), r.Seq+1
		return true
	})
}

// eachEvaluation calls fn with evaluations of a finding, which between them have every step of a stage, some perhaps more than once.
func (v *View) eachEvaluation(s *Stage, fn func(*StepCache, *Evaluation) error) error {
	if !v.Index.Large(&s.Head) {
		return v.WithEvaluation(s, v.SignerTable, fn)
	}
	_, err := v.foldFrom(nil, []*Stage{s}, s.End, v.SignerTable, fn)
	return err
}

// stepBefore returns the seq of the last step below another, in a finding that is not thinned and has steps on both sides.
func (v *View) stepBefore(s *Stage, end uint64) (seq uint64, err error) {
	if !v.Index.Large(&s.Head) {
		err = v.WithStepCache(s, func(d *StepCache, _ int) error {
			seq = d.Claims[max(d.below(end), 1)-1].Seq
			return nil
		})
		return seq, err
	}
	var next tally.Row
	if err = v.Index.EachInFinding(s.Number, max(end, s.Number+1), func(r *tally.Row) bool { next = *r; return r.Role == counting.Bystander }); err != nil {
		return 0, err
	}
	step, err := v.Index.StepOf(&next)
	return step.Previous, err
}

// EachChangeOf calls fn with a finding's numbers after each claim that changed them between two stages, and perhaps after others, until it returns false.
// The claim may be in another finding. A fold remembers no history from before it was made, so a large finding takes one for each stretch.
func (v *View) EachChangeOf(from, to *Stage, signerTable *counting.SignerTable, fn func(seq uint64, n counting.Numbers, d *StepCache) bool) (err error) {
	at, reach, more := *from, to.End, true
	stretch := func(d *StepCache, n int) error {
		r, err := d.EvaluateOnwards(v, &at, n, reach, signerTable)
		if err != nil {
			return err
		}
		more = at.End == from.End || fn(at.End-1, r.Before(at.End), d)
		for end, numbers := range r.Between(at.End, reach) {
			more = more && fn(end-1, numbers, d)
		}
		return nil
	}
	if !v.Index.Large(&to.Head) {
		return v.WithStepCache(to, stretch)
	}
	for at.Head = to.Head; more && err == nil && at.End <= to.End; at.End = reach + 1 {
		err = v.WithStepCacheUnder(&at, signerTable, func(d *StepCache, _ int) error {
			if err := d.follow(v, []*Stage{&at}, to.End, signerTable); err != nil && !errors.Is(err, errMustFold) {
				return err
			}
			reach = min(d.fold.next, to.End)
			return cmp.Or(stretch(d, d.below(reach)), v.Ctx.Err())
		})
	}
	return err
}
