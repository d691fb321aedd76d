package query

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// rank is a place in the order by count: highest first, and among equals newest first.
type rank struct {
	count   int
	finding uint64
}

func (a rank) compare(b rank) int {
	return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(b.finding, a.finding))
}

// ranking gathers the first so many matches from a rank on, and one more, which starts the next page.
type ranking struct {
	*selection
	from rank
	// Every page ranks by the counts at the first: among the claims below a mark, and under some records.
	mark    ledger.Mark
	records recordsMark
	dropped uint64 // how many claims had been dropped by then
	limit   int
	best    []ranked // in order
	work    effort
}

type ranked struct {
	rank
	Finding
}

// byCount returns a page of the matches, highest count first.
func (s *selection) byCount(after string, limit int) (findings []Finding, next string, err error) {
	r := ranking{selection: s, from: rank{s.census.Len(), math.MaxUint64}, mark: s.Head, dropped: s.Dropped, limit: limit, work: newEffort()}
	if r.records, _ = s.recordsMark(s.census.Heeded()); after != "" {
		if err := r.resume(after); err != nil {
			return nil, "", err
		}
	}
	rest, err := r.gather()
	bytes := 0
	for i := range r.best {
		if i == limit || bytes > mostPageBytes {
			rest = &r.best[i].rank
			break
		}
		findings, bytes = append(findings, r.best[i].Finding), bytes+r.best[i].size()
	}
	if rest != nil {
		key, _ := binary.Append(nil, binary.BigEndian, rankKey{uint64(rest.count), rest.finding, r.records.withdrawals, r.records.stamp, r.dropped})
		next = token(r.mark, key)
	}
	return findings, next, err
}

// rankKey is what a cursor holds beside the first page's mark.
type rankKey struct{ Count, Finding, Withdrawals, Stamp, Dropped uint64 }

func (r *ranking) resume(cursor string) error {
	mark, b, err := r.parseCursor(cursor)
	if err != nil {
		return err
	}
	var key rankKey
	size, keyErr := binary.Decode(b, binary.BigEndian, &key)
	records, heeded := r.recordsMark(key.Withdrawals)
	if keyErr != nil || size != len(b) || !heeded || records.stamp != key.Stamp {
		return ErrBadCursor
	}
	r.mark, r.records, r.dropped, r.from = mark, records, key.Dropped, rank{int(min(key.Count, uint64(r.census.Len()))), key.Finding}
	return nil
}

// gather goes over all that the text filters leave, if that is little, and otherwise
// down the levels. It returns where it gave up, if it did.
func (r *ranking) gather() (rest *rank, err error) {
	const mostNarrow = 1 << 16
	if r.hasSubject || r.prefix != "" || r.hasVerdict || r.search.wanted() || r.since != 0 {
		findings, all, err := r.source().gather(mostNarrow)
		for i := 0; all && err == nil && i < len(findings); i++ {
			err = cmp.Or(r.consider(findings[i], 0, r.from.count), r.pace(i))
		}
		if all || err != nil {
			return nil, err
		}
	}
	for high := r.from.count; high >= r.MinCount && !r.full() && rest == nil && err == nil; {
		low := high
		if level := tally.Level(high); level > 0 {
			low = tally.LevelTop(level-1) + 1
		}
		rest, err = r.band(low, high)
		high = low - 1
	}
	return rest, err
}

func (r *ranking) full() bool { return len(r.best) > r.limit }

// band considers the findings whose count is from low to high, which are of one level.
// Only a band of one count comes in order, so only that can be given up halfway.
func (r *ranking) band(low, high int) (rest *rank, err error) {
	candidates, from := r.ix.Reaching(max(low, r.Threshold.witnesses()), r.MinCited), uint64(math.MaxUint64)
	if low < 2 && r.search.wanted() {
		candidates = r.searched(&r.search)
	}
	if low == r.from.count {
		from = r.from.finding
	}
	listErr := candidates(from, func(finding uint64) bool {
		if r.work.spent() && low == high {
			rest = &rank{low, finding}
			return false
		}
		err = cmp.Or(r.consider(finding, low, high), r.pace(r.work.examined))
		return err == nil && (!r.full() || r.best[r.limit].count < high)
	})
	return rest, cmp.Or(err, listErr)
}

func (r *ranking) consider(finding uint64, low, high int) (err error) {
	if finding >= r.mark.Claims {
		return nil
	}
	at := rank{finding: finding}
	f, ok, pickErr := r.pick(finding, func(count int) bool {
		if at.count = count; r.mark != r.Head || r.dropped != r.Dropped || r.records.withdrawals != r.census.Heeded() {
			at.count, err = r.countAtFirstPage(finding)
		}
		return err == nil && low <= at.count && at.count <= high && at.compare(r.from) >= 0 && (!r.full() || at.compare(r.best[r.limit].rank) < 0)
	})
	if ok {
		i, _ := slices.BinarySearchFunc(r.best, at, func(held ranked, at rank) int { return held.compare(at) })
		r.best = slices.Insert(r.best[:min(len(r.best), r.limit)], i, ranked{at, f})
	}
	return cmp.Or(err, pickErr)
}

func (r *ranking) countAtFirstPage(finding uint64) (int, error) {
	s, err := r.stageBefore(finding, r.mark.Claims)
	if err == nil && s.head.Thinned() && r.dropped != r.Dropped {
		err = r.checkUnchanged(&s)
	}
	if err != nil {
		return 0, err
	}
	then, err := r.numbers(&s, r.heeding(r.records), false)
	return r.countOf(&then), err
}

// checkUnchanged returns ErrBadCursor if a finding may have changed since the first page. A drop keeps
// a finding's count, but not the claims from which an earlier count could be worked out.
func (r *ranking) checkUnchanged(s *stage) error {
	retractions, _, err := r.retractionsBetween(r.mark.Claims, r.Head.Claims, 1)
	if err == nil && (len(retractions) > 0 || s.head.LastStep >= r.mark.Claims || r.hasGapAfter(r.mark) || r.records.withdrawals != r.census.Heeded()) {
		return ErrBadCursor
	}
	return err
}
