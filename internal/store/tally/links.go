package tally

import (
	"cmp"
	"math"
	"strings"
)

// A link is a finding whose statement is that two subjects are one bug. The links table lists each under the Topic
// of both its subjects, so that a reader can walk a group. A key is a linkList, a Topic and a seq, newest first.

type linkList byte

const (
	// The value in these is the two subjects, parted by endOfSubject.
	everyLink  linkList = iota
	backedLink          // those that two enrolments or a curator have stated. No other can hold, so one agent cannot slow a walk.

	linkChanges // the steps of those, under Topic 0
	linkedPair  // those once more, under the lesser subject's Topic, with the greater's as the value
)

func (l linkList) prefix(topic Topic) []byte {
	return topic.append(append(make([]byte, 0, 16), byte(l)))
}

func (l linkList) key(topic Topic, seq uint64) []byte { return falling.append(l.prefix(topic), seq) }

func listOfLinkKey(key, _ []byte) uint64 { return uint64(key[0])<<32 | uint64(topicIn(key[1:])) }

func seqOfLinkKey(key []byte) uint64 {
	seq, _ := falling.cut(key[1+topicSize:])
	return seq
}

// TopicOfSubject returns the Topic of a subject as it was signed.
func TopicOfSubject(subject string) Topic {
	return topicOfFolded(AppendFolded(make([]byte, 0, 256), appendFiled(make([]byte, 0, 256), subject)))
}

// TopicOf returns the Topic of a living finding, given its head.
func (ix *Index) TopicOf(finding uint64, h *Head) (Topic, error) {
	if h.Topic != 0 || h.Claims > 1 || h.Thinned() {
		return h.Topic, nil
	}
	first, err := ix.Row(finding)
	return first.Topic(), err
}

// Topic returns that of the finding which a claim Starts.
func (r *Row) Topic() Topic { return Topic(r.link) }

// fileLink is for an observation with a SameAs, once its step has its Sum.
func (w *Writer) fileLink(r *Row, s *Step) error {
	signerTable := &w.signers.SignerTable
	lesser, greater := w.entry.Claim.Pair()
	value := append(append([]byte(lesser), endOfSubject), greater...)
	backed := s.Own.Size > 1 || signerTable.Curator(r.Signer) || signerTable.Name(r.Signer) == "" // whose record may prove it one
	topics := [...]Topic{TopicOfSubject(lesser), TopicOfSubject(greater)}
	if backed {
		if err := cmp.Or(w.linkSubject(lesser), w.linkSubject(greater)); err != nil {
			return err
		}
		w.links.Put(linkedPair.key(topics[0], r.Finding), topics[1].append(nil))
		w.noteLinkChange(r.Seq)
	}
	for _, topic := range topics {
		if r.Starts() {
			w.links.Put(everyLink.key(topic, r.Finding), value)
		}
		if backed {
			w.links.Put(backedLink.key(topic, r.Finding), value)
		}
	}
	return nil
}

// applyRetractedLink is for a Retraction in any finding.
func (w *Writer) applyRetractedLink(r *Row, topic Topic) error {
	if !w.AnyBackedLink() {
		return nil
	}
	_, backed, err := w.links.Get(backedLink.key(topic, r.Finding), nil)
	if backed {
		w.noteLinkChange(r.Seq)
	}
	return err
}

func (w *Writer) noteLinkChange(seq uint64) {
	w.links.Put(linkChanges.key(0, seq), nil)
	w.linkedBelow = seq + 1
}

func (w *Writer) loadLinks() (err error) {
	w.linkedBelow = math.MaxUint64
	w.linkedBelow, err = w.LinksSettled(w.Claims())
	w.linkedTopics = map[Topic]bool{}
	return cmp.Or(err, w.EachLinkedPair(func(a, b Topic) { w.linkedTopics[a], w.linkedTopics[b] = true, true }))
}

func (ix *Index) scanLinks(list linkList, topic Topic, from uint64, fn func(seq uint64, value []byte) bool) error {
	prefix := list.prefix(topic)
	return ix.links.ScanGroup(listOfLinkKey(prefix, nil), falling.append(prefix, from), endOfPrefix(prefix), func(key, value []byte) bool {
		return fn(seqOfLinkKey(key), value)
	})
}

// AnyBackedLink is false if no link can hold. It reads nothing.
func (ix *Index) AnyBackedLink() bool { return ix.linkedBelow != 0 }

// LinksSettled returns a seq from which, up to end, no claim has changed whether any link holds.
func (ix *Index) LinksSettled(end uint64) (settled uint64, err error) {
	if end >= ix.linkedBelow || end == 0 {
		return min(end, ix.linkedBelow), nil
	}
	err = ix.scanLinks(linkChanges, 0, end-1, func(seq uint64, _ []byte) bool {
		settled = seq + 1
		return false
	})
	return settled, err
}

// HasBackedLink is true of the topic of each subject that has a link which holds, or which held at an earlier seq.
func (ix *Index) HasBackedLink(topic Topic) (found bool, err error) {
	err = ix.scanLinks(backedLink, topic, mostSeq, func(uint64, []byte) bool {
		found = true
		return false
	})
	return found, err
}

// Link is a link's finding, which may be dead, and its subjects.
type Link struct {
	Finding         uint64
	Lesser, Greater string
}

func parseLink(finding uint64, value []byte) Link {
	lesser, greater, _ := strings.Cut(string(value), string([]byte{endOfSubject}))
	return Link{finding, lesser, greater}
}

// Other returns the subject at the far end from one.
func (l Link) Other(subject string) string {
	if subject == l.Lesser {
		return l.Greater
	}
	return l.Lesser
}

// EachLink calls fn for a subject's links, or only for those that may hold, newest first and until it returns false.
func (ix *Index) EachLink(subject string, onlyBacked bool, fn func(Link) bool) error {
	return ix.scanLinks(linkList(bit(onlyBacked)), TopicOfSubject(subject), mostSeq, func(finding uint64, value []byte) bool {
		l := parseLink(finding, value)
		return l.Lesser != subject && l.Greater != subject || fn(l)
	})
}

// EachBackedLink calls fn once or twice for every link that may hold, until it returns false.
func (ix *Index) EachBackedLink(fn func(Link) bool) error {
	return ix.links.Scan([]byte{byte(backedLink)}, []byte{byte(linkChanges)}, func(key, value []byte) bool {
		return fn(parseLink(seqOfLinkKey(key), value))
	})
}

// EachLinkChange calls fn, newest first, for the held claims from a seq on that may have changed whether a link holds, until it returns false.
func (ix *Index) EachLinkChange(from uint64, fn func(seq uint64) bool) error {
	return ix.scanLinks(linkChanges, 0, mostSeq, func(seq uint64, _ []byte) bool { return seq >= from && (ix.held.WasDropped(seq) || fn(seq)) })
}

// deadLinkEntry keeps the last change, dropped or not, since that tells a store as it opens that it has links.
func (ix *Index) deadLinkEntry(key []byte, dead func(finding uint64) bool) bool {
	seq := seqOfLinkKey(key)
	if linkList(key[0]) == linkChanges {
		return ix.held.WasDropped(seq) && seq+1 < ix.linkedBelow
	}
	return dead(seq)
}

// Union merges two lists, which may have findings in common.
func Union(a, b Falling) Falling {
	return func(from uint64, fn func(uint64) bool) error {
		last := uint64(math.MaxUint64)
		return either(a, b)(from, func(finding uint64) bool {
			repeated := finding == last
			last = finding
			return repeated || fn(finding)
		})
	}
}
