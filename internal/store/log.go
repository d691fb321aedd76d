package store

import (
	"errors"
	"runtime"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// Mark is a position in the order of acceptance, with a stamp that tells this history from any other.
type Mark = ledger.Mark

// ErrNoSuchPosition means that a position lies beyond Head, or among claims that have expired.
var ErrNoSuchPosition = ledger.ErrNoSuchPosition

// Head returns the position after the last accepted claim. A position is the number of claims accepted before it.
func (s *Store) Head() uint64 { return s.Mark().Claims }

// Mark returns Head with its stamp.
func (s *Store) Mark() Mark { return s.now().ledger.Head }

// Flushed returns the position up to which the accepted claims survive a power cut.
func (s *Store) Flushed() uint64 { return s.flushed.Load() }

// Released gets a value when claims from the pool have been accepted outside any call of Ingest.
func (s *Store) Released() <-chan struct{} { return s.released }

// Stamp stands for the history before a position. Another disk, or this one after it has lost claims, gives another.
func (s *Store) Stamp(position uint64) (stamp uint64, err error) {
	err = s.readLedger(func(r ledger.Reader) error {
		if !r.HasMark(position) {
			return ErrNoSuchPosition
		}
		m, err := r.MarkAt(position)
		stamp = uint64(m.Stamp)
		return err
	})
	return stamp, err
}

// renumberedWithin is how far from the head findAfterUpgrade looks. A stamp has 32 bits, so another history passes once in 65,536 times.
const renumberedWithin = 1 << 16

// Renumbered returns where a position with this Stamp is after a rebuild, or a lower one. A rebuild gives no numbers to the claims
// that were dropped, which lowers it. So does damage, and so it is found only if the receipt shows that nothing was lost, or during
// a sound upgrade if the position is recent.
func (s *Store) Renumbered(position, stamp uint64) (now uint64, found bool) {
	if r := s.receipts.atOpen; r != nil && r.Renumbered.Shift > 0 {
		now = position - min(position, r.Renumbered.Shift)
		return now, position <= r.Renumbered.Former || s.passes(now, stamp)
	}
	return s.findAfterUpgrade(position, stamp)
}

func (s *Store) findAfterUpgrade(position, stamp uint64) (now uint64, found bool) {
	if !s.upgrade.sound.Load() {
		return 0, false
	}
	_ = s.readLedger(func(r ledger.Reader) error { // what cannot be read is not found
		head := r.Head.Claims
		for now = min(position, head); now > 0 && head-now < renumberedWithin; now-- {
			m, err := r.MarkAt(now)
			if found = err == nil && r.HasMark(now) && uint64(m.Stamp) == stamp; found || err != nil {
				return err
			}
		}
		return nil
	})
	return now, found
}

// ReadLog appends the held blocks between two positions, each as its payload's length
// in a varint, its payload and its signature.
func (s *Store) ReadLog(dst []byte, from, to uint64) ([]byte, error) {
	err := s.Read(func(p tally.Pinned) error {
		return p.Ledger.Each(from, to, func(r blocklog.Record) error {
			dst = r.Pack(dst)
			return nil
		})
	})
	return dst, err
}

// Sync returns once everything ingested before the call, accepted or pending,
// is durable. Callers that wait together share one flush.
func (s *Store) Sync() error {
	if err := s.health.writeErr(); err != nil {
		return err
	}
	log := &s.now().ledger.Extent
	head := log.Head.Claims
	if head > s.Flushed() {
		runtime.Gosched() // on one processor, so that whoever is about to append shares this flush
	}
	if err := s.health.judgeWrite(errors.Join(s.log.Sync(), s.poolLog.Sync())); err != nil {
		return err
	}
	s.noteFlushed(log)
	s.Arrivals.Save()
	for old := s.flushed.Load(); old < head && !s.flushed.CompareAndSwap(old, head); {
		old = s.flushed.Load()
	}
	return nil
}
