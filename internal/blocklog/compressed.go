package blocklog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/internal/disk"
)

// Older releases made compressed files, and what a drop leaves of one is compressed too until the log has a dictionary.
// Each stands for a segment or a kept file, whose name it has with compressedSuffix. Numbers are little-endian.
//
//	table | frames | table
//	table: its length u32 | header, as a segment's | plain size u64 | each frame's length u32 | CRC-32C of all that | its length u32
//
// Each frame is frameBytes of the plain file, as a zstd frame. The last may have more than the plain size takes in, and
// empty ones may follow it. The table is there twice, so that damage costs only the frames that it touches.
const (
	compressedSuffix = ".zst"
	frameBytes       = 64 << 10
	tableOverhead    = 4 + segmentHeaderSize + 8 + 4 + 4
)

// The constructor cannot fail with these options.
var (
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*frameBytes))
		return d
	})
	frameRooms = sync.Pool{New: func() any { return new(frameRoom) }}
)

type frameRoom struct{ stored, plain []byte }

// compressedFile reads as the plain file that it stands for. A frame that cannot be decoded reads as zeros, which no record's checksum passes.
type compressedFile struct {
	disk.File
	plainSize, storedSize int64
	// starts has the offset of each frame, and then that of the second table.
	starts []uint32
}

// openCompressed reports whether both tables are sound. With neither, the file reads as empty.
func openCompressed(file disk.File) (c *compressedFile, sound bool, err error) {
	c = &compressedFile{File: file}
	if c.storedSize, err = file.Size(); err != nil {
		return nil, false, err
	}
	first, firstErr := c.readTable(0, func(int64) int64 { return 0 })
	second, secondErr := c.readTable(c.storedSize-4, func(length int64) int64 { return c.storedSize - length })
	table := first
	if table == nil {
		table = second
	}
	if table == nil {
		return c, false, errors.Join(firstErr, secondErr)
	}
	c.plainSize, c.starts = int64(binary.LittleEndian.Uint64(table[4+segmentHeaderSize:])), []uint32{uint32(len(table))}
	for lengths := table[tableOverhead-8 : len(table)-8]; len(lengths) > 0; lengths = lengths[4:] {
		c.starts = append(c.starts, c.starts[len(c.starts)-1]+binary.LittleEndian.Uint32(lengths))
	}
	return c, bytes.Equal(first, second), checkVersion(table[4:], version)
}

// readTable returns the table whose length is at an offset, or nil if that is damaged.
func (c *compressedFile) readTable(lengthAt int64, start func(length int64) int64) ([]byte, error) {
	var b [4]byte
	if c.storedSize < int64(tableOverhead) {
		return nil, nil
	} else if _, err := c.File.ReadAt(b[:], lengthAt); err != nil {
		return nil, err
	}
	length := int64(binary.LittleEndian.Uint32(b[:]))
	if length < int64(tableOverhead) || length > c.storedSize {
		return nil, nil
	}
	table := make([]byte, length)
	if _, err := c.File.ReadAt(table, start(length)); err != nil {
		return nil, err
	}
	if crc32.Checksum(table[:length-8], castagnoli) != binary.LittleEndian.Uint32(table[length-8:]) {
		return nil, nil
	}
	return table, nil
}

// writeTables puts both tables in place. One is flushed before the other is touched, so a crash leaves one.
func (c *compressedFile) writeTables() error {
	length := uint32(tableOverhead + 4*max(len(c.starts)-1, 0))
	table := append(binary.LittleEndian.AppendUint32(nil, length), segmentHeader()...)
	table = binary.LittleEndian.AppendUint64(table, uint64(c.plainSize))
	end := length
	for i := 1; i < len(c.starts); i++ {
		table, end = binary.LittleEndian.AppendUint32(table, c.starts[i]-c.starts[i-1]), c.starts[i]
	}
	table = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(table, crc32.Checksum(table, castagnoli)), length)
	_, err := c.WriteAt(table, 0)
	if err == nil {
		err = c.Sync()
	}
	if err != nil {
		return err
	}
	_, err = c.WriteAt(table, int64(end))
	return errors.Join(err, c.Truncate(int64(end+length)))
}

// shortened returns the file as it will be with only so many plain bytes, once writeTables has been called on that.
func (c *compressedFile) shortened(plainSize int64) *compressedFile {
	short := &compressedFile{File: c.File, plainSize: plainSize}
	short.finish(slices.Clone(c.starts[:framesOf(plainSize)+1]), len(c.starts)-1)
	return short
}

// finish takes the starts of the frames that hold anything, and their end. The table has room for so many.
func (c *compressedFile) finish(starts []uint32, frames int) {
	end := starts[len(starts)-1]
	c.starts, c.storedSize = append(starts, slices.Repeat([]uint32{end}, frames+1-len(starts))...), int64(end+starts[0])
}

func framesOf(plainSize int64) int { return int((plainSize + frameBytes - 1) / frameBytes) }

// Size returns that of the plain file.
func (c *compressedFile) Size() (int64, error) { return c.plainSize, nil }

// ReadAt reads the plain file.
func (c *compressedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	room := frameRooms.Get().(*frameRoom)
	defer frameRooms.Put(room)
	for n < len(p) {
		at := offset + int64(n)
		if at >= c.plainSize {
			return n, io.EOF
		}
		if err := c.readFrame(room, at/frameBytes); err != nil {
			return n, err
		}
		n += copy(p[n:], room.plain[at%frameBytes:])
	}
	return n, nil
}

func (c *compressedFile) readFrame(room *frameRoom, i int64) error {
	room.stored = append(room.stored[:0], make([]byte, c.starts[i+1]-c.starts[i])...)
	if _, err := c.File.ReadAt(room.stored, int64(c.starts[i])); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	size := int(min(frameBytes, c.plainSize-i*frameBytes))
	plain, err := decoder().DecodeAll(room.stored, room.plain[:0])
	room.plain = plain
	if err != nil || len(plain) < size {
		room.plain = append(plain[:0], make([]byte, size)...)
	}
	room.plain = room.plain[:size]
	return nil
}
