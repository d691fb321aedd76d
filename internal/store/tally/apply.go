package tally

import (
	"bytes"
	"cmp"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// apply indexes one claim, in time linear in the number of its parents.
func (w *Writer) apply(e *Entry) (err error) {
	parents := e.read.parents
	for i, seq := range e.Parents {
		if parents[i].Kind != 0 && parents[i].Seq == seq {
			continue
		}
		if err = w.readRow(seq, &parents[i]); err == nil && e.Claim.Kind == claim.Relay {
			e.read.inherited, err = w.Inheritance(&parents[i])
		}
		if err != nil {
			return err
		}
	}
	w.Graph.Use(e.read.sets)
	w.base = cmp.Or(w.base, timeBase(e.Claim.At|1))
	r := Row{Seq: e.Seq, At: e.Claim.At, Signer: e.signer, Kind: e.Claim.Kind}
	switch r.Kind {
	case claim.Observe:
		r.Summary, r.Role = lineage.Root(r.Seq, r.Signer), roleOf(&e.Claim, nil)
		err = w.state(e, &r, w.store(r.Signer, ofRun, actOf(&e.Claim).run), 0)
	case claim.Derive:
		err = w.derive(e, &r)
	case claim.Relay:
		err = w.relay(e, &r, &parents[0])
	case claim.Retract, claim.Resolve:
		err = w.remark(e, &r, &parents[0])
	}
	if err != nil {
		return err
	}
	var b rawRow
	b.encode(&r)
	w.rows.Append(b[:])
	w.cite(e)
	w.page = append(w.page, r.Signer)
	if pageOf(r.Seq+1) == r.Seq+1 {
		w.turnPage()
	}
	return nil
}

type storedRun struct {
	text []byte
	ref  RunRef
}

// The places in lastRuns.
const ofRun, ofReport, ofKey = 0, 1, 2

func (w *Writer) storeDigest(signer uint32, place int, d *claim.Digest) DigestRef {
	if d.IsZero() {
		return 0
	}
	return DigestRef(w.store(signer, place, string(d[:])))
}

func (w *Writer) store(signer uint32, place int, text string) RunRef {
	if text == "" {
		return 0
	}
	for int(signer) >= len(w.lastRuns) {
		w.lastRuns = append(w.lastRuns, [3]storedRun{})
	}
	last := &w.lastRuns[signer][place]
	if string(last.text) != text {
		last.text, last.ref = append(last.text[:0], text...), w.appendRun(text)
	}
	return last.ref
}

func (w *Writer) derive(e *Entry, r *Row) (err error) {
	w.summaries = w.summaries[:0]
	parents := e.read.parents
	for i := range parents {
		w.summaries = append(w.summaries, parents[i].Summary)
	}
	label, err := w.labelOf(parents, &w.scratch)
	if err != nil {
		return err
	}
	if r.Summary, err = w.Graph.Merge(w.summaries, label); err != nil {
		return err
	}
	d, err := w.descentOf(r, parents)
	r.Role = d.role
	if err == nil {
		err = w.state(e, r, d.run, d.trace)
	}
	if err == nil && r.Role == counting.Own {
		w.postConclusion(r, d.trace)
	}
	return err
}

// roleOf returns the role of a claim that is no derivation.
func roleOf(c *claim.Claim, parents []Row) counting.Role {
	switch kind := c.Kind; {
	case c.Copy:
		return counting.Copy
	case kind == claim.Observe:
		return counting.Own
	case kind == claim.Retract && parents[0].States():
		return counting.Retraction
	case kind == claim.Resolve && parents[0].States():
		return counting.Resolution
	case kind == claim.Retract && parents[0].Role == counting.Resolution:
		return counting.Reopening
	}
	return counting.Bystander
}

// leastRun returns the least run among the roots of some parents, which are of one origin.
func (ix *Index) leastRun(parents []Row) (least RunRef, err error) {
	for i := range parents {
		run, err := ix.RunOf(&parents[i])
		if err == nil && run != 0 && run != least {
			least, err = ix.lesserRun(least, run)
		}
		if err != nil {
			return 0, err
		}
	}
	return least, nil
}

func (ix *Index) lesserRun(a, b RunRef) (RunRef, error) {
	if a == 0 {
		return b, nil
	}
	var roomA, roomB RunText
	textA, err := ix.Run(a, &roomA)
	if err != nil {
		return 0, err
	}
	textB, err := ix.Run(b, &roomB)
	if bytes.Compare(textB, textA) < 0 {
		return b, err
	}
	return a, err
}

// relay adds a message to the parent's finding, and never an origin.
func (w *Writer) relay(e *Entry, r, parent *Row) error {
	r.Summary, r.Finding, r.hasRun = parent.Summary, parent.Finding, parent.hasRun
	r.note = w.appendInheritance(r, e.read.inherited.relayedBy(&e.Claim))
	return w.standBy(r)
}

// standBy adds a Bystander to its finding.
func (w *Writer) standBy(r *Row) error {
	h, err := w.head(r.Finding, w.entry.read.headHint(r.Finding))
	if parent := &w.entry.read.parents[0]; parent.Starts() {
		h.Topic = Topic(parent.link)
	}
	return cmp.Or(err, w.join(r, &h, nil))
}

// remark adds a retraction or a resolve to its parent's finding. Whether it
// has any effect depends on the records, so that is left to readers.
func (w *Writer) remark(e *Entry, r, parent *Row) error {
	run, err := w.RunOf(parent)
	if err != nil {
		return err
	}
	r.Summary, r.Finding, r.hasRun = parent.Summary, parent.Finding, parent.hasRun
	w.signers.retracts(r.Signer)
	if r.Role = roleOf(&e.Claim, e.read.parents); r.Role == counting.Bystander {
		r.note = w.appendNote(r.Finding, uint64(run))
		return w.standBy(r)
	}
	s := Step{Claim: r.claim(), Text: run}
	s.Clock = e.ID.Clock()
	s.aim(&e.Claim, parent)
	r.extended = s.hasExtras()
	if r.Role == counting.Retraction {
		w.fileRetraction(e.ID, r.Finding, &s.Claim)
	}
	return w.addStep(r, &s)
}

// state puts an observation or derivation in its finding, which it may start.
func (w *Writer) state(e *Entry, r *Row, run RunRef, trace counting.Trace) (err error) {
	s := Step{Claim: r.claim(), Text: run}
	act := actOf(&e.Claim)
	s.Clock, s.Trace, s.BuiltAt, r.hasRun = e.ID.Clock(), trace, act.builtAt, run != 0
	s.Method = methodOf(r, &e.Claim)
	s.ReportRef = w.storeDigest(r.Signer, ofReport, &act.report)
	s.KeyRef = s.ReportRef
	if e.Claim.Key != act.report {
		s.KeyRef = w.storeDigest(r.Signer, ofKey, &e.Claim.Key)
	}
	r.extended = s.hasExtras()
	var joins bool
	if r.Finding, joins, err = w.find(&e.finding, &e.read.finding); err != nil {
		return err
	} else if joins {
		return w.addStep(r, &s)
	}
	s.start(r.Origins)
	r.Finding, r.note = r.Seq, w.appendStep(r.Seq, &s)
	w.scratch = appendNumbers(w.scratch[:0], r.Seq)
	w.findings.PutHinted(e.finding[:], w.scratch, &e.read.finding)
	if e.read.filing == nil {
		w.filing = appendFiling(w.filing[:0], &e.Claim)
		w.terms = appendTerms(w.terms[:0], &e.Claim)
		e.read.filing, e.read.terms = w.filing, w.terms
	}
	w.batch.Add(w.similar, r.Seq, e.read.terms)
	r.link = uint64(e.read.filing.topic())
	w.postSortKey(SortKey{s.Clock, e.finding.start(), r.Seq})
	w.findingCount++
	if e.Claim.SameAs != "" {
		if err := w.fileLink(r, &s); err != nil {
			return err
		}
	}
	w.postLinked(r.Seq, r.Topic(), &s.Sum, 0)
	return w.file(e.read.filing, &s, &e.Claim)
}

// act is what a statement says of the execution behind it.
type act struct {
	run     string
	report  claim.Digest
	builtAt uint64
}

// actOf gives a copy none, so that it uses no run and dates none.
func actOf(c *claim.Claim) act {
	if c.Copy {
		return act{}
	}
	return act{c.Run, c.Report, c.Reopens()}
}

// methodOf returns a claim's method, if it can ever count.
func methodOf(r *Row, c *claim.Claim) counting.Method {
	if r.Role != counting.Own {
		return 0
	}
	return counting.MethodOf(c.Method)
}

func (w *Writer) addStep(r *Row, s *Step) error {
	h, err := w.head(r.Finding, w.entry.read.headHint(r.Finding))
	if err != nil {
		return err
	}
	before := w.entry.read.last
	if before == nil || before.Seq != h.LastStep || h.LastStep < h.Floor {
		last, err := w.lastStep(r.Finding, &h)
		before = &last
		if err != nil {
			return err
		}
	}
	if err := s.follow(before, r.Origins, w.union); err != nil {
		return err
	}
	if err := w.applyRun(r.Finding, &h, before, s); err != nil {
		return err
	}
	w.applyKeys(r, &h, before, s)
	w.updateEldest(r.Finding, &h, before, s)
	methods := h.Methods
	if err := w.applyMethod(r.Finding, &h, before, s); err != nil {
		return err
	}
	r.note, h.LastStep = w.appendStep(r.Finding, s), r.Seq
	w.postLevels(r.Finding, h.Eldest, &before.Sum, &s.Sum)
	if h.Claims == 1 {
		h.Topic = before.topic
	}
	if s.Role == counting.Own && (s.Grown == s.Seq || h.Methods > methods) {
		w.postLinked(r.Finding, h.Topic, &s.Sum, h.Methods)
	}
	if err := w.join(r, &h, s); err != nil {
		return err
	}
	if w.entry.Claim.SameAs != "" {
		return w.fileLink(r, s)
	} else if r.Role == counting.Retraction {
		return w.applyRetractedLink(r, h.Topic)
	}
	return nil
}

func (w *Writer) union(a, b lineage.Origins) (lineage.Origins, error) {
	if a == b {
		return a, nil
	}
	return w.Graph.Union(a, b)
}
