package mcp

import (
	"context"
	"errors"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// readPatience is how long a read is retried. After that the model may prefer to pass stale.
const readPatience = 3 * time.Second

// staleInput is part of the input of each tool that reads.
type staleInput struct {
	Stale bool `json:"stale,omitempty" jsonschema:"Answer even while the node is catching up. Counts may then be too high or too low, so do not escalate on them."`
	Fresh bool `json:"fresh,omitempty" jsonschema:"First wait to hear from the lab. Slower; use it before an act that cannot be undone."`
}

// lab says how much of the lab an answer reflects.
type lab struct {
	Partial    bool       `json:"partial" jsonschema:"The node sees only part of the lab, so counts may be too high or too low."`
	Connected  int        `json:"connected"`
	Roster     int        `json:"roster"`
	SyncedAt   *time.Time `json:"synced_at,omitempty" jsonschema:"The answer reflects all that the connected nodes had stored by then."`
	CatchingUp string     `json:"catching_up,omitempty" jsonschema:"With stale: why the node is not ready."`
	Warnings   []string   `json:"warnings,omitempty" jsonschema:"What the node's operator should know. Pass them on to whoever runs you."`
}

func labOf(v client.View) lab {
	return lab{Partial: v.Partial(), Connected: v.Connected, Roster: v.Roster, SyncedAt: v.SyncedAt}
}

func (l lab) warning() (text string) {
	if l.CatchingUp != "" {
		text = "\nWarning: the node is catching up (" + l.CatchingUp + "), so counts may be too high or too low. Do not escalate on them."
	}
	if l.Partial {
		text += "\nWarning: " + client.View{Connected: l.Connected, Roster: l.Roster}.Caveat() + "."
	}
	for _, warning := range l.Warnings {
		text += "\nWarning, for the node's operator: " + warning + "."
	}
	return text
}

// A reading is the calls behind one answer, which covers only as much as the least of them.
type reading struct {
	*client.Client
	mu    sync.Mutex
	least client.View
	// catchingUp is why the node was not ready when a stale reading began.
	catchingUp string
	warnings   []string
}

func (s *server) read(ctx context.Context, in staleInput) (*reading, error) {
	r := &reading{Client: s.node.With(client.RetryFor(readPatience)), warnings: s.warnings.of(ctx, s.node)}
	switch {
	case in.Stale && in.Fresh:
		return nil, errors.New("give stale or fresh, not both")
	case in.Fresh:
		r.Client = r.With(client.Fresh())
		return r, nil
	case !in.Stale:
		return r, nil
	}
	r.Client = r.With(client.Stale())
	status, err := r.Status(ctx)
	r.catchingUp = status.Reason
	return r, err
}

func (r *reading) note(v client.View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.least = r.least.Least(v)
}

func (r *reading) explain(ctx context.Context, id string, limit int) (client.Explanation, error) {
	e, err := r.ExplainBriefly(ctx, id, limit)
	if err == nil {
		r.note(e.View)
	}
	return e, err
}

// lab is for when the calls have ended.
func (r *reading) lab() lab {
	l := labOf(r.least)
	l.CatchingUp, l.Warnings = r.catchingUp, r.warnings
	return l
}
