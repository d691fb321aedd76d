package blocklog

import (
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/internal/disk"
)

// The constructor cannot fail with these options.
var encoder = sync.OnceValue(func() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(frameBytes), zstd.WithEncoderCRC(false)) // each record has a checksum
	return e
})

// compressor fills an empty file with what is written to it.
type compressor struct {
	file compressedFile
	// frames is how many the table has room for.
	frames int
	frameRoom
}

// newCompressor takes a bound on the plain size.
func newCompressor(empty disk.File, most int64) *compressor {
	frames := framesOf(most)
	return &compressor{file: compressedFile{File: empty, starts: []uint32{uint32(tableOverhead + 4*frames)}}, frames: frames}
}

func (w *compressor) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		more := p[n:min(len(p), n+frameBytes-len(w.plain))]
		if w.plain, n = append(w.plain, more...), n+len(more); len(w.plain) == frameBytes {
			err = w.endFrame()
		}
	}
	return n, err
}

func (w *compressor) endFrame() error {
	c := &w.file
	if len(c.starts) > w.frames {
		return io.ErrShortBuffer
	}
	start := c.starts[len(c.starts)-1]
	w.stored = encoder().EncodeAll(w.plain, w.stored[:0])
	c.starts, c.plainSize, w.plain = append(c.starts, start+uint32(len(w.stored))), c.plainSize+int64(len(w.plain)), w.plain[:0]
	_, err := c.WriteAt(w.stored, int64(start))
	return err
}

// close returns the file, which has yet to be flushed.
func (w *compressor) close() (*compressedFile, error) {
	if len(w.plain) > 0 {
		if err := w.endFrame(); err != nil {
			return nil, err
		}
	}
	c := w.file
	c.finish(c.starts, w.frames)
	return &c, c.writeTables()
}

// staysCompressed reports whether the survivors of some files are to be compressed. Plain, or packed with no
// dictionary, they could take more room than the files do.
func (l *Log) staysCompressed(inputs []*segment) bool {
	return (!l.packing.Load() || l.current.Load() == nil) &&
		slices.ContainsFunc(inputs, func(s *segment) bool { return s.compressed != nil }) &&
		!slices.ContainsFunc(inputs, func(s *segment) bool { return s.packed != nil })
}

// keptBound bounds the plain size of the kept file that replaces some others.
func keptBound(inputs []*segment) (bytes int64) {
	for _, s := range inputs {
		bytes += 2 * s.size.Load() // a record is larger than its position and its fence
	}
	return bytes
}

// isCompressedKept is true of a file that cannot be cut short, and of whose survivors only a try tells the size.
func (s *segment) isCompressedKept() bool { return s.kept && s.compressed != nil }
