// Package spread sends this node's log along its tree links, and takes in its neighbours' logs.
//
// Each link is a cursor into the log. It leaves out what came from that peer, and any backlog, which it reports as a
// gap for the peer to pull. A mark, which is a node's watermarks and serves as its heartbeat, follows the claims that
// the log held when it was made.
package spread

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// Host is what spreading needs of the rest of the protocol.
type Host interface {
	// Mark returns a mark of the present moment, to go up or down a link.
	Mark(l *links.Link) *wire.Mark
	// Heard takes a neighbour's mark, once the claims before it have been ingested.
	Heard(*links.Link, links.Heard)
}

// stream is one tree link, in both directions.
type stream struct {
	link *links.Link
	up   bool

	cursor
	toldGap uint64
	// mark waits until the cursor has reached its goal.
	mark *wire.Mark
	// sentAt is when the last wave or push began. The last mark was made at markedAt, when the log ended at markedHead.
	sentAt, markedAt time.Duration
	markedHead       uint64
	// beat is what the last wave promised. due is set when the next must not wait for it, and news when it may wait a little.
	beat      time.Duration
	due, news bool

	// The peer's stream began at peerStart, and its last gap ended at peerGap. frameAt is when its last frame came or was done with.
	peerStart, peerGap uint64
	frameAt            time.Duration
	// busy and lag are as the peer's last mark had them.
	busy bool
	lag  linkLag
}

// Spread is the state of all of a node's tree links.
type Spread struct {
	links   *links.Table
	host    Host
	log     tail
	streams []*stream
	// nextTurn is when this node may next start a wave of its own.
	nextTurn time.Duration
}

// New returns a Spread with no links.
func New(t *links.Table, log Log, host Host) *Spread {
	return &Spread{links: t, host: host, log: newTail(log)}
}

// Follow takes up what the log has gained in the time since the last input.
func (s *Spread) Follow(elapsed time.Duration) {
	now := s.links.Now()
	s.log.follow(now)
	for _, st := range s.streams {
		if elapsed > hiccup {
			st.lag.heardAt = now // the lag stays as it was
		}
	}
}

// Head returns the log's length as of the present input.
func (s *Spread) Head() uint64 { return s.log.head }

// Start begins a stream at the head of the log. The peer pulls whatever it lacks from before that.
func (s *Spread) Start(l *links.Link, up bool) {
	head := s.log.head
	s.streams = append(s.streams, &stream{link: l, up: up, cursor: cursor{head, head, head}, due: true})
}

func (s *Spread) find(l *links.Link) *stream {
	for _, st := range s.streams {
		if st.link == l {
			return st
		}
	}
	return nil
}

// Carries reports whether l has a stream.
func (s *Spread) Carries(l *links.Link) bool { return s.find(l) != nil }

// Backlog reports whether l's peer has left a backlog out since the link was last level, and whether it is still pulling one.
func (s *Spread) Backlog(l *links.Link) (skipped, busy bool) {
	st := s.find(l)
	return st != nil && st.peerGap > max(st.peerStart, l.Pulled()), st != nil && st.busy
}

// Announce has every neighbour sent a mark soon, because it would say something new.
func (s *Spread) Announce() {
	for _, st := range s.streams {
		st.news = true
	}
}

// Flush sends l the log before a position without waiting for a wave, and reports whether all of that has been sent.
func (s *Spread) Flush(l *links.Link, position uint64) bool {
	st := s.find(l)
	if st == nil {
		return true
	}
	if s.log.skip(&st.cursor, l); !st.sent(position) && !l.Writing() {
		s.begin(st, false)
	}
	return st.sent(position)
}

// Receive ingests a neighbour's frame, and reports whether l has a stream. A node that is filling an empty disk sets
// refuseOrphans: every live claim would wait in its pool, and the next pull brings them anyway.
func (s *Spread) Receive(l *links.Link, frame *wire.Stream, refuseOrphans bool) bool {
	st := s.find(l)
	if st == nil {
		return false
	}
	if st.frameAt == 0 {
		st.peerStart = frame.Gap
	}
	s.forgiveStall(st)
	st.frameAt, st.peerGap = s.links.Now(), frame.Gap
	l.Need(frame.Gap)
	if len(frame.Blocks) == 0 {
		s.received(st, frame)
		return true
	}
	options := store.IngestOptions{Source: l.Hello().Process, RefuseMissing: refuseOrphans}
	s.links.Ingest(l, frame.Blocks, options, nil, func(results []store.Result) {
		for i := range results {
			if status := results[i].Status; status != store.Accepted && status != store.Duplicate {
				l.Need(frame.Through)
			}
		}
		if st.up && len(s.streams) > 1 {
			s.log.noteFresh(frame.Blocks, results)
		} else if !st.up && frame.Mark == nil {
			s.noteUnmarked(st, len(results))
		}
		s.received(st, frame)
	})
	return true
}

func (s *Spread) received(st *stream, frame *wire.Stream) {
	if st.frameAt = s.links.Now(); frame.Mark != nil {
		mark := s.links.Hear(st.link, frame.Mark)
		st.busy = mark.Busy
		s.noteLag(st, mark)
		s.host.Heard(st.link, mark)
	}
	// A small frame with no mark is part of no wave: it has been sent ahead for a second copy.
	if !st.up || frame.Mark == nil && len(frame.Blocks) < frameBytes/2 {
		return
	}
	// Pass the wave on, and answer it now if a mark will soon be due, to save a wake-up.
	for _, o := range s.streams {
		o.due = o.due || !o.up || s.markIsNear(o)
	}
}

// Advance sends what is due. A node leads when no waves are to be expected from above.
func (s *Spread) Advance(leads bool) {
	s.streams = slices.DeleteFunc(s.streams, func(st *stream) bool { return st.link.Closed() })
	oldest := s.log.head
	for _, st := range s.streams {
		s.log.skip(&st.cursor, st.link)
		marked := st.due || s.markIsDue(st, leads)
		if (marked || st.sending() || st.up && s.pushIsDue(st)) && !st.link.Writing() {
			if !st.up && !st.sending() {
				if st.beat = s.beat(leads); leads {
					s.tookTurn()
				}
			}
			s.begin(st, marked)
			// It is now writing, and has either more to send or new deadlines.
			if st.sending() || s.markIsDue(st, leads) || st.up && s.pushIsDue(st) {
				st.link.Await()
			}
		}
		oldest = min(oldest, st.next)
	}
	s.log.fresh = span{}
	s.log.forget(oldest)
}

// sent reports whether the peer has been sent the log before a position, or told of what was left out.
func (st *stream) sent(position uint64) bool {
	return st.next >= position && st.toldGap >= min(st.gap, position)
}

func (st *stream) sending() bool { return st.next < st.goal || st.mark != nil }

// begin makes all of the log due on a link, with a mark behind it if one is wanted or will soon be.
func (s *Spread) begin(st *stream, marked bool) {
	if !st.sending() {
		now := s.links.Now()
		st.goal, st.sentAt = s.log.head, now
		if marked || st.up && s.markIsNear(st) {
			st.mark, st.markedAt, st.markedHead, st.due, st.news = s.host.Mark(st.link), now, st.goal, false, false
			st.mark.Next = st.beat
			st.mark.Lag, st.mark.Queued = s.lagFor(st)
		}
	}
	s.sendFrame(st)
}

func (s *Spread) sendFrame(st *stream) {
	bytes, fill := s.log.take(&st.cursor, st.link)
	frame := &wire.Stream{Through: st.next, Gap: st.gap, Bytes: bytes}
	if st.toldGap = st.gap; st.next >= st.goal {
		frame.Mark, st.mark = st.mark, nil
	}
	s.links.Send(st.link, frame, fill)
}
