package index

import (
	"slices"
	"sync"
)

// runCursor is a cursor over a run. Its first block comes through the cache, since
// short scans often follow one another. Then it goes round the cache, so that a
// long scan evicts nothing, and reads twice as many blocks each time.
type runCursor struct {
	cache   *cache
	run     *run
	from    []byte
	started bool
	mapped  bool // the first block is read as in Snapshot.Mapped

	part, block int // the next block to open
	list        *blockList
	buf, unread []byte // unread is the end of buf, and starts with that block
	ahead       int    // blocks to read next time

	reader     blockReader
	key, value []byte
}

// runCursors recycles cursors for the sake of their buffers.
var runCursors = sync.Pool{New: func() any { return new(runCursor) }}

// seek returns a cursor that starts at the first key not below from. Close it
// after use.
func (r *run) seek(cache *cache, from []byte) *runCursor {
	c := runCursors.Get().(*runCursor)
	c.cache, c.run, c.from, c.ahead = cache, r, from, 2
	return c
}

func (c *runCursor) close() {
	*c = runCursor{buf: c.buf, key: c.key, value: c.value}
	runCursors.Put(c)
}

func (c *runCursor) floor() []byte { return c.run.bounds.key(0) }

func (c *runCursor) next() (key, value []byte, ok bool, err error) {
	if !c.started {
		if ok, err = c.start(); err != nil {
			return nil, nil, false, err
		}
	}
	for !ok && !c.reader.step() {
		if more, err := c.openBlock(); !more {
			return nil, nil, false, err
		}
	}
	c.key = append(c.key[:c.reader.shared], c.reader.suffix()...)
	if c.run.Numbered {
		c.value = c.reader.appendNumbered(c.value[:0])
		return c.key, c.value, true, nil
	}
	return c.key, c.reader.value(), true, nil
}

// start opens the block in which from belongs, and reports whether it found the
// first entry there.
func (c *runCursor) start() (found bool, err error) {
	head := headOf(c.from)
	c.started, c.part = true, c.run.bounds.floor(c.from, head)
	p := &c.run.parts[c.part]
	if c.list, err = c.run.blocksOf(p); err != nil {
		return false, err
	}
	first := c.list.floor(c.from, head)
	err = c.cache.with(c.run.file, c.list.span(p, first, first+1), c.mapped, func(block []byte) error {
		c.reader = blockReader{block: block}
		found, _ = c.reader.seek(c.from)
		c.buf = c.reader.moveTo(c.buf)
		return c.reader.err()
	})
	c.block, c.key = first+1, append(c.key[:0], c.from...)
	return found, err
}

// openBlock points the reader at the next block, if there is one.
func (c *runCursor) openBlock() (more bool, err error) {
	if err := c.reader.err(); err != nil {
		return false, err
	}
	if c.block == len(c.list.heads) {
		if c.part+1 == len(c.run.parts) {
			return false, nil
		}
		c.part, c.block = c.part+1, 0
		if c.list, err = c.run.blocksOf(&c.run.parts[c.part]); err != nil {
			return false, err
		}
	}
	p := &c.run.parts[c.part]
	if len(c.unread) == 0 {
		if err := c.readAhead(p); err != nil {
			return false, err
		}
	}
	at := c.list.span(p, c.block, c.block+1)
	block, err := c.run.file.verify(c.unread[:at.Size], at.Offset)
	c.reader, c.unread = blockReader{block: block}, c.unread[at.Size:]
	c.block++
	return err == nil, err
}

func (c *runCursor) readAhead(p *part) error {
	span := c.list.span(p, c.block, min(c.block+c.ahead, len(c.list.heads)))
	if span.Size < bufferSize/4 {
		c.ahead = min(2*c.ahead, len(c.list.heads))
	}
	c.buf = slices.Grow(c.buf[:0], int(span.Size))[:span.Size]
	c.unread = c.buf
	return c.run.file.readFull(c.buf, span.Offset)
}
