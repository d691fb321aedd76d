package store

import (
	"context"

	"tallowreach.example/echomem/internal/blocklog"
)

// leastPoolGarbage is how many dead bytes it takes to make a compaction worth its flushes.
const leastPoolGarbage = 8 << 20

// compactPool copies the live blocks to the end of the pool's log, and deletes the rest.
func (s *Store) compactPool(ctx context.Context) error {
	s.compactMu.Lock()
	defer s.compactMu.Unlock()
	var seal blocklog.Position
	if err := s.write(func() error { seal = s.pool.log.Seal(); return nil }); err != nil {
		return err
	}
	for next := poolSlot(1); next != 0; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := s.write(func() (err error) { next, err = s.pool.move(next, seal); return err }); err != nil {
			return err
		}
	}
	// No live entry is below the seal now, but a dead one's only durable copy may be.
	if err := s.Sync(); err != nil {
		return err
	}
	return s.write(func() error { return s.pool.log.RemoveBefore(seal) })
}

// move copies a batch of the entries below seal, from a slot on. It returns the next slot, or 0 at the end.
func (p *pool) move(slot poolSlot, seal blocklog.Position) (next poolSlot, err error) {
	var slots []poolSlot
	var records []blocklog.Record
	reader := p.log.Reader()
	for bytes := 0; slot < p.slots && bytes < admitBytes; slot++ {
		if position := p.entry(slot).position; position == 0 || position >= seal {
			continue
		}
		record, err := p.read(reader, slot)
		if err != nil {
			return 0, err
		}
		slots, records, bytes = append(slots, slot), append(records, record), bytes+int(charge(uint32(record.Size())))
	}
	if len(records) == 0 {
		return 0, nil
	}
	if err := p.log.Append(records); err != nil {
		return 0, err
	}
	for i, moved := range slots {
		p.entry(moved).position = records[i].Position
	}
	return slot, nil
}
