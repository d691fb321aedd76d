package index

import (
	"encoding/binary"
	"math/bits"
)

const headSize = 8

// headOf returns a key's first 8 bytes, padded with zeros. Keys whose heads
// differ compare as their heads do.
func headOf(key []byte) uint64 {
	if len(key) >= headSize {
		return binary.BigEndian.Uint64(key)
	}
	var head uint64
	for i, b := range key {
		head |= uint64(b) << (56 - 8*i)
	}
	return head
}

// floorKey searches a non-empty rising list of keys, given by their heads, for
// the last that is not above a key, and returns 0 if all are. It calls keyNotAbove
// only for keys that have that key's head.
func floorKey(heads []uint64, head uint64, keyNotAbove func(i int) bool) int {
	high := floorHead(heads, head)
	if high == 0 || heads[high] != head || keyNotAbove(high) {
		return high
	}
	low := 0
	for high--; low < high; {
		if mid := (low + high + 1) >> 1; heads[mid] < head || keyNotAbove(mid) {
			low = mid
		} else {
			high = mid - 1
		}
	}
	return low
}

// floorHead returns the last of the rising heads that is not above head, or 0 if
// all are. Its time goes in waiting for memory, so it has no branch that a random
// key would mispredict, and it asks for its last eight cache lines all at once.
func floorHead(heads []uint64, head uint64) int {
	const line = 8
	low, n := 0, len(heads)
	for n > line*line {
		half := n >> 1
		low += half & -notAbove(heads[low+half], head)
		n -= half
	}
	rest := heads[low : low+n]
	for i := line; i < len(rest); i += line {
		low += line * notAbove(rest[i], head)
	}
	for _, h := range heads[low+1 : min(low+line, len(heads))] {
		low += notAbove(h, head)
	}
	return low
}

// notAbove returns 1 if a <= b, and otherwise 0.
func notAbove(a, b uint64) int {
	_, borrow := bits.Sub64(b, a, 0)
	return int(borrow ^ 1)
}
