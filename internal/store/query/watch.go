package query

import (
	"cmp"
	"context"
	"maps"

	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// WatchQuery says which findings to report. Text is given as it was typed.
type WatchQuery struct {
	Threshold
	Verdict, Prefix string
	FromNow         bool // leave out those that meet the threshold at the start
	Changes         bool // also report each change of count while the threshold is met
}

// WatchEvent says that a finding meets a threshold, or no longer does.
type WatchEvent struct {
	EventID     string
	Finding     Finding
	Version     Version
	OwnEvidence int
	Fell        bool
	// Outdated says that the numbers are those of an earlier moment than the Step's.
	Outdated bool
}

// Watch reports each finding once as it comes to meet a threshold, and once as it falls below.
// It keeps nothing of what it has reported: it works out how a finding stood before each claim or record.
type Watch struct {
	stream[WatchEvent]
	query   WatchQuery
	wording wording
	at      watchPosition
	quiet   quiet
}

// Watch starts a watch after an event or, for "", with the findings that meet
// the threshold now. An event of a history that the store does not have is ErrGone, and so is
// one from before a drop that open watches have passed. The caller must Close it.
func (q *Queries) Watch(query WatchQuery, lastEventID string) (*Watch, error) {
	w := &Watch{query: query, wording: newWording("", query.Prefix, query.Verdict), quiet: quiet{}}
	w.stream = stream[WatchEvent]{queries: q, advance: w.advance}
	w.note()
	err := q.read(context.Background(), func(v *view) error { return w.start(v, lastEventID) })
	if w.note(); err != nil {
		w.Close()
	}
	return w, err
}

func (w *Watch) start(v *view, lastEventID string) (err error) {
	if lastEventID == "" {
		w.at.Mark, w.at.dropped = v.Head, v.Dropped
		if w.at.records, _ = v.recordsMark(v.census.Heeded()); !w.query.FromNow {
			w.at.scan, w.at.below = scanOfStanding, v.Head.Claims
		}
		return nil
	}
	w.at, err = v.parseWatchPosition(lastEventID)
	if err != nil || w.at.dropped == v.Dropped && w.at.scan != scanOfDrop {
		return err
	}
	// A crash can undo a drop of which a reader has been told. That drop is then not among the recent ones.
	return w.queries.recentDrops.read(w.at.dropped, func(*recentDrop) error { return nil })
}

// Position returns the event id from which a watch would go on as this one will.
func (w *Watch) Position() string { return w.at.token() }

// batch is the events of one step. It ends early, because the caller holds it for as long as its reader takes.
type batch struct {
	events []WatchEvent
	bytes  int
}

func (b *batch) full() bool { return b.bytes > 64<<10 }

func (b *batch) add(e WatchEvent) {
	b.events, b.bytes = append(b.events, e), b.bytes+e.Finding.size()+256
}

func (w *Watch) advance(v *view) (events []WatchEvent, idle bool, err error) {
	var b batch
	if w.at.dropped == v.Dropped {
		idle, err = w.step(v, &b)
		return b.events, idle, err
	}
	err = w.crossDrop(v.ctx, &b)
	for i := range b.events {
		b.events[i].Outdated = true
	}
	return b.events, false, err
}

// step goes on in a moment that has no drop since the position, and reports whether it has reached the end.
func (w *Watch) step(v *view, b *batch) (idle bool, err error) {
	if !v.means(&w.at) || v.overtaken(w.at.Mark) {
		return false, ErrGone
	}
	// Records take effect at the place among the claims where they came.
	end, heeded := v.Head.Claims, v.census.Heeded()
	if w.at.scan == noScan && w.at.records.withdrawals != heeded {
		switch next, exact := v.state.Arrivals.After(w.at.records.withdrawals); {
		case next.Claims <= w.at.Claims:
			w.at.scan, w.at.before, w.at.below = scanOfRecords, w.at.records, w.at.Claims
			w.at.records, _ = v.recordsMark(next.Withdrawals)
		case !exact:
			return false, ErrGone
		default:
			end = min(end, next.Claims)
		}
	}
	if w.at.scan != noScan {
		return false, w.scanSome(v, b)
	}
	err = w.followSome(v, end, b)
	return w.at.Claims == v.Head.Claims && w.at.scan == noScan && w.at.records.withdrawals == heeded, err
}

// heeding returns the census under the first so many withdrawals.
func (v *view) heeding(m recordsMark) *standing.Census {
	if m.withdrawals == v.census.Heeded() {
		return v.census
	} else if v.past == nil {
		v.past = map[uint64]*standing.Census{}
	}
	if v.past[m.withdrawals] == nil {
		v.past[m.withdrawals] = new(v.census.Heeding(m.withdrawals))
	}
	return v.past[m.withdrawals]
}

// reaching lists the findings that could meet the threshold.
func (w *Watch) reaching(v *view) tally.Falling {
	if w.wording.hasVerdict && tally.Level(max(w.query.witnesses(), w.query.MinCited)) == 0 {
		return v.ix.WithVerdict(w.wording.verdict)
	}
	return v.ix.Reaching(w.query.witnesses(), w.query.MinCited)
}

// scanSome goes on through the findings that stand, or that records or a retraction may have changed.
func (w *Watch) scanSome(v *view, b *batch) (err error) {
	candidates := w.reaching(v)
	// A record changes the count only where its own agents have claims, but cited wherever those are cited.
	if w.at.scan == scanOfRecords && w.query.MinCited == 0 {
		if candidates, err = v.touchedBetween(w.at.before, w.at.records, w.at.Claims); err != nil {
			return err
		}
	} else if w.at.scan == scanOfRoots {
		if !v.Holds(w.at.Claims - 1) {
			return ErrGone
		}
		retraction, rowErr := v.ix.Row(w.at.Claims - 1)
		shaken, err := v.shakenBy(&retraction)
		if err = cmp.Or(rowErr, err); err != nil {
			return err
		}
		candidates = fallingOf(append(shaken, retraction.Finding))
	}
	_, err = w.scan(candidates, b, func(finding uint64) error { return w.examine(v, finding, b) })
	return err
}

// scan examines the next few candidates, and ends the position's scan if they were the last.
func (w *Watch) scan(candidates tally.Falling, b *batch, examine func(finding uint64) error) (finished bool, err error) {
	examined, finished := 0, true
	if w.at.below > 0 {
		listErr := candidates(w.at.below-1, func(finding uint64) bool {
			if examined++; examined > readStep || b.full() {
				finished = false
				return false
			}
			w.at.below = finding
			err = examine(finding)
			return err == nil
		})
		err = cmp.Or(err, listErr)
	}
	if finished {
		w.at.scan, w.at.before, w.at.below = noScan, recordsMark{}, 0
	}
	return finished, err
}

// examine adds the event, if any, that the present scan owes for a finding.
func (w *Watch) examine(v *view, finding uint64, b *batch) error {
	s, err := v.stageBefore(finding, w.at.Claims)
	if err != nil || s.dead || !w.query.within(&s.Sum) {
		return err
	}
	var was Finding
	switch w.at.scan {
	case scanOfRecords:
		was, err = v.numbers(&s, v.heeding(w.at.before), false)
	case scanOfRoots:
		var before stage
		if before, err = v.stageBefore(finding, w.at.Claims-1); err == nil {
			was, err = v.numbers(&before, v.heeding(w.at.records), false)
		}
	default:
		return w.report(v, nil, &s, b)
	}
	if err != nil {
		return err
	}
	return w.report(v, &was, &s, b)
}

// followSome goes on through the claims below a seq, looking for those that make news.
func (w *Watch) followSome(v *view, end uint64, b *batch) (err error) {
	maps.DeleteFunc(w.quiet, func(_, until uint64) bool { return until <= w.at.Claims })
	last, end := end, min(end, v.Next(w.at.Claims)+4*readStep)
	rowErr := v.ix.EachRow(w.at.Claims, end, func(r *tally.Row) bool {
		if r.Role == standing.Bystander || r.Starts() && int(r.Origins.Size) < max(w.query.witnesses(), w.query.MinCited) {
			return true
		}
		err = w.follow(v, r, last, b)
		more := err == nil && !b.full() && w.at.scan == noScan
		if !more {
			end = r.Seq + 1
		}
		return more
	})
	if err = cmp.Or(err, rowErr); err == nil {
		w.at.Mark, err = v.MarkAt(end)
	}
	return err
}

// follow adds the event, if any, that a claim makes. If it may change other findings too, it starts a scan instead.
func (w *Watch) follow(v *view, r *tally.Row, end uint64, b *batch) (err error) {
	if r.Role == standing.Retraction {
		if shaken, err := v.shakenBy(r); err != nil || len(shaken) > 0 {
			w.at.scan, w.at.below = scanOfRoots, r.Seq
			return err
		}
	}
	if r.Seq < w.quiet[r.Finding] {
		return nil
	}
	s := stage{finding: r.Finding, end: r.Seq + 1}
	if s.Step, err = v.ix.StepOf(r); err != nil || !w.query.within(&s.Sum) {
		return err
	}
	before := v.followed
	if before.end == 0 || before.finding != r.Finding {
		before = stage{finding: r.Finding}
		if before.head, err = v.ix.Head(r.Finding); err != nil {
			return err
		}
	}
	s.head, before.end = before.head, r.Seq
	v.followed = s
	var was *Finding
	if !r.Starts() {
		if !s.head.Thinned() {
			if before.Steps == 0 || before.Seq != s.Previous {
				before.Step, err = v.ix.Step(s.Previous)
			}
			if err != nil {
				return err
			} else if v.changesNothing(r, &before, &s) {
				return nil
			}
		}
		f, err := v.numbers(&before, v.heeding(w.at.records), false)
		if was = &f; err != nil {
			return err
		}
	}
	w.at.Mark = ledger.Mark{Claims: r.Seq + 1} // report or followSome fills in the stamp
	if err := w.report(v, was, &s, b); err != nil {
		return err
	}
	return w.lookAhead(v, &s, end)
}

// changesNothing is true only of a claim that leaves its finding's counts as they were.
func (v *view) changesNothing(r *tally.Row, before, after *stage) bool {
	return before.Own == after.Own && before.Cited == after.Cited && !after.Irregular && !after.Shared && !after.Conclusions &&
		!v.census.HasVoids() && !v.census.HasMoves() && (r.Role == standing.Own || !v.census.HasRevocations())
}

// isNews reports whether a reader who knows one state of a finding, or none, is to be told of another.
func (w *Watch) isNews(was, is *Finding) bool {
	met, meets := was != nil && was.Meets(w.query.Threshold), is.Meets(w.query.Threshold)
	return met != meets || meets && w.query.Changes && w.query.countOf(was) != w.query.countOf(is)
}

// report adds an event for a finding at a stage, if that is news. The position is already past it.
func (w *Watch) report(v *view, was *Finding, s *stage, b *batch) error {
	census := v.heeding(w.at.records)
	is, err := v.numbers(s, census, false)
	if err != nil || !w.isNews(was, &is) {
		return err
	}
	if err := v.describe(&is, s.finding); err != nil || !w.wording.matches(&is) {
		return err
	}
	e, err := w.event(v, &is, s, census)
	if err == nil && w.at.scan == noScan {
		w.at.Mark, err = v.MarkAt(w.at.Claims)
	}
	e.EventID = w.Position()
	b.add(e)
	return err
}
