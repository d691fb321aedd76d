// Package tally derives counts, findings and lists from the accepted claims, and
// answers queries about them. One Writer applies claims, parents first. Queries
// read what it has published, and never hold it up.
//
// A finding is known here by the seq of its first claim.
package tally

import (
	"encoding/binary"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Version changes with the layout of any table or column. An index of another version is rebuilt.
const Version = 3

// Entry is an accepted claim. It and all that it points to are good only until Apply returns.
type Entry struct {
	Seq     uint64
	ID      claim.ID
	Claim   claim.Claim
	Size    int      // of its block
	Parents []uint64 // their seqs, in the order of Claim.Parents

	finding findingKey // set by Prepare, unless it is a relay
}

// Writer applies claims to the index. Only Prepare may run beside its other methods.
type Writer struct {
	ix       *indexes
	source   Signers
	signers  signerTable
	findings uint64
	parents  []row
}

// State is what a Writer knows beyond the index, at one moment. It never changes.
type State struct {
	Findings    uint64
	salt        findingSalt
	census      *lineage.Census
	revocations uint64 // how many the census is sure to reflect
}

// Open returns the writer of an index that was committed with meta, which is empty in a new one.
func Open(db *index.DB, meta []byte, signers Signers) (*Writer, error) {
	w, salt := &Writer{source: signers}, newFindingSalt()
	if len(meta) > 0 {
		if len(meta) != len(salt)+8 {
			return nil, fmt.Errorf("%w: its head has %d bytes", ledger.ErrInconsistent, len(meta))
		}
		salt, w.findings = findingSalt(meta), binary.BigEndian.Uint64(meta[len(salt):])
	}
	w.ix = indexesOf(db, salt)
	return w, w.signers.load(w.ix.signers, signers)
}

// Meta returns what must be committed with the index.
func (w *Writer) Meta() []byte {
	return binary.BigEndian.AppendUint64(append([]byte(nil), w.ix.salt[:]...), w.findings)
}

// State returns what is to be published with the index.
func (w *Writer) State() State {
	return State{w.findings, w.ix.salt, w.signers.publish(), w.signers.revocations}
}

// Prepare does the work on an entry that needs only its Claim and ID.
func (w *Writer) Prepare(e *Entry) {
	if e.Claim.Kind != claim.Relay {
		e.finding = w.ix.salt.keyOf(e.Claim.Finding())
	}
}

// Apply indexes prepared entries, whose seqs follow on from the last. It does work
// linear in the number of parents, and reads no further ancestor. After an error
// the index is half-written, and the store must not go on.
func (w *Writer) Apply(entries []*Entry) error {
	for _, e := range entries {
		if err := w.apply(e); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) apply(e *Entry) (err error) {
	w.parents = w.parents[:0]
	for _, seq := range e.Parents {
		parent, err := w.ix.row(seq)
		if err != nil {
			return err
		}
		w.parents = append(w.parents, parent)
	}
	signer := w.signers.number(e.Claim.Enrolment, w.ix.signers, w.source)
	var r row
	switch e.Claim.Kind {
	case claim.Observe:
		r.Summary = lineage.Root(e.Seq, signer)
		err = w.applyStatement(e, &r)
	case claim.Derive:
		if r.Summary, err = w.merge(); err == nil {
			err = w.applyStatement(e, &r)
		}
	default:
		err = w.applyRelay(e, &r)
	}
	w.ix.appendRow(&r)
	w.ix.post(listOfSigner, uint64(signer), e.Seq)
	return err
}

func (w *Writer) merge() (lineage.Summary, error) {
	summaries := make([]lineage.Summary, 0, 8)
	for i := range w.parents {
		summaries = append(summaries, w.parents[i].Summary)
	}
	return w.ix.graph.Merge(summaries)
}

// applyRelay adds a message to the parent's finding, and never an origin.
func (w *Writer) applyRelay(e *Entry, r *row) error {
	parent := &w.parents[0]
	inherited, err := w.ix.inheritance(e.Parents[0], parent)
	if err != nil {
		return err
	}
	r.Summary, r.finding, r.relay = parent.Summary, parent.finding, true
	r.note = w.ix.appendInheritance(e.Seq, inherited.relayedBy(&e.Claim))
	t, err := w.ix.tally(r.finding)
	t.relays++
	w.join(r.finding, t, e.Seq)
	return err
}

// applyStatement puts an observation or derivation in its finding, which it may start.
func (w *Writer) applyStatement(e *Entry, r *row) error {
	finding, joins, err := getSeq(w.ix.findings, e.finding[:])
	if err != nil {
		return err
	}
	if !joins {
		r.finding = e.Seq
		return w.startFinding(e, contribution(e.Seq, r))
	}
	r.finding = finding
	t, err := w.ix.tally(finding)
	if err != nil {
		return err
	}
	if r.note, err = w.ix.addTo(finding, t, e.Seq, contribution(e.Seq, r)); r.note != 0 {
		t.lastChange = r.note
	}
	w.join(finding, t, e.Seq)
	return err
}

func (w *Writer) join(finding uint64, t tally, seq uint64) {
	t.claims++
	w.ix.putTally(finding, t)
	w.ix.post(listOfFinding, finding, seq)
}

func (w *Writer) startFinding(e *Entry, first standing) error {
	var buffer [256]byte
	value := seqBytes(e.Seq)
	w.ix.findings.Put(e.finding[:], value[:])
	w.ix.subjects.Put(subjectKey(buffer[:], e.Claim.Subject, e.Seq), nil)
	if e.Claim.Verdict != "" {
		w.ix.post(listOfVerdict, verdictNumber(e.Claim.Verdict), e.Seq)
	}
	w.findings++
	return w.ix.postLevels(e.Seq, standing{}, first)
}
