package backup

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/terminal"
)

// keysAtOnce bounds the memory of a comparison, at 8 bytes each.
const keysAtOnce = 8 << 20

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

// Covers fails unless the export at one path holds each claim of the file at another. Either file may be gzipped.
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
	err = readFile(next, func(head header, lines *bufio.Scanner) error {
		short.mayHaveExpired = identity.AnyExpires(head.Records)
		return held.fill(ctx, lines)
	})
	if err != nil && held.writeErr == nil {
		return fmt.Errorf("%w: %w", errUnsound, err)
	}
	if info, statErr := os.Stat(last); err == nil && (statErr != nil || !info.Mode().IsRegular() || info.Size() > 0) {
		err = readFile(last, func(_ header, lines *bufio.Scanner) error { return wanted.fill(ctx, lines) })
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

// fill lists the blocks, and fails unless the last line is a trailer that counts them.
func (l *keyList) fill(ctx context.Context, lines *bufio.Scanner) error {
	var lastLine []byte
	out := bufio.NewWriter(l.file)
	for ctx.Err() == nil && lines.Scan() {
		if len(bytes.TrimSpace(lines.Bytes())) > 0 {
			lastLine = append(lastLine[:0], lines.Bytes()...)
		}
		_, text, _ := bytes.Cut(lines.Bytes(), []byte(`"id":`)) // the other fields are base64
		text, _, _ = bytes.Cut(bytes.TrimLeft(text, ` "`), []byte(`"`))
		if id, err := claim.ParseID(string(text)); err == nil {
			_, _ = out.Write(id[claim.IDSize-8:]) // Flush tells
			l.length++
		}
	}
	l.writeErr = out.Flush()
	err := errors.Join(lines.Err(), ctx.Err(), l.writeErr)
	var end trailer
	end.End.Blocks = -1
	if err == nil && (json.Unmarshal(lastLine, &end) != nil || end.End.Blocks != int64(l.length)) {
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
