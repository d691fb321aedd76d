package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/claim"
)

// Answer replies to a peer's [Pull.Request]. It keeps no state, and whatever
// the request, reads about maxWork ids at most. An error is ErrProtocol, ErrOutgrown or the source's.
func (t *Tree) Answer(request []byte) ([]byte, error) {
	if len(request) > maxMessage {
		return nil, protocolError("a request of %d bytes", len(request))
	}
	a := answerer{in: reader{rest: request}}
	if got := a.in.byte(); got != version {
		return nil, protocolError("unknown version %d", got)
	}
	a.salt = salt(a.in.uint64())
	var err error
	if a.view, err = t.view(Window{From: a.in.uvarint(), To: a.in.uvarint()}); err != nil {
		return nil, err
	}
	a.mayList = a.in.upTo(maxWork)
	for {
		if err := a.reply(); err != nil {
			return nil, err
		}
		if a.outgrown { // the reply would hide ids
			return nil, ErrOutgrown
		}
		if len(a.in.rest) == 0 || a.work >= maxWork {
			return a.out, nil
		}
	}
}

type answerer struct {
	*view
	salt salt
	in   reader
	out  []byte
	// mayList is how many more ids the puller wants listed.
	mayList int
}

// reply consumes one query and writes its reply.
func (a *answerer) reply() error {
	var err error
	switch op := a.in.byte(); op {
	case opCompare:
		err = a.compare(a.in.uint64())
	case opSplit:
		err = a.split(a.in.span(maxDepth - 1))
	case opList:
		s := a.in.span(maxDepth)
		leaveOut := make([]uint64, a.in.upTo(maxLeaf))
		for i := range leaveOut {
			leaveOut[i] = a.in.uint64()
		}
		err = a.list(s, s.first, leaveOut)
	case opListFrom:
		s, from := a.in.span(maxDepth), claim.ID(a.in.bytes(claim.IDSize))
		if !s.contains(from) {
			return protocolError("a list that starts outside its range")
		}
		err = a.list(s, from, nil)
	default:
		return protocolError("unknown query %d", op)
	}
	if err != nil {
		return err
	}
	return a.in.err()
}

func (a *answerer) compare(theirs uint64) error {
	a.work += seekWork // a summary that is all skipped reads nothing, but is not free
	all, err := a.summary(span{})
	if err != nil {
		return err
	}
	differs := a.salt.print(all.hash[:]) != theirs
	a.out = appendFlag(a.out, differs)
	if differs {
		return a.split(span{})
	}
	return nil
}

func (a *answerer) split(s span) error {
	a.work += seekWork // for the prints
	s, n, err := a.fork(s)
	if err != nil {
		return err
	}
	a.out = s.appendTo(a.out)
	for i := range n {
		a.out = binary.AppendUvarint(a.out, n[i].count)
		if n[i].count > 0 {
			a.out = binary.BigEndian.AppendUint64(a.out, a.salt.print(n[i].hash[:]))
		}
	}
	return nil
}

// list writes the ids in s at or after from, but for those whose prints are in
// leaveOut. If the work or mayList runs out it stops, straight after a listed id.
func (a *answerer) list(s span, from claim.ID, leaveOut []uint64) error {
	const maxListed = binary.MaxVarintLen64 + sha256.Size
	var listed, leftOut uint64
	clock, more := from.Clock(), false
	start := len(a.out)
	a.work += len(leaveOut)
	err := a.scan(s, from, func(id claim.ID) bool {
		if len(leaveOut) > 0 {
			if _, known := slices.BinarySearch(leaveOut, a.salt.print(id[:])); known {
				leftOut++
				return true
			}
		}
		hash := id.Hash()
		if len(a.out)+maxListed > cap(a.out) {
			a.out = slices.Grow(a.out, 3*len(a.out)+maxListed) // append would grow it by a quarter at a time
		}
		a.out = append(binary.AppendUvarint(a.out, id.Clock()-clock), hash[:]...)
		clock = id.Clock()
		listed++
		a.work += listWork
		a.mayList--
		more = listed >= minPage && (a.work >= maxWork || a.mayList <= 0)
		return !more
	})
	a.out = slices.Insert(a.out, start, binary.AppendUvarint(nil, listed)...)
	a.out = appendFlag(binary.AppendUvarint(a.out, leftOut), more)
	return err
}
