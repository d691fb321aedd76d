package tally

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
)

// listKind is a family of lists in the postings table.
type listKind byte

const (
	// These lists rise.
	listOfMarks       listKind = iota // some of a finding's claims, from which links lead to all the rest
	listOfSigners                     // the pages in which a group of enrolments has claims
	listOfConclusions                 // an enrolment's; the value leads to the finding, and has the Trace
	listOfRetractions                 // all the claims that Shake; the value has the signer, and leads to the finding
	listOfTags                        // the claims of a large finding: see tagPosting
	listOfRebirths                    // the epochs at which a finding's birth has moved; the value has the clock that it had before

	// These fall.
	listOfBlocks     // the catalogue's blocks
	listOfVerdict    // those that have a verdictNumber
	listOfOwnLevel   // the findings whose Own has reached a level
	listOfCitedLevel // the findings whose Cited has, after their first claim
	listOfFirstLevel // the blocks with findings whose Cited had with their first claim; the value lists them
)

// A posting's key is its list's kind and number, and then a seq.
const listPrefixSize = 1 + 8

func appendPostingKey(key []byte, kind listKind, number, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(key, byte(kind)), number), kind.flip(seq))
}

func (k listKind) flip(seq uint64) uint64 {
	if k >= listOfBlocks {
		return ^seq
	}
	return seq
}

func (w *Writer) post(kind listKind, number, seq uint64, value []byte) {
	w.scratch = appendPostingKey(w.scratch[:0], kind, number, seq)
	w.postings.Put(w.scratch, value)
}

// eachPosting calls fn for the entries of a list from a seq on, until it returns false.
func (ix *Index) eachPosting(kind listKind, number, from uint64, fn func(seq uint64, value []byte) bool) error {
	low, high := appendPostingKey(nil, kind, number, from), appendPostingKey(nil, kind, number+1, 0)[:listPrefixSize]
	return ix.postings.Scan(low, high, func(key, value []byte) bool {
		return fn(kind.flip(binary.BigEndian.Uint64(key[listPrefixSize:])), value)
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
func (w *Writer) postLevels(finding uint64, before, after *Sum) {
	for l := Level(int(before.Own.Size)) + 1; l <= Level(int(after.Own.Size)); l++ {
		w.post(listOfOwnLevel, uint64(l), finding, nil)
	}
	for l := Level(int(before.Cited.Size)) + 1; l <= Level(int(after.Cited.Size)); l++ {
		w.post(listOfCitedLevel, uint64(l), finding, nil)
	}
}

// Falling calls fn for the findings of a list that are not above from, newest first, until it returns false.
type Falling func(from uint64, fn func(finding uint64) bool) error

// Reaching lists every finding that could have such a count and cited.
func (ix *Index) Reaching(count, cited int) Falling {
	switch {
	case Level(count) > 0:
		return ix.posted(listOfOwnLevel, Level(count))
	case Level(cited) > 0:
		return either(ix.startedAt(Level(cited)), ix.posted(listOfCitedLevel, Level(cited)))
	}
	return ix.All()
}

func (ix *Index) posted(kind listKind, level int) Falling {
	return func(from uint64, fn func(uint64) bool) error {
		return ix.eachPosting(kind, uint64(level), from, func(finding uint64, _ []byte) bool { return fn(finding) })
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
