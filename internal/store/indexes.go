package store

import (
	"encoding/binary"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
)

// indexes is everything derived from the log. A finding is known here by the
// seq of its first claim.
type indexes struct {
	db    *index.DB // nil in a snapshot
	epoch func() index.Epoch
	salt  findingSalt

	ids      *index.Table // id → seq
	findings *index.Table // findingKey → finding
	tallies  *index.Table // finding → tally, once it has a second claim
	subjects *index.Table // subjectKey
	postings *index.Table // postingKey
	ranges   *index.Table // the range tree's nodes

	rows    *index.Column // a row for each seq
	notes   *index.Column // inheritances and changes
	signers *index.Column // an enrolment id for each enrolment's number
	graph   *lineage.Graph
}

func openIndexes(fs disk.FS, dir string) (*indexes, error) {
	db, err := index.Open(fs, dir, []index.TableSpec{
		{Name: "ids", Lookups: true}, {Name: "findings", Lookups: true}, {Name: "tallies", Lookups: true},
		{Name: "subjects"}, {Name: "postings"}, {Name: "ranges", Lookups: true},
	}, []string{"rows", "notes", "signers", "lineage"})
	if err != nil {
		return nil, err
	}
	ix := indexesOf(db, newFindingSalt())
	ix.db = db
	return ix, nil
}

// indexParts is an index, or a snapshot of one.
type indexParts interface {
	Table(name string) *index.Table
	Column(name string) *index.Column
	Epoch() index.Epoch
}

func indexesOf(parts indexParts, salt findingSalt) *indexes {
	return &indexes{
		epoch: parts.Epoch, salt: salt,
		ids: parts.Table("ids"), findings: parts.Table("findings"), tallies: parts.Table("tallies"),
		subjects: parts.Table("subjects"), postings: parts.Table("postings"), ranges: parts.Table("ranges"),
		rows: parts.Column("rows"), notes: parts.Column("notes"), signers: parts.Column("signers"),
		graph: lineage.NewGraph(parts.Column("lineage")),
	}
}

// ScanIDs implements reconcile.Source.
func (ix *indexes) ScanIDs(from claim.ID, fn func(claim.ID) bool) error {
	return ix.ids.Scan(from[:], nil, func(key, _ []byte) bool { return fn(claim.ID(key)) })
}

// Node implements reconcile.Source.
func (ix *indexes) Node(key []byte) ([]byte, bool, error) { return ix.ranges.Get(key, nil) }

// PutNode implements reconcile.Source.
func (ix *indexes) PutNode(key, value []byte) { ix.ranges.Put(key, value) }

func seqBytes(seq uint32) (b [4]byte) {
	binary.BigEndian.PutUint32(b[:], seq)
	return b
}

// getSeq looks up a table whose values are seqs.
func getSeq(table *index.Table, key []byte) (seq uint32, ok bool, err error) {
	var buffer [4]byte
	value, ok, err := table.Get(key, buffer[:0])
	if !ok || err != nil {
		return 0, false, err
	}
	return binary.BigEndian.Uint32(value), true, nil
}

func (ix *indexes) seqOf(id *claim.ID) (seq uint32, held bool, err error) {
	return getSeq(ix.ids, id[:])
}

// row is what the index keeps of each claim.
type row struct {
	position blocklog.Position
	lineage.Summary
	finding uint32
	relay   bool
	// note is a relay's inheritance or, for a claim that added to its finding's
	// origins after the first, that change. It is 0 otherwise.
	note noteRef
}

// A row is a position of 48 bits, a set, an anchor and a note of 40 each, and a finding.
const rowSize = 6 + 5 + 5 + 5 + 4

func (ix *indexes) appendRow(r *row) {
	note := uint64(r.note) << 1
	if r.relay {
		note |= 1
	}
	var b [rowSize + 4]byte // each number overwrites the spare bytes of the one before
	binary.LittleEndian.PutUint64(b[0:], uint64(r.position))
	binary.LittleEndian.PutUint64(b[6:], uint64(r.Origins))
	binary.LittleEndian.PutUint64(b[11:], uint64(r.Anchor))
	binary.LittleEndian.PutUint64(b[16:], note)
	binary.LittleEndian.PutUint32(b[21:], r.finding)
	ix.rows.Append(b[:rowSize])
}

func (ix *indexes) row(seq uint32) (row, error) {
	const bits40, bits48 = 1<<40 - 1, 1<<48 - 1
	offset := uint64(seq) * rowSize
	if offset >= ix.rows.Len() {
		return row{}, fmt.Errorf("%w: no row %d", errInconsistent, seq)
	}
	var b [rowSize]byte
	if err := ix.rows.ReadAt(b[:], offset); err != nil {
		return row{}, err
	}
	note := binary.LittleEndian.Uint64(b[16:]) & bits40
	return row{
		position: blocklog.Position(binary.LittleEndian.Uint64(b[0:]) & bits48),
		Summary: lineage.Summary{
			Origins: lineage.SetRef(binary.LittleEndian.Uint64(b[6:]) & bits40),
			Anchor:  lineage.Anchor(binary.LittleEndian.Uint64(b[11:]) & bits40),
		},
		finding: binary.LittleEndian.Uint32(b[21:]), relay: note&1 == 1, note: noteRef(note >> 1),
	}, nil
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
		return n, fmt.Errorf("%w: no note %d", errInconsistent, ref)
	}
	b := buffer[:min(uint64(len(buffer)), ix.notes.Len()-offset)]
	if err := ix.notes.ReadAt(b, offset); err != nil {
		return n, err
	}
	err = readUvarints(b, &n[0], &n[1], &n[2], &n[3])
	return n, err
}
