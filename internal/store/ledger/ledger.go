// Package ledger numbers the accepted claims, and finds them by number or by id.
// A claim's seq is its place in this node's order of acceptance, from 0.
//
// One Writer enters claims that are in the log. Everyone else reads a State.
package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/seqset"
)

// ErrInconsistent means that the index must be rebuilt.
var ErrInconsistent = errors.New("the index disagrees with the log")

// ErrNoSuchPosition means that a position lies beyond the head, or among claims that have expired.
var ErrNoSuchPosition = errors.New("the log has no such position")

// IDsTable maps each id to its seq, as a varint. If the claim has been dropped before, its former seq may follow.
const IDsTable = "ids"

// The ledger's part of the index. A row of places is a place, and survivors ends in the set of the held seqs below Whole.
var (
	Tables  = []index.TableSpec{{Name: IDsTable, Lookups: true, Numbered: true}}
	Columns = []index.ColumnSpec{{Name: "places", Row: placeSize, Fields: []int{7, 1, 4, 4}, Stride: 2}, {Name: "survivors", Whole: true}}
)

// place is a claim's record, as the index knows it.
type place struct {
	position    blocklog.Position
	size, stamp uint32
}

const placeSize = 16

func parsePlace(b []byte) place {
	position := blocklog.Position(binary.LittleEndian.Uint64(b))
	return place{position, binary.LittleEndian.Uint32(b[8:]), binary.LittleEndian.Uint32(b[12:]) + uint32(position)}
}

func (p place) end() blocklog.Position { return p.position + blocklog.Position(p.size) }

// Extent is how far a ledger goes. It is committed with the index.
type Extent struct {
	Head Mark
	// End is the position in the log after the last claim.
	End blocklog.Position
	// Dropped is how many of the claims before Head are no longer held.
	Dropped uint64
	// Whole is the seq from which none has been dropped.
	Whole       uint64
	SurvivorsAt uint64
	// Base is the seq at which the index began. Claims before a dropped one have other seqs in an index with another Base.
	Base uint64
}

// Held returns the number of claims that are held.
func (e *Extent) Held() uint64 { return e.Head.Claims - e.Dropped }

// Tip is what a Writer has entered. It never changes.
type Tip struct {
	Extent
	log       *blocklog.Log
	recent    recent
	survivors *seqset.Set
	// No claim from returnsEnd on has a former seq.
	returnsEnd uint64
}

// Writer enters claims.
type Writer struct {
	tip               Tip
	ids               *index.Table
	places, survivors *index.Column
	unsaved           *seqset.Set // survivors that the column lacks
}

// NewWriter returns the writer of an index that was committed with an extent.
func NewWriter(db *index.DB, log *blocklog.Log, e Extent) (*Writer, error) {
	tip := Tip{Extent: e, log: log, recent: recent{first: e.Head.Claims}}
	if e.Dropped > 0 {
		tip.returnsEnd = e.Head.Claims
	}
	w := &Writer{tip, db.Table(IDsTable), db.Column("places"), db.Column("survivors"), nil}
	return w, w.loadSurvivors()
}

// Tip returns what has been entered, for publishing together with the index.
func (w *Writer) Tip() Tip { return w.tip }

// Claims returns the seq that the next claim will get.
func (w *Writer) Claims() uint64 { return w.tip.Head.Claims }

// Prefetch starts to load what SeqOf or Enter will look at first.
func (w *Writer) Prefetch(h *index.Hint) { w.ids.PrefetchHinted(h) }

// SeqOf finds a claim among all that have been entered. The hint is what Look gave for it, or is zero.
func (w *Writer) SeqOf(id *claim.ID, h *index.Hint) (seq uint64, held bool, err error) {
	var buffer [binary.MaxVarintLen64]byte
	value, held, err := w.ids.GetHinted(id[:], h, buffer[:0])
	seq = seqIn(value)
	return seq, held && !w.tip.WasDropped(seq), err
}

// Holds reports whether a seq, which may be Unknown, is that of a held claim.
func (w *Writer) Holds(seq uint64) bool { return w.tip.Holds(seq) }

// Enter gives the next seq to a record of the log.
func (w *Writer) Enter(id *claim.ID, h *index.Hint, record *blocklog.Record) {
	seq := w.tip.Head.Claims
	var b [placeSize]byte
	value := binary.AppendUvarint(b[:0], seq)
	if w.tip.Dropped > 0 {
		value = w.withFormer(value, id, h)
	}
	w.ids.PutHinted(id[:], value, h)
	binary.LittleEndian.PutUint64(b[:], uint64(record.Position))
	binary.LittleEndian.PutUint32(b[8:], uint32(record.Size()))
	binary.LittleEndian.PutUint32(b[12:], record.Stamp-uint32(record.Position)) // its salt, which seldom changes and so takes no room
	w.places.Append(b[:])
	w.tip.recent.add(seq, Brief{*id, record.Stamp})
	w.tip.Head, w.tip.End = Mark{seq + 1, record.Stamp}, record.End()
}

// KeepBriefs lets go of the memory for claims below a seq, but for the latest few.
func (w *Writer) KeepBriefs(from uint64) {
	w.tip.recent.forget(min(from, w.Claims()-min(w.Claims(), leastRecent)))
}

func seqIn(value []byte) uint64 {
	seq, _ := binary.Uvarint(value)
	return seq
}

// State is the accepted claims at one moment. It is good until its snapshot is released.
type State struct {
	*Tip
	ids    *index.Table
	places *index.Column
}

// On joins a tip and the snapshot that it was published with.
func (t *Tip) On(snapshot *index.Snapshot) State {
	return State{t, snapshot.Table(IDsTable), snapshot.Column("places")}
}

// First returns the seq from which the columns have a row for every claim, dropped or not. Survivors may lie below it.
func (s State) First() uint64 { return s.places.First() / placeSize }

// SeqOf finds an accepted claim.
func (s State) SeqOf(id *claim.ID) (seq uint64, held bool, err error) {
	var buffer [binary.MaxVarintLen64]byte
	value, held, err := s.ids.Get(id[:], buffer[:0])
	seq = seqIn(value)
	return seq, held && !s.WasDropped(seq), err
}

// Unknown stands for the seq of a claim that is not accepted.
const Unknown = math.MaxUint64

// Look is SeqOf for many ids. It fills in each one's seq or Unknown, and a hint that spares the Writer the disk.
func (s State) Look(ids []*claim.ID, hints []index.Hint, seqs []uint64) error {
	err := s.ids.Look(len(ids), func(i int) ([]byte, *index.Hint) { return ids[i][:], &hints[i] })
	for i := range seqs {
		value, found, _ := hints[i].Value()
		if seqs[i] = seqIn(value); !found || s.WasDropped(seqs[i]) {
			seqs[i] = Unknown
		}
	}
	return err
}

// ScanIDs calls fn for each id at or after from, in order, until fn returns false.
func (s State) ScanIDs(from claim.ID, fn func(claim.ID) bool) error {
	return s.Scan(from[:], nil, func(id []byte, _ uint64) bool { return fn(claim.ID(id)) })
}

// Scan calls fn for each held id in [from, to), in order, until fn returns false. A nil to means no end.
func (s State) Scan(from, to []byte, fn func(id []byte, seq uint64) bool) error {
	return s.ids.Scan(from, to, func(key, value []byte) bool {
		seq := seqIn(value)
		return s.WasDropped(seq) || fn(key, seq)
	})
}

func (s State) place(seq uint64) (place, error) {
	var b [placeSize]byte
	err := s.places.ReadAt(b[:], seq*placeSize)
	return parsePlace(b[:]), err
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

// ReusingReader returns a Reader for many claims, each of which is valid only until the next is read.
func (s State) ReusingReader() Reader { return Reader{s, s.log.ReusingReader()} }

// With returns a Reader like this one, whose records have another detail. Only its Record and Each are of use.
func (r Reader) With(detail blocklog.Detail) Reader { return Reader{r.State, r.records.With(detail)} }

// Record reads a claim's record.
func (r Reader) Record(seq uint64) (blocklog.Record, error) {
	if !r.Holds(seq) {
		return blocklog.Record{}, fmt.Errorf("%w: no claim %d", ErrInconsistent, seq)
	}
	p, err := r.place(seq)
	if err != nil {
		return blocklog.Record{}, err
	}
	return r.records.ReadSized(p.position, int(p.size))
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

// Each calls fn with the held records from one seq up to another. A payload is valid during the call only.
// An end beyond the head is ErrNoSuchPosition: it is the caller's, and no sign of damage.
func (s State) Each(from, to uint64, fn func(blocklog.Record) error) error {
	return s.eachRun(from, to, func(positions []blocklog.Position, end blocklog.Position) error {
		return s.log.Each(positions, end, fn)
	})
}

// Each is the State's, with the records that this Reader gives.
func (r Reader) Each(from, to uint64, fn func(blocklog.Record) error) error {
	return r.eachRun(from, to, func(positions []blocklog.Position, end blocklog.Position) error {
		return r.records.Each(positions, end, fn)
	})
}

func (s State) eachRun(from, to uint64, read func(positions []blocklog.Position, end blocklog.Position) error) error {
	if to > s.Head.Claims {
		return ErrNoSuchPosition
	}
	const most = 256
	var rows [most * placeSize]byte
	var positions [most]blocklog.Position
	for from = s.Next(from); from < to; {
		n := 1
		for n < most && from+uint64(n) < to && s.Holds(from+uint64(n)) {
			n++
		}
		if err := s.places.ReadAt(rows[:n*placeSize], from*placeSize); err != nil {
			return err
		}
		var last place
		for i := range n {
			last = parsePlace(rows[i*placeSize:])
			positions[i] = last.position
		}
		if err := read(positions[:n], last.end()); err != nil {
			return err
		}
		from = s.Next(from + uint64(n))
	}
	return nil
}

// Held is an accepted claim as it was signed. Its text lies in the bytes that were read.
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
	if h.Claim, h.ID, err = claim.DecodeInPlace(h.Record.Payload); err != nil {
		return h, fmt.Errorf("%w: %v: %w", blocklog.ErrDamaged, h.Record.Position, err)
	}
	return h, nil
}

// Brief returns a held claim's id, from memory if it is recent.
func (r Reader) Brief(seq uint64) (Brief, error) {
	if seq >= r.recent.first && seq < r.Head.Claims {
		return r.recent.at(seq), nil
	}
	h, err := r.Load(seq)
	return Brief{h.ID, h.Record.Stamp}, err
}

// HasMark reports whether the mark after so many claims is still known.
func (s State) HasMark(claims uint64) bool {
	return claims == 0 || claims == s.Head.Claims || claims < s.Head.Claims && (claims > s.First() || s.Holds(claims-1))
}

// MarkAt returns the mark after so many claims. If that is no longer known, it is one that Knows denies.
func (s State) MarkAt(claims uint64) (Mark, error) {
	if claims == s.Head.Claims {
		return s.Head, nil
	} else if claims == 0 || !s.HasMark(claims) {
		return Mark{Claims: claims}, nil
	}
	last, err := s.place(claims - 1)
	return Mark{claims, last.stamp}, err
}

// MarkBefore returns the mark after the last held claim that lies before a position in the log, or the first mark if none does.
func (s State) MarkBefore(end blocklog.Position) (Mark, error) {
	first := s.Next(0)
	if first == s.Head.Claims {
		return s.Head, nil
	} else if p, err := s.place(first); err != nil || p.position >= end {
		return Mark{Claims: first}, err
	}
	last, err := s.lastBefore(first, end)
	if err != nil {
		return Mark{}, err
	}
	return s.MarkAt(last + 1)
}

// Knows reports whether this history passes through a mark.
func (s State) Knows(m Mark) (bool, error) {
	ours, err := s.MarkAt(m.Claims)
	return ours == m && s.HasMark(m.Claims), err
}

// lastBefore returns the last held claim that lies before a position, given one that does. Positions rise with seqs.
func (s State) lastBefore(seq uint64, end blocklog.Position) (uint64, error) {
	for beyond := s.Head.Claims; seq+1 < beyond; {
		middle := seq + (beyond-seq)/2
		next := s.Next(middle)
		if next < beyond {
			if p, err := s.place(next); err != nil {
				return 0, err
			} else if p.position < end {
				seq = next
				continue
			}
		}
		beyond = middle
	}
	return seq, nil
}
