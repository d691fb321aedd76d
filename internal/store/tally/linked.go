package tally

import (
	"cmp"
	"math"
)

// The lists by size go by each finding's own numbers, so a joined list needs the linked findings beside them: those whose
// subject has a backed link. Each is posted with the most that it can add to a group, and posted again as that grows.
// So a search for groups of 20 witnesses evaluates no pair of findings with one each.

// Linked is a finding in that list, which may be dead.
type Linked struct {
	Finding uint64
	Topic   Topic
	Tag     VerdictTag
	// It has at most so many enrolments with a claim that can stand, and so many methods.
	Own, Methods uint32
}

// postLinked enters the finding of the statement in hand, if its topic is linked.
func (w *Writer) postLinked(finding uint64, topic Topic, sum *Sum, methods uint64) {
	if w.linkedTopics[topic] {
		w.putLinked(Linked{finding, topic, TagOf(w.entry.Claim.Verdict), sum.Own.Size, uint32(methods)})
	}
}

func (w *Writer) putLinked(l Linked) {
	value := append(l.Topic.append(make([]byte, 0, 16)), byte(l.Tag))
	w.post(listOfLinked, 0, l.Finding, appendNumbers(value, uint64(l.Own), uint64(min(max(l.Methods, 1), l.Own))))
}

// linkSubject enters the findings that a subject has so far, unless an earlier link has had that done.
func (w *Writer) linkSubject(subject string) (err error) {
	const batch = 1024
	done := false
	listErr := w.EachLink(subject, true, func(l Link) bool {
		done = w.lives(l.Finding, &err)
		return !done && err == nil
	})
	if err = cmp.Or(err, listErr); done || err != nil {
		return err
	}
	topic := TopicOfSubject(subject)
	w.linkedTopics[topic] = true
	var found []Linked
	listErr = w.EachCoveringEntry(Filed(subject), mostSeq, batch, nil, func(c *CoveringEntry) bool {
		l := Linked{c.Finding, topic, c.Tag, c.Step.Own.Size, 1}
		if !c.Whole {
			l.Own, l.Methods = math.MaxUint32, math.MaxUint32
		} else if l.Own > 1 {
			var h Head
			h, err = w.Head(c.Finding)
			l.Methods = uint32(h.Methods)
		}
		if w.lives(c.Finding, &err) {
			found = append(found, l)
		}
		return err == nil
	})
	for _, l := range found {
		w.putLinked(l)
	}
	return cmp.Or(err, listErr)
}

// LinkedFindings lists every finding whose subject has a link that may hold, and perhaps some others.
func (ix *Index) LinkedFindings() Falling {
	return func(from uint64, fn func(uint64) bool) error {
		return ix.eachPosting(listOfLinked, 0, from, func(finding uint64, _ []byte) bool { return fn(finding) })
	}
}

// EachLinked calls fn for all of those, newest first.
func (ix *Index) EachLinked(fn func(Linked)) (err error) {
	listErr := ix.eachPosting(listOfLinked, 0, mostSeq, func(finding uint64, value []byte) bool {
		var n [2]uint64
		if _, err = readNumbers(value[min(topicSize+1, len(value)):], n[:]); err == nil {
			fn(Linked{finding, topicIn(value), VerdictTag(value[topicSize]), uint32(n[0]), uint32(n[1])})
		}
		return err == nil
	})
	return cmp.Or(err, listErr)
}

// EachLinkedPair calls fn with the topics at the two ends of every link that may hold.
func (ix *Index) EachLinkedPair(fn func(a, b Topic)) error {
	return ix.links.Scan([]byte{byte(linkedPair)}, nil, func(key, value []byte) bool {
		fn(topicIn(key[1:]), topicIn(value))
		return true
	})
}
