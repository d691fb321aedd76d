package tally

import (
	"cmp"
	"encoding/binary"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A block's filter has a bit for each run of five and of three bytes in its subjects, and two for each run of two. Runs of three
// alone would not do: a few hundred subjects hold most runs of three digits. So the runs of five have their bits to themselves.
//
// A search tests a few bits of every filter, so filters are stored by bit and not by block. Blocks fill shelves, and a
// shelf has one word for each bit, which says what blocks have it. The words are cut into slices. The filters table maps a
// slice's number and a shelf's first block to how many seqs the shelf spans, and the words. So each bit costs a search
// one scan, of a 640th of the table. A block whose shelf has no entry, as the last has none yet, may hold anything.
const (
	longBitsLog, shortBitsLog = 15, 13
	longBits, shortBits       = 1 << longBitsLog, 1 << shortBitsLog

	shelfBlocks = 32
	sliceWords  = 64
	wordSize    = shelfBlocks / 8
)

// sliceSize is that of a slice's number.
const sliceSize = 2

func appendSlice(key []byte, slice uint64) []byte {
	return binary.BigEndian.AppendUint16(key, uint16(slice))
}

// window is the last bytes of a text so far. The bits of the runs that end there are among those of any text that holds them.
type window uint64

const scatter = 0x9e3779b97f4a7c15

func (w window) bitsOfTwo() (first, second uint64) {
	hash := uint64(w&(1<<16-1)|1<<24) * scatter
	return longBits + hash>>(64-shortBitsLog), longBits + hash<<shortBitsLog>>(64-shortBitsLog)
}

func (w window) bitOfThree() uint64 { return longBits + uint64(w&(1<<24-1))*scatter>>(64-shortBitsLog) }

func (w window) bitOfFive() uint64 { return uint64(w&(1<<40-1)) * scatter >> (64 - longBitsLog) }

// shelve lists a block that has been closed, and stores the filters of its shelf if that is then full.
func (w *Writer) shelve(closed *Block) (err error) {
	w.shelf = append(w.shelf, closed.first)
	shelf := w.shelf
	w.post(listOfBlocks, 0, closed.first, appendNumbers(nil, closed.first-shelf[0], uint64(len(shelf)-1)))
	if len(shelf) < shelfBlocks {
		return nil
	}
	w.shelf = nil
	blocks := make([]Block, shelfBlocks)
	for place, block := range shelf {
		if blocks[place], err = w.storedBlock(block, new(BlockRoom)); err != nil {
			return err
		}
	}
	// The writer sets a backlog's pace, so it has other cores help.
	var group errgroup.Group
	planes := new([wordSize]plane)
	for i := range planes {
		group.Go(func() error { return planes[i].fill(w.codec, blocks[8*i:][:8]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for slice := range uint64(len(plane{}) / sliceWords) {
		key := falling.append(appendSlice(w.scratch[:0], slice), shelf[0])
		entry := appendNumbers(key, closed.last+1-shelf[0])
		for i := slice * sliceWords; i < (slice+1)*sliceWords; i++ {
			entry = append(entry, planes[0][i], planes[1][i], planes[2][i], planes[3][i])
		}
		w.filters.Put(entry[:len(key)], entry[len(key):])
		w.scratch = entry
	}
	return nil
}

// plane is one byte of each of a shelf's words, and so the filters of eight blocks.
type plane [longBits + shortBits]byte

func (p *plane) fill(c codec, stored []Block) error {
	var room BlockRoom
	for place, b := range stored {
		if err := b.expand(c, &room); err != nil {
			return err
		}
		own, w := byte(1)<<place, window(0)
		for _, letter := range b.subjects {
			w = w<<8 | window(letter)
			first, second := w.bitsOfTwo()
			p[first] |= own
			p[second] |= own
			p[w.bitOfThree()] |= own
			p[w.bitOfFive()] |= own
		}
	}
	return nil
}

// Shelved is a block of the catalogue, with the place of its filter.
type Shelved struct {
	Block        uint64
	shelf, place uint64
}

// EachBlock calls fn, newest first, for the blocks that could hold findings not above from, until it returns false.
func (ix *Index) EachBlock(from uint64, fn func(Shelved) bool) error {
	return ix.eachBlockIn(listOfBlocks, 0, from, func(block uint64, value []byte) bool {
		var n [2]uint64
		_, _ = readNumbers(value, n[:]) // the open block has none, and so a shelf of its own
		return fn(Shelved{block, block - n[0], n[1]})
	})
}

// Probes is the bits that a search wants in a filter. It learns which rule out the most blocks, and tries those first.
type Probes []probe

type probe struct {
	bit    uint64
	passes float64 // the share of blocks that had it when it was last tried, or a guess
}

// ProbesOf returns those of some folded words.
func ProbesOf(words [][]byte) (probes Probes) {
	const mostProbes, guessForShort = 128, 0.25
	for _, word := range words {
		var w window
		for i, letter := range word {
			w = w<<8 | window(letter)
			if i >= 1 {
				first, second := w.bitsOfTwo()
				probes = append(probes, probe{first, guessForShort}, probe{second, guessForShort})
			}
			if i >= 2 {
				probes = append(probes, probe{w.bitOfThree(), guessForShort})
			}
			if i >= 4 {
				probes = append(probes, probe{w.bitOfFive(), 0})
			}
		}
	}
	slices.SortFunc(probes, func(a, b probe) int { return cmp.Compare(a.bit, b.bit) }) // and so they are drawn evenly from a long text
	probes = slices.Compact(probes)
	return probes[:min(len(probes), mostProbes)]
}

// MayHold returns those of some blocks, which are newest first, whose subjects may hold the words of some probes. It uses the blocks' memory.
func (ix *Index) MayHold(blocks []Shelved, probes Probes) (_ []Shelved, err error) {
	const fewBlocks = 2
	for i, passed := 0, len(blocks); i < len(probes) && passed > fewBlocks && err == nil; i++ {
		tried := len(blocks)
		blocks, passed, err = ix.withBit(blocks, probes[i].bit)
		probes[i].passes = float64(passed) / float64(max(passed+tried-len(blocks), 1))
	}
	slices.SortStableFunc(probes, func(a, b probe) int { return cmp.Compare(a.passes, b.passes) })
	return blocks, err
}

// withBit returns the blocks that have a bit or no filter, and how many have the bit.
func (ix *Index) withBit(blocks []Shelved, probe uint64) (kept []Shelved, passed int, err error) {
	kept = blocks[:0]
	err = eachAfter(ix.filters, appendSlice(nil, probe/sliceWords), falling, blocks[0].shelf, func(shelf uint64, value []byte) bool {
		word := binary.LittleEndian.Uint32(value[len(value)-wordSize*int(sliceWords-probe%sliceWords):])
		for ; len(blocks) > 0 && blocks[0].shelf >= shelf; blocks = blocks[1:] {
			if b := blocks[0]; b.shelf != shelf || word>>b.place&1 != 0 {
				kept, passed = append(kept, b), passed+int(bit(b.shelf == shelf))
			}
		}
		return len(blocks) > 0
	})
	return append(kept, blocks...), passed, err
}

// mostlyDropped reports whether an entry of the filters table takes about as much room as what is left of its blocks.
func (ix *Index) mostlyDropped(key, value []byte) bool {
	first, _ := falling.cut(key[sliceSize:])
	span, _ := binary.Uvarint(value)
	return ix.held.HeldBefore(first+span)-ix.held.HeldBefore(first) < span/4
}
