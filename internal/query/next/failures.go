package next

import (
	"cmp"
	"math"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/pattern"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

var failureVerdict = pattern.Lazy(`^(?:(?:no|not|non|un|ir|(?:can|could|did|does)[-_ ]?(?:not|n?'?t)|(?:failed|unable)[-_ ]to)[-_ ]?repro(?:duc\w+)?|false[-_ ]positive)\b`)

// isFailure reports whether a verdict says that a verification failed, as not-reproduced, "cannot reproduce" and false-positive do.
func isFailure(verdict string) bool {
	return failureVerdict().MatchString(claim.NormalVerdict(verdict))
}

// givesUp reports whether enough agents have failed to reproduce a finding's bug, and then strikes it out.
//
// Once a bug has been resolved, only the failures after its last sighting count: three agents that could not
// reproduce it after the fix say nothing of its regression.
func (b *backlog) givesUp(v *query.View, finding uint64) (bool, error) {
	if b.giveUp == 0 {
		return false, nil
	}
	f, lives, err := v.Joining().Finding(finding)
	if !lives {
		return false, err
	}
	failures, err := failuresOn(v, f.Subject)
	var since uint64
	if bug := f.Joined(); bug.ResolvedBy != "" {
		since = bug.LastAt
	}
	var agents lineage.Set
	failed := 0
	for i := 0; i < len(failures) && failed < b.giveUp && err == nil; i++ {
		err = v.WithEvaluation(&failures[i], v.SignerTable, func(d *query.StepCache, r *query.Evaluation) error {
			for i, status := range r.AllStatuses() {
				c := &d.Claims[i]
				if origin := v.SignerTable.Origin(c.Enrolment); status == counting.Stands && c.At >= since && !agents.Has(origin) {
					agents.Add(origin)
					failed++
				}
			}
			return nil
		})
	}
	if err != nil || failed < b.giveUp {
		return false, err
	}
	b.strike(finding)
	for _, s := range failures {
		if !slices.Contains(b.givenUp[s.Number], finding) {
			b.givenUp[s.Number] = append(b.givenUp[s.Number], finding)
		}
	}
	return true, nil
}

// failuresOn returns the findings that say "not reproduced" of a subject, or of one that is joined with it.
func failuresOn(v *query.View, subject string) (failures []query.Stage, err error) {
	const batch = 64
	group, err := v.Joining().GroupOf(subject)
	if err != nil {
		return nil, err
	} else if group.TooMany {
		group = &query.Connected{Subjects: []string{subject}}
	}
	for i := 0; i < len(group.Subjects) && err == nil; i++ {
		listErr := v.Index.EachCoveringEntry(tally.Filed(group.Subjects[i]), math.MaxUint64, batch, nil, v.Holding(func(other uint64) bool {
			if v.CoveringEntry.BodyTag != 0 { // it has no verdict
				return true
			}
			var s query.Stage
			var f query.Finding
			if s, err = v.Latest(other); err == nil && !s.Dead {
				err = v.Describe(&f, other)
			}
			if isFailure(f.Verdict) {
				failures = append(failures, s)
			}
			return err == nil
		}))
		err = cmp.Or(err, listErr, v.Ctx.Err())
	}
	return failures, err
}
