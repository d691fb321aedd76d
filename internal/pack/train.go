package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/huff0"

	"tallowreach.example/echomem/claim"
)

const (
	// FullSample is the bytes of payloads that give the largest dictionary, of up to 2 MiB. Half of that gives half the size, and 5% more bytes a claim.
	FullSample = 16 << 20

	// A dictionary's text is a sample's repeats, up to a share of it and up to a size.
	textShare, fullText = 6, mostContent - 4<<10
)

// One claim in heldOut gives no text, so that the tables fit claims which the dictionary has not seen. A few hundred are enough.
func heldOut(sample []claim.Block) int { return max(8, len(sample)/400) }

// Train makes a dictionary from a sample of claims, the newest last. A FullSample takes about 1.5 s.
func Train(sample []claim.Block) *Dictionary {
	sightings := map[uint64]int{}
	isCommon := func(noise []byte) bool {
		start := binary.BigEndian.Uint64(noise)
		sightings[start]++
		return len(noise) > timeSize && sightings[start] > 2
	}
	var c content
	var text []byte
	var spans []span
	bounds := []int{0}
	for i, block := range sample {
		spans = appendNoise(spans[:0], block.Payload)
		if len(spans) > 0 {
			c.time = binary.BigEndian.Uint64(block.Payload[timeAt:])
		}
		if i%heldOut(sample) != 0 {
			text, _ = separate(text, nil, block.Payload, slices.DeleteFunc(spans, func(s span) bool { return isCommon(block.Payload[s.from:s.to]) }), c.time)
			bounds = append(bounds, len(text))
		}
	}
	c.known = cover(text, bounds, min(len(text)/textShare, fullText))
	c.fitTables(sample)
	d, err := ParseDictionary(c.stored())
	if err != nil {
		return nil
	}
	return d
}

// fitTables makes the tables for the claims that were held out.
func (c *content) fitTables(sample []claim.Block) {
	e := encoder{index: &index{content: *c, grams: gramsOf(c.known)}, effort: Thorough}
	var counts [len(numbers)][64]int
	var literals []byte
	for i := 0; i < len(sample); i += heldOut(sample) {
		e.text = e.text[:0]
		e.parse(sample[i].Payload)
		e.number(0)
		for _, s := range e.sequences {
			offset, length, literals := s.numbers()
			counts[offsets][offset.symbol]++
			counts[matchLengths][length.symbol]++
			counts[literalLengths][literals.symbol]++
		}
		literals = append(literals, e.literals...)
	}
	for kind, n := range numbers {
		c.distributions[kind] = distributionOf(counts[kind][:n.symbols], n.log)
	}
	c.huffman = huffmanFor(literals)
}

// huffmanFor describes a table for some literals, in which every byte has a code.
func huffmanFor(literals []byte) []byte {
	var taken []byte
	for i := 0; i < len(literals); i += 1 + len(literals)/longestText {
		taken = append(taken, literals[i])
	}
	for b := range 256 {
		taken = append(taken, byte(b))
	}
	for { // huff0 gives no table for what it cannot shorten
		var table huff0.Scratch
		if _, _, err := huff0.Compress1X(taken, &table); !errors.Is(err, huff0.ErrIncompressible) {
			return table.OutTable
		}
		taken = append(taken, bytes.Repeat([]byte{' '}, len(taken)/16)...)
	}
}
