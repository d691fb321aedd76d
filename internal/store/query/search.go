package query

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// search is the words that a subject must hold.
type search struct {
	words  [][]byte // folded, longest first
	probes []uint32 // that a block's filter must have
	// id is the text, if it could be the start of a finding's id or of a claim's hash.
	// named is the findings that it then names, in ascending order.
	id    string
	named []uint64
}

const leastIDDigits = 8

func newSearch(text string) (s search) {
	s.words = bytes.Fields(fold(text))
	slices.SortStableFunc(s.words, func(a, b []byte) int { return cmp.Compare(len(b), len(a)) })
	for _, word := range s.words {
		eachProbe(word, func(probe uint32) { s.probes = append(s.probes, probe) })
	}
	if len(s.words) == 1 && len(s.words[0]) >= leastIDDigits && strings.Trim(string(s.words[0]), "0123456789abcdef") == "" {
		s.id = string(s.words[0])
	}
	return s
}

func fold(text string) []byte { return tally.AppendFolded(nil, []byte(claim.NormalSubject(text))) }

func (s *search) wanted() bool { return len(s.words) > 0 }

func (s *search) matches(f *Finding, finding uint64) bool {
	return !s.wanted() || s.holds(fold(f.Subject)) || slices.Contains(s.named, finding)
}

func (s *search) holds(folded []byte) bool {
	for _, word := range s.words {
		if !bytes.Contains(folded, word) {
			return false
		}
	}
	return true
}

// searched lists the findings that match a search. Now and then it lists one that
// does not, so that a page can end before a long search does.
func (v *view) searched(s *search) tally.Falling {
	return func(from uint64, fn func(uint64) bool) error {
		named := s.named
		first, end, err := v.blocksUpTo(from)
		// The first rounds are small, since a common word fills its page at once.
		for round := uint64(2); end > first && err == nil; round = min(4*round, mostBlocksInRound) {
			start := end - min(round, end-first)
			var found []uint64
			if found, err = v.searchBlocks(s, start, end); err != nil {
				break
			}
			var floor uint64
			if end = start; start > first {
				floor, err = v.ix.FirstText(start)
				found = append(found, floor)
			}
			below := sort.Search(len(named), func(i int) bool { return named[i] >= floor })
			found, named = append(found, named[below:]...), named[:below]
			more := err == nil
			_ = fallingOf(found)(from, func(finding uint64) bool { more = more && fn(finding); return more })
			if err = cmp.Or(err, v.ctx.Err()); !more {
				break
			}
		}
		return err
	}
}

const mostBlocksInRound = 2048

// named returns in ascending order the findings whose id, or the hash of one of whose claims, starts with some hex digits.
func (v *view) named(digits string) (findings []uint64, err error) {
	if digits == "" {
		return nil, nil
	}
	start, _ := hex.DecodeString((digits + "0")[:(len(digits)+1)&^1])
	starts := func(hash []byte) bool { return strings.HasPrefix(hex.EncodeToString(hash), digits) }
	idsErr := v.ix.EachFindingFrom(start, func(id []byte, finding uint64) bool {
		if starts(id) {
			findings = append(findings, finding)
		}
		return starts(id)
	})
	tagsErr := v.ix.EachTagged([tally.TagSize]byte(start), func(seq uint64) bool {
		id, idErr := v.idOf(seq)
		if hash := id.Hash(); idErr == nil && starts(hash[:]) {
			var r tally.Row
			r, idErr = v.ix.Row(seq)
			findings = append(findings, r.Finding)
		}
		err = cmp.Or(idErr, v.ctx.Err())
		return err == nil
	})
	slices.Sort(findings)
	return findings, cmp.Or(err, idsErr, tagsErr)
}

// blocksUpTo returns the range of the blocks that hold findings not above one.
func (v *view) blocksUpTo(finding uint64) (first, end uint64, err error) {
	if first, end = v.ix.TextBlocks(); finding >= v.Head.Claims {
		return first, end, nil
	}
	n := sort.Search(int(end-first), func(i int) bool {
		oldest, readErr := v.ix.FirstText(first + uint64(i))
		err = cmp.Or(err, readErr)
		return oldest > finding
	})
	return first, first + uint64(n), err
}

// searchBlocks returns the matches in a range of blocks. It leaves a core to the rest of the node.
func (v *view) searchBlocks(s *search, start, end uint64) (found []uint64, err error) {
	const blocksForAWorker, mostWorkers = 32, 8
	oldest, newest := v.ix.TextBlocks()
	filters := v.filters.of(start, end, oldest, newest)
	var wanted []uint64
	for block := start; block < end; block++ {
		if f := filters[block-start]; f == nil || f.Load().mayHold(s.probes) {
			wanted = append(wanted, block)
		}
	}
	var mu sync.Mutex
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(len(wanted), max(1, min(len(wanted)/blocksForAWorker, runtime.GOMAXPROCS(0)-1, mostWorkers))) {
		workers.Go(func() {
			buffer := make([]byte, tally.TextBlockSize)
			var own []uint64
			var readErr error
			for i := int(next.Add(1) - 1); i < len(wanted) && readErr == nil; i = int(next.Add(1) - 1) {
				var texts tally.TextBlock
				if texts, readErr = v.ix.ReadTexts(wanted[i], buffer); readErr == nil {
					own = s.appendMatches(own, texts, filters[wanted[i]-start])
				}
			}
			mu.Lock()
			defer mu.Unlock()
			found, err = append(found, own...), cmp.Or(err, readErr)
		})
	}
	workers.Wait()
	return found, err
}

// appendMatches searches one block, and makes its filter if it has a place for one that is empty.
func (s *search) appendMatches(found []uint64, texts tally.TextBlock, place *atomic.Pointer[filter]) []uint64 {
	if place != nil && place.Load() == nil {
		place.Store(filterOf(texts))
	}
	if !s.holds(texts) {
		return found
	}
	for finding, subject := range texts.All {
		if s.holds(subject) {
			found = append(found, finding)
		}
	}
	return found
}
