package reconcile

import (
	"crypto/sha256"

	"tallowreach.example/echomem/claim"
)

// Receive takes the answer to the last Request and returns ids that this node
// lacks, perhaps none. They rise within and across calls, so parents come
// first. An error is ErrProtocol or the source's.
func (p *Pull) Receive(t *Tree, answer []byte) (missing []claim.ID, err error) {
	if len(answer) == 0 || len(answer) > maxMessage {
		return nil, protocolError("an answer of %d bytes", len(answer))
	}
	v, err := t.view(p.skip)
	if err != nil {
		return nil, err
	}
	in := &reader{rest: answer}
	for i := 0; len(in.rest) > 0; i++ {
		if i == len(p.asked) {
			return nil, protocolError("more replies than queries")
		}
		if err := p.receiveReply(v, in, p.asked[i]); err != nil {
			return nil, err
		}
	}
	return p.advance(), nil
}

func (p *Pull) receiveReply(v *view, in *reader, t *task) error {
	op := t.op
	t.op = 0
	switch {
	case op == opList || op == opListFrom:
		return p.receiveList(v, in, t)
	case op == opSplit || in.flag():
		return p.receiveFork(v, in, t)
	default:
		return in.err()
	}
}

func (p *Pull) receiveFork(v *view, in *reader, t *task) error {
	s := in.span(maxDepth - 1)
	if s.depth < t.depth || !t.contains(s.first) {
		return protocolError("a split outside the range asked for")
	}
	ours, err := v.children(s)
	if err != nil {
		return err
	}
	for i := range ours {
		theirs := in.uvarint()
		if theirs > 0 && in.uint64() != p.salt.print(ours[i].hash[:]) {
			child := s.child(i)
			t.parts = append(t.parts, &task{
				span: child, op: cheaperQuery(ours[i].count, theirs),
				ours: ours[i].count, theirs: theirs, from: child.first,
			})
		}
	}
	return in.err()
}

// cheaperQuery chooses between splitting and listing a span that differs, from
// the number of ids that each side has there. It never splits where we hold
// few, so a peer cannot lead a pull deeper than our own tree goes.
func cheaperQuery(ours, theirs uint64) byte {
	const (
		printsPerSplit = 32 // a split and the lists after it cost about this many prints
		idsPerSplit    = 8  // or this many listed ids
	)
	differences := min(max(ours, theirs)-min(ours, theirs), maxLeaf) // at least
	switch {
	case theirs <= idsPerSplit, ours <= theirs/fanOut: // few of theirs, or nearly all new to us
		return opList
	case ours <= min(maxLeaf, printsPerSplit*max(differences, 1)):
		return opList
	default:
		return opSplit
	}
}

func (p *Pull) receiveList(v *view, in *reader, t *task) error {
	ids, err := p.readIDs(in, t)
	if err != nil {
		return err
	}
	leftOut, more := in.upTo(maxLeaf), in.flag()
	if err := in.err(); err != nil {
		return err
	}
	if more && len(ids) < minPage {
		return protocolError("a list that stops after %d ids", len(ids))
	}
	if more {
		if next, ok := successor(ids[len(ids)-1]); ok && t.contains(next) {
			t.op, t.from = opListFrom, next
			t.theirs -= min(t.theirs, uint64(len(ids)+leftOut))
		}
	}
	missing, err := v.lacking(t.span, ids)
	t.missing = join(t.missing, missing)
	p.credit = min(max(p.credit+creditPerID*len(missing)-len(ids)-leftOut, 0), maxCredit)
	return err
}

// join appends b to a, but copies nothing if a is empty.
func join(a, b []claim.ID) []claim.ID {
	if len(a) == 0 {
		return b
	}
	return append(a, b...)
}

// readIDs consumes a list's ids, which must rise from where t left off.
func (p *Pull) readIDs(in *reader, t *task) ([]claim.ID, error) {
	ids := make([]claim.ID, in.upTo(len(in.rest)/(1+sha256.Size)))
	previous := t.from
	for i := range ids {
		id := claim.MakeID(previous.Clock()+in.uvarint(), [sha256.Size]byte(in.bytes(sha256.Size)))
		order := id.Compare(previous)
		if order < 0 || order == 0 && i > 0 || !t.contains(id) || p.skip.contains(id.Clock()) {
			return nil, protocolError("a listed id that is out of order or was not asked for")
		}
		ids[i], previous = id, id
	}
	return ids, nil
}

// lacking returns those of the sorted ids in s that the view does not hold. It
// reads alongside them, and seeks afresh where reading on would cost more.
func (v *view) lacking(s span, ids []claim.ID) ([]claim.ID, error) {
	missing := ids[:0]
	for len(ids) > 0 {
		passed := 0
		err := v.scan(s, ids[0], func(held claim.ID) bool {
			passed++
			for len(ids) > 0 && ids[0].Compare(held) <= 0 {
				if ids[0] != held {
					missing = append(missing, ids[0])
				}
				ids, passed = ids[1:], 0
			}
			return len(ids) > 0 && passed < seekWork
		})
		if err != nil {
			return nil, err
		}
		if passed < seekWork { // nothing is held past here
			return append(missing, ids...), nil
		}
	}
	return missing, nil
}
