package query

import (
	"cmp"
	"math"
	"slices"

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

// anyLarge reports whether any of some findings is large.
func (v *View) anyLarge(parts []*Stage) bool {
	return slices.ContainsFunc(parts, func(s *Stage) bool { return v.Index.Large(&s.Head) })
}

// withFolded calls fn with a folded step cache of some findings' steps below a seq. It is kept under a key.
func (v *View) withFolded(key uint64, parts []*Stage, end uint64, signerTable *counting.SignerTable, fn func(*StepCache) error) error {
	v.foldCaches.forgetStale(v.Tip)
	dropped := uint64(0)
	if len(parts) > 1 || parts[0].Head.Thinned() {
		dropped = v.Dropped + 1
	}
	all := v.foldCaches.get(key, dropped)
	all.mu.Lock()
	defer all.mu.Unlock()
	d, err := all.folds.at(v, parts, end, signerTable)
	if err == nil && len(parts) == 1 && parts[0].Head.Thinned() {
		err = all.countMessages(v, parts[0].Number)
		d.members, d.relays = all.members, all.relays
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

// EachChangeOf calls fn with a finding's stage after each claim that may have changed its numbers, from a seq up to
// another stage, until it returns false or fails.
func (v *View) EachChangeOf(to *Stage, from uint64, fn func(*Stage) (more bool, err error)) (err error) {
	more := true
	after := func(seq uint64) {
		var at Stage
		if at, err = v.StageBefore(to.Number, seq+1); err == nil {
			more, err = fn(&at)
		}
		more = more && err == nil
	}
	upTo := func(end uint64) {
		var elsewhere []tally.Retraction
		if more && (to.Conclusions || to.Head.Thinned()) {
			elsewhere, _, err = v.retractionsBetween(from, end, math.MaxInt32)
		}
		for i := 0; i < len(elsewhere) && more; i++ {
			after(elsewhere[i].Seq)
		}
		from, more = end+1, more && err == nil
	}
	listErr := v.Index.EachInFinding(to.Number, from, func(r *tally.Row) bool {
		if r.Seq < to.End && r.Role != counting.Bystander {
			if upTo(r.Seq); more {
				after(r.Seq)
			}
		}
		return more && r.Seq < to.End
	})
	upTo(to.End)
	return cmp.Or(err, listErr)
}
