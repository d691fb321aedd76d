package query

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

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
	from  rank
	limit int
	best  []ranked // in order
	work  effort
}

type ranked struct {
	rank
	Finding
}

// byCount returns a page of the matches, highest count first.
func (s *selection) byCount(after string, limit int) (findings []Finding, next string, err error) {
	r := ranking{selection: s, from: rank{s.census.Len(), math.MaxUint64}, limit: limit, work: newEffort()}
	key, err := s.parseCursor(after)
	switch {
	case err != nil:
		return nil, "", err
	case len(key) == 4+8:
		r.from = rank{min(int(binary.BigEndian.Uint32(key)), s.census.Len()), binary.BigEndian.Uint64(key[4:])}
	case after != "":
		return nil, "", ErrBadCursor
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
		next = token(s.Head, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(rest.count)), rest.finding))
	}
	return findings, next, err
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

func (r *ranking) consider(finding uint64, low, high int) error {
	f, ok, err := r.pick(finding, func(count int) bool {
		at := rank{count, finding}
		return low <= count && count <= high && at.compare(r.from) >= 0 && (!r.full() || at.compare(r.best[r.limit].rank) < 0)
	})
	if ok {
		at := rank{r.countOf(&f), finding}
		i, _ := slices.BinarySearchFunc(r.best, at, func(held ranked, at rank) int { return held.compare(at) })
		r.best = slices.Insert(r.best[:min(len(r.best), r.limit)], i, ranked{at, f})
	}
	return err
}
