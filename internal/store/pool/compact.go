package pool

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"tallowreach.example/echomem/internal/blocklog"
)

// moveBytes is about how much a compaction copies at once.
const moveBytes = 1 << 20

// ErrNoRoom means that a compaction has stopped before a file whose live blocks the disk has no room to copy.
var ErrNoRoom = errors.New("no room to compact the pool")

// Wasteful reports whether the pool's log holds more dead bytes than live ones, and so many besides.
func (p *Pool) Wasteful(besides int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, span := range p.unread { // whose files stay
		besides += p.log.FileAt(span.From).Bytes()
	}
	return p.log.Bytes() > 2*p.stored+besides
}

// file is a file of the pool's log, and the blocks that were live in it.
type file struct {
	blocklog.Extent
	slots []Slot
	live  int64
}

// room returns what copying the live blocks takes, with some to spare for the file system's rounding.
func (f *file) room() int64 {
	if f.live == 0 {
		return 0
	}
	return f.live + 16<<10
}

// files returns the files that start below a position, the cheapest to copy first, with their blocks that are to stay.
func (p *Pool) files(below blocklog.Position, stays func(origin string) bool) (files []file) {
	for _, e := range p.log.Files() {
		if e.From < below {
			files = append(files, file{Extent: e})
		}
	}
	for slot := p.Next(0, ""); slot != 0; slot = p.Next(slot+1, "") {
		p.mu.Lock()
		if slot < p.slots {
			e := p.entry(slot)
			i := sort.Search(len(files), func(i int) bool { return files[i].To > e.position })
			if i < len(files) && e.position != 0 && stays(p.accounts[e.account].origin) {
				files[i].slots, files[i].live = append(files[i].slots, slot), files[i].live+int64(e.size)+blocklog.RecordOverhead
			}
		}
		p.mu.Unlock()
	}
	slices.SortStableFunc(files, func(a, b file) int { return cmp.Compare(a.live, b.live) })
	return files
}

// RoomToDrop returns the free bytes that the Compact after a Drop of an origin would need.
func (p *Pool) RoomToDrop(origin string) (needed int64) {
	var freed int64
	for _, f := range p.files(^blocklog.Position(0), func(other string) bool { return origin != "" && other != origin }) {
		needed, freed = max(needed, f.room()-freed), freed+f.Bytes-f.live
	}
	return needed
}

// Compact copies the live blocks to the end of the pool's log, and deletes the rest. Each file goes before the next is
// copied, so it needs room for one file's live blocks, and wastes none if it stops. syncAccepted must flush all that has been accepted.
func (p *Pool) Compact(ctx context.Context, syncAccepted func() error, free func() int64) error {
	p.compacting.Lock()
	defer p.compacting.Unlock()
	p.appending.Lock()
	seal := p.log.Seal()
	p.appending.Unlock()
	var emptied []blocklog.Extent
	spared := false
	remove := func() error {
		if len(emptied) == 0 {
			return nil
		}
		// No live entry is in these files now, but a dead one's only durable copy may be.
		err := syncAccepted()
		if err == nil {
			err, emptied = p.log.Remove(emptied), nil
		}
		return err
	}
	for _, f := range p.files(seal, func(string) bool { return true }) {
		if f.live > 0 {
			if err := remove(); err != nil {
				return err
			} else if f.room() > free() {
				return ErrNoRoom
			}
		}
		for slots := f.slots; len(slots) > 0; {
			err := ctx.Err()
			if err == nil {
				slots, err = p.move(slots, f.Span)
			}
			if err != nil {
				return err
			}
		}
		if len(p.unreadIn(&f)) > 0 {
			spared = true
		} else {
			emptied = append(emptied, f.Extent)
		}
	}
	if err := remove(); err != nil || !spared {
		return err
	}
	return p.forget(syncAccepted)
}

// move copies a batch of those of some slots' blocks that still lie in a span, and returns the other slots.
func (p *Pool) move(slots []Slot, from blocklog.Span) (rest []Slot, err error) {
	p.appending.Lock()
	defer p.appending.Unlock()
	var moved []Slot
	var records []blocklog.Record
	reader := p.log.Reader()
	for bytes := int64(0); bytes < moveBytes && len(slots) > 0; slots = slots[1:] {
		if at := p.position(slots[0]); at < from.From || at >= from.To {
			continue
		}
		if record, ok, err := p.record(reader, slots[0]); err != nil {
			return nil, err
		} else if ok {
			moved, records, bytes = append(moved, slots[0]), append(records, record), bytes+charge(uint32(record.Size()))
		}
	}
	if len(records) == 0 {
		return slots, nil
	}
	if err := p.log.AppendStamped(records); err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, slot := range moved {
		if slot < p.slots && p.entry(slot).position != 0 { // it may have left meanwhile
			p.entry(slot).position = records[i].Position
		}
	}
	return slots, nil
}

// Forget does for a restart what Compact does, and needs next to no room: it has the log list the records of all the blocks that have
// left the pool as dropped. syncAccepted is as in Compact.
func (p *Pool) Forget(syncAccepted func() error) error {
	p.compacting.Lock()
	defer p.compacting.Unlock()
	return p.forget(syncAccepted)
}

func (p *Pool) forget(syncAccepted func() error) error {
	p.appending.Lock()
	files := p.files(^blocklog.Position(0), func(string) bool { return true })
	var dead []blocklog.Span
	for i := range files {
		dead = p.appendDead(dead, &files[i])
	}
	p.appending.Unlock()
	if err := syncAccepted(); err != nil {
		return err
	}
	_, err := p.log.Propose(func(add func(blocklog.Span)) error {
		for _, span := range dead {
			add(span)
		}
		return nil
	}, nil, 0)
	if err != nil {
		return err
	}
	return p.log.Adopt()
}

// appendDead appends the spans around a file's live blocks.
func (p *Pool) appendDead(dead []blocklog.Span, f *file) []blocklog.Span {
	live := p.unreadIn(f)
	for _, slot := range f.slots {
		if e := p.entryAt(slot); e.position != 0 {
			live = append(live, blocklog.Span{From: e.position, To: e.position + blocklog.Position(e.size) + blocklog.RecordOverhead})
		}
	}
	slices.SortFunc(live, func(a, b blocklog.Span) int { return cmp.Compare(a.From, b.From) })
	from, end := f.From, f.From+blocklog.Position(f.Bytes)
	for _, span := range append(live, blocklog.Span{From: end, To: end}) {
		if span.From > from {
			dead = append(dead, blocklog.Span{From: from, To: span.From})
		}
		from = span.To
	}
	return dead
}
