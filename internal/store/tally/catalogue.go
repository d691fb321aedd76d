package tally

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/claim"
)

// The catalogue lists the findings in order, each with its folded subject and verdict, and a
// number for its verdict.
// It is cut into blocks, each known by the finding that it first started with. The
// last block is in the State, and goes into the table when it is full.

// Blocks grow with the store between these sizes, so that a small one has some too.
const leastBlock, mostBlock = 256, 16 << 10

// openBlock is the catalogue's last block. It is only appended to, so a copy is a view.
type openBlock struct {
	Block
	levels []byte // for each finding, the Level of its first claim's origins
}

// AppendFolded appends text with each letter in one case.
func AppendFolded(b, text []byte) []byte {
	// Eight ASCII bytes at a time: one sum sets a byte's top bit from 'A' on, and the other from past 'Z'.
	for ; len(text) >= 8 && binary.LittleEndian.Uint64(text)&(0x80*ones) == 0; text = text[8:] {
		word := binary.LittleEndian.Uint64(text)
		capitals := (word + (0x80-'A')*ones) &^ (word + (0x7f-'Z')*ones) & (0x80 * ones)
		b = binary.LittleEndian.AppendUint64(b, word|capitals>>2)
	}
	for i := 0; i < len(text); {
		if c := text[i]; c < utf8.RuneSelf {
			if c-'A' < 26 {
				c |= 0x20
			}
			b, i = append(b, c), i+1
			continue
		}
		r, size := utf8.DecodeRune(text[i:])
		b, i = utf8.AppendRune(b, unicode.ToLower(unicode.ToUpper(r))), i+size
	}
	return b
}

// AppendVerdict makes a folded subject into its finding's text in the catalogue.
func AppendVerdict(folded []byte, verdict string) []byte {
	const beforeVerdict = 0xfe // which no UTF-8 has
	return AppendFolded(append(folded, beforeVerdict), appendFiled(make([]byte, 0, 64), verdict))
}

// foldedHash returns the hash of a text's folded form. It folds a piece at a time, and so allocates nothing.
func foldedHash(text string) uint64 {
	const piece = 512
	var sum xxhash.Digest
	sum.Reset()
	room := make([]byte, 0, 2*piece)
	for text != "" {
		end := min(piece, len(text))
		for end < len(text) && !utf8.RuneStart(text[end]) {
			end++
		}
		_, _ = sum.Write(AppendFolded(room, []byte(text[:end]))) // a hash never fails
		text = text[end:]
	}
	return sum.Sum64()
}

// verdictNumber names a verdict, however it is spelt. Verdicts may share one, so readers check.
func verdictNumber(verdict string) uint32 {
	if !isTrimmedASCII(verdict) {
		return uint32(xxhash.Sum64String(claim.NormalVerdict(verdict))) % verdictNumbers
	}
	return uint32(xxhash.Sum64(AppendFolded(make([]byte, 0, 64), []byte(verdict)))) % verdictNumbers
}

// list adds a new finding to the catalogue.
func (w *Writer) list(finding uint64, verdict uint32, folded []byte, level int) (err error) {
	size := int(min(max(leastBlock, 8*w.findingCount), mostBlock))
	if !w.tail.empty() && len(w.tail.entries)+len(w.tail.subjects)+len(folded) > size {
		err = w.closeBlock()
	}
	if w.tail.empty() {
		w.tail.Block = Block{first: finding, last: finding, subjects: make([]byte, 0, size)}
	}
	w.tail.add(finding, verdict, folded)
	w.tail.levels = append(w.tail.levels, byte(level))
	return err
}

func (w *Writer) closeBlock() error {
	b, verdicts := w.tail, make([]uint32, 0, 512)
	w.tail = openBlock{}
	for level, room := 1, make([]byte, 0, 1024); level <= int(slices.Max(b.levels)); level++ {
		w.post(listOfFirstLevel, uint64(level), b.first, b.appendAtLevel(room, level))
	}
	for _, verdict := range b.verdicts {
		verdicts = append(verdicts, verdict)
	}
	slices.Sort(verdicts)
	for _, verdict := range slices.Compact(verdicts) {
		w.post(listOfVerdict, uint64(verdict), b.first, nil)
	}
	w.scratch = b.appendStored(w.codec, w.scratch[:0])
	w.catalogue.Put(seqKey(nil, b.first), w.scratch)
	return w.shelve(&b.Block)
}

// appendAtLevel appends how far each finding that started at a level or above lies from the last such, or from the block's first.
func (b *openBlock) appendAtLevel(gaps []byte, level int) []byte {
	last, levels := b.first, b.levels
	for finding := range b.verdicts {
		if int(levels[0]) >= level {
			gaps, last = binary.AppendUvarint(gaps, finding-last), finding
		}
		levels = levels[1:]
	}
	return gaps
}

// appendTo appends the block as the index's meta has it.
func (b *openBlock) appendTo(meta []byte) []byte {
	return slices.Concat(appendNumbers(meta, b.first, b.last, uint64(len(b.levels)), uint64(len(b.entries))), b.levels, b.entries, b.subjects)
}

func parseOpenBlock(meta []byte) (openBlock, error) {
	var n [4]uint64
	rest, err := readNumbers(meta, n[:])
	if err != nil || max(n[2], n[2]+n[3]) > uint64(len(rest)) {
		return openBlock{}, errCutShort
	}
	return openBlock{Block{n[0], n[1], slices.Clone(rest[n[2]:][:n[3]]), slices.Clone(rest[n[2]+n[3]:])}, slices.Clone(rest[:n[2]])}, nil
}

// findingsAfter undoes appendAtLevel.
func findingsAfter(dst []uint64, block uint64, gaps []byte) []uint64 {
	for gap, n := binary.Uvarint(gaps); n > 0; gap, n = binary.Uvarint(gaps) {
		block, gaps = block+gap, gaps[n:]
		dst = append(dst, block)
	}
	return dst
}

// startedAt lists the findings whose first claim has origins of a level or above.
func (ix *Index) startedAt(level int) Falling {
	return func(from uint64, fn func(uint64) bool) error {
		var findings []uint64
		inBlock := func(block uint64, gaps []byte) bool {
			findings = findingsAfter(findings[:0], block, gaps)
			slices.Reverse(findings)
			return !slices.ContainsFunc(findings, func(finding uint64) bool { return finding <= from && !fn(finding) })
		}
		if !ix.tail.empty() && !inBlock(ix.tail.first, ix.tail.appendAtLevel(nil, level)) {
			return nil
		}
		return ix.eachPosting(listOfFirstLevel, uint64(level), from, inBlock)
	}
}

// Closed reports whether a block will get no more entries.
func (ix *Index) Closed(block uint64) bool { return ix.tail.empty() || block != ix.tail.first }

// BlockRoom is the memory of one Block at a time.
type BlockRoom struct{ stored, subjects []byte }

// Block returns a block. One that has been swept away is empty.
func (ix *Index) Block(block uint64, room *BlockRoom) (Block, error) {
	b, err := ix.storedBlock(block, room)
	if err != nil || !ix.Closed(block) {
		return b, err
	}
	place := slices.Index(ix.shelf, block)
	if place >= 0 {
		err = b.expandOnce(ix.codec, place)
	} else {
		err = b.expand(ix.codec, room)
	}
	return b, err
}

// storedBlock is Block, but leaves the subjects of a closed one compressed.
func (ix *Index) storedBlock(block uint64, room *BlockRoom) (b Block, err error) {
	if !ix.Closed(block) {
		return ix.tail.Block, nil
	}
	var found bool
	if room.stored, found, err = ix.catalogue.Get(seqKey(nil, block), room.stored); !found {
		return b, err
	}
	return parseStored(block, room.stored)
}

func (ix *Index) eachBlockIn(kind listKind, number, from uint64, fn func(block uint64, value []byte) bool) error {
	if !ix.tail.empty() && ix.tail.first <= from && !fn(ix.tail.first, nil) {
		return nil
	}
	return ix.eachPosting(kind, number, from, fn)
}

// listed lists the findings whose verdictNumbers are wanted, in the blocks of a list.
func (ix *Index) listed(kind listKind, number uint64, wanted func(verdict uint32) bool) Falling {
	return func(from uint64, fn func(uint64) bool) (err error) {
		var room BlockRoom
		var findings []uint64
		listErr := ix.eachBlockIn(kind, number, from, func(block uint64, _ []byte) bool {
			b, readErr := ix.storedBlock(block, &room)
			findings, err = findings[:0], readErr
			for finding, verdict := range b.verdicts {
				if finding <= from && wanted(verdict) {
					findings = append(findings, finding)
				}
			}
			slices.Reverse(findings)
			return err == nil && !slices.ContainsFunc(findings, func(finding uint64) bool { return !fn(finding) })
		})
		return cmp.Or(err, listErr)
	}
}

// All lists every finding.
func (ix *Index) All() Falling { return ix.listed(listOfBlocks, 0, func(uint32) bool { return true }) }

// BlocksWithVerdict returns those of some blocks, which are newest first, that could have a verdict, and its number in them.
func (ix *Index) BlocksWithVerdict(blocks []Shelved, verdict string) (kept []Shelved, number uint32, err error) {
	number = verdictNumber(verdict)
	if len(blocks) == 0 {
		return nil, number, nil
	}
	err = ix.eachBlockIn(listOfVerdict, uint64(number), blocks[0].Block, func(block uint64, _ []byte) bool {
		for ; len(blocks) > 0 && blocks[0].Block >= block; blocks = blocks[1:] {
			if blocks[0].Block == block {
				kept = append(kept, blocks[0])
			}
		}
		return len(blocks) > 0
	})
	return kept, number, err
}

// WithVerdict lists every finding that could have a verdict.
func (ix *Index) WithVerdict(verdict string) Falling {
	number := verdictNumber(verdict)
	return ix.listed(listOfVerdict, uint64(number), func(other uint32) bool { return other == number })
}
