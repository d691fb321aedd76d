package spread

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/flow"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// inboxBytes bounds the blocks that wait for the store. Those that find no room are left for a pull.
const inboxBytes = 16 << 20

// arrival is a frame on its way to the store.
type arrival struct {
	from     *stream
	frame    *wire.Stream
	contents wire.Contents
	// It came at a moment. If it is the second tree's and names claims, that was span after the last that did.
	at, span time.Duration
	release  func()
	// heartbeat is the frame's, as it was read on arrival.
	heartbeat links.Heard
	before    lack
	// passes is set if the frame is to go on to this node's children.
	passes bool

	// entries are those of the frame's keys, and fresh says which were new. Those take about so many bytes.
	entries []*entry
	fresh   []bool
	bytes   int
	// queuedAt is when it joined the inbox.
	queuedAt time.Duration
	// unpacked is set if the blocks have been verified.
	unpacked *wire.Unpacked
	options  store.IngestOptions
	// The store has given results, unless the blocks were bad or it met a failure.
	results      []store.Result
	bad, failure error
}

// inbox is the frames of all links that wait for the store, in order. So no link's reader waits for the store, and the
// node can tell how far behind it is.
type inbox struct {
	waiting []*arrival
	queue   flow.Queue
	storing bool
	// stuckUntil is when the last long wait is forgotten.
	stuckUntil time.Duration
}

// Needs returns how long the store will take over the claims that wait for it, at its recent pace.
func (s *Spread) Needs() time.Duration { return s.inbox.queue.Needs(s.links.Awake()) }

// Stalled is that of their flow.Queue.
func (s *Spread) Stalled() bool { return s.inbox.queue.Stalled(s.links.Awake()) }

// Waiting returns about how many bytes they take.
func (s *Spread) Waiting() int { return s.inbox.queue.Bytes() }

// Busy returns the share of the time that the store has lately spent on them.
func (s *Spread) Busy() float64 { return s.inbox.queue.Busy(s.links.Awake()) }

// Stuck reports whether a claim has waited for the store for as long as a wave lasts. That holds for as long again, up to
// a beat, or heartbeats would often fall between the stalls of a disk that seldom works.
func (s *Spread) Stuck() bool {
	in, now := &s.inbox, s.links.Now()
	return now < in.stuckUntil || len(in.waiting) > 0 && now > in.waiting[0].queuedAt+maxWave
}

// enqueue has the store take the blocks of a frame that are new, and reports whether it has had room for any blocks.
func (s *Spread) enqueue(a *arrival) bool {
	in, frame := &s.inbox, a.frame
	s.seen.prefetch(frame.Keys)
	a.entries, a.fresh = s.seen.findAll(make([]*entry, 0, len(frame.Keys)), frame.Keys), make([]bool, len(frame.Keys))
	room, fresh := in.queue.Bytes()+a.contents.Bytes <= inboxBytes, 0
	for i, e := range a.entries {
		if !a.from.up {
			e.up |= only(a.from.tree)
		}
		if a.fresh[i] = e.state == named || e.state == failed; a.fresh[i] && room {
			e.state, fresh = queued, fresh+1
		} else if a.fresh[i] {
			e.state = failed
		}
	}
	if fresh == 0 && (len(a.entries) > 0 || len(frame.Blocks) == 0 || !room) {
		if a.options.Checked != nil {
			a.options.Checked.Drop()
		}
		a.release()
	} else {
		a.queuedAt = s.links.Now()
		a.bytes = 1 + a.contents.Bytes*(1+fresh)/(1+len(a.entries))
		in.waiting = append(in.waiting, a)
		in.queue.Add(s.links.Awake(), a.bytes)
	}
	return room && len(a.entries) > 0
}

// keepStoring gives the store all that waits, up to a frame's worth, unless it is busy with the last.
func (s *Spread) keepStoring() {
	in := &s.inbox
	if len(in.waiting) == 0 || in.storing {
		return
	}
	n, bytes := 0, 0
	for ; n < len(in.waiting) && bytes < frameBytes; n++ {
		a := in.waiting[n]
		bytes += a.bytes
		for i, e := range a.entries { // a publisher or a pull may have brought some meanwhile
			a.fresh[i] = a.fresh[i] && e.isQueued()
		}
	}
	batch := in.waiting[:n:n]
	in.storing = true
	in.queue.Start(s.links.Awake(), bytes)
	s.links.Work(func() {
		for _, a := range batch {
			s.ingest(a)
		}
	}, func() {
		for _, a := range batch {
			s.ingested(a)
		}
		if now := s.links.Now(); now > batch[0].queuedAt+maxWave {
			in.stuckUntil = now + min(now-batch[0].queuedAt-maxWave, idleBeat)
		}
		in.waiting, in.storing = slices.Delete(in.waiting, 0, n), false
		in.queue.Done(s.links.Awake())
	})
}

// ingest runs in a job. Keys that do not match the blocks in number are ignored: the sender has dropped some since it named them.
func (s *Spread) ingest(a *arrival) {
	verified := a.unpacked != nil
	if !verified {
		a.unpacked, a.bad = a.frame.Blocks.Open(a.contents)
		if a.bad != nil {
			return
		}
	}
	defer a.unpacked.Release()
	blocks := a.unpacked.Blocks
	if !verified && len(blocks) == len(a.fresh) {
		i := -1
		blocks = slices.DeleteFunc(blocks, func(claim.Block) bool {
			i++
			return !a.fresh[i]
		})
	}
	a.options.Frames = a.unpacked.Frames
	a.results, a.failure = s.links.Store.Ingest(blocks, a.options)
}

// ingested settles a frame's entries. Follow has found those that were accepted, under their true keys.
func (s *Spread) ingested(a *arrival) {
	l := a.from.link
	if a.bad != nil {
		s.links.Shun(l, a.bad)
	} else {
		s.links.Ingested(l, a.results, a.failure)
	}
	a.release()
	if a.contents.Claims < len(a.entries) {
		s.host.Withholds(a.from.link)
	}
	if !slices.ContainsFunc(a.entries, (*entry).isQueued) {
		return
	}
	for i := range a.results {
		if r := &a.results[i]; r.Status == store.Accepted || r.Status == store.Duplicate {
			e := s.seen.find(wire.KeyOf(r.ID))
			e.state, e.position = stored, r.Seq
		}
	}
	for i, e := range a.entries {
		if a.fresh[i] && e.isQueued() {
			e.state = failed
		}
	}
}
