package tally

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// Rows and notes lie in the order of acceptance, so in a store that is larger than memory each
// finding of a subject, and each step of a finding, would cost several disk reads. Covering entries repeat
// them in the order of subjects. A finding's first claim leaves its covering entry in the subjects table, and each
// later claim leaves one in the "cards" table. The writer reads them only to link a subject.

// Topic names a subject in any letter case. Others may share it, which only costs their readers time.
type Topic uint32

const topicSize = 4

func (t Topic) append(b []byte) []byte { return binary.BigEndian.AppendUint32(b, uint32(t)) }

func topicIn(b []byte) Topic { return Topic(binary.BigEndian.Uint32(b)) }

func topicOfFolded(folded []byte) Topic { return Topic(xxhash.Sum64(folded)) }

func topicOf(filed string) Topic {
	return topicOfFolded(AppendFolded(make([]byte, 0, 128), []byte(filed)))
}

// CoveringEntry is a finding as it stands, as far as its covering entries tell.
type CoveringEntry struct {
	Finding uint64
	Tag     VerdictTag
	// Subject and Verdict are as they were signed, or both empty.
	Subject, Verdict string
	// BodyTag is 0 if there is a verdict.
	BodyTag BodyTag
	// Head and Step, which is the last, hold only if Whole. The head's Last, Eldest, Start, Keyed and Methods are left out.
	Head  Head
	Step  Step
	Whole bool
}

// BodyTag is never 0. Bodies whose tags differ do so in more than letter case.
type BodyTag byte

// BodyTagOf returns the tag of a body.
func BodyTagOf(body string) BodyTag { return max(BodyTag(foldedHash(body)), 1) }

// A first covering entry is the VerdictTag, the first step, its Cited if that is not its Own, and any verdict, or else noVerdict and the BodyTag.
const (
	mostVerdict = 48   // a longer one is read from the log
	noVerdict   = 0xff // no UTF-8 holds it
)

func topicOfFirstCoveringEntry(key, _ []byte) uint64 {
	filed := appendUnshifted(make([]byte, 0, 256), SubjectEntry{key: key}.shifted())
	return uint64(topicOfFolded(AppendFolded(make([]byte, 0, 256), filed)))
}

// appendFirstCoveringEntry leaves out the verdict unless the key spells the subject as it was signed.
func (t timeBase) appendFirstCoveringEntry(b []byte, f filing, s *Step, c *claim.Claim) []byte {
	b = t.appendStep(append(b, byte(f.verdict())), s, s.Cited != s.Own)
	if s.Cited != s.Own {
		b = appendNumbers(b, s.Cited.Ref, uint64(s.Cited.Size))
	}
	if c.Verdict == "" {
		b = append(b, noVerdict, byte(f.bodyTag()))
	} else if f.asSigned() && len(c.Verdict) <= mostVerdict {
		b = append(b, c.Verdict...)
	}
	return b
}

// readFirst makes c the covering entry of a finding with one claim, but for its Topic.
func (c *CoveringEntry) readFirst(t timeBase, filed string, finding uint64, value []byte) error {
	if len(value) == 0 {
		return errCutShort
	}
	*c = CoveringEntry{Finding: finding, Tag: VerdictTag(value[0]), Head: firstHead(finding), Whole: true}
	rest, cites, err := t.readStep(value[1:], finding, &c.Step)
	origins := [2]uint64{lineage.One(c.Step.Enrolment).Ref, 1}
	if cites && err == nil {
		rest, err = readNumbers(rest, origins[:])
	}
	if len(rest) == 2 && rest[0] == noVerdict {
		c.BodyTag = BodyTag(rest[1])
	} else if len(rest) > 0 {
		c.Subject, c.Verdict = filed, string(rest)
	}
	c.Step.start(lineage.Origins{Ref: origins[0], Size: uint32(origins[1])})
	return err
}

// A later covering entry's key is the Topic, the finding and the step, both newest first. Bystanders share one covering entry, whose key ends before
// any step. Its value is the head's Claims and Relays, or nothing once the finding is thinned. A step's has the
// step, its Steps and perhaps its Names before those, and its Sum after them. Only the newest needs more than the first three: see trimCoveringEntry.
const ofBystander = mostSeq

func appendCoveringEntryKey(key []byte, topic Topic, finding, step uint64) []byte {
	key = falling.append(topic.append(key), finding)
	if step == ofBystander {
		return key
	}
	return falling.append(key, step-finding)
}

func parseCoveringEntryKey(key []byte) (finding, step uint64) {
	finding, rest := falling.cut(key[topicSize:])
	if len(rest) == 0 {
		return finding, ofBystander
	}
	step, _ = falling.cut(rest)
	return finding, finding + step
}

func topicOfCoveringEntry(key, _ []byte) uint64 { return uint64(topicIn(key)) }

// putCoveringEntry writes the covering entry of the claim that has just joined a finding. A Bystander has no step.
func (w *Writer) putCoveringEntry(r *Row, h *Head, s *Step) error {
	if h.Thinned() {
		return nil
	}
	step := uint64(ofBystander)
	if s != nil {
		step = s.Seq
	}
	key := appendCoveringEntryKey(w.scratch[:0], h.Topic, r.Finding, step)
	if s == nil {
		w.scratch = appendNumbers(key, h.Claims, h.Relays)
	} else {
		b, err := w.appendNames(appendNumbers(w.base.appendStep(key, s, false), s.Steps), s)
		if err != nil {
			return err
		}
		w.scratch = appendSparse(appendNumbers(b, h.Claims, h.Relays), s.appendSum(make([]uint64, 0, sumNumbers), r.Finding)...)
	}
	w.coveringEntries.Put(w.scratch[:len(key)], w.scratch[len(key):])
	return nil
}

// trimCoveringEntry shortens a step's covering entry that follows that of a later step of its finding.
func trimCoveringEntry(previous, key, value []byte) []byte {
	_, step := falling.cut(key[topicSize:])
	if ofFinding := key[:len(key)-len(step)]; len(previous) <= len(ofFinding) || !bytes.HasPrefix(previous, ofFinding) {
		return value
	}
	rest, _ := timeBase(0).readLaterStep(value, 0, new(Step)) // a malformed covering entry leaves no rest, and so stays whole
	return value[:len(value)-len(rest)]
}

// voidCoveringEntries tells readers that a finding's covering entries no longer count.
func (w *Writer) voidCoveringEntries(finding uint64, h *Head) {
	w.coveringEntries.Put(appendCoveringEntryKey(w.scratch[:0], h.Topic, finding, ofBystander), nil)
}

// appendStep appends what a step's row would tell, with a flag, and then its own numbers and its method unless all are 0.
func (t timeBase) appendStep(b []byte, s *Step, flag bool) []byte {
	at, plain := t.short(s.At), s.Text == 0 && s.Clock == s.At && s.detail() == 0 && !s.hasExtras()
	b = appendNumbers(b, at>>60<<33|uint64(s.Enrolment)<<1|bit(plain), at<<4|bit(flag)<<3|uint64(s.Role))
	if plain {
		return b
	}
	return appendSparse(b, append(s.appendOwn(make([]uint64, 0, ownNumbers+1)), uint64(s.Method))...)
}

// readStep undoes appendStep.
func (t timeBase) readStep(b []byte, seq uint64, s *Step) (rest []byte, flag bool, err error) {
	var row [2]uint64
	var n [ownNumbers + 1]uint64
	if rest, err = readNumbers(b, row[:]); err == nil && row[0]&1 == 0 {
		rest, err = readSparse(rest, n[:])
	}
	*s = Step{Claim: counting.Claim{Seq: seq, At: t.clock(row[0]>>33<<60 | row[1]>>4), Enrolment: uint32(row[0] >> 1), Role: counting.Role(row[1] & 7)}}
	s.setOwn(n[:])
	return rest, row[1]&8 != 0, err
}

// scanCoveringEntries calls fn for a topic's covering entries from one on, to the last of a finding, until it returns false.
func (ix *Index) scanCoveringEntries(topic Topic, finding, step, lastFinding uint64, fn func(finding, step uint64, value []byte) bool) error {
	// A finding's first step has no later covering entry.
	from := appendCoveringEntryKey(make([]byte, 0, 48), topic, finding, step)
	to := appendCoveringEntryKey(from[len(from):], topic, lastFinding, lastFinding)
	return ix.coveringEntries.ScanGroup(uint64(topic), from, to, func(key, value []byte) bool {
		finding, step := parseCoveringEntryKey(key)
		return fn(finding, step, value)
	})
}

// update brings first covering entries of one topic, newest first, up to date.
func (ix *Index) update(coveringEntries []CoveringEntry) (err error) {
	// To pass more of a finding's older steps would cost more than to start again beyond them.
	const mostPassed = 32
	for again := true; again && len(coveringEntries) > 0 && err == nil; {
		again = false
		passed := 0
		scanErr := ix.scanCoveringEntries(coveringEntries[0].Head.Topic, coveringEntries[0].Finding, ofBystander, coveringEntries[len(coveringEntries)-1].Finding, func(finding, step uint64, value []byte) bool {
			for coveringEntries[0].Finding > finding {
				coveringEntries, passed = coveringEntries[1:], 0
			}
			if c := &coveringEntries[0]; c.Finding == finding && c.Step.Seq == finding {
				err = c.readLater(ix.base, step, value)
			} else {
				passed++
				if passed > mostPassed {
					again = true
					if c.Finding == finding {
						coveringEntries = coveringEntries[1:]
					}
				}
			}
			return err == nil && !again
		})
		err = cmp.Or(err, scanErr)
	}
	return err
}

// readLaterStep reads a later step's covering entry as far as trimCoveringEntry leaves it.
func (t timeBase) readLaterStep(value []byte, seq uint64, s *Step) (rest []byte, err error) {
	var steps [1]uint64
	if rest, _, err = t.readStep(value, seq, s); err == nil {
		rest, err = readNumbers(rest, steps[:])
	}
	if s.Steps = steps[0]; err != nil {
		return nil, err
	}
	return s.readNames(rest)
}

func (c *CoveringEntry) readLater(t timeBase, step uint64, value []byte) (err error) {
	if step != ofBystander {
		value, err = t.readLaterStep(value, step, &c.Step)
	}
	if len(value) == 0 { // a trimmed covering entry comes first only in a thinned finding
		c.Whole = false
		return err
	}
	var n [2]uint64
	value, err = readNumbers(value, n[:])
	c.Head.Claims, c.Head.Relays = max(c.Head.Claims, n[0]), max(c.Head.Relays, n[1])
	if step == ofBystander || err != nil {
		return err
	}
	var sum [sumNumbers]uint64
	_, err = readSparse(value, sum[:])
	c.Step.setSum(c.Finding, sum[:])
	c.Head.LastStep = step
	return err
}

// EachCoveringEntry calls fn, newest first, for the findings with a filed subject that are not above from and
// whose tags are wanted, until it returns false. It reads so many at a time.
func (ix *Index) EachCoveringEntry(filed string, from uint64, batch int, wanted func(VerdictTag) bool, fn func(*CoveringEntry) bool) (err error) {
	var coveringEntries []CoveringEntry
	more := true
	flush := func() {
		err = ix.update(coveringEntries)
		for i := 0; i < len(coveringEntries) && more && err == nil; i++ {
			coveringEntries[i].Whole = coveringEntries[i].Whole && !ix.held.WasDropped(coveringEntries[i].Finding)
			more = fn(&coveringEntries[i])
		}
		coveringEntries = coveringEntries[:0]
	}
	first, topic := appendKeyEnd(shifted([]byte(filed)), from), topicOf(filed)
	scanErr := ix.subjects.ScanGroup(uint64(topic), first, endOfPrefix(first[:len(filed)+1]), func(key, value []byte) bool {
		if n := len(coveringEntries); n == cap(coveringEntries) { // they are large, and append would allocate four batches on the way to one
			coveringEntries = slices.Grow(coveringEntries, max(1, min(3*n, batch-n)))
		}
		coveringEntries = append(coveringEntries, CoveringEntry{})
		c := &coveringEntries[len(coveringEntries)-1]
		err = c.readFirst(ix.base, filed, findingOfSubjectKey(key), value)
		c.Head.Topic = topic
		if err == nil && wanted != nil && !wanted(c.Tag) {
			coveringEntries = coveringEntries[:len(coveringEntries)-1]
		} else if err == nil && len(coveringEntries) == batch {
			flush()
		}
		return more && err == nil
	})
	if err = cmp.Or(err, scanErr); err == nil {
		flush()
	}
	return err
}

// EachCoveringEntryInOtherCase is EachCoveringEntry for the subjects that differ from this one only in letter case.
func (ix *Index) EachCoveringEntryInOtherCase(ctx context.Context, filed string, batch int, fn func(*CoveringEntry) bool) error {
	spellings, err := ix.otherCases(ctx, filed)
	for i, more := 0, true; i < len(spellings) && more && err == nil; i++ {
		err = ix.EachCoveringEntry(spellings[i], math.MaxUint64, batch, nil, func(c *CoveringEntry) bool { more = fn(c); return more })
	}
	return err
}
