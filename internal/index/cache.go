package index

import "sync"

const (
	cacheBits = 10
	// slotSize holds a page, or a block that ends in an entry of ordinary size.
	slotSize = 2304
)

// cache keeps verified units for Get and ReadAt. It is small because the
// kernel's page cache, which is not private memory, stands behind it. Each unit
// has one possible slot, and nobody holds a slot while reading the disk.
type cache [1 << cacheBits]struct {
	sync.Mutex
	file    *file // nil while the slot is empty
	offset  int64
	buf     *[slotSize]byte
	content []byte
}

var slotBuffers = sync.Pool{New: func() any { return new([slotSize]byte) }}

// with calls use with a unit's content, which is valid during the call. use must
// not call the cache. If mapped, it tries a map of the file first.
func (c *cache) with(f *file, e extent, mapped bool, use func(content []byte) error) error {
	if mapped {
		if content := f.mappedContent(e); content != nil {
			return use(content)
		}
	}
	if e.Size > slotSize {
		var content []byte
		var err error
		if e.Size <= bufferSize {
			buf := bulkBuffers.Get().(*[bufferSize]byte)
			defer bulkBuffers.Put(buf)
			content, err = f.readUnit(buf[:e.Size], e.Offset)
		} else {
			content, err = f.load(e)
		}
		if err != nil {
			return err
		}
		return use(content)
	}
	slot := &c[f.place(e.Offset)>>(64-cacheBits)]
	slot.Lock()
	if slot.file != f || slot.offset != e.Offset {
		slot.Unlock()
		buf := slotBuffers.Get().(*[slotSize]byte)
		content, err := f.readUnit(buf[:e.Size], e.Offset)
		if err != nil {
			return err
		}
		slot.Lock()
		if slot.buf != nil {
			slotBuffers.Put(slot.buf)
		}
		slot.file, slot.offset, slot.buf, slot.content = f, e.Offset, buf, content
	}
	defer slot.Unlock()
	return use(slot.content)
}
