// Package recovery reads a store's logs back as it opens, past any damage, and works out what is left of all that the
// manifest says they had. What is done with the records is the store's affair.
package recovery

import (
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
	// NoteLoss is told of damage to a log whose length no manifest has. Once the index has passed it, nothing else would show it.
	NoteLoss func()

	findings Findings
}

// Findings is the outcome of a Survey.
type Findings struct {
	manifest.Store
	// PoolHasGap is set if any part of the pool's log cannot be read, flushed or not.
	PoolHasGap bool
}

// ReadPool calls fn for each sound record of the pool's log.
func (s *Survey) ReadPool(fn func(blocklog.Record) error) error {
	if err := s.Pool.Recover(0); err != nil {
		return err
	}
	if poolLacks(s.Pool, s.Found.Outer.Flushed) {
		s.findings.PoolHasGap, s.findings.PoolLost = true, true
		s.Report(manifest.ErrPoolLost.Error())
	}
	return Scan(s.Pool, 0, s.Signed, func(problem string, at blocklog.Position) {
		s.findings.PoolHasGap = true
		if s.reportIfFlushed(s.Pool, problem, at) {
			s.findings.PoolLost = true
		}
	}, fn)
}

// MendHeaders writes the damaged headers of both logs again.
func (s *Survey) MendHeaders() (err error) {
	for _, log := range []*blocklog.Log{s.Log, s.Pool} {
		err = errors.Join(err, log.MendHeaders(func(problem string, at blocklog.Position) { s.reportIfFlushed(log, problem, at) }))
	}
	return err
}

// ReadLog calls fn for each sound record of the log from a position on.
func (s *Survey) ReadLog(from blocklog.Position, fn func(blocklog.Record) error) error {
	return Scan(s.Log, from, s.Signed, func(problem string, at blocklog.Position) {
		if !s.reportIfFlushed(s.Log, problem, at) || s.findings.LogDamaged {
			return
		}
		s.findings.LogDamaged = true
		if s.Found.Outer.Flushed == nil {
			s.NoteLoss()
		}
	}, fn)
}

// Finish compares the ledger of the whole log with each copy of the manifest.
func (s *Survey) Finish(l ledger.State, pending uint64) (Findings, error) {
	var innerErr, outerErr error
	f := s.findings
	f.Claims, f.Pending = l.Head.Claims, pending
	f.LacksInner, innerErr = logLacks(l, s.Log, s.Found.Inner.Flushed)
	f.LacksOuter, outerErr = logLacks(l, s.Log, s.Found.Outer.Flushed)
	return f, errors.Join(innerErr, outerErr)
}

func (s *Survey) reportIfFlushed(log *blocklog.Log, problem string, at blocklog.Position) (flushed bool) {
	f := s.Found.Outer.Flushed
	flushed = f == nil || log == s.Log && uint64(at) < f.Log.End || log == s.Pool && uint64(at) < f.Pool.To
	if flushed {
		s.Report(problem)
	}
	return flushed
}

// Scan calls fn for each sound record of a log from a position on, and reports each gap with where it starts. A record that
// follows damage must be signed, since it may be text that only looks like one. The payload is valid during the call only.
func Scan(
	log *blocklog.Log, from blocklog.Position, signed func(claim.Block) bool,
	report func(problem string, at blocklog.Position), fn func(blocklog.Record) error,
) error {
	return log.Scan(from, func(r blocklog.Record, afterDamage bool) error {
		if afterDamage && r.Position != from {
			report(fmt.Sprintf("%s is damaged before %v", log.Dir(), r.Position), max(from, r.Position.FileStart()))
		}
		from = r.End()
		if afterDamage && !signed(r.Block) {
			report(fmt.Sprintf("%s has a record after the damage that fails its checks: %v", log.Dir(), r.Position), r.Position)
			return nil
		}
		return fn(r)
	})
}
