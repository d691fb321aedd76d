package importer

import (
	"context"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// A line is what a request says of withdrawals. The node judges the rest.
type line struct {
	Kind      client.Kind `json:"kind"`
	Parents   []string    `json:"parents"`
	Finding   string      `json:"finding"`
	Subject   string      `json:"subject"`
	Verdict   string      `json:"verdict"`
	Body      string      `json:"body"`
	Run       string      `json:"run"`
	At        *string     `json:"at"`
	DefaultAt *string     `json:"default_at"`
}

// mayRepeat reports whether a line names an act of observing, and is a new claim on each import. One with a time is the same claim.
func (l *line) mayRepeat() bool {
	return l.Kind == client.Observe && l.Run != "" && l.At == nil && l.DefaultAt == nil
}

func (l *line) findings() []claim.FindingID {
	if id, err := claim.ParseFindingID(l.Finding); err == nil {
		return []claim.FindingID{id}
	}
	return findingsOf(&client.Request{Subject: l.Subject, Verdict: l.Verdict, Body: l.Body})
}

// skipLines skips the lines of a round whose run was withdrawn, and adds the parents of its retractions to retracted.
func (w *withdrawals) skipLines(ctx context.Context, round []Item, retracted map[string]bool) error {
	lines := make([]line, len(round))
	for i, item := range round {
		if item.Request == nil || json.Unmarshal(item.Request, &lines[i]) != nil {
			lines[i] = line{}
		} else if lines[i].mayRepeat() {
			w.lines++
		}
	}
	w.many, w.listed = w.lines > fewItems, map[claim.FindingID]bool{}
	histories := map[claim.FindingID]*history{}
	for i := range lines {
		switch l := &lines[i]; {
		case l.Kind == client.Retract && len(l.Parents) == 1:
			retracted[strings.ToLower(l.Parents[0])] = true
		case l.mayRepeat():
			if withdrawn, err := w.hasLine(ctx, l, retracted, histories); err != nil {
				return err
			} else if withdrawn {
				round[i].Request, round[i].Skip = nil, Withdrawn
			}
		}
	}
	return nil
}

// hasLine reports whether a line would bring back what was withdrawn. A file may itself retract and then observe again.
func (w *withdrawals) hasLine(ctx context.Context, l *line, retracted map[string]bool, histories map[claim.FindingID]*history) (bool, error) {
	findings := l.findings()
	for _, finding := range findings {
		if err := w.learn(ctx, finding); err != nil {
			return false, err
		}
	}
	withdrawn := w.runs[findingRun{findings[0], l.Run}]
	if !withdrawn || len(retracted) == 0 {
		return withdrawn, nil
	}
	var claims []client.Claim
	for _, finding := range findings {
		if histories[finding] == nil {
			h, err := w.historyOf(ctx, finding)
			if err != nil {
				return false, err
			}
			histories[finding] = h
		}
		claims = slices.Concat(claims, histories[finding].observed[l.Run], histories[finding].endings)
	}
	return withdrawnElsewhere(claims, retracted), nil
}

// A history is what the agent has said in one finding.
type history struct {
	observed map[string][]client.Claim // by run
	endings  []client.Claim            // retractions and resolves
}

func (w *withdrawals) historyOf(ctx context.Context, finding claim.FindingID) (*history, error) {
	h := &history{observed: map[string][]client.Claim{}}
	for c, err := range w.node.AllClaims(ctx, client.ClaimQuery{Agent: *w.agent, Finding: finding.String(), Limit: client.MaxLimit}) {
		if err != nil {
			return nil, err
		}
		switch c.Kind {
		case client.Observe:
			h.observed[c.Run] = append(h.observed[c.Run], c)
		case client.Retract, client.Resolve:
			h.endings = append(h.endings, c)
		}
	}
	return h, nil
}

// withdrawnElsewhere reports whether the last observation among an agent's claims fell to anything but a retraction of one
// of the given parents. The answer is the same before and after those are published, and on every import.
func withdrawnElsewhere(claims []client.Claim, retracted map[string]bool) bool {
	slices.SortFunc(claims, func(a, b client.Claim) int { return strings.Compare(a.ID, b.ID) })
	resolves := map[string]bool{} // whose retraction withdraws nothing else
	withdrawn, undecided := false, false
	for _, c := range claims {
		switch {
		case c.Kind == client.Resolve:
			resolves[c.ID] = true
		case c.Kind == client.Observe:
			withdrawn, undecided = c.Retracted, c.WithdrawnBy == client.ByRetraction
		case c.Kind == client.Retract && undecided && !resolves[c.Parents[0]]:
			withdrawn, undecided = !retracted[c.Parents[0]], false
		}
	}
	return withdrawn
}
