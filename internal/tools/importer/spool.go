package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// A Spool reads a pipe whose turn has yet to come into a temporary file, and notes when each part came. Open dates its items by that.
type Spool struct {
	began time.Time
	file  *os.File // each part, after its partHead

	mu      sync.Mutex
	grown   sync.Cond
	written int64
	ended   error

	// The rest is the reader's.
	offset, left int64 // where it is in the file, and how much of the present part it has yet to read
	came         time.Time
}

type partHead struct {
	After time.Duration // since began
	Size  int64
}

var partHeadSize = binary.Size(partHead{})

// NewSpool opens a pipe, which may wait for its writer, and reads it in the background.
func NewSpool(open func() (io.ReadCloser, error)) *Spool {
	s := &Spool{began: time.Now()}
	s.grown.L = &s.mu
	var err error
	if s.file, err = os.CreateTemp("", "echomem-import-"); err == nil {
		err = os.Remove(s.file.Name())
	}
	s.ended = spoolError(err)
	if err == nil {
		go func() { s.grow(0, s.fill(open)) }()
	}
	return s
}

func spoolError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("keeping it in a temporary file until its turn: %w", err)
}

func (s *Spool) fill(open func() (io.ReadCloser, error)) error {
	pipe, err := open()
	if err != nil {
		return err
	}
	defer func() { _ = pipe.Close() }()
	for part := make([]byte, partHeadSize+64<<10); err == nil; {
		var n int
		if n, err = pipe.Read(part[partHeadSize:]); n > 0 {
			_, _ = binary.Encode(part, binary.NativeEndian, partHead{time.Since(s.began), int64(n)}) // it has the room
			if _, err := s.file.Write(part[:partHeadSize+n]); err != nil {
				return spoolError(err)
			}
			s.grow(partHeadSize+n, nil)
		}
	}
	return err
}

func (s *Spool) grow(by int, ended error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written, s.ended = s.written+int64(by), ended
	s.grown.Broadcast()
}

// Read returns bytes that came together.
func (s *Spool) Read(p []byte) (int, error) {
	if s.left == 0 {
		if err := s.nextPart(); err != nil {
			return 0, err
		}
	}
	n, err := s.file.ReadAt(p[:min(int64(len(p)), s.left)], s.offset)
	s.offset, s.left = s.offset+int64(n), s.left-int64(n)
	return n, spoolError(err)
}

func (s *Spool) nextPart() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.offset == s.written && s.ended == nil {
		s.grown.Wait()
	}
	if s.offset == s.written {
		return s.ended
	}
	var head partHead
	err := binary.Read(io.NewSectionReader(s.file, s.offset, int64(partHeadSize)), binary.NativeEndian, &head)
	s.offset, s.left, s.came = s.offset+int64(partHeadSize), head.Size, s.began.Add(head.After)
	return spoolError(err)
}

// Close frees the file. The pipe is closed when it next gives anything.
func (s *Spool) Close() error {
	if err := s.file.Close(); !errors.Is(err, os.ErrInvalid) { // there may be none
		return err
	}
	return nil
}
