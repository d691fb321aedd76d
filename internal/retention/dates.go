package retention

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/manifest"
)

// mostSpells bounds the spells that a node tells, and those that it takes from peers. It spares its own however many there are.
const mostSpells = 64

// Dates lets each claim age by the clock that dated it. A node cannot always tell that its clock is slow, so it records which dates it
// has given, and keeps that clock running beside the lab's. No cut takes a claim that is younger than AtLeast by its own clock.
//
// A clock that agrees with the lab's spares nothing. So a spell is saved and told only if its clock is behind, or the lab's time is in doubt.
// It is safe for concurrent use.
type Dates struct {
	steady func() time.Duration
	policy func() identity.Policy
	write  func(manifest.Dates) error
	// saving is held for a write, and taken before mu.
	saving sync.Mutex

	mu     sync.Mutex
	spells []spell
	// lab is the lead of the lab's time. checked is set once no node can have lived to a much later one. A majority does not show that,
	// since a whole site can boot slow. It takes all nodes, a peer that is checked, or a majority since metAt for AtLeast.
	lab     int64
	checked bool
	metAt   int64
	// peak and peakPolicy are as in manifest.Dates.
	peak, peakPolicy uint64
	// saved is what was last written. A write last began at triedAt.
	saved   manifest.Dates
	triedAt time.Duration
}

type spell struct {
	manifest.Spell
	// lead is that of its clock over the monotonic one, and stands in for Clock.
	lead int64
	// own is set if this process gave the dates.
	own bool
}

// NewDates takes up what an earlier process has written. Steady is a monotonic clock.
func NewDates(saved manifest.Dates, steady func() time.Duration, policy func() identity.Policy, write func(manifest.Dates) error) *Dates {
	d := &Dates{steady: steady, policy: policy, write: write, peak: saved.Peak, peakPolicy: saved.Policy, saved: saved, triedAt: steady() - time.Second, metAt: steady().Microseconds()}
	for _, s := range saved.Spells {
		d.spells = append(d.spells, spell{Spell: s, lead: d.moment().leadOf(s.Clock)})
	}
	return d
}

// moment is the monotonic clock and the policy's lengths, in microseconds. A node with no policy may be yet to hear of one.
type moment struct{ now, atLeast, slack int64 }

func (d *Dates) moment() moment {
	p := identity.Policy{Retention: cmp.Or(d.policy().Retention, identity.DefaultRetention)}
	return moment{d.steady().Microseconds(), p.AtLeast.Microseconds(), slack(p)}
}

func (m moment) leadOf(clock uint64) int64 { return int64(min(clock, claim.MaxAt)) - m.now }

// young returns a spell with its present Clock, and only the dates that are young by that.
func (m moment) young(s spell) (_ manifest.Spell, left bool) {
	s.Clock = uint64(s.lead + m.now)
	s.From = max(s.From, s.Clock-min(s.Clock, uint64(m.atLeast)))
	return s.Spell, s.From <= s.To && m.atLeast > 0
}

func (d *Dates) behindPeak(m moment) bool { return d.lab+m.slack < m.leadOf(d.peak) }

// matters reports whether a spell may come to spare a claim.
func (d *Dates) matters(m moment, s spell) bool {
	return !d.checked || d.behindPeak(m) || s.lead+m.slack < d.lab
}

// Note records that the clock read now as a date was given to an agent of a node. If that matters, it returns once it is durable, or the disk has refused it.
func (d *Dates) Note(node string, date uint64, now func() time.Time) {
	if s, unsaved := d.note(node, date, now); unsaved {
		d.saveIf(func() bool { return !d.hasSaved(s, date) })
	}
}

func (d *Dates) note(node string, date uint64, now func() time.Time) (_ manifest.Spell, unsaved bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	m, clock := d.moment(), uint64(max(0, now().UnixMicro()))
	i := slices.IndexFunc(d.spells, func(s spell) bool { return s.own && s.Node == node && within(uint64(s.lead+m.now), clock, time.Second) })
	if i < 0 {
		i, d.spells = len(d.spells), append(d.spells, spell{manifest.Spell{Node: node, Began: clock, From: date}, m.leadOf(clock), true})
	}
	s := &d.spells[i]
	if s.From = min(s.From, date); date > s.To {
		s.To = date + uint64(m.slack) // so that it is seldom written
	}
	young, left := m.young(*s)
	return young, left && date >= young.From && d.matters(m, *s) && !d.hasSaved(young, date)
}

func sameSpell(a, b manifest.Spell) bool { return a.Began == b.Began && a.Node == b.Node }

func (d *Dates) hasSaved(of manifest.Spell, date uint64) bool {
	return slices.ContainsFunc(d.saved.Spells, func(s manifest.Spell) bool { return sameSpell(s, of) && s.From <= date && date <= s.To })
}

// saveIf writes the record, if that is still needed once no other write is under way. After an error it is due again.
func (d *Dates) saveIf(needed func() bool) {
	d.saving.Lock()
	defer d.saving.Unlock()
	d.mu.Lock()
	record, due := d.record(), needed()
	d.mu.Unlock()
	if due && d.write(record) == nil {
		d.mu.Lock()
		d.saved = record
		d.mu.Unlock()
	}
}

func (d *Dates) record() (r manifest.Dates) {
	m := d.moment()
	if d.behindPeak(m) {
		r.Peak, r.Policy = d.peak, d.peakPolicy
	}
	for _, s := range d.spells {
		if young, left := m.young(s); left && d.matters(m, s) {
			r.Spells = append(r.Spells, young)
		}
	}
	return r
}

// Live takes the lab's time and this node's lived time, and reports whether Save is due. Whole says whether all nodes are in touch.
func (d *Dates) Live(f *Facts, l manifest.Lived, whole func() bool) (due bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	m := d.moment()
	if p := latest(f); p.Issued > d.peakPolicy && !f.Minority {
		if d.peakPolicy = p.Issued; p.Now {
			d.peak = 0
		}
	}
	if !f.Ready || f.Minority {
		d.metAt = m.now
	} else if !d.checked {
		d.checked = !d.policy().Expires() || m.now-d.metAt >= m.atLeast || whole()
	}
	d.lab, d.peak = m.leadOf(f.Clock), max(d.peak, uint64(max(0, l.Sure)))
	d.spells = slices.DeleteFunc(d.spells, func(s spell) bool {
		_, left := m.young(s)
		return !left || !s.own && !d.matters(m, s)
	})
	r, every := d.record(), time.Second
	if (r.Peak == 0) == (d.saved.Peak == 0) && slices.EqualFunc(r.Spells, d.saved.Spells, func(a, b manifest.Spell) bool { return sameSpell(a, b) && a.To == b.To }) {
		if r.Peak == 0 && r.Spells == nil {
			return false
		}
		every = max(every, min(saveLivedEvery, time.Duration(m.atLeast/10)*time.Microsecond)) // only the clocks have moved
	}
	if due = d.steady() >= d.triedAt+every; due {
		d.triedAt = d.steady()
	}
	return due
}

// Save writes the record.
func (d *Dates) Save() { d.saveIf(func() bool { return true }) }

// Tell returns what a peer is to Hear.
func (d *Dates) Tell() manifest.Dates {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.record()
	r.Spells = r.Spells[max(0, len(r.Spells)-mostSpells):]
	if d.checked {
		r.Checked = uint64(d.lab + d.moment().now)
	}
	return r
}

// Hear takes that from a peer. Of two readings of a spell's clock the later is nearer the truth, so no restart prolongs a spell.
func (d *Dates) Hear(peer manifest.Dates) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if peer.Policy >= d.peakPolicy {
		d.peak = max(d.peak, peer.Peak)
	}
	m := d.moment()
	d.checked = d.checked || peer.Checked != 0 && m.leadOf(peer.Checked) <= d.lab+m.slack
	for _, told := range peer.Spells[:min(len(peer.Spells), mostSpells)] {
		heard := spell{Spell: told, lead: m.leadOf(told.Clock)}
		if i := slices.IndexFunc(d.spells, func(s spell) bool { return sameSpell(s.Spell, told) }); i >= 0 {
			s := &d.spells[i]
			s.From, s.To, s.lead = min(s.From, told.From), max(s.To, told.To), max(s.lead, heard.lead)
		} else if len(d.spells) < mostSpells && d.matters(m, heard) {
			d.spells = append(d.spells, heard)
		}
	}
}

// Young returns the dates from before a horizon whose claims must stay.
func (d *Dates) Young(horizon uint64) []manifest.Spell {
	if !d.policy().Expires() {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(d.record().Spells, func(s manifest.Spell) bool { return s.From >= horizon })
}
