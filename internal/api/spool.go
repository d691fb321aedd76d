package api

import (
	"bufio"
	"io"
	"os"

	"tallowreach.example/echomem/client"
)

// The answers to an import may take spoolSlack, and spoolRatio times the bytes of its request. The answer
// to a block is always within that ratio, so only lines that are far too short to be blocks use up the slack.
const (
	spoolSlack = 64 << 10
	spoolRatio = 2
	// diskShare is how many times over the answers must fit in the disk's free space.
	diskShare = 4
)

// A spool keeps an import's answers in a file until its request has ended.
type spool struct {
	file     *os.File
	buffer   *bufio.Writer
	diskFree func() uint64
	// read is the bytes of the request so far, and size those of the answers. The disk is next looked at once size reaches recheck.
	read, size, recheck uint64
	lines               uint64
	firstRefused        *client.ImportResult
}

func newSpool(folder string, diskFree func() uint64) (*spool, error) {
	file, err := os.CreateTemp(folder, "import-")
	if err != nil {
		return nil, err
	}
	s := &spool{file: file, buffer: bufio.NewWriterSize(file, chunkBytes), diskFree: diskFree, recheck: windowBytes}
	if err := os.Remove(file.Name()); err != nil { // at once, so that a crash leaves nothing behind
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *spool) close() { _ = s.file.Close() }

func (s *spool) Write(p []byte) (int, error) {
	s.size += uint64(len(p))
	return s.buffer.Write(p)
}

// add keeps an answer, or refuses the whole import if the answers have outgrown the request or the disk.
func (s *spool) add(answer client.ImportResult) error {
	if answer.Error != nil && s.firstRefused == nil {
		s.firstRefused = new(answer)
	}
	if first := s.firstRefused; first != nil && s.size > spoolSlack+spoolRatio*s.read {
		return invalid("request", "is not JSON Lines of blocks, so it was given up at line %d. The first bad line is %d: %s",
			answer.Line, first.Line, first.Error.Detail)
	}
	if s.size >= s.recheck {
		s.recheck += windowBytes
		if s.size > s.diskFree()/diskShare {
			return refuse(client.ProblemDiskFull,
				"this node's disk has no room for the answers past line %d; send the blocks in several smaller requests", answer.Line)
		}
	}
	s.lines++
	return writeLine(s, &answer)
}

// rewind returns the answers from the first on.
func (s *spool) rewind() (io.Reader, error) {
	if err := s.buffer.Flush(); err != nil {
		return nil, err
	}
	_, err := s.file.Seek(0, io.SeekStart)
	return bufio.NewReaderSize(s.file, chunkBytes), err
}
