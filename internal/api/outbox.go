package api

import (
	"bytes"
	"io"
	"sync"

	"tallowreach.example/echomem/internal/api/limit"
)

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

func recycle(b *bytes.Buffer) {
	if b.Cap() <= chunkBytes {
		b.Reset()
		buffers.Put(b)
	}
}

// An outbox holds encoded text until its caller has taken it. Whatever admitted the call pays
// for the first chunk, and the share for each later one before that is made.
type outbox struct {
	limit.Share
	first *bytes.Buffer
	rest  [][]byte
	bytes int
}

// spare returns room to append text in, which is then given to Write.
func (o *outbox) spare() []byte {
	if o.first == nil {
		o.first = buffers.Get().(*bytes.Buffer)
	}
	return o.first.AvailableBuffer()
}

// Write refuses if the share's budget has no room. An outbox with no budget takes anything.
func (o *outbox) Write(p []byte) (int, error) {
	if o.first == nil {
		o.spare()
	}
	n, _ := o.first.Write(p[:min(len(p), chunkBytes-o.first.Len())])
	for n < len(p) {
		if len(o.rest) == 0 || len(o.rest[len(o.rest)-1]) == chunkBytes {
			if err := o.payFor(int(o.cost()) + chunkBytes); err != nil {
				return 0, err
			}
			o.rest = append(o.rest, chunks.Get().(*[chunkBytes]byte)[:0])
		}
		last := &o.rest[len(o.rest)-1]
		part := p[n:min(len(p), n+chunkBytes-len(*last))]
		*last, n = append(*last, part...), n+len(part)
	}
	o.bytes += n
	return n, nil
}

// payFor pays for so many bytes in all, but no more than an agent may have, so one that is alone always fits.
func (o *outbox) payFor(bytes int) error {
	if o.Budget == nil {
		return nil
	}
	return o.Grow(min(int64(bytes), o.Budget.Most))
}

func (o *outbox) cost() int64 { return int64(len(o.rest)) * chunkBytes }

// sendTo writes the text and empties the outbox. Of a share that was awaited, it keeps meanwhile only what the text takes.
func (o *outbox) sendTo(w io.Writer) (err error) {
	defer o.empty()
	o.Shrink(o.cost())
	if o.bytes > 0 {
		_, err = w.Write(o.first.Bytes())
	}
	for i := 0; i < len(o.rest) && err == nil; i++ {
		_, err = w.Write(o.rest[i])
	}
	return err
}

func (o *outbox) empty() {
	o.Release()
	if o.first != nil {
		recycle(o.first)
	}
	for _, chunk := range o.rest {
		chunks.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
	}
	o.first, o.rest, o.bytes = nil, nil, 0
}
