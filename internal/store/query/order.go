package query

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/store/tally"
)

// order puts findings newest first, by the births that they had at an epoch. It is the same on all nodes that hold the same claims.
type order struct {
	*view
	epoch uint64
}

// byBirth calls fn for some findings in order, from a birth on and until it returns false.
// Now and then the finding is pause, so that a page can end before a long search does.
type byBirth func(from tally.Birth, fn func(b tally.Birth, finding uint64) bool) error

// pause is no finding, but a place in a list at which a page may end.
const pause = math.MaxUint64

// mostSorted is the longest list that is cheaper to sort than to pick out of all births.
const mostSorted = 1024

// of returns a list's findings in order.
func (o order) of(l tally.Falling) byBirth {
	return func(from tally.Birth, fn func(tally.Birth, uint64) bool) error {
		var few []member
		err := l(math.MaxUint64, func(finding uint64) bool {
			if few = append(few, memberOf(finding)); o.card != nil {
				few[len(few)-1].card = new(*o.card)
			}
			return len(few) <= mostSorted
		})
		if err != nil {
			return err
		} else if len(few) <= mostSorted {
			return o.sorted(few)(from, fn)
		}
		return o.sifted(l)(from, fn)
	}
}

// member is a finding of a short list, with its card if the list gave one.
type member struct {
	tally.Birth
	card *tally.Card
}

func memberOf(finding uint64) member { return member{Birth: tally.Birth{Finding: finding}} }

// sorted returns some findings in order. It reads ids, which take the longest, only as far as they are wanted.
func (o order) sorted(members []member) byBirth {
	return func(from tally.Birth, fn func(tally.Birth, uint64) bool) error {
		defer func() { o.card = nil }()
		var rest []member
		for i, m := range members {
			o.card = m.card
			b, lives, err := o.birthOf(m.Finding)
			if err = cmp.Or(err, o.pace(i)); err != nil {
				return err
			} else if lives && b.Clock <= from.Clock {
				rest = append(rest, member{b, m.card})
			}
		}
		inOrder := func(a, b member) int { return a.Compare(b.Birth) }
		slices.SortFunc(rest, inOrder)
		for len(rest) > 0 {
			n := 0
			for ; n < len(rest) && rest[n].Clock == rest[0].Clock; n++ {
				if err := cmp.Or(o.identify(&rest[n]), o.pace(n)); err != nil {
					return err
				}
			}
			slices.SortFunc(rest[:n], inOrder)
			for _, m := range rest[:n] {
				if o.card = m.card; m.Compare(from) >= 0 && !fn(m.Birth, m.Finding) {
					return nil
				}
			}
			rest = rest[n:]
		}
		return nil
	}
}

// birthOf returns a finding's birth, whose Start may be left 0.
func (o order) birthOf(finding uint64) (b tally.Birth, lives bool, err error) {
	if c := o.card; c != nil && c.Whole && c.Head.LastStep == finding {
		return tally.Birth{Clock: c.Step.Clock, Finding: finding}, true, nil
	}
	h, err := o.ix.Head(finding)
	if err != nil || o.WasDropped(h.Speaker) {
		return b, false, err
	}
	clock, err := o.ix.BornAt(finding, &h, o.epoch)
	return tally.Birth{Clock: clock, Start: h.Start, Finding: finding}, true, err
}

func (o order) identify(m *member) (err error) {
	if m.Start == 0 {
		var f Finding
		o.card = m.card
		err = o.describe(&f, m.Finding)
		m.Start = tally.StartOf(&f.ID)
	}
	return err
}

// sifted returns a list's findings in order, by going over all births.
func (o order) sifted(l tally.Falling) byBirth {
	const betweenPauses = 1024
	return func(from tally.Birth, fn func(tally.Birth, uint64) bool) (err error) {
		in, passed := membership{list: l, zones: map[uint64]*zone{}}, 0
		scanErr := o.ix.EachBirth(from, func(b tally.Birth) bool {
			var listed, read bool
			if listed, read, err = in.has(b.Finding); listed && err == nil {
				var now tally.Birth
				now, listed, err = o.birthOf(b.Finding)
				listed = listed && now.Clock == b.Clock
			}
			switch passed++; {
			case err != nil:
				return false
			case listed:
				return fn(b, b.Finding)
			}
			return !read && passed%betweenPauses != 0 || fn(b, pause)
		})
		return cmp.Or(err, scanErr)
	}
}

// membership tells which findings a list has. Births come roughly in the order of seqs, so it reads the list a zone at a time.
type membership struct {
	list  tally.Falling
	zones map[uint64]*zone
}

const zoneSeqs = 8 << 10

type zone [zoneSeqs / 8]byte

// has also reports whether it had to read the list.
func (m *membership) has(finding uint64) (listed, read bool, err error) {
	first := finding - finding%zoneSeqs
	z := m.zones[first]
	if read = z == nil; read {
		z = new(zone)
		m.zones[first] = z
		err = m.list(first+zoneSeqs-1, func(member uint64) bool {
			if member >= first {
				z[member%zoneSeqs/8] |= 1 << (member % 8)
			}
			return member > first
		})
	}
	return z[finding%zoneSeqs/8]>>(finding%8)&1 == 1, read, err
}

// orderKey is a place in an order. Later pages keep to the epoch of the first.
type orderKey struct {
	Epoch uint64
	tally.Birth
}

// parseOrderKey returns the start of the present order for an empty key. It also returns what follows the key.
func (v *view) parseOrderKey(b []byte) (key orderKey, rest []byte, err error) {
	if len(b) == 0 {
		return orderKey{tally.Epoch(v.Head.Claims, v.Dropped), tally.Newest}, nil, nil
	}
	size, err := binary.Decode(b, binary.BigEndian, &key)
	if err != nil {
		return key, nil, ErrBadCursor
	}
	return key, b[size:], nil
}

func appendKey(b []byte, key any) []byte {
	b, _ = binary.Append(b, binary.BigEndian, key)
	return b
}

// newestFirst lists some findings in order.
func (v *view) newestFirst(l tally.Falling) list {
	return func(from []byte, fn func([]byte, uint64) bool) error {
		at, rest, err := v.parseOrderKey(from)
		if err != nil || len(rest) > 0 {
			return ErrBadCursor
		}
		var key []byte
		return order{v, at.Epoch}.of(l)(at.Birth, func(b tally.Birth, finding uint64) bool {
			key = appendKey(key[:0], orderKey{at.Epoch, b})
			return fn(key, finding)
		})
	}
}

// bySubject lists the findings that could have a prefix, by subject and then newest first.
func (s *selection) bySubject(from []byte, fn func([]byte, uint64) bool) error {
	at, first, err := s.parseOrderKey(from)
	if err != nil {
		return err
	}
	var key []byte
	var last tally.SubjectEntry // the first of the subject in hand
	several, more := false, true
	give := func(b tally.Birth, finding uint64) bool {
		key = append(appendKey(key[:0], orderKey{at.Epoch, b}), last.Filed()...)
		more = fn(key, finding)
		return more
	}
	// A subject's findings are listed once it is known that there are several, or that there is only one.
	listAll := func(from tally.Birth) {
		several, err = true, order{s.view, at.Epoch}.of(s.withSubject(last.Filed()))(from, give)
	}
	listLone := func() {
		if !several && !last.IsZero() {
			s.entry = last
			give(tally.Newest, last.Finding())
			s.entry = tally.SubjectEntry{}
		}
	}
	listErr := s.eachWithPrefix(s.view, string(first), func(e tally.SubjectEntry) bool {
		if !e.SameSubject(last) {
			if listLone(); !more {
				return false
			} else if last, several = e.Clone(), false; last.Filed() == string(first) {
				listAll(at.Birth)
			}
		} else if !several {
			listAll(tally.Newest)
		}
		return more && err == nil
	})
	if err = cmp.Or(err, listErr); err == nil && more {
		listLone()
	}
	return err
}
