package index

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A file's content is cut into stripes, and each is followed by its parity, which takes 1% more.
// That restores any paritySectors adjacent sectors of the stripe, and most pairs of scattered ones.
const (
	sectorSize    = 4096
	stripeSize    = 512 * sectorSize
	paritySectors = 4
	parityWidth   = paritySectors * sectorSize
)

// parity is what finds and restores the bad sectors of a stripe, which need not be full.
type parity struct {
	xor  []byte // of all the stripe's pieces of parityWidth
	sums []byte // a CRC-32C of each sector
}

func sectorsIn(size int) int { return (size + sectorSize - 1) / sectorSize }

func parityOf(stripe []byte) (p parity) {
	p.add(stripe, 0)
	return p
}

// paritySize returns the length of the bytes of a parity, for a stripe of a size.
func paritySize(size int) int { return min(size, parityWidth) + sumSize*sectorsIn(size) }

func (p parity) bytes() []byte { return slices.Concat(p.xor, p.sums) }

// parityIn undoes bytes, for a stripe of a size.
func parityIn(b []byte, size int) parity {
	width := min(size, parityWidth)
	return parity{xor: b[:width:width], sums: b[width:paritySize(size)]}
}

// add takes in more bytes of a stripe that has so many already.
func (p *parity) add(b []byte, size int) {
	for len(b) > 0 {
		piece, at := b[:min(len(b), sectorSize-size%sectorSize)], size%parityWidth
		if size < parityWidth {
			p.xor = append(p.xor, piece...)
		} else {
			subtle.XORBytes(p.xor[at:], p.xor[at:], piece)
		}
		if size%sectorSize == 0 {
			p.sums = binary.LittleEndian.AppendUint32(p.sums, 0)
		}
		sum := p.sums[len(p.sums)-sumSize:]
		binary.LittleEndian.PutUint32(sum, crc32.Update(binary.LittleEndian.Uint32(sum), castagnoli, piece))
		b, size = b[len(piece):], size+len(piece)
	}
}

func sectorAt(stripe []byte, at int) []byte { return stripe[at:min(at+sectorSize, len(stripe))] }

func (p parity) fits(stripe []byte, at int) bool {
	return crc32.Checksum(sectorAt(stripe, at), castagnoli) == binary.LittleEndian.Uint32(p.sums[at/sectorSize*sumSize:])
}

// restore mends a stripe in memory. It returns where each sector starts that it has mended, and whether all are now sound.
func (p parity) restore(stripe []byte) (mended []int, sound bool) {
	sound = true
	for at := 0; at < len(stripe); at += sectorSize {
		if p.fits(stripe, at) {
			continue
		}
		sector := sectorAt(stripe, at)
		copy(sector, p.xor[at%parityWidth:])
		for other := at % parityWidth; other < len(stripe); other += parityWidth {
			if other != at {
				subtle.XORBytes(sector, sector, sectorAt(stripe, other))
			}
		}
		if p.fits(stripe, at) {
			mended = append(mended, at)
		} else {
			sound = false
		}
	}
	return mended, sound
}
