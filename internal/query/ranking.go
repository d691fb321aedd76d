package query

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// ranking lists the matches by count: highest first, and among equals newest first. It takes a band of
// counts at a time. It first surveys which of them occur, and then lists each. A page can end anywhere in either.
type ranking struct {
	*selection
	at      rankKey
	records RecordsMark
	counts  map[uint64]int // of the findings that have been looked at: their rank, or noMatch
	give    func(key []byte, finding uint64) bool
	key     []byte
	ended   bool // the page wants no more
}

const noMatch = -1

// rankKey is a place in a ranking.
type rankKey struct {
	// Every page ranks by the counts at the first: among so many claims, after so many had been dropped, and under some records.
	Claims, Dropped, Withdrawals, Stamp uint64
	// All is listed that has a higher count, or this one and an earlier place.
	Count int64
	From  tally.SortKey
	// A survey of the counts down to Low has come to the finding Surveyed, and Top is the highest that it has
	// met. Once it is over, Surveyed is pause for as long as Count is listed from all of its band.
	Surveyed uint64
	Low, Top int64
}

// byCount returns a page of the matches, highest count first.
func (s *selection) byCount(after string) (findings []Finding, next string, err error) {
	r := ranking{selection: s, counts: map[uint64]int{}}
	return page(s.View, after, s.limit, r.list, r.pickRanked)
}

func (r *ranking) list(from []byte, fn func([]byte, uint64) bool) error {
	narrow, size, err := r.narrow()
	r.give = fn
	if err == nil {
		err = r.start(from)
	}
	for err == nil && !r.ended && int(r.at.Count) >= r.MinCount && r.at.Count >= 0 {
		low, candidates := 0, narrow
		if narrow == nil {
			low, candidates = r.band(int(r.at.Count))
		} else if size > mostSorted && tally.Level(int(r.at.Count)) > 0 { // too many to evaluate them all for the first few
			low, candidates = r.band(int(r.at.Count))
			candidates = tally.Both(narrow, candidates)
		}
		err = r.listBand(max(low, r.MinCount), candidates)
	}
	return err
}

func (r *ranking) start(from []byte) error {
	if len(from) == 0 {
		r.records, _ = r.RecordsMark(r.SignerTable.Applied())
		r.at = rankKey{Claims: r.Head.Claims, Dropped: r.Dropped, Withdrawals: r.records.Withdrawals, Stamp: r.records.Stamp}
		r.goTo(r.SignerTable.Len())
		return nil
	}
	size, err := binary.Decode(from, binary.BigEndian, &r.at)
	records, applied := r.RecordsMark(r.at.Withdrawals)
	if err != nil || size != len(from) || !applied || records.Stamp != r.at.Stamp || r.at.Claims > r.Head.Claims || r.at.Top > r.at.Count {
		return ErrBadCursor
	}
	r.records, r.at.Count = records, min(r.at.Count, int64(r.SignerTable.Len()))
	return nil
}

// goTo passes over the counts above one.
func (r *ranking) goTo(count int) {
	if int64(count) != r.at.Count || r.at.From == (tally.SortKey{}) {
		r.at.From = tally.Newest
	}
	r.at.Count, r.at.Surveyed, r.at.Top = int64(count), unsurveyed, noMatch
}

const unsurveyed = pause - 1

// narrow returns all that the text filters leave and how many that is, if it is little.
func (r *ranking) narrow() (_ tally.Falling, size int, _ error) {
	if !r.hasSubject && r.prefix == "" && !r.HasVerdict && !r.search.Wanted() && r.since == 0 {
		return nil, 0, nil
	}
	source, err := r.source()
	if err != nil {
		return nil, 0, err
	}
	findings, all, err := bySeq(source).gather(mostNarrow)
	if !all {
		return nil, 0, err
	}
	return FallingOf(findings), len(findings), err
}

// band returns the lowest count of the same level as another, and the findings that could have such a count.
func (r *ranking) band(high int) (low int, candidates tally.Falling) {
	low = high
	if level := tally.Level(high); level > 0 {
		low = tally.LevelTop(level-1) + 1
	}
	if low < 2 && r.search.Wanted() {
		return low, r.searched(&r.search)
	}
	t := r.Threshold
	t.MinCount = max(t.MinCount, low)
	return low, r.OrLinked(t, r.reaching(t))
}

// listBand lists some of the counts from the present one down to another, and moves on past those.
func (r *ranking) listBand(low int, candidates tally.Falling) error {
	inOrder := order{r.View, tally.Epoch(r.at.Claims, r.at.Dropped)}
	if int(r.at.Count) == low || r.at.Surveyed == pause {
		return r.listCount(inOrder.of(candidates))
	}
	found, whole, err := r.survey(low, candidates)
	if err != nil || r.ended {
		return err
	} else if top := int(r.at.Top); !whole && top >= low {
		r.goTo(top)
		r.at.Surveyed = pause
		return nil
	}
	for _, count := range slices.Backward(slices.Sorted(maps.Keys(found))) {
		r.goTo(count)
		if err := r.listCount(inOrder.of(FallingOf(found[count]))); err != nil || r.ended {
			return err
		}
	}
	r.goTo(low - 1)
	return nil
}

// survey goes on with finding which counts of a band occur. It returns the findings of each, and whether those are all.
func (r *ranking) survey(low int, candidates tally.Falling) (found map[int][]uint64, whole bool, err error) {
	if r.at.Low != int64(low) {
		r.at.Surveyed, r.at.Low, r.at.Top = unsurveyed, int64(low), noMatch
	}
	found, whole = map[int][]uint64{}, r.at.Surveyed == unsurveyed
	high, unscouted := int(r.at.Count), r.at.Surveyed
	listErr := candidates(r.at.Surveyed, func(finding uint64) bool {
		count, known := r.counts[finding]
		r.at.Surveyed = finding
		if !known && !r.offer(pause) {
			return false
		} else if !known {
			if finding <= unscouted && r.scout.due() {
				unscouted = r.scoutFrom(finding, candidates)
			}
			count, err = r.rank(finding)
		}
		if low <= count && count <= high {
			found[count], r.at.Top = append(found[count], finding), max(r.at.Top, int64(count))
		}
		crowded := len(found[high]) > mostSorted
		whole = whole && !crowded
		return err == nil && !crowded
	})
	return found, whole, cmp.Or(err, listErr)
}

// scoutFrom has the next few candidates scouted, and returns the finding before the last of them.
func (r *ranking) scoutFrom(first uint64, candidates tally.Falling) uint64 {
	next := []uint64{first}
	_ = candidates(first, func(finding uint64) bool { // the survey will meet any error
		if _, known := r.counts[finding]; !known && finding != first {
			next = append(next, finding)
		}
		return len(next) < scouted
	})
	r.scout.ahead(next)
	return max(next[len(next)-1], 1) - 1
}

// listCount lists those of some findings that have the present count, and moves on past it.
func (r *ranking) listCount(findings bySortKey) error {
	err := findings(r.at.From, func(b tally.SortKey, finding uint64) bool {
		r.at.From = b
		return r.offer(finding)
	})
	if !r.ended {
		r.goTo(int(r.at.Count) - 1)
	}
	return err
}

func (r *ranking) offer(finding uint64) bool {
	r.key = appendKey(r.key[:0], &r.at)
	r.ended = !r.give(r.key, finding)
	return !r.ended
}

// rank returns the count that a finding is ranked by, or noMatch. It may leave the filters on text to pickRanked.
func (r *ranking) rank(finding uint64) (count int, err error) {
	count = noMatch
	if finding < r.at.Claims {
		var f Finding
		var ok bool
		if f, ok, err = r.measure(finding); ok {
			count, err = r.rankOf(&f, finding)
		}
	}
	r.counts[finding] = count
	return count, err
}

func (r *ranking) rankOf(f *Finding, finding uint64) (int, error) {
	if r.at.Claims == r.Head.Claims && r.at.Dropped == r.Dropped && r.records.Withdrawals == r.SignerTable.Applied() {
		return r.CountOf(f), nil
	}
	return r.countAtFirstPage(finding)
}

// pickRanked returns a finding if it matches, and has the present count.
func (r *ranking) pickRanked(finding uint64) (f Finding, ok bool, err error) {
	count, known := r.counts[finding]
	if finding >= r.at.Claims || known && count != int(r.at.Count) {
		return f, false, nil
	}
	if f, ok, err = r.measure(finding); ok && !known {
		count, err = r.rankOf(&f, finding)
	}
	if err != nil || !ok || count != int(r.at.Count) {
		return f, false, err
	}
	ok, err = r.worded(&f, finding)
	return f, ok, err
}

func (r *ranking) countAtFirstPage(finding uint64) (int, error) {
	s, err := r.StageBefore(finding, r.at.Claims)
	if err == nil && s.Head.Thinned() && r.at.Dropped != r.Dropped {
		err = r.checkUnchanged(&s)
	}
	if err != nil {
		return 0, err
	}
	if r.Joined {
		then, _, err := r.JoiningAt(r.at.Claims, r.AsOf(r.records)).Finding(finding)
		return r.CountOf(&then), err
	}
	then, err := r.Numbers(&s, r.AsOf(r.records), false)
	return r.CountOf(&then), err
}

// checkUnchanged returns ErrBadCursor if a finding may have changed since the first page. A drop keeps
// a finding's count, but not the claims from which an earlier count could be worked out. A total's may lower the count too.
func (r *ranking) checkUnchanged(s *Stage) error {
	retractions, _, err := r.retractionsBetween(r.at.Claims, r.Head.Claims, 1)
	changed := len(retractions) > 0 || s.Head.LastStep >= r.at.Claims || r.HasGapAfter(ledger.Mark{Claims: r.at.Claims})
	if err == nil && (changed || r.hasHadTotal() || r.records.Withdrawals != r.SignerTable.Applied()) {
		return ErrBadCursor
	}
	return err
}
