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

// The catalogue lists the findings in order, each with its folded subject and a
// number for its verdict. It is all that search costs a node that is never searched.
// It is cut into blocks, each known by the finding that it first started with. The
// last block is in the State, and goes into the table when it is full.

// Block is entries end to end: the subject's length (2 bytes), the finding (7), the Level
// of its first claim's origins (1), the verdict (4), the subject.
type Block []byte

const (
	entryHeader = 2 + 8 + 4
	// Blocks grow with the store between these sizes, so that a small one has some too.
	leastBlock, MostBlock = 256, 16 << 10
)

// Listed is one entry of a Block.
type Listed []byte

// Finding returns the entry's finding, which may have been dropped.
func (l Listed) Finding() uint64 { return binary.LittleEndian.Uint64(l[2:]) & (1<<56 - 1) }

func (l Listed) level() int { return int(l[9]) }

func (l Listed) verdict() uint32 { return binary.LittleEndian.Uint32(l[10:]) }

// Subject returns the finding's folded subject.
func (l Listed) Subject() []byte { return l[entryHeader:] }

func sizeOfListed(b []byte) int { return entryHeader + int(binary.LittleEndian.Uint16(b)) }

// All yields the block's entries, oldest first.
func (b Block) All(yield func(Listed) bool) {
	for len(b) >= entryHeader {
		end := min(sizeOfListed(b), len(b))
		if !yield(Listed(b[:end])) {
			return
		}
		b = b[end:]
	}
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

// verdictNumber names a verdict, however it is spelt. Verdicts may share one, so readers check.
func verdictNumber(verdict string) uint32 {
	if !isTrimmedASCII(verdict) {
		return uint32(xxhash.Sum64String(claim.NormalVerdict(verdict)))
	}
	return uint32(xxhash.Sum64(AppendFolded(make([]byte, 0, 64), []byte(verdict))))
}

// appendListed appends an entry whose finding is left 0.
func appendListed(b, filed []byte, verdict string) []byte {
	start := len(b)
	b = AppendFolded(binary.LittleEndian.AppendUint32(append(b, make([]byte, 2+8)...), verdictNumber(verdict)), filed)
	binary.LittleEndian.PutUint16(b[start:], uint16(len(b)-start-entryHeader))
	return b
}

// list adds a new finding to the catalogue.
func (w *Writer) list(entry Listed, finding uint64, level int) {
	size := int(min(max(leastBlock, 8*w.findingCount), MostBlock))
	if len(w.tail) > 0 && len(w.tail)+len(entry) > size {
		w.closeBlock()
	}
	if w.tail == nil {
		w.tail = make(Block, 0, size)
	}
	w.tail = append(w.tail, entry...)
	binary.LittleEndian.PutUint64(w.tail[len(w.tail)-len(entry)+2:], finding|uint64(level)<<56)
}

func (w *Writer) closeBlock() {
	block := Listed(w.tail).Finding()
	verdicts, top := make([]uint32, 0, 512), 0
	for l := range w.tail.All {
		verdicts, top = append(verdicts, l.verdict()), max(top, l.level())
	}
	for level, room := 1, make([]byte, 0, 1024); level <= top; level++ {
		w.post(listOfFirstLevel, uint64(level), block, w.tail.appendAtLevel(room, level))
	}
	slices.Sort(verdicts)
	for _, verdict := range slices.Compact(verdicts) {
		w.post(listOfVerdict, uint64(verdict), block, nil)
	}
	w.post(listOfBlocks, 0, block, nil)
	w.catalogue.Put(seqKey(nil, block), w.tail)
	w.tail = nil
}

// appendAtLevel appends how far each finding that started at a level or above lies from the last such, or from the block's first.
func (b Block) appendAtLevel(gaps []byte, level int) []byte {
	last := Listed(b).Finding()
	for l := range b.All {
		if l.level() >= level {
			gaps, last = binary.AppendUvarint(gaps, l.Finding()-last), l.Finding()
		}
	}
	return gaps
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
		if len(ix.tail) > 0 && !inBlock(Listed(ix.tail).Finding(), ix.tail.appendAtLevel(nil, level)) {
			return nil
		}
		return ix.eachPosting(listOfFirstLevel, uint64(level), from, inBlock)
	}
}

// Closed reports whether a block will get no more entries.
func (ix *Index) Closed(block uint64) bool {
	return len(ix.tail) == 0 || block != Listed(ix.tail).Finding()
}

// Block returns a block, which it may keep in buffer. One that has been swept away is empty.
func (ix *Index) Block(block uint64, buffer []byte) (Block, error) {
	if !ix.Closed(block) {
		return ix.tail, nil
	}
	b, _, err := ix.catalogue.Get(seqKey(nil, block), buffer)
	return b, err
}

// EachBlock calls fn, newest first, for the blocks that could hold findings not above from, until it returns false.
func (ix *Index) EachBlock(from uint64, fn func(block uint64) bool) error {
	return ix.eachBlockIn(listOfBlocks, 0, from, fn)
}

func (ix *Index) eachBlockIn(kind listKind, number, from uint64, fn func(block uint64) bool) error {
	if len(ix.tail) > 0 && Listed(ix.tail).Finding() <= from && !fn(Listed(ix.tail).Finding()) {
		return nil
	}
	return ix.eachPosting(kind, number, from, func(block uint64, _ []byte) bool { return fn(block) })
}

// listed lists the findings that are wanted in the blocks of a list.
func (ix *Index) listed(kind listKind, number uint64, wanted func(Listed) bool) Falling {
	return func(from uint64, fn func(uint64) bool) (err error) {
		var b Block
		var findings []uint64
		listErr := ix.eachBlockIn(kind, number, from, func(block uint64) bool {
			entries, readErr := ix.Block(block, b)
			findings, err = findings[:0], readErr
			if ix.Closed(block) {
				b = entries // the buffer for the next
			}
			for l := range entries.All {
				if l.Finding() <= from && wanted(l) {
					findings = append(findings, l.Finding())
				}
			}
			slices.Reverse(findings)
			return err == nil && !slices.ContainsFunc(findings, func(finding uint64) bool { return !fn(finding) })
		})
		return cmp.Or(err, listErr)
	}
}

// All lists every finding.
func (ix *Index) All() Falling { return ix.listed(listOfBlocks, 0, func(Listed) bool { return true }) }

// WithVerdict lists every finding that could have a verdict.
func (ix *Index) WithVerdict(verdict string) Falling {
	number := verdictNumber(verdict)
	return ix.listed(listOfVerdict, uint64(number), func(l Listed) bool { return l.verdict() == number })
}
