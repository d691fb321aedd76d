// Package next shares out the findings that need another witness among the agents that ask for work.
//
// Nothing is locked or stored. A node remembers what it has offered to whom, and leaves a finding to that agent until
// its patience runs out. It tells the other nodes in a notice. That takes a second or so, and in the meantime a hash keeps
// them apart: it ranks the nodes on which agents are asking, and each gives those above it a head start.
// A notice that is lost or late costs a needless verification or a short wait, and nothing else.
package next

import (
	"context"
	"maps"
	"time"

	"golang.org/x/sync/semaphore"

	"tallowreach.example/echomem/internal/query"
)

// Filter selects the open findings that have some witness or copy, but fewer witnesses than Want. Text is given as it was typed.
type Filter struct {
	Prefix, Verdict string
	Want            int
	// GiveUp, if not 0, leaves out a finding that so many agents have failed to reproduce.
	GiveUp int
}

// Request is an agent's call for work.
type Request struct {
	Filter
	Agent string
	Limit int
	// Patience is how long one verification may take, the agent's own or another's.
	Patience time.Duration
	Now      time.Time // the lab's
	// Notices are those of the other nodes within reach, by name.
	Notices map[string]string
	// Peers says that there are such nodes.
	Peers bool
}

// Work is the answer to a Request.
type Work struct {
	Findings []query.Finding
	// Waiting counts some of the findings that were left to others, and may yet come to this agent. It is 0 if Findings is full.
	Waiting int
	// Pause, if not 0, is how long to wait before asking again. Work is scarce, and the node has only
	// just begun to ask for it, as others may have whose notices are yet to come.
	Pause time.Duration
}

// Dealer answers one node's agents. It is safe for concurrent use.
type Dealer struct {
	queries *query.Queries
	node    uint64 // a hash of its name
	own     ledger

	// turn guards the rest.
	turn     *semaphore.Weighted
	backlogs map[Filter]*backlog
	ratings  ratings
	heard    map[string]*heard
}

// New returns the Dealer of a node.
func New(queries *query.Queries, node string) *Dealer {
	return &Dealer{queries: queries, node: hashOf(node), turn: semaphore.NewWeighted(1), backlogs: map[Filter]*backlog{}}
}

// Notice returns what the other nodes should know. It is empty while nobody asks or works, and does not block.
func (d *Dealer) Notice(now time.Time) string { return d.own.notice(now.UnixMicro()).encode() }

// Deal returns the findings that an agent should verify, the most severe first. But those that are still left to it come first, so a repeat is safe.
func (d *Dealer) Deal(ctx context.Context, r Request) (Work, error) {
	s := newSearch(d, r)
	s.askingSince = d.own.noteInterest(s.interest, s.now)
	// A long search lets others have their turns.
	for !s.done {
		if err := d.turn.Acquire(ctx, 1); err != nil {
			return Work{}, err
		}
		if err := d.inTurn(ctx, s); err != nil {
			return Work{}, err
		}
	}
	return s.Work, nil
}

func (d *Dealer) inTurn(ctx context.Context, s *search) error {
	defer d.turn.Release(1)
	return d.queries.Read(ctx, func(v *query.View) error {
		if err := s.round(v); err != nil || !s.done || s.full() {
			return err
		}
		return s.countWaiting()
	})
}

const (
	mostBacklogs        = 256
	mostCandidatesInAll = 8 * mostCandidates
	keptUnused          = time.Hour
)

// forgetBacklogs bounds the memory that callers can take by asking with many filters.
func (d *Dealer) forgetBacklogs(now time.Time) {
	room := mostCandidatesInAll
	maps.DeleteFunc(d.backlogs, func(_ Filter, b *backlog) bool {
		if now.Sub(b.usedAt) > keptUnused || len(d.backlogs) > mostBacklogs || len(b.candidates) > room {
			return true
		}
		room -= len(b.candidates)
		return false
	})
}

// backlogOf returns a filter's backlog, as of a view.
func (d *Dealer) backlogOf(v *query.View, f Filter, now time.Time) (*backlog, error) {
	d.forgetBacklogs(now)
	b := d.backlogs[f]
	if b == nil {
		b = &backlog{want: f.Want, giveUp: f.GiveUp, wording: query.NewWording("", f.Prefix, f.Verdict, false), candidates: map[uint64]*candidate{}}
		b.restart(v)
		d.backlogs[f] = b
	}
	b.usedAt = now
	return b, b.follow(v)
}
