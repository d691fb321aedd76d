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

// Shakes reports whether the claim may withdraw observations that came before it, and so the conclusions on them.
func (r *Row) Shakes() bool { return r.Role == counting.Retraction || r.spends }

// Where a row's fields lie. A seq or a reference has 56 bits, which at a million
// claims a second last for over ten years of a thousand bytes of notes each.
const (
	atOrigins, atAnchor, atFinding, atLink, atNote = 0, 7, 14, 21, 28
	atAt, atSigner, atSize, atFlags, atTopOfAt     = 35, 42, 46, 50, 51
	rowSize                                        = 52
)

// rowFields splits the origins, whose reference may be a few enrolments end to end.
var rowFields = []int{2, 2, 3, 7, 7, 7, 7, 7, 4, 4, 2}

// rawRow is a Row as it is stored. So that it packs well, seqs are distances back,
// and what an observation that starts a finding would have in a field is 0.
type rawRow [rowSize]byte

func (b *rawRow) field(at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) & (1<<56 - 1) }

func (b *rawRow) signer() uint32 { return binary.LittleEndian.Uint32(b[atSigner:]) }

func (b *rawRow) kind() claim.Kind { return claim.Kind(b[atFlags] & 7) }

func (b *rawRow) finding(seq uint64) uint64 { return seq - b.field(atFinding) }

func (b *rawRow) decode(seq uint64, r *Row) {
	r.Seq, r.Finding, r.link, r.note = seq, b.finding(seq), b.field(atLink), noteRef(b.field(atNote))
	if !r.Starts() {
		r.link = seq - r.link
	}
	r.oldest = 0
	r.At, r.Signer = b.field(atAt)|uint64(b[atTopOfAt]&127)<<56, b.signer()
	root := lineage.Root(seq, r.Signer)
	r.Origins = lineage.Origins{Ref: b.field(atOrigins) ^ root.Origins.Ref, Size: binary.LittleEndian.Uint32(b[atSize:]) ^ root.Origins.Size}
	r.Anchor = root.Anchor ^ lineage.Anchor(b.field(atAnchor))
	flags := b[atFlags]
	r.Kind, r.Role, r.hasRun = b.kind(), counting.Role(flags>>4&7), flags>>7 == 1
	r.extended, r.spends = flags&8 != 0, b[atTopOfAt]>>7 == 1
}

func (b *rawRow) encode(r *Row) {
	root, link := lineage.Root(r.Seq, r.Signer), r.link
	if !r.Starts() {
		link = r.Seq - link
	}
	// Each of these overwrites the spare byte of the one before.
	binary.LittleEndian.PutUint64(b[atOrigins:], r.Origins.Ref^root.Origins.Ref)
	binary.LittleEndian.PutUint64(b[atAnchor:], uint64(r.Anchor^root.Anchor))
	binary.LittleEndian.PutUint64(b[atFinding:], r.Seq-r.Finding)
	binary.LittleEndian.PutUint64(b[atLink:], link)
	binary.LittleEndian.PutUint64(b[atNote:], uint64(r.note))
	binary.LittleEndian.PutUint64(b[atAt:], r.At)
	binary.LittleEndian.PutUint32(b[atSigner:], r.Signer)
	binary.LittleEndian.PutUint32(b[atSize:], r.Origins.Size^root.Origins.Size)
	b[atFlags] = byte(r.Kind) | byte(bit(r.extended))<<3 | byte(r.Role)<<4 | byte(bit(r.hasRun))<<7
	b[atTopOfAt] = byte(r.At>>56) | byte(bit(r.spends))<<7
}

// Row returns the row of a claim.
func (ix *Index) Row(seq uint64) (r Row, err error) {
	err = ix.readRow(seq, &r)
	return r, err
}

func (ix *Index) readRow(seq uint64, r *Row) error {
	if seq >= ix.Claims() {
		return errNoRow(seq)
	}
	var b rawRow
	err := ix.rows.ReadAt(b[:], seq*rowSize)
	b.decode(seq, r)
	return err
}

var scanBuffers = sync.Pool{New: func() any { return new([]byte) }}

// scan calls fn with a column's rows for [from, to), up to most at a time, until it
// returns false. It gives those of all the held claims, and perhaps some of others.
func (ix *Index) scan(column *index.Column, size, from, to, most uint64, fn func(first uint64, rows []byte) bool) error {
	more := true
	err := column.EachCarried(from*size, to*size, func(offset uint64, row []byte) bool { more = fn(offset/size, row); return more })
	if err != nil || !more {
		return err
	}
	buffer := scanBuffers.Get().(*[]byte)
	defer scanBuffers.Put(buffer)
	// The reads grow, since many scans end early.
	for from, step := ix.held.Next(max(from, column.First()/size)), max(most/8, 1); from < to; step = min(2*step, most) {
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
	next, to, more := ix.held.Next(from), min(to, ix.held.Head.Claims), true
	err := ix.scan(ix.rows, rowSize, next, to, 1024, func(first uint64, rows []byte) bool {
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
