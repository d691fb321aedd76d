// Package ledger numbers the accepted claims, and finds them by number or by id.
// A claim's seq is its place in this node's order of acceptance, from 0.
//
// One Writer enters claims that are in the log. Everyone else reads a State.
package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/index"
)

// ErrInconsistent means that the index must be rebuilt.
var ErrInconsistent = errors.New("the index disagrees with the log")

const placeSize = 8

// The ledger's part of the index.
var (
	Tables  = []index.TableSpec{{Name: "ids", Lookups: true}}      // id → seq, as a varint
	Columns = []index.ColumnSpec{{Name: "places", Row: placeSize}} // each seq's position in the log
)

// Extent is how far a ledger goes. It is committed with the index.
type Extent struct {
	Head Mark
	// End is the position in the log after the last claim.
	End blocklog.Position
	// Dropped is how many of the claims before Head are no longer held.
	Dropped uint64
}

// Held returns the number of claims that are held.
func (e *Extent) Held() uint64 { return e.Head.Claims - e.Dropped }

// Tip is what a Writer has entered. It never changes.
type Tip struct {
	Extent
	log    *blocklog.Log
	recent recent
}

// Writer enters claims.
type Writer struct {
	tip    Tip
	ids    *index.Table
	places *index.Column
}

// NewWriter returns the writer of an index that was committed with an extent.
func NewWriter(db *index.DB, log *blocklog.Log, e Extent) *Writer {
	return &Writer{Tip{e, log, recent{first: e.Head.Claims}}, db.Table("ids"), db.Column("places")}
}

// Tip returns what has been entered, for publishing together with the index.
func (w *Writer) Tip() Tip { return w.tip }

// Claims returns the seq that the next claim will get.
func (w *Writer) Claims() uint64 { return w.tip.Head.Claims }

// Prefetch starts to load what a SeqOf or Enter of an id will look at.
func (w *Writer) Prefetch(id *claim.ID) { w.ids.Prefetch(id[:]) }

// SeqOf finds a claim among all that have been entered.
func (w *Writer) SeqOf(id *claim.ID) (seq uint64, held bool, err error) { return seqOf(w.ids, id) }

// Enter gives the next seq to a record of the log.
func (w *Writer) Enter(id *claim.ID, record *blocklog.Record) {
	seq := w.tip.Head.Claims
	var b [binary.MaxVarintLen64]byte
	w.ids.Put(id[:], binary.AppendUvarint(b[:0], seq))
	w.places.Append(binary.LittleEndian.AppendUint64(b[:0], uint64(record.Position)))
	w.tip.recent.add(seq, Brief{*id, record.Stamp})
	w.tip.Head, w.tip.End = Mark{seq + 1, record.Stamp}, record.End()
}

// KeepBriefs lets go of the memory for claims below a seq, but for the latest few.
func (w *Writer) KeepBriefs(from uint64) {
	w.tip.recent.forget(min(from, w.Claims()-min(w.Claims(), leastRecent)))
}

func seqOf(ids *index.Table, id *claim.ID) (seq uint64, held bool, err error) {
	var buffer [binary.MaxVarintLen64]byte
	value, held, err := ids.Get(id[:], buffer[:0])
	return SeqIn(value), held, err
}

// SeqIn returns the seq in a value of the table of ids.
func SeqIn(value []byte) uint64 {
	seq, _ := binary.Uvarint(value)
	return seq
}

// State is the accepted claims at one moment. It is good until its snapshot is released.
type State struct {
	*Tip
	// IDs maps each id to its seq, which SeqIn reads.
	IDs    *index.Table
	places *index.Column
}

// On joins a tip and the snapshot that it was published with.
func (t *Tip) On(snapshot *index.Snapshot) State {
	return State{t, snapshot.Table("ids"), snapshot.Column("places")}
}

// First returns the seq from which every claim is held.
func (s State) First() uint64 { return s.places.First() / placeSize }

// SeqOf finds an accepted claim.
func (s State) SeqOf(id *claim.ID) (seq uint64, held bool, err error) { return seqOf(s.IDs, id) }

// ScanIDs calls fn for each id at or after from, in order, until fn returns false.
func (s State) ScanIDs(from claim.ID, fn func(claim.ID) bool) error {
	return s.IDs.Scan(from[:], nil, func(key, _ []byte) bool { return fn(claim.ID(key)) })
}

// Missing returns those of some ids that are not accepted.
func (s State) Missing(ids []claim.ID) (missing []claim.ID, err error) {
	for i := range ids {
		if _, held, err := s.SeqOf(&ids[i]); err != nil {
			return nil, err
		} else if !held {
			missing = append(missing, ids[i])
		}
	}
	return missing, nil
}

// Reader reads a State's claims by seq, and reads ahead while the seqs run on.
// What it returns stays valid. It is not safe for concurrent use.
type Reader struct {
	State
	records *blocklog.Reader
}

// Reader returns a new Reader.
func (s State) Reader() Reader { return Reader{s, s.log.Reader()} }

// Record reads a claim's record.
func (r Reader) Record(seq uint64) (blocklog.Record, error) {
	if seq >= r.Head.Claims {
		return blocklog.Record{}, fmt.Errorf("%w: no claim %d", ErrInconsistent, seq)
	}
	var b [placeSize]byte
	if err := r.places.ReadAt(b[:], seq*placeSize); err != nil {
		return blocklog.Record{}, err
	}
	return r.records.Read(blocklog.Position(binary.LittleEndian.Uint64(b[:])))
}

// Block reads the block with an id, if it is accepted.
func (r Reader) Block(id *claim.ID) (block claim.Block, held bool, err error) {
	seq, held, err := r.SeqOf(id)
	if !held || err != nil {
		return block, false, err
	}
	record, err := r.Record(seq)
	return record.Block, err == nil, err
}

// Each calls fn with the records from one seq up to another. A payload is valid during the call only.
func (s State) Each(from, to uint64, fn func(blocklog.Record) error) error {
	const most = 512
	var places [(most + 1) * placeSize]byte
	var positions [most + 1]blocklog.Position
	for n := uint64(0); from < to; from += n {
		n = min(to-from, most)
		positions[n] = s.End // unless there is a later claim
		b := places[:min(n+1, s.Head.Claims-from)*placeSize]
		if err := s.places.ReadAt(b, from*placeSize); err != nil {
			return err
		}
		for i := range len(b) / placeSize {
			positions[i] = blocklog.Position(binary.LittleEndian.Uint64(b[i*placeSize:]))
		}
		if err := s.log.Each(positions[:n], positions[n], fn); err != nil {
			return err
		}
	}
	return nil
}

// Held is an accepted claim as it was signed.
type Held struct {
	claim.Claim
	ID     claim.ID
	Record blocklog.Record
}

// Load reads and decodes a claim. The id is worked out from the bytes read, so it always matches them.
func (r Reader) Load(seq uint64) (h Held, err error) {
	if h.Record, err = r.Record(seq); err != nil {
		return h, err
	}
	if h.Claim, h.ID, err = claim.Decode(h.Record.Payload); err != nil {
		return h, fmt.Errorf("%w: %v: %w", blocklog.ErrDamaged, h.Record.Position, err)
	}
	return h, nil
}

// Brief returns a claim's id and stamp, from memory if it is recent.
func (r Reader) Brief(seq uint64) (Brief, error) {
	if seq >= r.recent.first && seq < r.Head.Claims {
		return r.recent.at(seq), nil
	}
	h, err := r.Load(seq)
	return Brief{h.ID, h.Record.Stamp}, err
}

// MarkAt returns the mark after so many claims, which must be at most the head's.
func (r Reader) MarkAt(claims uint64) (Mark, error) {
	if claims == r.First() {
		return Mark{Claims: claims}, nil
	}
	last, err := r.Brief(claims - 1)
	return Mark{claims, last.Stamp}, err
}

// Knows reports whether this history passes through a mark.
func (r Reader) Knows(m Mark) (bool, error) {
	if m.Claims > r.Head.Claims || m.Claims < r.First() {
		return false, nil
	}
	ours, err := r.MarkAt(m.Claims)
	return ours == m, err
}
