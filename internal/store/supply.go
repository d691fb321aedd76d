package store

import (
	"bytes"
	"errors"
	"slices"

	"tallowreach.example/echomem/claim"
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

// heldRun counts the first of some positions that are held and follow each other.
func heldRun(tip *ledger.Tip, positions []uint64) (n uint64) {
	for n < uint64(len(positions)) && positions[n] == positions[0]+n && tip.Holds(positions[n]) {
		n++
	}
	return n
}
