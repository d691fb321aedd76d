package index

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// A block is a sequence of entries in rising order of key:
//
//	byte    4 × the key's bytes that it does not share with the previous one, + 2 if its length follows, + 1 if the value's does
//	varint  those bytes, if the first says longSuffix
//	varint  key length    } each only where it differs from the previous entry's;
//	varint  value length  } before the first entry both are 0
//	bytes   the rest of the key, then the value
//
// Most tables have fixed lengths, so that an entry costs one byte beyond what is
// new in it. The shared prefix is always the longest one; seek relies on that.
//
// In a Numbered table, the number that starts a later value is stored as how far it is from the first value's plus the entry's place.
const longSuffix = 63

var errBadBlock = fmt.Errorf("%w: malformed block", ErrCorrupt)

// blockWriter builds a block. The zero value is empty.
type blockWriter struct {
	buf      []byte
	entries  int
	key      []byte // the last one added
	valueLen int

	expected uint64 // the number of the next value
	value    []byte
}

func (w *blockWriter) addNumbered(key, value []byte) {
	n, size := binary.Uvarint(value)
	if w.entries == 0 {
		w.expected = n
	} else {
		w.value = append(binary.AppendVarint(w.value[:0], int64(n-w.expected)), value[size:]...)
		value = w.value
	}
	w.expected++
	w.add(key, value)
}

func (w *blockWriter) add(key, value []byte) {
	shared := commonPrefix(w.key, key)
	header, suffix := len(w.buf), len(key)-shared
	w.buf = append(w.buf, byte(min(suffix, longSuffix))<<2)
	if suffix >= longSuffix {
		w.buf = binary.AppendUvarint(w.buf, uint64(suffix))
	}
	if len(key) != len(w.key) {
		w.buf = binary.AppendUvarint(w.buf, uint64(len(key)))
		w.buf[header] |= 2
	}
	if len(value) != w.valueLen {
		w.buf = binary.AppendUvarint(w.buf, uint64(len(value)))
		w.buf[header] |= 1
	}
	w.buf = append(append(w.buf, key[shared:]...), value...)
	w.key, w.valueLen = append(w.key[:shared], key[shared:]...), len(value)
	w.entries++
}

func (w *blockWriter) reset() { *w = blockWriter{buf: w.buf[:0], key: w.key[:0], value: w.value} }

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

	entries int    // so far
	first   uint64 // the number that starts the first value
}

// appendNumbered appends the value of an entry that addNumbered has written.
func (r *blockReader) appendNumbered(b []byte) []byte {
	if r.entries == 1 {
		return append(b, r.value()...)
	}
	off, size := binary.Varint(r.value())
	return append(binary.AppendUvarint(b, r.first+uint64(r.entries-1)+uint64(off)), r.value()[max(size, 0):]...)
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
	suffix := header >> 2
	r.end++
	if suffix == longSuffix {
		suffix = r.varint()
	}
	if header&2 != 0 {
		r.keyLen = r.varint()
	}
	if header&1 != 0 {
		r.valueLen = r.varint()
	}
	r.shared, r.suffixAt = r.keyLen-suffix, r.end
	r.end += suffix + r.valueLen
	if uint(r.shared) > uint(previousLen) || r.end > len(r.block) {
		r.malformed = true
	} else if r.entries == 0 {
		r.first, _ = binary.Uvarint(r.value())
	}
	r.entries++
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
	for ; r.step(); r.skipBelow(matched, key[matched]) {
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

// skipBelow passes the entries that their first new byte shows to be below a key. That has so many
// bytes in common with the present entry, and then one that is greater. Only step may follow.
func (r *blockReader) skipBelow(matched int, next byte) {
	const longestHeader = 4 // whose varints are a byte each
	block, end, entries, keyLen, valueLen := r.block, r.end, r.entries, r.keyLen, r.valueLen
	for ; end+longestHeader < len(block); entries++ {
		header, at := int(block[end]), end+1
		suffix, ownKeyLen, ownValueLen := header>>2, keyLen, valueLen
		if header&3 != 0 || suffix == longSuffix {
			if suffix == longSuffix {
				suffix, at = int(block[at]), at+1
			}
			// Masks choose here, since branches would be mispredicted.
			ownKeyLen, at = keyLen^(keyLen^int(block[at]))&-(header>>1&1), at+header>>1&1
			ownValueLen, at = valueLen^(valueLen^int(block[at]))&-(header&1), at+header&1
			if suffix|ownKeyLen|ownValueLen >= 0x80 {
				break
			}
		}
		shared, after := ownKeyLen-suffix, at+suffix+ownValueLen
		if shared < matched || shared > keyLen || shared == matched && block[at] >= next || after > len(block) {
			break
		}
		end, keyLen, valueLen = after, ownKeyLen, ownValueLen
	}
	r.end, r.entries, r.keyLen, r.valueLen = end, entries, keyLen, valueLen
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
