package pool

import (
	"context"

	"tallowreach.example/echomem/internal/blocklog"
)

// moveBytes is about how much a compaction copies at once.
const moveBytes = 1 << 20

// Wasteful reports whether the pool's log holds more dead bytes than live ones, and so many besides.
func (p *Pool) Wasteful(besides int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.log.Bytes() > 2*p.stored+besides
}

// Compact copies the live blocks to the end of the pool's log, and deletes the
// rest. syncAccepted must flush all that has been accepted.
func (p *Pool) Compact(ctx context.Context, syncAccepted func() error) (err error) {
	p.compacting.Lock()
	defer p.compacting.Unlock()
	p.appending.Lock()
	seal := p.log.Seal()
	p.appending.Unlock()
	for next := Slot(1); next != 0 && err == nil; {
		if err = ctx.Err(); err == nil {
			next, err = p.move(next, seal)
		}
	}
	if err != nil {
		return err
	}
	// No live entry is below the seal now, but a dead one's only durable copy may be.
	if err := syncAccepted(); err != nil {
		return err
	}
	return p.log.RemoveBefore(seal)
}

// move copies a batch of the entries below seal, from a slot on. It returns the next slot, or 0 at the end.
func (p *Pool) move(slot Slot, seal blocklog.Position) (next Slot, err error) {
	p.appending.Lock()
	defer p.appending.Unlock()
	var slots []Slot
	var records []blocklog.Record
	reader := p.log.Reader()
	for bytes := int64(0); bytes < moveBytes; slot++ {
		if slot = p.Next(slot, ""); slot == 0 {
			break
		}
		if p.position(slot) >= seal {
			continue
		}
		if record, ok, err := p.record(reader, slot); err != nil {
			return 0, err
		} else if ok {
			slots, records, bytes = append(slots, slot), append(records, record), bytes+charge(uint32(record.Size()))
		}
	}
	if len(records) == 0 {
		return 0, nil
	}
	if err := p.log.AppendStamped(records); err != nil {
		return 0, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, moved := range slots {
		if moved < p.slots && p.entry(moved).position != 0 { // it may have left meanwhile
			p.entry(moved).position = records[i].Position
		}
	}
	return slot, nil
}
