package index

import (
	"bytes"
	"slices"
)

// fences is a rising list of keys, each the lower bound of a block or a part.
type fences struct {
	heads []uint64
	ends  []uint32 // of each key in keys
	keys  []byte
}

func (f *fences) add(key []byte) {
	f.keys = append(f.keys, key...)
	f.heads, f.ends = append(f.heads, headOf(key)), append(f.ends, uint32(len(f.keys)))
}

// compact gives back the spare room that add leaves.
func (f *fences) compact() {
	*f = fences{slices.Clone(f.heads), slices.Clone(f.ends), slices.Clone(f.keys)}
}

func (f *fences) key(i int) []byte {
	if i == 0 {
		return f.keys[:f.ends[0]]
	}
	return f.keys[f.ends[i-1]:f.ends[i]]
}

// floor returns the last fence that is not above key, or 0 if all are. f must
// not be empty.
func (f *fences) floor(key []byte, head uint64) int {
	return floorKey(f.heads, head, func(i int) bool { return bytes.Compare(f.key(i), key) <= 0 })
}
