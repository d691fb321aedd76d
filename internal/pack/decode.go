package pack

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
)

// A payload's code is its noise's size as a varint, its noise, and its text as one compressed block of zstd (RFC 8878)
// less the block's header. Before that text come the dictionary's, and then the payloads that the code leans on.
//
// The decoder reads only such blocks as the encoder writes: in the dictionary's tables, and with no copy that runs off its
// end. The library takes twice as long over them: see journal/design/a-decoder-for-one-claim.md.
const (
	// longestText is the most that one block holds.
	longestText = 128 << 10
	// Bytes are copied a stride at a time, so whatever they are copied from or to has that many more.
	stride = 32
)

// decoder is the memory that decoding one payload needs.
type decoder struct {
	steps    []step
	literals [longestText + stride]byte
	text     [mostShared + longestText + stride]byte
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// decode fills a payload, and reports whether the code, which may be anybody's, is of one of that size. It looks at up to
// 8 bytes of the code's capacity.
func (d *Dictionary) decode(payload, code []byte, earlier []claim.Block) bool {
	noiseSize, n := binary.Uvarint(code)
	if d == nil || n <= 0 || noiseSize > uint64(len(code)-n) {
		return false
	}
	r := decoders.Get().(*decoder)
	defer decoders.Put(r)
	text, ok := r.block(d, code[n+int(noiseSize):], earlier)
	return ok && mix(payload, text, code[n:n+int(noiseSize)], d.time)
}

// block returns the text of one, which is valid until the next.
func (r *decoder) block(d *Dictionary, block []byte, earlier []claim.Block) (text []byte, ok bool) {
	literals, rest := cutLiterals(block)
	start := 0
	for i := range earlier {
		start += copy(r.text[start:mostShared], earlier[i].Payload)
	}
	n, stream := cutSequences(rest)
	r.steps = slices.Grow(r.steps[:0], max(n, 0))[:max(n, 0)]
	end, used := start, 0
	if n > 0 {
		end, used = d.readSteps(r.steps, stream, start)
	}
	if n < 0 || end < 0 || used > literals.count || end+literals.count-used > start+longestText {
		return nil, false
	} else if !literals.read(r.literals[:literals.count], &d.huffmanTable) { // while what is to be copied comes into the cache
		return nil, false
	}
	r.carryOut(d.known, start)
	return r.text[start : end+copy(r.text[end:], r.literals[used:literals.count])], true
}

// bitsIn returns the length of a stream that is read backwards, from below its highest set bit. It is negative if there is none.
func bitsIn(stream []byte) int {
	if len(stream) == 0 || stream[len(stream)-1] == 0 {
		return -1
	}
	return 8*len(stream) - 1 - bits.LeadingZeros8(stream[len(stream)-1])
}

// bitsFrom returns at least 57 bits of a stream, from a place on.
func bitsFrom(stream []byte, at int) uint64 {
	return binary.LittleEndian.Uint64(stream[at>>3:at>>3+8:at>>3+8]) >> (at & 7)
}

// cutSequences returns how many a block's second section has, or -1 if it is malformed.
func cutSequences(b []byte) (n int, stream []byte) {
	switch {
	case string(b) == "\x00":
		return 0, nil
	case len(b) < 4:
	case b[0] < 128:
		n, b = int(b[0]), b[1:]
	case b[0] < 255:
		n, b = int(b[0]-128)<<8|int(b[1]), b[2:]
	default:
		n, b = int(binary.LittleEndian.Uint16(b[1:]))+0x7f00, b[3:]
	}
	if n == 0 || b[0] != repeatAllTables {
		return -1, nil
	}
	return n, b[1:]
}

// carryOut writes the text of steps that have been located.
func (r *decoder) carryOut(known []byte, at int) {
	end, literal := len(known), 0
	known = known[:end+stride]
	for _, s := range r.steps {
		copyStrides(r.text[:], at, r.literals[:], literal, int(s.literals))
		at, literal = at+int(s.literals), literal+int(s.literals)
		switch from, length := int(s.from), int(s.length); {
		case from < 0:
			copyStrides(r.text[:], at, known, end+from, length)
		case at-from >= min(length, stride):
			copyStrides(r.text[:], at, r.text[:], from, length)
		default:
			for i := range length {
				r.text[at+i] = r.text[from+i]
			}
		}
		at += int(s.length)
	}
}

// half is what the compiler moves in a register.
type half = [stride / 2]byte

// copyStrides copies at least so many bytes, and at least one stride.
func copyStrides(dst []byte, to int, src []byte, from, length int) {
	for end := to + length; ; from += stride {
		d, s := dst[to:to+stride:to+stride], src[from:from+stride:from+stride]
		*(*half)(d) = half(s)
		*(*half)(d[stride/2:]) = half(s[stride/2:])
		to += stride
		if to >= end {
			return
		}
	}
}
