package tally

import (
	"cmp"
	"iter"
	"math/bits"

	"tallowreach.example/echomem/internal/index"
)

// listKind is a family of lists in the postings table.
type listKind byte

const (
	// These lists rise.
	listOfMarks        listKind = iota // some of a finding's claims, from which links lead to all the rest
	listOfSigners                      // the pages in which a group of enrolments has claims
	listOfConclusions                  // an enrolment's; the value leads to the finding, and has the Trace
	listOfRetractions                  // all the claims of which MayAffectOthers is true; the value has the signer, and leads to the finding
	listOfTags                         // the claims of a large finding: see postTag
	listOfSortKeyMoves                 // the epochs at which a finding's sort key has moved; the value has the clock that it had before
	listOfCitations                    // the sheets in which a bucket of parents has children: see citations.go
	listOfAbout                        // the claims that are about an id

	// These fall.
	listOfBlocks     // the catalogue's blocks
	listOfVerdict    // those that have a verdictNumber
	listOfOwnSize    // the findings whose Own has reached a size; the value may bound the sort key
	listOfCitedLevel // the findings whose Cited has, after their first claim
	listOfFirstLevel // the blocks with findings whose Cited had with their first claim; the value lists them
)

// A posting's key is its list's kind and number, and then a seq. In listOfTags a tag comes between them.
func (k listKind) appendKey(key []byte, number uint64) []byte {
	return rising.append(append(key, byte(k)), number)
}

func parsePostingKey(key []byte) (kind listKind, number, seq uint64) {
	kind = listKind(key[0])
	number, rest := rising.cut(key[1:])
	seq, _ = kind.direction().cut(rest[TagSize*bit(kind == listOfTags):])
	return kind, number, seq
}

func (k listKind) direction() direction {
	if k >= listOfBlocks {
		return falling
	}
	return rising
}

func (w *Writer) post(kind listKind, number, seq uint64, value []byte) {
	w.scratch = kind.direction().append(kind.appendKey(w.scratch[:0], number), seq)
	w.postings.Put(w.scratch, value)
}

// eachPosting calls fn for the entries of a list from a seq on, until it returns false.
func (ix *Index) eachPosting(kind listKind, number, from uint64, fn func(seq uint64, value []byte) bool) error {
	return eachAfter(ix.postings, kind.appendKey(nil, number), kind.direction(), from, fn)
}

// eachAfter calls fn for the entries whose keys are a prefix and a seq, from one on, until it returns false.
func eachAfter(table *index.Table, prefix []byte, d direction, from uint64, fn func(seq uint64, value []byte) bool) error {
	return table.Scan(d.append(prefix, from), endOfPrefix(prefix), func(key, value []byte) bool {
		seq, _ := d.cut(key[len(prefix):])
		return fn(seq, value)
	})
}

// Level ranks a number of enrolments: 2, 3, 4, 8, 16 and so on each start a
// level. A count is at most the number of enrolments behind it, so a level's
// list holds every finding with such a count, whatever has been withdrawn.
func Level(n int) int {
	if n < 4 {
		return max(n-1, 0)
	}
	return bits.Len(uint(n))
}

// LevelTop returns the greatest number of a level.
func LevelTop(level int) int {
	if level < 3 {
		return level + 1
	}
	return 1<<level - 1
}

// postLevels enters a finding in the list of each level that it has newly reached.
// A step adds at most one to Own, so each size of that can have a list. Cited may grow by thousands.
func (w *Writer) postLevels(finding uint64, eldest Eldest, before, after *Sum) {
	if after.Own.Size > max(before.Own.Size, 1) {
		w.post(listOfOwnSize, uint64(after.Own.Size), finding, eldest.appendBound(make([]byte, 0, 8)))
	}
	for l := Level(int(before.Cited.Size)) + 1; l <= Level(int(after.Cited.Size)); l++ {
		w.post(listOfCitedLevel, uint64(l), finding, nil)
	}
}

// Falling calls fn for the findings of a list that are not above from, newest first, until it returns false.
type Falling func(from uint64, fn func(finding uint64) bool) error

// Reaching lists every finding that could have such a count and cited.
func (ix *Index) Reaching(count, cited int) Falling {
	return ix.ReachingWithBounds(count, cited, func(SortKey) {})
}

// ReachingWithBounds is Reaching. Just before it lists a finding, it may give note a Clock that none of that finding's sort keys exceeds.
func (ix *Index) ReachingWithBounds(count, cited int, note func(SortKey)) Falling {
	switch {
	case Level(count) > 0:
		return ix.posted(listOfOwnSize, count, note)
	case Level(cited) > 0:
		return either(ix.startedAt(Level(cited)), ix.posted(listOfCitedLevel, Level(cited), note))
	}
	return ix.All()
}

func (ix *Index) posted(kind listKind, level int, note func(SortKey)) Falling {
	return func(from uint64, fn func(uint64) bool) error {
		return ix.eachPosting(kind, uint64(level), from, func(finding uint64, value []byte) bool {
			if clock, known := ix.boundIn(finding, value); known {
				note(SortKey{Clock: clock, Finding: finding})
			}
			return fn(finding)
		})
	}
}

// either merges two lists that have no finding in common.
func either(a, b Falling) Falling {
	return func(from uint64, fn func(uint64) bool) error {
		var errB error
		next, stop := iter.Pull(func(yield func(uint64) bool) { errB = b(from, yield) })
		defer stop()
		other, some := next()
		more := true
		errA := a(from, func(finding uint64) bool {
			for ; more && some && other > finding; other, some = next() {
				more = fn(other)
			}
			more = more && errB == nil && fn(finding)
			return more
		})
		for ; more && some && errA == nil; other, some = next() {
			more = fn(other)
		}
		return cmp.Or(errA, errB)
	}
}
