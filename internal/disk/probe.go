package disk

import (
	"os"
	"sync/atomic"
	"time"
)

// Probe is a file with no name, by which the time that a real disk takes to flush can be measured.
// It reports no error: a disk that fails is for those who keep something on it to find.
type Probe struct {
	dir  string
	file *osFile
}

// NewProbe returns a Probe of the disk that dir is on. It touches nothing yet.
func NewProbe(dir string) *Probe { return &Probe{dir: dir} }

// Write writes a byte and, with flush, waits until that is durable.
func (p *Probe) Write(flush bool) {
	if p.file == nil {
		file, err := os.CreateTemp(p.dir, "probe-")
		if err != nil {
			return
		}
		_ = os.Remove(file.Name())
		p.file = newOSFile(file)
	}
	if _, err := p.file.WriteAt([]byte{1}, 0); err == nil && flush {
		_ = p.file.Sync()
	}
}

// Close frees the file.
func (p *Probe) Close() {
	if p.file != nil {
		_ = p.file.Close()
	}
}

// longest is the time of the longest of some calls.
type longest struct{ atomic.Int64 }

func (l *longest) note(began time.Time) {
	if took := int64(time.Since(began)) + 1; took > l.Load() {
		l.Store(took) // of two at once, either will do
	}
}

var writes, flushes longest

// Longest returns the times of the longest write and the longest flush that this process has finished on the real file
// system since the last call. Each is 0 if there was none.
func Longest() (write, flush time.Duration) {
	return time.Duration(writes.Swap(0)), time.Duration(flushes.Swap(0))
}

func (f *osFile) WriteAt(p []byte, offset int64) (int, error) {
	defer writes.note(time.Now())
	n, err := f.File.WriteAt(p, offset)
	f.writeBehind(offset, int64(n))
	return n, err
}

func (f *osFile) Sync() error {
	defer flushes.note(time.Now())
	f.unwritten.Store(0)
	return f.flush()
}
