package notify

import (
	"slices"

	"tallowreach.example/echomem/client"
)

// A joined watch names a bug by its oldest finding, and that changes when an older one joins. The pager keeps to the
// finding that it has reported, which then stands in for the group, so the bug is not reported again. The watch is silent
// about a stand-in, so each event of its group has the pager ask after it.

// asReported returns a state as it is for this pager. One finding of a group stands: the oldest that was reported, if any was.
func (r *run) asReported(state Report) Report {
	members := state.Members()
	if len(members) == 0 || !r.Selection.reachedBy(state.Finding) {
		return state
	}
	if reported := slices.IndexFunc(members, r.stands); reported >= 0 {
		state.Fell = members[reported] != state.ID
	}
	return state
}

func (r *run) stands(id string) bool {
	_, stands := r.Standing[id]
	return stands
}

// disputeKin disputes the other findings that were reported, and that an event may bear on.
func (r *run) disputeKin(event client.WatchEvent) {
	for _, id := range event.Members() {
		if r.stands(id) && id != event.ID {
			r.disputed[id] = true
		}
	}
	for id, members := range r.StandIns {
		if id != event.ID && slices.Contains(members, event.ID) {
			r.disputed[id] = true
		}
	}
}

// isOldNewsOfKin reports whether a group's rise lacks something that the reported fall of one of its members rested on.
func (r *run) isOldNewsOfKin(rise client.WatchEvent) bool {
	return slices.ContainsFunc(rise.Members(), func(id string) bool {
		fall, fallen := r.Fallen[id]
		return fallen && !follows(rise.Version, fall.Version, true)
	})
}

// settleStandIn ends the dispute over a member of a group, given an answer about it that has been told. No watch need ever name it.
func (r *run) settleStandIn(now client.WatchEvent) error {
	if len(now.Members()) == 0 && r.StandIns[now.ID] == nil {
		return nil
	}
	was, _ := r.recall(now.ID)
	if _, news := r.nextNews(r.asReported(Report{WatchEvent: now})); news || now.Partial() && exceeds(was.Version, now.Version) {
		return nil
	}
	delete(r.disputed, now.ID)
	if !r.stands(now.ID) || slices.Equal(r.StandIns[now.ID], now.Members()) {
		return nil
	}
	return r.add(entry{Cursor: r.Cursor, StandIns: map[string][]string{now.ID: now.Members()}})
}
