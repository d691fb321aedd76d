package blocklog

import (
	"errors"
	"fmt"
	"io"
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
	start  Position
	window []byte
}

// Reader returns a new Reader.
func (l *Log) Reader() *Reader { return &Reader{log: l} }

// Read returns the record at a position, or ErrDamaged.
func (r *Reader) Read(at Position) (Record, error) {
	ahead := leastReadAhead
	if at >= r.start && at < r.start+Position(2*len(r.window)) {
		if record, ok := parseRecord(r.window[min(int(at-r.start), len(r.window)):], at); ok {
			return record, nil
		}
		ahead = min(2*len(r.window), mostReadAhead)
	}
	err := r.fill(at, max(ahead, leastReadAhead))
	if size, ok := recordSize(r.window); err == nil && ok && size > len(r.window) {
		err = r.fill(at, size)
	}
	if err != nil {
		return Record{}, fmt.Errorf("%w: %s: %v: %w", ErrDamaged, r.log.dir, at, err)
	}
	record, ok := parseRecord(r.window, at)
	if !ok {
		return Record{}, fmt.Errorf("%w: %s: %v", ErrDamaged, r.log.dir, at)
	}
	return record, nil
}

func (r *Reader) fill(at Position, size int) error {
	r.start, r.window = at, nil
	s := r.log.segmentAt(at)
	if s == nil || at.offset() >= s.size.Load() {
		return nil
	}
	window := make([]byte, min(int64(size), s.size.Load()-at.offset()))
	n, err := s.file.ReadAt(window, at.offset())
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	r.window = window[:n]
	return nil
}
