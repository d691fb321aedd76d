package notify

import (
	"context"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// An answer is how a finding stands now.
type answer struct {
	client.Standing
	// heirs is set if the finding was reported and has expired, and these, with which it was joined, still stand. The numbers are theirs.
	heirs []string
	// inherited is set if the finding was not reported, but is such an heir.
	inherited bool
}

// ask returns how a finding stands now. Of one that could rise, it also finds whether it was reported by a finding that has expired.
func (r *run) ask(ctx context.Context, id string) (answer, error) {
	if _, reported := r.Standing[id]; reported {
		return r.askAfterReported(ctx, id)
	}
	own, err := r.standing(ctx, id, client.Question{})
	now := answer{Standing: own}
	if err != nil || now.Fell {
		return now, err
	}
	group := r.Selection.groupOf(now.Finding)
	for _, other := range r.concernedBy(group) {
		if slices.Contains(group, other) {
			continue
		}
		former, err := r.askAfterReported(ctx, other)
		if now.inherited = slices.Contains(former.heirs, id); now.inherited || err != nil {
			return now, err
		}
	}
	return now, nil
}

// askAfterReported answers for a finding that has expired by the first of its group that has not, under the name that was reported.
func (r *run) askAfterReported(ctx context.Context, id string) (answer, error) {
	was := r.Standing[id]
	asked := client.Question{Reported: true, Sightings: was.Sightings}
	own, err := r.standing(ctx, id, asked)
	if err != nil || isHeld(own) {
		return answer{Standing: own}, err
	}
	own.Subject, own.Verdict = was.Subject, was.Verdict
	for _, member := range was.Group {
		if member == id {
			continue
		}
		heir, err := r.standing(ctx, member, asked)
		if err == nil && !isHeld(heir) {
			continue
		} else if err != nil || heir.Fell || len(r.reportedOf(heir.Finding)) > 0 {
			return answer{Standing: own}, err
		}
		heirs := r.Selection.groupOf(heir.Finding)
		heir.ID, heir.Subject, heir.Verdict = id, was.Subject, was.Verdict
		return answer{Standing: heir, heirs: heirs}, nil
	}
	return answer{Standing: own}, nil
}

func isHeld(s client.Standing) bool { return s.Subject != "" || !s.Fell }

// standing asks the node, which holds the condition only to its count. So a second question holds it to the threshold's nodes.
func (r *run) standing(ctx context.Context, id string, asked client.Question) (client.Standing, error) {
	asked.Threshold, asked.If = r.Threshold, r.If
	now, err := r.Node.Standing(ctx, id, asked)
	if err != nil || now.Fell || r.If.Count == 0 || r.Threshold.MinNodes < 2 {
		return now, err
	}
	verdict := claim.NormalVerdict(r.If.Verdict)
	i := slices.IndexFunc(now.Rivals, func(rival client.Rival) bool { return rival.Verdict == verdict })
	if i < 0 { // it is the finding's own verdict, or eight others have more witnesses
		return now, nil
	}
	condition, err := r.Node.Standing(ctx, now.Rivals[i].ID, client.Question{Threshold: r.conditionWatch()})
	now.Fell = condition.Fell
	return now, err
}
