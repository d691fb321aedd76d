package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"syscall"
)

// On disk a stripe is padded to a whole sector, and followed by a unit with its parity. So one bad sector never takes
// both. The last stripe of a column's last file is still growing, and its parity is in the manifest.
// Outside this file, offsets and sizes are those of the content alone.
const stripeOnDisk = stripeSize + parityWidth + sectorSize

// onDisk returns where a byte of a file's content lies.
func onDisk(offset int64) int64 { return offset/stripeSize*stripeOnDisk + offset%stripeSize }

// trailerSize returns how many bytes follow a stripe of a size.
func trailerSize(size int) int {
	if size == stripeSize {
		return stripeOnDisk - stripeSize
	}
	return sectorsIn(size)*sectorSize - size + paritySize(size) + sumSize
}

// trailer returns what follows the stripe of a size that starts at an offset.
func (f *file) trailer(p parity, start int64, size int) []byte {
	b := make([]byte, trailerSize(size))
	f.appendUnit(b[:sectorsIn(size)*sectorSize-size], p.bytes(), start)
	return b
}

// written describes a file's content.
type written struct {
	Size int64
	Sum  uint32
	// Parity is that of the last stripe, if that is neither full nor followed by it.
	Parity []byte
}

func (w *written) lastStripe() (start int64, size int) {
	return w.Size - w.Size%stripeSize, int(w.Size % stripeSize)
}

func (w *written) sizeOnDisk() int64 {
	if _, size := w.lastStripe(); size > 0 && len(w.Parity) == 0 {
		return onDisk(w.Size) + int64(trailerSize(size))
	}
	return onDisk(w.Size)
}

// appender adds to a file's content. Its first error sticks.
type appender struct {
	file *file
	written
	open parity
	err  error
}

// appender returns one that goes on from what is committed. The file must not be sealed.
func (f *file) appender() appender {
	w := f.written.Load()
	_, size := w.lastStripe()
	return appender{file: f, written: written{Size: w.Size, Sum: w.Sum}, open: parityIn(slices.Clone(w.Parity), size)}
}

func (a *appender) write(b []byte, at int64) {
	if a.err != nil {
		return
	}
	_, a.err = a.file.WriteAt(b, at)
	if errors.Is(a.err, syscall.EIO) && at == onDisk(a.file.size()) && a.file.endIsUnreadable() {
		if a.err = a.file.rewriteEnd(); a.err == nil {
			_, a.err = a.file.WriteAt(b, at)
		}
	}
}

// endIsUnreadable reports whether the committed content ends within a sector that the disk cannot give.
// The system must read a sector to write a part of it, so nothing can be appended there.
func (f *file) endIsUnreadable() bool {
	size := f.size()
	if size%sectorSize == 0 {
		return false
	}
	_, err := f.ReadAt(make([]byte, 1), onDisk(size-1))
	return errors.Is(err, syscall.EIO)
}

// rewriteEnd writes that sector whole, from the parity. It pads it with zeros, so only the appender may call it.
func (f *file) rewriteEnd() error {
	f.mending.Lock()
	defer f.mending.Unlock()
	w := f.written.Load()
	start, size := w.lastStripe()
	buf := make([]byte, sectorsIn(size)*sectorSize)
	stripe, _, err := f.readStripe(buf, w, start)
	if err != nil {
		return err
	}
	last := len(buf) - sectorSize
	if !parityIn(w.Parity, size).fits(stripe, last) {
		return fmt.Errorf("%w: the end of %s cannot be read", ErrCorrupt, f.path)
	}
	if _, err = f.WriteAt(buf[last:], onDisk(start)+int64(last)); errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: the end of %s can be neither read nor written", ErrCorrupt, f.path)
	}
	return err
}

func (a *appender) append(b []byte) {
	for len(b) > 0 {
		start, size := a.lastStripe()
		piece := b[:min(len(b), stripeSize-size)]
		a.write(piece, onDisk(a.Size))
		a.open.add(piece, size)
		if size+len(piece) == stripeSize {
			a.endStripe(start, stripeSize)
		}
		a.Size, a.Sum, b = a.Size+int64(len(piece)), crc32.Update(a.Sum, castagnoli, piece), b[len(piece):]
	}
}

func (a *appender) endStripe(start int64, size int) {
	a.write(a.file.trailer(a.open, start, size), onDisk(start)+int64(size))
	a.open = parity{a.open.xor[:0], a.open.sums[:0]}
}

// seal ends a file that will grow no more.
func (a *appender) seal() {
	if start, size := a.lastStripe(); size > 0 {
		a.endStripe(start, size)
	}
}

// sync makes the content durable, and describes it.
func (a *appender) sync() (*written, error) {
	if a.err == nil {
		a.err = a.file.Sync()
	}
	return &written{a.Size, a.Sum, a.open.bytes()}, a.err
}

// readFull fills p with unverified content that the manifest says is there.
func (f *file) readFull(p []byte, offset int64) error {
	for len(p) > 0 {
		n := min(int64(len(p)), stripeSize-offset%stripeSize)
		if err := f.readRaw(p[:n], onDisk(offset)); err != nil {
			return err
		}
		p, offset = p[n:], offset+n
	}
	return nil
}

func (f *file) readRaw(p []byte, at int64) error {
	err := readSectors(f, p, at)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s ends before %d", ErrCorrupt, f.path, at+int64(len(p)))
	}
	return err
}

// unreadable stands for each byte of a sector that the disk cannot give, so that its checksums fail as for any other damage.
// A file system with checksums of its own reports a flipped bit so.
const unreadable = 0xa5

func readSectors(r io.ReaderAt, p []byte, at int64) error {
	n, err := r.ReadAt(p, at)
	if n == len(p) {
		return nil
	} else if !errors.Is(err, syscall.EIO) {
		return err
	}
	for len(p) > 0 {
		sector := p[:min(int64(len(p)), sectorSize-at%sectorSize)]
		if n, err := r.ReadAt(sector, at); errors.Is(err, syscall.EIO) {
			copy(sector, bytes.Repeat([]byte{unreadable}, len(sector)))
		} else if n < len(sector) {
			return err
		}
		p, at = p[len(sector):], at+int64(len(sector))
	}
	return nil
}

// mend is readFull for bytes that have failed their checksum. What it gives is unverified too.
func (f *file) mend(p []byte, offset int64) error {
	f.mending.Lock()
	defer f.mending.Unlock()
	w := f.written.Load()
	buf := make([]byte, min(w.Size, stripeSize))
	for len(p) > 0 && offset < w.Size {
		stripe, _, err := f.readStripe(buf, w, offset-offset%stripeSize)
		if err != nil {
			return err
		}
		n := copy(p, stripe[offset%stripeSize:])
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// readStripe reads the stripe at an offset, and any trailer. It mends what the parity can, also on the disk.
func (f *file) readStripe(buf []byte, w *written, start int64) (stripe, trailer []byte, err error) {
	size, stored := int(min(w.Size-start, stripeSize)), w.Parity
	stripe = buf[:size]
	if err := f.readFull(stripe, start); err != nil {
		return nil, nil, err
	}
	if size == stripeSize || len(stored) == 0 {
		trailer = make([]byte, trailerSize(size))
		if err := f.readRaw(trailer, onDisk(start)+int64(size)); err != nil {
			return nil, nil, err
		}
		stored = trailer[sectorsIn(size)*sectorSize-size:][:paritySize(size)+sumSize]
		if !f.isSound(stored, start) {
			return stripe, trailer, nil
		}
	}
	mended, _ := parityIn(stored, size).restore(stripe)
	for _, at := range mended {
		f.writeBack(sectorAt(stripe, at), onDisk(start)+int64(at))
	}
	return stripe, trailer, nil
}

// writeBack needs no success and no flush: what does not last is mended again. A flush here could also take an error that is due to a commit.
func (f *file) writeBack(b []byte, at int64) {
	_, _ = f.WriteAt(b, at)
	f.mends.tell(fmt.Sprintf("%s was damaged at %d, which its parity restores", f.path, at))
}

// check reads all of a file, and mends it.
func (f *file) check(ctx context.Context) error {
	w, sum, trailers := f.written.Load(), uint32(0), map[int64][]byte{}
	buf := make([]byte, min(w.Size, stripeSize))
	for start := int64(0); start < w.Size; start += stripeSize {
		stripe, trailer, err := f.readStripe(buf, w, start)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		sum = crc32.Update(sum, castagnoli, stripe)
		if right := f.trailer(parityOf(stripe), start, len(stripe)); trailer != nil && !bytes.Equal(trailer, right) {
			trailers[onDisk(start)+int64(len(stripe))] = right
		}
	}
	// Only the checksum of the whole shows that the trailers were wrong, and not the content.
	if sum != w.Sum {
		return fmt.Errorf("%w: bad checksum of %s", ErrCorrupt, f.path)
	}
	for at, trailer := range trailers {
		f.writeBack(trailer, at)
	}
	return nil
}

// mends passes on news of damage that has been mended.
type mends struct {
	mu     sync.Mutex
	report func(problem string)
	told   []string // the latest, since a disk that takes no writes has the same damage at each read
}

func (m *mends) tell(problem string) {
	const remembered = 100
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.Contains(m.told, problem) {
		return
	}
	m.told = append(m.told[max(0, len(m.told)-remembered):], problem)
	if m.report != nil {
		m.report(problem)
	}
}

// OnMend has report called for the damage that has been mended since Open, and for any more, on any goroutine.
func (db *DB) OnMend(report func(problem string)) {
	m := &db.mends
	m.mu.Lock()
	defer m.mu.Unlock()
	m.report = report
	for _, problem := range m.told {
		report(problem)
	}
}
