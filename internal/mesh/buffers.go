package mesh

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// Buffers come in powers of two from 1<<leastBufferBits bytes. Up to 1<<keptBufferBits, keptBuffers of each size outlive
// a collection: a wave needs the same few each time, and fresh memory costs more than all else that is done with it.
const (
	leastBufferBits, keptBufferBits, mostBufferBits = 12, 20, 23
	keptBuffers                                     = 2
)

// buffers holds frames, in either direction. No link keeps one while it waits.
var buffers [mostBufferBits + 1]struct {
	mu    sync.Mutex
	kept  []*[]byte
	spare sync.Pool
}

// borrow returns an empty buffer with room for size bytes.
func borrow(size int) *[]byte {
	class := max(leastBufferBits, bits.Len(uint(max(size, 1)-1)))
	if class > mostBufferBits {
		return new(make([]byte, 0, size))
	}
	b := &buffers[class]
	b.mu.Lock()
	defer b.mu.Unlock()
	if last := len(b.kept) - 1; last >= 0 {
		buffer := b.kept[last]
		b.kept = b.kept[:last]
		return buffer
	}
	if buffer, ok := b.spare.Get().(*[]byte); ok {
		return buffer
	}
	return new(make([]byte, 0, 1<<class))
}

func recycle(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	class := min(mostBufferBits, bits.Len(uint(cap(*buffer)))-1)
	b := &buffers[class]
	b.mu.Lock()
	defer b.mu.Unlock()
	if class <= keptBufferBits && len(b.kept) < keptBuffers {
		b.kept = append(b.kept, buffer)
	} else {
		b.spare.Put(buffer)
	}
}

// shared is a buffer that is recycled once its first user, and all who keep it, have released it.
type shared struct {
	buffer  *[]byte
	keepers atomic.Int32
}

func share(buffer *[]byte) *shared { return &shared{buffer: buffer} }

func (s *shared) keep() (release func()) {
	s.keepers.Add(1)
	return s.release
}

func (s *shared) release() {
	if s.keepers.Add(-1) < 0 {
		recycle(s.buffer)
	}
}
