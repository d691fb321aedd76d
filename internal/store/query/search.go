package query

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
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

// Fewer digits than these would name too many findings to tell any, and would crowd out words such as "db".
const leastIDDigits, leastHashDigits = 4, 8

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
	const mostBlocksInRound = 2048
	return func(from uint64, fn func(uint64) bool) (err error) {
		var blocks []uint64
		// The first rounds are small, since a common word fills its page at once.
		named, round, more := s.named, 2, true
		flush := func(floor uint64) bool {
			var found []uint64
			found, err = v.searchBlocks(s, blocks)
			if floor > 0 {
				found = append(found, floor)
			}
			below, _ := slices.BinarySearch(named, floor)
			found, named, blocks = append(found, named[below:]...), named[:below], blocks[:0]
			err = cmp.Or(err, v.ctx.Err())
			more, round = err == nil, min(4*round, mostBlocksInRound)
			_ = fallingOf(found)(from, func(finding uint64) bool { more = more && fn(finding); return more })
			return more
		}
		listErr := v.ix.EachBlock(from, func(block uint64) bool {
			blocks = append(blocks, block)
			return len(blocks) < round || flush(block)
		})
		if more && listErr == nil {
			flush(0)
		}
		return cmp.Or(err, listErr)
	}
}

// named returns in ascending order the findings whose id, or the hash of one of whose claims, starts with some hex digits.
func (v *view) named(digits string) (findings []uint64, err error) {
	if digits == "" {
		return nil, nil
	}
	start, _ := hex.DecodeString((digits + "0")[:(len(digits)+1)&^1])
	starts := func(hash []byte) bool { return strings.HasPrefix(hex.EncodeToString(hash), digits) }
	kept := digits[:min(len(digits), 2*tally.KeptOfFinding)]
	idsErr := v.ix.EachFindingFrom(start, func(id []byte, finding uint64) bool {
		if !strings.HasPrefix(hex.EncodeToString(id), kept) {
			return false
		}
		if digits == kept {
			findings = append(findings, finding)
			return true
		}
		var speaker ledger.Held
		if speaker, err = v.speakerOf(finding); err == nil && starts(new(speaker.Finding())[:]) {
			findings = append(findings, finding)
		}
		return err == nil
	})
	slices.Sort(findings)
	if err != nil || len(digits) < leastHashDigits {
		return findings, cmp.Or(err, idsErr)
	}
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

// searchBlocks returns the matches in some blocks. It leaves a core to the rest of the node.
func (v *view) searchBlocks(s *search, blocks []uint64) (found []uint64, err error) {
	const blocksForAWorker, mostWorkers = 32, 8
	wanted := v.filters.passing(blocks, s.probes)
	var mu sync.Mutex
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(len(wanted), max(1, min(len(wanted)/blocksForAWorker, runtime.GOMAXPROCS(0)-1, mostWorkers))) {
		workers.Go(func() {
			buffer := make([]byte, tally.MostBlock)
			var own []uint64
			var readErr error
			for i := int(next.Add(1) - 1); i < len(wanted) && readErr == nil; i = int(next.Add(1) - 1) {
				var b tally.Block
				if b, readErr = v.ix.Block(wanted[i].block, buffer); readErr == nil && wanted[i].unfiltered && v.ix.Closed(wanted[i].block) {
					v.filters.keep(wanted[i].block, filterOf(b))
				}
				own = s.appendMatches(own, b)
			}
			mu.Lock()
			defer mu.Unlock()
			found, err = append(found, own...), cmp.Or(err, readErr)
		})
	}
	workers.Wait()
	return found, err
}

func (s *search) appendMatches(found []uint64, b tally.Block) []uint64 {
	if !s.holds(b) {
		return found
	}
	for l := range b.All {
		if s.holds(l.Subject()) {
			found = append(found, l.Finding())
		}
	}
	return found
}
