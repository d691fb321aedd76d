package pack

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/huff0"

	"tallowreach.example/echomem/claim"
)

// Effort is how many places of the dictionary a Packer tries for each copy.
type Effort uint8

// Light leaves about 5% more bytes than Thorough, in three quarters of the time.
const (
	Light    Effort = 1
	Thorough Effort = 4
)

// Packer makes frames. It is not safe for concurrent use. The Packers of one dictionary share an index of up to 10 MiB,
// which takes up to 0.1 s to make and goes with the last of them. So keep one while there is work.
type Packer struct {
	dictionary  *Dictionary
	encoder     encoder
	huffman     *huff0.Scratch
	frame, code []byte
}

// NewPacker returns a Packer with a dictionary. With nil, its frames hold the payloads as they are.
func NewPacker(d *Dictionary, effort Effort) *Packer {
	p := &Packer{dictionary: d}
	if d != nil {
		p.encoder.index, p.encoder.effort = d.sharedIndex(), effort
		p.huffman, _, _ = huff0.ReadTable(p.encoder.huffman, nil) // it has been read before
		p.huffman.Reuse = huff0.ReusePolicyMust
	}
	return p
}

// Dictionary returns the one that the Packer was made with.
func (p *Packer) Dictionary() *Dictionary { return p.dictionary }

// Pack cuts blocks into frames, in order. The frames' Blocks are parts of the slice given. No payload may be over claim.MaxPayload.
func (p *Packer) Pack(blocks []claim.Block) (frames []Frame) {
	for len(blocks) > 0 {
		n := fit(blocks)
		frames, blocks = append(frames, p.packFrame(blocks[:n:n])), blocks[n:]
	}
	return frames
}

// Repack is Pack for blocks of which some have codes, as CodesOf gives. It copies those that have the Packer's dictionary.
func (p *Packer) Repack(blocks []claim.Block, codes []Code) (frames []Frame) {
	own := make([]Code, len(blocks))
	for i, c := range codes {
		if !c.IsZero() && c.dictionary.ID() == p.dictionary.ID() {
			own[i], own[i].dictionary = c, p.dictionary
		}
	}
	p.Complete(blocks, own)
	for n := 0; len(own) > 0; own, blocks = own[n:], blocks[n:] {
		p.frame, n = Join(p.frame[:0], own)
		frames = append(frames, Frame{Bytes: slices.Clone(p.frame), Dictionary: p.dictionary, Blocks: blocks[:n:n]})
	}
	return frames
}

// Complete gives a new code to each block whose own is not Movable. It reads no other block.
func (p *Packer) Complete(blocks []claim.Block, codes []Code) {
	for from := Movable(codes); from < len(codes); from += Movable(codes[from:]) {
		to := from + 1
		for to < len(codes) && (codes[to].IsZero() || codes[to].leans > 0) {
			to++
		}
		for _, f := range p.Pack(blocks[from:to]) {
			_, _ = Split(codes[from:], f.Bytes, p.dictionary) // it has just been made
			from += len(f.Blocks)
		}
	}
}

// fit returns how many of some blocks go in the first of their frames.
func fit(blocks []claim.Block) int {
	size := 0
	for n := range blocks {
		size += len(blocks[n].Payload)
		if n == MaxFrameBlocks || n > 0 && size > mostShared {
			return n
		}
	}
	return len(blocks)
}

func (p *Packer) packFrame(blocks []claim.Block) Frame {
	p.frame, p.encoder.text = appendHeader(p.frame[:0], len(blocks), p.dictionary), p.encoder.text[:0]
	for i := range blocks {
		payload := blocks[i].Payload
		leans, shorter := p.encode(payload, blocks[:i])
		if !shorter {
			p.code, leans = append(p.code[:0], payload...), 0
		}
		p.code = append(p.code, blocks[i].Signature[:]...)
		c := Code{bytes: p.code, size: int32(len(payload)), leans: uint8(leans)}
		p.frame = c.appendTo(p.frame)
	}
	return Frame{Bytes: slices.Clone(p.frame), Dictionary: p.dictionary, Blocks: blocks}
}

// encode sets code, and returns how many of the frame's earlier blocks that leans on.
func (p *Packer) encode(payload []byte, earlier []claim.Block) (leans int, shorter bool) {
	if p.dictionary == nil {
		return 0, false
	}
	e := &p.encoder
	defer e.pass(payload)
	if !e.parse(payload) {
		return 0, false
	}
	origin := e.start
	for origin > e.earliest {
		leans++
		origin -= len(earlier[len(earlier)-leans].Payload)
	}
	e.number(origin)
	p.code = append(binary.AppendUvarint(p.code[:0], uint64(len(e.noise))), e.noise...)
	p.code = appendSequences(appendLiterals(p.code, e.literals, p.huffman), e.sequences, &e.tables)
	return leans, len(p.code) < min(len(payload), longestText)
}
