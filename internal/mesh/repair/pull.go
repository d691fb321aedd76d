package repair

import (
	"errors"
	"math"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store"
)

const (
	// firstPace is about how many ids a pull lists at first. It may yet have to give way to another, or be declined.
	firstPace = 256
	// fetchAhead is how many fetched blocks may be outstanding before a pull stops comparing.
	fetchAhead = 32 << 10
	maxFetch   = 16 << 10
	// stall is how long a pull waits for the peer's next frame.
	stall = 3 * time.Second
	// In each term a pull must end, or bring termClaims or termBytes. A lie could otherwise keep all others waiting.
	term       = 20 * time.Second
	termClaims = 1000
	termBytes  = 1 << 20
)

// pull is one exchange that ends with this node holding all that the peer held as it began.
//
// Missing ids are found, and so come, parents first. A block that must wait for a parent all the same was accepted by
// the peer after the pull began, so the pull is complete without it.
type pull struct {
	kind    Kind
	backlog bool
	// turn is set once the pull asks for a turn at the peer, and granted when it has one.
	turn, granted bool
	// cost is the bytes of the comparison that no missing id accounts for.
	cost     int
	exchange *reconcile.Pull
	// waitingSince is when the pull last asked the peer for something.
	began, waitingSince time.Duration
	// working is set while a job has the exchange, and asked while the peer has a request. comparedAt is when the last was answered.
	working, asked bool
	comparedAt     time.Duration
	// head and mark are from the peer's first answer.
	head uint64
	mark links.Heard
	// missing lists the blocks that are yet to be fetched, and found counts those that have been accepted.
	missing []claim.ID
	found   int
	// oldest is the least clock that has been fetched.
	oldest uint64
	intake
	rivalry
	// termEnds is when the pull must have brought another termClaims, or termBytes, of which it has these so far.
	termEnds              time.Duration
	termClaims, termBytes int
	old                   old
}

func (r *Repair) start(s *session) {
	s.pull = &pull{kind: s.due, exchange: reconcile.NewPull(r.links.Rand.Uint64(), reconcile.Window{}), began: r.links.Now(), oldest: math.MaxUint64}
	s.pull.termEnds, s.due = r.links.Now()+term, 0
}

// abandons drops the link of a pull that has stalled or goes on for nothing, and reports whether it has.
func (r *Repair) abandons(s *session) bool {
	p, l := s.pull, s.link
	if p.termClaims >= termClaims || p.termBytes >= termBytes {
		p.termEnds, p.termClaims, p.termBytes = r.links.Now()+term, 0, 0
	} else if r.links.Now() > p.termEnds {
		r.links.Shun(l, errors.New("a pull from it neither ends nor brings claims"))
	}
	if patience := r.links.Patience(stall); (p.asked || p.expected > 0) && len(p.arrived) == 0 && r.links.Due(p.waitingSince+patience) && r.links.Silent(l, patience) {
		r.links.Drop(l, "the pull has stalled")
	}
	return l.Closed()
}

// keepPulling takes a pull's next step: compare, fetch what that has found, and finish.
func (r *Repair) keepPulling(s *session) {
	p := s.pull
	if r.abandons(s) {
		return
	}
	r.noteWait(p)
	if r.ingest(s); p.working || p.asked || r.takeOld(s) {
		return
	}
	if !p.backlog && p.expected == 0 && r.givesWay(s) || p.backlog && !p.turn && !r.considerTurn(s) {
		return
	}
	if p.granted || p.comparedAt != 0 && (p.backlog || p.kind != Audit) {
		r.fetch(s)
	}
	switch {
	case p.comparedAt == 0:
		if p.expected < fetchAhead {
			r.compare(s)
		}
	case len(p.missing) > 0:
		r.audit(s)
	case p.expected == 0:
		r.finish(s)
	}
}

// work runs a job for a pull, which does nothing else meanwhile.
func (r *Repair) work(s *session, run func() error, done func()) {
	var err error
	s.pull.working = true
	r.links.Work(func() { err = run() }, func() {
		if s.pull.working = false; r.rangesRead(s.link, err) {
			done()
		}
	})
}

func (r *Repair) compare(s *session) {
	p := s.pull
	request := &wire.Compare{First: p.mark.Mark == nil}
	if p.turn {
		if p.exchange.Pace = 0; !p.granted {
			request.Share = r.share()
		}
	} else if p.exchange.Pace == 0 {
		p.exchange.Pace = firstPace
	}
	r.work(s, func() error {
		return r.withRanges(func(ranges *reconcile.Tree) (err error) {
			request.Request, err = p.exchange.Request(ranges)
			return err
		})
	}, func() {
		p.asked, p.waitingSince, p.cost = true, r.links.Now(), p.cost+len(request.Request)
		r.links.Send(s.link, request, nil)
	})
}

func (r *Repair) onCompared(s *session, msg *wire.Compared) bool {
	p := s.pull
	if p == nil || !p.asked || p.old.asked != nil || (msg.Mark == nil) == (p.mark.Mark == nil) {
		return false
	}
	if p.turn && !p.granted && len(msg.Answer) == 0 {
		r.rest(s)
		r.end(s)
		return true
	}
	if p.granted = p.turn; msg.Mark != nil {
		p.head, p.mark = msg.Head, r.links.Hear(s.link, msg.Mark)
		p.old.vouched = r.host.Vouched(msg.Mark.Expiry)
	}
	if r.narrow(s) {
		return true
	}
	var missing []claim.ID
	var err error
	r.links.WorkFor(s.link, func() {
		err = r.withRanges(func(ranges *reconcile.Tree) (err error) {
			missing, err = p.exchange.Receive(ranges, msg.Answer)
			return err
		})
	}, func() {
		if r.rangesRead(s.link, err) {
			p.cost += len(msg.Answer) - findingBytes*len(missing)
			if p.old.sifting {
				p.old.doubted, missing = append(p.old.doubted, missing...), nil
			}
			if p.asked, p.missing = false, append(p.missing, missing...); p.exchange.Done() {
				p.comparedAt = r.links.Now()
			}
		}
	})
	return true
}

// audit waits for the tree to bring what the comparison found. If the tree is merely slow, the pull is given up.
func (r *Repair) audit(s *session) {
	p, peer := s.pull, s.link.Peer()
	if r.host.Watermark(peer) < p.comparedAt {
		if r.links.Due(p.comparedAt + links.MaxSilence) {
			r.end(s)
		}
		return
	}
	var held []store.Status
	r.work(s, func() (err error) {
		held, err = r.store.Held(p.missing)
		return err
	}, func() {
		var missing []claim.ID
		for i, id := range p.missing {
			if held[i] != store.Accepted {
				missing = append(missing, id)
			}
		}
		if p.missing, p.kind = missing, Mend; len(missing) > 0 && missing[len(missing)-1].Clock() >= r.host.Doubtful() {
			r.host.Withheld(peer)
		}
	})
}

func (r *Repair) finish(s *session) {
	p, l := s.pull, s.link
	r.noteTaken(s, math.MaxUint64)
	r.end(s)
	if took := r.links.Now() - p.began; p.found > mendClaims {
		r.links.Log.Info("pulled", "peer", l.Peer().Name, "claims", p.found, "took", took.Round(time.Millisecond))
	}
	if p.granted {
		r.search.used(r.links.Now())
	}
	r.links.NotePulled(l, p.head)
	p.mark.Order = r.links.Roster().OrderOf(p.mark.Keys)
	r.host.Pulled(l, p.mark)
}

func (r *Repair) end(s *session) {
	s.pull = nil
	r.links.After(1) // other pulls may have waited for this one
}
