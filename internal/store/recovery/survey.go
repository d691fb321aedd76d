// Package recovery reads a store's logs back as it opens, past any damage, and works out what is left of all that the
// manifest says they had. What is done with the records is the store's affair.
package recovery

import (
	"cmp"
	"errors"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Survey is one opening of a store. Call its methods once each, in the order in which they stand here.
type Survey struct {
	Log, Pool *blocklog.Log
	Found     *manifest.Found
	// Signed is as in Scan.
	Signed func(claim.Block) bool
	// Report is told of damage to what was flushed. A power cut may tear the rest, which was never acknowledged.
	Report func(problem string)
	// NoteLoss is told of damage to a part of the log that no manifest counts. Once the index has passed it, nothing else would show it.
	// It is given where the damage ends, for the next start's LostBefore.
	NoteLoss func(end blocklog.Position)

	findings   Findings
	lostBefore blocklog.Position // the end of the last such damage
	// The last gap that was reported ended here.
	reportedIn *blocklog.Log
	reportedTo blocklog.Position
}

// Findings is the outcome of a Survey.
type Findings struct {
	manifest.Store
	// PoolHasGap is set if any part of the pool's log cannot be read, flushed or not.
	PoolHasGap bool
}

// Recover cuts off the torn tails of both logs. The log is indexed up to a position.
func (s *Survey) Recover(indexed blocklog.Position) error {
	f := cmp.Or(s.Found.Outer.Flushed, new(manifest.Flushed))
	if err := s.Log.Recover(indexed, blocklog.Position(f.Log.End)); err != nil {
		return err
	}
	return s.Pool.Recover(0, blocklog.Position(f.Pool.To))
}

// ReadPool calls fn for each sound record of the pool's log, and unread for each part that the disk refuses.
func (s *Survey) ReadPool(unread func(blocklog.Span), fn func(blocklog.Record) error) error {
	if poolLacks(s.Pool, s.Found.Outer.Flushed) {
		s.findings.PoolHasGap, s.findings.PoolLost = true, true
		s.Report(manifest.ErrPoolLost.Error())
	}
	return Scan(s.Pool, blocklog.Onward(0), s.Signed, func(g blocklog.Gap) error {
		s.findings.PoolHasGap = true
		if g.Unread != nil {
			unread(g.Span)
		}
		if f := s.Found.Outer.Flushed; f == nil || uint64(g.From) < f.Pool.To || !g.Torn() {
			s.findings.PoolLost = true
			s.reportGap(s.Pool, g)
		}
		return nil
	}, fn)
}

// MendHeaders writes the damaged headers of both logs again, and their lists of dropped records.
func (s *Survey) MendHeaders() (err error) {
	f := s.Found.Outer.Flushed
	for _, log := range []*blocklog.Log{s.Log, s.Pool} {
		err = errors.Join(err, log.MendDropped(s.Report), log.MendHeaders(func(problem string, at blocklog.Position) {
			if f == nil || log == s.Log && uint64(at) < f.Log.End || log == s.Pool && uint64(at) < f.Pool.To {
				s.Report(problem)
			}
		}))
	}
	return err
}

// ReadLog is Scan of the log beyond a position, up to which it is indexed.
func (s *Survey) ReadLog(indexed blocklog.Position, gap func(blocklog.Gap) error, fn func(blocklog.Record) error) error {
	return Scan(s.Log, blocklog.Onward(indexed), s.Signed, func(g blocklog.Gap) error {
		s.judgeGap(g, indexed)
		return gap(g)
	}, fn)
}

// judgeGap leaves it to Finish to count what is missing of all that the manifest knows to have been flushed. That is behind if
// a power cut took the last second's notes, or the disk refused one, so beyond it any gap is a loss unless it has the shape of a torn write.
func (s *Survey) judgeGap(g blocklog.Gap, indexed blocklog.Position) {
	if g.Last && g.From < indexed && g.Unread == nil {
		return // the index knows what lay there
	}
	noted, lost := true, true
	if f := s.Found.Outer.Flushed; f != nil {
		known := max(indexed, blocklog.Position(f.Log.End))
		noted, lost = g.From < known, g.To > known && !g.Torn() && (g.From >= known || !g.Last || g.Unread != nil)
	}
	if noted || lost {
		s.findings.LogDamaged = true
		s.reportGap(s.Log, g)
	}
	if lost && uint64(g.To) > s.Found.Inner.LostBefore && s.lostBefore == 0 {
		s.lostBefore = g.To
		s.NoteLoss(g.To)
	} else if lost && s.lostBefore != 0 {
		s.lostBefore = g.To
	}
}

// Finish compares the ledger of the whole log with each copy of the manifest.
func (s *Survey) Finish(l ledger.State, pending uint64) (Findings, error) {
	if uint64(s.lostBefore) > s.Found.Inner.LostBefore {
		s.NoteLoss(s.lostBefore)
	}
	var innerErr, outerErr error
	f := s.findings
	f.Claims, f.Pending = l.Head.Claims, pending
	f.LacksInner, innerErr = logLacks(l, s.Log, s.Found.Inner.Flushed)
	f.LacksOuter, outerErr = logLacks(l, s.Log, s.Found.Outer.Flushed)
	f.LacksOuter = f.LacksOuter || s.lostBefore != 0 && s.Found.Outer.Flushed != nil
	return f, errors.Join(innerErr, outerErr)
}

// reportGap tells once of gaps that touch.
func (s *Survey) reportGap(log *blocklog.Log, g blocklog.Gap) {
	switch {
	case log == s.reportedIn && g.From == s.reportedTo:
	case g.Unread != nil:
		s.Report(fmt.Sprintf("%s is damaged from %v: %v", log.Dir(), g.From, g.Unread))
	case g.Last:
		s.Report(fmt.Sprintf("%s is damaged from %v to the end of that file", log.Dir(), g.From))
	default:
		s.Report(fmt.Sprintf("%s is damaged before %v", log.Dir(), g.To))
	}
	s.reportedIn, s.reportedTo = log, g.To
}

// Scan calls fn for each sound record in a span of a log, and gap for the damage. A record that follows damage must be signed,
// since it may be text that only looks like one. What is salvaged from a gap comes with no position. The payload is valid during the call only.
func Scan(log *blocklog.Log, span blocklog.Span, signed func(claim.Block) bool, gap func(blocklog.Gap) error, fn func(blocklog.Record) error) error {
	return log.Scan(span, func(r blocklog.Record, afterDamage bool) error {
		if afterDamage && !signed(r.Block) {
			return nil
		}
		return fn(r)
	}, func(g blocklog.Gap) error {
		if err := gap(g); err != nil {
			return err
		}
		blocks, err := g.Salvage(signed)
		for i := 0; i < len(blocks) && err == nil; i++ {
			err = fn(blocklog.Record{Block: blocks[i]})
		}
		return err
	})
}
