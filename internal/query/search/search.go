// Package search finds the subjects that hold some words, in the blocks of the index's catalogue.
package search

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// Words is the words that a subject must hold, but for any that spell its finding's verdict.
type Words struct {
	words    [][]byte            // folded, longest first
	verdicts map[string][][]byte // each run of words as it was typed, which could be a verdict, with its words
	probes   tally.Probes        // of the words, once blocks have been searched
	// ID is the text, if it could be the start of a finding's id or of a claim's hash.
	// named is the findings that it then names, in ascending order.
	ID    string
	Named []uint64
}

// Fewer digits than these would name too many findings to tell any, and would crowd out words such as "db".
const leastIDDigits, LeastHashDigits = 4, 8

const mostVerdictWords = 4

// partsWords reports whether a character comes between words, as in text pasted from a report or a stack trace.
func partsWords(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`()[]{}<>,;"`, r) }

// Parse reads a search as it was typed.
func Parse(text string) (s Words) {
	folded := fold(text)
	s.words = bytes.FieldsFunc(folded, partsWords)
	if len(s.words) == 0 {
		s.words = bytes.Fields(folded)
	}
	s.verdicts = map[string][][]byte{}
	for from := range s.words {
		for to := from + 1; to <= min(from+mostVerdictWords, len(s.words)); to++ {
			s.verdicts[string(bytes.Join(s.words[from:to], []byte(" ")))] = slices.Clone(s.words[from:to])
		}
	}
	slices.SortStableFunc(s.words, func(a, b []byte) int { return cmp.Compare(len(b), len(a)) })
	if len(s.words) == 1 && len(s.words[0]) >= leastIDDigits && strings.Trim(string(s.words[0]), "0123456789abcdef") == "" {
		s.ID = string(s.words[0])
	}
	return s
}

func fold(text string) []byte { return tally.AppendFolded(nil, []byte(claim.NormalSubject(text))) }

func (s *Words) Wanted() bool { return len(s.words) > 0 }

func (s *Words) Matches(subject, verdict string, finding uint64) bool {
	return !s.Wanted() || s.holds(fold(subject), s.verdicts[string(fold(verdict))]) || slices.Contains(s.Named, finding)
}

func among(words [][]byte, word []byte) bool {
	return slices.ContainsFunc(words, func(other []byte) bool { return bytes.Equal(other, word) })
}

func (s *Words) holds(folded []byte, except [][]byte) bool {
	for _, word := range s.words {
		if !bytes.Contains(folded, word) && !among(except, word) {
			return false
		}
	}
	return true
}

// mayMatch returns the blocks that could have a match, and by its number the words of each verdict that those could have.
func (s *Words) mayMatch(ix tally.Index, blocks []tally.Shelved) (wanted []tally.Shelved, verdicts map[uint32][][]byte, err error) {
	verdicts = map[uint32][][]byte{}
	for verdict, words := range s.verdicts {
		with, number, err := ix.BlocksWithVerdict(blocks, verdict)
		if err == nil && len(with) > 0 {
			verdicts[number] = append(verdicts[number], words...)
			others := slices.DeleteFunc(slices.Clone(s.words), func(word []byte) bool { return among(words, word) })
			with, err = ix.MayHold(with, tally.ProbesOf(others))
		}
		if err != nil {
			return nil, nil, err
		}
		wanted = append(wanted, with...)
	}
	if s.probes == nil {
		s.probes = tally.ProbesOf(s.words)
	}
	blocks, err = ix.MayHold(blocks, s.probes)
	wanted = append(wanted, blocks...)
	slices.SortFunc(wanted, func(a, b tally.Shelved) int { return cmp.Compare(b.Block, a.Block) })
	return slices.Compact(wanted), verdicts, err
}

// InBlocks returns the matches in some blocks, whose memory it uses. It leaves a core to the rest of the node.
func (s *Words) InBlocks(ix tally.Index, blocks []tally.Shelved) (found []uint64, err error) {
	const blocksForAWorker, mostWorkers = 32, 8
	wanted, verdicts, err := s.mayMatch(ix, blocks)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(len(wanted), max(1, min(len(wanted)/blocksForAWorker, runtime.GOMAXPROCS(0)-1, mostWorkers))) {
		workers.Go(func() {
			var room tally.BlockRoom
			var own []uint64
			var readErr error
			for i := int(next.Add(1) - 1); i < len(wanted) && readErr == nil; i = int(next.Add(1) - 1) {
				var b tally.Block
				b, readErr = ix.Block(wanted[i].Block, &room)
				own = s.appendMatches(own, b, verdicts)
			}
			mu.Lock()
			defer mu.Unlock()
			found, err = append(found, own...), cmp.Or(err, readErr)
		})
	}
	workers.Wait()
	return found, err
}

func (s *Words) appendMatches(found []uint64, b tally.Block, verdicts map[uint32][][]byte) []uint64 {
	if len(verdicts) == 0 && !s.holds(b.Text(), nil) {
		return found
	}
	b.Each(func(finding uint64, verdict uint32, folded []byte) {
		if s.holds(folded, verdicts[verdict]) {
			found = append(found, finding)
		}
	})
	return found
}
