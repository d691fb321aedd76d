package tally

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/seqset"
)

// Row is what the index keeps of every claim.
type Row struct {
	Seq uint64
	lineage.Summary
	Finding uint64
	At      uint64
	Signer  uint32
	Kind    claim.Kind
	Role    counting.Role

	// link is the seq of the finding's claim before this one. The first has the finding's Topic there.
	link uint64
	// note is a relay's Inheritance, or the rest of another claim's Step. Either starts with the claim's run.
	note   noteRef
	hasRun bool
	// extended says that its step has extras, and spends that it may have spent the key of an observation that came before it.
	extended, spends bool

	oldest uint64 // not stored: see labelOf
}

// Starts reports whether the claim is the first of its finding.
func (r *Row) Starts() bool { return r.Finding == r.Seq }

// States reports whether the claim is an observation or a derivation.
func (r *Row) States() bool { return r.Kind == claim.Observe || r.Kind == claim.Derive }

// HasRun reports whether any of the claim's roots has a run, if one origin signed them all.
func (r *Row) HasRun() bool { return r.hasRun }

// MayHaveKey is true of every claim that has a key or a report.
func (r *Row) MayHaveKey() bool { return r.extended && r.States() }

// MayHaveBuiltAt is true of every observation that has one.
func (r *Row) MayHaveBuiltAt() bool { return r.extended && r.Kind == claim.Observe }

// MayAffectOthers reports whether the claim may change the status or the time of statements that came before it, and so the conclusions on them.
func (r *Row) MayAffectOthers() bool { return r.Role == counting.Retraction || r.spends }

// Where a row's fields lie. A reference has 56 bits, and a distance between seqs 48. At a million
// claims a second, with 250 bytes of notes each, they last for nine years.
const (
	atFew, atSet, atAnchor, atRoot, atFinding, atLink = 0, 7, 14, 21, 27, 33
	atNote, atAt, atSigner, atSize, atFlags           = 39, 46, 53, 57, 61
	atTopOfAt, rowSize                                = 63, 64
)

var rowFields = []int{7, 7, 7, 6, 6, 6, 7, 7, 4, 4, 3}

// rawRow is a Row as it is stored. So that it packs well, seqs are distances back, what is usual is 0, and a field holds
// one sort of number. Origins are a few enrolments or else a set's record, and an anchor is one root or else a record.
type rawRow [rowSize]byte

func (b *rawRow) field(at, size int) uint64 {
	return binary.LittleEndian.Uint64(b[at:]) & (1<<(8*size) - 1)
}

// put overwrites the start of the next field.
func (b *rawRow) put(at int, value uint64) { binary.LittleEndian.PutUint64(b[at:], value) }

func (b *rawRow) signer() uint32 { return binary.LittleEndian.Uint32(b[atSigner:]) }

func (b *rawRow) kind() claim.Kind { return claim.Kind(b[atFlags] & 7) }

func (b *rawRow) finding(seq uint64) uint64 { return seq - b.field(atFinding, 6) }

// newestLeast turns half a lineage reference about, and back, since most are recent and a page packs best what is near its least.
func newestLeast(half uint64) uint64 { return (half - 1) ^ (1<<32 - 1) + 1 }

var usualRole = [8]counting.Role{claim.Observe: counting.Own, claim.Relay: counting.Bystander, claim.Derive: counting.Borrowed}

// usualRoot returns what a row with one root is likely to have.
func (r *Row) usualRoot() uint64 {
	if r.Kind == claim.Observe {
		return r.Seq
	}
	return r.Finding
}

func (b *rawRow) decode(seq uint64, r *Row) {
	flags := binary.LittleEndian.Uint16(b[atFlags:])
	*r = Row{
		Seq: seq, Finding: b.finding(seq), link: b.field(atLink, 6), note: noteRef(b.field(atNote, 7)),
		At: b.field(atAt, 7) | uint64(b[atTopOfAt])<<56, Signer: b.signer(),
		Kind: b.kind(), hasRun: flags&8 != 0, extended: flags&16 != 0, Role: counting.Role(flags>>5&7) ^ usualRole[b.kind()], spends: flags>>8 != 0,
	}
	if !r.Starts() {
		r.link = backTo(r.Finding, seq, r.link)
	}
	r.Summary = lineage.Root(backTo(r.usualRoot(), seq, b.field(atRoot, 6)), r.Signer)
	r.Origins = lineage.Origins{Ref: r.Origins.Ref ^ b.field(atFew, 7)<<1, Size: binary.LittleEndian.Uint32(b[atSize:]) + 1}
	if set := b.field(atSet, 7); set != 0 {
		r.Origins.Ref = newestLeast(set) << 1
	}
	if anchor := b.field(atAnchor, 7); anchor != 0 {
		r.Anchor = lineage.Anchor(newestLeast(anchor) << 1)
	}
}

// encode fills a rawRow that is all 0.
func (b *rawRow) encode(r *Row) {
	if r.Origins.HasRecord() {
		b.put(atSet, newestLeast(r.Origins.Ref>>1))
	} else {
		b.put(atFew, (r.Origins.Ref^lineage.One(r.Signer).Ref)>>1)
	}
	if root, one := r.Anchor.OnlyRoot(); one {
		b.put(atRoot, back(r.usualRoot(), r.Seq, root))
	} else {
		b.put(atAnchor, newestLeast(uint64(r.Anchor)>>1))
	}
	b.put(atFinding, r.Seq-r.Finding)
	if r.Starts() {
		b.put(atLink, r.link)
	} else {
		b.put(atLink, back(r.Finding, r.Seq, r.link))
	}
	b.put(atNote, uint64(r.note))
	b.put(atAt, r.At)
	b.put(atSigner, uint64(r.Signer)|uint64(r.Origins.Size-1)<<32)
	flags := uint64(r.Kind) | bit(r.hasRun)<<3 | bit(r.extended)<<4 | uint64(r.Role^usualRole[r.Kind])<<5 | bit(r.spends)<<8
	binary.LittleEndian.PutUint16(b[atFlags:], uint16(flags))
	b[atTopOfAt] = byte(r.At >> 56)
}

// Row returns the row of a claim.
func (ix *Index) Row(seq uint64) (r Row, err error) {
	err = ix.readRow(seq, &r)
	return r, err
}

func (ix *Index) readRow(seq uint64, r *Row) error {
	if seq >= ix.Claims() {
		return errNoRow(seq)
	} else if ix.cachedRows != nil {
		return ix.cachedRows.read(ix.rows, seq, r)
	}
	var b rawRow
	err := ix.rows.ReadAt(b[:], seq*rowSize)
	b.decode(seq, r)
	return err
}

var scanBuffers = sync.Pool{New: func() any { return new([]byte) }}

// scan calls fn with a column's rows for [from, to), at first so many at a time and then up to most, until it
// returns false. It gives those of all the held claims, and perhaps some of others.
func (ix *Index) scan(column *index.Column, size, from, to, first, most uint64, fn func(first uint64, rows []byte) bool) error {
	more := true
	err := column.EachCarried(from*size, to*size, func(offset uint64, row []byte) bool { more = fn(offset/size, row); return more })
	if err != nil || !more {
		return err
	}
	buffer := scanBuffers.Get().(*[]byte)
	defer scanBuffers.Put(buffer)
	// The reads grow, since many scans end early.
	for from, step := ix.held.Next(max(from, column.First()/size)), first; from < to; step = min(2*step, most) {
		n := min(to-from, step)
		*buffer = slices.Grow((*buffer)[:0], int(n*size))[:n*size]
		if err := column.ReadAt(*buffer, from*size); err != nil || !fn(from, *buffer) {
			return err
		}
		from = ix.held.Next(from + n)
	}
	return nil
}

// scanRows calls fn for the held rows of [from, to) in order, until it returns false.
// It returns an error rather than pass over one, since a collection would then drop what that claim needs.
func (ix *Index) scanRows(from, to uint64, fn func(seq uint64, b *rawRow) bool) error {
	return ix.scanRowsBy(128, 1024, from, to, fn)
}

// scanRowsBy is scanRows, and takes the sizes of scan's reads.
func (ix *Index) scanRowsBy(first, most, from, to uint64, fn func(seq uint64, b *rawRow) bool) error {
	next, to, more := ix.held.Next(from), min(to, ix.held.Head.Claims), true
	err := ix.scan(ix.rows, rowSize, next, to, first, most, func(first uint64, rows []byte) bool {
		for end := first + uint64(len(rows)/rowSize); more && next >= first && next < end; next = ix.held.Next(next + 1) {
			more = fn(next, (*rawRow)(rows[(next-first)*rowSize:]))
		}
		return more && next >= first && next < to
	})
	if err == nil && more && next < to {
		return errNoRow(next)
	}
	return err
}

func errNoRow(seq uint64) error { return fmt.Errorf("%w: no row %d", ledger.ErrInconsistent, seq) }

// EachRowIn calls fn for the rows of some held claims in order, until it returns false.
func (ix *Index) EachRowIn(seqs *seqset.Set, fn func(*Row) bool) (err error) {
	// Passing so many rows costs about as much as starting a scan.
	const near = 256
	var r Row
	end := seqs.Max() + 1
	for seq, more := seqs.Next(0); more && err == nil; seq, more = seqs.Next(seq + 1) {
		passed := 0
		err = ix.scanRows(seq, end, func(at uint64, b *rawRow) bool {
			seq, passed = at, passed+1
			if seqs.Contains(at) {
				b.decode(at, &r)
				more, passed = fn(&r), 0
			}
			return more && passed < near
		})
		if !more {
			break
		}
	}
	return err
}

// EachRow calls fn for the held rows of [from, to) in order, until it returns false.
func (ix *Index) EachRow(from, to uint64, fn func(*Row) bool) error {
	var r Row
	return ix.scanRows(from, to, func(seq uint64, b *rawRow) bool {
		b.decode(seq, &r)
		return fn(&r)
	})
}
