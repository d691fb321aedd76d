package pack

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"sync"
	"weak"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// A dictionary is stored and sent as a zstd frame of the following. Numbers are little-endian.
//
//	a time u64, near those of its claims | the three distributions, a u16 for each symbol | a zstd dictionary
//
// The zstd dictionary is number 1, and has the same distributions and firstRepeats.
const (
	zstdDictionaryHeader = "\x37\xa4\x30\xec\x01\x00\x00\x00"
	mostContent          = 1 << placeBits

	// MaxDictionaryBytes bounds a dictionary's Bytes.
	MaxDictionaryBytes = mostContent + 1<<10
)

var firstRepeats = [3]uint32{1, 4, 8}

// DictionaryID is the start of the SHA-256 of a dictionary's Bytes. Zero stands for no dictionary.
type DictionaryID [16]byte

// IDOf returns the id of the dictionary that has some Bytes.
func IDOf(stored []byte) DictionaryID {
	sum := sha256.Sum256(stored)
	return DictionaryID(sum[:])
}

// IsZero reports whether the id stands for no dictionary.
func (id DictionaryID) IsZero() bool { return id == DictionaryID{} }

func (id DictionaryID) String() string { return hex.EncodeToString(id[:]) }

// Dictionary is pieces of claims' text, which codes copy from, and the tables that they are written in. It never changes.
type Dictionary struct {
	id           DictionaryID
	stored       []byte
	content      // whose text has a stride of spare capacity
	huffmanTable huffmanTable
	states       [len(numbers)]stateTable

	indexing sync.Mutex // guards index
	index    weak.Pointer[index]
}

// ID returns the dictionary's name. That of nil is zero.
func (d *Dictionary) ID() DictionaryID {
	if d == nil {
		return DictionaryID{}
	}
	return d.id
}

// Bytes returns the dictionary as it is stored and sent. Do not write to them.
func (d *Dictionary) Bytes() []byte { return d.stored }

// NewerThan reports whether the dictionary was made from later claims than another, which may be nil.
func (d *Dictionary) NewerThan(other *Dictionary) bool { return other == nil || d.time > other.time }

// Memory returns about how many bytes the dictionary takes in memory, while nothing is packed with it.
func (d *Dictionary) Memory() int { return len(d.stored) + cap(d.known) + 16<<10 }

// ParseDictionary reads a dictionary's Bytes, which may be anybody's, and keeps no reference to them. Only its ID shows damage.
func ParseDictionary(stored []byte) (*Dictionary, error) {
	c, ok := parseContent(stored)
	if !ok {
		return nil, ErrMalformed
	}
	c.known = slices.Grow(c.known, stride)
	d := &Dictionary{id: IDOf(stored), stored: slices.Clone(stored), content: c}
	d.huffmanTable.read(c.huffman)
	for kind := range d.states {
		d.states[kind].fill(kind, c.distributions[kind])
	}
	return d, nil
}

// content is what a dictionary says.
type content struct {
	time          uint64
	distributions [len(numbers)]distribution
	huffman       []byte // the description of the literals' table
	known         []byte // the text
}

func (c *content) appendZstdTables(b []byte) []byte {
	b = append(append(b, zstdDictionaryHeader...), c.huffman...)
	for kind, d := range c.distributions {
		b = d.appendTo(b, numbers[kind].log)
	}
	b, _ = binary.Append(b, binary.LittleEndian, firstRepeats) // its size is fixed
	return b
}

func (c *content) stored() []byte {
	b := binary.LittleEndian.AppendUint64(nil, c.time)
	b, _ = binary.Append(b, binary.LittleEndian, slices.Concat(c.distributions[:]...)) // its size is fixed
	// The options are valid.
	z, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true), zstd.WithWindowSize(mostContent))
	return z.EncodeAll(append(c.appendZstdTables(b), c.known...), nil)
}

func parseContent(stored []byte) (c content, ok bool) {
	if len(stored) > MaxDictionaryBytes {
		return c, false
	}
	z, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostContent)) // the options are valid
	defer z.Close()
	var header zstd.Header
	_ = header.Decode(stored) // it only says how much room to make
	b, err := z.DecodeAll(stored, make([]byte, 0, min(header.FrameContentSize, mostContent)+stride))
	if err != nil || len(b) < timeSize {
		return c, false
	}
	c.time, b = binary.LittleEndian.Uint64(b), b[timeSize:]
	for kind, n := range numbers {
		d := make(distribution, n.symbols)
		size, err := binary.Decode(b, binary.LittleEndian, d)
		if err != nil || !d.valid(n.log) {
			return c, false
		}
		c.distributions[kind], b = d, b[size:]
	}
	tables := bytes.TrimPrefix(b, []byte(zstdDictionaryHeader))
	_, rest, err := huff0.ReadTable(tables, nil)
	if err != nil {
		return c, false
	}
	c.huffman = tables[:len(tables)-len(rest)]
	c.known, ok = bytes.CutPrefix(b, c.appendZstdTables(nil))
	return c, ok
}

// index is a dictionary as encoders need it.
type index struct {
	content
	grams  grams
	tables [len(numbers)]fse
}

// sharedIndex returns the dictionary's index, which lasts for as long as anyone holds it.
func (d *Dictionary) sharedIndex() *index {
	d.indexing.Lock()
	defer d.indexing.Unlock()
	if x := d.index.Value(); x != nil {
		return x
	}
	x := &index{content: d.content, grams: gramsOf(d.known)}
	for kind := range x.tables {
		x.tables[kind] = newFSE(d.distributions[kind], numbers[kind].log)
	}
	d.index = weak.Make(x)
	return x
}
