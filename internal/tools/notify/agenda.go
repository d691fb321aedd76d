package notify

import (
	"maps"
	"slices"
	"time"
)

// idleTurn is how many questions may go ahead of an idle one, so that busy bugs cannot keep those waiting for ever.
const idleTurn = 8

// A question is of a finding, or leads to some that are.
type question struct {
	about topic
	name  string // a finding's id, or a subject
}

type topic int

const (
	aFinding topic = iota
	aSubject       // which leads to its findings
	aGroup         // that of a subject, which leads to its subjects
)

// An agenda is what the pager has yet to ask. It has each question once, however many events call for it.
type agenda struct {
	// soon has what an event has shown to differ from the memory. idle has what only may differ, and begun what its answers have led to.
	soon, begun, idle queue
	// passed counts the questions that have gone ahead of those two.
	passed int
	// unnamed has the findings that were reported, and that a new watch has yet to name.
	unnamed map[string]bool
	falling map[string]pendingFall
	// up has the reported findings of which the watch last said that they meet the threshold.
	up map[string]bool
	// judged has the findings of which the condition's watch last said so. judgedAll is set once it has named all that did at its start.
	judged    map[string]bool
	judgedAll bool
	// askedAt is when the latest question was sent.
	askedAt time.Time
}

// A pendingFall is of a finding that was reported, and was down when it was last asked after, or of one whose rise is held back.
type pendingFall struct {
	since time.Time // zero unless the node was in touch with a majority
	askAt time.Time
}

func newAgenda() agenda {
	return agenda{unnamed: map[string]bool{}, falling: map[string]pendingFall{}, up: map[string]bool{}, judged: map[string]bool{}}
}

// put moves a question to a queue, unless it is in a quicker one.
func (a *agenda) put(to *queue, q question) {
	switch {
	case to == &a.soon:
		a.drop(q)
	case a.soon.has[q], a.begun.has[q]:
		return
	case to == &a.begun:
		a.idle.remove(q)
	}
	to.push(q)
	if q.about == aFinding {
		delete(a.unnamed, q.name)
	}
}

// drop takes a question out of the slower queues.
func (a *agenda) drop(q question) {
	a.begun.remove(q)
	a.idle.remove(q)
}

func (a *agenda) askSoon(ids ...string) {
	for _, id := range ids {
		a.put(&a.soon, question{aFinding, id})
	}
}

func (a *agenda) askWhenIdle(id string) { a.put(&a.idle, question{aFinding, id}) }

// askAfterUnnamed is for when the new watch has named all that stands.
func (a *agenda) askAfterUnnamed() {
	for id := range a.unnamed {
		a.askWhenIdle(id)
	}
}

func (a *agenda) awaitFall(id string, since time.Time, wait time.Duration) {
	a.falling[id] = pendingFall{since, time.Now().Add(wait)}
}

func (a *agenda) cancelFall(id string) { delete(a.falling, id) }

// noteSide takes the watch's word on whether a reported finding meets the threshold. Only a crossing restarts a pending fall:
// one that is busy may meet it all along, and fall by its condition or as a duplicate.
func (a *agenda) noteSide(id string, up bool) {
	if _, pending := a.falling[id]; pending && a.up[id] != up {
		a.cancelFall(id)
		a.askSoon(id)
	}
	mark(a.up, id, up)
}

func mark(set map[string]bool, id string, in bool) {
	if in {
		set[id] = true
	} else {
		delete(set, id)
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

func (a *agenda) hasQuestion() bool { return len(a.soon.has)+len(a.begun.has)+len(a.idle.has) > 0 }

// next takes a question off the agenda, which must have one. It also returns the queue for those that its answer leads to.
func (a *agenda) next() (question, *queue) {
	a.askedAt = time.Now()
	slow := &a.idle
	if len(a.begun.has) > 0 {
		slow = &a.begun
	}
	isDue := len(slow.has) > 0 && a.passed >= idleTurn
	if len(a.soon.has) > 0 && !isDue {
		if len(slow.has) > 0 {
			a.passed++
		}
		return a.soon.pop(), &a.soon
	}
	a.passed = 0
	return slow.pop(), &a.begun
}

func (a *agenda) size() int {
	return len(a.soon.has) + len(a.begun.has) + len(a.idle.has) + len(a.unnamed) + len(a.falling)
}

// findings returns those that it has.
func (a *agenda) findings() map[string]bool {
	all := maps.Clone(a.unnamed)
	for _, queue := range []*queue{&a.soon, &a.begun, &a.idle} {
		for q := range queue.has {
			if q.about == aFinding {
				all[q.name] = true
			}
		}
	}
	for id := range a.falling {
		all[id] = true
	}
	return all
}

// A queue has each question once, in the order of their coming.
type queue struct {
	order []question // it may have some that were removed
	has   map[question]bool
}

func (q *queue) push(asked question) {
	if q.has == nil {
		q.has = map[question]bool{}
	}
	if !q.has[asked] {
		q.order, q.has[asked] = append(q.order, asked), true
	}
}

func (q *queue) remove(asked question) {
	if delete(q.has, asked); len(q.has) == 0 {
		q.order = nil
	}
}

func (q *queue) pop() question {
	first := slices.IndexFunc(q.order, func(asked question) bool { return q.has[asked] })
	asked := q.order[first]
	q.order = q.order[first+1:]
	q.remove(asked)
	return asked
}
