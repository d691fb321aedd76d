package manifest

import (
	"fmt"
	"math"
)

// Tally sums up some of the authority's records: when the Newest was issued, their Count, and the Sum of their ids.
// It lets no other record make up for one that is lost.
type Tally struct {
	Newest uint64 `cbor:"1,keyasint"`
	Count  int    `cbor:"2,keyasint"`
	Sum    uint64 `cbor:"3,keyasint"`
}

// TallyUpTo returns that of the first so many records to have reached a node, leaving out those issued after a time.
type TallyUpTo func(issued uint64, most int) Tally

func (upTo TallyUpTo) all() Tally {
	if upTo == nil {
		return Tally{}
	}
	return upTo(math.MaxUint64, math.MaxInt)
}

// lacks reports whether any record of an earlier tally may be gone. If none is, they came before all the others.
func (upTo TallyUpTo) lacks(had Tally) bool {
	if upTo == nil || had.Count == 0 {
		return false
	}
	return upTo(had.Newest, had.Count) != had
}

// LacksRecords reports whether a node that holds some has lost any that it had.
func (n *Node) LacksRecords(held int, upTo TallyUpTo) bool {
	return held < n.Records || upTo.lacks(n.Tally)
}

// RecordsDue returns what such a node is to save as Records and Tally. A loss is remembered until it is trusted again.
func (n *Node) RecordsDue(held int, upTo TallyUpTo) (int, Tally) {
	if !n.Trusted && n.LacksRecords(held, upTo) {
		return n.Records, n.Tally
	}
	return held, upTo.all()
}

// recordsHad returns what the copy that was saved last says of them.
func (f *Found) recordsHad(key uint64) *Node {
	had, _ := f.Inner.of(key)
	if outer, _ := f.Outer.of(key); outer.Records > had.Records {
		had = outer
	}
	return &Node{Records: had.Records, Tally: had.Tally}
}

// CheckRecords returns an error if the node has lost any of the authority's records.
func (f *Found) CheckRecords(s Start) error {
	switch had := f.recordsHad(s.Key); {
	case s.Records < had.Records:
		return fmt.Errorf("%w: it had %d, and has %d", ErrForgot, had.Records, s.Records)
	case s.Tally.lacks(had.Tally):
		return fmt.Errorf("%w: it has others in their place", ErrForgot)
	}
	return nil
}

func (f *Found) tallyDue(s Start) Tally {
	_, tally := f.recordsHad(s.Key).RecordsDue(s.Records, s.Tally)
	return tally
}
