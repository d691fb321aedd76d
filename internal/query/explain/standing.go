package explain

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// mostRivals is how many other verdicts an event names.
const mostRivals = 8

// Question is what a pager asks of a finding. Text is given as it was typed.
type Question struct {
	query.Threshold
	Verdict, Prefix string
	Links           bool
	// IfCount, unless it is 0, is the count that IfVerdict must have on the finding's subject or, if Joined, on its group.
	IfVerdict string
	IfCount   int
	// Reported says that the pager has reported the finding, so that it needs the details of a fall too.
	Reported bool
	// Sightings is the Latest of an earlier answer.
	Sightings []claim.ID
}

// Standing says how a finding stands in one snapshot. Of one that has no claims it has only the id.
type Standing struct {
	Finding query.Finding
	Stands  bool
	// Leader is the finding by which a watch would name it. The rest is given only if it stands or was reported.
	Leader      claim.FindingID
	Version     query.Version
	OwnEvidence int
	Rivals      []query.Finding
	Sightings   query.OpenClaims
}

// HowItStands answers a Question.
func HowItStands(ctx context.Context, q *query.Queries, id claim.FindingID, asked Question) (Standing, error) {
	return query.Answer(ctx, q, func(v *query.View) (now Standing, err error) {
		s, err := v.Find(&id)
		if errors.Is(err, query.ErrNotFound) {
			return Standing{Finding: query.Finding{ID: id}, Version: query.Version{Records: v.SignerTable.Applied()}}, nil
		} else if err != nil {
			return now, err
		}
		if now.Finding, _, err = v.Joining().Finding(s.Number); err != nil {
			return now, err
		}
		if err = now.judge(v, &s, &asked); err != nil || !now.Stands && !asked.Reported {
			return now, err
		}
		return now, now.detail(v, &s, &asked)
	})
}

// judge fills in Stands and Leader.
func (now *Standing) judge(v *query.View, s *query.Stage, asked *Question) error {
	wording := query.NewWording("", asked.Prefix, asked.Verdict, asked.Links)
	if !now.Finding.Meets(asked.Threshold) {
		return nil
	}
	leader, matches := now.Finding, wording.Matches(&now.Finding)
	if asked.Joined {
		number, found, err := v.Joining().Leader(s.Number, func(f *query.Finding, _ uint64) bool { return wording.Matches(f) })
		if !found || err != nil {
			return err
		} else if err := v.Describe(&leader, number); err != nil {
			return err
		}
	} else if !matches {
		return nil
	}
	met, err := asked.conditionHolds(v, now.Finding.Subject)
	now.Stands, now.Leader = met, leader.ID
	return err
}

// conditionHolds goes by the count, which no resolve lowers: a bug that was exploitable before its fix still is when it comes back.
func (asked *Question) conditionHolds(v *query.View, subject string) (bool, error) {
	if asked.IfCount == 0 {
		return true, nil
	}
	subjects, err := subjectsOf(v, subject, asked.Joined)
	if err != nil {
		return false, err
	}
	for _, subject := range subjects {
		f, lives, err := wholeFinding(v, claim.FindingOf(subject, claim.NormalVerdict(asked.IfVerdict), ""))
		if lives || err != nil {
			return f.Meets(query.Threshold{MinCount: asked.IfCount, Joined: asked.Joined}), err
		}
	}
	return false, nil
}

func (now *Standing) detail(v *query.View, s *query.Stage, asked *Question) (err error) {
	if asked.Joined {
		now.Version, err = v.Joining().Version(s.Number)
	} else {
		now.Version, err = v.VersionAt(s, v.SignerTable)
	}
	if err == nil {
		now.OwnEvidence, err = v.OwnEvidenceAt(s, v.SignerTable)
	}
	if err == nil {
		now.Rivals, err = rivalsOf(v, &now.Finding, asked.Joined)
	}
	if err == nil && now.Stands && asked.Open {
		now.Sightings, err = v.OpenClaimsOf(&now.Finding, s, asked.Threshold, asked.Sightings)
	}
	return err
}

// Subjects returns those that links join with one, which comes first.
func Subjects(ctx context.Context, q *query.Queries, subject string) ([]string, error) {
	return query.Answer(ctx, q, func(v *query.View) ([]string, error) { return subjectsOf(v, claim.NormalSubject(subject), true) })
}

func subjectsOf(v *query.View, subject string, joined bool) ([]string, error) {
	if !joined {
		return []string{subject}, nil
	}
	group, err := v.Joining().GroupOf(subject)
	if err != nil || group.TooMany {
		return []string{subject}, err
	}
	others := slices.DeleteFunc(slices.Clone(group.Subjects), func(other string) bool { return other == subject })
	return append([]string{subject}, others...), nil
}

// Rivals returns, for each of some findings, the other verdicts that have witnesses on its subject or, if joined, on its group.
func Rivals(ctx context.Context, q *query.Queries, of []*query.Finding, joined bool) ([][]query.Finding, error) {
	return query.Answer(ctx, q, func(v *query.View) (rivals [][]query.Finding, err error) {
		rivals = make([][]query.Finding, len(of))
		for i := 0; i < len(of) && err == nil; i++ {
			rivals[i], err = rivalsOf(v, of[i], joined)
		}
		return rivals, err
	})
}

// rivalsOf gives one finding for each verdict, the highest count first. If joined, it has the numbers of its group.
func rivalsOf(v *query.View, f *query.Finding, joined bool) ([]query.Finding, error) {
	subjects, err := subjectsOf(v, f.Subject, joined)
	byVerdict := map[string]query.Finding{}
	hasVerdict := func(c *tally.CoveringEntry) bool { return c.BodyTag == 0 }
	for i := 0; i < len(subjects) && err == nil; i++ {
		err = eachKin(v, subjects[i], math.MaxUint64, hasVerdict, func(k *kin) error {
			err := v.Describe(&k.Finding, k.Number)
			isRival := k.Subject == subjects[i] && k.Verdict != "" && k.Verdict != f.Verdict
			if isRival && k.Count > byVerdict[k.Verdict].Count {
				byVerdict[k.Verdict] = k.Finding
			}
			return err
		})
	}
	var rivals []query.Finding
	for _, rival := range byVerdict {
		if joined && err == nil {
			err = v.JoinAt(&rival, v.Head.Claims, v.SignerTable)
			rival.Count, rival.OpenCount = rival.Joined().Count, rival.Joined().OpenCount
		}
		rivals = append(rivals, rival)
	}
	slices.SortFunc(rivals, func(a, b query.Finding) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), strings.Compare(a.Verdict, b.Verdict))
	})
	return rivals[:min(len(rivals), mostRivals)], err
}
