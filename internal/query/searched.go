package query

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/query/search"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// searched lists the findings that match a search. Now and then it lists one that
// does not, so that a page can end before a long search does.
func (v *View) searched(s *search.Words) tally.Falling {
	const mostBlocksInRound = 2048
	return func(from uint64, fn func(uint64) bool) (err error) {
		var blocks []tally.Shelved
		// The first rounds are small, since a common word fills its page at once.
		named, round, more := s.Named, 2, true
		flush := func(floor uint64) bool {
			var found []uint64
			found, err = v.barren.search(v, s, blocks)
			if floor > 0 {
				found = append(found, floor)
			}
			below, _ := slices.BinarySearch(named, floor)
			found, named, blocks = append(found, named[below:]...), named[:below], blocks[:0]
			err = cmp.Or(err, v.Ctx.Err())
			more, round = err == nil, min(2*round, mostBlocksInRound)
			_ = FallingOf(found)(from, func(finding uint64) bool { more = more && fn(finding); return more })
			return more
		}
		listErr := v.Index.EachBlock(from, func(block tally.Shelved) bool {
			blocks = append(blocks, block)
			return len(blocks) < round || flush(block.Block)
		})
		if more && listErr == nil {
			flush(0)
		}
		return cmp.Or(err, listErr)
	}
}

// named returns in ascending order the findings whose id, or the hash of one of whose claims, starts with some hex digits.
func (v *View) named(digits string) (findings []uint64, err error) {
	if digits == "" {
		return nil, nil
	}
	start, _ := hex.DecodeString((digits + "0")[:(len(digits)+1)&^1])
	starts := func(hash []byte) bool { return strings.HasPrefix(hex.EncodeToString(hash), digits) }
	kept := digits[:min(len(digits), 2*tally.KeptOfFinding)]
	idsErr := v.Index.EachFindingFrom(start, func(id []byte, finding uint64) bool {
		if !strings.HasPrefix(hex.EncodeToString(id), kept) {
			return false
		}
		if digits == kept {
			findings = append(findings, finding)
			return true
		}
		var representative ledger.Held
		if representative, err = v.representativeOf(finding); err == nil && starts(new(representative.Finding())[:]) {
			findings = append(findings, finding)
		}
		return err == nil
	})
	slices.Sort(findings)
	if err != nil || len(digits) < search.LeastHashDigits {
		return findings, cmp.Or(err, idsErr)
	}
	tagsErr := v.Index.EachTagged([tally.TagSize]byte(start), func(seq uint64) bool {
		id, idErr := v.IDOf(seq)
		if hash := id.Hash(); idErr == nil && starts(hash[:]) {
			var r tally.Row
			r, idErr = v.Index.Row(seq)
			findings = append(findings, r.Finding)
		}
		err = cmp.Or(idErr, v.Ctx.Err())
		return err == nil
	})
	slices.Sort(findings)
	return findings, cmp.Or(err, idsErr, tagsErr)
}
