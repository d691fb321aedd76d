package notify

import (
	"maps"
	"slices"
	"time"
)

// An agenda is the findings that the pager has yet to ask after.
type agenda struct {
	// soon has those whose events differ from the memory. idle is asked after only when soon is empty, so no page waits for it.
	soon, idle queue
	// unnamed has those that were reported, and that a new watch has yet to name.
	unnamed map[string]bool
	falling map[string]pendingFall
	// askedAt is when the latest question was sent.
	askedAt time.Time
}

// A pendingFall is of a finding that was reported, and was down when it was last asked after.
type pendingFall struct {
	since time.Time // zero unless the node was in touch with a majority
	askAt time.Time
}

func newAgenda() agenda {
	return agenda{unnamed: map[string]bool{}, falling: map[string]pendingFall{}}
}

func (a *agenda) askSoon(ids ...string) {
	for _, id := range ids {
		a.soon.push(id)
		a.idle.remove(id)
		delete(a.unnamed, id)
	}
}

// askAfterUnnamed is for when the new watch has named all that stands.
func (a *agenda) askAfterUnnamed() {
	for id := range a.unnamed {
		a.idle.push(id)
	}
	clear(a.unnamed)
}

func (a *agenda) awaitFall(id string, since time.Time, wait time.Duration) {
	a.falling[id] = pendingFall{since, time.Now().Add(wait)}
}

func (a *agenda) cancelFall(id string) { delete(a.falling, id) }

// restartFall is for a finding that was seen standing while its fall was pending.
func (a *agenda) restartFall(id string) {
	if _, pending := a.falling[id]; pending {
		a.cancelFall(id)
		a.askSoon(id)
	}
}

func (a *agenda) askAfterRipeFalls() {
	now := time.Now()
	for id, fall := range a.falling {
		if !fall.askAt.After(now) {
			a.askSoon(id)
		}
	}
}

func (a *agenda) hasQuestion() bool { return len(a.soon.has)+len(a.idle.has) > 0 }

// next takes a finding off the agenda, which must have a question.
func (a *agenda) next() string {
	a.askedAt = time.Now()
	if len(a.soon.has) > 0 {
		return a.soon.pop()
	}
	return a.idle.pop()
}

func (a *agenda) size() int {
	return len(a.soon.has) + len(a.idle.has) + len(a.unnamed) + len(a.falling)
}

func (a *agenda) all() map[string]bool {
	all := maps.Clone(a.unnamed)
	maps.Copy(all, a.soon.has)
	maps.Copy(all, a.idle.has)
	for id := range a.falling {
		all[id] = true
	}
	return all
}

// A queue has each id once, in the order of their coming.
type queue struct {
	order []string // it may have some that were removed
	has   map[string]bool
}

func (q *queue) push(id string) {
	if q.has == nil {
		q.has = map[string]bool{}
	}
	if !q.has[id] {
		q.order, q.has[id] = append(q.order, id), true
	}
}

func (q *queue) remove(id string) { delete(q.has, id) }

func (q *queue) pop() string {
	first := slices.IndexFunc(q.order, func(id string) bool { return q.has[id] })
	id := q.order[first]
	q.order = q.order[first+1:]
	q.remove(id)
	return id
}
