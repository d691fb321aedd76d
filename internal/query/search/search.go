// Package search finds the subjects and verdicts that hold some words, in the blocks of the index's catalogue.
package search

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// Words is the words that a finding must each have in its subject or its verdict.
type Words struct {
	words  [][]byte     // folded, longest first
	probes tally.Probes // of the words, once blocks have been searched
	// ID is the text, if it could be the start of a finding's id or of a claim's hash.
	// named is the findings that it then names, in ascending order.
	ID    string
	Named []uint64
}

// Fewer digits than these would name too many findings to tell any, and would crowd out words such as "db".
const leastIDDigits, LeastHashDigits = 4, 8

// partsWords reports whether a character comes between words, as in text pasted from a report or a stack trace.
func partsWords(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`()[]{}<>,;"`, r) }

// A word loses quotes at either end, and stops at its end.
const quotes, stops = "'`‘’“”«»", ".:!?…"

// Parse reads a search as it was typed.
func Parse(text string) (s Words) {
	folded := fold(text)
	s.words = bytes.FieldsFunc(folded, partsWords)
	if len(s.words) == 0 {
		s.words = bytes.Fields(folded)
	}
	for i, word := range s.words {
		if bare := bytes.TrimLeft(bytes.TrimRight(word, quotes+stops), quotes); len(bare) > 0 {
			s.words[i] = bare
		}
	}
	slices.SortStableFunc(s.words, func(a, b []byte) int { return cmp.Compare(len(b), len(a)) })
	if len(s.words) == 1 && len(s.words[0]) >= leastIDDigits && strings.Trim(string(s.words[0]), "0123456789abcdef") == "" {
		s.ID = string(s.words[0])
	}
	return s
}

func fold(text string) []byte { return tally.AppendFolded(nil, []byte(claim.NormalSubject(text))) }

// String is the same only for searches with the same words.
func (s *Words) String() string { return fmt.Sprintf("%q", s.words) }

func (s *Words) Wanted() bool { return len(s.words) > 0 }

func (s *Words) Matches(subject, verdict string, finding uint64) bool {
	return !s.Wanted() || s.holds(tally.AppendVerdict(fold(subject), verdict)) || slices.Contains(s.Named, finding)
}

func (s *Words) holds(folded []byte) bool {
	return !slices.ContainsFunc(s.words, func(word []byte) bool { return !bytes.Contains(folded, word) })
}

// InBlocks returns the matches in some blocks, whose memory it uses, and the closed blocks that it read in vain. It leaves a core to the rest of the node.
func (s *Words) InBlocks(ix tally.Index, blocks []tally.Shelved) (found, inVain []uint64, err error) {
	const blocksForAWorker, mostWorkers = 32, 8
	if s.probes == nil {
		s.probes = tally.ProbesOf(s.words)
	}
	wanted, err := ix.MayHold(blocks, s.probes)
	if err != nil {
		return nil, nil, err
	}
	var mu sync.Mutex
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(len(wanted), max(1, min(len(wanted)/blocksForAWorker, runtime.GOMAXPROCS(0)-1, mostWorkers))) {
		workers.Go(func() {
			var room tally.BlockRoom
			var own, ownInVain []uint64
			var readErr error
			for i := int(next.Add(1) - 1); i < len(wanted) && readErr == nil; i = int(next.Add(1) - 1) {
				var b tally.Block
				b, readErr = ix.Block(wanted[i].Block, &room)
				had := len(own)
				if own = s.appendMatches(own, b); len(own) == had && readErr == nil && ix.Closed(wanted[i].Block) {
					ownInVain = append(ownInVain, wanted[i].Block)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			found, inVain, err = append(found, own...), append(inVain, ownInVain...), cmp.Or(err, readErr)
		})
	}
	workers.Wait()
	return found, inVain, err
}

func (s *Words) appendMatches(found []uint64, b tally.Block) []uint64 {
	if !s.holds(b.Text()) {
		return found
	}
	b.Each(func(finding uint64, _ uint32, folded []byte) {
		if s.holds(folded) {
			found = append(found, finding)
		}
	})
	return found
}
