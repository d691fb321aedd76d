package index

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// A block is a sequence of entries in rising order of key:
//
//	varint  2 × bytes shared with the previous key, + 1 if the lengths follow
//	varint  key length    } only where either differs from the previous entry's;
//	varint  value length  } before the first entry both are 0
//	bytes   the rest of the key, then the value
//
// Most tables have fixed lengths, so that an entry costs one byte beyond what is
// new in it. The shared prefix is always the longest one; seek relies on that.

var errBadBlock = fmt.Errorf("%w: malformed block", ErrCorrupt)

// blockWriter builds a block. The zero value is empty.
type blockWriter struct {
	buf      []byte
	entries  int
	key      []byte // the last one added
	valueLen int
}

func (w *blockWriter) add(key, value []byte) {
	shared := commonPrefix(w.key, key)
	if len(key) == len(w.key) && len(value) == w.valueLen {
		w.buf = binary.AppendUvarint(w.buf, uint64(shared)<<1)
	} else {
		w.buf = binary.AppendUvarint(w.buf, uint64(shared)<<1|1)
		w.buf = binary.AppendUvarint(w.buf, uint64(len(key)))
		w.buf = binary.AppendUvarint(w.buf, uint64(len(value)))
	}
	w.buf = append(append(w.buf, key[shared:]...), value...)
	w.key, w.valueLen = append(w.key[:shared], key[shared:]...), len(value)
	w.entries++
}

func (w *blockWriter) reset() { *w = blockWriter{buf: w.buf[:0], key: w.key[:0]} }

func commonPrefix(a, b []byte) int {
	n, limit := 0, min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if diff := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); diff != 0 {
			return n + bits.TrailingZeros64(diff)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// blockReader steps through a block. It keeps offsets in place of slices, which
// spares the loop the collector's write barriers.
type blockReader struct {
	block []byte
	// The current entry: its key's first shared bytes are the previous key's,
	// the rest starts at suffixAt, and its value ends at end.
	shared, keyLen, valueLen int
	suffixAt, end            int
	malformed                bool
}

func (r *blockReader) suffix() []byte { return r.block[r.suffixAt : r.end-r.valueLen] }
func (r *blockReader) value() []byte  { return r.block[r.end-r.valueLen : r.end : r.end] }

// moveTo copies the rest of the block into buf, and carries on there.
func (r *blockReader) moveTo(buf []byte) []byte {
	done := min(r.suffixAt, len(r.block))
	r.block, r.suffixAt, r.end = append(buf[:0], r.block[done:]...), 0, r.end-done
	return r.block
}

func (r *blockReader) err() error {
	if r.malformed {
		return errBadBlock
	}
	return nil
}

// step moves to the next entry. It returns false at the end or on an error.
func (r *blockReader) step() bool {
	if r.end >= len(r.block) {
		return false
	}
	previousLen := r.keyLen
	header := int(r.block[r.end])
	if header&0x81 == 0 {
		r.end++
	} else if header = r.varint(); header&1 != 0 {
		r.keyLen, r.valueLen = r.varint(), r.varint()
	}
	r.shared, r.suffixAt = header>>1, r.end
	r.end += r.keyLen - r.shared + r.valueLen
	if r.shared > min(previousLen, r.keyLen) || r.end > len(r.block) {
		r.malformed = true
	}
	return !r.malformed
}

func (r *blockReader) varint() int {
	v, n := binary.Uvarint(r.block[r.end:])
	if n <= 0 || v >= 1<<31 {
		r.malformed = true
		return 0
	}
	r.end += n
	return int(v)
}

// seek steps from the block's start to the first entry that is not below key,
// without assembling the keys on the way. That entry's key is key[:r.shared]
// followed by r.suffix().
func (r *blockReader) seek(key []byte) (found, equal bool) {
	matched := 0 // the common prefix of key and the last entry, which is below it
	for r.step() {
		if r.shared > matched {
			continue
		}
		if r.shared < matched {
			return true, false
		}
		suffix := r.suffix()
		n := commonPrefix(suffix, key[matched:])
		if matched += n; matched == len(key) {
			return true, n == len(suffix)
		}
		if n < len(suffix) && suffix[n] > key[matched] {
			return true, false
		}
	}
	return false, false
}

// eachEntry calls fn with every entry of a block.
func eachEntry(block []byte, fn func(key, value []byte) error) error {
	var key []byte
	r := blockReader{block: block}
	for r.step() {
		key = append(key[:r.shared], r.suffix()...)
		if err := fn(key, r.value()); err != nil {
			return err
		}
	}
	return r.err()
}
