package query

import (
	"encoding/binary"

	"tallowreach.example/echomem/internal/store/ledger"
)

// watchPosition says what a reader has been told: the findings as they are among
// the claims up to a mark, under some records. While a scan is under way, that is
// true only of the findings from below on; the older are as they were before the scan.
type watchPosition struct {
	ledger.Mark
	records recordsMark
	scan    scanKind
	before  recordsMark // of a scanOfRecords
	below   uint64
	dropped uint64 // how many claims the store had dropped
}

type scanKind uint64

const (
	noScan         scanKind = iota
	scanOfStanding          // the reader had been told nothing
	scanOfRecords           // revocations or voids have arrived
	scanOfDrop              // the next drop has come
	scanOfRoots             // the last claim is a retraction, which may have withdrawn the roots of conclusions
)

// recordsMark is the first so many revocations and voids. Nodes get those in
// different orders, and records/ may be copied from another, so it has their stamp.
type recordsMark struct{ withdrawals, stamp uint64 }

// recordsMark returns the mark of so many withdrawals, if they are heeded here. An
// enrolment whose record is missing counts for nothing until it comes, so it is in the stamp too.
func (v *view) recordsMark(withdrawals uint64) (m recordsMark, ok bool) {
	stamp, ok := v.signers.WithdrawalStamp(withdrawals)
	return recordsMark{withdrawals, stamp + v.state.Unknown}, ok && withdrawals <= v.census.Heeded()
}

// means reports whether the position's records are the same here and now.
func (v *view) means(p *watchPosition) bool {
	now, ok := v.recordsMark(p.records.withdrawals)
	before, okBefore := v.recordsMark(p.before.withdrawals)
	return ok && now == p.records && (p.scan != scanOfRecords || okBefore && before == p.before)
}

// canPlace reports whether it is known where among the claims the records after a mark came.
func (v *view) canPlace(m recordsMark) (exact bool) {
	if exact = m.withdrawals == v.census.Heeded(); !exact {
		_, exact = v.state.Arrivals.After(m.withdrawals)
	}
	return exact
}

func (p *watchPosition) fields() []*uint64 {
	return []*uint64{&p.records.withdrawals, &p.records.stamp, (*uint64)(&p.scan), &p.before.withdrawals, &p.before.stamp, &p.below, &p.dropped}
}

func (p *watchPosition) token() string {
	b := make([]byte, 0, 64)
	for _, field := range p.fields() {
		b = binary.AppendUvarint(b, *field)
	}
	return token(p.Mark, b)
}

func (v *view) parseWatchPosition(token string) (p watchPosition, err error) {
	var b []byte
	if p.Mark, b, err = v.resume(token); err != nil {
		return p, err
	}
	for i, field := range p.fields() {
		if i > 0 && len(b) == 0 { // an earlier release had fewer fields, and its readers know to start afresh
			return p, ErrGone
		}
		var size int
		if *field, size = binary.Uvarint(b); size <= 0 {
			return p, ErrBadCursor
		}
		b = b[size:]
	}
	switch {
	case p.scan > scanOfRoots || p.below > p.Claims:
		return p, ErrBadCursor
	case p.Claims == 0 && (p.dropped != v.Dropped || !v.means(&p) || !v.canPlace(p.records)): // nothing was told, under whatever records
		p = watchPosition{dropped: v.Dropped}
		p.records, _ = v.recordsMark(v.census.Heeded())
	case !v.means(&p):
		return p, ErrGone
	}
	return p, nil
}
