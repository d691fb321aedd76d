package tally

import (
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
// finding of a subject, and each step of a finding, would cost several disk reads. Cards repeat
// them in the order of subjects. A finding's first claim leaves its card in the subjects table, and each
// later claim leaves one in the cards table. The writer reads neither.

// Topic names a subject in any letter case. Others may share it, which only costs their readers time.
type Topic uint32

func topicOfFolded(folded []byte) Topic { return Topic(xxhash.Sum64(folded)) }

func topicOf(filed string) Topic {
	return topicOfFolded(AppendFolded(make([]byte, 0, 128), []byte(filed)))
}

// Card is a finding as it stands, as far as its cards tell.
type Card struct {
	Finding uint64
	Tag     VerdictTag
	// Subject and Verdict are as they were signed, or both empty.
	Subject, Verdict string
	// Head and Step, which is the last, hold only if Whole. The head's Last, Eldest, Start and Keyed are left out.
	Head  Head
	Step  Step
	Whole bool
}

// A first card is the Topic, the VerdictTag, a byte of flags and the Role, the first step, and any verdict.
const (
	firstCardHeader = 4 + 1 + 1

	hasDetails  = 1 << 3 // else the step's clock is its At, and it has no run or trace
	hasOrigins  = 1 << 4 // else its signer is its one origin
	hasExtras   = 1 << 5
	mostVerdict = 48 // a longer one is read from the log
)

func topicOfFirstCard(_, value []byte) uint64 { return uint64(binary.BigEndian.Uint32(value)) }

// appendFirstCard leaves out the verdict unless the key spells the subject as it was signed.
func appendFirstCard(b []byte, f filing, s *Step, c *claim.Claim) []byte {
	start := len(b)
	b = append(binary.BigEndian.AppendUint32(b, uint32(f.topic())), byte(Listed(f).verdict()), byte(s.Role))
	b = binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, s.At), uint64(s.Enrolment))
	if s.Clock != s.At || s.Text != 0 || s.Trace != 0 {
		b = appendNumbers(b, s.Clock-s.At, uint64(s.Text), uint64(s.Trace))
		b[start+firstCardHeader-1] |= hasDetails
	}
	if s.Cited != s.Own {
		b = appendNumbers(b, s.Cited.Ref, uint64(s.Cited.Size))
		b[start+firstCardHeader-1] |= hasOrigins
	}
	if s.hasExtras() {
		b = s.appendExtras(b)
		b[start+firstCardHeader-1] |= hasExtras
	}
	if f.asSigned() && len(c.Verdict) <= mostVerdict {
		b = append(b, c.Verdict...)
	}
	return b
}

// readFirst makes c the card of a finding with one claim.
func (c *Card) readFirst(filed string, finding uint64, value []byte) (err error) {
	if len(value) < firstCardHeader+8 {
		return errCutShort
	}
	var signer [1]uint64
	var details [3]uint64
	flags, at := value[firstCardHeader-1], binary.LittleEndian.Uint64(value[firstCardHeader:])
	rest, err := readNumbers(value[firstCardHeader+8:], signer[:])
	if flags&hasDetails != 0 && err == nil {
		rest, err = readNumbers(rest, details[:])
	}
	origins := [2]uint64{lineage.One(uint32(signer[0])).Ref, 1}
	if flags&hasOrigins != 0 && err == nil {
		rest, err = readNumbers(rest, origins[:])
	}
	var extras [extraNumbers]uint64
	if flags&hasExtras != 0 && err == nil {
		rest, err = readNumbers(rest, extras[:])
	}
	*c = Card{Finding: finding, Tag: VerdictTag(value[4]), Head: firstHead(finding), Whole: true}
	c.Head.Topic = Topic(binary.BigEndian.Uint32(value))
	if len(rest) > 0 {
		c.Subject, c.Verdict = filed, string(rest)
	}
	c.Step = Step{Text: RunRef(details[1]), Claim: counting.Claim{
		Seq: finding, At: at, Clock: at + details[0], Trace: counting.Trace(details[2]), Enrolment: uint32(signer[0]), Role: counting.Role(flags & 7),
	}}
	c.Step.setExtras(extras[:])
	c.Step.start(lineage.Origins{Ref: origins[0], Size: uint32(origins[1])})
	return err
}

// A later card's key is the Topic, the finding and the step, both newest first. Bystanders share one card, before
// the steps. Its value is the head's Claims and Relays, or nothing once the finding is thinned. A step's goes on with the step.
const ofBystander = mostSeq

func appendCardKey(key []byte, topic Topic, finding, step uint64) []byte {
	return appendFalling(appendFalling(binary.BigEndian.AppendUint32(key, uint32(topic)), finding), step)
}

func parseCardKey(key []byte) (finding, step uint64) {
	return lastFalling(key[:len(key)-seqSize]), lastFalling(key)
}

func topicOfCard(key, _ []byte) uint64 { return uint64(binary.BigEndian.Uint32(key)) }

// putCard writes the card of the claim that has just joined a finding. A Bystander has no step.
func (w *Writer) putCard(r *Row, h *Head, s *Step) {
	if h.Thinned() {
		return
	}
	step := uint64(ofBystander)
	if s != nil {
		step = s.Seq
	}
	key := appendCardKey(w.scratch[:0], h.Topic, r.Finding, step)
	w.scratch = appendNumbers(key, h.Claims, h.Relays)
	if s != nil {
		w.scratch = s.appendCard(w.scratch)
	}
	w.cards.Put(w.scratch[:len(key)], w.scratch[len(key):])
}

// voidCards tells readers that a finding's cards no longer count.
func (w *Writer) voidCards(finding uint64, h *Head) {
	w.cards.Put(appendCardKey(w.scratch[:0], h.Topic, finding, ofBystander), nil)
}

// appendCard appends what a step's row would tell, and then what its note does.
func (s *Step) appendCard(b []byte) []byte {
	return s.appendNumbers(binary.LittleEndian.AppendUint64(appendNumbers(b, uint64(s.Enrolment)<<3|uint64(s.Role)), s.At))
}

// readCard undoes appendCard.
func (s *Step) readCard(seq uint64, b []byte) error {
	var n [1]uint64
	b, err := readNumbers(b, n[:])
	if err != nil || len(b) < 8 {
		return errCutShort
	}
	s.Claim = counting.Claim{Seq: seq, At: binary.LittleEndian.Uint64(b), Enrolment: uint32(n[0] >> 3), Role: counting.Role(n[0] & 7)}
	var room [stepNumbers + extraNumbers]uint64
	numbers := room[:stepNumbers]
	b, err = readNumbers(b[8:], numbers)
	if len(b) > 0 {
		numbers = room[:]
		_, err = readNumbers(b, numbers[stepNumbers:])
	}
	s.setNumbers(numbers)
	return err
}

// scanCards calls fn for a topic's cards from one on, to the last of a finding, until it returns false.
func (ix *Index) scanCards(topic Topic, finding, step, lastFinding uint64, fn func(finding, step uint64, value []byte) bool) error {
	// No later step has the seq 0.
	keys := appendCardKey(appendCardKey(make([]byte, 0, 48), topic, finding, step), topic, lastFinding, 0)
	return ix.cards.ScanGroup(uint64(topic), keys[:len(keys)/2], keys[len(keys)/2:], func(key, value []byte) bool {
		finding, step := parseCardKey(key)
		return fn(finding, step, value)
	})
}

// update brings first cards of one topic, newest first, up to date.
func (ix *Index) update(cards []Card) (err error) {
	// To pass more of a finding's older steps would cost more than to start again beyond them.
	const mostPassed = 32
	for again := true; again && len(cards) > 0 && err == nil; {
		again = false
		passed := 0
		scanErr := ix.scanCards(cards[0].Head.Topic, cards[0].Finding, ofBystander, cards[len(cards)-1].Finding, func(finding, step uint64, value []byte) bool {
			for cards[0].Finding > finding {
				cards, passed = cards[1:], 0
			}
			if c := &cards[0]; c.Finding == finding && c.Step.Seq == finding {
				err = c.readLater(step, value)
			} else {
				passed++
				if passed > mostPassed {
					again = true
					if c.Finding == finding {
						cards = cards[1:]
					}
				}
			}
			return err == nil && !again
		})
		err = cmp.Or(err, scanErr)
	}
	return err
}

func (c *Card) readLater(step uint64, value []byte) error {
	if len(value) == 0 {
		c.Whole = false
		return nil
	}
	var n [2]uint64
	rest, err := readNumbers(value, n[:])
	c.Head.Claims, c.Head.Relays = max(c.Head.Claims, n[0]), max(c.Head.Relays, n[1])
	if step == ofBystander || err != nil {
		return err
	}
	c.Head.LastStep = step
	return c.Step.readCard(step, rest)
}

// EachCard calls fn, newest first, for the findings with a filed subject that are not above from and
// whose tags are wanted, until it returns false. It reads so many at a time.
func (ix *Index) EachCard(filed string, from uint64, batch int, wanted func(VerdictTag) bool, fn func(*Card) bool) (err error) {
	var cards []Card
	more := true
	flush := func() {
		err = ix.update(cards)
		for i := 0; i < len(cards) && more && err == nil; i++ {
			cards[i].Whole = cards[i].Whole && !ix.held.WasDropped(cards[i].Finding)
			more = fn(&cards[i])
		}
		cards = cards[:0]
	}
	first := appendKeyEnd(shifted([]byte(filed)), from)
	scanErr := ix.subjects.ScanGroup(uint64(topicOf(filed)), first, endOfPrefix(first[:len(filed)+1]), func(key, value []byte) bool {
		cards = slices.Grow(cards, 1)[:len(cards)+1]
		c := &cards[len(cards)-1]
		if err = c.readFirst(filed, findingOfSubjectKey(key), value); err == nil && wanted != nil && !wanted(c.Tag) {
			cards = cards[:len(cards)-1]
		} else if err == nil && len(cards) == batch {
			flush()
		}
		return more && err == nil
	})
	if err = cmp.Or(err, scanErr); err == nil {
		flush()
	}
	return err
}

// leastCarded is the fewest steps that cost less to read from cards than by their links.
const leastCarded = 4

// EachStep calls fn for the last so many steps up to one, newest first, until it returns false. The finding must not be thinned.
func (ix *Index) EachStep(finding uint64, h *Head, s Step, n int, fn func(*Step) bool) (err error) {
	more := fn(&s)
	n--
	if more && n >= leastCarded {
		scanErr := ix.scanCards(h.Topic, finding, s.Previous, finding, func(_, step uint64, value []byte) bool {
			if step != s.Previous {
				return false
			}
			err = s.readCard(step, skipNumbers(value, 2))
			n, more = n-1, err == nil && fn(&s)
			return more && n > 0
		})
		err = cmp.Or(err, scanErr)
	}
	for ; more && n > 0 && err == nil; n-- {
		s, err = ix.Step(s.Previous)
		more = err == nil && fn(&s)
	}
	return err
}

// EachCardInOtherCase is EachCard for the subjects that differ from this one only in letter case.
func (ix *Index) EachCardInOtherCase(ctx context.Context, filed string, batch int, fn func(*Card) bool) error {
	spellings, err := ix.otherCases(ctx, filed)
	for i, more := 0, true; i < len(spellings) && more && err == nil; i++ {
		err = ix.EachCard(spellings[i], math.MaxUint64, batch, nil, func(c *Card) bool { more = fn(c); return more })
	}
	return err
}
