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

// debt is a pull that is yet to be made.
type debt struct {
	peer identity.Node
	// newest is the newest clock that the pull may not skip. With only, a ready node skips all that are later.
	newest uint64
	only   bool
	// round is set if nothing but a round asked for the pull.
	round bool
	// offer has the peer pull in turn if it lacks anything, so that one meeting repairs both.
	offer     bool
	notBefore time.Time
}

// pull is one exchange that ends with this node holding all that the peer held as it began, less any clocks skipped.
type pull struct {
	debt
	link     *link
	exchange *reconcile.Pull
	began    time.Time
	// preparing is set while a job makes a request, asked while the peer has it, and compared after the last answer.
	preparing, asked, compared bool
	// first is the peer's first answer, which tells how it stood as the exchange began.
	first *wire.Compared
	// doubtful lists missing claims that may just be on their way through the tree, with clocks too old to skip.
	// While patient is set they are not fetched before recheckAt, unless a neighbour's nudge is kept waiting.
	doubtful  []claim.ID
	patient   bool
	recheckAt time.Time
	// expected lists the blocks that have been fetched and have not come.
	expected []claim.ID
	// partial is set if clocks were skipped, and flawed if a block came that could not be accepted yet.
	partial, flawed bool
	found           int
	// fruitless counts the bytes compared since a missing claim was last found, less those of lastRequest.
	fruitless, lastRequest int
	// reached is the newest clock that has come.
	reached uint64
	// withheld is set if a claim was found that the uplink should have brought.
	withheld bool
}

// owe notes a pull to be made. Debts to one peer merge.
func (m *Machine) owe(d debt) {
	for i := range m.repair.debts {
		if old := &m.repair.debts[i]; old.peer.Name == d.peer.Name {
			old.newest, old.round, old.offer = max(old.newest, d.newest), old.round && d.round, old.offer || d.offer
			if old.only = old.only && d.only; d.notBefore.After(old.notBefore) {
				old.notBefore = d.notBefore
			}
			return
		}
	}
	m.repair.debts = append(m.repair.debts, d)
}

func (m *Machine) onNudge(l *link, nudge *wire.Nudge) bool {
	m.owe(debt{peer: l.peer, newest: nudge.Newest, only: nudge.Only, round: l.forRepair()})
	return true
}

func (m *Machine) isNeighbour(peer identity.Node) bool {
	return m.findLink(func(l *link) bool { return l.role != outside && l.peer.Name == peer.Name }) != nil
}

// behind reports whether a neighbour in the tree has claims that this node is yet to pull.
func (m *Machine) behind() bool {
	fromTree := func(d debt) bool { return !d.round && m.isNeighbour(d.peer) }
	return m.repair.pull != nil && fromTree(m.repair.pull.debt) || slices.ContainsFunc(m.repair.debts, fromTree)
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
	for i, d := range m.repair.debts {
		if !m.due(d.notBefore) {
			continue
		}
		l := m.repairLink(d.peer)
		if l == nil && m.mayDial() {
			m.dial(d.peer, wire.Repair)
		}
		if l != nil && l.open {
			m.repair.debts = slices.Delete(m.repair.debts, i, i+1)
			skip := m.skipFor(d)
			l.heard = m.now
			m.repair.pull = &pull{
				debt: d, link: l, began: m.now, partial: skip != reconcile.Window{},
				exchange: reconcile.NewPull(m.Rand.Uint64(), skip),
			}
			m.repair.pull.patient = d.round && m.repair.pull.partial && m.inTree(d.peer) && !m.suspectsUplink()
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
			p.lastRequest = len(request)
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
	if msg.Busy && m.offersReady() && p.fruitless > mostFruitless && len(p.expected) == 0 {
		// The peer is catching up on what this node has. Comparing all that, for each of its neighbours, would starve it.
		m.repair.pull, p.notBefore = nil, m.now.Add(busyRest)
		m.owe(p.debt)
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
		p.fruitless += p.lastRequest + len(msg.Answer)
		if p.asked, p.compared = false, p.exchange.Done(); len(missing) > 0 {
			p.fruitless = 0
		}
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
			if len(p.expected) > 0 && r.ID == p.expected[0] {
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

func (m *Machine) noteSupplied(p *pull, r store.Result) {
	switch r.Status {
	case store.Accepted:
		p.found++
		m.repair.repaired++
		if up := m.tree.uplink; up != nil && p.partial {
			p.withheld = p.withheld || r.ID.Clock() > clockOf(up.since) && r.ID.Clock() < clockOf(m.now)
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
	switch {
	case p.flawed && !m.readiness.ready:
		p.notBefore = m.now.Add(nudgeEvery)
		m.owe(p.debt)
	case !p.flawed && !p.partial:
		m.levelWith(p.peer, p.first)
	}
	if p.offer && p.exchange.PeerLacks() {
		m.send(p.link, &wire.Nudge{})
	}
	if p.round && p.found > 0 {
		m.rounds.next = earlier(m.rounds.next, m.now.Add(busyRoundEvery))
	}
	if p.withheld && p.found < bulkClaims {
		m.noteWithheld(p)
	}
}

// repairLinkClosed ends the pull on l. A debt to a neighbour in the tree stands; rounds make up for any other.
func (m *Machine) repairLinkClosed(l *link) {
	if !l.forRepair() {
		return
	}
	r := &m.repair
	interrupted := r.pull != nil && r.pull.link == l
	if interrupted {
		m.owe(r.pull.debt)
		m.repair.pull = nil
	}
	i := slices.IndexFunc(r.debts, func(d debt) bool { return d.peer.Name == l.peer.Name })
	switch {
	case i < 0:
	case !m.isNeighbour(l.peer) && m.repairLink(l.peer) == nil:
		r.debts = slices.Delete(r.debts, i, i+1)
	case interrupted || !l.greeted:
		r.debts[i].notBefore = l.since.Add(pullRetry) // at once, if the peer merely closed an idle link
	}
	m.roundLinkClosed(l)
}
