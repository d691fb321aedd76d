package watch

import (
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

const (
	pageEffects = 64
	// About the sizes of an empty page, of a row, of an effect without its text and events, and of one of its judged.
	pageBytes, rowBytes, effectBytes, judgedBytes = 1024, 128, 1024, 80
	mostJudged                                    = 32
	// In a crowd, a step follows fewer claims than would fill a batch. So watches that are behind keep
	// together whatever their filters, and the effects of the first are still there for the last.
	leastCrowd, crowdStride = 16, 3 * pageEffects
	// generationBytes holds the effects and events of some 3,000 claims.
	generationBytes = 8 << 20
)

// effects is what the open watches have worked out lately, wherever in the log that was. So a crowd that has fallen
// behind still shares its work, without which it would never catch up. A page goes once a whole generation has not used it.
type effects struct {
	mu            sync.Mutex
	recent, older map[pageKey]*effectPage
	bytes         atomic.Int64 // of the recent
}

// effectPage has the effects of some claims that lie together, or those of one scan on some findings.
type effectPage struct {
	of    *effects
	bytes atomic.Int64
	rows  atomic.Pointer[[]tally.Row] // of all its claims
	slots [pageEffects]atomic.Pointer[effect]
}

type pageKey struct {
	epoch
	scan   position // but for how far it has got; zero for claims
	number uint64
}

// epoch is all that an effect depends on beside the claims.
type epoch struct {
	dropped, edition, applied uint64
	records                   query.RecordsMark // that the reader has been told of
	withheld                  int
}

func (c *effects) page(key pageKey) *effectPage {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent == nil || c.bytes.Load() > generationBytes {
		c.older, c.recent = c.recent, map[pageKey]*effectPage{}
		c.bytes.Store(0)
	}
	p := c.recent[key]
	if p != nil {
		return p
	}
	if p = c.older[key]; p == nil {
		p = &effectPage{of: c}
	}
	c.recent[key] = p
	c.bytes.Add(pageBytes + p.bytes.Load())
	return p
}

func (c *effects) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent, c.older = nil, nil
}

func (p *effectPage) grow(bytes int) {
	if p != nil {
		p.bytes.Add(int64(bytes))
		p.of.bytes.Add(int64(bytes))
	}
}

// effectSource gives one step of a watch its effects. The zero value shares none, and has one effect at a time.
type effectSource struct {
	effects *effects
	key     pageKey
	page    *effectPage // of the key
	own     *effect
}

// enter says under which records the next effects are wanted. Those of claims must be asked for before any of a scan.
func (s *effectSource) enter(v *query.View, at *position) {
	ids, findings := v.Signers.Withheld()
	s.key, s.page = pageKey{epoch: epoch{v.Dropped, v.Tally.Edition, v.SignerTable.Applied(), at.records, len(ids) + len(findings)}}, nil
}

func (s *effectSource) ofClaim(r *tally.Row) *effect { return s.effect(r.Seq, r) }

// ofScan returns the effect on the finding that a scan has come to.
func (s *effectSource) ofScan(at position) *effect {
	finding := at.below
	at.below = 0
	if s.key.scan != at {
		s.key.scan, s.page = at, nil
	}
	return s.effect(finding, new(tally.Row))
}

func (s *effectSource) effect(seq uint64, r *tally.Row) *effect {
	if s.effects == nil {
		if s.own == nil {
			s.own = new(effect)
		}
		*s.own = effect{row: *r}
		return s.own
	}
	slot := &s.pageOf(seq).slots[seq%pageEffects]
	if slot.Load() == nil && slot.CompareAndSwap(nil, &effect{row: *r, page: s.page}) {
		s.page.grow(effectBytes)
	}
	return slot.Load()
}

func (s *effectSource) pageOf(seq uint64) *effectPage {
	if s.page == nil || s.key.number != seq/pageEffects {
		s.key.number = seq / pageEffects
		s.page = s.effects.page(s.key)
	}
	return s.page
}

// eachRow is the index's EachRow, but reads a full page's rows only for the first watch.
func (s *effectSource) eachRow(v *query.View, from, end uint64, fn func(*tally.Row) bool) error {
	for s.effects != nil && from < end {
		from = v.Next(from)
		next := (from/pageEffects + 1) * pageEffects
		if from >= end || next > v.Head.Claims {
			break
		}
		rows, err := s.pageOf(from).rowsOf(v, next-pageEffects)
		if err != nil {
			return err
		}
		for i := range rows {
			if r := &rows[i]; r.Seq >= end || r.Seq >= from && !fn(r) {
				return nil
			}
		}
		from = next
	}
	if from >= end {
		return nil
	}
	return v.Index.EachRow(from, end, fn)
}

func (p *effectPage) rowsOf(v *query.View, first uint64) ([]tally.Row, error) {
	if rows := p.rows.Load(); rows != nil {
		return *rows, nil
	}
	rows := make([]tally.Row, 0, pageEffects)
	err := v.Index.EachRow(first, first+pageEffects, func(r *tally.Row) bool {
		rows = append(rows, *r)
		return true
	})
	if err == nil && p.rows.CompareAndSwap(nil, &rows) {
		p.grow(pageEffects * rowBytes)
	}
	return rows, err
}
