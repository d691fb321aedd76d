package query

import (
	"cmp"
	"sort"
	"sync"

	"tallowreach.example/echomem/internal/store/tally"
)

// OrLinked adds to a list the linked findings whose groups could meet a threshold, if that is Joined.
func (v *View) OrLinked(t Threshold, list tally.Falling) tally.Falling {
	if !t.Joined || !v.Index.AnyBackedLink() {
		return list
	}
	return tally.Union(list, v.LinkedReaching(t, v.Head.Claims))
}

// LinkedReaching lists every linked finding whose group could meet a threshold among the claims below a seq, or fewer.
func (v *View) LinkedReaching(t Threshold, end uint64) tally.Falling {
	if t.Witnesses() <= 2 && t.MinMethods <= 1 { // as nearly every group could
		return v.Index.LinkedFindings()
	}
	read := sync.OnceValues(func() ([]groupBound, error) { return v.linked.at(v, end) })
	return func(from uint64, fn func(uint64) bool) error {
		bounds, err := read()
		first := sort.Search(len(bounds), func(i int) bool { return bounds[i].finding <= from && bounds[i].finding < end })
		for _, b := range bounds[first:] {
			if int(b.own) >= t.Witnesses() && int(b.methods) >= t.MinMethods && !fn(b.finding) {
				break
			}
		}
		return err
	}
}

// groupBound is the most witnesses and methods that a linked finding's group can have: the sums over
// the findings with its VerdictTag, in all the subjects that backed links connect with its own.
type groupBound struct {
	finding      uint64
	own, methods uint32
}

// groupBounds keeps the latest that were read. Between drops they only grow, so they serve any earlier snapshot too.
type groupBounds struct {
	mu              sync.Mutex
	claims, dropped uint64
	newestFirst     []groupBound
}

func (c *groupBounds) at(v *View, end uint64) ([]groupBound, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dropped == v.Dropped && c.claims >= end {
		return c.newestFirst, nil
	}
	bounds, err := readGroupBounds(&v.Index)
	if err != nil {
		return nil, err
	}
	c.claims, c.dropped, c.newestFirst = v.Head.Claims, v.Dropped, bounds
	return bounds, nil
}

func readGroupBounds(ix *tally.Index) (bounds []groupBound, err error) {
	towards := map[tally.Topic]tally.Topic{}
	root := func(topic tally.Topic) tally.Topic {
		for next, more := towards[topic]; more; next, more = towards[topic] {
			if further, skips := towards[next]; skips {
				towards[topic] = further
			}
			topic = next
		}
		return topic
	}
	pairErr := ix.EachLinkedPair(func(a, b tally.Topic) {
		if a, b = root(a), root(b); a != b {
			towards[a] = b
		}
	})
	const most = 1 << 30 // so that no sum overflows
	firstOf := map[uint64]int32{}
	var firsts []int32 // for each finding, the place of the first in its group, which has the sums
	err = ix.EachLinked(func(l tally.Linked) {
		group := uint64(root(l.Topic))<<8 | uint64(l.Tag)
		first, met := firstOf[group]
		if !met {
			first, firstOf[group] = int32(len(bounds)), int32(len(bounds))
		}
		bounds, firsts = append(bounds, groupBound{finding: l.Finding}), append(firsts, first)
		sum := &bounds[first]
		sum.own, sum.methods = min(sum.own+min(l.Own, most), most), min(sum.methods+min(l.Methods, most), most)
	})
	for i, first := range firsts {
		bounds[i].own, bounds[i].methods = bounds[first].own, bounds[first].methods
	}
	return bounds, cmp.Or(err, pairErr)
}

// AppendFindingsOf appends the findings that are filed with a subject's. Some may be dead.
func (v *View) AppendFindingsOf(findings []uint64, subject string) ([]uint64, error) {
	filed := tally.Filed(subject)
	err := v.Index.EachWithPrefix(filed, filed, func(e tally.SubjectEntry) bool {
		if e.Filed() != filed {
			return false
		}
		findings = append(findings, e.Finding())
		return true
	})
	return findings, err
}

// withLinksOf lists the findings of a subject, and its links, which are filed under only one of their two.
func (v *View) withLinksOf(subject string) (tally.Falling, error) {
	findings, err := v.AppendFindingsOf(nil, subject)
	listErr := v.Index.EachLink(subject, false, func(l tally.Link) bool {
		findings = append(findings, l.Finding)
		return true
	})
	return FallingOf(findings), cmp.Or(err, listErr)
}
