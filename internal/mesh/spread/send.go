package spread

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// outflow is the sending side of a stream.
type outflow struct {
	cursor
	// heartbeat waits until the cursor has reached its goal.
	heartbeat *wire.Heartbeat
	// The last heartbeat was made at beatAt, and promised the next within beat.
	beatAt, beat time.Duration
	// due is set when the next must not wait for that, and news when it may wait a little.
	due, news bool
	// relaying is set on a link up once a child's heartbeat has come.
	relaying bool
	pushedAt time.Duration
	// unwritten weighs the waves that have been passed on since the link was last clear.
	unwritten int
	// wanted is what the peer asked for at wantedAt, or nil.
	wanted   *lack
	wantedAt time.Duration
}

func (st *stream) sending() bool { return st.next < st.goal || st.heartbeat != nil }

// keepSending names the log to the peer, and sends a heartbeat behind it, when that is due and no wave has done so.
func (s *Spread) keepSending(st *stream) {
	s.log.skip(&st.cursor, st.link)
	if (st.sending() || st.due || s.heartbeatIsDue(st)) && !st.link.Writing() {
		if !st.sending() {
			s.begin(st)
		}
		frame := new(wire.Stream)
		s.list(st, frame)
		s.links.Send(st.link, frame, nil)
		if st.sending() || s.heartbeatIsDue(st) { // it has either more to send or new deadlines
			st.link.Await()
		}
	}
}

// begin makes all of the log due on a link, with a heartbeat behind it.
func (s *Spread) begin(st *stream) {
	st.goal, st.due, st.news, st.relaying = s.log.head, false, false, false
	st.heartbeat, st.beatAt = s.host.Heartbeat(st.link), s.links.Now()
	if !st.up {
		st.beat = s.beat(st.tree)
		st.heartbeat.Next = st.beat
	}
}

// list names a frame's worth of what is due, and moves st's cursor past that.
func (s *Spread) list(st *stream, frame *wire.Stream) {
	const most = frameBytes / len(wire.Key{}) / 2
	for len(frame.Listed) < most {
		r := s.log.skip(&st.cursor, st.link)
		if r == nil || r.From >= st.goal {
			break
		}
		if frame.Listed == nil {
			frame.Listed = make([]wire.Key, 0, min(st.goal-r.From, uint64(most)))
		}
		for _, e := range r.entries {
			frame.Listed = append(frame.Listed, e.key)
		}
		st.next = r.To
	}
	frame.Through, frame.Gap = st.next, st.gap
	if st.next >= st.goal {
		frame.Heartbeat, st.heartbeat = st.heartbeat, nil
	}
}

// raise has a claim go up some trees, unless it has come down them.
func (s *Spread) raise(e *entry, in trees) {
	for tree := range s.rising {
		if in&^e.down&only(tree) != 0 && len(s.rising[tree]) < maxBehind {
			s.rising[tree] = append(s.rising[tree], e)
		}
	}
}

// Hurry sends this node's own claims up both trees at once. It is for those that have not been sent to its keepers, and
// which would otherwise wait until an uplink asked for them.
func (s *Spread) Hurry() {
	for _, e := range s.own {
		s.raise(e, bothTrees)
	}
	s.own = nil
	for _, st := range s.streams {
		st.pushedAt = 0
	}
}

// Forward sends up verified claims that wait here for a parent. A root is likely to have that, and they save a wave.
func (s *Spread) Forward(ids []claim.ID, blocks []claim.Block) {
	frame := &wire.Stream{Blocks: wire.Pack(nil, blocks)}
	for _, id := range ids {
		frame.Keys = append(frame.Keys, wire.KeyOf(id))
	}
	for _, st := range s.streams {
		if st.up && s.inner()&only(st.tree) != 0 && !st.link.Writing() {
			s.links.Send(st.link, frame, nil)
		}
	}
}

// push has claims go up a few times in a wave, because each frame costs both ends a wake-up.
func (s *Spread) push(st *stream) {
	rising := &s.rising[st.tree]
	if len(*rising) == 0 || !s.links.Due(st.pushedAt+s.waveLength()/pushesPerWave) || st.link.Writing() {
		return
	}
	frame := new(wire.Stream)
	*rising = slices.DeleteFunc(*rising, func(e *entry) bool {
		if e.pulled && e.down&only(st.tree) == 0 && len(frame.Before) < maxWanted { // other children may have pulled it too
			frame.Before = append(frame.Before, e.key)
			return true
		}
		return e.down&only(st.tree) != 0
	})
	var p parcel
	if p, *rising = s.log.gather(inOrder(*rising)); len(*rising) > 0 {
		st.link.Await()
	} else {
		st.pushedAt = s.links.Now()
	}
	if p.keys != nil || frame.Before != nil {
		s.send(st, frame, p)
	}
}

func (s *Spread) onWant(st *stream, want *wire.Want) bool {
	if st.wanted != nil || len(want.Keys) == 0 || len(want.Keys) > maxWanted {
		return false
	}
	st.wanted, st.wantedAt = &lack{entries: s.seen.findAll(nil, want.Keys)}, s.links.Now()
	return true
}

// answer sends what the peer has asked for, once the store has had it. This node may be asking for some of that itself.
func (s *Spread) answer(st *stream) {
	if st.wanted == nil {
		return
	}
	wanted := st.wanted.entries
	if up := s.uplink(st.tree); up != nil && !st.up && st.tree > 0 && s.takesTurns() { // this node's turn may be long in coming
		s.ask(up, st.wanted, st.wantedAt)
	}
	if slices.ContainsFunc(wanted, (*entry).isQueued) ||
		slices.ContainsFunc(wanted, (*entry).isNamed) && !s.links.Due(st.wantedAt+2*links.Grace) || st.link.Writing() {
		return
	}
	p, _ := s.log.gather(inOrder(slices.DeleteFunc(wanted, func(e *entry) bool { return e.state != stored })))
	s.send(st, &wire.Stream{Answers: true}, p)
	st.wanted = nil
}
