package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/terminal"
)

// keysAtOnce bounds the memory of a comparison, at 8 bytes each.
const keysAtOnce = 8 << 20

var errUnsound = errors.New("the new export must replace nothing")

// Covers fails unless the export at one path holds each claim of the file at another, but for those that may have expired since.
// A node cannot always know that it has lost claims, and so only the last backup can tell. Either file may be gzipped.
func Covers(ctx context.Context, next, last string) error {
	lacks, err := countLacking(ctx, next, last, keysAtOnce)
	if err == nil && lacks > 0 {
		err = fmt.Errorf("%s holds %s that the new export lacks, and that may have been lost rather than expired", last, terminal.Plural(lacks, "claim"))
	}
	return err
}

func countLacking(ctx context.Context, next, last string, atOnce uint64) (lacks int64, err error) {
	var held, wanted keyList
	defer held.remove()
	defer wanted.remove()
	var now, then header
	for _, list := range []*keyList{&held, &wanted} {
		if list.file, err = os.CreateTemp(filepath.Dir(next), "ids.partial-*"); err != nil {
			return 0, err
		}
	}
	err = readFile(next, func(lines *bufio.Scanner) (err error) {
		if now, err = readHeader(lines); err != nil {
			return err
		}
		return held.fill(ctx, lines, 0)
	})
	if err != nil && held.writeErr == nil {
		return 0, fmt.Errorf("%w: %w", errUnsound, err)
	}
	if info, statErr := os.Stat(last); err == nil && (statErr != nil || !info.Mode().IsRegular() || info.Size() > 0) {
		err = readFile(last, func(lines *bufio.Scanner) (err error) {
			if then, err = readHeader(lines); err != nil {
				return err
			}
			return wanted.fill(ctx, lines, uint64(max(0, now.Horizon.UnixMicro())))
		})
	}
	var keys []uint64
	var shared, old int64
	for part, parts := uint64(0), held.length/atOnce+1; part < parts && err == nil; part++ {
		keys = keys[:0]
		err = held.each(part, parts, func(key uint64) { keys = append(keys, key) })
		slices.Sort(keys)
		err = errors.Join(err, ctx.Err(), wanted.each(part, parts, func(key uint64) {
			if _, found := slices.BinarySearch(keys, key&^oldBit); found {
				shared++
			} else if key&oldBit != 0 {
				old++
			} else {
				lacks++
			}
		}))
	}
	if shared == 0 && now.wouldKeepSomeOf(then) { // the horizon has passed them since they were lost
		lacks += old
	}
	return lacks, err
}

// wouldKeepSomeOf reports whether an earlier export has a finding that the last known policy keeps for its count.
func (h header) wouldKeepSomeOf(earlier header) bool {
	keep := *cmp.Or(h.KeepCount, earlier.KeepCount, new(0))
	return keep > 0 && earlier.TopCount >= keep
}

// readFile hands over the lines of a file, unpacked if it is gzipped.
func readFile(path string, read func(*bufio.Scanner) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	buffered := bufio.NewReader(file)
	var content io.Reader = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		content, err = gzip.NewReader(buffered)
	}
	if err == nil {
		err = read(scanLines(content))
	}
	if err != nil {
		return fmt.Errorf("cannot tell which claims %s holds: %w", path, err)
	}
	return nil
}

// oldBit is set in the key of a claim that may have expired.
const oldBit = 1

// A keyList is a scratch file with 8 bytes of the hash of each claim in an export.
type keyList struct {
	file   *os.File
	length uint64
	// writeErr tells a failure of the scratch file from a fault in the export.
	writeErr error
}

// fill lists the blocks, and fails unless the last line is a trailer that counts them. Those before a clock get oldBit.
func (l *keyList) fill(ctx context.Context, lines *bufio.Scanner, oldBefore uint64) error {
	var lastLine []byte
	out := bufio.NewWriter(l.file)
	for ctx.Err() == nil && lines.Scan() {
		if len(bytes.TrimSpace(lines.Bytes())) > 0 {
			lastLine = append(lastLine[:0], lines.Bytes()...)
		}
		_, text, _ := bytes.Cut(lines.Bytes(), []byte(`"id":`)) // the other fields are base64
		text, _, _ = bytes.Cut(bytes.TrimLeft(text, ` "`), []byte(`"`))
		if id, err := claim.ParseID(string(text)); err == nil {
			if id[claim.IDSize-1] &^= oldBit; id.Clock() < oldBefore {
				id[claim.IDSize-1] |= oldBit
			}
			_, _ = out.Write(id[claim.IDSize-8:]) // Flush tells
			l.length++
		}
	}
	l.writeErr = out.Flush()
	err := errors.Join(lines.Err(), ctx.Err(), l.writeErr)
	var end trailer
	if end.End.Blocks = -1; err == nil && (json.Unmarshal(lastLine, &end) != nil || end.End.Blocks != int64(l.length)) {
		return errors.New("it is cut short or damaged")
	}
	return err
}

// each calls fn for the keys in one of so many parts.
func (l *keyList) each(part, parts uint64, fn func(uint64)) error {
	in, b := bufio.NewReaderSize(io.NewSectionReader(l.file, 0, int64(8*l.length)), 1<<16), make([]byte, 8)
	for range l.length {
		if _, err := io.ReadFull(in, b); err != nil {
			return err
		}
		if key := binary.BigEndian.Uint64(b); (key>>1)%parts == part {
			fn(key)
		}
	}
	return nil
}

func (l *keyList) remove() {
	if l.file != nil {
		_, _ = l.file.Close(), os.Remove(l.file.Name())
	}
}
