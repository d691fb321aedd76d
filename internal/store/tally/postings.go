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
	listOfMethods    // the findings whose steps have come to name so many; the value is as in listOfOwnSize
	listOfLinked     // see linked.go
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

// Least is the numbers that a reader wants a finding to have.
type Least struct{ Witnesses, Cited, Methods int }

// Reaching lists every finding that could have some numbers. Just before it lists one, it may give note a Clock that none of that finding's sort keys exceeds.
func (ix *Index) Reaching(least Least, note func(SortKey)) Falling {
	switch {
	case least.Methods > 1 && least.Methods >= least.Witnesses:
		return ix.posted(listOfMethods, least.Methods, note)
	case least.Methods > 1:
		return Both(ix.posted(listOfMethods, least.Methods, note), ix.posted(listOfOwnSize, least.Witnesses, note))
	case Level(least.Witnesses) > 0:
		return ix.posted(listOfOwnSize, least.Witnesses, note)
	case Level(least.Cited) > 0:
		return either(ix.startedAt(Level(least.Cited)), ix.posted(listOfCitedLevel, Level(least.Cited), note))
	}
	return ix.All()
}

// Both lists what two lists have in common. It reads all of the first, and skips whatever long stretches of the second it can.
func Both(a, b Falling) Falling {
	const mostPassed, mostAtOnce = 512, 4096 // to pass so many costs about as much as to start a list again
	return func(from uint64, fn func(uint64) bool) (err error) {
		var wanted []uint64
		more, atOnce := true, 16
		meet := func() bool {
			for rest := wanted; more && len(rest) > 0 && err == nil; {
				passed, ended := 0, true
				err = b(rest[0], func(finding uint64) bool {
					for passed++; len(rest) > 0 && rest[0] >= finding; rest, passed = rest[1:], 0 {
						more = rest[0] != finding || fn(finding)
					}
					ended = more && len(rest) > 0 && passed < mostPassed
					return ended
				})
				more = more && !ended
			}
			wanted, atOnce = wanted[:0], min(2*atOnce, mostAtOnce)
			return more && err == nil
		}
		listErr := a(from, func(finding uint64) bool {
			wanted = append(wanted, finding)
			return len(wanted) < atOnce || meet()
		})
		if listErr == nil {
			meet()
		}
		return cmp.Or(err, listErr)
	}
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
