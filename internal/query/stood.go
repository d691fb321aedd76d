package query

import (
	"cmp"
	"context"
	"time"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/arrivals"
)

// StoodQuery asks which findings met a threshold at a past time. Text is given as it was typed.
type StoodQuery struct {
	Threshold
	Verdict, Prefix string
	At              time.Time
	Limit           int
	After           string
}

// Stood is a finding as it was. Its Claims and Relays are the present ones, and its grounds are not checked.
type Stood struct {
	Finding
	Version Version
}

// earlier is the store at a past point, less what has expired since.
type earlier struct {
	claims uint64
	census *counting.Census
}

// Stood returns a page of the findings that met a threshold among the claims and records that this node had
// accepted by a time, and the cursor of the next page, or "". Where it is not known which those were, the claims' dates decide.
func (q *Queries) Stood(ctx context.Context, query StoodQuery) (found []Stood, next string, err error) {
	words := NewWording("", query.Prefix, query.Verdict)
	err = q.Read(ctx, func(v *View) error {
		from, to := q.Arrivals.Around(query.At)
		earliest, errEarliest := v.earlierAt(from)
		latest, errLatest := v.earlierAt(to)
		if err := cmp.Or(errEarliest, errLatest); err != nil {
			return err
		}
		candidates, err := (&selection{View: v, Wording: words, Threshold: query.Threshold}).source()
		if err != nil {
			return err
		}
		found, next, err = page(v, query.After, query.Limit, bySeq(candidates), func(finding uint64) (f Stood, ok bool, err error) {
			f, ok, err = v.stoodAt(latest, finding, query.Threshold, &words)
			if ok && from != to {
				ok, err = v.datedBy(latest, finding, f.Finding, &query)
			}
			if ok || err != nil || from == to {
				return f, ok, err
			}
			return v.stoodAt(earliest, finding, query.Threshold, &words)
		})
		return err
	})
	return found, next, err
}

func (v *View) earlierAt(p arrivals.Point) (earlier, error) {
	mark, err := v.MarkBefore(p.End)
	return earlier{mark.Claims, v.Heeding(RecordsMark{Withdrawals: min(p.Withdrawals, v.Census.Heeded())})}, err
}

// stoodAt returns a finding as it was, if it met a threshold and has a wording.
func (v *View) stoodAt(then earlier, finding uint64, t Threshold, words *Wording) (f Stood, ok bool, err error) {
	if finding >= then.claims {
		return f, false, nil
	}
	s, err := v.StageBefore(finding, then.claims)
	if err != nil || s.Dead || !t.Within(&s.Sum) {
		return f, false, err
	}
	if f.Finding, err = v.Numbers(&s, then.census, true); err != nil || !f.Meets(t) {
		return f, false, err
	}
	if err = v.Describe(&f.Finding, finding); err != nil || !words.Matches(&f.Finding) {
		return f, false, err
	}
	f.Version, err = v.VersionAt(&s, then.census)
	return f, err == nil, err
}

// datedBy reports whether a finding would meet a threshold without the witnesses that are dated after the query's time.
func (v *View) datedBy(then earlier, finding uint64, f Finding, query *StoodQuery) (bool, error) {
	at := query.At.UnixMicro()
	if int64(f.LastAt) <= at {
		return true, nil
	} else if query.Open && f.ResolvedBy != "" { // a witness may be from before the resolve
		return false, nil
	}
	s, err := v.StageBefore(finding, then.claims)
	if err != nil {
		return false, err
	}
	err = v.WithReckoning(&s, then.census, func(d *Dossier, r *Reckoning) error {
		for _, seq := range r.Witnesses() {
			if int64(d.Claims[d.below(seq)].At) > at {
				f.Count, f.OpenCount, f.Nodes, f.Cited = f.Count-1, f.OpenCount-1, max(f.Nodes-1, 0), f.Cited-1
			}
		}
		return nil
	})
	return err == nil && f.Count > 0 && f.Meets(query.Threshold), err
}
