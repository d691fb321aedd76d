package tally

import (
	"encoding/binary"

	"tallowreach.example/echomem/internal/lineage"
)

// tally is the part of a finding that changes with each claim.
type tally struct {
	claims, relays uint64
	lastChange     noteRef // 0 while the first claim's origins are all there are
}

func (ix *indexes) tally(finding uint64) (tally, error) {
	var buffer [3 * binary.MaxVarintLen64]byte
	key := seqBytes(finding)
	value, ok, err := ix.tallies.Get(key[:], buffer[:0])
	if !ok || err != nil {
		return tally{claims: 1}, err
	}
	var t tally
	err = readUvarints(value, &t.claims, &t.relays, (*uint64)(&t.lastChange))
	return t, err
}

func (ix *indexes) putTally(finding uint64, t tally) {
	var buffer [3 * binary.MaxVarintLen64]byte
	key := seqBytes(finding)
	ix.tallies.Put(key[:], appendUvarints(buffer[:0], t.claims, t.relays, uint64(t.lastChange)))
}

// standing is the enrolments behind a finding's two numbers.
type standing struct{ count, cited lineage.SetRef }

// contribution returns what a claim that is no relay brings to its finding.
func contribution(seq uint64, r *row) standing {
	if r.Anchor.Is(seq) {
		return standing{count: r.Origins, cited: r.Origins}
	}
	return standing{cited: r.Origins}
}

// change records a finding's standing after a claim added to it. Changes link
// back, so that a watch can tell how a finding stood at any seq.
type change struct {
	standing
	seq      uint64
	previous noteRef
}

func (ix *indexes) appendChange(c change) noteRef {
	return ix.appendNote(uint64(c.count), uint64(c.cited), c.seq, uint64(c.previous))
}

// change returns one of a finding's changes. For 0 it returns the finding's start.
func (ix *indexes) change(finding uint64, ref noteRef) (change, error) {
	if ref == 0 {
		first, err := ix.row(finding)
		return change{standing: contribution(finding, &first), seq: finding}, err
	}
	n, err := ix.note(ref)
	return change{standing{lineage.SetRef(n[0]), lineage.SetRef(n[1])}, n[2], noteRef(n[3])}, err
}

// standingBefore returns a finding's standing among the claims below seq, which must include its first.
func (ix *indexes) standingBefore(seq, finding uint64, t tally) (standing, error) {
	c, err := ix.change(finding, t.lastChange)
	for err == nil && c.seq >= seq && c.seq != finding {
		c, err = ix.change(finding, c.previous)
	}
	return c.standing, err
}

// addTo adds a later claim that is no relay to its finding's standing. It
// returns the change, or 0 if the claim brings no new enrolment.
func (ix *indexes) addTo(finding uint64, t tally, seq uint64, brought standing) (noteRef, error) {
	before, err := ix.change(finding, t.lastChange)
	if err != nil {
		return 0, err
	}
	after := before.standing
	if after.cited, err = ix.graph.Union(before.cited, brought.cited); err != nil {
		return 0, err
	}
	if before.count == before.cited && brought.count == brought.cited {
		after.count = after.cited
	} else if after.count, err = ix.graph.Union(before.count, brought.count); err != nil {
		return 0, err
	}
	if after == before.standing {
		return 0, nil
	}
	if after.count != before.count {
		ix.post(listOfWitness, finding, seq)
	}
	return ix.appendChange(change{after, seq, t.lastChange}), ix.postLevels(finding, before.standing, after)
}

// postLevels enters a finding in the list of each level that it has newly reached.
func (ix *indexes) postLevels(finding uint64, before, after standing) error {
	if err := ix.postLevelsOf(listOfCountLevel, finding, before.count, after.count); err != nil {
		return err
	}
	return ix.postLevelsOf(listOfCitedLevel, finding, before.cited, after.cited)
}

func (ix *indexes) postLevelsOf(kind listKind, finding uint64, before, after lineage.SetRef) error {
	if before == after {
		return nil
	}
	from, err := ix.graph.Size(before)
	if err != nil {
		return err
	}
	to, err := ix.graph.Size(after)
	for l := level(from) + 1; l <= level(to); l++ {
		ix.post(kind, l, finding)
	}
	return err
}
