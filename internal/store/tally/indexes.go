package tally

import (
	"encoding/binary"
	"fmt"

	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/ledger"
)

// This package's part of the index.
var (
	Tables = []index.TableSpec{
		{Name: "findings", Lookups: true}, {Name: "tallies", Lookups: true}, {Name: "subjects"}, {Name: "postings"},
	}
	Columns = []index.ColumnSpec{{Name: "rows", Row: rowSize}, {Name: "notes"}, {Name: "signers", Whole: true}, {Name: "lineage"}}
)

// indexes is the writer's side of those tables and columns, or a snapshot's.
type indexes struct {
	salt findingSalt

	findings *index.Table // findingKey → finding
	tallies  *index.Table // finding → tally, once it has a second claim
	subjects *index.Table // subjectKey
	postings *index.Table // postingKey

	rows    *index.Column // a row for each seq
	notes   *index.Column // inheritances and changes
	signers *index.Column // an enrolment id for each enrolment's number
	graph   *lineage.Graph
}

// indexParts is an index, or a snapshot of one.
type indexParts interface {
	Table(name string) *index.Table
	Column(name string) *index.Column
}

func indexesOf(parts indexParts, salt findingSalt) *indexes {
	return &indexes{
		salt:     salt,
		findings: parts.Table("findings"), tallies: parts.Table("tallies"),
		subjects: parts.Table("subjects"), postings: parts.Table("postings"),
		rows: parts.Column("rows"), notes: parts.Column("notes"), signers: parts.Column("signers"),
		graph: lineage.NewGraph(parts.Column("lineage")),
	}
}

func seqBytes(seq uint64) (b [8]byte) {
	binary.BigEndian.PutUint64(b[:], seq)
	return b
}

// getSeq looks up a table whose values are seqs.
func getSeq(table *index.Table, key []byte) (seq uint64, ok bool, err error) {
	var buffer [8]byte
	value, ok, err := table.Get(key, buffer[:0])
	if !ok || err != nil {
		return 0, false, err
	}
	return binary.BigEndian.Uint64(value), true, nil
}

// row is what the index keeps of each claim.
type row struct {
	lineage.Summary
	finding uint64
	relay   bool
	// note is a relay's inheritance or, for a claim that added to its finding's
	// origins after the first, that change. It is 0 otherwise.
	note noteRef
}

// A row is a set, an anchor, a note and a finding.
const rowSize = 4 * 8

func (ix *indexes) appendRow(r *row) {
	note := uint64(r.note) << 1
	if r.relay {
		note |= 1
	}
	var b [rowSize]byte
	for i, n := range [...]uint64{uint64(r.Origins), uint64(r.Anchor), note, r.finding} {
		binary.LittleEndian.PutUint64(b[8*i:], n)
	}
	ix.rows.Append(b[:])
}

func (ix *indexes) row(seq uint64) (row, error) {
	var b [rowSize]byte
	err := ix.rows.ReadAt(b[:], seq*rowSize)
	at := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
	return row{lineage.Summary{Origins: lineage.SetRef(at(0)), Anchor: lineage.Anchor(at(1))}, at(3), at(2)&1 == 1, noteRef(at(2) >> 1)}, err
}

// noteRef refers to a few numbers in the notes column. 0 is none.
type noteRef uint64

const noteNumbers = 4

func (ix *indexes) appendNote(a, b, c, d uint64) noteRef {
	var buffer [noteNumbers * binary.MaxVarintLen64]byte
	return noteRef(ix.notes.Append(appendUvarints(buffer[:0], a, b, c, d)) + 1)
}

func (ix *indexes) note(ref noteRef) (n [noteNumbers]uint64, err error) {
	var buffer [noteNumbers * binary.MaxVarintLen64]byte
	offset := uint64(ref) - 1
	if offset >= ix.notes.Len() {
		return n, fmt.Errorf("%w: no note %d", ledger.ErrInconsistent, ref)
	}
	b := buffer[:min(uint64(len(buffer)), ix.notes.Len()-offset)]
	if err := ix.notes.ReadAt(b, offset); err != nil {
		return n, err
	}
	err = readUvarints(b, &n[0], &n[1], &n[2], &n[3])
	return n, err
}
