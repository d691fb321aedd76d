package index

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	filterLine       = 64 // bytes in a cache line
	filterBitsPerKey = 14
	filterProbes     = 6
	goldenRatio      = 0x9e3779b97f4a7c15
)

// filter is a Bloom filter in which all of a key's bits share one cache line.
// About 0.2% of absent keys pass, each of which may cost a disk read for each run. Its length is a positive multiple of filterLine.
type filter []byte

func hashKey(key []byte) uint64 { return xxhash.Sum64(key) }

func hashGroup(group uint64) uint64 {
	group *= goldenRatio
	return (group ^ group>>32) * goldenRatio
}

func newFilter(hashes []uint64) filter {
	f := make(filter, (len(hashes)*filterBitsPerKey/8/filterLine+1)*filterLine)
	for _, hash := range hashes {
		line, probes := f.locate(hash)
		for range filterProbes {
			line[probes>>58] |= 1 << (probes >> 55 & 7)
			probes <<= 9
		}
	}
	return f
}

// locate returns a hash's line, and its bit numbers there from the top down.
func (f filter) locate(hash uint64) (line *[filterLine]byte, probes uint64) {
	number, _ := bits.Mul64(hash, uint64(len(f)/filterLine))
	return (*[filterLine]byte)(f[number*filterLine:]), hash * goldenRatio
}

// mayHold tests every bit before it branches, so that the processor can go on
// to the next run's filter while this line is still on its way from memory.
func (f filter) mayHold(hash uint64) bool {
	line, probes := f.locate(hash)
	all := byte(1)
	for range filterProbes {
		all &= line[probes>>58] >> (probes >> 55 & 7)
		probes <<= 9
	}
	return all != 0
}
