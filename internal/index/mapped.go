package index

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"

	"tallowreach.example/echomem/internal/disk"
)

// Mapped calls fn with a view of the snapshot that reads files through memory maps, and spares
// each read a system call and a copy. The view lives in room, and must stay on fn's goroutine.
//
// A page that the system has to fetch holds up a whole processor of the Go runtime, and not
// one goroutine. So this is for work that all else waits for anyway, on files that are cached.
func (s *Snapshot) Mapped(room *Snapshot, fn func(*Snapshot) error) (err error) {
	*room = Snapshot{s.Value, s.version, append(room.tables[:0], s.tables...), append(room.columns[:0], s.columns...)}
	for i := range room.tables {
		room.tables[i].mapped = true
	}
	for i := range room.columns {
		room.columns[i].mapped = true
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		clear(room.tables)
		clear(room.columns)
		room.Value, room.version = nil, nil
		// A file that is cut short or unreadable gives a fault, where a read would give an error.
		if problem := recover(); problem != nil {
			onlyFault(problem)
			err = fmt.Errorf("%w: a file cannot be read: %v", ErrCorrupt, problem)
		}
	}()
	return fn(room)
}

// mappedContent returns the content of a sound unit as it lies in a map of its file. Otherwise
// it returns nil, also for a sector that the disk cannot give, and a read can then mend the unit.
func (f *file) mappedContent(e extent) []byte {
	defer func() { onlyFault(recover()) }()
	unit := f.mapped(e)
	word, bit := f.checked.Load().place(e)
	if word == nil || unit == nil || word.Load()&bit == 0 {
		if !f.isSound(unit, e.Offset) {
			return nil
		} else if word != nil {
			word.Or(bit)
		}
	}
	return unit[:len(unit)-sumSize]
}

// CheckUnitsOnce has mapped views test a unit's checksum only when it is first read. They then miss later damage, so it is for an audit.
func (db *DB) CheckUnitsOnce() {
	db.mu.Lock()
	defer db.mu.Unlock()
	for _, f := range db.files {
		f.checked.Store(new(make(unitSet, f.size()/pageSize/64+1)))
	}
}

// unitSet has a bit for each page's worth of a file. No two units of at least that size start in the same one.
type unitSet []atomic.Uint64

// place returns a nil word for a unit that has no bit.
func (s *unitSet) place(e extent) (word *atomic.Uint64, bit uint64) {
	page := uint64(e.Offset) / pageSize
	if s == nil || e.Size < pageSize || page/64 >= uint64(len(*s)) {
		return nil, 0
	}
	return &(*s)[page/64], 1 << (page % 64)
}

// onlyFault goes on with a panic that is no fault of memory.
func onlyFault(problem any) {
	if _, isFault := problem.(interface{ Addr() uintptr }); problem != nil && !isFault {
		panic(problem)
	}
}

// mapped returns a unit as it lies in a map of its file, unverified, or nil if it is in two stripes or the file cannot be mapped.
func (f *file) mapped(e extent) []byte {
	if e.Offset%stripeSize+e.Size > stripeSize {
		return nil
	}
	e.Offset = onDisk(e.Offset)
	end := e.Offset + e.Size
	if m := f.mapping.Load(); m != nil && end <= int64(len(*m)) {
		return (*m)[e.Offset:end]
	}
	mapper, ok := f.File.(disk.Mapper)
	if !ok || f.unmappable.Load() {
		return nil
	}
	size, err := f.Size()
	if f.span > 0 {
		size *= 2 // it may grow
	}
	var m []byte
	if err == nil {
		m, err = mapper.Map(max(size, end))
	}
	if err != nil {
		f.unmappable.Store(!errors.Is(err, errors.ErrUnsupported)) // an overlay maps its files once it is settled
		return nil
	}
	f.mapping.Store(&m)
	return m[e.Offset:end]
}
