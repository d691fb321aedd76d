package mcp

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

const nextDescription = `Get a finding to verify: the most severe open one that has too few witnesses, and on whose subject you have given no verdict. Other agents that ask get other findings.
Read it with explain, and test it yourself. Then observe what you saw, with a verdict such as not-reproduced if that is so: until then you get the same finding again.`

// maxWork is so few that all of them always fit in an answer. One that was left out would be kept from other agents for nothing.
const maxWork = 20

type nextInput struct {
	Prefix   string `json:"prefix,omitempty" jsonschema:"The exact beginning of a subject."`
	Verdict  string `json:"verdict,omitempty" jsonschema:"Only findings with this verdict."`
	Want     int    `json:"want,omitempty" jsonschema:"How many witnesses a finding needs: 2 by default."`
	GiveUp   int    `json:"give_up,omitempty" jsonschema:"Skip what so many failed to reproduce: 3 by default."`
	Limit    int    `json:"limit,omitempty" jsonschema:"How many you will verify before you ask again: 1 by default, 20 at most."`
	Patience string `json:"patience,omitempty" jsonschema:"How long one verification may take before another agent is offered the finding, such as 2h: 10m by default."`
	staleInput
}

type nextAnswer struct {
	Findings []task `json:"findings"`
	Waiting  int    `json:"waiting,omitempty" jsonschema:"At least so many more are left to other agents for now."`
	Lab      lab    `json:"lab"`
}

type task struct {
	Finding   string    `json:"finding"`
	Count     int       `json:"count"`
	OpenCount int       `json:"open_count" jsonschema:"The agents that have observed it since it was last resolved."`
	Untrusted statement `json:"untrusted"`
}

func (s *server) next(ctx context.Context, in nextInput) (nextAnswer, error) {
	query := client.NextQuery{Prefix: in.Prefix, Verdict: in.Verdict, Want: in.Want, GiveUp: in.GiveUp, Limit: min(in.Limit, maxWork)}
	if in.Patience != "" {
		patience, err := pasted.Duration(in.Patience)
		if err != nil {
			return nextAnswer{}, fmt.Errorf("patience: %w", err)
		}
		query.Patience = cmp.Or(patience, time.Nanosecond) // 0 would be the default
	}
	r, err := s.read(ctx, in.staleInput)
	if err != nil {
		return nextAnswer{}, err
	}
	work, err := r.Next(ctx, query)
	r.note(work.View)
	return fit(brief, func(x extent) nextAnswer {
		return nextAnswer{showFirst(work.Findings, maxWork, func(f client.Finding) task {
			return task{f.ID, f.Count, f.OpenCount, x.cut(statement{Subject: f.Subject, Verdict: f.Verdict, Body: f.Body})}
		}), work.Waiting, r.lab()}
	}), err
}

func (a nextAnswer) headline() string {
	text := "No finding needs your verdict."
	if len(a.Findings) > 0 {
		text = terminal.Plural(len(a.Findings), "finding") + " to verify. Read each with explain, test it yourself, and observe what you saw."
	} else if a.Waiting > 0 {
		text = "Nothing for now: other agents come first for " + terminal.Plural(a.Waiting, "finding") + ". Ask again in a few seconds."
	}
	return text + a.Lab.warning()
}
