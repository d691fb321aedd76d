package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/recovery"
)

// A stray is a record of the log that the ledger does not point to. A replay leaves one where a claim is there twice, or lacks
// an ancestor and so will be appended again. A drop must take a claim's strays with it, or a rebuild would bring it back.
//
// Invariant: the manifest says where a stray may lie before any index that has passed over it is committed.
type strays struct {
	mu sync.Mutex
	// spans covers them all, in order, with about one for each file. unsaved is set while the manifest lacks any.
	spans   []blocklog.Span
	unsaved bool
	// spare has, in order, those whose claims are known to have had another record. The next drop takes them.
	spare []blocklog.Span
	// gaps has the damage in which no held claim lies. What is salvaged from it, or fetched again, lies later in the log,
	// so it goes with the first drop that takes anything later. Until then a disk's error has time to pass.
	gaps []blocklog.Span
	// unclaimed has those from before the last drop that this start's replay has put in the pool, though the store knew of none that was left out.
	unclaimed map[claim.ID]blocklog.Span
	// overlooked has the blocks that this start has read from such a part of the pool's log.
	overlooked []claim.ID
}

// add covers one more span.
func (all *strays) add(span blocklog.Span) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.spans, all.unsaved = covering(all.spans, span), true
}

// covering widens the span that begins in the same segment as another, or else inserts that.
func covering(spans []blocklog.Span, span blocklog.Span) []blocklog.Span {
	i, found := slices.BinarySearchFunc(spans, span, func(a, b blocklog.Span) int { return cmp.Compare(a.From.FileStart(), b.From.FileStart()) })
	if !found {
		return slices.Insert(spans, i, span)
	}
	spans[i] = blocklog.Span{From: min(spans[i].From, span.From), To: max(spans[i].To, span.To)}
	return spans
}

func (all *strays) now() (spans, spare []blocklog.Span) {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clone(all.spans), all.spare
}

// goingWith returns those that a drop takes, whose last record ends at a position.
func (all *strays) goingWith(end blocklog.Position) []blocklog.Span {
	all.mu.Lock()
	defer all.mu.Unlock()
	return append(slices.DeleteFunc(slices.Clone(all.gaps), func(gap blocklog.Span) bool { return gap.To >= end }), all.spare...)
}

// mayHide reports whether a gap is the disk's error, which may pass, over records that no index has.
func (all *strays) mayHide(g blocklog.Gap) bool {
	spans, _ := all.now()
	return g.Unread != nil && slices.ContainsFunc(spans, func(span blocklog.Span) bool { return span.From < g.To && g.From < span.To })
}

// recallStrays comes before the replay. An earlier release noted only that damage had left some, somewhere.
func (s *Store) recallStrays() {
	r := s.manifest.Record()
	for _, span := range r.Strays {
		s.strays.spans = append(s.strays.spans, blocklog.Span{From: blocklog.Position(span[0]), To: blocklog.Position(span[1])})
	}
	if r.Orphaned && !r.StraysListed {
		for _, file := range s.log.Files() {
			s.strays.add(file.Span)
		}
	}
	if r.Orphaned && !r.Lost && !r.LeftOut && len(r.Stranded) == 0 {
		s.strays.unclaimed = map[claim.ID]blocklog.Span{}
	}
}

// disownStrays comes after the replay, and before any block leaves the pool. If the store has lost nothing, an unclaimed stray was in
// neither the index nor the pool. So if it is old, its claim has been dropped, by a release that took only the other record.
// It leaves the pool, as do the old blocks that were overlooked. It leaves the log too, since a later rebuild may be unable to tell.
func (s *Store) disownStrays(ctx context.Context) error {
	all, found, gone := &s.strays, &s.atOpen, map[claim.ID]bool{}
	defer func() { all.unclaimed, all.overlooked = nil, nil }()
	for _, id := range all.overlooked {
		if s.hasLapsed(id.Clock()) {
			gone[id] = true
		}
	}
	if s.Lost() || found.LacksInner || found.LacksOuter || found.PoolHasGap {
		all.unclaimed = nil
	}
	all.mu.Lock()
	for id, span := range all.unclaimed {
		if s.hasLapsed(id.Clock()) {
			gone[id], all.spare = true, append(all.spare, span)
		}
	}
	slices.SortFunc(all.spare, func(a, b blocklog.Span) int { return cmp.Compare(a.From, b.From) })
	all.mu.Unlock()
	if len(gone) == 0 {
		return nil
	}
	s.writer.betweenTurns(func(w *writer) { w.pool.Discard(gone) })
	err := s.compactPool(ctx)
	if _, spare := all.now(); err == nil && len(spare) > 0 {
		err = cmp.Or(s.compactor.DropStrays(), s.Settle())
	}
	if !errors.Is(err, ErrUnwritable) {
		return err
	}
	return nil
}

// saveStrays comes before each commit of the index.
func (s *Store) saveStrays() error {
	all := &s.strays
	all.mu.Lock()
	defer all.mu.Unlock()
	if r := s.manifest.Record(); !all.unsaved && (r.StraysListed || !r.Orphaned) {
		return nil
	}
	err := s.manifest.Update(func(r *manifest.Record) { r.Strays, r.StraysListed = pairsOf(all.spans), true })
	all.unsaved = err != nil
	return s.health.judgeWrite(err)
}

// eachStray calls fn for each, in order, and gap for the damage among them. It reads nothing in a store that has none.
func (s *Store) eachStray(ctx context.Context, gap func(ledger.State, blocklog.Gap) error, fn func(ledger.State, *ledger.Held) error) error {
	spans, _ := s.strays.now()
	var reached blocklog.Position
	for _, span := range spans {
		span.From, reached = max(span.From, reached), max(span.To, reached)
		err := s.readLedger(func(l ledger.Reader) error {
			indexed, err := l.PositionsIn(span)
			if err != nil {
				return err
			}
			err = recovery.Scan(s.log, span, s.checker.isSigned, func(g blocklog.Gap) error { return gap(l.State, g) }, func(r blocklog.Record) (err error) {
				if _, found := slices.BinarySearch(indexed, r.Position); found || r.Position == 0 || ctx.Err() != nil {
					return ctx.Err()
				}
				stray := ledger.Held{Record: r}
				if stray.Claim, stray.ID, err = claim.DecodeInPlace(r.Payload); err != nil {
					return err
				}
				return fn(l.State, &stray)
			})
			if isUnread(err) { // the mender has that file, and it holds up no other
				return gap(l.State, blocklog.Gap{Span: span, Unread: err})
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// findSpareStrays comes before each drop, while the ledger still has the claims that are to go. It returns the gaps that are overlooked.
func (s *Store) findSpareStrays(ctx context.Context) (overlooked []blocklog.Span, err error) {
	var spans, spare, gaps []blocklog.Span
	unread := false
	cover := func(span blocklog.Span) { spans = covering(spans, span) }
	before, known := s.strays.now()
	err = s.eachStray(ctx, func(l ledger.State, g blocklog.Gap) error {
		cover(g.Span)
		held, err := l.PositionsIn(g.Span)
		if len(held) == 0 && s.mayBeYoung(g) {
			overlooked = append(overlooked, g.Span)
		} else if len(held) == 0 {
			gaps = append(gaps, g.Span)
		}
		unread = unread || g.Unread != nil
		return err
	}, func(l ledger.State, stray *ledger.Held) error {
		span := blocklog.Span{From: stray.Record.Position, To: stray.Record.End()}
		cover(span)
		for len(known) > 0 && known[0].From < span.From {
			known = known[1:]
		}
		_, held, err := l.SeqOf(&stray.ID)
		dropped := mayBeDropped(s.manifest.Record().OverlookedLog, span.From, &stray.Claim) && s.hasLapsed(stray.ID.Clock())
		if held || dropped || len(known) > 0 && known[0] == span {
			spare = append(spare, span)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if !unread && s.manifest.Record().LeftOut {
		s.leftOut.CompareAndSwap(0, 1) // the error has passed, or its gap has gone
	}
	s.strays.mu.Lock()
	defer s.strays.mu.Unlock()
	s.strays.gaps = gaps
	s.strays.spans, s.strays.spare, s.strays.unsaved = spans, spare, s.strays.unsaved || !slices.Equal(spans, before)
	return overlooked, nil
}
