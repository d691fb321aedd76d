package query

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"time"

	"tallowreach.example/echomem/internal/store/tally"
)

// order puts findings newest first, by the sort keys that they had at an epoch. It is the same on all nodes that hold the same claims.
type order struct {
	*View
	epoch uint64
}

// bySortKey calls fn for some findings in order, from a sort key on and until it returns false.
// Now and then the finding is pause, so that a page can end before a long search does.
type bySortKey func(from tally.SortKey, fn func(b tally.SortKey, finding uint64) bool) error

// pause is no finding, but a place in a list at which a page may end.
const pause = math.MaxUint64

const (
	// A list of mostSorted findings is sorted at once. A longer one is picked out of all sort keys, unless
	// it proves so sparse that a page passes mostSifted of those, and has at most mostNarrow findings.
	mostSorted, mostSifted = 1024, 16 << 10
	// A list with bounds, which need not be read to be sorted, may be so many times as long if it is so many times as sparse.
	boundsAllow = 8
	// Nothing is listed until a sort has ended, so one that takes longer than this is given up.
	mostSortTime = mostPageTime / 4
)

// of returns a list's findings in order.
func (o order) of(l tally.Falling) bySortKey {
	return func(from tally.SortKey, fn func(tally.SortKey, uint64) bool) error {
		members, all, err := o.membersOf(l, mostSorted, from)
		if !all && err == nil {
			passed := 0
			siftErr := o.sifted(l)(from, func(b tally.SortKey, finding uint64) bool {
				if finding != pause {
					return fn(b, finding)
				}
				passed++
				if passed == mostSifted/betweenPauses {
					from = b
					members, all, err = o.membersOf(l, mostNarrow, from)
				} else if passed == boundsAllow*mostSifted/betweenPauses && o.bound.Clock != 0 {
					from = b
					members, all, err = o.membersOf(l, boundsAllow*mostNarrow, from)
				}
				return !all && err == nil && fn(b, pause)
			})
			err = cmp.Or(err, siftErr)
		}
		if !all || err != nil {
			return err
		}
		return o.sortedAsWanted(members, from, fn)
	}
}

// reaching is the index's Reaching, for a list that may be put in order.
func (v *View) reaching(t Threshold) tally.Falling {
	return v.Index.Reaching(t.Least(), func(b tally.SortKey) { v.bound = b })
}

// shortList is all of a list's findings.
type shortList struct {
	read []member // these live
	// Of the rest, only a bound is known for each sort key's Clock.
	unread []tally.SortKey
}

// membersOf returns a list's findings, if it has no more than so many and they are soon read. It leaves unread those that surely come after a sort key.
func (o order) membersOf(l tally.Falling, most int, from tally.SortKey) (members shortList, all bool, err error) {
	began, listed := time.Now(), []member(nil)
	few := func() bool { return len(listed)+len(members.unread) <= most && len(listed) <= mostNarrow }
	short := func() bool { return few() && time.Since(began) < mostSortTime }
	err = l(math.MaxUint64, func(finding uint64) bool {
		if b := o.bound; b.Finding == finding && b.Clock != 0 && b.Clock < from.Clock {
			members.unread = append(members.unread, b)
			return few() && (len(members.unread)%ReadStep != 0 || short())
		}
		listed = append(listed, member{SortKey: tally.SortKey{Finding: finding}})
		if o.CoveringEntry != nil && len(listed) <= mostSorted {
			listed[len(listed)-1].coveringEntry = new(*o.CoveringEntry)
		}
		return short()
	})
	o.CoveringEntry = nil
	for i := 0; err == nil && short(); i++ {
		if i == len(listed) {
			return members, true, nil
		}
		members.read, err = o.appendIfLiving(members.read, listed[i], i)
	}
	return shortList{}, false, err
}

// appendIfLiving reads the sort key of the ith member.
func (o order) appendIfLiving(members []member, m member, i int) ([]member, error) {
	o.CoveringEntry = m.coveringEntry
	sortKey, lives, err := o.sortKeyOf(m.Finding)
	o.CoveringEntry = nil
	if lives {
		members = append(members, member{sortKey, m.coveringEntry})
	}
	return members, cmp.Or(err, o.Pace(i))
}

// sortedAsWanted is a bySortKey of a short list. It reads sort keys by falling bound, and lists whatever is newer than all that are unread.
func (o order) sortedAsWanted(l shortList, from tally.SortKey, fn func(tally.SortKey, uint64) bool) (err error) {
	const firstRound = 128
	slices.SortFunc(l.unread, func(a, b tally.SortKey) int { return cmp.Compare(b.Clock, a.Clock) })
	more := true
	for round := firstRound; more && err == nil && len(l.read)+len(l.unread) > 0; round *= 2 {
		for i := 0; i < round && len(l.unread) > 0; i++ {
			if l.read, err = o.appendIfLiving(l.read, member{SortKey: l.unread[0]}, i); err != nil {
				return err
			}
			l.unread = l.unread[1:]
		}
		slices.SortFunc(l.read, member.compare)
		sure := sort.Search(len(l.read), func(i int) bool { return len(l.unread) > 0 && l.read[i].Clock <= l.unread[0].Clock })
		err = o.sorted(l.read[:sure], from, func(b tally.SortKey, finding uint64) bool { more = fn(b, finding); return more })
		l.read = l.read[sure:]
	}
	return err
}

// member is a finding of a short list, with its covering entry if the list gave one.
type member struct {
	tally.SortKey
	coveringEntry *tally.CoveringEntry
}

func (a member) compare(b member) int { return a.Compare(b.SortKey) }

func findingsOf(members []member) []uint64 {
	findings := make([]uint64, len(members))
	for i := range members {
		findings[i] = members[i].Finding
	}
	return findings
}

// sorted is a bySortKey of members that are in order. It reads ids, which take the longest, only as far as they are wanted.
func (o order) sorted(members []member, from tally.SortKey, fn func(tally.SortKey, uint64) bool) (err error) {
	members = slices.DeleteFunc(members, func(m member) bool { return m.Clock > from.Clock })
	more := true
	give := func(b tally.SortKey, finding uint64) bool { more = fn(b, finding); return more }
	for unscouted := len(members); len(members) > 0 && more && err == nil; {
		if len(members) <= unscouted && o.scout.due() {
			next := findingsOf(members[:min(len(members), scouted)])
			o.scout.ahead(next)
			unscouted = len(members) - len(next)
		}
		n := sort.Search(len(members), func(i int) bool { return members[i].Clock < members[0].Clock })
		if members[0].Clock < from.Clock {
			from = tally.Newest
			from.Clock = members[0].Clock
		}
		members, err = members[n:], o.tied(members[:n], from, give)
	}
	return err
}

// tied is sorted for members whose sort keys all have the clock of from. Many are picked out of all sort keys with that clock.
func (o order) tied(members []member, from tally.SortKey, fn func(tally.SortKey, uint64) bool) error {
	const mostTied = 128
	if len(members) > mostTied {
		return o.sifted(FallingOf(findingsOf(members)))(from, func(b tally.SortKey, finding uint64) bool { return b.Clock == from.Clock && fn(b, finding) })
	}
	return o.byID(members, from, fn)
}

// byID is sorted for members of one clock. It reads their ids, unless there is just one and it surely comes after from.
func (o order) byID(members []member, from tally.SortKey, fn func(tally.SortKey, uint64) bool) error {
	defer func() { o.CoveringEntry = nil }()
	if m := members[0]; len(members) == 1 && m.Start != 0 && m.Rough().Compare(from) >= 0 {
		o.CoveringEntry = m.coveringEntry
		fn(m.Rough(), m.Finding)
		return nil
	}
	for i := range members {
		if err := o.identify(&members[i]); err != nil {
			return err
		}
	}
	slices.SortFunc(members, member.compare)
	for _, m := range members {
		o.CoveringEntry = m.coveringEntry
		if m.Compare(from) >= 0 && !fn(m.SortKey, m.Finding) {
			break
		}
	}
	return nil
}

// sortKeyOf returns a finding's sort key, whose Start is rough, or left 0.
func (o order) sortKeyOf(finding uint64) (b tally.SortKey, lives bool, err error) {
	if c := o.CoveringEntry; c != nil && c.Whole && c.Head.LastStep == finding {
		return tally.SortKey{Clock: c.Step.Clock, Finding: finding}, true, nil
	}
	h, err := o.Index.Head(finding)
	if err != nil || o.WasDropped(h.Representative) {
		return b, false, err
	}
	clock, err := o.Index.SortClockAt(finding, &h, o.epoch)
	return tally.SortKey{Clock: clock, Start: h.Start, Finding: finding}, true, err
}

func (o order) identify(m *member) error {
	var f Finding
	o.CoveringEntry = m.coveringEntry
	err := o.Describe(&f, m.Finding)
	m.Start = tally.StartOf(&f.ID)
	return err
}

// betweenPauses is how many sort keys a sifting passes between pauses, if it need read no more of its list.
const betweenPauses = 1024

// sifted returns a list's findings in order, by going over all sort keys.
func (o order) sifted(l tally.Falling) bySortKey {
	return func(from tally.SortKey, fn func(tally.SortKey, uint64) bool) (err error) {
		in, passed := membership{list: l, zones: map[uint64]*zone{}}, 0
		var place tally.SortKey // a rough one, at which
		var alike []member      // these are listed
		more, pauseDue := true, false
		give := func(b tally.SortKey, finding uint64) bool {
			more = fn(b, finding)
			return more
		}
		flush := func() {
			if len(alike) > 0 && more && err == nil {
				err = o.byID(alike, from, give)
			}
			alike = alike[:0]
		}
		scanErr := o.Index.EachSortKey(from, func(rough tally.SortKey, finding uint64) bool {
			if rough != place {
				flush()
				if !more || err != nil || pauseDue && !give(rough, pause) {
					return false
				}
				place, pauseDue = rough, false
			}
			var listed, read bool
			if listed, read, err = in.has(finding); listed && err == nil {
				var now tally.SortKey
				if now, listed, err = o.sortKeyOf(finding); listed && now.Clock == rough.Clock {
					alike = append(alike, member{SortKey: tally.SortKey{Clock: rough.Clock, Start: rough.Start, Finding: finding}})
				}
			}
			passed++
			pauseDue = pauseDue || !listed && (read || passed%betweenPauses == 0)
			return err == nil
		})
		flush()
		return cmp.Or(err, scanErr)
	}
}

// membership tells which findings a list has. Sort keys come roughly in the order of seqs, so it reads the list a zone at a time.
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
	Kind  byte // ofOrder, with which no other list's key starts
	Epoch uint64
	tally.SortKey
}

const ofOrder = 0xff

// parseOrderKey returns the start of the present order for an empty key. It also returns what follows the key.
func (v *View) parseOrderKey(b []byte) (key orderKey, rest []byte, err error) {
	if len(b) == 0 {
		return orderKey{ofOrder, tally.Epoch(v.Head.Claims, v.Dropped), tally.Newest}, nil, nil
	}
	size, err := binary.Decode(b, binary.BigEndian, &key)
	if err != nil || key.Kind != ofOrder {
		return key, nil, ErrBadCursor
	}
	return key, b[size:], nil
}

func appendKey(b []byte, key any) []byte {
	b, _ = binary.Append(b, binary.BigEndian, key)
	return b
}

// newestFirst lists some findings in order.
func (v *View) newestFirst(l tally.Falling) list {
	return func(from []byte, fn func([]byte, uint64) bool) error {
		at, rest, err := v.parseOrderKey(from)
		if err != nil || len(rest) > 0 {
			return ErrBadCursor
		}
		var key []byte
		return order{v, at.Epoch}.of(l)(at.SortKey, func(b tally.SortKey, finding uint64) bool {
			key = appendKey(key[:0], orderKey{ofOrder, at.Epoch, b})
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
	give := func(b tally.SortKey, finding uint64) bool {
		key = append(appendKey(key[:0], orderKey{ofOrder, at.Epoch, b}), last.Filed()...)
		more = fn(key, finding)
		return more
	}
	// A subject's findings are listed once it is known that there are several, or that there is only one.
	listAll := func(from tally.SortKey) {
		several, err = true, order{s.View, at.Epoch}.of(s.withSubject(last.Filed()))(from, give)
	}
	listLone := func() {
		if !several && !last.IsZero() {
			s.entry = last
			give(tally.Newest, last.Finding())
			s.entry = tally.SubjectEntry{}
		}
	}
	listErr := s.eachWithPrefix(s.View, string(first), func(e tally.SubjectEntry) bool {
		if !e.SameSubject(last) {
			listLone()
			if !more {
				return false
			} else if last, several = e.Clone(), false; last.Filed() == string(first) {
				listAll(at.SortKey)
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
