package links

import (
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/pack"
)

const (
	// A node fetches up to freeFetches dictionaries from one peer, and then one for each claimsPerFetch that its log gains.
	// The log keeps those that it needs, so this bounds what a peer can add to the disk.
	freeFetches, claimsPerFetch = 8, 8192
	// mostFetched bounds those that all links together have fetched, or are fetching, and keep in memory.
	mostFetched = 32
	// One that is being fetched on one link is fetched on another too after rivalAfter.
	rivalAfter = 2 * time.Second
)

var errOtherDictionary = errors.New("it has sent another dictionary than it offered")

// stage is how far a node has got with a dictionary that it has been offered.
type stage uint8

const (
	searching stage = iota // its own store
	lacking
	fetching
	parsing
	settled // it is held, or declined
)

// slot is a peer's standing offer.
type slot struct {
	number uint64
	id     pack.DictionaryID
	lab    bool
	stage  stage
	// A fetch that began at fetchedAt has brought bytes so far.
	fetchedAt  time.Duration
	bytes      []byte
	dictionary *pack.Dictionary
}

// slots is the receiving half of a link's dictionaries.
type slots struct {
	standing []*slot
	taken    uint64
	// searches counts the jobs that look in the store. No frame waits for them.
	searches int
	held     wire.Dictionaries
	lab      *pack.Dictionary
}

func (s *slots) listHeld() {
	s.held, s.lab = nil, nil
	for _, standing := range s.standing {
		if standing.dictionary != nil {
			s.held = append(s.held, standing.dictionary)
		}
		if standing.lab {
			s.lab = standing.dictionary
		}
	}
}

// fetches is what bounds the dictionaries that a node takes.
type fetches struct {
	// paidAt has, for each peer, the length of the log at which all that it has sent are paid for.
	paidAt map[string]uint64
	// waiting is set if some slot may be lacking.
	waiting bool
}

// LabDictionary returns the last that the peer has offered as the lab's, once this node holds it.
func (l *Link) LabDictionary() *pack.Dictionary { return l.slots.lab }

// Holds returns the dictionaries with which l's last message may be packed.
func (l *Link) Holds() wire.Dictionaries { return l.slots.held }

// allSlots visits those of every open link.
func (t *Table) allSlots(visit func(*Link, *slot) bool) {
	for _, l := range t.links {
		for _, s := range l.slots.standing {
			if l.open && !visit(l, s) {
				return
			}
		}
	}
}

func (t *Table) onOffer(l *Link, msg *wire.Offer) bool {
	in := &l.slots
	if len(in.standing) == wire.MaxOffers {
		in.standing[0].stage = settled
		in.standing = slices.Delete(in.standing, 0, 1)
		in.listHeld()
	}
	in.taken++
	s := &slot{number: in.taken, id: msg.ID, lab: msg.Lab}
	in.standing = append(in.standing, s)
	d, _, _ := t.survey(s.id)
	if d != nil || in.searches == wire.MaxOffers {
		t.settle(l, s, d)
		return true
	}
	in.searches++
	t.Work(func() { d = t.Store.Dictionary(msg.ID) }, func() {
		in.searches--
		switch {
		case s.stage != searching:
		case d != nil:
			t.settle(l, s, d)
		default:
			s.stage, t.fetches.waiting = lacking, true
		}
	})
	return true
}

// survey returns the dictionary with an id if some link holds it, when the last fetch of it that goes on began, and how many of any id have been fetched.
func (t *Table) survey(id pack.DictionaryID) (held *pack.Dictionary, fetchedAt time.Duration, fetched int) {
	for _, s := range t.allSlots {
		if s.fetchedAt != 0 {
			fetched++
		}
		if s.id == id && s.dictionary != nil {
			return s.dictionary, 0, 0
		} else if s.id == id {
			fetchedAt = max(fetchedAt, s.fetchedAt)
		}
	}
	return nil, fetchedAt, fetched
}

// settle answers an offer. With no dictionary it declines, and the peer sends those claims plain.
func (t *Table) settle(l *Link, s *slot, d *pack.Dictionary) {
	s.stage, s.dictionary, s.bytes = settled, d, nil
	l.slots.listHeld()
	t.Send(l, &wire.Offered{Number: s.number, Holds: d != nil, Declines: d == nil}, nil)
}

// fetchDictionaries asks for each that is lacking, on one link at a time.
func (t *Table) fetchDictionaries() {
	f := &t.fetches
	if !f.waiting {
		return
	}
	f.waiting = false
	for l, s := range t.allSlots {
		if s.stage != lacking {
			continue
		}
		d, fetchedAt, fetched := t.survey(s.id)
		head := t.Store.Head()
		paidAt := max(f.paidAt[l.peer.Name], head) + claimsPerFetch
		switch {
		case d == nil && !t.Due(fetchedAt+rivalAfter):
			f.waiting = true
		case d != nil || fetched >= mostFetched || paidAt > head+freeFetches*claimsPerFetch:
			t.settle(l, s, d)
		default:
			s.stage, s.fetchedAt, f.paidAt[l.peer.Name] = fetching, t.now, paidAt
			t.Send(l, &wire.Offered{Number: s.number}, nil)
		}
	}
}

// onPiece reports whether a piece was asked for. An offer ends only after the pieces that were sent for it.
func (t *Table) onPiece(l *Link, msg *wire.Piece) bool {
	i := slices.IndexFunc(l.slots.standing, func(s *slot) bool { return s.number == msg.Number })
	if i < 0 {
		return false
	}
	s := l.slots.standing[i]
	if s.stage != fetching || len(msg.Bytes) == 0 || len(s.bytes)+len(msg.Bytes) > pack.MaxDictionaryBytes {
		return false
	}
	s.bytes = append(s.bytes, msg.Bytes...)
	if !msg.Last {
		t.Send(l, &wire.Offered{Number: s.number, From: uint32(len(s.bytes))}, nil)
		return true
	}
	s.stage = parsing
	whole := s.bytes
	var d *pack.Dictionary
	var err error
	t.Work(func() { d, err = pack.ParseDictionary(whole) }, func() {
		if err != nil || d.ID() != s.id {
			t.Shun(l, errors.Join(errOtherDictionary, err))
		} else if s.stage == parsing {
			t.settle(l, s, d)
		}
	})
	return true
}
