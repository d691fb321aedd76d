package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// format is the first line of a history.
const format = `{"history":2}`

// Recorder writes a history. It is safe for concurrent use. It compresses in the
// background, a megabyte to each member of the gzip file, so that no call waits for it.
type Recorder struct {
	file    *os.File
	writers errgroup.Group

	mu    sync.Mutex // guards lines
	lines []byte
}

// Create starts a history at path.
func Create(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &Recorder{file: file}
	r.writers.SetLimit(64)
	return r, r.write([]byte(format + "\n"))
}

// Record adds an event. Close reports any failure to write it.
func (r *Recorder) Record(e Event) {
	line, err := json.Marshal(e.abridged())
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.writers.Go(func() error { return err })
	} else if r.lines = append(append(r.lines, line...), '\n'); len(r.lines) > 1<<20 {
		full := r.lines
		r.lines = nil
		r.writers.Go(func() error { return r.write(full) })
	}
}

// write appends one member. A File writes one caller's bytes at a time.
func (r *Recorder) write(lines []byte) error {
	var member bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&member, gzip.BestSpeed) // the level is valid
	_, _ = zip.Write(lines)                                // to memory
	_ = zip.Close()
	_, err := r.file.Write(member.Bytes())
	return err
}

// Close completes the history.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.write(r.lines), r.writers.Wait(), r.file.Close())
}

// Source calls visit with every event of a history, in any order and from many
// goroutines. It can be called again.
type Source func(visit func(*Event)) error

// File is the Source for a recorded history. It streams, so a history need not fit in memory.
func File(path string) Source {
	return func(visit func(*Event)) error {
		if err := readFile(path, visit); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	}
}

// Notes is the Source for a plain file of JSON lines, in which an operator has noted what was done to the
// lab. It visits them in order, on one goroutine. An empty path has none.
func Notes(path string) Source {
	return func(visit func(*Event)) error {
		if path == "" {
			return nil
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for notes := json.NewDecoder(bytes.NewReader(text)); notes.More(); {
			var e Event
			if err := notes.Decode(&e); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			visit(&e)
		}
		return nil
	}
}

func readFile(path string, visit func(*Event)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(zip)
	lines.Buffer(nil, 1<<28)
	lines.Scan()
	if lines.Text() != format {
		return fmt.Errorf("unknown history format %.40q, want %s", lines.Text(), format)
	}
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	for batch := nextBatch(lines); len(batch) > 0; batch = nextBatch(lines) {
		decoders.Go(func() error {
			for _, line := range batch {
				var e Event
				if err := json.Unmarshal(line, &e); err != nil {
					return err
				}
				visit(&e)
			}
			return nil
		})
	}
	return errors.Join(decoders.Wait(), lines.Err())
}

// nextBatch reads about a megabyte of lines.
func nextBatch(lines *bufio.Scanner) [][]byte {
	var batch [][]byte
	for size := 0; size < 1<<20 && lines.Scan(); size += len(lines.Bytes()) {
		batch = append(batch, []byte(lines.Text()))
	}
	return batch
}
