package notify

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"tallowreach.example/echomem/client"
)

// mostIdleAsks is how many findings one upkeep asks after in vain, so that events do not wait long for it.
const mostIdleAsks = 100

// disputeAll begins a new watch, which has named nothing.
func (r *run) disputeAll() {
	clear(r.disputed)
	for id := range r.Standing {
		r.disputed[id] = true
	}
}

// nextNews returns the first report on the way from what was last reported of a finding to a state, if they differ.
func (r *run) nextNews(state Report) (next Report, news bool) {
	was, stood := r.Standing[state.ID]
	switch {
	case !stood || state.Fell:
		return state, stood == state.Fell
	case beganAgain(state.WatchEvent, was):
		return Report{WatchEvent: expired(state.ID, was, state.Version, state.View)}, true
	}
	changed := r.Threshold.Changes && was.Count != r.Threshold.CountOf(state.Finding)
	// All that was reported has been resolved, and the finding has come back.
	resolvedAt := r.Selection.numbersOf(state.Finding).ResolvedAt
	returned := r.Threshold.Open && resolvedAt.After(was.ResolvedAt) && !resolvedAt.Before(was.LastAt)
	return state, changed || returned
}

// expired is the state of a finding that has no claims, on a node with the records and the horizon of a version.
func expired(id string, was known, node client.Version, view client.View) client.WatchEvent {
	return client.WatchEvent{Finding: client.Finding{ID: id, Subject: was.Subject, Verdict: was.Verdict}, Fell: true,
		Version: client.Version{Records: node.Records, Horizon: node.Horizon, Loosened: node.Loosened, LoosenedAt: node.LoosenedAt}, View: view}
}

// tell makes the reports that bring the memory to a state, unless the state does not follow the memory.
// One that is sure to be the whole lab's latest follows anything, as it must if claims were lost with their node.
func (r *run) tell(state Report, latest bool) (told bool, err error) {
	state = r.asReported(state)
	for {
		next, news := r.nextNews(state)
		if !news {
			return told, nil
		}
		was, remembered := r.recall(state.ID)
		_, stood := r.Standing[state.ID]
		rise := !next.Fell && (!stood || r.Threshold.CountOf(next.Finding) >= was.Count)
		r.disputed[state.ID] = true
		if remembered && !latest && !follows(versionOf(next.WatchEvent, was.Version), was.Version, rise) {
			return told, nil
		}
		if !latest && !stood && r.isOldNewsOfKin(next.WatchEvent) {
			return told, nil
		}
		told = true
		if next.Fell == state.Fell {
			delete(r.disputed, state.ID)
			return told, r.report(next, r.usable(next.EventID))
		}
		if err := r.report(next, ""); err != nil {
			return told, err
		}
	}
}

// take reports an event of the watch, or disputes it.
func (r *run) take(event Report) error {
	delete(r.disputed, event.ID)
	r.disputeKin(event.WatchEvent)
	_, err := r.tell(event, false)
	if event.Fell && r.stands(event.ID) {
		r.disputed[event.ID] = true
	}
	if err == nil && !r.disputed[event.ID] {
		r.adopt(event.WatchEvent)
	}
	return err
}

// askAfterDisputed reports how disputed findings stand now.
func (r *run) askAfterDisputed(ctx context.Context) error {
	idle, expiry := 0, sync.OnceValue(func() client.Version { return r.expiry(ctx) })
	for id := range r.disputed {
		now, err := r.ask(ctx, id, expiry)
		if _, notFound := missing(err); notFound { // a proxy's, or the finding went between two calls
			return nil
		} else if err != nil {
			return err
		}
		told, err := r.tell(Report{WatchEvent: now}, !now.Partial())
		if err == nil {
			err = r.settleStandIn(now)
		}
		if err != nil {
			return err
		} else if !told {
			idle++
		}
		if idle == mostIdleAsks {
			break
		}
	}
	return nil
}

// ask returns how a finding stands now.
func (r *run) ask(ctx context.Context, id string, expiry func() client.Version) (client.WatchEvent, error) {
	read := r.Node.Finding
	if r.Threshold.Joined {
		read = r.Node.JoinedFinding
	}
	f, err := read(ctx, id)
	if view, _ := missing(err); view != nil {
		was, _ := r.recall(id)
		node := expiry()
		node.Records = was.Version.Records
		return expired(id, was, node, *view), nil
	}
	now := client.WatchEvent{Finding: f.Finding, Fell: !r.Selection.reachedBy(f.Finding), Version: f.Version, View: f.View}
	if _, news := r.nextNews(Report{WatchEvent: now}); err == nil && news && !now.Fell {
		var e client.Explanation
		e, err = r.Node.ExplainBriefly(ctx, id, 1)
		now.OwnEvidence = e.OwnEvidence
	}
	return now, err
}

// missing reports whether an error is a 404 or a 410. The view is nil if no node gave it, as when a proxy did.
func missing(err error) (view *client.View, notFound bool) {
	if problem, ok := errors.AsType[*client.Problem](err); ok && (problem.Status == http.StatusNotFound || problem.Status == http.StatusGone) {
		return problem.View, true
	}
	return nil, false
}

// expiry returns the parts of a version that say what may have expired. They are zero if nothing may have, or the node does not say.
func (r *run) expiry(ctx context.Context) (node client.Version) {
	status, err := r.Node.Status(ctx)
	if err != nil {
		return node
	}
	if status.Loosened != nil && status.LoosenedAt != nil {
		node.Loosened, node.LoosenedAt = *status.Loosened, *status.LoosenedAt
	}
	if status.Horizon != nil {
		node.Horizon = *status.Horizon
	}
	return node
}
