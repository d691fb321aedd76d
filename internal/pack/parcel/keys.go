package parcel

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
)

const clockSize, hashSize = 8, 16

// Key is an id's clock and the first half of its hash. Keys sort as their ids do, so parents first.
type Key [clockSize + hashSize]byte

// KeyOf returns an id's key.
func KeyOf(id claim.ID) Key { return Key(id[:]) }

// Clock returns that of the id.
func (k Key) Clock() uint64 { return binary.BigEndian.Uint64(k[:]) }

// Compare orders keys as bytes.Compare does.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// AppendKeys writes keys in any order: each clock less the one before as a signed varint, and then the hash.
func AppendKeys(b []byte, keys []Key) []byte {
	var last uint64
	for i := range keys {
		clock := keys[i].Clock()
		b = append(binary.AppendVarint(b, int64(clock-last)), keys[i][clockSize:]...)
		last = clock
	}
	return b
}

// ParseKeys reads what AppendKeys wrote.
func ParseKeys(b []byte) ([]Key, error) {
	keys := make([]Key, 0, len(b)/(1+hashSize))
	for clock := uint64(0); len(b) > 0; {
		step, n := binary.Varint(b)
		if n <= 0 || len(b) < n+hashSize {
			return nil, ErrMalformed
		}
		clock += uint64(step)
		var k Key
		binary.BigEndian.PutUint64(k[:], clock)
		copy(k[clockSize:], b[n:])
		keys, b = append(keys, k), b[n+hashSize:]
	}
	return keys, nil
}

// A Slice is all the keys that begin with some hex digits. The empty one has every key.
type Slice string

// Parts is how many slices have one digit more.
const Parts = 16

const digits = "0123456789abcdef"

// Valid reports whether the text is a slice's.
func (s Slice) Valid() bool { return len(s) <= 2*len(Key{}) && strings.Trim(string(s), digits) == "" }

// Part returns one of the slice's Parts.
func (s Slice) Part(i int) Slice { return s + Slice(digits[i]) }

// Bounds returns the lowest and the highest key of a valid slice.
func (s Slice) Bounds() (first, last Key) {
	rest := 2*len(first) - len(s)
	_, _ = hex.Decode(first[:], []byte(string(s)+strings.Repeat("0", rest)))
	_, _ = hex.Decode(last[:], []byte(string(s)+strings.Repeat("f", rest)))
	return first, last
}

// SliceAround returns the smallest slice that has all of some keys, of which there must be one.
func SliceAround(keys []Key) Slice {
	low, high := slices.MinFunc(keys, Key.Compare), slices.MaxFunc(keys, Key.Compare)
	shared := hex.EncodeToString(low[:])
	for !strings.HasPrefix(hex.EncodeToString(high[:]), shared) {
		shared = shared[:len(shared)-1]
	}
	return Slice(shared)
}
