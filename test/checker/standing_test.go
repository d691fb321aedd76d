package checker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// step is one claim of a case. Its time is its place in the case, from 1, and parents go by that too.
type step struct {
	agent, kind, subject, run string
	parents                   []int
}

func observe(agent, subject, run string) step { return step{agent, httpapi.Observe, subject, run, nil} }
func derive(agent, subject string, parents ...int) step {
	return step{agent, httpapi.Derive, subject, "", parents}
}
func retract(agent string, parent int) step {
	return step{agent, httpapi.Retract, "", "", []int{parent}}
}

// countsAllowed returns the counts that the checker lets a node give for the subject "s", once it holds the steps and records.
func countsAllowed(t *testing.T, steps []step, records []history.Event) (allowed []int) {
	for count := range 4 {
		h, list := events{}, &history.Event{Op: history.AllClaims, Node: "n", Code: 200, Final: true}
		for i, s := range steps {
			request := &httpapi.Request{Kind: s.kind, Subject: s.subject, Verdict: "v", Run: s.run, At: history.Time(i + 1).String()}
			for _, parent := range s.parents {
				request.Parents = append(request.Parents, id(parent))
			}
			h[fmt.Sprint(i)] = &history.Event{Op: history.Publish, Node: "n", Agent: s.agent, Start: history.Time(i + 1), Request: request}
			list.Claims = append(list.Claims, httpapi.Claim{ID: id(i + 1), Agent: s.agent, At: request.At})
		}
		for i := range records {
			h[fmt.Sprint("record ", i)] = &records[i]
		}
		h["list"] = list
		h["finding"] = &history.Event{Op: history.AllFindings, Node: "n", Code: 200, Final: true, Start: late, End: late,
			Findings: []httpapi.Finding{{ID: "f", Subject: "s", Verdict: "v", Count: count}}}
		wrong := fmt.Sprintf("finding {s v } has count %d,", count)
		if !slices.ContainsFunc(check(t, h).Examples[checker.Counts], func(example string) bool { return strings.Contains(example, wrong) }) {
			allowed = append(allowed, count)
		}
	}
	return allowed
}

// The walk is held to cases worked out by hand from the rules.
func TestWhatStands(t *testing.T) {
	ann, bob := observe("ann", "s", ""), observe("bob", "s", "")
	annsRun, bobsCopy := observe("ann", "s", "r"), observe("bob", "s", "r")
	void := func(agent string, since, before history.Time) []history.Event {
		return []history.Event{{Op: history.Voided, Agent: agent, Since: since, Before: before}}
	}
	for name, c := range map[string]struct {
		count   int
		steps   []step
		records []history.Event
	}{
		"two observers":                      {2, []step{ann, bob}, nil},
		"a retraction takes all before it":   {1, []step{ann, ann, bob, retract("ann", 1)}, nil},
		"a later observation stands again":   {2, []step{ann, bob, retract("ann", 1), ann}, nil},
		"another's retraction does nothing":  {2, []step{ann, bob, retract("bob", 1)}, nil},
		"a retraction in another finding":    {1, []step{ann, observe("ann", "t", ""), retract("ann", 2)}, nil},
		"a void":                             {1, []step{ann, bob}, void("ann", 1, 2)},
		"a void of other times":              {2, []step{ann, bob}, void("bob", 1, 2)},
		"a copy of a run":                    {1, []step{annsRun, bobsCopy}, nil},
		"two runs":                           {2, []step{annsRun, observe("bob", "s", "q")}, nil},
		"a copy beside its own observation":  {2, []step{annsRun, bobsCopy, bob}, nil},
		"one origin with two runs":           {1, []step{annsRun, observe("ann", "s", "q"), bobsCopy}, nil},
		"a copy of a retracted run":          {2, []step{annsRun, bobsCopy, retract("ann", 1), ann}, nil},
		"a copy of a revoked run":            {1, []step{annsRun, bobsCopy}, []history.Event{{Op: history.Revoked, Agent: "ann"}}},
		"own conclusions":                    {2, []step{observe("ann", "t", ""), observe("bob", "t", ""), derive("ann", "s", 1), derive("bob", "s", 2)}, nil},
		"a conclusion from another's":        {0, []step{observe("ann", "t", ""), observe("bob", "t", ""), derive("ann", "s", 1, 2)}, nil},
		"conclusions from copies of one run": {1, []step{observe("ann", "t", "r"), observe("bob", "t", "r"), derive("ann", "s", 1), derive("bob", "s", 2)}, nil},
		"a conclusion outlives its root":     {1, []step{observe("ann", "t", ""), derive("ann", "s", 1), retract("ann", 1)}, nil},
		"a conclusion retracted":             {0, []step{observe("ann", "t", ""), derive("ann", "s", 1), retract("ann", 2)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			if allowed := countsAllowed(t, c.steps, c.records); !slices.Equal(allowed, []int{c.count}) {
				t.Errorf("the checker allows the counts %v, want only %d", allowed, c.count)
			}
		})
	}
}
