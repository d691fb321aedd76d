package tally

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/similar"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Entry is an accepted claim on its way into the index.
type Entry struct {
	Seq     uint64
	ID      claim.ID
	Claim   claim.Claim // its text need last only until Apply returns
	Size    int         // of its block
	Parents []uint64    // their seqs

	finding findingKey // of an observation or derivation
	signer  uint32
	read    *reading // see Ahead
}

func (e *Entry) states() bool { return e.Claim.Kind == claim.Observe || e.Claim.Kind == claim.Derive }

// Prepare does the part of Apply that needs no index. It may run on any goroutine, and needs only Claim.
func (w *Writer) Prepare(e *Entry) {
	if e.states() {
		e.finding = w.salt.keyOf(new(e.Claim.Finding()))
	}
}

// Writer adds claims to the index. It is for one goroutine at a time.
type Writer struct {
	Index
	Meter        Meter
	signers      signerTable
	findingCount uint64
	linkedTopics map[Topic]bool // see linked.go
	citations    []citation     // those of the last sheet
	ledger       *ledger.Writer
	tip          ledger.Tip // as it was at the start of this turn

	// Each enrolment's latest run, report and key, since an import gives the same one many times. It
	// is forgotten at each commit, so that no claim refers to bytes of an earlier generation.
	lastRuns [][3]storedRun

	// Scratch space.
	entry     *Entry
	scratch   []byte
	runText   RunText
	summaries []lineage.Summary
	blank     reading // for an entry that no Ahead has looked at
	filing    filing
	terms     []similar.Term
}

// Open returns the Writer of an index whose last commit had this Meta, or none. largeAfter must be the same at each opening.
func Open(db Parts, meta []byte, records Records, l *ledger.Writer, largeAfter uint64) (*Writer, error) {
	w := &Writer{
		signers: signerTable{Signing: Signing{Arrivals: new(Arrivals)}, records: records, column: db.Column("signers")},
		ledger:  l, tip: l.Tip(),
	}
	w.Index = indexOf(db, unposted{codec: newCodec(), largeAfter: largeAfter}, &w.tip)
	if err := w.signers.load(); err != nil {
		return nil, err
	}
	if len(meta) == 0 {
		w.salt = salt{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}
	} else {
		n := make([]uint64, 4+2*len(w.signers.ids))
		tail, err := readNumbers(meta, w.salt[:])
		if err == nil {
			tail, err = readNumbers(tail, n)
		}
		if err == nil {
			w.shelf = make([]uint64, n[2]%shelfBlocks)
			tail, err = readNumbers(tail, w.shelf)
		}
		if err == nil {
			w.tail, err = parseOpenBlock(tail)
		}
		if err != nil {
			return nil, err
		}
		w.findingCount, w.base, w.raisedBelow = n[0], timeBase(n[1]), n[3]
		for i := range w.signers.ids {
			claims, bytes := n[4+2*i], n[5+2*i]
			w.Meter.totals = append(w.Meter.totals, Usage{claims >> 1, bytes})
			if claims&1 == 1 {
				w.signers.retracted.Add(uint32(i))
			}
		}
	}
	if err := w.signers.refresh(w.seqOf); err != nil {
		return nil, err
	}
	w.signers.Arrivals.restart(w.arrival())
	w.retractedBelow = w.Claims()
	return w, cmp.Or(w.loadPage(), w.loadCitations(), w.loadLinks())
}

// Meta returns what must be committed with the index: the salt, the number of findings, the timeBase, raisedBelow, for each
// enrolment its usage and whether it has retracted, and the catalogue's last shelf and block. It also closes the batch of similar's postings.
func (w *Writer) Meta() []byte {
	w.batch.Close(w.similar)
	b := appendNumbers(appendNumbers(nil, w.salt[:]...), w.findingCount, uint64(w.base), uint64(len(w.shelf)), w.raisedBelow)
	for i, u := range w.Meter.totals { // only the writer changes them
		b = appendNumbers(b, u.Claims<<1|bit(w.signers.retracted.Has(uint32(i))), u.Bytes)
	}
	for i := range w.lastRuns {
		for j, last := range w.lastRuns[i] {
			w.lastRuns[i][j].text = last.text[:0]
		}
	}
	return w.tail.appendTo(appendNumbers(b, w.shelf...))
}

// State returns the state that goes with the writes so far.
func (w *Writer) State() State {
	return State{w.findingCount, w.unposted, w.signers.Signing}
}

// Look learns which claims have been dropped.
func (w *Writer) Look() { w.tip = w.ledger.Tip() }

// SignersChanged applies the records that have arrived, and reports whether State has changed.
// After an error the index must not be used.
func (w *Writer) SignersChanged() (bool, error) {
	if !w.signers.stale() {
		return false, nil
	}
	err := w.signers.refresh(w.seqOf)
	w.signers.Arrivals.add(w.arrival())
	return true, err
}

func (w *Writer) seqOf(id *claim.ID) (seq uint64, held bool, err error) {
	return w.ledger.SeqOf(id, new(index.Hint))
}

func (w *Writer) arrival() Arrival { return Arrival{w.signers.SignerTable.Applied(), w.Claims()} }

// Replayed says that all so far is from before the store was opened, so that it is not known when any of it came.
func (w *Writer) Replayed() {
	w.Meter.Restart(time.Now())
	w.signers.Arrivals.restart(w.arrival())
}

// Apply indexes claims in order of seq. After an error the index is half-written, and must not be used.
func (w *Writer) Apply(entries []*Entry) error {
	w.Look()
	return w.ApplyLooked(entries)
}

// ApplyLooked is Apply for a goroutine that runs beside the ledger's writer, after Look.
func (w *Writer) ApplyLooked(entries []*Entry) error {
	w.signers.number(entries)
	const distance = 8
	for _, e := range entries[:min(distance, len(entries))] {
		w.prefetch(e)
	}
	for i, e := range entries {
		if i+distance < len(entries) {
			w.prefetch(entries[i+distance])
		}
		if e.Seq != w.Claims() {
			return fmt.Errorf("%w: claim %d comes after %d rows", ledger.ErrInconsistent, e.Seq, w.Claims())
		}
		w.entry = e
		if e.read == nil {
			e.read = w.blank.empty(len(e.Parents))
		}
		if err := w.apply(e); err != nil {
			return err
		}
	}
	w.entry = nil
	w.Graph.Use(nil)
	w.appendTags(entries)
	w.Meter.add(time.Now(), entries)
	return nil
}

// prefetch starts to load what no Ahead has read, or what has been written since.
func (w *Writer) prefetch(e *Entry) {
	r := e.read
	if r == nil && e.states() {
		w.findings.Prefetch(e.finding[:])
	} else if e.states() {
		w.findings.PrefetchHinted(&r.finding)
	}
	if r != nil && r.hasHead {
		w.heads.PrefetchHinted(&r.head)
	}
	for i, seq := range e.Parents {
		if r == nil || r.parents[i].Kind == 0 {
			w.rows.Prefetch(seq * rowSize)
		}
	}
}
