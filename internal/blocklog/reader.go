package blocklog

import (
	"errors"
	"io"
	"slices"
	"sync"
)

const (
	leastReadAhead = 1 << 10
	mostReadAhead  = 128 << 10
)

// Reader reads records by position. It reads further ahead for as long as the
// positions run on, so one Reader serves both a single look-up and a long run.
// Payloads stay valid. A Reader is not safe for concurrent use.
type Reader struct {
	log    *Log
	detail Detail
	// unaided is set if it uses neither patches nor the Mender.
	unaided bool
	begun   bool // its first record may be read alone
	// window is the bytes from position start on or, if it is of a kept or packed file, entries.
	start  Position
	window []byte
	kept   bool
	reused *[]byte // the memory of every window, or nil to give each its own

	// In a packed file the window is of some positions, and one of its entries is open.
	fenced      Span
	entry       entry
	entryOffset int
	room        []byte // for payloads
	spare       []byte // for windows
}

// Reader returns a new Reader.
func (l *Log) Reader() *Reader { return &Reader{log: l} }

// ReusingReader returns a Reader that makes no garbage, and whose payloads are valid only until its next read.
func (l *Log) ReusingReader() *Reader { return &Reader{log: l, reused: new([]byte)} }

// With returns a new Reader like this one, which reads in another detail.
func (r *Reader) With(detail Detail) *Reader {
	other := &Reader{log: r.log, detail: detail}
	if r.reused != nil {
		other.reused = new([]byte)
	}
	return other
}

// Read returns the record at a position, or a *DamageError.
func (r *Reader) Read(at Position) (Record, error) { return r.ReadSized(at, leastReadAhead) }

// ReadSized is Read for a record that is likely to have a size.
func (r *Reader) ReadSized(at Position, size int) (Record, error) {
	if record, ok := r.inWindow(at); ok {
		return record, nil
	}
	if at >= r.start && at < r.start+Position(2*len(r.window)) {
		size = max(size, min(2*len(r.window), mostReadAhead))
	}
	if !r.begun && r.reused == nil && r.detail == Unpacked && !r.unaided {
		r.begun = true
		s := r.log.segmentAt(at)
		if s != nil && s.packed != nil {
			return r.log.readAlone(at, size)
		}
	}
	return r.readAhead(at, size)
}

// readAlone borrows the memory for opening a frame. Most Readers read one record, and would spend half their time on making that.
func (l *Log) readAlone(at Position, size int) (record Record, err error) {
	err = l.Each([]Position{at}, at+Position(size), func(borrowed Record) error {
		record = borrowed
		record.Payload = slices.Clip(slices.Clone(borrowed.Payload))
		return nil
	})
	return record, err
}

func (r *Reader) inWindow(at Position) (Record, bool) {
	if r.fenced.To != 0 {
		return r.fromEntry(at)
	} else if r.kept {
		return findEntry(r.window, at)
	}
	if at < r.start || at >= r.start+Position(len(r.window)) {
		return Record{}, false
	}
	return parseRecord(r.window[at-r.start:], at)
}

// readFile reads a record with a new window, of so many bytes or as many as it needs.
func (r *Reader) readFile(at Position, bytes int) (Record, error) {
	var tried *segment
	var err error
	// Reclaim or Pack may put another file in the place of the one that is being read.
	for s := r.log.segmentAt(at); s != tried && s != nil; s, tried = r.log.segmentAt(at), s {
		err = r.fill(s, at, bytes)
		rest := r.window[min(int(at-r.start), len(r.window)):]
		if size, ok := recordSize(rest); err == nil && !s.kept && ok && size > len(rest) {
			err = r.fill(s, at, size)
		}
		if record, ok := r.inWindow(at); ok {
			return record, nil
		} else if err == nil && s.packed != nil {
			if record, err = r.pastDamage(at); err == nil || r.log.segmentAt(at) == s {
				return record, err
			}
		}
	}
	return Record{}, errors.Join(&DamageError{r.log.dir, Span{at, at + 1}}, err)
}

func (r *Reader) fill(s *segment, at Position, bytes int) error {
	r.start, r.window, r.kept = at, nil, s.kept
	from, to := at.offset(), min(at.offset()+int64(bytes), s.size.Load())
	r.fenced, r.entry.records = Span{}, r.entry.records[:0]
	if s.packed != nil {
		before, after := s.between(at)
		from, to, r.fenced = before.offset, after.offset, Span{before.position, after.position}
	} else if s.kept {
		from, to = s.block(at)
	} else if s.compressed != nil { // whole frames cost no more
		from, to = from-from%frameBytes, min((to+frameBytes-1)/frameBytes*frameBytes, s.size.Load())
		r.start = s.From + Position(from)
	}
	size := int(max(to-from, 0))
	var window []byte
	if r.reused == nil && s.packed != nil && r.detail == Unpacked { // whose payloads are never in the window
		r.spare = slices.Grow(r.spare[:0], size)
		window = r.spare[:size]
	} else if r.reused == nil {
		window = make([]byte, size)
	} else {
		*r.reused = slices.Grow((*r.reused)[:0], size)
		window = (*r.reused)[:size]
	}
	n, err := zeroingFile{s.file, &s.refused}.ReadAt(window, from) // a bad sector must not cost its neighbours
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	r.window = window[:n]
	return nil
}

// eachWindow is the most that Each reads at once, unless a record is larger.
const eachWindow = 256 << 10

var eachReaders = sync.Pool{New: func() any { return &Reader{reused: new([]byte)} }}

// Each is that of a Reader whose payloads are valid during the call only.
func (l *Log) Each(positions []Position, end Position, fn func(Record) error) error {
	r := eachReaders.Get().(*Reader)
	defer eachReaders.Put(r)
	r.log, r.window, r.fenced = l, nil, Span{}
	return r.Each(positions, end, fn)
}

// Each calls fn with the records at some rising positions, all of which end at or before end. It reads in large pieces.
func (r *Reader) Each(positions []Position, end Position, fn func(Record) error) error {
	for _, at := range positions {
		record, ok := r.inWindow(at)
		if !ok {
			var err error
			if record, err = r.readAhead(at, int(min(end-at, eachWindow))); err != nil {
				return err
			}
		}
		if err := fn(record); err != nil {
			return err
		}
	}
	return nil
}
