package index

import (
	"encoding/binary"
	"math/bits"
)

// headOf returns a key's first 8 bytes, padded with zeros. Keys whose heads
// differ compare as their heads do.
func headOf(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var head uint64
	for i, b := range key {
		head |= uint64(b) << (56 - 8*i)
	}
	return head
}

// floorKey searches a non-empty rising list of keys, given by their heads, for
// the last that is not above a key, and returns 0 if all are. It calls notAbove
// only for keys that have that key's head.
func floorKey(heads []uint64, head uint64, notAbove func(i int) bool) int {
	high := floorHead(heads, head)
	if high == 0 || heads[high] != head || notAbove(high) {
		return high
	}
	low := 0
	for high--; low < high; {
		if mid := (low + high + 1) >> 1; heads[mid] < head || notAbove(mid) {
			low = mid
		} else {
			high = mid - 1
		}
	}
	return low
}

// floorHead returns the last of the rising heads that is not above head, or 0 if
// all are. It has no branch that a random key would mispredict.
func floorHead(heads []uint64, head uint64) int {
	low := 0
	for n := len(heads); n > 1; {
		half := n >> 1
		_, above := bits.Sub64(head, heads[low+half], 0)
		low += half & int(above-1)
		n -= half
	}
	return low
}
