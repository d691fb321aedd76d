package protocol

import (
	"errors"
	"math"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store"
)

// repair is the state of pulling. A node pulls from one peer at a time, so it fetches each missing block once.
type repair struct {
	debts    []debt
	pull     *pull
	repaired uint64
}

// pull is one exchange that ends with this node holding what the peer offered or else, by comparing, all that the peer
// held as it began, less any clocks skipped.
type pull struct {
	debt
	link     *link
	exchange *reconcile.Pull // nil in a pull of offered claims
	began    time.Time
	// preparing is set while a job makes a request, asked while the peer has it, and compared after the last answer.
	preparing, asked, compared bool
	// first is the peer's first answer, which tells how it stood as the exchange began.
	first *wire.Compared
	// doubtful lists missing claims that may just be on their way through the tree, with clocks too old to skip.
	// While patient is set they are not fetched before recheckAt, unless a neighbour's debt is kept waiting.
	doubtful  []claim.ID
	patient   bool
	recheckAt time.Time
	// expected lists the blocks that have been fetched and have not come. An offered one is known only by its prefix.
	expected []claim.ID
	// partial is set if clocks were skipped, and flawed if a block came that could not be accepted yet.
	partial, flawed bool
	found           int
	// withheld is set if a claim was found that the uplink should have brought.
	withheld bool
}

func (m *Machine) keepPulling() {
	r := &m.repair
	if p := r.pull; p != nil && len(r.debts) > 0 && m.now.Sub(p.began) > pullTurn*time.Duration(1+p.found/bulkClaims) {
		// An endless pull may be a lie. If it is not, the next one resumes it at the cost of a few round trips.
		if slices.ContainsFunc(r.debts, func(d debt) bool { return d.peer.Name != p.peer.Name }) {
			m.drop(p.link, "its turn is over")
			m.owe(p.debt)
		}
	}
	if r.pull == nil {
		m.startPull()
	}
	switch p := r.pull; {
	case p == nil || p.preparing || p.asked:
	case !p.compared && len(p.expected) < fetchAhead:
		m.compare(p)
	case p.patient && (m.behind() || m.due(p.recheckAt)):
		m.recheck(p)
	}
}

// startPull starts the oldest debt whose link is open, and dials for those before it.
func (m *Machine) startPull() {
	urgent := func(d debt) bool { return !m.due(d.urgentUntil) }
	someUrgent := slices.ContainsFunc(m.repair.debts, urgent)
	for i, d := range m.repair.debts {
		if someUrgent && !urgent(d) || !m.due(d.notBefore) {
			continue
		}
		l := m.repairLink(d.peer)
		if l == nil && m.mayDial() {
			m.dial(d.peer, wire.Repair)
		}
		if l != nil && l.open {
			m.repair.debts = slices.Delete(m.repair.debts, i, i+1)
			l.heard = m.now
			p := &pull{debt: d, link: l, began: m.now}
			if m.repair.pull = p; d.offered != nil {
				m.takeOffered(p)
				return
			}
			skip := m.skipFor(d)
			p.exchange, p.partial = reconcile.NewPull(m.Rand.Uint64(), skip), skip != reconcile.Window{}
			p.patient = d.round && p.partial && m.inTree(d.peer) && !m.suspectsUplink()
			return
		}
	}
}

func (m *Machine) repairLink(peer identity.Node) *link {
	toPeer := func(l *link) bool { return l.forRepair() && l.peer.Name == peer.Name }
	if open := m.findLink(func(l *link) bool { return l.open && toPeer(l) }); open != nil {
		return open
	}
	return m.findLink(toPeer)
}

// skipFor returns the clocks that a pull leaves to the tree. Catching up skips nothing.
func (m *Machine) skipFor(d debt) reconcile.Window {
	from, to := clockOf(m.now.Add(-skipBehind)), clockOf(m.now.Add(skipAhead))
	if d.only && m.offersReady() && d.newest < math.MaxUint64-1 {
		return reconcile.Window{From: d.newest + 1, To: math.MaxUint64}
	}
	if !m.offersReady() || m.NoTree || d.newest >= to-1 {
		return reconcile.Window{}
	}
	return reconcile.Window{From: max(from, d.newest+1), To: to}
}

func (m *Machine) compare(p *pull) {
	var request []byte
	var err error
	p.preparing = true
	m.work(func() {
		err = m.Store.WithRanges(func(ranges *reconcile.Tree) (err error) {
			request, err = p.exchange.Request(ranges)
			return err
		})
	}, func() {
		if m.repair.pull == p && m.rangesRead(p.link, err) {
			p.preparing, p.asked, p.link.heard = false, true, m.now
			m.send(p.link, &wire.Compare{Request: request})
		}
	})
}

func (m *Machine) onCompared(l *link, msg *wire.Compared) bool {
	p := m.repair.pull
	if p == nil || p.link != l || !p.asked {
		return false
	}
	if p.first == nil {
		p.first = msg
	}
	if p.patient && msg.Busy { // a round has nothing to gain that the tree will not bring
		m.repair.pull = nil
		return true
	}
	var missing []claim.ID
	var err error
	m.workFor(l, func() {
		err = m.Store.WithRanges(func(ranges *reconcile.Tree) (err error) {
			missing, err = p.exchange.Receive(ranges, msg.Answer)
			return err
		})
	}, func() {
		if !m.rangesRead(l, err) {
			return
		}
		p.asked, p.compared = false, p.exchange.Done()
		if p.doubtful = append(p.doubtful, missing...); !p.patient || len(p.doubtful) > fetchAhead {
			m.fetch(p, p.doubtful)
		}
		p.recheckAt = m.now.Add(inFlight)
		m.finishPull(p)
	})
	return true
}

// recheck fetches those of the doubtful claims that have still not come.
func (m *Machine) recheck(p *pull) {
	ids := p.doubtful
	p.patient = false
	m.work(func() {
		ids = slices.DeleteFunc(ids, func(id claim.ID) bool {
			held, _ := m.Store.Has(id) // a failed store also fails the ingest
			return held
		})
	}, func() {
		if m.repair.pull == p {
			p.link.heard = m.now
			m.fetch(p, ids)
			m.finishPull(p)
		}
	})
}

func (m *Machine) fetch(p *pull, ids []claim.ID) {
	p.expected, p.doubtful, p.patient = append(p.expected, ids...), nil, false
	for chunk := range slices.Chunk(ids, maxFetch) {
		prefixes := make([]wire.Prefix, len(chunk))
		for i, id := range chunk {
			prefixes[i] = wire.PrefixOf(id)
		}
		m.send(p.link, &wire.Fetch{Prefixes: prefixes})
	}
}

// CheckedSupply is a Supply whose blocks the driver has had the store check already.
type CheckedSupply struct {
	*wire.Supply
	Checked *store.Checked
}

// Checking says that a CheckedSupply is about to be received on a link.
func (m *Machine) Checking(id LinkID) {
	if l := m.link(id); l != nil {
		l.checking++
	}
}

func (m *Machine) onSupply(l *link, msg *wire.Supply, checked *store.Checked) bool {
	p := m.repair.pull
	if p == nil || p.link != l {
		return false
	}
	m.ingest(l, msg.Blocks, store.IngestOptions{Tag: pulled{l.peer.Name}, Checked: checked}, func(results []store.Result) {
		awaited := len(p.expected)
		for _, r := range results {
			// Any other block shares a prefix with one that was fetched.
			if p.expects(r.ID) {
				p.expected = p.expected[1:]
				m.noteSupplied(p, r)
			}
		}
		if len(p.expected) == awaited {
			m.shun(l, errors.New("it does not supply the blocks that it listed"))
		} else {
			m.finishPull(p)
		}
	})
	return true
}

func (p *pull) expects(id claim.ID) bool {
	if p.exchange == nil {
		id = wire.PrefixOf(id).First()
	}
	return len(p.expected) > 0 && p.expected[0] == id
}

func (m *Machine) noteSupplied(p *pull, r store.Result) {
	switch r.Status {
	case store.Accepted:
		p.found++
		m.repair.repaired++
		if up := m.tree.uplink; up != nil && p.partial {
			since := max(clockOf(up.since), clockOf(m.now.Add(-suspicionLasts)))
			p.withheld = p.withheld || r.ID.Clock() > since && r.ID.Clock() < clockOf(m.now)
		}
	case store.Pending, store.Refused:
		p.flawed = true
	}
}

// finishPull ends p if nothing is left to compare or to come.
func (m *Machine) finishPull(p *pull) {
	if !p.compared || len(p.expected)+len(p.doubtful) > 0 {
		return
	}
	m.repair.pull = nil
	if took := m.now.Sub(p.began); took > notablePull {
		m.Log.Info("pulled", "peer", p.peer.Name, "claims", p.found, "compared", p.exchange != nil, "took", took.Round(time.Millisecond))
	}
	switch {
	case p.flawed && !m.readiness.ready:
		p.notBefore = m.now.Add(nudgeEvery)
		m.owe(p.debt)
	case !p.flawed && !p.partial:
		m.levelWith(p.peer, p.first)
	}
	if p.mutual && p.exchange != nil && p.exchange.PeerLacks() {
		m.send(p.link, &wire.Nudge{})
	}
	if p.round && p.found > 0 {
		m.rounds.next = earlier(m.rounds.next, m.now.Add(busyRoundEvery))
	}
	if p.found >= bulkClaims {
		m.forgiveTree()
	} else if p.withheld {
		m.noteWithheld(p)
	}
}
