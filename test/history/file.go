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

// Recorder writes a history. It is safe for concurrent use.
type Recorder struct {
	mu   sync.Mutex
	file *os.File
	zip  *gzip.Writer
	err  error
}

// Create starts a history at path.
func Create(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &Recorder{file: file}
	r.zip, _ = gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	_, r.err = fmt.Fprintln(r.zip, format)
	return r, nil
}

// Record adds an event. Close reports any failure to write it.
func (r *Recorder) Record(e Event) {
	line, err := json.Marshal(e.abridged())
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.zip.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Close completes the history.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.zip.Close(), r.file.Close())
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
	if lines.Scan(); lines.Text() != format {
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
