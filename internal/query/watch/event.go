package watch

import (
	"cmp"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/query"
)

// eventOf returns the event of an effect that is news, and makes it only if no other watch has.
func (w *Watch) eventOf(v *query.View, e *effect) (_ *Event, err error) {
	if err := e.moveTo(v); err != nil {
		return nil, err
	}
	if e.newest == nil {
		newest := e.stage
		if e.stage.Head.LastStep >= e.stage.End {
			if newest, err = v.Latest(e.stage.Number); err != nil {
				return nil, err
			}
		}
		e.newest = &newest
	}
	e.newest.End = v.Head.Claims
	outdated, err := w.isOutdated(v, e)
	if err != nil {
		return nil, err
	}
	slot := &e.events[query.Bit(e.is.Meets(w.query.Threshold))][query.Bit(outdated)]
	if *slot == nil {
		event, err := w.event(v, e, outdated)
		if err != nil {
			return nil, err
		}
		*slot = event
		e.page.grow(event.memory())
	}
	return *slot, nil
}

// isOutdated is overtaken, remembered.
func (w *Watch) isOutdated(v *query.View, e *effect) (bool, error) {
	if e.stage.Head.LastStep < e.stage.End && steady(&e.stage) && w.at.records.Withdrawals == v.SignerTable.Applied() {
		return false, nil // as for most: nothing has happened since
	}
	for _, j := range e.judged {
		if j.threshold == w.query.Threshold && j.changes == w.query.Changes && j.hints == w.query.Hints {
			return j.outdated, nil
		}
	}
	outdated, err := w.overtaken(v, e.is, &e.stage, e.newest)
	if err == nil && e.page != nil && len(e.judged) < mostJudged {
		e.judged = append(e.judged, judged{w.query.Threshold, w.query.Changes, w.query.Hints, outdated})
		e.page.grow(judgedBytes)
	}
	return outdated, err
}

// event tells of an effect. It has the newest numbers, unless a later event will overtake it.
func (w *Watch) event(v *query.View, of *effect, outdated bool) (*Event, error) {
	e, is, s, signerTable := &Event{Outdated: outdated}, *of.is, of.newest, v.SignerTable
	if outdated {
		s, signerTable = &of.stage, v.AsOf(w.at.records)
	}
	err := v.Describe(&is, s.Number)
	if err == nil {
		e.Finding, err = v.Numbers(s, signerTable, true)
	}
	if err == nil {
		e.OwnEvidence, err = v.OwnEvidenceAt(s, signerTable)
	}
	if err == nil {
		e.Version, err = v.VersionAt(s, signerTable)
	}
	f := &e.Finding
	f.ID, f.Subject, f.Verdict, f.Body, f.Withheld = is.ID, is.Subject, is.Verdict, is.Body, is.Withheld
	f.SameAs = is.SameAs
	if err == nil {
		err = v.JoinAt(f, s.End, signerTable)
		of.linked = of.linked || f.Group != nil
	}
	if err == nil && w.at.scan == noScan {
		err = w.at.moveTo(v, w.at.Claims)
	}
	e.EventID, e.Fell = w.Position(), !is.Meets(w.query.Threshold)
	return e, err
}

// overtaken reports whether a finding that is so at a stage makes news again, through the claims and records that have come since.
func (w *Watch) overtaken(v *query.View, is *query.Finding, s, newest *query.Stage) (bool, error) {
	if err := w.noteLaterRecords(v); err != nil {
		return false, err
	}
	for _, next := range w.ahead {
		if !next.mayChange(s.Number) {
			continue
		}
		to, err := v.StageBefore(s.Number, max(s.End, next.Claims))
		if err != nil {
			return false, err
		}
		if news, err := w.newsBetween(v, is, s, &to, v.AsOf(next.before)); news || err != nil {
			return news, err
		}
		s = &to
	}
	return w.newsBetween(v, is, s, newest, v.SignerTable)
}

// newsBetween reports whether, under one signer table, a finding is at any time from one stage to another news to a reader who knows it as it is.
func (w *Watch) newsBetween(v *query.View, is *query.Finding, from, to *query.Stage, signerTable *counting.SignerTable) (news bool, err error) {
	for _, at := range []*query.Stage{from, to} {
		if then, err := v.Numbers(at, signerTable, false); err != nil || w.isNews(is, &then) {
			return true, err
		}
	}
	_, news, err = w.newsWithin(v, is, from, to, signerTable)
	return news, err
}

// newsWithin returns the seq of the first claim between two stages by which a finding's counts become news, if any does.
// It finds none where the sum tells the numbers, which have then only risen, so that the ends say all.
func (w *Watch) newsWithin(v *query.View, is *query.Finding, from, to *query.Stage, signerTable *counting.SignerTable) (seq uint64, news bool, err error) {
	if summed, err := v.Summed(new(query.Finding), to, signerTable); err != nil || summed || from.End == to.End {
		return 0, false, err
	}
	between := *is
	err = v.EachChangeOf(from, to, signerTable, func(after uint64, numbers counting.Numbers, d *query.StepCache) bool {
		between.Take(numbers, d, signerTable)
		seq, news = after, w.isNews(is, &between)
		return !news
	})
	return seq, news, err
}

// quiet has, for some large findings, a seq below which their claims make no news. Such findings may not all fit in
// memory, so a watch that is behind reads each once for all the claims that it has yet to come to, and not once for each.
type quiet map[uint64]uint64

// lookAhead notes how far a finding makes no news after a stage, up to a seq below which the records and the drops stay as they are.
func (w *Watch) lookAhead(v *query.View, s *query.Stage, end uint64) error {
	const leastClaims, mostFindings = 128, 4096
	if s.Head.Claims < leastClaims || s.Head.LastStep < s.End || len(w.quiet) == mostFindings || v.Index.Large(&s.Head) {
		return nil
	}
	signerTable := v.AsOf(w.at.records)
	if summed, err := v.Summed(new(query.Finding), s, signerTable); err != nil || summed {
		return err
	}
	to, err := v.StageBefore(s.Number, end)
	if err != nil {
		return err
	}
	is, isErr := v.Numbers(s, signerTable, false)
	cited, citedErr := v.Cited(&to, signerTable)
	seq, news, err := w.newsWithin(v, &is, s, &to, signerTable)
	if err = cmp.Or(isErr, citedErr, err); err != nil || is.Cited < w.query.MinCited && cited >= w.query.MinCited {
		return err
	}
	w.quiet[s.Number] = end
	if news {
		w.quiet[s.Number] = seq
	}
	return nil
}
