package blocklog

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/pack"
)

// An entry of a packed file is one plain record, or a frame of several. Numbers are little-endian.
//
//	entry:         CRC-32C of the rest u32 | first position u64 | salt u32 | twice the body's length, plus 1 for a frame u32 | body
//	a plain body:  signature | payload
//	a framed body: the length of the steps, a varint | steps | frame
//
// A record's stamp is its salt plus its position. Each record of a frame starts where the last one ends, and has the same
// salt, unless there are steps. Then each but the first has one: a varint of twice the gap before it, plus 1 if a new salt follows.
const (
	entryHeaderSize = 20
	longestBody     = pack.MaxFrameBytes + 1<<10
	// frameOverhead is about what an entry with a frame takes besides its codes.
	frameOverhead = entryHeaderSize + 19
)

func (r *Record) salt() uint32 { return r.Stamp - uint32(r.Position) }

// unpack gives a record that is Packed its payload, and reports whether it could.
func (r *Record) unpack() bool {
	block := []claim.Block{r.Block}
	if r.Payload == nil && pack.Decode([]pack.Code{*r.Code}, block, 0, new([]byte)) == nil {
		r.Payload = block[0].Payload
	}
	return r.Payload != nil
}

func entryPosition(b []byte) Position { return Position(binary.LittleEndian.Uint64(b[4:])) }

func isFrame(b []byte) bool { return b[16]%2 == 1 }

// entrySize returns the size that the entry starting in b says it has.
func entrySize(b []byte) (size int, plausible bool) {
	if len(b) < entryHeaderSize {
		return 0, false
	}
	body := int(binary.LittleEndian.Uint32(b[16:]) / 2)
	return entryHeaderSize + body, body > len(sig.Signature{}) && body <= longestBody
}

// entryAt returns the entry at the start of b, or nil if it fails its checksum.
func entryAt(b []byte) []byte {
	if size, ok := entrySize(b); ok && size <= len(b) && binary.LittleEndian.Uint32(b) == crc32.Checksum(b[4:size], castagnoli) {
		return b[:size:size]
	}
	return nil
}

// appendEntry appends an entry of the first n of some records: a frame if their codes allow it, and else one plain record.
func appendEntry(b []byte, records []Record, codes []pack.Code) (_ []byte, n int) {
	start, first := len(b), &records[0]
	b = append(b, make([]byte, entryHeaderSize)...)
	body := len(b)
	b, n = pack.Join(b, codes)
	if n > 0 {
		b = slices.Insert(b, body, stepsOf(records[:n])...)
	} else {
		b = append(append(b, first.Signature[:]...), first.Payload...)
	}
	binary.LittleEndian.PutUint64(b[start+4:], uint64(first.Position))
	binary.LittleEndian.PutUint32(b[start+12:], first.salt())
	binary.LittleEndian.PutUint32(b[start+16:], uint32(2*(len(b)-body)+min(n, 1)))
	binary.LittleEndian.PutUint32(b[start:], crc32.Checksum(b[start+4:], castagnoli))
	return b, max(n, 1)
}

// stepsOf returns the steps with their length before them.
func stepsOf(records []Record) []byte {
	steps := make([]byte, 0, pack.MaxFrameBlocks)
	for i := 1; i < len(records); i++ {
		r, last := &records[i], &records[i-1]
		if gap := uint64(r.Position - last.End()); r.salt() == last.salt() {
			steps = binary.AppendUvarint(steps, 2*gap)
		} else {
			steps = binary.LittleEndian.AppendUint32(binary.AppendUvarint(steps, 2*gap+1), r.salt())
		}
	}
	if len(steps) == 0 || slices.Max(steps) == 0 {
		return []byte{0}
	}
	return append(binary.AppendUvarint(nil, uint64(len(steps))), steps...)
}

// entry is one that has been opened. The records of a frame have a Code, and no payload.
type entry struct {
	records []Record
	frame   []byte // nil if it is plain
	codes   []pack.Code
	bound   bool          // the codes have their dictionary
	blocks  []claim.Block // those that have been decoded
}

// open reads an entry that has passed its checksum. It reuses the memory of the last, and points into b.
func (e *entry) open(b []byte) (ok bool) {
	at, salt, body := entryPosition(b), binary.LittleEndian.Uint32(b[12:]), b[entryHeaderSize:]
	e.records, e.frame, e.bound, e.blocks = e.records[:0], nil, false, e.blocks[:0]
	if !isFrame(b) {
		block := claim.Block{Signature: sig.Signature(body), Payload: body[len(sig.Signature{}):]}
		e.records = append(e.records, Record{Position: at, Stamp: salt + uint32(at), Block: block})
		return true
	}
	length, n := binary.Uvarint(body)
	if n <= 0 || length > uint64(len(body)-n) {
		return false
	}
	steps, frame := body[n:n+int(length)], body[n+int(length):]
	codes, err := pack.Outline(e.codes, frame)
	e.frame, e.codes, e.records = frame, codes, slices.Grow(e.records, len(codes))
	for i := range codes {
		e.records = append(e.records, Record{at, salt + uint32(at), claim.Block{Signature: codes[i].Signature()}, &codes[i]})
		step, n := binary.Uvarint(steps)
		at, steps = e.records[i].End()+Position(step/2), steps[max(n, 0):]
		if step%2 == 1 && len(steps) >= 4 {
			salt, steps = binary.LittleEndian.Uint32(steps), steps[4:]
		}
	}
	return err == nil
}

func (e *entry) end() Position { return e.records[len(e.records)-1].End() }

// find returns the place among the records of the one at a position, or -1.
func (e *entry) find(at Position) int {
	for i := range e.records {
		if e.records[i].Position == at {
			return i
		}
	}
	return -1
}

// Detail is how much is read of a record that is packed. A plain one always comes with its payload.
type Detail uint8

// The details, from the dearest down. Each has passed its checksum, and has its position, stamp, size and signature.
const (
	Unpacked Detail = iota // its payload
	Packed                 // its Code, and its payload only if that leans on others
	Coded                  // its Code alone
	Outlined               // no more. Its Code is of no use.
)

// record returns one of the records, and appends any payloads that it decodes to room.
func (e *entry) record(i int, detail Detail, all *dictionaries, room *[]byte) (Record, error) {
	r := e.records[i]
	if e.frame == nil || detail == Outlined {
		return r, nil
	}
	if !e.bound {
		id, _ := pack.DictionaryOf(e.frame) // it has been opened
		d, err := all.get(id)
		if err != nil {
			return Record{}, err
		} else if _, err := pack.Split(e.codes, e.frame, d); err != nil {
			return Record{}, &DamageError{all.dir, Span{e.records[0].Position, e.end()}}
		}
		e.bound = true
	}
	if detail == Coded || detail == Packed && r.Code.Leans() == 0 {
		return r, nil
	}
	e.blocks = append(e.blocks, make([]claim.Block, len(e.codes)-len(e.blocks))...)
	if pack.Decode(e.codes, e.blocks, i, room) != nil {
		return Record{}, &DamageError{all.dir, Span{r.Position, r.End()}}
	} else if detail == Unpacked {
		r.Code = nil
	}
	r.Payload = e.blocks[i].Payload
	return r, nil
}
