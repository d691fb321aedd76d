package main

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/claim"
)

// A segment is two files, so that the ids need not be sent and the rest need not be kept:
//
//	ids     pages of 112: the least clock, a width, and for each claim its clock's excess and its hash; a checksum
//	groups  for each group of claims: each record's length, the records, a checksum
//	record  a stream of bits, and then plain bytes: the evidence's hashes, last first, and the signature
//
// A parent is its distance back in the order of acceptance. A text or a piece of evidence that an earlier
// record of the segment spells out is that record's distance back, so a reference is never more than one step long.

// Item is a claim with its parents' numbers.
type Item struct {
	claim.Claim
	ID        claim.ID
	Signature [64]byte
	Numbers   []uint64
}

// The parts, by which bytes are counted and codes are chosen.
const (
	Signature = iota
	Parents
	Fixed
	Subject
	Verdict
	Body
	URI
	Hashes
	Framing
	IDs
	Parts
)

const (
	codeShape = Parts + iota
	codeSigner
	codeAt
	codeCount
	codeConfidence
	codeRepeat
	codeBack
	codeOther
	codes
)

// Book is what many segments share.
type Book struct {
	repeats int // the least length of a text that is referred to; 0 for never
	phrases *phrases
	codes   [codes]code
	lab     claim.LabID
	Signers []claim.EnrolmentID
	numbers map[claim.EnrolmentID]uint64
	Bits    [Parts]int

	seen []firstUse
}

type firstUse struct {
	hash        uint32
	item, field int32
}

// Learn makes a book from a sample, whose numbers start at first.
func Learn(sample []Item, first uint64, repeats int) *Book {
	b := &Book{repeats: repeats, lab: sample[0].Lab, numbers: map[claim.EnrolmentID]uint64{}, seen: make([]firstUse, 1<<18)}
	var texts []string
	size, distinct := 0, map[string]bool{"": true}
	for i := 0; i < len(sample) && size < 8<<20; i++ {
		all := []string{sample[i].Subject, sample[i].Verdict, sample[i].Body}
		for _, e := range sample[i].Evidence {
			all = append(all, e.URI)
		}
		for _, text := range all {
			if !distinct[text] || len(text) > 0 && len(text) < 20 {
				distinct[text], texts, size = true, append(texts, text), size+len(text)
			}
		}
	}
	b.phrases = learn(texts)
	for pass := range 2 {
		if pass > 0 {
			b.Pack(sample, first)
		}
		for i := range b.codes {
			b.codes[i].fit()
		}
	}
	clear(b.Bits[:])
	return b
}

// Size is the bytes that the book would take on disk, uncompressed.
func (b *Book) Size() int {
	return 16*len(b.Signers) + codes*classes/2 + len(b.phrases.blob) + len(b.phrases.spans)
}

// Segment is a packed run of claims.
type Segment struct {
	First, Claims  uint64
	Groups, IDs    []byte
	GroupAt, IDsAt []uint32 // with the end
}

// How many claims share a checksum.
const inGroup, idsInPage = 16, 112

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendSum(b []byte, from int) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b[from:], castagnoli))
}

func checkSum(b []byte) {
	if n := len(b) - 4; crc32.Checksum(b[:n], castagnoli) != binary.LittleEndian.Uint32(b[n:]) {
		panic("bad checksum") // the bytes never leave memory
	}
}

// A field is a record's subject (0), verdict (1), body (2), run (3) or piece of evidence.
func (it *Item) field(f int) (string, []byte) {
	if f < 4 {
		return [...]string{it.Subject, it.Verdict, it.Body, it.Run}[f], nil
	}
	return it.Evidence[f-4].URI, it.Evidence[f-4].SHA256
}

func partOf(field int) int { return [...]int{Subject, Verdict, Body, Verdict, URI}[min(field, 4)] }

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// How a field is written.
const empty, spelt, speltWithHash, repeated = 0, 1, 2, 3

// Pack packs the claims whose numbers start at first.
func (b *Book) Pack(items []Item, first uint64) *Segment {
	s := &Segment{First: first, Claims: uint64(len(items)), Groups: make([]byte, 0, 300*len(items))}
	clear(b.seen)
	var w bitWriter
	var hashes [][]byte
	counted := 0
	count := func(part int) { b.Bits[part], counted = b.Bits[part]+w.bits()-counted, w.bits() }
	for g := 0; g < len(items); g += inGroup {
		start := len(s.Groups)
		s.GroupAt, w.b, counted = append(s.GroupAt, uint32(start)), w.b[:0], 0
		for i := g; i < min(g+inGroup, len(items)); i++ {
			it, before := &items[i], len(w.b)
			signer, known := b.numbers[it.Enrolment]
			if !known {
				signer = uint64(len(b.Signers))
				b.numbers[it.Enrolment], b.Signers = signer, append(b.Signers, it.Enrolment)
			}
			early, rare := it.ID.Clock()-it.At, it.Drop.Evidence != 0 || it.After != 0 || len(it.About) > 0
			b.codes[codeShape].put(&w, uint64(it.Kind-1)|bit(it.Drop.AllEvidence)<<3|bit(early != 0)<<4|bit(it.Run != "")<<5|bit(it.Drop.Confidence)<<6|bit(it.Drop.Body)<<7|bit(rare)<<8)
			b.codes[codeSigner].put(&w, signer)
			if early != 0 {
				b.codes[codeAt].put(&w, early)
			}
			switch c := it.Confidence; {
			case c == nil:
				b.codes[codeConfidence].put(&w, 0)
			case *c%100 == 0:
				b.codes[codeConfidence].put(&w, 1+uint64(*c/100))
			default:
				b.codes[codeConfidence].put(&w, 128+uint64(*c))
			}
			if rare {
				for _, v := range []uint64{it.Drop.Evidence, it.After, uint64(len(it.About))} {
					b.codes[codeOther].put(&w, v)
				}
				for _, id := range it.About {
					for _, c := range id {
						w.put(uint64(c), 8)
					}
				}
			}
			fields := 0
			if it.Kind != claim.Relay {
				fields = 4 + len(it.Evidence)
				b.codes[Hashes].put(&w, uint64(len(it.Evidence)))
			}
			count(Fixed)
			if it.Kind == claim.Derive {
				b.codes[codeCount].put(&w, uint64(len(it.Numbers)))
			}
			for j, from := len(it.Numbers)-1, first+uint64(i); j >= 0; j, from = j-1, it.Numbers[j] {
				if d := int64(from - it.Numbers[j]); j == len(it.Numbers)-1 {
					b.codes[Parents].put(&w, uint64(d))
				} else {
					b.codes[IDs].put(&w, uint64(d<<1^d>>63))
				}
			}
			count(Parents)
			hashes = hashes[:0]
			for f := range fields {
				t, hash := it.field(f)
				if f == 3 && t == "" {
					continue
				} else if t == "" && len(hash) == 0 {
					b.codes[codeRepeat].put(&w, empty)
				} else if use := b.earlier(items, i, f, t, hash); use != nil {
					b.codes[codeRepeat].put(&w, repeated+uint64(use.field))
					b.codes[codeBack].put(&w, uint64(i-int(use.item)))
				} else {
					b.codes[codeRepeat].put(&w, spelt+bit(len(hash) > 0))
					hashes = append(hashes, hash)
					b.phrases.put(&w, &b.codes[partOf(f)], t, hash)
				}
				count(partOf(f))
			}
			w.align()
			count(Framing)
			for j := range hashes {
				w.b = append(w.b, hashes[len(hashes)-1-j]...)
			}
			count(Hashes)
			w.b = append(w.b, it.Signature[:]...)
			count(Signature)
			s.Groups = binary.AppendUvarint(s.Groups, uint64(len(w.b)-before-64))
		}
		b.Bits[Framing] += 8 * (len(s.Groups) - start + 4 + 4) // with the checksum and the directory
		s.Groups = append(s.Groups, w.b...)
		s.Groups = appendSum(s.Groups, start)
	}
	s.IDs = make([]byte, 0, 38*len(items))
	for g := 0; g < len(items); g += idsInPage {
		s.IDsAt = append(s.IDsAt, uint32(len(s.IDs)))
		s.IDs = AppendIDs(s.IDs, min(idsInPage, len(items)-g), func(i int) *claim.ID { return &items[g+i].ID })
	}
	b.Bits[IDs] += 8 * (len(s.IDs) + 4*len(s.IDsAt))
	s.GroupAt, s.IDsAt = append(s.GroupAt, uint32(len(s.Groups))), append(s.IDsAt, uint32(len(s.IDs)))
	return s
}

func (b *Book) earlier(items []Item, i, f int, text string, hash []byte) *firstUse {
	if b.repeats == 0 || len(text)+3*len(hash) < b.repeats {
		return nil
	}
	h := xxhash.Sum64String(text)
	if len(hash) > 0 {
		h ^= binary.LittleEndian.Uint64(hash[8:])
	}
	use := &b.seen[h>>46]
	if use.hash == uint32(h)|1 && int(use.item) < i {
		if t, sum := items[use.item].field(int(use.field)); t == text && string(sum) == string(hash) {
			return use
		}
	}
	*use = firstUse{uint32(h) | 1, int32(i), int32(f)}
	return nil
}

// AppendIDs appends a page of ids.
func AppendIDs(b []byte, n int, id func(int) *claim.ID) []byte {
	least, most, start := id(0).Clock(), uint64(0), len(b)
	for i := range n {
		least, most = min(least, id(i).Clock()), max(most, id(i).Clock())
	}
	width := (bits.Len64(most-least) + 7) / 8
	b = append(binary.LittleEndian.AppendUint64(b, least), byte(width))
	for i := range n {
		b = append(binary.LittleEndian.AppendUint64(b, id(i).Clock()-least)[:len(b)+width], id(i)[8:]...)
	}
	return appendSum(b, start)
}

// IDIn reads one id of a page.
func IDIn(page []byte, i int, id *claim.ID) {
	checkSum(page)
	width := int(page[8])
	b := page[9+i*(width+32):]
	binary.BigEndian.PutUint64(id[:], binary.LittleEndian.Uint64(page)+binary.LittleEndian.Uint64(b)&(1<<(8*width)-1))
	copy(id[8:], b[width:])
}

// Items decodes blocks that are in order of acceptance.
func Items(blocks []claim.Block) ([]Item, error) {
	items, numbers := make([]Item, len(blocks)), make(map[claim.ID]uint64, len(blocks))
	for i, b := range blocks {
		it := &items[i]
		var err error
		it.Claim, it.ID, err = claim.DecodeInPlace(b.Payload)
		if err != nil {
			return nil, err
		}
		if it.Version() > 5 {
			return nil, fmt.Errorf("claim %d is of version %d, which has no columns", i, it.Version())
		}
		it.Signature, numbers[it.ID] = b.Signature, uint64(i)
		for _, p := range it.Parents {
			it.Numbers = append(it.Numbers, numbers[p])
		}
	}
	return items, nil
}
