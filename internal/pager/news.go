package pager

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// mostIdleAsks is how many findings one upkeep asks after in vain, so that events do not wait long for it.
const mostIdleAsks = 100

// disputeAll begins a new watch, which has named nothing, and may be of a node that lacks what was reported.
func (r *run) disputeAll() error {
	clear(r.disputed)
	for id := range r.Standing {
		r.disputed[id] = true
	}
	changed := false
	for id, was := range r.Fallen {
		changed, was.Watched = changed || was.Watched, false
		r.Fallen[id] = was
	}
	if !changed {
		return nil
	}
	return r.rewrite() // before the new watch saves a cursor
}

// isNews reports whether an event differs from what was last reported of its finding.
func (r *run) isNews(e client.WatchEvent) bool {
	was, stood := r.Standing[e.ID]
	if !stood || e.Fell {
		return stood == e.Fell
	}
	changed := r.Threshold.Changes && was.Count != r.Threshold.CountOf(e.Finding)
	// All that was reported has been resolved, and the finding has come back, while this pager was away.
	returned := r.Threshold.Open && r.disputed[e.ID] && e.ResolvedAt.After(was.ResolvedAt) && !e.ResolvedAt.Before(was.LastAt)
	return changed || returned
}

// follows reports whether an event rests on enough claims to be later than what was reported. A record can
// lower a count with no new claim. A rise with none, as by a void, cannot be told from a node that is behind.
func (r *run) follows(e client.WatchEvent, was known) bool {
	needed := max(was.Statements, was.Count)
	if _, stood := r.Standing[e.ID]; !stood || r.Threshold.CountOf(e.Finding) > was.Count {
		needed++
	}
	return e.Claims-e.Relays >= max(needed, 1)
}

// take reports an event of the watch if it is news, and disputes it if it may be older than the memory.
func (r *run) take(event Report) error {
	was, remembered := r.recall(event.ID)
	_, stood := r.Standing[event.ID]
	news, agreed := r.isNews(event.WatchEvent), !r.disputed[event.ID] && (stood || was.Watched)
	if news && remembered && !agreed && !r.follows(event.WatchEvent, was) {
		r.disputed[event.ID] = true
		return nil
	}
	if delete(r.disputed, event.ID); !news {
		return nil
	}
	return r.report(event, r.usable(event.EventID))
}

// askAfterDisputed reports how disputed findings stand now, where that is news and the node cannot be behind the memory.
func (r *run) askAfterDisputed(ctx context.Context) error {
	idle, horizon := 0, sync.OnceValue(func() time.Time { return r.horizon(ctx) })
	for id := range r.disputed {
		was, _ := r.recall(id)
		now, answered, err := r.ask(ctx, id, was)
		if err != nil || !answered {
			return err
		}
		// Claims from before the horizon may be missing for having expired.
		if r.isNews(now) && (!now.Partial() || r.follows(now, was) || horizon().After(r.expiresWith(id))) {
			delete(r.disputed, id)
			if err := r.report(Report{WatchEvent: now}, ""); err != nil {
				return err
			}
		} else if idle++; idle == mostIdleAsks {
			break
		}
	}
	return nil
}

// expiresWith is the time that the horizon must pass for expiry to explain a change in a remembered finding.
func (r *run) expiresWith(id string) time.Time {
	if was := r.Standing[id]; !was.LastAt.IsZero() && was.LastAt.Before(was.ReportedAt) {
		return was.LastAt
	}
	was, _ := r.recall(id)
	return was.ReportedAt
}

// ask returns how a finding stands now. A 404 that no node gave, such as a proxy's, is no answer.
func (r *run) ask(ctx context.Context, id string, was known) (now client.WatchEvent, answered bool, err error) {
	f, err := r.Node.Finding(ctx, id)
	if problem, ok := errors.AsType[*client.Problem](err); ok && (problem.Status == http.StatusNotFound || problem.Status == http.StatusGone) {
		if problem.View == nil {
			return now, false, nil
		}
		f, err = client.FindingDetail{Finding: client.Finding{ID: id, Subject: was.Subject, Verdict: was.Verdict}, View: *problem.View}, nil
	}
	now = client.WatchEvent{Finding: f.Finding, Fell: !r.Selection.reachedBy(f.Finding), View: f.View}
	if err == nil && !now.Fell && r.isNews(now) {
		var e client.Explanation
		e, err = r.Node.ExplainBriefly(ctx, id, 1)
		now.OwnEvidence = e.OwnEvidence
	}
	return now, err == nil, err
}

// horizon is zero if the lab keeps everything, or the node does not say.
func (r *run) horizon(ctx context.Context) time.Time {
	if status, err := r.Node.Status(ctx); err == nil && status.Horizon != nil {
		return *status.Horizon
	}
	return time.Time{}
}
