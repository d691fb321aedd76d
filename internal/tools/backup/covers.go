package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/terminal"
)

// keysAtOnce bounds the memory of a comparison, at 8 bytes each.
const keysAtOnce = 8 << 20

// checkBytes of lines are verified together.
const checkBytes = 1 << 20

var errUnsound = errors.New("the new export must replace nothing")

// A shortfall says that an export lacks claims of an earlier one.
type shortfall struct {
	last   string
	claims int64
	// mayHaveExpired is set if the lab has ever had a policy. It excuses no claim: a lost one looks like one that has expired.
	mayHaveExpired bool
}

func (s *shortfall) Error() string {
	why := "The lab has never had a policy, so they are lost unless you restore that file"
	if s.mayHaveExpired {
		why = "They have expired, or else been lost"
	}
	return fmt.Sprintf("%s holds %s that the new export lacks. %s", s.last, terminal.Plural(s.claims, "claim"), why)
}

// Covers fails unless the export at one path is sound, and holds each claim and record of the file at another. Either file may be gzipped.
func Covers(ctx context.Context, next, last string) error { return covers(ctx, next, last, keysAtOnce) }

func covers(ctx context.Context, next, last string, atOnce uint64) (err error) {
	var held, wanted keyList
	defer held.remove()
	defer wanted.remove()
	for _, list := range []*keyList{&held, &wanted} {
		if list.file, err = os.CreateTemp(filepath.Dir(next), "ids.partial-*"); err != nil {
			return err
		}
	}
	short := &shortfall{last: last}
	var ours, theirs [][]byte
	err = readFile(next, func(head header, lines *bufio.Scanner) error {
		ours, short.mayHaveExpired = head.Records, identity.AnyExpires(head.Records)
		return held.fillChecked(ctx, &head, lines)
	})
	if err != nil && held.writeErr == nil {
		return fmt.Errorf("%w: %w", errUnsound, err)
	}
	if info, statErr := os.Stat(last); err == nil && (statErr != nil || !info.Mode().IsRegular() || info.Size() > 0) {
		err = readFile(last, func(head header, lines *bufio.Scanner) error {
			theirs = head.Records
			return wanted.fill(ctx, lines, func([]byte) {})
		})
	}
	var keys []uint64
	for part, parts := uint64(0), held.length/atOnce+1; part < parts && err == nil; part++ {
		keys = keys[:0]
		err = held.each(part, parts, func(key uint64) { keys = append(keys, key) })
		slices.Sort(keys)
		err = errors.Join(err, ctx.Err(), wanted.each(part, parts, func(key uint64) {
			if _, found := slices.BinarySearch(keys, key); !found {
				short.claims++
			}
		}))
	}
	if err == nil && short.claims > 0 {
		return short
	} else if err == nil && !identity.HasAllIssued(ours, theirs) {
		return fmt.Errorf("%s holds records of the authority that the new export lacks. They are lost unless you restore that file", last)
	}
	return err
}

// readFile hands over the header and the other lines of an export, unpacked if it is gzipped.
func readFile(path string, read func(header, *bufio.Scanner) error) error {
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
	var head header
	var lines *bufio.Scanner
	if err == nil {
		head, lines, err = readHeader(content)
	}
	if err == nil {
		err = read(head, lines)
	}
	if err != nil {
		return fmt.Errorf("cannot tell which claims %s holds: %w", path, err)
	}
	return nil
}

// A keyList is a scratch file with 8 bytes of the hash of each claim in an export.
type keyList struct {
	file   *os.File
	length uint64
	// writeErr tells a failure of the scratch file from a fault in the export.
	writeErr error
}

// fillChecked is fill for an export in which a restore would have to accept every block.
func (l *keyList) fillChecked(ctx context.Context, head *header, lines *bufio.Scanner) error {
	signers, err := signersOf(head)
	if err != nil {
		return err
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(runtime.GOMAXPROCS(0))
	err = l.fill(ctx, lines, func(piece []byte) { checks.Go(func() error { return checkSigned(piece, signers) }) })
	return cmp.Or(checks.Wait(), err)
}

// idIn returns the one that a line of an export gives.
func idIn(line []byte) (claim.ID, error) {
	_, text, _ := bytes.Cut(line, []byte(`"id":`)) // the other fields are base64
	text, _, _ = bytes.Cut(bytes.TrimLeft(text, ` "`), []byte(`"`))
	return claim.ParseID(string(text))
}

// fill lists the blocks, and fails unless a trailer counts them. It hands over their lines, many at a time.
func (l *keyList) fill(ctx context.Context, lines *bufio.Scanner, each func(piece []byte)) error {
	out, blocks := bufio.NewWriter(l.file), blockReader{lines: lines}
	for piece := blocks.next(checkBytes); len(piece) > 0 && ctx.Err() == nil; piece = blocks.next(checkBytes) {
		for line := range bytes.Lines(piece) {
			if id, err := idIn(line); err == nil {
				_, _ = out.Write(id[claim.IDSize-8:]) // Flush tells
				l.length++
			}
		}
		each(piece)
	}
	l.writeErr = out.Flush()
	if err := errors.Join(ctx.Err(), l.writeErr); err != nil {
		return err
	}
	return blocks.checkEnd(int64(l.length))
}

// each calls fn for the keys in one of so many parts.
func (l *keyList) each(part, parts uint64, fn func(uint64)) error {
	in, b := bufio.NewReaderSize(io.NewSectionReader(l.file, 0, int64(8*l.length)), 1<<16), make([]byte, 8)
	for range l.length {
		if _, err := io.ReadFull(in, b); err != nil {
			return err
		}
		if key := binary.BigEndian.Uint64(b); key%parts == part {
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
