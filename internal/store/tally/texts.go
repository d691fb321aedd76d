package tally

import (
	"encoding/binary"
	"fmt"
	"unicode"
	"unicode/utf8"

	"tallowreach.example/echomem/internal/store/ledger"
)

// The texts column is all that search costs a node that is never searched. It holds
// each finding's folded subject, in blocks that can be read alone. An entry is the
// subject's length (2 bytes), the finding (8), and the subject. Zeros pad a block.
const (
	TextBlockSize = 16 << 10
	textHeader    = 2 + 8
)

// AppendFolded appends text with each letter in one case.
func AppendFolded(b, text []byte) []byte {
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

func (w *Writer) appendText(filed []byte, finding uint64) {
	w.scratch = AppendFolded(binary.LittleEndian.AppendUint64(append(w.scratch[:0], 0, 0), finding), filed)
	binary.LittleEndian.PutUint16(w.scratch, uint16(len(w.scratch)-textHeader))
	if left := TextBlockSize - int(w.texts.Len()%TextBlockSize); left < len(w.scratch) {
		w.texts.Append(make([]byte, left))
	}
	if len(w.scratch) > textHeader { // an old spelling may be all invisible
		w.texts.Append(w.scratch)
	}
}

// TextBlocks returns the range of the blocks' numbers. All but the last never change.
func (ix *Index) TextBlocks() (first, end uint64) {
	if ix.texts.First() == ix.texts.Len() {
		return 0, 0
	}
	return ix.texts.First() / TextBlockSize, (ix.texts.Len() + TextBlockSize - 1) / TextBlockSize
}

// TextBlock is some findings and their folded subjects, oldest first.
type TextBlock []byte

// ReadTexts returns the start of a block, as much as buffer holds.
func (ix *Index) ReadTexts(block uint64, buffer []byte) (TextBlock, error) {
	offset := max(block*TextBlockSize, ix.texts.First())
	if offset >= ix.texts.Len() {
		return nil, fmt.Errorf("%w: no block %d of subjects", ledger.ErrInconsistent, block)
	}
	b := buffer[:min(uint64(len(buffer)), (block+1)*TextBlockSize-offset, ix.texts.Len()-offset)]
	return b, ix.texts.ReadAt(b, offset)
}

// FirstText returns the first finding of a block.
func (ix *Index) FirstText(block uint64) (finding uint64, err error) {
	b, err := ix.ReadTexts(block, make([]byte, textHeader))
	if err != nil || len(b) < textHeader {
		return 0, err
	}
	return binary.LittleEndian.Uint64(b[2:]), nil
}

// All yields each finding and its subject.
func (b TextBlock) All(yield func(finding uint64, subject []byte) bool) {
	for len(b) > textHeader {
		end := textHeader + int(binary.LittleEndian.Uint16(b))
		if end == textHeader || end > len(b) || !yield(binary.LittleEndian.Uint64(b[2:]), b[textHeader:end]) {
			return
		}
		b = b[end:]
	}
}
