package store

import (
	"bytes"
	"errors"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// Prefix is an id's clock and the start of its hash.
type Prefix = [14]byte

// Locate returns the positions, rising, of up to limit accepted claims whose ids begin with one of some
// prefixes, which rise.
func (s *Store) Locate(prefixes []Prefix, limit int) (positions []uint64, err error) {
	if len(prefixes) > mostLiveBlocks { // on one processor, reading them and sending them would take turns
		s.options.Widen()
	}
	positions = make([]uint64, 0, len(prefixes))
	err = s.find(len(prefixes), func(i int) []byte { return prefixes[i][:] }, func(_ int, seq uint64) bool {
		positions = append(positions, seq)
		return len(positions) < limit
	})
	slices.Sort(positions)
	return positions, err
}

// find calls found for each accepted claim whose id begins with one of n rising prefixes, until that returns false.
// It reads through the ids where the prefixes lie close, and seeks where they are scattered.
func (s *Store) find(n int, prefix func(int) []byte, found func(i int, seq uint64) bool) error {
	const seekCost = 64 // in ids read
	return s.Read(func(p tally.Pinned) (err error) {
		for i, again := 0, n > 0; again && err == nil; {
			passed := 0
			again = false
			err = p.Ledger.Scan(prefix(i), nil, func(id []byte, seq uint64) bool {
				for ; i < n; i, passed = i+1, 0 {
					wanted := prefix(i)
					if order := bytes.Compare(wanted, id[:len(wanted)]); order == 0 {
						return found(i, seq)
					} else if order > 0 {
						passed++
						again = passed == seekCost
						return !again
					}
				}
				return false
			})
		}
		return err
	})
}

// Submit is that of one Stream, which all pulls share. Its result must be waited for, once.
func (s *Store) Submit(blocks []claim.Block, o IngestOptions) (wait func() ([]Result, error)) {
	return s.pulled.Submit(blocks, o).Wait
}

var errEnough = errors.New("enough has been read")

// ReadAt appends the blocks at some rising positions as ReadLog does, until it has added maxBytes. It says how
// many it has added, or returns ErrNoSuchPosition if one has expired.
func (s *Store) ReadAt(dst []byte, positions []uint64, maxBytes int) (_ []byte, n int, err error) {
	maxBytes += len(dst)
	if len(positions) > mostLiveBlocks {
		pause.Sharpen()
	}
	add := func(r blocklog.Record) error {
		if dst, n = r.Pack(dst), n+1; len(dst) >= maxBytes {
			return errEnough
		}
		return nil
	}
	err = s.Read(func(p tally.Pinned) error {
		for n < len(positions) {
			run := heldRun(p.Ledger.Tip, positions[n:])
			if run == 0 { // Each would pass over it, and a full frame would hide that
				return ErrNoSuchPosition
			}
			if err := p.Ledger.Each(positions[n], positions[n]+run, add); errors.Is(err, errEnough) {
				return nil
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	return dst, n, err
}

// heldRun counts the first of some positions that are held and follow each other.
func heldRun(tip *ledger.Tip, positions []uint64) (n uint64) {
	for n < uint64(len(positions)) && positions[n] == positions[0]+n && tip.Holds(positions[n]) {
		n++
	}
	return n
}
