package tally

import (
	"crypto/sha256"
	"encoding/binary"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// A reader takes all the steps of an ordinary finding into memory. One crash that a fleet of fuzzers has hit ten million times
// would not fit, so a large finding also has lists that lead to the few steps which bear on one claim: those with the
// same run, say. The writer only appends to them. It leaves out the steps from before the finding was large, which readers list in memory.

// LargeAfter is how many steps a finding may have and not be large. Readers number that many in 16 bits.
const LargeAfter = 1 << 14

// StepList names a list of some of a finding's steps, in the order of their clocks.
type StepList uint64

// The lists that a finding has one of.
const (
	// ListOfStart has the step that made the finding large, which is the first in any list.
	ListOfStart StepList = iota
	// ListOfResolves has the resolves and their retractions.
	ListOfResolves
)

// The lists that each enrolment has one of. Their numbers lie above the enrolment's.
const (
	stepsBy StepList = (iota + 1) << 32
	retractionsBy
	derivationsBy
	evidenceBy
)

// ListOfSigner has all of an enrolment's steps.
func ListOfSigner(enrolment uint32) StepList { return stepsBy | StepList(enrolment) }

// ListOfRetractor has an enrolment's retractions of statements.
func ListOfRetractor(enrolment uint32) StepList { return retractionsBy | StepList(enrolment) }

// ListOfDeriver has an enrolment's derivations.
func ListOfDeriver(enrolment uint32) StepList { return derivationsBy | StepList(enrolment) }

// ListOfGiver has an enrolment's statements that have evidence.
func ListOfGiver(enrolment uint32) StepList { return evidenceBy | StepList(enrolment) }

// ListOfName has the statements with a run, a report or a key. Names that share a list only make a reader take in more.
func ListOfName(name claim.Digest) StepList { return hashedList(name[:]) }

const hashed = 1 << 63

func hashedList(hash []byte) StepList { return StepList(binary.BigEndian.Uint64(hash) | hashed) }

// EachListOfStep calls fn with the lists that a step is in, but for those of its evidence. Its names may be zero.
func EachListOfStep(c *counting.Claim, names Names, fn func(StepList)) {
	fn(ListOfSigner(c.Enrolment))
	switch {
	case c.Role == counting.Retraction:
		fn(ListOfRetractor(c.Enrolment))
		return
	case c.Resolves():
		fn(ListOfResolves)
		return
	case c.Derives():
		fn(ListOfDeriver(c.Enrolment))
	}
	for _, name := range names {
		if !name.IsZero() {
			fn(ListOfName(name))
		}
	}
}

// Large reports whether a finding has lists.
func (ix *Index) Large(h *Head) bool { return h.Claims-h.Relays > ix.largeAfter }

// LargeAfter returns how many steps a finding of this index may have and not be large.
func (ix *Index) LargeAfter() int { return int(ix.largeAfter) }

// Listed is a step in a list.
type Listed struct{ Clock, Seq uint64 }

// An entry's key is the finding, the list, the clock and the seq.
const stepListPrefixSize = 8 + 8

func stepListKey(key []byte, finding uint64, list StepList, step Listed) []byte {
	return rising.append(seqKey(seqKey(seqKey(key, finding), uint64(list)), step.Clock), step.Seq)
}

func parseStepListKey(key []byte) (finding uint64, list StepList, step Listed) {
	step.Clock = seqOfKey(key[stepListPrefixSize:])
	step.Seq, _ = rising.cut(key[stepListPrefixSize+8:])
	return seqOfKey(key), StepList(seqOfKey(key[8:])), step
}

func groupOfStepList(key, _ []byte) uint64 {
	return seqOfKey(key)*0x9e3779b97f4a7c15 ^ seqOfKey(key[8:])
}

// listStep enters a claim in the lists of its finding, if that is large. A Bystander has no step.
func (w *Writer) listStep(r *Row, h *Head, s *Step) error {
	if !w.Large(h) || r.Kind == claim.Relay {
		return nil
	}
	put := func(list StepList) {
		w.scratch = stepListKey(w.scratch[:0], r.Finding, list, Listed{w.entry.ID.Clock(), r.Seq})
		w.stepLists.Put(w.scratch, nil)
	}
	if h.Claims-h.Relays == w.largeAfter+1 {
		put(ListOfStart)
	}
	if s == nil {
		return nil
	}
	names, err := w.NamesOf(s)
	EachListOfStep(&s.Claim, names, put)
	EachListOfEvidence(&s.Claim, w.entry.Claim.Evidence, names[0], put)
	EachListOfLikes(w.entry.Claim.Evidence, put)
	return err
}

// Names is a step's run, report and key. Any may be zero.
type Names [3]claim.Digest

// NamesOf returns a step's.
func (ix *Index) NamesOf(s *Step) (names Names, err error) {
	if s.names != (Names{}) {
		return s.names, nil
	}
	if s.Text != 0 {
		var room RunText
		text, err := ix.Run(s.Text, &room)
		if err != nil {
			return names, err
		}
		names[0] = claim.DigestOf(string(text))
	}
	if names[1], err = ix.Digest(s.ReportRef); err == nil {
		names[2], err = ix.Digest(s.KeyRef)
	}
	return names, err
}

// EachListed calls fn for a list's entries from a clock on, until it returns false. Some may have been dropped.
func (ix *Index) EachListed(finding uint64, list StepList, fromClock uint64, fn func(Listed) bool) error {
	low := stepListKey(make([]byte, 0, 32), finding, list, Listed{Clock: fromClock})
	return ix.stepLists.ScanGroup(groupOfStepList(low, nil), low, endOfPrefix(low[:stepListPrefixSize]), func(key, _ []byte) bool {
		_, _, step := parseStepListKey(key)
		return fn(step)
	})
}

// EachCrowdedList calls fn, perhaps several times, with each of a finding's lists of a name or of evidence that has more than one entry.
func (ix *Index) EachCrowdedList(finding uint64, fn func(StepList)) error {
	var last StepList
	return ix.stepLists.Scan(seqKey(seqKey(nil, finding), hashed), seqKey(nil, finding+1), func(key, _ []byte) bool {
		list := StepList(seqOfKey(key[8:]))
		if list == last {
			fn(list)
		}
		last = list
		return true
	})
}

// The sorts of lists of evidence.
const (
	ofHash      = 'h'
	ofBareURI   = 'b' // given with no hash
	ofHashedURI = 'u'
	ofEnding    = 'e'
)

// anyRun stands for every run in the lists of a URI.
var anyRun = claim.Digest{1}

func evidenceList[T string | []byte](sort byte, run claim.Digest, text T) StepList {
	hash := sha256.Sum256(append(append(append(make([]byte, 0, 256), sort), run[:]...), text...))
	return hashedList(hash[:])
}

// ListOfHash has the statements that give evidence with a hash.
func ListOfHash(hash []byte) StepList { return evidenceList(ofHash, claim.Digest{}, hash) }

// ListOfEnding has the statements that give a URI with an ending.
func ListOfEnding(e Ending) StepList { return evidenceList(ofEnding, claim.Digest{}, e[:]) }

// EachListOfEvidence calls fn with the lists that a step is in for its evidence.
func EachListOfEvidence(c *counting.Claim, evidence []claim.Evidence, run claim.Digest, fn func(StepList)) {
	if len(evidence) > 0 {
		fn(ListOfGiver(c.Enrolment))
	}
	for _, e := range evidence {
		sort := byte(ofBareURI)
		if len(e.SHA256) > 0 {
			sort = ofHashedURI
			fn(ListOfHash(e.SHA256))
		}
		if e.URI == "" {
			continue
		}
		fn(evidenceList(sort, run, e.URI))
		if !run.IsZero() {
			fn(evidenceList(sort, anyRun, e.URI))
		}
	}
}

// EachListOfLikes calls fn with the lists in which a search for an ending finds some evidence.
func EachListOfLikes(evidence []claim.Evidence, fn func(StepList)) {
	for _, e := range evidence {
		if len(e.SHA256) > 0 {
			fn(ListOfHash(e.SHA256))
		}
		if e.URI != "" {
			fn(ListOfEnding(EndingOf(e.URI)))
		}
	}
}

// ListsOfSame returns the lists of the statements that give the same piece of evidence as a claim with a run, or with none.
// For example, /tmp/crash.log with no hash is the same as that URI from the same run, or from a claim with no run.
func ListsOfSame(e claim.Evidence, run claim.Digest) (lists []StepList) {
	sorts := []byte{ofBareURI, ofHashedURI}
	if len(e.SHA256) > 0 {
		lists, sorts = append(lists, ListOfHash(e.SHA256)), sorts[:1]
	}
	if e.URI == "" {
		return lists
	}
	if run.IsZero() {
		run = anyRun
	}
	for _, sort := range sorts {
		lists = append(lists, evidenceList(sort, claim.Digest{}, e.URI), evidenceList(sort, run, e.URI))
	}
	return lists
}
