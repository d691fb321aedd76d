package claim

import (
	"encoding/binary"
	"math"
	"slices"
)

// A date does not tell a claim that a resolve's node held from a later one that has the same date, or lies in the same span.
// So a resolve also names the claims that it closes. Only those too old to fit go by their dates alone.

// MaxNamed is how many claims a resolve can name.
const MaxNamed = 48 << 10

// ShortID is the first 8 bytes of a claim's hash.
type ShortID uint64

// Short returns the ID's.
func (id ID) Short() ShortID { return ShortID(binary.BigEndian.Uint64(id[clockSize:])) }

// Named is a resolve's names as they are signed: a date, and then ShortIDs in order.
type Named string

const namedItemSize = 8

// NamedOf returns the names of a resolve that closes no other claim which is dated from some date on. It reorders ids.
func NamedOf(from uint64, ids []ShortID) Named {
	slices.Sort(ids)
	list := binary.BigEndian.AppendUint64(make([]byte, 0, namedItemSize*(1+len(ids))), from)
	for _, id := range slices.Compact(ids) {
		list = binary.BigEndian.AppendUint64(list, uint64(id))
	}
	return Named(list)
}

func (n Named) item(i int) uint64 {
	return binary.BigEndian.Uint64([]byte(n[i*namedItemSize:][:namedItemSize]))
}

// From returns the date from which a claim needs its name. With no names, none does.
func (n Named) From() uint64 {
	if n == "" {
		return math.MaxUint64
	}
	return n.item(0)
}

// IDs yields the names.
func (n Named) IDs(yield func(ShortID) bool) {
	for i := 1; i < len(n)/namedItemSize; i++ {
		if !yield(ShortID(n.item(i))) {
			return
		}
	}
}

func (n Named) isValid() bool {
	if len(n)%namedItemSize != 0 || len(n) > namedItemSize*(1+MaxNamed) {
		return false
	}
	for i := 2; i < len(n)/namedItemSize; i++ {
		if n.item(i-1) >= n.item(i) {
			return false
		}
	}
	return true
}

// ClosesParent reports whether a resolve closes its parent whatever that one's date. A node that lacks the parent knows only the clock
// in its id, which may be later. It then names the parent, and begins its names at that clock.
func (c *Claim) ClosesParent() bool {
	return len(c.Parents) == 1 && c.Named.From() == c.Parents[0].Clock() && slices.Contains(slices.Collect(c.Named.IDs), c.Parents[0].Short())
}
